"""Loads rows of a Task's dataset from a keyed random state.

Each sample has a random state of its own, from the load's keys and its offset, and loads with one PyTorch
thread. So a batch has the same bits whichever processes load its samples.
"""

import asyncio
import contextlib
import pickle
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sized
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_map_only
from torch.utils.data import Dataset, TensorDataset, default_collate

from gpsl.client.datasets.dataset_layers import (
    find_wrapped_dataset,
    iterate_base_datasets,
    iterate_base_rows,
    may_reorder_rows,
)
from gpsl.client.datasets.interruption import INTERRUPTION_CHECK
from gpsl.client.datasets.sample_versions import hash_sample_versions
from gpsl.client.loaders.parallel_loads import MAX_WINDOW_JOBS, Job, Keys, ParallelLoads, Result
from gpsl.client.loaders.sample_pickling import pickle_sample
from gpsl.client.passes.engine import ClientEngine
from gpsl.data.labels_file import count_table_updates
from gpsl.data.pixel_digests import ImageSize, PixelCollector, count_reported_images, get_collector
from gpsl.errors import TaskError
from gpsl.model.loading import describe_exception
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import encode_generator_states, seed_generators
from gpsl.sampling.draws import Array

PROBE_TIMEOUT_FRACTION = 0.01
"""Of `departure_timeout_s`. A client sends no heartbeat while it loads samples to check its data."""
MIN_BASE_TIMEOUT_S = 60.0


