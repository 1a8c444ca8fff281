"""Turns an epoch's slot sequence into samples. A row is one sample of one step, counted within the epoch.

Rules:
- Slots are taken in sequence order. Nothing is rounded, redrawn or reordered.
- A client's n-th slot means position n of its sample order. The slots of an absent client do not count, and
  if it returns, it gets that many back, or else their positions are dropped.
- A slot is void if its client is absent, or its sample is unreadable or has been a substitute.
- A void slot is a hole if its window was planned before it became void, so that no other row moves. Otherwise
  it is skipped. That of an unreadable sample is always a hole, because timing decides when it is found.
- A window without a backward phase skips every void slot: a substitute might belong to an offline client.
- A hole gets a substitute: a uniform draw from the usable samples after its window.
"""

from dataclasses import dataclass, field
from typing import NamedTuple, Self

import numpy as np

from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.sequence import UNASSIGNED_SLOT, SlotSequence
from gpsl.sampling.substitution import (
    MAX_ROUNDS,
    decode_sample_keys,
    draw_substitutes,
    encode_sample_keys,
    find_keys,
)

MAX_RETURN_FRACTION = 0.01
NO_SAMPLE = -1
_ALL_ROWS = 2**62
_EMPTY: Array = np.empty(0, np.int64)


class Cursor(NamedTuple):
    """A point in the sequence. The first three arrays are indexed by client."""

    slot_offset: int
    positions: Array
    used_counts: Array
    skipped_counts: Array
    substitute_keys: Array
    """Sorted. The substitutes of the uncommitted selections before this point, whose slots lie after it."""


class Selection(NamedTuple):
    """The samples of consecutive rows, and the cursor after them."""

    clients: Array
    positions: Array
    end: Cursor
    substituted_row_offsets: Array = _EMPTY
    """The rows that hold substitutes."""
    moved_keys: Array = _EMPTY
    """For each hole, the key of its slot's sample if that is only void as a substitute, or `NO_SAMPLE`."""


@dataclass
class EpochCounts:
    """Each client's samples in one epoch. The dropped ones include the unreadable ones."""

    total: Array
    used: Array
    dropped: Array
    unreadable: Array


@dataclass(frozen=True)
class Deferral:
    first_row: int
    pool_size: int
    """The samples that were neither used nor dropped at `first_row`."""
    earlier_fraction: float

    def get_total_fraction(self, stop_row: int) -> float:
        """Sum, over the client's deferrals in this epoch, the missed rows as a fraction of `pool_size`."""
        return self.earlier_fraction + (stop_row - self.first_row) / self.pool_size


class _Rows(NamedTuple):
    """The slots that are not skipped."""

    slot_offsets: Array
    clients: Array
    positions: Array
    is_substituted: Array
    end: Cursor


