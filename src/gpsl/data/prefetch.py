"""Loads items on a thread pool shortly before their consumer needs them."""

import functools
import itertools
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Generic, TypeVar

from gpsl.processes import count_usable_cores

T = TypeVar("T")

MAX_THREAD_COUNT = 8
"""The maximum number of loader threads. Each thread starts a decoder process, which holds one image at full
resolution."""
ITEMS_PER_THREAD = 4


class Prefetcher(Generic[T]):
    """Keeps a bounded number of `indices` loading or loaded, in their order."""

    def __init__(self, load_item: Callable[[int], T], indices: Iterable[int]) -> None:
        self._load_item = load_item
        self._indices = iter(indices)
        self._futures: dict[int, Future[T]] = {}
        self._submit_indices(ITEMS_PER_THREAD * _count_threads())

    def pop_future(self, index: int) -> Future[T] | None:
        """Return the future of `index` once, so that a retry after an error loads the item again."""
        if future := self._futures.pop(index, None):
            self._submit_indices(1)
        return future

    def cancel_futures(self) -> None:
        for future in self._futures.values():
            future.cancel()
        self._futures.clear()  # A copy of the dataset may still call `pop_future`.

    def _submit_indices(self, index_count: int) -> None:
        for index in itertools.islice(self._indices, index_count):
            self._futures[index] = _get_executor().submit(self._load_item, index)


@functools.cache
def _count_threads() -> int:
    return min(count_usable_cores(), MAX_THREAD_COUNT)


@functools.cache
def _get_executor() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(_count_threads(), "prefetch")
