"""Calls the Task's dataset methods from a reproducible random state, for training and for `--check`."""

import asyncio
import contextlib
import dataclasses
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from torch.utils.data import Dataset

from gpsl.client.engine import ClientEngine
from gpsl.client.row_reader import RowReader, convert_base_exception
from gpsl.client.sample_search import compute_signature
from gpsl.client.transform_state import collect_settings, has_changed_setting
from gpsl.model.randomness import encode_generator_states, seed_generators
from gpsl.model.task import ClientContext, Task


@dataclasses.dataclass
class DatasetSource:
    engine: ClientEngine
    context: ClientContext
    client_index: int
    is_split_random: bool = False
    """Whether the validation set depends on the random state, which every epoch must then repeat."""
    on_load: Callable[[float], None] | None = None
    """Receives the duration in seconds of each call of a dataset method that returns."""
    open_readers: weakref.WeakSet[RowReader] = dataclasses.field(default_factory=weakref.WeakSet)
    """Those whose `has_new_setting` a call of a dataset method may set."""
    _is_validation_random: bool = False
    """Whether `load_validation_dataset` itself has drawn random numbers."""
    _deterministic_epoch: int | None = None
    """The epoch that was loaded last, if loading it drew no random numbers."""
    _last_call: tuple[int, int] | None = None
    """The arguments of `call_load_dataset`."""
    _is_first_call: bool = True

    @property
    def has_validation(self) -> bool:
        method = self.engine.task.load_validation_dataset
        return getattr(method, "__func__", method) is not Task.load_validation_dataset

    @property
    def has_redrawn_split(self) -> bool:
        """Whether the run is one of 0.3.0, which redrew a split that `load_dataset` stores in each epoch.

        Only the load of an epoch above 0 detects such a split.
        """
        return self.is_split_random and not (self._is_validation_random or self.engine.has_independent_seeds)

    def load_training_dataset(self, epoch: int) -> Dataset[Any]:
        validation = self._try_load_validation_dataset() if epoch and not self.is_split_random else None
        seed_epoch = self._get_seed_epoch(epoch)
        dataset, is_random = self.call_load_dataset(epoch, seed_epoch)
        self._deterministic_epoch = None if is_random else epoch
        # `load_dataset` may store the rest of a `random_split` for `load_validation_dataset`.
        if seed_epoch and is_random and validation is not None and self._is_validation_changed(validation):
            self.is_split_random = True
            dataset, _ = self.call_load_dataset(epoch, 0)
        return dataset

    def load_in_previous_order(self, epoch: int) -> Dataset[Any] | None:
        """Load `epoch` from the previous epoch's random state. Return None if that makes no difference."""
        if self.is_split_random or epoch == self._deterministic_epoch:
            return None
        dataset, is_random = self.call_load_dataset(epoch, epoch - 1)
        return dataset if is_random else None

    def load_with_epoch_seed(self, epoch: int) -> Dataset[Any]:
        """Load `epoch` as 0.3.0 did if `load_dataset` stores a random split. Keep the validation set."""
        try:
            return self.call_load_dataset(epoch, epoch)[0]
        finally:
            self.repeat_load(epoch)

    def is_last_loaded(self, epoch: int) -> bool:
        return self.engine.last_loaded_epoch == epoch and self._last_call == (
            epoch,
            self._get_seed_epoch(epoch),
        )

    def repeat_load(self, epoch: int) -> None:
        """Repeat the calls that opened `epoch`, for their effect on objects that the Task reuses."""
        self.call_load_dataset(epoch, self._get_seed_epoch(epoch))
        self._try_load_validation_dataset()

    def restore_task_datasets(self) -> None:
        """Call `load_dataset` if the Task lacks what that stores for this client's validation."""
        if self.has_validation and self.client_index not in self.engine.loaded_clients:
            with contextlib.suppress(Exception):  # Training reports the error.
                self.call_load_dataset(0, 0)

    def load_validation_dataset(self) -> Dataset[Any] | None:
        self.restore_task_datasets()
        initial_states = self._seed_construction(epoch=0)
        try:
            return self._call_load_validation_dataset()
        finally:
            self._is_validation_random |= self._encode_states() != initial_states
            self.is_split_random |= self._is_validation_random

    def call_load_dataset(self, epoch: int, seed_epoch: int) -> tuple[Dataset[Any], bool]:
        """Return the dataset, and whether loading it drew random numbers."""
        self._repeat_former_call_order()
        task, initial_states = self.engine.task, self._seed_construction(seed_epoch)
        attributes = dict(vars(task))
        self._last_call, self.engine.last_loaded_epoch = None, epoch
        with (
            self._detect_new_settings(),
            self._report_duration(),
            self.engine.forbid_weight_changes("load_dataset"),
        ):
            dataset = task.load_dataset(dataclasses.replace(self.context, epoch=epoch))
        self._last_call = epoch, seed_epoch
        if any(attributes.get(name, value) is not value for name, value in vars(task).items()):
            self.engine.loaded_clients.clear()
        self.engine.loaded_clients.add(self.client_index)
        return dataset, self._encode_states() != initial_states

    def _repeat_former_call_order(self) -> None:
        """0.3.0 loaded the validation set first. A vocabulary that both calls extend depends on that."""
        is_first_call, self._is_first_call = self._is_first_call, False
        if is_first_call and self.has_validation and not self.engine.has_independent_seeds:
            self._seed_construction(epoch=0)
            with contextlib.suppress(Exception):
                self._call_load_validation_dataset()

    def _call_load_validation_dataset(self) -> Dataset[Any] | None:
        try:
            with self._detect_new_settings(), self._report_duration():
                return self.engine.task.load_validation_dataset(self.context)
        except (SystemExit, asyncio.CancelledError) as error:
            raise convert_base_exception(error) from error

    def get_sample_ids(self, dataset: Dataset[Any]) -> Sequence[str] | None:
        with self._report_duration():
            return self.engine.task.get_sample_ids(dataset)

    @contextlib.contextmanager
    def _report_duration(self) -> Iterator[None]:
        started_at = time.monotonic()
        yield
        if self.on_load:
            self.on_load(time.monotonic() - started_at)

    @contextlib.contextmanager
    def _detect_new_settings(self) -> Iterator[None]:
        """The block must exclude the client's own reads of samples: a transform may store its parameters."""
        settings = {reader: collect_settings(reader.dataset) for reader in self.open_readers}
        try:
            yield
        finally:
            for reader, former in settings.items():
                reader.has_new_setting |= has_changed_setting(reader.dataset, former)

    def _get_seed_epoch(self, epoch: int) -> int:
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

    def _try_load_validation_dataset(self) -> Dataset[Any] | None:
        with contextlib.suppress(Exception):  # An evaluation reports the error, and training continues.
            return self.load_validation_dataset()
        return None

    def _is_validation_changed(self, previous: Dataset[Any]) -> bool:
        if (current := self._try_load_validation_dataset()) is None or current is previous:
            return False
        first, second = (
            compute_signature(RowReader(dataset, self.engine)) for dataset in (previous, current)
        )
        return first != second

    def _encode_states(self) -> bytes:
        return encode_generator_states() + self.engine.task_generators.encode_states()
