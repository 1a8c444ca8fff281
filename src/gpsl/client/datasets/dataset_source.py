"""Calls the Task's dataset methods from a reproducible random state, for training and for `--check`.

A database may open only once in a process. So a client releases its training dataset before each
`load_dataset` call. After a failed call it releases that method's dataset, and then both, and repeats the
call. If only that succeeds, the two share a database, and from then on at most one of them is open.
"""

import asyncio
import contextlib
import dataclasses
import gc
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar, cast

import numpy as np
from torch.utils.data import Dataset

from gpsl.client.datasets.fingerprints import RowHasher, compute_signature
from gpsl.client.datasets.interruption import Interruptions
from gpsl.client.datasets.row_reader import RowReader, convert_base_exception
from gpsl.client.passes.engine import ClientEngine
from gpsl.data.dicom_patients import track_header_reads
from gpsl.data.labels_file import LabelsFile, track_labels_files
from gpsl.errors import GpslError
from gpsl.heap import map_large_allocations
from gpsl.model.dataset_split import select_data_directory
from gpsl.model.randomness import encode_generator_states, seed_generators
from gpsl.model.task import ClientContext, Task
from gpsl.sampling.draws import Array

T = TypeVar("T")

MAX_CLIENTS_FOR_RETRY = 16
"""With more simulated clients in a process, a failed call is not worth two garbage collections for each."""


