"""The part of an epoch's slot sequence that no committed step has consumed."""

from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np

from gpsl.sampling.draws import MAX_CLIENTS, SLOT_DTYPE, Array

UNASSIGNED_SLOT = MAX_CLIENTS
"""A hole whose client has returned, and has got the slot back at a later offset."""


@dataclass
class SlotSequence:
    """Drawn slots, followed by undrawn ones with the reinserted slots of returned clients among them."""

    undrawn_counts: Array
    drawn: Array = field(default_factory=lambda: np.empty(0, SLOT_DTYPE))
    block_count: int = 0
    consumed_count: int = 0
    reinserted: Array = field(default_factory=lambda: np.empty(0, SLOT_DTYPE))
    reinserted_after: Array = field(default_factory=lambda: np.empty(0, np.int64))
    """For each reinserted slot, the number of undrawn slots before it. Non-decreasing."""

    def __copy__(self) -> Self:
        """Omit `_capacity`: two sequences must not append to one buffer."""
        return replace(self)

    def __len__(self) -> int:
        return len(self.drawn) + len(self.reinserted) + int(self.undrawn_counts.sum())

    @property
    def is_fully_drawn(self) -> bool:
        return not self.undrawn_counts.any()

    def append_block(self, slots: Array) -> None:
        self.undrawn_counts = self.undrawn_counts - np.bincount(slots, minlength=len(self.undrawn_counts))
        assert self.undrawn_counts.min() >= 0, "a block exceeds a client's undrawn count"
        due_count = np.searchsorted(self.reinserted_after, len(slots), side="right")
        merged = np.insert(slots, self.reinserted_after[:due_count], self.reinserted[:due_count])
        self.reinserted = self.reinserted[due_count:]
        self.reinserted_after = self.reinserted_after[due_count:] - len(slots)
        self._extend_drawn(merged)
        self.block_count += 1

    def consume_slots(self, slot_count: int) -> None:
        self.drawn = self.drawn[slot_count:]
        self.consumed_count += slot_count

    def remove_slots(self, client: int, slot_count: int, substituted_row_offsets: Array) -> int:
        """Remove `client` from the first `slot_count` slots, and return how many it had.

        Those at `substituted_row_offsets` stay as `UNASSIGNED_SLOT`.
        """
        offsets = np.flatnonzero(self.drawn[:slot_count] == client)
        assert slot_count <= len(self.drawn) and np.isin(substituted_row_offsets, offsets).all()
        slots = self.drawn.copy()
        slots[substituted_row_offsets] = UNASSIGNED_SLOT
        self.drawn = np.delete(slots, np.setdiff1d(offsets, substituted_row_offsets))
        return len(offsets)

    def reinsert_slots(self, client: int, offsets: Array) -> None:
        """Add slots of `client` at the sorted `offsets`. The result is independent of how much is drawn."""
        preceding_counts = offsets.astype(np.int64) - np.arange(len(offsets))
        is_drawn = preceding_counts <= len(self.drawn)
        undrawn_offsets = preceding_counts[~is_drawn] - len(self.drawn)
        indices = np.searchsorted(self.reinserted_after + np.arange(len(self.reinserted)), undrawn_offsets)
        self.drawn = np.insert(self.drawn, preceding_counts[is_drawn], client)
        self.reinserted = np.insert(self.reinserted, indices, client)
        self.reinserted_after = np.insert(self.reinserted_after, indices, undrawn_offsets - indices)

    def _extend_drawn(self, slots: Array) -> None:
        """Append in amortized linear time. A view of `drawn` never changes."""
        buffer: Array
        buffer, stop = getattr(self, "_capacity", (slots[:0], 0))
        if self.drawn.base is not buffer or stop + len(slots) > len(buffer):
            stop = len(self.drawn)
            buffer = np.empty(stop + stop // 4 + len(slots), SLOT_DTYPE)
            buffer[:stop] = self.drawn
        buffer[stop : stop + len(slots)] = slots
        self.drawn = buffer[stop - len(self.drawn) : stop + len(slots)]
        self._capacity = buffer, stop + len(slots)
