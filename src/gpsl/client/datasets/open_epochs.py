"""Holds the datasets of a client's open epochs, and maps their committed sample lists to dataset rows.

A call of a dataset method may change anything that an earlier dataset reads: its order, a transform, a global
variable or a file. The client does not search for such changes. Instead:
- An epoch's rows are read only while the Task's last `load_dataset` call is one for that epoch.
  `select_epoch` repeats the call if necessary, as a restart would.
- With ids, the rows then come from the new dataset, whose ids are current.
- Without ids, they come from the first dataset, because the data may have grown. A repeated call must give
  the same order, and the `UseLog` refuses a row that has moved.
- If the call has read other labels files than the former one, a `DatasetMatcher` decides instead.
- If it fails at an invalid labels file, the epoch keeps a dataset that has only plain `ImageDataset`s.
"""

import contextlib
import copy
import dataclasses
import functools
import logging
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch.utils.data import Dataset

from gpsl.client.datasets.content_probes import count_changed_probes, is_other_content, probe_content
from gpsl.client.datasets.dataset_layers import copy_wrappers, has_row_numbers_as_ids, iterate_base_datasets
from gpsl.client.datasets.dataset_matching import DatasetMatcher
from gpsl.client.datasets.dataset_parts import DatasetParts, find_dataset_parts
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.image_rows import infer_sources, select_target_probes
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_list import (
    MISSING_ROW,
    SAMPLE_LISTS_DIRECTORY_NAME,
    SampleList,
    SampleListChangedError,
)
from gpsl.client.datasets.sample_loader import MIN_ROWS_FOR_OUTAGE, SampleLoader
from gpsl.client.datasets.sample_order import LoadedDataset, SampleOrders
from gpsl.client.datasets.sample_search import (
    HASH_BYTES,
    compute_fingerprints,
    compute_signature,
    has_other_samples,
    list_changed_inputs,
)
from gpsl.client.datasets.task_snapshot import TaskSnapshot
from gpsl.client.datasets.use_log import USE_LOGS_DIRECTORY_NAME, UseLog, delete_old_logs, get_log_name
from gpsl.client.former_runs import check_former_call_order, check_former_split
from gpsl.client.passes.pass_cache import ChunkKey
from gpsl.client.state_file import StateFile
from gpsl.client.validation.split_listing import SplitListing
from gpsl.client.validation.split_store import SplitStore
from gpsl.data.dicom_patients import track_unavailable_paths
from gpsl.data.image_dataset import ImageDataset
from gpsl.data.labels_file import LabelsFile, allow_label_updates, count_corrections, hash_tables
from gpsl.data.pixel_digests import ImageSize
from gpsl.errors import ConfigurationError, DataError, DatasetLoadError, TaskError
from gpsl.ledger.commands import Allocation
from gpsl.model.loading import convert_task_errors
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import build_sample_order

logger = logging.getLogger(__name__)

MIN_RELOAD_INTERVAL_S = 10.0
RELOAD_INTERVAL_FACTOR = 10
"""While missing rows are dropped, the interval between loads is at least this multiple of their duration."""