@dataclasses.dataclass
class DatasetSource:
    engine: ClientEngine
    context: ClientContext
    client_index: int
    is_split_random: bool = False
    """Whether the validation set depends on the random state, which every epoch must then repeat."""
    on_load: Callable[[float], None] | None = None
    """Receives the duration in seconds of each call of a dataset method that returns."""
    interruptions: Interruptions = dataclasses.field(default_factory=lambda: Interruptions(lambda: True))
    release_dataset: Callable[[], None] = lambda: None
    """The holder of the last training dataset drops it in this function, before each `load_dataset` call."""
    labels_files: list[LabelsFile] = dataclasses.field(default_factory=list)
    """Those that the last `load_dataset` call has opened."""
    last_labeled_load: tuple[Dataset[Any], list[LabelsFile]] | None = None
    """The result and the `labels_files` of the last successful `load_dataset` call that has opened any."""
    is_exclusive: bool = False
    """Whether each of the two datasets opens only while the other is released."""
    _readers: weakref.WeakKeyDictionary[RowReader, bool] = dataclasses.field(
        default_factory=weakref.WeakKeyDictionary
    )
    """The readers of `track_reader`, each with its `is_validation`."""
    _last_seed_epoch: int = 0
    _fingerprints: dict[bool, Array] = dataclasses.field(default_factory=dict)
    """The last result of `hash_dataset`, by its `is_validation`."""
    _is_validation_random: bool = False
    """Whether `load_validation_dataset` itself has drawn random numbers."""
    _deterministic_epoch: int | None = None
    """The epoch that was loaded last, if loading it drew no random numbers."""
    _last_epoch: int | None = None
    """The epoch of this client's last `load_dataset` call, unless the call failed or had another epoch's
    seed."""
    _validation_call_count: int = 0

    def __post_init__(self) -> None:
        self.engine.client_indices.add(self.client_index)

    @property
    def has_validation(self) -> bool:
        method = self.engine.task.load_validation_dataset
        return getattr(method, "__func__", method) is not Task.load_validation_dataset

    @property
    def call_count(self) -> int:
        """Counts this client's calls of either dataset method, and other clients' calls of `load_dataset`."""
        return self.engine.load_count + self._validation_call_count

    def adopt_state(self, previous: "DatasetSource") -> None:
        """Continue after `previous`, which has loaded the open epochs on another instance of the Task."""
        self.is_split_random, self._is_validation_random = (
            previous.is_split_random,
            previous._is_validation_random,
        )
        self.engine.modified_dataset_types |= previous.engine.modified_dataset_types

    def load_training_dataset(self, epoch: int) -> Dataset[Any]:
        """`load_dataset` may store the rest of a `random_split` for `load_validation_dataset`."""
        is_split_unknown = epoch and not self.is_split_random and self._deterministic_epoch is None
        signature = self._hash_validation_dataset() if is_split_unknown else None
        seed_epoch = self.get_seed_epoch(epoch)
        dataset, is_random = self.call_load_dataset(epoch, seed_epoch)
        self._deterministic_epoch = None if is_random else epoch
        if not (seed_epoch and is_random and signature):
            return dataset
        reader = self.open_training_reader(dataset)
        del dataset
        if self._hash_validation_dataset() in (None, signature):
            return cast(Dataset[Any], reader.dataset)
        self.is_split_random = True
        return self.call_load_dataset(epoch, 0)[0]

    def has_random_order(self, epoch: int) -> bool:
        """Return whether loading `epoch` from another epoch's random state may give another order."""
        return not self.is_split_random and epoch != self._deterministic_epoch

    def is_last_loaded(self, epoch: int | None) -> bool:
        return self.engine.last_loaded_epoch == self._last_epoch == epoch

    def invalidate_task_datasets(self) -> None:
        """Make the next `restore_task_datasets` call `load_dataset`."""
        self.engine.loaded_clients.discard(self.client_index)

    def restore_task_datasets(self) -> None:
        """Call `load_dataset` if the Task lacks what that stores for this client's validation."""
        if self.has_validation and self.client_index not in self.engine.loaded_clients:
            epoch = self.engine.last_loaded_epoch or 0  # Any other would make training repeat its load.
            with contextlib.suppress(Exception):  # Training reports the error.
                self.call_load_dataset(epoch, self.get_seed_epoch(epoch) if self._last_epoch == epoch else 0)

    def load_validation_dataset(self) -> Dataset[Any] | None:
        self.restore_task_datasets()
        return self._call_with_retries(self._call_load_validation_dataset, is_validation=True)

    def call_load_dataset(self, epoch: int, seed_epoch: int) -> tuple[Dataset[Any], bool]:
        """Return the dataset, and whether loading it drew random numbers."""
        self._release_datasets(is_validation=False)
        self._last_seed_epoch = seed_epoch
        return self._call_with_retries(
            lambda: self._call_load_dataset(epoch, seed_epoch), is_validation=False
        )

    def open_training_reader(self, dataset: Dataset[Any]) -> RowReader:
        """`dataset` is the result of the last `load_dataset` call."""
        return self.track_reader(RowReader(dataset, self.engine), is_validation=False)

    def open_validation_reader(self) -> RowReader | None:
        dataset = self.load_validation_dataset()
        return (
            None
            if dataset is None
            else self.track_reader(RowReader(dataset, self.engine), is_validation=True)
        )

    def track_reader(self, reader: RowReader, is_validation: bool) -> RowReader:
        """Let a later call of a dataset method release the dataset of `reader`, which then opens it again."""
        epochs = self.engine.last_loaded_epoch or 0, self._last_seed_epoch
        reader.reopen_dataset = (
            self.load_validation_dataset if is_validation else lambda: self.call_load_dataset(*epochs)[0]
        )
        reader.on_load, self._readers[reader] = self.on_load, is_validation
        return reader

    def _release_datasets(self, is_validation: bool) -> None:
        if not is_validation:
            self.release_dataset()
        for reader in [reader for reader, side in self._readers.items() if side == is_validation]:
            reader.release_dataset()

    def _call_with_retries(self, call: Callable[[], T], is_validation: bool) -> T:
        may_retry = self.call_count > 0 and len(self.engine.client_indices) <= MAX_CLIENTS_FOR_RETRY
        for side in (True, False) if self.is_exclusive else ():
            self._release_datasets(side)
        for released_side in (is_validation, not is_validation) if may_retry else ():
            try:
                return call()
            except Exception as error:
                if isinstance(error, GpslError | OSError):
                    raise
            self._release_datasets(released_side)
            gc.collect()  # A reference cycle may keep a released dataset alive.
        result = call()
        self.is_exclusive |= may_retry
        return result

    def _call_load_dataset(self, epoch: int, seed_epoch: int) -> tuple[Dataset[Any], bool]:
        task, initial_states = self.engine.task, self._seed_construction(seed_epoch)
        attributes = dict(vars(task))
        self._last_epoch, self.engine.last_loaded_epoch = None, epoch
        self.engine.load_count += 1
        with (
            self.report_duration(),
            select_data_directory(self.context.data_dir),
            track_labels_files() as self.labels_files,
            self.engine.forbid_weight_changes("load_dataset"),
            self.engine.server_values.forbid_changes("load_dataset"),
            map_large_allocations(),
        ):
            dataset = task.load_dataset(dataclasses.replace(self.context, epoch=epoch))
        self._last_epoch = epoch
        if self.labels_files:
            self.last_labeled_load = dataset, self.labels_files
        if any(attributes.get(name, value) is not value for name, value in vars(task).items()):
            self.engine.loaded_clients.clear()
        self.engine.loaded_clients.add(self.client_index)
        return dataset, self._encode_states() != initial_states

    def _call_load_validation_dataset(self) -> Dataset[Any] | None:
        initial_states = self._seed_construction(epoch=0)
        self._validation_call_count += 1
        try:
            with (
                self.report_duration(),
                select_data_directory(self.context.data_dir),
                self.engine.server_values.forbid_changes("load_validation_dataset"),
                map_large_allocations(),
            ):
                return self.engine.task.load_validation_dataset(self.context)
        except (SystemExit, asyncio.CancelledError) as error:
            raise convert_base_exception(error) from error
        finally:
            self._is_validation_random |= self._encode_states() != initial_states
            self.is_split_random |= self._is_validation_random

    def hash_dataset(self, reader: RowReader, is_validation: bool) -> Array:
        """Return the fingerprint of each row of `reader`, for a comparison of the two datasets."""
        rows, known = np.arange(reader.row_count), self._fingerprints.get(is_validation)
        self._fingerprints[is_validation] = RowHasher(reader).hash_dataset(rows, known, timeout_factor=1)
        return self._fingerprints[is_validation]

    def get_sample_ids(self, dataset: Dataset[Any]) -> Sequence[str] | None:
        with self.report_duration(), self.engine.server_values.forbid_changes("get_sample_ids"):
            return self.engine.task.get_sample_ids(dataset)

    @contextlib.contextmanager
    def report_duration(self) -> Iterator[None]:
        """Report the block to `on_load`, in several parts if it reads DICOM headers."""
        started_at = time.monotonic()

        def report_progress() -> None:
            nonlocal started_at
            if self.on_load:
                self.on_load(time.monotonic() - started_at)
            started_at = time.monotonic()

        with track_header_reads(report_progress):
            yield
        report_progress()

    def get_seed_epoch(self, epoch: int) -> int:
        return 0 if self.is_split_random else epoch

    def _seed_construction(self, epoch: int) -> bytes:
        """Return the encoded states of the seeded generators."""
        keys = (self.engine.training.seed, "load", epoch, self.client_index)
        seed_generators(self.engine.device, *keys, shares_seed=not self.engine.has_independent_seeds)
        if epoch:
            self.engine.task_generators.seed_all(*keys)
        else:  # A seed that the Task chose, such as that of a published split, stays in effect.
            self.engine.task_generators.reset_all()
            self.engine.task_generators.seed_paths(self.engine.unseeded_generator_paths, *keys)
        return self._encode_states()

    def try_load_validation_dataset(self) -> None:
        with contextlib.suppress(Exception):  # An evaluation reports the error, and training continues.
            if self.has_validation and not self.is_exclusive:
                self.load_validation_dataset()

    def _hash_validation_dataset(self) -> tuple[int, bytes] | None:
        with contextlib.suppress(Exception):  # An evaluation reports the error, and training continues.
            if self.has_validation and (reader := self.open_validation_reader()):
                return reader.row_count, compute_signature(reader).tobytes()
        return None

    def _encode_states(self) -> bytes:
        return encode_generator_states() + self.engine.task_generators.encode_states()
