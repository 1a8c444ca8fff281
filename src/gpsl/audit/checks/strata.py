"""Divides a run's rows into strata, each of which is a uniform sequence of one pool.

The tests of P5 are valid only if no later slot decides where a stratum ends. But a client times out because a
window has one of its slots, which then never commits. Rules:
- A stratum continues after a client's removal, up to and including its next slot, or up to the next hole.
- A head that a timeout has voided is a stratum of slots without rows.
"""

from typing import NamedTuple

import numpy as np

from gpsl.audit.replay.epoch_replay import CLIENT_DTYPE, UINT32, Array, EpochReplay, Slots
from gpsl.audit.replay.history import History, Stratum
from gpsl.ledger.commands import CommitWindow


class _EarlierPool(NamedTuple):
    """The pool before the first removal since the last commit."""

    counts: Array
    is_eligible: Array
    is_new: bool

    def contains_pool(self, counts: Array, is_eligible: Array) -> bool:
        """Return False if a client has returned since. One that was no member was eligible, with count 0."""
        return not ((is_eligible & ~self.is_eligible) | (counts > self.counts)).any()


class Strata:
    def __init__(self, history: History) -> None:
        self.row_count = 0
        self.has_new_pool = True
        self._history = history
        self._is_eligible: Array = np.empty(0, bool)
        self._earlier_pool: _EarlierPool | None = None
        self._voided_heads: list[tuple[Array, Array]] = []

    def prepare_removal(self, epoch: EpochReplay) -> None:
        """Call it before a client departs or is deferred."""
        if self._earlier_pool is None:
            self._earlier_pool = _EarlierPool(epoch.pool, epoch.is_eligible, self._is_pool_new(epoch))

    def add_voided_head(self, clients: Array, pool: Array) -> None:
        self._voided_heads.append((clients, pool))

    def take_samples(
        self, epoch: EpochReplay, sample_count: int, planned_rows: int, window: CommitWindow
    ) -> tuple[Array, Array]:
        """Return the clients and the positions of the next rows, by the sampling rules of `window`."""
        pool = epoch.pool if self._is_pool_new(epoch) else None
        earlier, self._earlier_pool, self._is_eligible = self._earlier_pool, None, epoch.is_eligible
        seed = self._history.settings.training.get_order_seed()
        is_removed = (earlier.counts > 0) & ~self._is_eligible if earlier else None
        slots = epoch.take_samples(sample_count, seed, planned_rows, window, is_removed)
        self.has_new_pool = not (self._is_eligible.all() or self._is_eligible[slots.clients].all())
        if self.has_new_pool:
            # A returned client completes a window that was planned without it. The window is not tested.
            self.append_slots(slots, np.bincount(slots.clients, minlength=len(epoch.used)))
        elif earlier and pool is not None and earlier.contains_pool(pool, self._is_eligible):
            self._append_after_removal(epoch, slots, earlier, pool)
        else:
            self.append_slots(slots, pool)
        is_row = slice(None) if slots.is_readable.all() else slots.is_readable
        return slots.clients[is_row], slots.positions[is_row]

    def close_epoch(self, epoch: EpochReplay) -> None:
        # A sequence that always ends at a readable sample is not uniform.
        if not self.has_new_pool and (self._is_eligible == epoch.is_present).all():
            self.append_slots(epoch.take_final_slots(), None)
        elif self._earlier_pool and not self._earlier_pool.is_new:  # No row has followed a removal.
            self._censor_stratum()
        for clients, pool in self._voided_heads:
            self.append_slots(_build_unused_slots(clients), pool)
        self._voided_heads = []

    def replace_pool(self) -> None:
        self.has_new_pool, self._earlier_pool = True, None

    def append_slots(self, slots: Slots, new_pool: Array | None) -> None:
        """`new_pool` starts a stratum."""
        history, (clients, positions, is_readable) = self._history, slots
        if new_pool is not None and len(clients):
            first_slot = self.row_count + len(history.unreadable_slots)
            history.strata.append(Stratum(self.row_count, first_slot, new_pool))
        if not is_readable.all():
            for count, offset in enumerate(np.flatnonzero(~is_readable).tolist()):
                history.unreadable_slots.append((self.row_count + offset - count, int(clients[offset])))
            clients, positions = clients[is_readable], positions[is_readable]
        history.row_clients.append_items(clients)
        history.row_positions.append_items(positions)
        self.row_count += len(clients)

    def _censor_stratum(self) -> None:
        self._history.censored_strata.append(len(self._history.strata) - 1)

    def _is_pool_new(self, epoch: EpochReplay) -> bool:
        return self.has_new_pool or bool((self._is_eligible != epoch.is_eligible).any())

    def _append_after_removal(
        self, epoch: EpochReplay, slots: Slots, earlier: _EarlierPool, pool: Array
    ) -> None:
        stop, removed_clients = epoch.removed_slot
        prefix = zip((array[:stop] for array in slots), _build_unused_slots(removed_clients), strict=True)
        self.append_slots(Slots(*map(np.concatenate, prefix)), earlier.counts if earlier.is_new else None)
        if stop or len(removed_clients) or not earlier.is_new:
            self._censor_stratum()
        pool = pool - np.bincount(slots.clients[:stop], minlength=len(pool))
        self.append_slots(Slots(*(array[stop:] for array in slots)), pool)
        self.has_new_pool = stop == len(slots.clients)


def _build_unused_slots(clients: Array) -> Slots:
    return Slots(clients.astype(CLIENT_DTYPE), np.zeros(len(clients), UINT32), np.zeros(len(clients), bool))