@dataclass
class EpochSampler:
    """The sampling state of one epoch. All arrays but the last two are indexed by client."""

    seed: int
    epoch: int
    sample_counts: Array
    sequence: SlotSequence
    positions: Array
    used_counts: Array
    skipped_counts: Array
    unreadable_counts: Array
    missed_counts: Array
    """The samples that stay dropped after a return, because their slots had passed."""
    is_active: Array
    planned_rows: Array
    """The rows that were planned when the client last left or returned. It has no sample in them."""
    kept_rows: Array
    """The rows that the client's last return has kept. They lack its slots, so no return may shift them."""
    void_keys: Array
    """Sorted. The unreadable samples and the committed substitutes whose slots no commit has passed."""
    void_planned_rows: Array
    """For each of them, the rows within which its slot is a hole."""
    deferrals: dict[int, Deferral] = field(default_factory=dict)
    """A deferred client is not active, but its samples are not dropped."""
    deferred_fractions: dict[int, float] = field(default_factory=dict)
    """`Deferral.get_total_fraction` at the end of each client's last deferral."""

    @classmethod
    def from_counts(cls, sample_counts: Array, head_counts: Array, seed: int = 0, epoch: int = 0) -> Self:
        """Start an epoch whose first `head_counts` positions completed the previous epoch's last step."""
        return cls(
            seed=seed,
            epoch=epoch,
            sample_counts=sample_counts,
            sequence=SlotSequence(sample_counts - head_counts),
            positions=head_counts.copy(),
            used_counts=head_counts.copy(),
            skipped_counts=np.zeros_like(sample_counts),
            unreadable_counts=np.zeros_like(sample_counts),
            missed_counts=np.zeros_like(sample_counts),
            is_active=np.ones(len(sample_counts), bool),
            planned_rows=np.zeros_like(sample_counts),
            kept_rows=np.zeros_like(sample_counts),
            void_keys=_EMPTY,
            void_planned_rows=_EMPTY,
        )

    @property
    def cursor(self) -> Cursor:
        return Cursor(
            self.sequence.consumed_count, self.positions, self.used_counts, self.skipped_counts, _EMPTY
        )

    def get_remaining_counts(self, cursor: Cursor | None = None) -> Array:
        """Return each active client's count of usable samples after `cursor`."""
        return np.where(self.is_active, self.get_unused_counts(cursor), 0)

    def has_remaining_samples(self) -> bool:
        """The next slot's client usually shows it. A leader asks this after every message."""
        client = self.sequence.drawn.item(0) if len(self.sequence.drawn) else UNASSIGNED_SLOT
        if client < len(self.is_active) and self.is_active.item(client):
            lost_count = self.unreadable_counts.item(client) + self.missed_counts.item(client)
            if self.sample_counts.item(client) - lost_count > self.used_counts.item(client):
                return True
        return bool(self.get_remaining_counts().sum())

    def get_unused_counts(self, cursor: Cursor | None = None) -> Array:
        """Like `get_remaining_counts`, for absent clients too."""
        return np.subtract(self.get_usable_counts(), (cursor or self).used_counts)

    def get_usable_counts(self) -> Array:
        """Count each client's samples, used or not, without those that no return brings back."""
        counts: Array = self.sample_counts - self.unreadable_counts - self.missed_counts
        return counts

    def get_dropped_counts(self) -> Array:
        counts: Array = self.get_unused_counts() * ~self.is_active
        counts[list(self.deferrals)] = 0
        counts += self.unreadable_counts + self.missed_counts
        return counts

    def count_samples(self) -> EpochCounts:
        return EpochCounts(
            self.sample_counts, self.used_counts, self.get_dropped_counts(), self.unreadable_counts
        )

    def select_samples(
        self,
        sample_count: int,
        cursor: Cursor | None = None,
        max_rounds: int | None = MAX_ROUNDS,
        skips_void_slots: bool = False,
    ) -> Selection | None:
        """Return the window of `sample_count` rows after `cursor`, or None if too few slots are drawn."""
        cursor = cursor or self.cursor
        if sample_count == 0:
            return Selection(self.sequence.drawn[:0], np.empty(0, INDEX_DTYPE), cursor)
        if selection := self._select_consecutive_slots(sample_count, cursor):
            return selection
        if (rows := self._scan_slots(sample_count, cursor, skips_void_slots)) is None:
            return None
        if rows.is_substituted.any():
            return self._substitute_slots(rows, int(cursor.used_counts.sum()), max_rounds)
        return Selection(rows.clients, rows.positions, rows.end)

    def commit_selection(self, selection: Selection, planned_rows: int = 0) -> None:
        """Advance past `selection`, which must start at this schedule's own cursor."""
        end, holes = selection.end, selection.substituted_row_offsets
        self.sequence.consume_slots(end.slot_offset - self.sequence.consumed_count)
        self.positions, self.used_counts = end.positions, end.used_counts
        self.skipped_counts = end.skipped_counts
        if len(holes) or len(self.void_keys):
            keys = encode_sample_keys(selection.clients[holes], selection.positions[holes])
            self._add_void_keys(keys, planned_rows)

    def drop_samples(self, client: int, positions: list[int], is_substituted: bool = True) -> None:
        """Record unreadable samples. One that a committed window has used as a substitute is not lost."""
        keys = np.unique(encode_sample_keys(client, np.array(positions, np.int64)))
        self.unreadable_counts[client] += np.count_nonzero(~find_keys(self.void_keys, keys))
        self._add_void_keys(keys, _ALL_ROWS if is_substituted else 0)

    def is_unreadable(self, client: int, position: int) -> bool:
        """Return whether `drop_samples` has recorded the sample, whose slot no commit may have passed."""
        return (client << 32 | position) in self.void_keys[self.void_planned_rows == _ALL_ROWS]

    def remove_client(self, client: int, planned_rows: int = 0, is_deferred: bool = False) -> None:
        if is_deferred:
            self.deferrals[client] = self.get_deferral(client)
        elif client in self.deferrals:
            self._end_deferral(client, 0)
        if self.is_active[client]:
            self.is_active[client], self.planned_rows[client] = False, planned_rows

    def get_deferral(self, client: int) -> Deferral:
        """Return the client's current deferral, or one that begins now.

        A departed client's missed slots count as an earlier deferral, since they raise its share too.
        """
        if client in self.deferrals:
            return self.deferrals[client]
        first_row = int(self.used_counts.sum())
        pool_size = int((self.sample_counts - self.get_dropped_counts()).sum()) - first_row
        slot_count = int(self.sample_counts[client] - self.positions[client])
        missed_fraction = int(self.skipped_counts[client]) / max(slot_count, 1)
        return Deferral(
            first_row, max(pool_size, 1), self.deferred_fractions.get(client, 0.0) + missed_fraction
        )

    def add_absent_client(self, client: int, sample_count: int, offsets: Array) -> None:
        """Insert its later slots at `offsets`. It has missed the others. No row changes until it returns."""
        is_client = np.arange(len(self.positions)) == client
        self.sample_counts = np.where(is_client, sample_count, self.sample_counts)
        self.skipped_counts = np.where(is_client, sample_count - len(offsets), self.skipped_counts)
        self.is_active[client] = False
        self.sequence.reinsert_slots(client, offsets)

    def count_missed_samples(self, client: int) -> int:
        """Count the slots that an absent client has missed, without those that were void anyway."""
        bounds = encode_sample_keys(
            client, self.positions[client] + np.array([0, self.skipped_counts[client]])
        )
        return int(self.skipped_counts[client] - np.ptp(np.searchsorted(self.void_keys, bounds)))

    def drop_missed_samples(self, client: int) -> None:
        """Pass the positions of the slots that an absent client has missed. No row changes."""
        self.missed_counts[client] += self.count_missed_samples(client)
        slot_counts = self.skipped_counts * (np.arange(len(self.positions)) == client)
        self.positions, self.skipped_counts = self.positions + slot_counts, self.skipped_counts - slot_counts
        self._add_void_keys(_EMPTY, 0)

    def can_readmit(self, client: int) -> bool:
        """Return whether the sequence after `self.cursor` may take back the missed slots of `client`."""
        cursor = self.cursor
        slot_count = len(self.sequence) - (cursor.slot_offset - self.sequence.consumed_count)
        return int(cursor.skipped_counts[client]) <= MAX_RETURN_FRACTION * slot_count

    def find_substituted_slots(self, client: int, row_count: int, cursor: Cursor) -> Array:
        """Return the offsets in `sequence.drawn` of an absent client's holes in the window after `cursor`."""
        rows = self._scan_slots(row_count, cursor)
        assert rows, "the window's slots are drawn"
        offsets: Array = rows.slot_offsets[rows.clients == client]
        return offsets + (cursor.slot_offset - self.sequence.consumed_count)

    def readmit_client(
        self,
        client: int,
        offsets: Array,
        planned_rows: int = 0,
        planned_slots: int = 0,
        substituted_slots: Array = _EMPTY,
    ) -> None:
        """Insert the missed slots at `offsets` of the sequence after its next `planned_slots` slots."""
        removed_count = self.sequence.remove_slots(client, planned_slots, substituted_slots)
        assert len(offsets) == self.skipped_counts[client] + removed_count, "every missed slot comes back"
        first_offset = planned_slots - removed_count + len(substituted_slots)
        self.sequence.reinsert_slots(client, offsets.astype(np.int64) + first_offset)
        self._end_deferral(client, planned_rows)
        self.skipped_counts = np.where(np.arange(len(self.positions)) == client, 0, self.skipped_counts)
        self.is_active[client] = True
        self.planned_rows[client] = self.kept_rows[client] = planned_rows

    def _end_deferral(self, client: int, planned_rows: int) -> None:
        """The rows that a return keeps defer its client, after a departure too."""
        stop_row = max(planned_rows, int(self.used_counts.sum()))
        self.deferred_fractions[client] = self.get_deferral(client).get_total_fraction(stop_row)
        self.deferrals.pop(client, None)

    def _add_void_keys(self, keys: Array, planned_rows: int) -> None:
        """A key that is void already takes the new `planned_rows`."""
        all_planned_rows = np.concatenate([np.full(len(keys), planned_rows), self.void_planned_rows])
        keys, indices = np.unique(np.concatenate([keys, self.void_keys]), return_index=True)
        is_ahead = _find_keys_ahead(keys, self.positions)
        self.void_keys, self.void_planned_rows = keys[is_ahead], all_planned_rows[indices[is_ahead]]

    def _select_consecutive_slots(self, row_count: int, cursor: Cursor) -> Selection | None:
        """Return what `_scan_slots` would, if each of the next `row_count` slots is certain to be a row."""
        if len(self.void_keys) or len(cursor.substitute_keys) or not self.is_active.all():
            return None
        slots = self.sequence.drawn[cursor.slot_offset - self.sequence.consumed_count :][:row_count].copy()
        counts = np.bincount(slots, minlength=len(self.positions))
        if len(slots) < row_count or len(counts) > len(self.positions):
            return None
        positions = (cursor.positions + cursor.skipped_counts)[slots] + rank_occurrences(slots)
        end = Cursor(
            cursor.slot_offset + row_count,
            cursor.positions + counts,
            cursor.used_counts + counts,
            cursor.skipped_counts.copy(),
            _EMPTY,
        )
        return Selection(slots, positions.astype(INDEX_DTYPE), end)

    def _scan_slots(self, row_count: int, cursor: Cursor, skips_void_slots: bool = False) -> _Rows | None:
        """The last element of each extended array stands for `UNASSIGNED_SLOT`."""
        client_count = len(self.positions)
        first_row = _ALL_ROWS if skips_void_slots else cursor.used_counts.sum()
        is_active = np.append(self.is_active, False)
        has_rows = is_active | np.append(first_row < self.planned_rows, True)
        first_positions = np.append(cursor.positions + cursor.skipped_counts, 0)
        skipped_keys = self.void_keys[self.void_planned_rows <= first_row]
        if skips_void_slots and len(cursor.substitute_keys):
            skipped_keys = _merge_keys(skipped_keys, cursor.substitute_keys)
        drawn = self.sequence.drawn[cursor.slot_offset - self.sequence.consumed_count :]
        scan_length = row_count + (row_count // 8 if len(skipped_keys) or not has_rows.all() else 0)
        while True:
            slots = np.minimum(drawn[:scan_length], client_count)
            positions = first_positions[slots] + rank_occurrences(slots)
            is_row = has_rows[slots]
            is_row[_find_slots(slots, positions, first_positions, skipped_keys)] = False
            if len(offsets := np.flatnonzero(is_row)[:row_count]) == row_count:
                break
            if scan_length >= len(drawn):
                return None
            scan_length *= 2
        is_substituted = ~is_active[slots]
        for keys in (self.void_keys[self.void_planned_rows > first_row], cursor.substitute_keys):
            is_substituted[_find_slots(slots, positions, first_positions, keys)] = True
        clients, is_substituted, slot_count = slots[offsets], is_substituted[offsets], int(offsets[-1]) + 1
        slot_counts = np.bincount(slots[:slot_count], minlength=client_count)[:client_count]
        end_positions = cursor.positions + slot_counts * self.is_active
        end = Cursor(
            cursor.slot_offset + slot_count,
            end_positions,
            cursor.used_counts + np.bincount(clients[~is_substituted], minlength=client_count),
            cursor.skipped_counts + slot_counts * ~self.is_active,
            cursor.substitute_keys[_find_keys_ahead(cursor.substitute_keys, end_positions)],
        )
        return _Rows(offsets, clients, positions[offsets].astype(INDEX_DTYPE), is_substituted, end)

    def _substitute_slots(self, rows: _Rows, first_row: int, max_rounds: int | None) -> Selection:
        _, clients, positions, is_substituted, end = rows
        holes = np.flatnonzero(is_substituted)
        moved_keys = encode_sample_keys(clients[holes], positions[holes])
        is_unreadable = find_keys(self.void_keys[self.void_planned_rows == _ALL_ROWS], moved_keys)
        moved_keys[is_unreadable | ~np.append(self.is_active, False)[clients[holes]]] = NO_SAMPLE

        remaining_counts = self.get_remaining_counts(end)
        assert remaining_counts.sum() >= len(holes), "a window has no more rows than usable samples remain"
        is_eligible = self.is_active & (first_row >= self.planned_rows)
        if remaining_counts[is_eligible].sum() < len(holes):
            is_eligible = self.is_active
        keys = draw_substitutes(
            self.seed,
            self.epoch,
            first_row + holes,
            end.positions,
            (self.sample_counts - end.positions) * is_eligible,
            _merge_keys(self.void_keys, end.substitute_keys),
            max_rounds,
        )
        clients[holes], positions[holes] = decode_sample_keys(keys)
        end = end._replace(
            used_counts=end.used_counts + np.bincount(clients[holes], minlength=len(is_eligible)),
            substitute_keys=_merge_keys(end.substitute_keys, keys),
        )
        return Selection(clients, positions, end, holes, moved_keys)


def _merge_keys(sorted_keys: Array, keys: Array) -> Array:
    """A stable sort takes linear time on the sorted part."""
    return np.sort(np.concatenate([sorted_keys, keys]), kind="stable")


def _find_keys_ahead(keys: Array, first_positions: Array) -> Array:
    clients, positions = decode_sample_keys(keys)
    return np.greater_equal(positions, first_positions[clients])


def _find_slots(slots: Array, positions: Array, first_positions: Array, keys: Array) -> Array:
    """Return the indices of the `slots` whose sample is in the sorted `keys`."""
    if len(keys) == 0:
        return _EMPTY
    stop_positions = first_positions + np.bincount(slots, minlength=len(first_positions))
    keys = keys[_find_keys_ahead(keys, first_positions) & ~_find_keys_ahead(keys, stop_positions)]
    has_keys = np.bincount(decode_sample_keys(keys)[0], minlength=len(first_positions)) > 0
    indices = np.flatnonzero(has_keys[slots])
    found_indices: Array = indices[find_keys(keys, encode_sample_keys(slots[indices], positions[indices]))]
    return found_indices


def rank_occurrences(clients: Array) -> Array:
    """Return, for each element, the number of equal elements before it."""
    order = np.argsort(clients, kind="stable")
    counts = np.bincount(clients)
    ranks = np.empty(len(clients), np.int64)
    ranks[order] = np.arange(len(clients)) - np.repeat(np.cumsum(counts) - counts, counts)
    return ranks
