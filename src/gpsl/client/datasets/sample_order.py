"""Keeps each index of a committed sample list on its sample, or refuses the list."""

import shutil
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gpsl.client.datasets.content_probes import count_changed_probes, probe_content
from gpsl.client.datasets.dataset_parts import DatasetParts, match_parts, probe_parts
from gpsl.client.datasets.order_proofs import (
    OrderRecord,
    check_proof,
    compute_pass_timeout,
    create_proof,
    decode_proof,
    shuffle_indices,
)
from gpsl.client.datasets.row_fingerprints import RowFingerprints
from gpsl.client.datasets.sample_list import SampleList, SampleListChangedError
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.datasets.use_log import USE_LOGS_DIRECTORY_NAME, UseLog, get_log_name
from gpsl.client.state_file import StateFile
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation
from gpsl.sampling.draws import Array
from gpsl.storage.files import LocalFileSystem

SAMPLE_ORDERS_DIRECTORY_NAME = "sample-orders"


class LoadedDataset(NamedTuple):
    loader: SampleLoader
    parts: DatasetParts | None
    needs_use_log: bool


def get_orders_directory(state_directory: Path, run_id: bytes) -> Path:
    return state_directory / SAMPLE_ORDERS_DIRECTORY_NAME / run_id.hex()


def delete_other_runs(state_directory: Path, kept_run_ids: Collection[bytes]) -> None:
    """Delete the use logs and order records of all other runs. Without them, unchanged data continues."""
    kept_names = {run_id.hex() for run_id in kept_run_ids}
    for name in (SAMPLE_ORDERS_DIRECTORY_NAME, USE_LOGS_DIRECTORY_NAME):
        for directory in (state_directory / name).glob("*"):
            if directory.name not in kept_names:
                shutil.rmtree(directory, ignore_errors=True)


