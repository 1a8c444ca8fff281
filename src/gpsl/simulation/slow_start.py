"""Models TCP's slow start after an idle period, for `network.slow_start_after_idle`."""

from typing import Any

import numpy as np

INITIAL_WINDOW_BYTES = 10 * 1448
MIN_RETRANSMISSION_TIMEOUT_S = 0.2


class CongestionWindows:
    """One direction of several connections. An unused window halves in each retransmission timeout."""

    def __init__(self, round_trips_s: Any, seconds_per_byte: Any) -> None:
        self._round_trips_s, self._seconds_per_byte = np.array(round_trips_s), np.array(seconds_per_byte)
        self._window_bytes, self._used_at_s = np.zeros((2, len(self._round_trips_s)))

    def send_bytes(self, time_s: Any, connections: Any, byte_counts: Any) -> Any:
        """Return the seconds that each transfer waits for acknowledgements. Arguments may be arrays."""
        round_trip_s = self._round_trips_s[connections]
        idle_s = np.maximum(time_s - self._used_at_s[connections], 0)
        decay = 0.5 ** (idle_s // (MIN_RETRANSMISSION_TIMEOUT_S + round_trip_s))
        window_bytes = np.maximum(self._window_bytes[connections] * decay, INITIAL_WINDOW_BYTES)
        is_used, wait_s = 2 * byte_counts > window_bytes, 0 * round_trip_s
        unsent_bytes, seconds_per_byte = byte_counts - window_bytes, self._seconds_per_byte[connections]
        while (is_limited := unsent_bytes > 0).any():
            wait_s = wait_s + is_limited * np.maximum(round_trip_s - window_bytes * seconds_per_byte, 0)
            window_bytes = window_bytes * (1 + is_limited)
            unsent_bytes = unsent_bytes - window_bytes
        window_bytes = np.maximum(window_bytes, byte_counts)
        end_s = time_s + wait_s + byte_counts * seconds_per_byte
        self._window_bytes[connections] = np.where(is_used, window_bytes, self._window_bytes[connections])
        self._used_at_s[connections] = np.where(is_used, end_s, self._used_at_s[connections])
        return wait_s