@dataclasses.dataclass
class EpochData:
    epoch: int
    source: DatasetSource
    """The one that `repeat_load` calls. That of an adopted epoch has another instance of the Task."""
    repeat_load: Callable[[], Dataset[Any]]
    dataset: Dataset[Any] = dataclasses.field(init=False)
    """The Task's object. `loader` reads a copy of its wrappers."""
    loader: SampleLoader = dataclasses.field(init=False)
    current_list: SampleList = dataclasses.field(init=False)
    """The list of the dataset as it was loaded."""
    needs_use_log: bool = False
    parts: DatasetParts | None = None
    checked_list_id: tuple[bytes, bytes] | None = None
    """The digest and the content probes of the allocation that `SampleOrders.check_order` has accepted."""
    initial_fingerprints: dict[int, bytes] = dataclasses.field(default_factory=dict)
    """The fingerprints of a few rows. Empty for a dataset with `has_fixed_order`."""
    target_probes: dict[int, bytes] = dataclasses.field(default_factory=dict)
    """The fingerprints of `select_target_probes`, without corrected rows. Empty without a labels file."""
    call_count: int = 0
    """`DatasetSource.call_count` when the epoch was last selected."""
    needs_load: bool = False
    """Whether the last repetition of the load has failed."""
    labels_files: list[LabelsFile] = dataclasses.field(default_factory=list)
    """Those that the first load has opened."""
    table_digest: bytes = b""
    """`hash_tables` of the last load that was compared with `dataset`, or that has returned it."""
    is_load_rejected: bool = False
    """Whether that load lacked samples of `dataset`."""
    snapshot: TaskSnapshot | None = None
    """`DatasetSource.last_snapshot` of the load that has returned `dataset`."""
    correction_count: int = 0
    """`count_corrections(labels_files)` at the last load for corrected labels."""
    correction_retry_at: float = 0.0
    content_probes: bytes = b""
    """The content probes of `current_list`, once an inventory has reported them."""
    label_magnitude: float = 0.0
    split_listings: dict[bytes, SplitListing] = dataclasses.field(default_factory=dict)
    """The split listing of the first load, by the digest of its list, until it is recorded."""
    split_summary: bytes = b""
    found_samples: list[int] | None = None
    """The indices of the boundary step's samples. Their search may outlast the inventory's connection."""
    allocation: Allocation | None = None
    committed_list: SampleList = dataclasses.field(init=False)
    order: Array = dataclasses.field(init=False)
    rank_order: Array | None = None
    """`order` before its head is moved to the front, once `get_rank_order` has built it."""
    use_log: UseLog | None = None
    tail_batches: dict[tuple[ChunkKey, bytes], tuple[Any, torch.Tensor]] = dataclasses.field(
        default_factory=dict
    )
    """The epoch's part of the boundary step, by chunk key and indices."""
    tail_images: dict[tuple[ChunkKey, bytes], dict[int, ImageSize]] = dataclasses.field(default_factory=dict)
    """The pixel digests of each of `tail_batches`."""
    tail_check_times: dict[tuple[ChunkKey, bytes], float] = dataclasses.field(default_factory=dict)
    """The monotonic time at which each of `tail_batches` was loaded, or last found unchanged."""
    tail_fingerprints: dict[tuple[int, ...], dict[int, bytes]] = dataclasses.field(default_factory=dict)
    """For a dataset without ids, the fingerprints of the epoch's tail, by its indices."""
    reload_at: float = 0.0
    """The monotonic time from which a burst of missing rows, or a confirmation, discards the dataset."""
    failed_requests: set[tuple[int, int, int]] = dataclasses.field(default_factory=set)
    """The requests with a burst of missing rows. The leader repeats one while it waits for the rows."""
    unavailable_paths: frozenset[str] = frozenset()
    """The DICOM files whose patient no load has read up to this one. A split may have moved their rows."""

    @property
    def loaded_dataset(self) -> LoadedDataset:
        return LoadedDataset(self.loader, self.parts, self.needs_use_log)

    def record_fingerprints(self) -> None:
        if not getattr(self.dataset, "has_fixed_order", False):
            self.initial_fingerprints = compute_signature(self.loader).fingerprints
            rows = select_target_probes(self.loader.dataset) if self.labels_files else []
            rows = self.list_uncorrected_rows(rows)  # Reverting a correction changes the target again.
            self.target_probes = compute_fingerprints(self.loader, rows, self.loader.probe_timeout_s)

    def list_uncorrected_rows(self, rows: list[int]) -> list[int]:
        """Return those of `rows` that have the same labels in the last load's files as in `dataset`'s."""
        files = {file.key: file for file in self.source.labels_files}
        sources = infer_sources(self.loader.dataset, rows) if rows else None
        return [
            row
            for row, (key, path, images) in zip(rows, sources or (), strict=False)
            if key in files and files[key].get_labels(path) == images.get_labels_file().get_labels(path)
        ]

    def list_changed_target_probes(self) -> list[int]:
        """Return the rows of `target_probes` that have the same input, and another target."""
        current = compute_fingerprints(self.loader, list(self.target_probes))
        changed_inputs = list_changed_inputs(self.target_probes, current)
        return [
            row for row in current if current[row] != self.target_probes[row] and row not in changed_inputs
        ]

    def may_be_outdated(self) -> bool:
        return time.monotonic() >= self.reload_at or any(file.has_new_version() for file in self.labels_files)

    def is_unreadable(self, index: int) -> bool:
        return self.loader.check_row(self.committed_list.get_rows(np.array(index)).item()) is not None


