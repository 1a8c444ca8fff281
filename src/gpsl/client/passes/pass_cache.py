"""What a forward pass keeps, so that its backward pass need not load or compute it again.

Rules:
- An entry only saves time. Without it, the backward pass gives the same bits.
- Only the latest attempt has entries, and a client's backward pass discards those of its earlier windows.
- A full cache grows if the host has the memory, and otherwise refuses new entries. Evicting the oldest would
  remove those that are needed next.
- Inputs displace the newest autograd graphs, which save far less time for each byte.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Any, Generic, NamedTuple, TypeVar

import torch
from torch.utils._pytree import tree_leaves

from gpsl.host_memory import can_grow_cache

GROWTH_BYTES = 512 * 2**20
"""The initial capacity, and each increase."""

ChunkKey = tuple[int, int, int]
"""Window, client index and chunk index. With the seed, it determines a chunk's random state."""

T = TypeVar("T")


class RetainedGraph(NamedTuple):
    inputs: Any
    outputs: torch.Tensor
    restore_generators: Callable[[], None]
    """Returns the random generators to their state at the end of the forward pass."""


class _Entries(Generic[T]):
    def __init__(self) -> None:
        self.total_bytes = 0
        self._by_client: defaultdict[int, dict[ChunkKey, tuple[T, int]]] = defaultdict(dict)

    def __contains__(self, key: ChunkKey) -> bool:
        return key in self._by_client[key[1]]

    def put_value(self, key: ChunkKey, value: T, byte_count: int) -> None:
        self._by_client[key[1]][key] = value, byte_count
        self.total_bytes += byte_count

    def pop_value(self, key: ChunkKey) -> T | None:
        value, byte_count = self._by_client[key[1]].pop(key, (None, 0))
        self.total_bytes -= byte_count
        return value

    def discard_earlier_windows(self, key: ChunkKey) -> None:
        while (oldest_key := next(iter(self._by_client[key[1]]), key))[0] < key[0]:
            self.pop_value(oldest_key)

    def discard_newest(self) -> None:
        self.pop_value(max(next(reversed(entries)) for entries in self._by_client.values() if entries))


class PassCache:
    def __init__(self, may_grow: bool) -> None:
        self._may_grow = may_grow
        self._attempt = 0
        self._capacity_bytes = GROWTH_BYTES
        self._inputs, self._graphs = _Entries[Any](), _Entries[RetainedGraph]()

    def put_inputs(self, attempt: int, key: ChunkKey, inputs: Any) -> None:
        if self._enter_attempt(attempt):
            self._inputs.pop_value(key)
            if byte_count := count_input_bytes(inputs):
                while not (has_space := self._reserve_bytes(byte_count)) and self._graphs.total_bytes:
                    self._graphs.discard_newest()
                if has_space:
                    self._inputs.put_value(key, inputs, byte_count)

    def has_inputs(self, attempt: int, key: ChunkKey) -> bool:
        return attempt == self._attempt and key in self._inputs

    def pop_inputs(self, attempt: int, key: ChunkKey) -> Any:
        """Return None if the chunk has no entry."""
        if not self._enter_attempt(attempt):
            return None
        self._inputs.discard_earlier_windows(key)
        self._graphs.discard_earlier_windows(key)
        return self._inputs.pop_value(key)

    def put_graph(self, attempt: int, key: ChunkKey, graph: RetainedGraph, byte_count: int) -> None:
        if self._enter_attempt(attempt):
            self._graphs.pop_value(key)
            if self._reserve_bytes(byte_count):
                self._graphs.put_value(key, graph, byte_count)

    def pop_graph(self, attempt: int, key: ChunkKey, inputs: Any) -> RetainedGraph | None:
        """Return the chunk's graph if it was computed from the very object `inputs`."""
        graph = self._graphs.pop_value(key) if self._enter_attempt(attempt) else None
        return graph if graph and graph.inputs is inputs else None

    def _enter_attempt(self, attempt: int) -> bool:
        """Return whether `attempt` is the latest."""
        if attempt > self._attempt:
            self._attempt, self._inputs, self._graphs = attempt, _Entries(), _Entries()
        return attempt == self._attempt

    def _reserve_bytes(self, byte_count: int) -> bool:
        while self._inputs.total_bytes + self._graphs.total_bytes + byte_count > self._capacity_bytes:
            if not (self._may_grow and can_grow_cache(self._capacity_bytes + GROWTH_BYTES)):
                return False
            self._capacity_bytes += GROWTH_BYTES
        return True


def count_input_bytes(inputs: Any) -> int:
    """Return 0 unless `inputs` consists of dense tensors. A pass copies those, and may change any other."""
    leaves = [inputs] if isinstance(inputs, torch.Tensor) else tree_leaves(inputs)
    if all(isinstance(leaf, torch.Tensor) and leaf.layout is torch.strided for leaf in leaves):
        return sum(leaf.nbytes for leaf in leaves)
    return 0
