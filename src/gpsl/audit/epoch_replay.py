"""Derives an epoch's samples from its logged draws and membership changes.

Rules:
- The epoch's sequence is its blocks in log order. Slots are consumed in order, and only as far as needed.
- A slot of a departed client is skipped. A return inserts that many slots into the remaining sequence.
- A client's n-th slot that is not skipped means position n. The head takes the first positions.
- A slot whose position is unreadable contributes no sample.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gpsl.audit.result import Promise
from gpsl.ledger.commands import Allocation

Array = NDArray[Any]

CLIENT_DTYPE = np.dtype("<u2")
UINT32 = np.dtype("<u4")


class ReplayError(Exception):
    """The ledger breaks `promise` in a way that leaves the later history undefined."""

    def __init__(self, promise: Promise, message: str) -> None:
        super().__init__(message)
        self.promise = promise


class Slots(NamedTuple):
    """Consumed slots that were not skipped."""

    clients: Array
    positions: Array
    is_readable: Array


class EpochReplay:
    """All count arrays are indexed by client."""

    def __init__(self, index: int, allocations: list[Allocation | None], client_count: int) -> None:
        self.index = index
        self.allocations = allocations + [None] * (client_count - len(allocations))
        self.registered = np.array(
            [allocation.sample_count if allocation else 0 for allocation in self.allocations], np.int64
        )
        self.head_counts = np.array(
            [allocation.head_count if allocation else 0 for allocation in self.allocations], np.int64
        )
        self.used = np.zeros(client_count, np.int64)
        self.departure_drops = np.zeros(client_count, np.int64)
        self.skipped = np.zeros(client_count, np.int64)
        self.is_present = np.ones(client_count, bool)
        self.first_row = 0
        self.is_closed = False
        self.absent_clients: list[int] = []
        self.holdings = self.registered
        """The largest sample count that each client had reported when the epoch began."""
        self.unknown_client_count = 0
        self._unreadable_counts = np.zeros(client_count, np.int64)
        self._unreadable_keys: set[int] = set()
        self._next_positions = np.zeros(client_count, np.int64)
        self._undrawn = self.registered - self.head_counts
        self._block_count = 0
        self._logged: Array = np.empty(0, CLIENT_DTYPE)
        self._cursor = 0
        self._end = int(self._undrawn.sum())
        self._inserted_offsets: Array = np.empty(0, np.int64)  # Sorted, on the scale of `_cursor`.
        self._inserted_clients: Array = np.empty(0, CLIENT_DTYPE)

    @property
    def dropped(self) -> Array:
        return self.departure_drops + self._unreadable_counts

    @property
    def missing(self) -> Array:
        """The dropped samples, and those of the holdings that the epoch opened without."""
        counts: Array = self.dropped + self.holdings - self.registered
        return counts

    @property
    def remaining(self) -> Array:
        """The samples that are neither used nor dropped on record."""
        counts: Array = self.registered - self.used - self.dropped
        return counts

    @property
    def pool(self) -> Array:
        """The slots ahead that count under the current membership, with those of unreadable samples."""
        return np.where(self.is_present, self.registered - self._next_positions, 0)

    @property
    def pool_size(self) -> int:
        """The samples of present clients, used or not, that are not unreadable."""
        return int((self.registered - self._unreadable_counts)[self.is_present].sum())

    @property
    def sequence_length(self) -> int:
        return self._end - self._cursor

    def append_block(self, block: int, slots: Array) -> None:
        if block != self._block_count:
            raise ReplayError("P4", f"epoch {self.index} logs block {block}, expected {self._block_count}")
        counts = np.bincount(slots, minlength=len(self._undrawn))
        if len(counts) > len(self._undrawn) or (counts > self._undrawn).any():
            raise ReplayError("P2", f"block {block} of epoch {self.index} exceeds a client's undrawn count")
        self._undrawn -= counts
        self._block_count += 1
        self._logged = np.concatenate([self._logged, slots])

    def depart_client(self, client: int) -> int:
        """Return the number of samples that the departure drops."""
        sample_count = int(self.remaining[client])
        self.departure_drops[client] += sample_count
        self.is_present[client] = False
        return sample_count

    def readmit_client(self, client: int, offsets: Array) -> int:
        """Return the number of samples that come back."""
        offsets = offsets.astype(np.int64)
        new_length = self.sequence_length + len(offsets)
        if len(offsets) != self.skipped[client]:
            raise ReplayError(
                "P4", f"a return gives back {len(offsets)} slots, but {self.skipped[client]} were skipped"
            )
        if (np.diff(offsets, append=new_length) <= 0).any():
            raise ReplayError("P4", f"the offsets of a return are not increasing and below {new_length}")
        offsets += self._cursor
        shifts = np.searchsorted(offsets - np.arange(len(offsets)), self._inserted_offsets, side="right")
        merged_offsets = np.concatenate([self._inserted_offsets + shifts, offsets])
        merged_clients = np.concatenate([self._inserted_clients, np.full(len(offsets), client, CLIENT_DTYPE)])
        order = np.argsort(merged_offsets)
        self._inserted_offsets, self._inserted_clients = merged_offsets[order], merged_clients[order]
        self._end += len(offsets)
        sample_count = int(self.departure_drops[client])
        self.skipped[client] = self.departure_drops[client] = 0
        self.is_present[client] = True
        return sample_count

    def drop_positions(self, client: int, positions: list[int]) -> int:
        """Return the number of samples that were not unreadable before."""
        unused = range(self._next_positions[client], self.registered[client])
        if not self.is_present[client] or any(position not in unused for position in positions):
            raise ReplayError("P4", f"the unreadable positions {positions[:10]} are not in the pool")
        keys = {client << 32 | position for position in positions} - self._unreadable_keys
        self._unreadable_keys |= keys
        self._unreadable_counts[client] += len(keys)
        return len(keys)

    def take_head(self, clients: Array) -> Slots:
        return self._assign_positions(clients)

    def take_samples(self, sample_count: int) -> Slots:
        """Consume the shortest prefix of the sequence that holds `sample_count` samples, at least one."""
        parts = []
        while sample_count:
            clients = self._consume_slots(sample_count)
            is_present = self.is_present[clients]
            if not is_present.all():
                self.skipped += np.bincount(clients[~is_present], minlength=len(self.skipped))
                clients = clients[is_present]
            parts.append(self._assign_positions(clients))
            sample_count -= int(np.count_nonzero(parts[-1].is_readable))
        return Slots(*map(np.concatenate, zip(*parts, strict=True)))

    def take_final_slots(self) -> Slots:
        """Consume the logged slots after the epoch's last sample. They are all unreadable or skipped."""
        clients = self._consume_slots(self.sequence_length) if not self._undrawn.any() else self._logged[:0]
        return self._assign_positions(clients[self.is_present[clients]])

    def _consume_slots(self, slot_count: int) -> Array:
        if slot_count > self.sequence_length:
            raise ReplayError("P1", f"a window commits more samples than epoch {self.index} has left")
        inserted_count = int(np.searchsorted(self._inserted_offsets, self._cursor + slot_count))
        logged_count = slot_count - inserted_count
        if logged_count > len(self._logged):
            raise ReplayError(
                "P4", f"a window commits before block {self._block_count} of epoch {self.index} is logged"
            )
        slots, self._logged = self._logged[:logged_count], self._logged[logged_count:]
        if inserted_count:
            offsets = self._inserted_offsets[:inserted_count] - self._cursor
            slots = np.insert(
                slots, offsets - np.arange(inserted_count), self._inserted_clients[:inserted_count]
            )
            self._inserted_offsets = self._inserted_offsets[inserted_count:]
            self._inserted_clients = self._inserted_clients[inserted_count:]
        self._cursor += slot_count
        return slots

    def _assign_positions(self, clients: Array) -> Slots:
        counts = np.bincount(clients, minlength=len(self.used))
        self._next_positions += counts
        sorted_positions = np.arange(len(clients)) + np.repeat(self._next_positions - counts.cumsum(), counts)
        positions = np.empty(len(clients), UINT32)
        positions[np.argsort(clients, kind="stable")] = sorted_positions
        is_readable = np.ones(len(clients), bool)
        if self._unreadable_keys:
            rows = np.flatnonzero(self._unreadable_counts[clients])
            keys = clients[rows].astype(np.int64) << 32 | positions[rows]
            is_readable[rows] = [key not in self._unreadable_keys for key in keys.tolist()]
            counts = np.bincount(clients[is_readable], minlength=len(self.used))
        self.used += counts
        return Slots(clients, positions, is_readable)
