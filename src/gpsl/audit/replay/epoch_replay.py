"""Derives an epoch's samples from its logged draws and membership changes.

Rules:
- The epoch's sequence is its blocks in log order. Slots are consumed in order, and only as far as needed.
- A present client's n-th slot means position n. The head takes the first positions.
- A return inserts as many slots as the client has missed into the sequence after the planned slots.
  If they were dropped before, their positions are passed instead.
- A slot is void if its client is absent, or its sample is unreadable or has been a substitute.
- A void slot is a hole in the rows that were planned when it became void, and is skipped in later ones.
- A window with `skips_void_slots` skips them all.
- A hole gets a substitute from the samples after its window; see `gpsl.audit.replay.substitute_replay`.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gpsl.audit.replay.deferral_totals import DeferralTotals
from gpsl.audit.replay.substitute_replay import replay_substitutes
from gpsl.audit.result import Promise
from gpsl.ledger.commands import Allocation, CommitWindow

Array = NDArray[Any]

CLIENT_DTYPE = np.dtype("<u2")
UINT32 = np.dtype("<u4")
NO_CLIENT = 2**16 - 1
BLOCK_SLOT_COUNT = 2**16


class ReplayError(Exception):
    """The ledger breaks `promise` in a way that leaves the later history undefined."""

    def __init__(self, promise: Promise, message: str) -> None:
        super().__init__(message)
        self.promise = promise


class Slots(NamedTuple):
    """The samples of consecutive rows, with the unreadable ones that were drawn among them."""

    clients: Array
    positions: Array
    is_readable: Array


class _ClassifiedSlots(NamedTuple):
    """Consumed slots. One that is neither usable nor a hole is skipped."""

    clients: Array
    positions: Array
    is_usable: Array
    is_unreadable: Array
    """False if a hole has drawn the sample before."""
    is_substituted: Array

    def get_samples(self) -> Slots:
        is_drawn = slice(None) if self.is_usable.all() else self.is_usable | self.is_unreadable
        return Slots(self.clients[is_drawn], self.positions[is_drawn], self.is_usable[is_drawn])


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
        self.head_allocations, self.borrowed = self.allocations, self.head_counts
        """As the boundary step used them. A `ReopenEpoch` may replace `allocations` and `head_counts`."""
        self.used = np.zeros(client_count, np.int64)
        self.departure_drops = np.zeros(client_count, np.int64)
        self.skipped = np.zeros(client_count, np.int64)
        self.is_present = np.ones(client_count, bool)
        self.deferral_steps: dict[int, int] = {}
        """For each deferred client, the steps that had committed before its deferral."""
        self.deferral_totals = DeferralTotals()
        self.first_row = 0
        self.removed_slot: tuple[int, Array] = 0, np.empty(0, CLIENT_DTYPE)
        """`_find_removed_slot` for the last `take_samples` with `is_removed`."""
        self.is_closed = self.is_tail_discarded = False
        self.discarded_counts = np.zeros(client_count, np.int64)
        self.absent_clients: list[int] = []
        self.max_sample_counts = self.registered
        """The largest sample count that each client had reported when the epoch began."""
        self.unknown_clients: set[int] = set()
        self._unreadable_counts = np.zeros(client_count, np.int64)
        self._missed_counts = np.zeros(client_count, np.int64)
        self._planned_rows = np.zeros(client_count, np.int64)
        self._void_keys: dict[int, float] = {}
        """The planned rows of each void sample whose slot is ahead, by `client << 32 | position`."""
        self._void_counts = np.zeros(client_count, np.int64)
        self._drawn_keys: set[int] = set()
        """The sample keys that were drawn as substitutes, and so have left the pool."""
        self._next_positions = np.zeros(client_count, np.int64)
        self._undrawn = self.registered - self.head_counts
        self._block_count = 0
        self._logged: Array = np.empty(0, CLIENT_DTYPE)
        self._cursor = self._unassigned_count = 0
        self._end = int(self._undrawn.sum())
        self._inserted_offsets: Array = np.empty(0, np.int64)  # Sorted, on the scale of `_cursor`.
        self._inserted_clients: Array = np.empty(0, CLIENT_DTYPE)

    @property
    def dropped(self) -> Array:
        return self.departure_drops + self._missed_counts + self._unreadable_counts

    @property
    def missing(self) -> Array:
        """The dropped samples, and those of the holdings that the epoch opened without."""
        counts: Array = self.dropped + self.max_sample_counts - self.registered
        return counts

    @property
    def remaining(self) -> Array:
        """The samples that are neither used nor dropped on record."""
        counts: Array = self.registered - self.used - self.dropped
        return counts

    @property
    def pool(self) -> Array:
        """The slots ahead that count under the current membership, with those of unreadable samples."""
        drawn_clients = np.array([key >> 32 for key in self._drawn_keys], np.int64)
        drawn_counts = np.bincount(drawn_clients, minlength=len(self.used))
        return np.where(self.is_eligible, self.registered - self._next_positions - drawn_counts, 0)

    @property
    def is_eligible(self) -> Array:
        """Whether each client is present, and was when the next window was planned."""
        is_eligible: Array = self.is_present & (self.used.sum() >= self._planned_rows)
        return is_eligible

    @property
    def needs_window_bounds(self) -> bool:
        """Whether the next samples, or the limits of a deferral, depend on where each window ends."""
        return bool(
            self._void_keys
            or self.deferral_steps
            or self._unassigned_count
            or self.used.sum() < self._planned_rows.max()
        )

    @property
    def pool_size(self) -> int:
        """The samples of present clients, used or not, that are not unreadable."""
        clients = [*np.flatnonzero(self.is_present), *self.deferral_steps]
        counts = self.registered - self._missed_counts - self._unreadable_counts + self.discarded_counts
        return int(counts[clients].sum())

    @property
    def sequence_length(self) -> int:
        return self._end - self._cursor

    @property
    def passed_slot_count(self) -> int:
        """Include the slots that admitted clients have missed."""
        return max(0, int(self.registered.sum()) - self.sequence_length)

    def reopen_epoch(self, allocations: list[Allocation | None]) -> "EpochReplay":
        """Return this epoch with other allocations, and with its head used."""
        if self._block_count or len(allocations) > len(self.used):
            raise ReplayError("P2", f"epoch {self.index} is reopened after a draw, or with unknown clients")
        epoch = EpochReplay(self.index, allocations, len(self.used))
        for new, old in zip(epoch.allocations, self.allocations, strict=True):
            if new and not _has_same_head(new, old):
                raise ReplayError("P2", f"epoch {self.index} is reopened with another head")
        epoch.head_allocations, epoch.borrowed = self.head_allocations, self.borrowed
        epoch.first_row = self.first_row
        epoch.take_head(np.repeat(np.arange(len(self.used), dtype=CLIENT_DTYPE), epoch.head_counts))
        return epoch

    def repeat_block_draw(self, seed: int) -> Array:
        """Return the next block as this version of NumPy draws it from `seed`."""
        seed_sequence = np.random.SeedSequence(seed, spawn_key=(0, self.index, self._block_count))
        generator, clients = np.random.default_rng(seed_sequence), np.flatnonzero(self._undrawn)
        slot_count = min(BLOCK_SLOT_COUNT, int(self._undrawn.sum()))
        quotas = generator.multivariate_hypergeometric(self._undrawn[clients], slot_count)
        return generator.permutation(np.repeat(clients.astype(CLIENT_DTYPE), quotas))

    def append_block(self, block: int, slots: Array) -> None:
        if block != self._block_count:
            raise ReplayError("P4", f"epoch {self.index} logs block {block}, expected {self._block_count}")
        counts = np.bincount(slots, minlength=len(self._undrawn))
        if len(counts) > len(self._undrawn) or (counts > self._undrawn).any():
            raise ReplayError("P2", f"block {block} of epoch {self.index} exceeds a client's undrawn count")
        self._undrawn -= counts
        self._block_count += 1
        self._logged = np.concatenate([self._logged, slots])

    def depart_client(self, client: int, planned_rows: int) -> int:
        """Return the number of samples that the departure drops."""
        sample_count = int(self.remaining[client])
        self.departure_drops[client] += sample_count
        self.deferral_steps.pop(client, None)
        self.deferral_totals.end_deferral(client, int(self.used.sum()))
        self.remove_client(client, planned_rows)
        return sample_count

    def remove_client(self, client: int, planned_rows: int) -> None:
        if self.is_present[client]:
            self.is_present[client], self._planned_rows[client] = False, planned_rows

    def release_slots(self, client: int, planned_slots: int, substituted_slots: Array) -> None:
        """Count the client's next `planned_slots` as missed. `substituted_slots` keep their substitutes."""
        slots = self._consume_slots(planned_slots).copy()
        own_slots = np.flatnonzero(slots == client)
        if not np.isin(substituted_slots, own_slots).all():
            raise ReplayError("P4", "a return leaves holes in the slots of other clients")
        self.skipped[client] += len(own_slots)
        slots[substituted_slots] = NO_CLIENT
        self._unassigned_count += len(np.unique(substituted_slots))
        slots = slots[slots != client]
        self._logged = np.concatenate([slots, self._logged])
        self._cursor -= len(slots)

    def readmit_client(self, client: int, offsets: Array, planned_rows: int, planned_slots: int) -> int:
        """Return the number of samples that come back."""
        if len(offsets) != self.skipped[client]:
            raise ReplayError(
                "P4", f"a return gives back {len(offsets)} slots, but {self.skipped[client]} were skipped"
            )
        self._insert_slots(client, offsets.astype(np.int64) + planned_slots)
        sample_count = int(self.departure_drops[client])
        self.skipped[client] = self.departure_drops[client] = 0
        self.is_present[client], self._planned_rows[client] = True, planned_rows
        self.deferral_steps.pop(client, None)
        return sample_count

    def add_absent_member(
        self, client: int, allocation: Allocation, offsets: Array, max_sample_counts: int
    ) -> None:
        missed_count = allocation.sample_count - len(offsets)
        if self.allocations[client] or allocation.head_count or missed_count < 0:
            raise ReplayError("P2", f"a client enters epoch {self.index} twice, or with too many slots")
        self._insert_slots(client, offsets.astype(np.int64))
        self.allocations = [allocation if c == client else other for c, other in enumerate(self.allocations)]
        self.registered[client] = self.departure_drops[client] = allocation.sample_count
        self.skipped[client], self.max_sample_counts[client] = missed_count, max_sample_counts
        self.is_present[client], self._planned_rows[client] = False, 0
        self.absent_clients = [other for other in self.absent_clients if other != client]
        self.unknown_clients.discard(client)

    def get_missed_fraction(self, client: int) -> float:
        """Return the slots that a client has missed, as a fraction of those and its later ones."""
        return int(self.skipped[client]) / max(int(self.registered[client] - self._next_positions[client]), 1)

    def drop_missed_samples(self, client: int) -> int:
        """Return the number of samples that can no longer come back."""
        first_key = client << 32 | int(self._next_positions[client])
        void_keys = self._void_keys.keys() & range(first_key, first_key + int(self.skipped[client]))
        for key in void_keys:
            del self._void_keys[key]
        self._drawn_keys -= void_keys
        self._void_counts[client] -= len(void_keys)
        sample_count = int(self.skipped[client]) - len(void_keys)
        self._next_positions[client] += self.skipped[client]
        self.skipped[client] = 0
        self.departure_drops[client] -= sample_count
        self._missed_counts[client] += sample_count
        return sample_count

    def _insert_slots(self, client: int, offsets: Array) -> None:
        new_length = self.sequence_length + len(offsets)
        if (np.diff(offsets, append=new_length) <= 0).any():
            raise ReplayError("P4", f"the offsets of a return are not increasing and below {new_length}")
        offsets += self._cursor
        shifts = np.searchsorted(offsets - np.arange(len(offsets)), self._inserted_offsets, side="right")
        merged_offsets = np.concatenate([self._inserted_offsets + shifts, offsets])
        merged_clients = np.concatenate([self._inserted_clients, np.full(len(offsets), client, CLIENT_DTYPE)])
        order = np.argsort(merged_offsets)
        self._inserted_offsets, self._inserted_clients = merged_offsets[order], merged_clients[order]
        self._end += len(offsets)

    def drop_positions(self, client: int, positions: list[int], is_substituted: bool) -> int:
        """Return the number of samples that were neither unreadable before nor substitutes."""
        unused = range(self._next_positions[client], self.registered[client])
        if not self.is_present[client] or any(position not in unused for position in positions):
            raise ReplayError("P4", f"the unreadable positions {positions[:10]} are not in the pool")
        keys = {client << 32 | position for position in positions}
        sample_count = len(keys - self._void_keys.keys())
        self._void_keys |= dict.fromkeys(keys, math.inf if is_substituted else 0)
        self._void_counts[client] += sample_count
        self._unreadable_counts[client] += sample_count
        return sample_count

    def take_head(self, clients: Array) -> Slots:
        self.used += np.bincount(clients, minlength=len(self.used))
        return Slots(clients, self._assign_positions(clients), np.ones(len(clients), bool))

    def take_samples(
        self,
        sample_count: int,
        seed: int,
        planned_rows: int,
        window: CommitWindow,
        is_removed: Array | None,
    ) -> Slots:
        """Consume the shortest prefix of the sequence that has `sample_count` rows, at least one."""
        first_row, parts = int(self.used.sum()), []
        while sample_count:
            clients = self._consume_slots(sample_count)
            parts.append(self._classify_slots(clients, math.inf if window.skips_void_slots else first_row))
            sample_count -= int(np.count_nonzero(parts[-1].is_usable | parts[-1].is_substituted))
        slots = _ClassifiedSlots(*map(np.concatenate, zip(*parts, strict=True)))
        if is_removed is not None:
            self.removed_slot = self._find_removed_slot(slots, is_removed)
        self.used += np.bincount(slots.clients[slots.is_usable], minlength=len(self.used))
        if slots.is_substituted.any():
            return self._substitute_slots(slots, first_row, seed, planned_rows, window.max_substitute_rounds)
        return slots.get_samples()

    def _find_removed_slot(self, slots: _ClassifiedSlots, is_removed: Array) -> tuple[int, Array]:
        """Return how many samples precede the first hole or slot of a removed client.

        The array has that slot's client if it is a removed one, and is otherwise empty.
        """
        is_drawn = slots.is_usable | slots.is_unreadable
        has_removed_client = np.isin(slots.clients, np.flatnonzero(is_removed))
        for index in np.flatnonzero(has_removed_client | slots.is_substituted):
            client, stop = int(slots.clients[index]), int(np.count_nonzero(is_drawn[: index + 1]))
            if client == NO_CLIENT:
                return stop, np.flatnonzero(is_removed & self.is_present)[:1]
            if is_removed[client] and client << 32 | int(slots.positions[index]) not in self._drawn_keys:
                return stop, slots.clients[index : index + 1]
            if slots.is_substituted[index]:
                return stop, slots.clients[:0]
        return int(np.count_nonzero(is_drawn)), slots.clients[:0]

    def take_final_slots(self) -> Slots:
        """Consume the logged slots after the epoch's last sample. They are all void."""
        clients = self._consume_slots(self.sequence_length) if not self._undrawn.any() else self._logged[:0]
        return self._classify_slots(clients, 0).get_samples()

    def _substitute_slots(
        self, slots: _ClassifiedSlots, first_row: int, seed: int, planned_rows: int, max_rounds: int | None
    ) -> Slots:
        rows = first_row + np.flatnonzero(slots.is_substituted[slots.is_usable | slots.is_substituted])
        is_eligible = self.is_present & (first_row >= self._planned_rows)
        if self.remaining[is_eligible].sum() < len(rows):
            is_eligible = self.is_present
        if self.remaining[is_eligible].sum() < len(rows):
            raise ReplayError("P1", f"a window commits more samples than epoch {self.index} has left")
        candidates = [
            range(
                client << 32 | int(self._next_positions[client]), client << 32 | int(self.registered[client])
            )
            for client in np.flatnonzero(is_eligible).tolist()
        ]
        draws = replay_substitutes(
            f"{seed}/{self.index}", rows.tolist(), candidates, self._void_keys, max_rounds, self._drawn_keys
        )
        indices = np.cumsum(slots.is_usable | slots.is_unreadable)[slots.is_substituted].tolist()
        insertions, holes = [], []
        for hole, key in draws:
            client, is_readable = key >> 32, key not in self._void_keys
            insertions.append((indices[hole], client, key & 0xFFFFFFFF, is_readable))
            self._drawn_keys.add(key)
            self._void_keys.setdefault(key, planned_rows)
            self._void_counts[client] += is_readable
            self.used[client] += is_readable
            holes.append(hole)
        indices, *columns = np.array(insertions)[np.argsort(holes, kind="stable")].T
        return Slots(
            *(np.insert(old, indices, new) for old, new in zip(slots.get_samples(), columns, strict=True))
        )

    def _classify_slots(self, clients: Array, first_row: float) -> _ClassifiedSlots:
        is_substituted = clients == NO_CLIENT
        self._unassigned_count -= int(np.count_nonzero(is_substituted))
        owners, positions = np.where(is_substituted, 0, clients), np.zeros(len(clients), UINT32)
        positions[~is_substituted] = self._assign_positions(clients[~is_substituted])
        void_indices = (
            np.flatnonzero(self._void_counts[owners] * ~is_substituted) if self._void_keys else owners[:0]
        )
        is_usable, is_unreadable = self.is_present[owners] & ~is_substituted, np.zeros(len(clients), bool)
        is_substituted |= (~self.is_present & (first_row < self._planned_rows))[owners]
        keys = owners[void_indices].astype(np.int64) << 32 | positions[void_indices]
        for index, key in zip(void_indices.tolist(), keys.tolist(), strict=True):
            if key not in self._void_keys:
                continue
            is_substituted[index] = (
                is_substituted[index] or is_usable[index]
            ) and first_row < self._void_keys[key]
            if is_usable[index]:
                is_usable[index], is_unreadable[index] = False, key not in self._drawn_keys
                del self._void_keys[key]
                self._drawn_keys.discard(key)
                self._void_counts[key >> 32] -= 1
        return _ClassifiedSlots(clients, positions, is_usable, is_unreadable, is_substituted)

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

    def _assign_positions(self, clients: Array) -> Array:
        """An absent client's slots get the positions that they would have had, and do not consume them."""
        counts = np.bincount(clients, minlength=len(self.used))
        self._next_positions += counts * self.is_present
        self.skipped += counts * ~self.is_present
        stops = self._next_positions + self.skipped
        positions = np.empty(len(clients), UINT32)
        positions[np.argsort(clients, kind="stable")] = np.arange(len(clients)) + np.repeat(
            stops - counts.cumsum(), counts
        )
        return positions


def _has_same_head(new: Allocation, old: Allocation | None) -> bool:
    """Return whether a changed sample list keeps the head.

    Only the client knows which of the head's samples a changed list has, and at which indices.
    """
    if old and new.keeps_indices(old):
        return (new.head_count, new.excluded, new.head_indices) == (old.head_count, old.excluded, ())
    return new.head_count == len(new.head_indices) <= (old.head_count if old else 0)
