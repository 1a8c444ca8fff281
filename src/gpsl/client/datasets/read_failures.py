"""Tells a bad sector from an outage: its sample keeps raising an I/O error while other samples load."""

import contextlib
import errno
import time
from collections.abc import Iterator
from typing import NamedTuple

from gpsl.client.datasets.sample_errors import iterate_causes
from gpsl.sampling.draws import Array

HASH_TIMEOUT_FRACTION = 0.25
MAX_HASH_TIMEOUT_S = 75.0
"""With a row store, `departure_timeout_s` is a day."""
MAX_GAP_FRACTION = 0.5
MAX_GAP_S = 60.0
"""Between two loads of a row that count as one continuous failure."""
_MEDIA_ERRNOS = errno.EIO, errno.EBADMSG


class BadSectorError(OSError):
    """Has no `errno`, so it counts as an error of the sample and not of the host."""


def compute_failure_timeout(departure_timeout_s: float, is_hash: bool) -> float:
    """A hash that omits a sample drops nothing, so it need not wait for the client's timeout."""
    return (
        min(HASH_TIMEOUT_FRACTION * departure_timeout_s, MAX_HASH_TIMEOUT_S)
        if is_hash
        else departure_timeout_s
    )


class _FailurePeriod(NamedTuple):
    started_at: float
    ended_at: float


class ReadFailures:
    def __init__(self) -> None:
        self._periods: dict[tuple[int, int], _FailurePeriod] = {}
        """By the dataset's length and the row, for each row whose loads have failed ever since."""
        self.has_found_bad_sector = False
        self._reports_bad_sectors = True

    @contextlib.contextmanager
    def disable_bad_sectors(self) -> Iterator[None]:
        """Make every I/O error in the block an outage."""
        self._reports_bad_sectors = False
        try:
            yield
        finally:
            self._reports_bad_sectors = True

    def record_success(self, row_count: int, rows: Array) -> None:
        if self._periods:
            for row in rows.tolist():
                self._periods.pop((row_count, row), None)

    def record_outage(self) -> None:
        """A failure while no row loads says nothing about its own row."""
        self._periods.clear()

    def record_failure(
        self,
        row_count: int,
        rows: Array,
        error: Exception,
        load_started_at: float,
        departure_timeout_s: float,
    ) -> float:
        """Return the longest time in seconds for which one of `rows` has failed continuously.

        A row may have been readable between two distant loads, so its period then starts again,
        unless it has already reached `departure_timeout_s`.
        """
        is_media_error = any(
            isinstance(c, OSError) and c.errno in _MEDIA_ERRNOS for c in iterate_causes(error)
        )
        if not (is_media_error and self._reports_bad_sectors):
            return 0.0
        now, duration_s = time.monotonic(), 0.0
        max_gap_s = min(MAX_GAP_FRACTION * departure_timeout_s, MAX_GAP_S)
        for row in rows.tolist():
            started_at, ended_at = self._periods.get((row_count, row), (now, now))
            if load_started_at - ended_at > max_gap_s and ended_at - started_at < departure_timeout_s:
                started_at = now
            self._periods[row_count, row] = _FailurePeriod(started_at, now)
            duration_s = max(duration_s, now - started_at)
        return duration_s

    def read_clock(self) -> float:
        return time.monotonic()