class OpenEpochs:
    def __init__(
        self,
        source: DatasetSource,
        splits: SplitStore,
        state_directory: Path,
        run_id: bytes,
        salt: bytes,
        is_synced: bool,
    ) -> None:
        self.source, self.splits, self.salt, self._is_synced = source, splits, salt, is_synced
        self.lists_directory = state_directory / SAMPLE_LISTS_DIRECTORY_NAME
        self._logs_directory = state_directory / USE_LOGS_DIRECTORY_NAME / run_id.hex()
        self.orders = SampleOrders(state_directory, run_id, salt, source.open_fingerprints, is_synced)
        self.data_by_epoch: dict[int, EpochData] = {}
        self.unreadable_heads: dict[tuple[int, bytes], dict[int, bool]] = {}
        """The head candidates that may be unreadable, by epoch, list digest and index. The value is True if
        only the augmentation failed, which no check shows. An inventory checks the others."""
        self._training_epoch = 0
        self._unavailable_paths: frozenset[str] | None = None
        """Those of the last `load_epoch`. They only shrink, which limits the loads for restored files."""
        self._use_log: UseLog | None = None
        """The last one that was opened. It remembers a refusal through a new load."""

    @functools.cached_property
    def checksum_salt(self) -> bytes:
        """The client's first `salt` in this run, so that a renewed key changes no chunk's checksum."""
        file = StateFile(self.orders.directory / "salt", bytes, is_synced=False)
        if (salt := file.read_value()) is None:
            file.write_value(salt := self.salt)
        return salt

    def adopt_epochs(self, previous: "OpenEpochs") -> None:
        """Continue with the datasets of another instance of the same Task, unless they have ids.

        Those are loaded again, because the client's uploads decide which of them are still in memory.
        """
        self.source.adopt_state(previous.source)
        self.data_by_epoch = {
            epoch: data for epoch, data in previous.data_by_epoch.items() if data.current_list.ids is None
        }
        for data in self.data_by_epoch.values():
            data.loader.engine, data.call_count = self.source.engine, -1

    def discard_epoch(self, epoch: int) -> None:
        """Make the next request load the dataset, and list its samples, again."""
        self.data_by_epoch.pop(epoch, None)

    def observe_labels_files(self) -> None:
        """This changes no dataset, so it may interrupt a request."""
        for data in self.data_by_epoch.values():
            for file in data.labels_files:
                file.observe_rewrite()

    def update_labels(self) -> None:
        """Apply the changes of labels files. Call it between requests, since each needs repeatable loads."""
        allow_label_updates()
        epochs = sorted(
            self.data_by_epoch, key=self.source.is_last_loaded
        )  # The selected one stays selected.
        for data in map(self.data_by_epoch.__getitem__, epochs):
            is_corrected = count_corrections(data.labels_files) != data.correction_count
            if is_corrected and (started_at := time.monotonic()) >= data.correction_retry_at:
                try:
                    self._repeat_load(data, has_corrections=True)
                    data.correction_count = sum(file.correction_count for file in data.labels_files)
                except (DataError, TaskError, SampleListChangedError, OSError) as error:
                    logger.warning("cannot load the corrected labels of epoch %d: %s", data.epoch, error)
                    data.correction_retry_at = _compute_reload_time(started_at)

    def _repeat_load(self, data: EpochData, has_corrections: bool = False) -> None:
        data.needs_load = True
        self.source.set_last_loaded(data.epoch)  # An adopted epoch calls another instance of the Task.
        with _convert_load_errors():
            dataset = data.repeat_load()
        files, has_ids = data.source.labels_files, data.current_list.ids is not None
        digest = hash_tables(files) if files and data.labels_files else data.table_digest
        if digest != data.table_digest or (has_corrections and data.is_load_rejected):
            data.is_load_rejected = not self._try_replace_dataset(data, dataset)
            data.table_digest = digest
            if data.source is not self.source and not data.is_load_rejected:
                self.source.invalidate_task_datasets()  # Validation uses the present instance of the Task.
        elif has_ids and not data.is_load_rejected:
            with _convert_load_errors():
                self._set_dataset(data, dataset)
        if data.is_load_rejected:
            _restore_variables(data)
        data.record_fingerprints()
        data.content_probes = b""
        if data.allocation:
            self._apply_allocation(data, data.allocation)
        data.needs_load, data.found_samples, data.call_count = False, None, self.source.call_count

    def _try_replace_dataset(self, data: EpochData, dataset: Dataset[Any]) -> bool:
        """If `dataset` lacks a sample of `data`, copy only its labels, and return False."""
        candidate = copy.copy(data)
        with _convert_load_errors():
            self._set_dataset(candidate, dataset)
        matcher = DatasetMatcher(data.loader, candidate.loader, data.labels_files)
        if data.current_list.ids is not None:
            is_accepted = matcher.has_all_ids(data.current_list, candidate.current_list)
        elif is_accepted := (aligned := matcher.align_dataset()) is not None:
            candidate.current_list, candidate.needs_use_log = data.current_list, data.needs_use_log
            if aligned is not None and aligned is not candidate.loader.dataset:
                inner_loader, candidate.loader = candidate.loader, SampleLoader(aligned, self.source.engine)
                candidate.loader.adopt_generators(inner_loader)
                candidate.loader.on_load = self.source.on_load
        if is_accepted and data.allocation:
            candidate.content_probes = b""
            try:
                self._apply_allocation(candidate, data.allocation)
            except SampleListChangedError:
                is_accepted = False
        if is_accepted or self._has_overwritten_targets(data):
            vars(data).update(vars(candidate))
            return True
        _restore_variables(data)
        former, current = data.snapshot, candidate.snapshot
        copied_count = matcher.copy_labels(
            former.iterate_replaced_values(current) if former and current else ()
        )
        logger.warning(
            "the dataset from the changed labels file does not match that of epoch %d, which keeps its "
            "dataset; %d corrected rows were copied into `ImageDataset.labels`, and any other correction, "
            "such as of a copied or cached target, waits for an epoch that is loaded later",
            data.epoch,
            copied_count,
        )
        return False

    def _has_overwritten_targets(self, data: EpochData) -> bool:
        """Return whether the last load has changed a probed target that `data.snapshot` does not restore."""
        _restore_variables(data)
        former = data.initial_fingerprints
        current = compute_fingerprints(data.loader, list(former))
        changed_rows = data.list_changed_target_probes()
        data.source.snapshots.restore_snapshot(data.source.last_snapshot)
        if any(value[HASH_BYTES:] != former[row][HASH_BYTES:] for row, value in current.items()):
            return True
        # A table that is indexed by path changes only for a corrected row.
        return bool(data.list_uncorrected_rows(changed_rows))

    def set_training_epoch(self, epoch: int) -> None:
        """Delete the use logs that no request can need. A client may upload far ahead of `epoch`."""
        if epoch > self._training_epoch:
            for directory in (self._logs_directory, self.orders.directory):
                delete_old_logs(directory, epoch - 1)
            self._training_epoch = epoch

    def load_epoch(self, epoch: int, is_retry: bool = False) -> EpochData:
        """Load `epoch`, which is not necessarily selected afterwards."""
        if not self.data_by_epoch:
            check_former_call_order(self.source)
        started_at = time.monotonic()
        with _convert_load_errors(), track_unavailable_paths() as unavailable_paths:
            dataset = self.splits.load_training_dataset(epoch)
            data = EpochData(
                epoch, self.source, self.source.bind_load(epoch), labels_files=self.source.labels_files
            )
            self._set_dataset(data, dataset)
        data.table_digest = hash_tables(data.labels_files)
        paths, former_paths = frozenset(unavailable_paths), self._unavailable_paths
        self._unavailable_paths = paths if former_paths is None else paths & former_paths
        data.unavailable_paths = self._unavailable_paths
        if data.current_list.ids is not None:
            data.record_fingerprints()
        data.reload_at = _compute_reload_time(started_at)
        data.call_count = self.source.call_count
        data.split_listings[data.current_list.digest] = self.splits.list_split(
            data.loader.dataset if data.current_list.ids is None else dataset
        )
        self.source.engine.server_values.check_violation()  # The listing ignores errors of validation.
        self._check_ids(data)
        if data.needs_use_log and data.current_list.ids is None:  # The listing holds for the present order.
            data.record_fingerprints()
            if (is_retry or self._may_have_shuffled(data)) and not self._is_load_repeatable(data):
                if not is_retry:  # The first call may have drawn random numbers to fill a cache.
                    return self.load_epoch(epoch, is_retry=True)
                raise DataError(
                    "its samples have no ids, and two load_dataset calls for one epoch returned different "
                    "rows; shuffle or change a copy of cached data, or give the samples ids"
                )
            data.call_count = self.source.call_count
        kept = {index: other for index, other in self.data_by_epoch.items() if self._is_kept(other, epoch)}
        self.data_by_epoch = kept | {epoch: data}
        return data

    def select_epoch(self, data: EpochData) -> EpochData:
        """Return `data`, whose rows may be read until the next call of a dataset method."""
        is_current = self.source.is_last_loaded(data.epoch) and not data.needs_load
        if is_current and data.call_count == self.source.call_count:
            return data
        if is_current and data.source is not self.source and not self.source.has_shared_task:
            self._restore_adopted_variables(data)
        if not is_current or self._has_changed(data):
            try:
                self._repeat_load(data)
            except DatasetLoadError as error:
                if not (_may_keep_dataset(data, error) and self._try_keep_dataset(data)):
                    raise
        data.call_count = self.source.call_count
        return data

    def _try_keep_dataset(self, data: EpochData) -> bool:
        """Select `data` without a load, if its probes are unchanged once its variables are restored."""
        _restore_variables(data)
        if self._has_changed(data) or data.list_changed_target_probes():
            return False
        self.source.set_last_loaded(data.epoch)
        data.source.labels_files, data.needs_load = data.labels_files, False
        return True

    def _restore_adopted_variables(self, data: EpochData) -> None:
        """A load of the present instance of the Task, for validation, may have read other tables."""
        if data.is_load_rejected or hash_tables(self.source.labels_files) != data.table_digest:
            _restore_variables(data)

    def open_allocation(self, allocation: Allocation) -> EpochData:
        """Return the data of `allocation`, which is not necessarily selected."""
        try:
            return self._open_with_present_rules(allocation)
        except SampleListChangedError:
            if not self.splits.try_former_rules(lambda: self._open_with_present_rules(allocation)):
                self.discard_epoch(allocation.epoch)
                raise
        return self.data_by_epoch[allocation.epoch]

    def _open_with_present_rules(self, allocation: Allocation) -> EpochData:
        epoch = allocation.epoch
        if (data := self.data_by_epoch.get(epoch)) and data.allocation == allocation:
            return data
        with self.source.scopes.open_scope(epoch, "allocation"):
            data = data or self.load_epoch(epoch)
            try:
                self._apply_allocation(self.select_epoch(data), allocation)
            except (DataError, SampleListChangedError):
                self.discard_epoch(epoch)
                raise
        return data

    def check_allocation(self, allocation: Allocation) -> None:
        """Load the dataset again only if the loaded one fails, since the data may have grown meanwhile."""
        if (data := self.data_by_epoch.get(allocation.epoch)) and not data.loader.has_outage():
            data.content_probes = b""
            with contextlib.suppress(DataError, SampleListChangedError):
                return self._apply_allocation(self.select_epoch(data), allocation)
        self.load_epoch(allocation.epoch)
        self.open_allocation(allocation)

    def build_order(self, allocation: Allocation) -> Array:
        return build_sample_order(
            allocation.sample_count,
            self.source.engine.training.get_order_seed(),
            allocation.epoch,
            self.source.client_index,
            allocation.head_count,
            allocation.excluded,
            allocation.head_indices,
        )

    def get_rank_order(self, data: EpochData) -> Array:
        """Return the array that maps a rank to an index in the sample list of `data`."""
        assert data.allocation
        if data.rank_order is None:
            has_head = data.allocation.head_count
            data.rank_order = (
                self.build_order(replace(data.allocation, head_count=0)) if has_head else data.order
            )
        return data.rank_order

    def resolve_list(self, data: EpochData, current_list: SampleList, allocation: Allocation) -> SampleList:
        """Return the list of `allocation` in the selected `data`, or raise if that has other samples."""
        samples = current_list.resolve_digest(
            allocation.digest, allocation.sample_count, self.lists_directory
        )
        lacks_salt = samples is current_list and samples.digest != allocation.digest
        known_probes = data.content_probes if current_list is data.current_list else b""
        list_id = allocation.digest, allocation.content_probes
        is_inventoried = bool(known_probes) and list_id == (current_list.digest, known_probes)
        if not is_inventoried and (
            ids := self.orders.rename_ids(data.loaded_dataset, samples.ids, allocation, must_be_certain=True)
        ):
            samples = samples.relocate_samples(ids)
        rows = samples.get_rows(np.arange(allocation.sample_count))
        if len(rows) >= MIN_ROWS_FOR_OUTAGE and (rows == MISSING_ROW).all():
            raise DataError(f"its dataset has none of the {len(rows)} samples of epoch {allocation.epoch}")
        needs_magnitude = allocation.max_label_magnitude and not known_probes
        if needs_magnitude or allocation.content_probes not in (b"", known_probes):
            content_probes, magnitude, data.label_magnitude = probe_content(data.loader, samples)
            # Inputs above the limit must be corrected, and may then no longer match their probes.
            is_corrected = (
                magnitude <= (allocation.max_input_magnitude or -1) < (allocation.probe_magnitude or 0)
            )
            is_replaced = is_other_content(allocation.content_probes, content_probes) and not is_corrected
            if lacks_salt and not is_replaced:  # Another id shifts only the indices between two ids.
                changed_count, _ = count_changed_probes(allocation.content_probes, content_probes)
                is_replaced = changed_count > 0
            if is_replaced:
                raise SampleListChangedError("the samples are not those that were committed for this epoch")
        if not is_inventoried and data.checked_list_id != list_id:
            self.orders.check_order(data.loaded_dataset, samples, allocation)
        data.checked_list_id = list_id
        samples.save_as(allocation.digest, self.lists_directory)
        return samples

    def _is_kept(self, data: EpochData, loaded_epoch: int) -> bool:
        """Without ids, or with a labels file, another load may not reproduce the list of an open epoch."""
        may_differ = data.current_list.ids is None or bool(data.labels_files)
        return abs(data.epoch - loaded_epoch) == 1 or (may_differ and data.epoch >= self._training_epoch)

    def _set_dataset(self, data: EpochData, dataset: Dataset[Any]) -> None:
        loader = SampleLoader(dataset, self.source.engine)
        loader.dataset, loader.on_load = copy_wrappers(dataset), self.source.on_load
        with convert_task_errors("get_sample_ids"):
            ids = self.source.get_sample_ids(dataset)
            samples = SampleList.from_dataset(loader.row_count, ids, self.salt)
            data.needs_use_log, data.parts = needs_use_log(dataset, ids), find_dataset_parts(dataset, ids)
        data.dataset, data.loader, data.current_list = dataset, loader, samples
        data.snapshot = data.source.last_snapshot

    def _has_changed(self, data: EpochData) -> bool:
        """Return whether `load_validation_dataset` or another simulated client has changed `data`."""
        current = compute_fingerprints(data.loader, list(data.initial_fingerprints))
        if data.initial_fingerprints and not current and data.loader.has_outage():
            raise DataError("no sample of the dataset is readable")
        if any(file.has_new_version() for file in data.labels_files) and data.list_changed_target_probes():
            return True
        return self._has_new_ids(data) or not current.items() <= data.initial_fingerprints.items()

    def _may_have_shuffled(self, data: EpochData) -> bool:
        """Return whether the load of `data` drew random numbers, or gave other rows than an earlier load."""
        return self.source.has_random_order(data.epoch) or any(
            other.initial_fingerprints != data.initial_fingerprints
            for other in self.data_by_epoch.values()
            if other.loader.row_count == data.loader.row_count
        )

    def _is_load_repeatable(self, data: EpochData) -> bool:
        """Return whether another call gives the same rows. Faults change the number of calls."""
        with _convert_load_errors():
            reader = RowReader(data.repeat_load(), self.source.engine)
        former, reader.on_load = data.initial_fingerprints, self.source.on_load
        current = compute_fingerprints(reader, list(former))
        return reader.row_count != data.loader.row_count or not list_changed_inputs(former, current)

    def _has_new_ids(self, data: EpochData) -> bool:
        samples = data.current_list
        with _convert_load_errors():
            return bool(samples.ids) and not samples.has_order(self.source.get_sample_ids(data.dataset))

    def _check_ids(self, data: EpochData) -> None:
        """Refuse ids that `load_validation_dataset` has separated from their rows."""
        if data.current_list.ids:
            current = compute_fingerprints(data.loader, list(data.initial_fingerprints))
            if has_other_samples(data.initial_fingerprints, current) and not self._has_new_ids(data):
                raise DataError(
                    "load_validation_dataset reordered the training samples in place, but not their ids; "
                    "shuffle a copy"
                )

    def _apply_allocation(self, data: EpochData, allocation: Allocation) -> None:
        check_former_split(self.source, allocation)
        samples = self.resolve_list(data, data.current_list, allocation)
        use_log = self._open_use_log(allocation) if data.needs_use_log else None
        order = data.order if data.allocation == allocation else self.build_order(allocation)
        if use_log:
            use_log.check_dataset(data.loader, samples)
            if use_log.is_empty:  # A continued run has used the head under an earlier allocation.
                use_log.add_samples(data.loader, samples, order[: allocation.head_count].tolist())
            self.orders.rebuild_use_log(data.loaded_dataset, samples, allocation, use_log)
        if (listing := data.split_listings.get(allocation.digest)) and samples.ids is None:
            self.splits.record_reload(listing)
        self.splits.record_allocation(allocation.epoch, allocation.digest)
        data.split_listings.clear()
        data.rank_order = None
        data.committed_list, data.use_log, data.order, data.allocation = samples, use_log, order, allocation

    def _open_use_log(self, allocation: Allocation) -> UseLog:
        path = self._logs_directory / get_log_name(allocation)
        open_logs = self._use_log, *(data.use_log for data in self.data_by_epoch.values())
        self._use_log = next((log for log in open_logs if log and log.path == path), None)
        if self._use_log is None:
            self._use_log = self.orders.open_use_log(allocation, self._is_synced)
        return self._use_log


