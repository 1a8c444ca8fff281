"""Tells a bad sector from an outage: its sample keeps raising an I/O error while other samples load."""

import errno
import math
import time

from gpsl.client.datasets.sample_errors import iterate_causes
from gpsl.sampling.draws import Array

HASH_TIMEOUT_FRACTION = 0.25
MAX_HASH_TIMEOUT_S = 75.0
"""With a row store, `departure_timeout_s` is a day."""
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


class ReadFailures:
    def __init__(self) -> None:
        self._first_failure_times: dict[tuple[int, int], float] = {}
        """By the dataset's length and the row, for each row whose loads have failed ever since."""

    def record_success(self, row_count: int, rows: Array) -> None:
        if self._first_failure_times:
            for row in rows.tolist():
                self._first_failure_times.pop((row_count, row), None)

    def record_failure(self, row_count: int, rows: Array, error: Exception) -> float:
        """Return the longest time in seconds for which one of `rows` has failed with an I/O error."""
        if not any(isinstance(c, OSError) and c.errno in _MEDIA_ERRNOS for c in iterate_causes(error)):
            return -math.inf
        now, times = time.monotonic(), self._first_failure_times
        return now - min(times.setdefault((row_count, row), now) for row in rows.tolist())
