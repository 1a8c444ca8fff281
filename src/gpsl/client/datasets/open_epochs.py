"""Holds the manifests of a client's open epochs, and maps their samples to the rows of one dataset object.

A call of a dataset method may change anything that an earlier dataset reads: its order, a transform, a global
variable or a file. The client does not search for such changes. Instead:
- Only the epoch of the last `load_dataset` call has a dataset. The client releases it before the next call.
- `select_epoch` repeats the call for any other epoch, or after a correction, as a restart would.
- Each dataset is listed, and the epoch's committed samples are located in it by their ids.
- A loaded sample with a content id is verified. If it differs, the whole dataset is hashed again.
"""

import contextlib
import dataclasses
import functools
import logging
import time
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch.utils.data import Dataset

from gpsl.client.datasets.dataset_layers import iterate_base_datasets
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.fingerprints import compute_fingerprints, compute_signature
from gpsl.client.datasets.input_scale import InputScale, list_probe_rows, measure_scale
from gpsl.client.datasets.manifest import MISSING, Manifest, SampleList, is_replaced
from gpsl.client.datasets.manifest_store import ManifestStore
from gpsl.client.datasets.sample_ids import DatasetListing
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.client.datasets.sample_loader import MIN_ROWS_FOR_OUTAGE, SampleLoader
from gpsl.client.datasets.sample_versions import hash_sample_versions
from gpsl.client.passes.inputs import hash_batch
from gpsl.client.passes.pass_cache import ChunkKey
from gpsl.client.state_file import StateFile
from gpsl.client.validation.split_listing import SplitListing
from gpsl.client.validation.split_store import SplitStore
from gpsl.data.dicom_patients import track_unavailable_paths
from gpsl.data.labels_file import LabelsFile, allow_label_updates, count_corrections, keep_valid_tables
from gpsl.data.pixel_digests import ImageSize
from gpsl.errors import SAMPLE_LIST_CHANGED, DataError, DatasetLoadError, TaskError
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
    loader: SampleLoader = dataclasses.field(init=False)
    """It keeps its layout and its chunk size after its dataset has been released."""
    listing: DatasetListing = dataclasses.field(init=False)
    current_list: SampleList = dataclasses.field(init=False)
    """The samples of the dataset that was loaded last."""
    seed_epoch: int | None = None
    """The epoch whose random state the first load had, which every later one repeats."""
    needs_load: bool = True
    """Whether `loader` has no dataset."""
    call_count: int = 0
    """`DatasetSource.call_count` when `listing` was made."""
    label_magnitude: float = 0.0
    inventory: tuple[Allocation, Manifest] | None = None
    """The manifest that this process has reported, with the fields that commit it."""
    split_summary: bytes = b""
    allocation: Allocation | None = None
    committed_list: SampleList = dataclasses.field(init=False)
    missing_count: int = 0
    """The largest number of withdrawn samples that the log has reported."""
    order: Array = dataclasses.field(init=False)
    rank_order: Array | None = None
    """`order` before its head is moved to the front, once `get_rank_order` has built it."""
    tail_batches: dict[tuple[ChunkKey, bytes], tuple[Any, torch.Tensor]] = dataclasses.field(
        default_factory=dict
    )
    """The epoch's part of the boundary step, by chunk key and indices."""
    tail_images: dict[tuple[ChunkKey, bytes], dict[int, ImageSize]] = dataclasses.field(default_factory=dict)
    """The pixel digests of each of `tail_batches`."""
    tail_check_times: dict[tuple[ChunkKey, bytes], float] = dataclasses.field(default_factory=dict)
    """The monotonic time at which each of `tail_batches` was loaded, or last found unchanged."""
    labels_files: list[LabelsFile] = dataclasses.field(default_factory=list)
    """The files that the epoch's first load has opened."""
    reload_at: float = 0.0
    """The monotonic time from which a burst of missing rows, or a confirmation, discards the dataset."""
    failed_requests: set[tuple[int, int, int]] = dataclasses.field(default_factory=set)
    """The requests with a burst of missing rows. The leader repeats one while it waits for the rows."""
    unavailable_paths: frozenset[str] = frozenset()
    """The DICOM files whose patient no load has read up to this one. A split may have moved their rows."""

    def may_be_outdated(self) -> bool:
        return time.monotonic() >= self.reload_at or any(file.has_new_version() for file in self.labels_files)

    def is_unreadable(self, index: int) -> bool:
        return self.loader.check_row(self.committed_list.get_rows(np.array(index)).item()) is not None