class RowReader:
    def __init__(self, dataset: Dataset[Any], engine: ClientEngine) -> None:
        if not isinstance(dataset, Sized):
            raise TaskError(f"the Task returned a {type(dataset).__name__}, not a dataset with a length")
        self.row_count = len(dataset)
        self.engine = engine
        self._dataset: Any = dataset
        self.reopen_dataset: Callable[[], object] = tuple
        """The first use of a released dataset calls this function. By default, every load then fails."""
        self.on_load: Callable[[float], None] | None = None
        """Receives the duration in seconds of each sample load of a check or a search."""
        base_timeout_s = max(engine.departure_timeout_s, MIN_BASE_TIMEOUT_S)
        self.probe_timeout_s = PROBE_TIMEOUT_FRACTION * base_timeout_s
        self._has_load_batch = hasattr(dataset, "load_batch")
        self._generators = PrivateGenerators(dataset)
        self._has_sample_jobs = bool(engine.settings.has_sample_seeds) and not self._has_load_batch
        self._is_random = False
        """Until a sample has drawn a random number, one seed for a whole load gives the same samples."""
        self._last_load_has_drawn: bool | None = None
        """None if the generators have to tell."""
        self._keeps_results = False
        """Whether the samples of the present loads are loaded once more afterwards."""
        self._parallel_loads = ParallelLoads(
            self._run_job, lambda: (engine.load_count, count_table_updates())
        )
        self._parallel_loads.max_process_count = engine.loader_process_count

    @property
    def dataset(self) -> Any:
        if self._dataset is None:
            self.dataset = self.reopen_dataset()
        return self._dataset

    @dataset.setter
    def dataset(self, dataset: Any) -> None:
        self._generators = PrivateGenerators(dataset) if self._dataset is None else self._generators
        self._dataset = dataset

    @property
    def has_processes(self) -> bool:
        return self._parallel_loads.is_running

    def prefetch_loads(self, loads: Iterable[tuple[Array, Keys]]) -> contextlib.AbstractContextManager[None]:
        """Let slow samples load ahead of the block, which calls `load_rows` with each of `loads` in order."""
        jobs = (job for rows, keys in loads for job in self._list_jobs(rows, keys) if min(job.rows) >= 0)
        return self._parallel_loads.prefetch_jobs(jobs)

    def prefetch_rows(self, rows: Iterable[int], *keys: int | str) -> contextlib.AbstractContextManager[None]:
        """Like `prefetch_loads`, for one load of each row. The default key is "probe"."""
        return self.prefetch_loads((np.array([row]), keys or ("probe",)) for row in rows)

    def load_rows(self, rows: Array, *keys: int | str) -> tuple[Any, torch.Tensor]:
        """Return collated inputs and labels. `keys` determine the random state of augmentations."""
        if rows.min() < 0:
            raise LookupError("the sample is no longer in the dataset")
        if check_interruption := INTERRUPTION_CHECK.get():
            check_interruption()
        dataset = self.dataset  # A call of the Task must not count as a part of the load.
        try:
            with self.engine.server_values.watch_sample_load():
                self.engine.on_progress()
                batch = self._load_batch(dataset, rows, keys)
                self.engine.on_progress()
        except (SystemExit, asyncio.CancelledError) as error:
            raise convert_base_exception(error) from error
        if not isinstance(batch, list | tuple) or len(batch) != 2 or not isinstance(batch[1], torch.Tensor):
            raise TaskError(
                "a dataset item must be a pair (input, label) whose label is a number or a tensor"
            )
        return batch[0], batch[1]

    def stop_processes(self) -> None:
        """Make the loader processes copy the dataset again, which a call of the Task may have changed."""
        self._parallel_loads.stop_processes()

    def release_dataset(self) -> None:
        """Drop the dataset, so that it can close its files."""
        self.stop_processes()
        self._dataset, self._generators, self._parallel_loads.max_process_count = (
            None,
            PrivateGenerators(()),
            0,
        )

    def encode_random_states(self) -> bytes:
        """Return a value that changes with each random number that the dataset draws."""
        return encode_generator_states() + self._generators.encode_states()

    def has_drawn(self, *keys: int | str) -> bool:
        """Return whether the last `load_rows`, which had `keys`, drew a random number."""
        if self._last_load_has_drawn is not None:
            return self._last_load_has_drawn
        states = self.encode_random_states()
        self._seed_generators(keys)
        return states != self.encode_random_states()

    def _seed_generators(self, keys: tuple[int | str, ...]) -> None:
        shares_seed = keys == ("probe",)  # The ledgers of stored runs hold hashes of such loads.
        keys = (self.engine.training.seed, "dataset", *keys)
        seed_generators(self.engine.device, *keys, shares_seed=shares_seed)
        self._generators.seed_all(*keys)

    def _list_jobs(self, rows: Array, keys: Keys) -> list[Job]:
        if not self._has_sample_jobs:
            return [Job(tuple(rows.tolist()), keys)]
        return [Job((row,), _get_sample_keys(keys, offset)) for offset, row in enumerate(rows.tolist())]

    def _load_batch(self, dataset: Any, rows: Array, keys: Keys) -> Any:
        self._last_load_has_drawn = None
        if (
            type(dataset) is TensorDataset
            and not self._has_load_batch
            and all(map(_is_plain_tensor, dataset.tensors))
        ):
            self._last_load_has_drawn = False
            return [tensor[torch.from_numpy(rows.astype("int64"))] for tensor in dataset.tensors]
        if self._has_sample_jobs and len(rows) > 1:
            values = self._load_first_samples(rows, keys)
            if len(values) < len(rows):
                values += self._take_values(self._list_jobs(rows, keys)[len(values) :])
        elif self._parallel_loads.start_if_worthwhile() and self._parallel_loads.is_prefetched(
            job := self._list_jobs(rows, keys)[0]
        ):
            values = self._take_values([job])
        else:
            with _use_one_thread():
                values = [self._load_value(rows, keys)]
        return default_collate(values) if self._has_sample_jobs else values[0]

    def _load_first_samples(self, rows: Array, keys: Keys) -> list[Any]:
        """Load `rows` in this process, until the loader processes can take the others."""
        samples: list[Any] = []
        if self._parallel_loads.start_if_worthwhile():
            return samples
        self._seed_generators(keys)
        states = None if self._is_random else self.encode_random_states()
        try:
            with _use_one_thread(), self._report_cached_images(rows):
                for row in _iterate_interruptibly(rows.tolist(), self.engine.on_progress):
                    if samples and self._is_random:
                        self._seed_generators(_get_sample_keys(keys, len(samples)))
                    started_at = time.monotonic()
                    samples.append(self.dataset[row])
                    self._parallel_loads.record_own_load(time.monotonic() - started_at)
                    if self._parallel_loads.start_if_worthwhile():
                        break
        except Exception:
            if states is None or states == self.encode_random_states():
                raise
        if states is not None and states != self.encode_random_states():
            self._is_random = True
            return self._load_first_samples(rows, keys)
        self._last_load_has_drawn = self._is_random
        return samples

    def _load_value(self, rows: Array, keys: Keys) -> Any:
        """Return the sample of a job of one sample, or else the batch."""
        self._seed_generators(keys)
        started_at = time.monotonic()
        with self._report_cached_images(rows):
            if self._has_load_batch:
                value = _copy_batch(self.dataset.load_batch(rows))
            else:
                value = [
                    self.dataset[row]
                    for row in _iterate_interruptibly(rows.tolist(), self.engine.on_progress)
                ]
                value = value[0] if self._has_sample_jobs else default_collate(value)
        self._parallel_loads.record_own_load(time.monotonic() - started_at)
        return value

    def _take_values(self, jobs: list[Job]) -> list[Any]:
        values, taken = [], list[tuple[Job, Result]]()
        collector, has_drawn = get_collector(), bool(self._last_load_has_drawn)
        sizes, check_interruption = frozenset(collector.sizes if collector else ()), INTERRUPTION_CHECK.get()
        try:
            for index, job in enumerate(jobs):
                next_jobs = jobs[index : index + MAX_WINDOW_JOBS]
                result = self._parallel_loads.take_result(next_jobs, sizes, check_interruption)
                has_failed = result is None
                if result and result.version and result.version != self._hash_version(job):
                    result = None  # An upload would record the new version for the former sample.
                if result:
                    taken.append((job, result))
                    values.append(pickle.loads(result.content))
                    if collector:
                        collector.digests.update(result.pixel_digests)
                    if result.is_modified:
                        self.engine.modified_dataset_types.add(type(self.dataset))
                else:
                    with _use_one_thread():
                        values.append(self._load_value(np.array(job.rows), job.keys))
                self._last_load_has_drawn = None
                has_drawn |= result.has_drawn if result else self.has_drawn(*job.keys)
                self._parallel_loads.record_outcome(has_failed)
                self.engine.on_progress()
        except Exception:
            self._parallel_loads.return_results(taken)
            raise
        if self._keeps_results:
            self._parallel_loads.return_results(taken)
        self._last_load_has_drawn = has_drawn
        return values

    def _run_job(self, job: Job, digest_sizes: frozenset[ImageSize]) -> Result:
        """This runs in a loader process."""
        started_at, self._last_load_has_drawn, self.engine.on_progress = time.monotonic(), None, lambda: None
        INTERRUPTION_CHECK.set(None)
        if torch.get_num_threads() > 1:
            torch.set_num_threads(1)
        version = self._hash_version(job)
        with PixelCollector(digest_sizes) as digests:
            content = pickle_sample(self._load_value(np.array(job.rows), job.keys))
        has_drawn = self.has_drawn(*job.keys)
        is_modified = self._has_modified_sample(job, content, has_drawn)
        return Result(
            job.keys,
            digest_sizes,
            started_at,
            time.monotonic(),
            content,
            has_drawn,
            digests,
            is_modified,
            version,
        )

    def _hash_version(self, job: Job) -> bytes | None:
        return hash_sample_versions(self.dataset, np.array(job.rows), b"")

    def _has_modified_sample(self, job: Job, content: bytes, has_drawn: bool) -> bool:
        """Return whether `job`, which a loader process has just run, has changed a stored sample."""
        return False

    @contextlib.contextmanager
    def _report_cached_images(self, rows: Array) -> Iterator[None]:
        image_count = count_reported_images() or 0
        yield
        if (count := count_reported_images()) is not None and count - image_count < len(rows):
            _report_cached_images(self.dataset, rows)


