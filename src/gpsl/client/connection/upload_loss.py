"""Detects that the connection to the leader loses everything that the client sends, without I/O.

The leader cannot tell that from a busy client. The client can: it answers each `Probe` at once, yet the next
ones have the same `received_bytes`. A queue that delays the answers looks the same, so each detection doubles
the timeout.
"""

import math

MIN_TIMEOUT_S = 4.0
MAX_PROBE_INTERVAL_S = 0.6
"""A longer interval counts only as this: a blocked client reads probes that predate its last answer."""
BACKOFF_DURATION_S = 3600.0
"""The timeout returns to `MIN_TIMEOUT_S` this long after the last detection."""


class UploadLossDetector:
    def __init__(self) -> None:
        self._received_bytes: int | None = None
        self._probed_at = self._unacknowledged_s = 0.0
        self._timeout_s = MIN_TIMEOUT_S
        self._detected_at = -math.inf

    def begin_session(self) -> None:
        self._received_bytes = None

    def record_probe(self, received_bytes: int | None, now: float) -> bool:
        """Return whether the client must replace the connection."""
        if received_bytes is None or received_bytes != self._received_bytes:
            self._unacknowledged_s = 0.0
        else:
            self._unacknowledged_s += min(now - self._probed_at, MAX_PROBE_INTERVAL_S)
        self._received_bytes, self._probed_at = received_bytes, now
        if now >= self._detected_at + BACKOFF_DURATION_S:
            self._timeout_s = MIN_TIMEOUT_S
        if self._unacknowledged_s < self._timeout_s:
            return False
        self._timeout_s, self._detected_at = 2 * self._timeout_s, now
        return True
