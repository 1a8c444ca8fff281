"""Fills the open windows without a backward phase from the row store, without I/O."""

import functools
import itertools
from collections.abc import Sequence

import numpy as np

from gpsl.ledger.commands import Allocation
from gpsl.ledger.epoch import resolve_head_ranks
from gpsl.ledger.run_state import RunState
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.prefetch.store import RowStore
from gpsl.replica.coordinator.prefetch.stored_rows import EpochRows, FillPart, plan_fill
from gpsl.replica.coordinator.prefetch.streams import Stream, build_stream_key
from gpsl.replica.coordinator.prefetch.weights import RowWeights, WeightsCache
from gpsl.replica.coordinator.step.window import Window
from gpsl.sampling.draws import SLOT_DTYPE, Array

MAX_HASHING_S = 0.1
"""Head ranks that the ledger lacks take about 50 ns a sample. The rest is computed in the next call."""


class WindowFeeder:
    def __init__(
        self, run: RunState, store: RowStore, weights: WeightsCache, environment: Environment
    ) -> None:
        """`run` is the committed state."""
        self._run = run
        self._store = store
        self._weights = weights
        self._environment = environment
        self._gateways = itertools.cycle(range(environment.gateway_count))
        self._head_ranks: dict[int, tuple[Allocation, Sequence[int]]] = {}
        self._last_windows: list[tuple[int, bytes, Array]] = []
        """The epoch, weights id and end positions of the last window on each of the last two weights."""
        self._last_window_indices: dict[bytes, int] = {}
        """By weights id, the highest window that any attempt has planned on those weights."""

    def plan_window(self, window: Window) -> None:
        """Find the window's rows in the store. This may take several calls."""
        run, selection, rows = self._run, window.selection, window.stored_rows
        assert run.epoch
        head_start = len(selection.clients)
        segments = []
        if run.pending_epoch:
            head_start -= len(run.pending_epoch.head_slots) // SLOT_DTYPE.itemsize
            head = selection.clients[head_start:], selection.positions[head_start:]
            segments.append(EpochRows(run.pending_epoch.allocations, head_start, *head))
        if head_start:
            tail = selection.clients[:head_start], selection.positions[:head_start]
            segments.insert(0, EpochRows(run.epoch.allocations, 0, *tail))
        spec, parts = window.spec, list[FillPart]()
        rows.weights = self._weights.load_weights(spec.weights_version, spec.weights_digest, window.weights)
        for segment in segments:
            if (head_ranks := self._find_head_ranks(segment)) is None:
                return
            open_stream = functools.partial(self._open_stream, segment.allocations, rows.weights.weights_id)
            parts += plan_fill(segment, head_ranks, self._store.block_format, open_stream)
        rows.set_plan(parts)
        indices, weights_id = self._last_window_indices, rows.weights.weights_id
        indices[weights_id] = max(spec.window, indices.get(weights_id, 0))
        others = [entry for entry in self._last_windows if entry[1] != rows.weights.weights_id]
        self._last_windows = [
            *others[-1:],
            (run.epoch.index, rows.weights.weights_id, selection.end.positions),
        ]

    def list_needed_weights(self) -> list[bytes]:
        """Return the ids of the weights of the planned, uncommitted windows, also of discarded attempts."""
        indices, first_index = self._last_window_indices.items(), self._run.window_count
        self._last_window_indices = {key: index for key, index in indices if index >= first_index}
        return list(self._last_window_indices)

    def get_earlier_end(self, weights: RowWeights) -> Array | None:
        """Return each client's position after the current epoch's last window on other than `weights`.

        That window may have left the pipeline, and not yet have committed.
        """
        for epoch, weights_id, positions in reversed(self._last_windows):
            if self._run.epoch and epoch == self._run.epoch.index and weights_id != weights.weights_id:
                return positions
        return None

    def fill_window(self, window: Window) -> None:
        for command in window.stored_rows.build_commands(
            window.span, window.first_row, self._store.request_ids
        ):
            self._environment.send_to_gateway(next(self._gateways), command)

    def _open_stream(self, allocations: list[Allocation | None], weights_id: bytes, client: int) -> Stream:
        allocation = allocations[client]
        assert allocation, "only a member of an epoch has slots in it"
        return self._store.open_stream(build_stream_key(client, allocation, weights_id), allocation)

    def _find_head_ranks(self, segment: EpochRows) -> dict[int, Sequence[int]] | None:
        head_ranks: dict[int, Sequence[int]] = {}
        deadline = self._environment.get_time() + MAX_HASHING_S
        for client in np.flatnonzero(np.bincount(segment.clients)).tolist():
            if (allocation := segment.allocations[client]) and allocation.head_count:
                if client not in self._head_ranks or self._head_ranks[client][0] is not allocation:
                    if self._environment.get_time() > deadline:
                        return None
                    ranks = resolve_head_ranks(
                        allocation, self._run.settings.training.get_order_seed(), client
                    )
                    self._head_ranks[client] = allocation, ranks
                head_ranks[client] = self._head_ranks[client][1]
        return head_ranks