class SampleOrders:
    def __init__(
        self,
        state_directory: Path,
        run_id: bytes,
        salt: bytes,
        open_fingerprints: Callable[[SampleLoader], RowFingerprints],
        is_synced: bool,
    ) -> None:
        self.directory = get_orders_directory(state_directory, run_id)
        self._open_fingerprints = open_fingerprints
        self._logs_directory = state_directory / USE_LOGS_DIRECTORY_NAME / run_id.hex()
        self._salt, self._is_synced = salt, is_synced

    def record_inventory(
        self, dataset: LoadedDataset, samples: SampleList, allocation: Allocation, previous: Allocation | None
    ) -> bytes:
        """Return the content probes of `allocation`, followed by a proof if `dataset` needs one."""
        if not (dataset.needs_use_log or dataset.parts):
            return allocation.content_probes
        probes = allocation.content_probes
        fingerprints = self._open_fingerprints(dataset.loader) if dataset.needs_use_log else None
        if (indices := _select_proved_indices(dataset, samples)) is not None:
            former = decode_proof(previous) if previous and previous.digest == samples.digest else None
            proof = create_proof(dataset.loader, samples.get_rows(indices), self._salt, fingerprints, former)
            probes += proof.encode_proof()
        allocation = replace(allocation, content_probes=probes)
        if fingerprints:
            self._create_log_file(allocation)
            UseLog(self._get_snapshot_path(allocation), is_synced=False).save_snapshot(
                dataset.loader,
                samples,
                _list_hashed_indices(allocation),
                fingerprints,
                compute_pass_timeout(dataset.loader),
            )
        self._write_record(dataset, samples, allocation, True)
        return probes

    def open_use_log(self, allocation: Allocation, is_synced: bool) -> UseLog:
        name = get_log_name(allocation)
        return UseLog(self._logs_directory / name, is_synced, self.directory / f"{name}.copy")

    def rename_ids(
        self, dataset: LoadedDataset, ids: Sequence[str] | None, allocation: Allocation, must_be_certain: bool
    ) -> list[str] | None:
        """Return the id in `dataset` of each of the `ids` of `allocation`, or None if no part has moved.

        The samples of a removed part get an empty id.
        """
        record = self._get_file(allocation).read_value() if ids and dataset.parts else None
        if not (ids and dataset.parts and record and record.parts):
            return None
        former = DatasetParts(ids, record.parts)
        matches, is_certain = match_parts(former, record.parts, dataset.parts, dataset.loader)
        if must_be_certain and not is_certain:
            _raise_order_error(
                dataset.loader, "the parts of its ConcatDataset have changed, and have equal ids"
            )
        if all(matches.get(prefix) == prefix for prefix, indices in former.indices.items() if indices):
            return None
        renamed_ids = [""] * len(ids)
        for former_prefix, prefix in matches.items():
            for name, index in former.indices[former_prefix].items():
                renamed_ids[index] = prefix + name
        return renamed_ids

    def check_order(self, dataset: LoadedDataset, samples: SampleList, allocation: Allocation) -> None:
        """Raise `SampleListChangedError` unless the client's state or the ledger shows the order."""
        if not (allocation.content_probes and (dataset.needs_use_log or dataset.parts)):
            return
        record = self._get_file(allocation).read_value()
        is_complete = record.has_complete_use_log if record else decode_proof(allocation) is None
        has_use_log = is_complete and (self._logs_directory / _get_record_name(allocation)).exists()
        has_use_log = has_use_log and not self.open_use_log(allocation, is_synced=False).lost_entry_count
        has_shared_ids = dataset.parts is not None and dataset.parts.has_shared_ids
        needs_proof = (dataset.needs_use_log and not has_use_log) or (has_shared_ids and not record)
        if needs_proof and not self.has_same_inputs(dataset, samples, allocation):
            _raise_order_error(
                dataset.loader, "its data has changed, and it has no record of the used samples"
            )
        if record is None:
            self._write_record(dataset, samples, allocation, has_use_log)
        elif needs_proof:
            self._save_record(allocation, replace(record, has_complete_use_log=False))

    def rebuild_use_log(
        self, dataset: LoadedDataset, samples: SampleList, allocation: Allocation, use_log: UseLog
    ) -> None:
        """If `check_order` needed the proof, log the proved samples as used.

        A later process then detects their moves without the proof, which any changed input would fail.
        """
        record = self._get_file(allocation).read_value()
        if record and not record.has_complete_use_log:
            indices, fingerprints = _list_hashed_indices(allocation), self._open_fingerprints(dataset.loader)
            use_log.add_missing_samples(dataset.loader, samples, indices, fingerprints)
            self._create_log_file(allocation)
            self._save_record(allocation, replace(record, has_complete_use_log=True))

    def restore_use_log(self, use_log: UseLog, allocation: Allocation, order: Array, indices: Array) -> None:
        """Log the samples that precede `indices` in `order` as used, if `use_log` was just opened."""
        if not use_log.is_restored:
            is_requested = np.isin(order, indices)
            stop = np.flatnonzero(is_requested).max(initial=0)
            earlier_indices = order[:stop][~is_requested[:stop]]
            use_log.restore_entries(self._get_snapshot_path(allocation), earlier_indices.tolist())

    def has_same_inputs(self, dataset: LoadedDataset, samples: SampleList, allocation: Allocation) -> bool:
        """Compare the proof of `allocation`, or all of its content probes if that is impossible."""
        proof, indices = decode_proof(allocation), _select_proved_indices(dataset, samples)
        if proof and indices is not None:
            is_proved = check_proof(
                proof,
                dataset.loader,
                samples.get_rows(indices),
                self._salt,
                lambda: self._open_fingerprints(dataset.loader),
            )
            if is_proved is not None:
                return is_proved
        return not count_changed_probes(
            allocation.content_probes, probe_content(dataset.loader, samples).values
        )[0]

    def _create_log_file(self, allocation: Allocation) -> None:
        """A missing log is then a lost one."""
        self._logs_directory.mkdir(parents=True, exist_ok=True)
        (path := self._logs_directory / _get_record_name(allocation)).touch()
        self._sync_file(path)

    def _write_record(
        self, dataset: LoadedDataset, samples: SampleList, allocation: Allocation, has_complete_use_log: bool
    ) -> None:
        probed_rows = {
            prefix: {name: samples.get_rows(np.array(index)).item() for name, index in indices.items()}
            for prefix, indices in _select_part_probes(dataset, samples).items()
        }
        record = OrderRecord(1, has_complete_use_log, probe_parts(dataset.loader, probed_rows))
        self._save_record(allocation, record)

    def _save_record(self, allocation: Allocation, record: OrderRecord) -> None:
        (file := self._get_file(allocation)).write_value(record)
        self._sync_file(file.path)

    def _sync_file(self, path: Path) -> None:
        """Also sync its directories up to the state directory, which may be as new as `path`."""
        for name in (path.name, "", "..", "../..") if self._is_synced else ():
            LocalFileSystem(path.parent).sync(name)

    def _get_snapshot_path(self, allocation: Allocation) -> Path:
        return self.directory / f"{_get_record_name(allocation)}.snapshot"

    def _get_file(self, allocation: Allocation) -> StateFile[OrderRecord]:
        """A damaged file counts as lost: without it, unchanged data still continues."""
        return StateFile(self.directory / _get_record_name(allocation), OrderRecord, is_synced=False)


def _get_record_name(allocation: Allocation) -> str:
    """The inventory does not know the head that a continuation keeps."""
    return get_log_name(replace(allocation, head_indices=()))


def _list_hashed_indices(allocation: Allocation) -> list[int]:
    """Return the indices that the proof of a dataset with a use log covers."""
    proof = decode_proof(allocation)
    indices: list[int] = shuffle_indices(allocation.sample_count)[
        : proof.hashed_count if proof else 0
    ].tolist()
    return indices


def _select_part_probes(dataset: LoadedDataset, samples: SampleList) -> dict[str, dict[str, int]]:
    return (
        DatasetParts(samples.ids, dataset.parts.indices).select_probes()
        if dataset.parts and samples.ids
        else {}
    )


def _select_proved_indices(dataset: LoadedDataset, samples: SampleList) -> Array | None:
    """Return the indices in `samples` that a proof covers, or None if the ids alone name the samples."""
    if dataset.needs_use_log:
        return shuffle_indices(samples.sample_count)
    if not (dataset.parts and dataset.parts.has_shared_ids):
        return None
    probes = _select_part_probes(dataset, samples)
    return np.array([index for indices in probes.values() for index in indices.values()], np.int64)


def _raise_order_error(loader: SampleLoader, cause: str) -> None:
    if loader.has_outage():
        raise DataError("no sample of its dataset is readable")
    raise SampleListChangedError(f"{cause}, so it could use a sample twice; restore the data")