def _may_keep_dataset(data: EpochData, error: DatasetLoadError) -> bool:
    """Return whether an invalid labels file explains `error`, and `data` has no dataset class of the Task.

    Such a class may read what the failed load has left incomplete. A missing labels file may be an outage.
    """
    return (
        isinstance(error.__cause__, ConfigurationError)
        and count_corrections(data.labels_files) == data.correction_count
        and all(type(base) is ImageDataset for base in iterate_base_datasets(data.loader.dataset))
        and not any(file.is_missing() for file in data.labels_files)
        and any(file.is_invalid() for file in data.labels_files)
    )


def _restore_variables(data: EpochData) -> None:
    """Restore `data.snapshot`, unless the last load's variables make more probes readable.

    That load may have closed an archive or a database. An error may be transient, so it must repeat.
    """

    def find_readable_rows(snapshot: TaskSnapshot | None) -> set[int]:
        data.source.snapshots.restore_snapshot(snapshot)
        return set(compute_fingerprints(data.loader, list(data.initial_fingerprints)))

    if not (data.snapshot and data.snapshot.changed_keys):
        return
    if len(readable_rows := find_readable_rows(data.snapshot)) < len(data.initial_fingerprints):
        last_rows = find_readable_rows(data.source.last_snapshot)
        if readable_rows | find_readable_rows(data.snapshot) < last_rows:
            data.source.snapshots.restore_snapshot(data.source.last_snapshot)


def _compute_reload_time(started_at: float) -> float:
    now = time.monotonic()
    return now + max(MIN_RELOAD_INTERVAL_S, RELOAD_INTERVAL_FACTOR * (now - started_at))


@contextlib.contextmanager
def _convert_load_errors() -> Iterator[None]:
    try:
        with convert_task_errors("load_dataset"):
            yield
    except TaskError as error:
        if type(error) is not TaskError:
            raise
        raise DatasetLoadError(*error.args) from error.__cause__


def needs_use_log(dataset: Dataset[Any], ids: Sequence[str] | None) -> bool:
    """Return whether a client loads each sample of `dataset` a second time, to log its fingerprint."""
    if getattr(dataset, "has_fixed_order", False):
        return False
    return ids is None or has_row_numbers_as_ids(dataset, ids)