def _get_sample_keys(keys: Keys, offset: int) -> Keys:
    return (*keys, "sample", offset) if offset else keys


@contextlib.contextmanager
def _use_one_thread() -> Iterator[None]:
    """A forked process cannot use OpenMP's threads, and their number changes the rounding of a sum."""
    if (thread_count := torch.get_num_threads()) > 1:
        torch.set_num_threads(1)
    try:
        yield
    finally:
        if thread_count > 1:
            torch.set_num_threads(thread_count)


def _copy_batch(batch: Any) -> Any:
    """`load_batch` may reuse its buffers."""
    if type(batch) is tuple and len(batch) == 2 and type(batch[0]) is type(batch[1]) is torch.Tensor:
        return batch[0].clone(), batch[1].clone()  # `tree_map_only` costs more than these copies.
    return tree_map_only(torch.Tensor, torch.clone, batch)


def _report_cached_images(dataset: Any, rows: Array) -> None:
    """A subclass of `ImageDataset` that caches its samples decodes, and so reports, each only once."""
    if _has_image_dataset(dataset):
        for base, base_rows in iterate_base_rows(dataset, rows):
            if hasattr(type(base), "report_cached_images"):
                base.report_cached_images(base_rows.tolist())
            elif (
                len(base_rows)
                and (inner := find_wrapped_dataset(base)) is not None
                and not may_reorder_rows(base)
            ):
                _report_cached_images(inner, base_rows)


def _has_image_dataset(dataset: Any) -> bool:
    return any(
        hasattr(type(base), "report_cached_images")
        or ((inner := find_wrapped_dataset(base)) is not None and _has_image_dataset(inner))
        for base in iterate_base_datasets(dataset)
    )


def _iterate_interruptibly(rows: list[int], on_progress: Callable[[], None]) -> Iterator[int]:
    check_interruption = INTERRUPTION_CHECK.get()
    for row in rows:
        if check_interruption:
            check_interruption()
        yield row
        on_progress()


def _is_plain_tensor(tensor: torch.Tensor) -> bool:
    """Return whether indexing `tensor` with many rows gives the same result as stacking them."""
    return (
        type(tensor) is torch.Tensor
        and tensor.layout is torch.strided
        and tensor.dim() <= 2
        and tensor.is_contiguous()
    )


def convert_base_exception(error: SystemExit | asyncio.CancelledError) -> Exception:
    """Return an ordinary error for one that the Task has raised. The command's exit on SIGTERM continues."""
    if isinstance(error, SystemExit) and error.code == 128 + signal.SIGTERM:
        raise error
    return RuntimeError(describe_exception(error))
