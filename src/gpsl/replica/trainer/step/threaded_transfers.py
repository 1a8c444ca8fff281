"""Converts a large step's rows on other threads, while the CPU computes the adjacent steps.

Every row is converted alone, so the result depends neither on the slices nor on the threads. No thread
writes to the arena outside a call of this module or the block of `overlap_pass`.
See journal/decisions/data-plane.md.
"""

import contextlib
import functools
import math
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait

import torch

from gpsl.ledger.layout import Layout
from gpsl.model.quantization import dequantize_rows
from gpsl.model.torch_version import IS_TESTED_VERSION
from gpsl.processes import count_usable_cores
from gpsl.replica.trainer.cpu.threads import serialize_kernels
from gpsl.replica.trainer.step.row_transfers import RowTransfers

MIN_STEP_VALUES = 2**21
SLICE_BYTES = 12 * 2**20
MAX_THREADS = 6
CORES_PER_THREAD = 2


def needs_threads(layout: Layout, batch_size: int, device: torch.device) -> bool:
    is_large = batch_size * math.prod(layout.activation.shape) >= MIN_STEP_VALUES
    return is_large and device.type == "cpu"


class ThreadedRowTransfers(RowTransfers):
    """`read_activations` returns a new tensor from `allocate_batch`."""

    allocates_batches = True

    def __init__(
        self,
        layout: Layout,
        batch_size: int,
        activations: memoryview,
        gradients: memoryview | None,
        allocate_batch: Callable[[], torch.Tensor],
    ) -> None:
        super().__init__(layout, batch_size, torch.device("cpu"), activations, gradients)
        self._allocate_batch = allocate_batch
        self._next_batch: torch.Tensor | None = None
        self._unwritten: tuple[int, torch.Tensor] | None = None

    def read_activations(self, step: int) -> torch.Tensor:
        if self._next_batch is None:
            _finish_copies(self._start_reading(step))
        assert self._next_batch is not None
        batch, self._next_batch = self._next_batch, None
        return batch

    @contextlib.contextmanager
    def overlap_pass(self, step: int) -> Iterator[None]:
        copies = self._start_writing()
        try:
            if step + 1 < len(self._sources):
                copies += self._start_reading(step + 1)
            elif isinstance(self.successor, ThreadedRowTransfers):
                copies += self.successor._start_reading(0)
            yield
        finally:
            _finish_copies(copies)

    def write_gradients(self, step: int, rows: torch.Tensor) -> None:
        # Unlike a view, this alias keeps no other tensor alive.
        alias = rows.new_empty(0).set_(
            rows.untyped_storage(), rows.storage_offset(), rows.shape, rows.stride()
        )
        self._unwritten = step, alias
        if step == len(self._destinations) - 1:
            _finish_copies(self._start_writing())

    def prefetch_activations(self, step: int) -> None:
        """The optimizer or the next pass could change gradients whose memory another tensor shares."""
        if self._unwritten and not _is_sole_owner(self._unwritten[1]):
            _finish_copies(self._start_writing())

    def _start_reading(self, step: int) -> list[Future[None]]:
        self._next_batch = self._allocate_batch()
        return _start_copies(self._next_batch, self._sources[step], self._decode_slice)

    def _start_writing(self) -> list[Future[None]]:
        if self._unwritten is None:
            return []
        (step, rows), self._unwritten = self._unwritten, None
        return _start_copies(self._destinations[step], rows, self._encode_slice)

    def _decode_slice(self, destination: torch.Tensor, source: torch.Tensor) -> None:
        if self._activation_type.is_quantized:
            dequantize_rows(source, self._activation_type, destination)
        else:
            destination.copy_(source)

    def _encode_slice(self, destination: torch.Tensor, source: torch.Tensor) -> None:
        destination.copy_(self._encode_rows(source))


def _is_sole_owner(tensor: torch.Tensor) -> bool:
    """A storage that is not resizable belongs to another object, such as a NumPy array."""

    def count_users(tensor: torch.Tensor) -> int:
        return torch._C._storage_Use_Count(tensor.untyped_storage()._cdata)

    return (
        IS_TESTED_VERSION
        and tensor.untyped_storage().resizable()
        and count_users(tensor) == count_users(tensor.new_empty(1))
    )


def _start_copies(
    destination: torch.Tensor, source: torch.Tensor, copy_slice: Callable[[torch.Tensor, torch.Tensor], None]
) -> list[Future[None]]:
    row_count = max(1, len(source) * SLICE_BYTES // max(source.nbytes, destination.nbytes))
    slices = zip(destination.split(row_count), source.split(row_count), strict=True)
    return [_get_thread_pool().submit(copy_slice, *pair) for pair in slices]


def _finish_copies(copies: list[Future[None]]) -> None:
    """Raise a copy's error only after all have ended."""
    wait(copies)
    for copy in copies:
        copy.result()


@functools.cache
def _get_thread_pool() -> ThreadPoolExecutor:
    """Return the shared thread pool. Its threads inherit the first caller's floating-point mode."""
    thread_count = min(MAX_THREADS, max(1, count_usable_cores() // CORES_PER_THREAD))
    return ThreadPoolExecutor(thread_count, initializer=serialize_kernels)
