"""How many bytes a gateway may put on the leader's link in one round trip. See journal/pacing.md.

Rules:
- Bytes count against the limit from their release until a later ping has returned, from any client. They have
  then passed the queues that all clients share, so a slow or stalled client holds no part of the budget.
- Each direction has the whole limit.
- The limit follows the pings' queueing delay, as in LEDBAT and FAST TCP. Its additive increase gives the
  gateways of a replica equal shares.
- The minimum round trip expires, since routes and other traffic change. All gateways drain the queues at the
  start of each period, as BBR does, so that the new minimum does not include their own delay.
"""

import dataclasses
import math
import statistics

MIN_LIMIT_BYTES = 2**19
INCREASE_BYTES = 2**17
MAX_INCREASE_FRACTION = 0.15
"""Small, because the bytes of slow clients reach the shared queues long after their release."""
MAX_DECREASE_FRACTION = 0.5
TARGET_DELAY_S = 0.04
UPDATE_INTERVAL_S = 0.1
PERIOD_S = 30.0
DRAIN_S = 0.2
DRAIN_LIMIT_DIVISOR = 4


class RoundTrips:
    """One connection's last round trip, and the minimum of the last two periods that had one."""

    def __init__(self) -> None:
        self.last_s = 0.0
        self.min_s = self._period_min_s = math.inf
        self._period = -1.0

    def add_sample(self, now: float, round_trip_s: float) -> None:
        if now // PERIOD_S != self._period:
            self._period, self.min_s, self._period_min_s = now // PERIOD_S, self._period_min_s, math.inf
        self.last_s = round_trip_s
        self.min_s, self._period_min_s = min(self.min_s, round_trip_s), min(self._period_min_s, round_trip_s)


@dataclasses.dataclass(slots=True)
class Direction:
    released_bytes: int = 0
    passed_bytes: int = 0


class LinkBudget:
    def __init__(self) -> None:
        self.limit_bytes = 2 * MIN_LIMIT_BYTES
        self.downlink, self.uplink = self._directions = Direction(), Direction()
        self._was_exhausted = False
        self._update_time = 0.0
        self._samples: list[tuple[float, float]] = []

    @property
    def is_in_use(self) -> bool:
        return any(direction.released_bytes > direction.passed_bytes for direction in self._directions)

    def check_available(self, now: float, direction: Direction) -> bool:
        """Return whether a waiting part may be released. The limit grows only after a refusal."""
        used_bytes = direction.released_bytes - direction.passed_bytes
        if now % PERIOD_S < DRAIN_S:
            return used_bytes < self.limit_bytes // DRAIN_LIMIT_DIVISOR
        self._was_exhausted |= used_bytes >= self.limit_bytes
        return used_bytes < self.limit_bytes

    def get_positions(self) -> list[int]:
        """Return the bytes that a ping sent now follows. A part above the limit takes several round trips."""
        return [min(d.released_bytes, d.passed_bytes + self.limit_bytes) for d in self._directions]

    def record_pong(self, positions: list[int]) -> None:
        for direction, position in zip(self._directions, positions, strict=True):
            direction.passed_bytes = max(direction.passed_bytes, position)

    def add_sample(self, now: float, round_trips: RoundTrips) -> None:
        round_trip_s = round_trips.last_s
        self._samples.append((round_trip_s - round_trips.min_s, round_trip_s))
        if now >= self._update_time + UPDATE_INTERVAL_S and now - round_trip_s >= self._update_time:
            self._update_limit(*statistics.median_low(self._samples))
            self._update_time, self._samples, self._was_exhausted = now, [], False

    def _update_limit(self, delay_s: float, round_trip_s: float) -> None:
        if delay_s > TARGET_DELAY_S:
            factor = 1 - min((delay_s - TARGET_DELAY_S) / round_trip_s, MAX_DECREASE_FRACTION)
        else:
            factor = 1 + self._was_exhausted * MAX_INCREASE_FRACTION * (1 - delay_s / TARGET_DELAY_S)
        limit_bytes = int(self.limit_bytes * factor) + self._was_exhausted * INCREASE_BYTES
        self.limit_bytes = max(limit_bytes, MIN_LIMIT_BYTES)
