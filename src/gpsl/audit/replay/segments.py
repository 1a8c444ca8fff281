"""Divides a run into segments of whole windows. The audit holds the rows and records of one at a time."""

import bisect
import functools
from collections.abc import Iterator

import numpy as np

from gpsl.audit.replay.epoch_replay import Array
from gpsl.audit.replay.history import History

MAX_SEGMENT_ROWS = 2**24
MAX_SEGMENT_WINDOWS = 2**14
"""Limits the decoded records of one client, which take about 1 KiB each."""
MAX_CLIENT_ROWS = 2**19
"""Limits the expected rows of the largest client, which take about 80 bytes each during its checks."""


class Segment:
    """Consecutive committed windows. Row and window numbers are those of the run, unless stated otherwise."""

    def __init__(self, history: History, index: int, windows: range) -> None:
        self._history = history
        self.index, self.windows = index, windows
        self.rows = range(
            *(history.window_steps[[windows.start, windows.stop]] * history.batch_size).tolist()
        )
        self.opened_epochs = [epoch for epoch in history.epochs if epoch.first_row in self.rows]
        """The epochs whose first row, and so whose head, is in this segment."""
        self.commits = history.commits[windows.start : windows.stop]
        """Indexed from `windows.start`."""
        self.row_clients = history.row_clients[self.rows.start : self.rows.stop]
        """Indexed from `rows.start`."""
        self.row_counts = np.zeros(len(history.client_names), np.int64)
        """Indexed by client."""
        for start in range(0, len(self.rows), MAX_CLIENT_ROWS):  # `bincount` copies its input as int64.
            clients = self.row_clients[start : start + MAX_CLIENT_ROWS]
            self.row_counts += np.bincount(clients, minlength=len(self.row_counts))

    @functools.cached_property
    def row_positions(self) -> Array:
        """Indexed from `rows.start`."""
        return self._history.row_positions[self.rows.start : self.rows.stop]

    def get_client_rows(self, client: int) -> Array:
        """Return the rows that the ledger gives to `client`, in ascending order."""
        start = int(self.row_counts[:client].sum())
        offsets = self._offsets_by_client[start : start + int(self.row_counts[client])]
        return offsets.astype(np.int64) + self.rows.start

    @functools.cached_property
    def _offsets_by_client(self) -> Array:
        return np.argsort(self.row_clients, kind="stable").astype(np.uint32)


class Segments:
    """The segments of a run. One without commits has one empty segment."""

    def __init__(self, history: History) -> None:
        self._history = history
        shares = (epoch.used.max() / epoch.used.sum() for epoch in history.own_epochs if epoch.used.any())
        max_steps = min(MAX_SEGMENT_ROWS, int(MAX_CLIENT_ROWS / max(shares, default=1))) // history.batch_size
        steps, self._stops = history.window_steps, list[int]()
        start = 0
        while start < len(history.commits):
            stop = int(np.searchsorted(steps, steps[start] + max_steps, "right")) - 1
            self._stops.append(start := min(max(stop, start + 1), start + MAX_SEGMENT_WINDOWS))
        self._stops = self._stops or [0]

    def __iter__(self) -> Iterator[Segment]:
        for index, windows in enumerate(map(range, [0, *self._stops], self._stops)):
            yield Segment(self._history, index, windows)

    def find_segment(self, window: int) -> int:
        """Return the index of the segment with `window`, or of the nearest one."""
        return min(bisect.bisect_right(self._stops, window), len(self._stops) - 1)