class OpenEpochs:
    def __init__(
        self, source: DatasetSource, splits: SplitStore, manifests: ManifestStore, salt: bytes
    ) -> None:
        self.source, self.splits, self.manifests, self._salt = source, splits, manifests, salt
        self.data_by_epoch: dict[int, EpochData] = {}
        self.unreadable_heads: dict[tuple[int, bytes], dict[int, bool]] = {}
        """The head candidates that may be unreadable, by epoch, list digest and index. The value is True if
        only the augmentation failed, which no check shows. An inventory checks the others."""
        self._training_epoch = 0
        self._loaded: EpochData | None = None
        """The epoch whose dataset is open. It may have been discarded."""
        self._labels_files: list[LabelsFile] = []
        """The files of the last successful load."""
        self._correction_count = 0
        self._hashed_epochs: set[int] = set()
        """The epochs for which this process has begun a pass. Another one must see the present data."""
        self._last_fingerprints: Array | None = None
        self._scale: tuple[tuple[object, ...], InputScale] = (), InputScale()
        """The last measurement, with a key that changes with the data behind it."""
        self._unavailable_paths: frozenset[str] | None = None
        """The paths of the last `load_epoch`. They only shrink, which limits the loads for restored files."""
        source.release_dataset = self.release_dataset

    @functools.cached_property
    def checksum_salt(self) -> bytes:
        """The client's first `salt` in this run, so that a renewed key changes no chunk's checksum."""
        file = StateFile(self.manifests.directory / "salt", bytes, is_synced=False)
        if (salt := file.read_value()) is None:
            file.write_value(salt := self._salt)
        return salt

    def release_dataset(self) -> None:
        """Drop every reference to the open dataset, which may hold a resource that opens only once."""
        if self._loaded:
            self._loaded.loader.release_dataset()
            self._loaded.needs_load, self._loaded = True, None

    def discard_epoch(self, epoch: int) -> None:
        """Make the next request load the dataset, and list its samples, again."""
        self.data_by_epoch.pop(epoch, None)

    def observe_labels_files(self) -> None:
        """This changes no dataset, so it may interrupt a request."""
        for file in self._labels_files:
            file.observe_rewrite()

    def update_labels(self) -> None:
        """Apply the changes of labels files. Call it between requests, since each needs repeatable loads."""
        allow_label_updates()
        if (count := count_corrections(self._labels_files)) != self._correction_count:
            self._correction_count = count
            self.release_dataset()
            self.source.invalidate_task_datasets()  # `load_dataset` may store the validation dataset.

    def set_training_epoch(self, epoch: int) -> None:
        """Delete the manifests that no request can need. A client may upload far ahead of `epoch`."""
        if epoch > self._training_epoch:
            self.manifests.delete_old_epochs(epoch - 1)
            self._training_epoch = epoch

    def load_epoch(self, epoch: int, allocation: Allocation | None = None) -> EpochData:
        """Load, list and select `epoch`. The manifest of `allocation` can save a pass over its samples."""
        data, started_at = EpochData(epoch), time.monotonic()
        with track_unavailable_paths() as paths:
            self._open_dataset(data)
        former_paths = self._unavailable_paths
        self._unavailable_paths = frozenset(paths) if former_paths is None else former_paths & paths
        data.unavailable_paths, data.labels_files = self._unavailable_paths, self._labels_files
        self._list_new_epoch(data, allocation)
        now = time.monotonic()
        data.reload_at = now + max(MIN_RELOAD_INTERVAL_S, RELOAD_INTERVAL_FACTOR * (now - started_at))
        first_epoch = min(self._training_epoch, epoch - 1)
        self.data_by_epoch = {key: other for key, other in self.data_by_epoch.items() if key >= first_epoch}
        self.data_by_epoch[epoch] = data
        return data

    def select_epoch(self, data: EpochData) -> EpochData:
        """Return `data`, whose rows may be read until the next call of a dataset method."""
        needs_load = data.needs_load or not self.source.is_last_loaded(data.epoch)
        if needs_load or data.call_count != self.source.call_count:
            if needs_load or len(data.loader.dataset) != data.loader.row_count:
                self._open_dataset(data)
            data.loader.stop_processes()
            listing, known = self._list_dataset(data), data.listing.fingerprints
            has_same_rows = np.array_equal(listing.content_rows, data.listing.content_rows)
            self._update_listing(data, listing, known if has_same_rows else listing.hash_contents(known))
        return data

    def verify_samples(self, data: EpochData, rows: Array, batch: tuple[Any, torch.Tensor]) -> bool:
        """Return whether `batch` has the samples that are listed at `rows`, or else locate all anew."""
        if data.listing.verify_batch(rows, batch):
            return True
        self._update_listing(data, data.listing, data.listing.hash_contents())
        if not data.listing.verify_batch(rows, batch):
            raise DataError("a sample without an id differs between two loads from the same random state")
        return False

    def open_allocation(self, allocation: Allocation) -> EpochData:
        """Return the data of `allocation`, which is not necessarily selected."""
        epoch = allocation.epoch
        if (data := self.data_by_epoch.get(epoch)) and data.allocation == allocation:
            return data
        with self.source.interruptions.allow_interruption(epoch, "allocation"):
            data = data or self.load_epoch(epoch, allocation)
            try:
                self._apply_allocation(self.select_epoch(data), allocation)
            except (DataError, SampleListChangedError):
                self.discard_epoch(epoch)
                raise
        return data

    def check_allocation(self, allocation: Allocation) -> None:
        """Raise unless the present data can serve `allocation`."""
        self.discard_epoch(allocation.epoch)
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
        """Return the array that maps a rank to an index in the manifest of `data`."""
        assert data.allocation
        if data.rank_order is None:
            has_head = data.allocation.head_count
            data.rank_order = (
                self.build_order(replace(data.allocation, head_count=0)) if has_head else data.order
            )
        return data.rank_order

    def hash_first_input(self, data: EpochData) -> bytes:
        """Return a salt that the selected `data` reproduces on any host, and that nobody else can guess."""
        with contextlib.suppress(Exception):  # Training reports the sample.
            inputs, labels = data.loader.load_rows(data.current_list.get_rows(np.array([0])), "probe")
            return hash_batch([], (inputs, labels[:0]), b"")
        return self._salt

    def measure_scale(self, data: EpochData, allocation: Allocation) -> InputScale:
        """Return the scale of the selected `data`, which is measured again if its probes have changed."""
        rows = list_probe_rows(data.current_list)
        versions = hash_sample_versions(data.loader.dataset, rows, b"")
        key = allocation.content_probes, versions or compute_fingerprints(data.loader, rows).tobytes()
        if self._scale[0] != key:
            self._scale = key, measure_scale(data.loader, data.current_list)
        data.label_magnitude = self._scale[1].label_magnitude
        return self._scale[1]

    def list_split(self, data: EpochData) -> SplitListing:
        """List the selected `data` beside the validation dataset. Afterwards it must be selected again."""
        is_complete = len(data.listing.content_rows) == data.loader.row_count
        reader = self.source.open_training_reader(data.loader.dataset)
        return self.splits.list_split(reader, data.listing.fingerprints if is_complete else None)

    def _open_dataset(self, data: EpochData) -> None:
        """An open epoch keeps the last valid rows of a labels file that has become invalid."""
        source, is_open = self.source, data.seed_epoch is not None
        with _convert_load_errors(), keep_valid_tables(self._labels_files if is_open else []) as errors:
            if data.seed_epoch is None:
                dataset = self.splits.load_training_dataset(data.epoch)
                data.seed_epoch = source.get_seed_epoch(data.epoch)
            else:
                dataset, _ = source.call_load_dataset(data.epoch, data.seed_epoch)
            if errors and not _has_only_images(dataset):
                raise errors[0]  # The Task's own dataset class may have read the invalid file too.
            reader = source.open_training_reader(dataset)
            del dataset
            source.try_load_validation_dataset()  # That call may change the dataset, so it always follows.
            data.loader = SampleLoader(reader.dataset, source.engine)
        source.engine.server_values.check_violation()
        data.loader.on_load, data.needs_load, data.call_count = source.on_load, False, -1
        self._loaded, self._labels_files, self._correction_count = data, source.labels_files, 0

    def _list_new_epoch(self, data: EpochData, allocation: Allocation | None) -> None:
        """Begin the pass from the saved manifest, an earlier process's pass, or the last epoch's."""
        listing, store, epoch = self._list_dataset(data), self.manifests, data.epoch
        if len(rows := listing.content_rows) == 0:
            return self._set_listing(data, listing, listing.fingerprints)
        saved = store.read_fingerprints(allocation) if allocation else None
        progress = store.read_progress(epoch) if saved is None and epoch not in self._hashed_epochs else None
        self._hashed_epochs.add(epoch)
        known = next((x for x in (saved, progress, self._last_fingerprints) if x is not None), None)
        save_progress = functools.partial(store.save_progress, epoch)
        fingerprints = listing.hasher.hash_dataset(
            rows, known, save_progress=save_progress, is_resumed=progress is not None
        )
        is_changed = known is not None and len(known) == len(rows) and (known != fingerprints).any()
        if is_changed or self.source.has_random_order(epoch):
            self._check_repeatability(data)
            fingerprints = (listing := self._list_dataset(data)).hash_contents(fingerprints)
        self._set_listing(data, listing, fingerprints)

    def _check_repeatability(self, data: EpochData) -> None:
        """Faults change the number of calls, so they must not change the order of the manifest."""
        signature = compute_signature(data.loader)
        for _ in range(2):  # The first call may have drawn random numbers to fill a cache.
            self._open_dataset(data)
            if np.array_equal(signature, signature := compute_signature(data.loader)):
                return
        raise DataError(
            "its samples have no ids, and two load_dataset calls for one epoch returned different rows; "
            "shuffle or change a copy of cached data, or give the samples ids"
        )

    def _list_dataset(self, data: EpochData) -> DatasetListing:
        with convert_task_errors("get_sample_ids"):
            ids = self.source.get_sample_ids(data.loader.dataset)
            return DatasetListing(data.loader, ids, self.source.context.data_dir)

    def _set_listing(self, data: EpochData, listing: DatasetListing, fingerprints: Array) -> None:
        data.listing, data.current_list = listing, listing.build_list(fingerprints)
        data.call_count, self._last_fingerprints = self.source.call_count, listing.fingerprints

    def _update_listing(self, data: EpochData, listing: DatasetListing, fingerprints: Array) -> None:
        """Locate the committed samples in the new `listing`. After an error, the epoch is loaded again."""
        has_new_contents = not np.array_equal(fingerprints, data.listing.fingerprints)
        self._set_listing(data, listing, fingerprints)
        if data.allocation:
            try:
                self._locate_samples(data, data.committed_list.manifest)
                if has_new_contents:
                    self._record_reload(data)
            except BaseException:
                self.discard_epoch(data.epoch)
                data.needs_load = True
                raise

    def _locate_samples(self, data: EpochData, manifest: Manifest) -> None:
        samples = data.current_list.locate_samples(manifest)
        if (rows := samples.rows) is not None:
            if is_replaced(manifest, data.current_list.manifest, rows != MISSING):
                raise SampleListChangedError(
                    f"most samples of epoch {data.epoch} have other inputs, and no ids; restore the data"
                )
            if len(rows) >= MIN_ROWS_FOR_OUTAGE and (rows == MISSING).all():
                raise DataError(f"its dataset has none of the {len(rows)} samples of epoch {data.epoch}")
            if (missing_count := int(np.count_nonzero(rows == MISSING))) > data.missing_count:
                data.missing_count = missing_count
                logger.warning(
                    "load_dataset no longer returns %d of the %d samples of epoch %d, so they are withdrawn; "
                    "if an added row has redrawn a split, use gpsl.split_dataset",
                    missing_count,
                    len(rows),
                    data.epoch,
                )
        data.committed_list = samples

    def _record_reload(self, data: EpochData) -> None:
        """Without ids, a corrected input is a new training sample, which validation must exclude."""
        has_declared_ids = data.current_list.manifest.ids is not None and not len(data.listing.content_rows)
        if self.source.has_validation and not has_declared_ids:
            self.splits.record_reload(self.list_split(data))
            self.select_epoch(data)

    def _apply_allocation(self, data: EpochData, allocation: Allocation) -> None:
        self.manifests.delete_progress(allocation.epoch)
        known = [(data.allocation, data.committed_list.manifest)] if data.allocation else []
        known += [data.inventory] if data.inventory else []
        manifest = next(
            (manifest for other, manifest in known if _has_same_manifest(other, allocation)), None
        )
        is_restored = manifest is None
        if manifest is None:
            current = data.current_list.manifest
            if not (
                manifest := self.manifests.find_manifest(
                    allocation, current, lambda: self.hash_first_input(data)
                )
            ):
                raise SampleListChangedError(SAMPLE_LIST_CHANGED)
        self._locate_samples(data, manifest)
        if allocation.max_label_magnitude and not data.inventory:
            self.measure_scale(data, allocation)
        data.order, data.rank_order, data.allocation = self.build_order(allocation), None, allocation
        self.splits.record_allocation(allocation.epoch, allocation.digest)
        if is_restored or _has_other_keys(manifest, data.current_list.manifest):
            self._record_reload(data)


def _has_same_manifest(first: Allocation, second: Allocation) -> bool:
    return (first.digest, first.content_probes) == (second.digest, second.content_probes)


def _has_other_keys(first: Manifest, second: Manifest) -> bool:
    return first.keys is not None and second.keys is not None and not np.array_equal(first.keys, second.keys)


def _has_only_images(dataset: Dataset[Any]) -> bool:
    return all("get_labels_file" in vars(type(base)) for base in iterate_base_datasets(dataset))


@contextlib.contextmanager
def _convert_load_errors() -> Iterator[None]:
    try:
        with convert_task_errors("load_dataset"):
            yield
    except TaskError as error:
        if type(error) is not TaskError:
            raise
        raise DatasetLoadError(*error.args) from error.__cause__
