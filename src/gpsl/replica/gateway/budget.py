"""How many bytes a gateway may have in transit in each direction of the leader's link.
See journal/decisions/pacing.md.

Rules:
- The limit follows two signals, as in TCP Vegas: the queueing delay of pings, which heartbeats suffer too,
  and the parts' latency over what their connections need alone, which also shows losses and fair queueing.
- A buffer may overflow below the target delay. A lost ping lowers the limit, its increase and the target.
- The increase is concave, so the gateways of a replica converge to equal shares. One that the next commit
  waits for accepts more delay, and so takes the link over from those that are ahead.
- A limit that suits slow clients is a burst for fast ones. So an unused limit is regained by a slow start,
  and nothing is released while the pings are overdue.
- Minimum latencies expire, since routes and other traffic change. All gateways drain the queues at the start
  of each period, as BBR does, so that the new minimum round trip does not include their own delay.
"""

import math
import statistics
from collections import deque

MIN_LIMIT_BYTES = 2**18
INITIAL_LIMIT_BYTES = 2**20
INCREASE_BYTES = 2**12
"""Each update adds the geometric mean of this and the limit."""
MAX_INCREASE_FRACTION = 0.15
DECREASE_GAIN = 0.3
MAX_DECREASE_FRACTION = 0.5
UPDATE_INTERVAL_S = 0.1
TARGET_LATENCY_RATIO = 3.0
"""Above what TCP's slow start, and a connection's own earlier parts, add to its base latency."""
TARGET_DELAYS_S = (0.08, 0.04, 0.02)
"""By the number of windows that the waiting parts are ahead of the next commit."""
MAX_DELAY_S = 0.12
LOSS_DELAY_S = 0.15
"""A ping this much later than most was retransmitted: TCP waits at least 0.2 s."""
LOSS_LIMIT_FACTOR = 0.9
LOSS_GAIN_FACTOR = 0.75
GAIN_RECOVERY_FACTOR = 1.015
"""For each update. It balances the loss of one ping in 100."""
MIN_GAIN = 0.1
DELAY_SAMPLE_COUNT = 16
DELAY_QUANTILE = 0.8
"""High, because half of the pings go to the fastest connections."""
DRAIN_PERIOD_S = 30.0
DRAIN_S = 0.2
DRAIN_LIMIT_FRACTION = 0.25


class RecentMinimum:
    """The minimum of the last two periods that had a sample."""

    def __init__(self, period_s: float) -> None:
        self._value = self._period_value = math.inf
        self._period_s = period_s
        self._period = -1.0

    def get_value(self, default: float) -> float:
        return self._value if self._value < math.inf else default

    def add_sample(self, now: float, value: float) -> None:
        if (period := now // self._period_s) != self._period:
            self._period, self._value, self._period_value = period, self._period_value, math.inf
        self._value, self._period_value = min(self._value, value), min(self._period_value, value)


class Budget:
    def __init__(self) -> None:
        self.limit_bytes = float(INITIAL_LIMIT_BYTES)
        self._slow_start_bytes = self.limit_bytes
        self._gain = 1.0
        self._delays_s = deque([0.0], maxlen=DELAY_SAMPLE_COUNT)
        self._pings: deque[tuple[float, float]] = deque()
        """The send time and the due time of each one after the last that has returned."""
        self._latencies: list[tuple[float, float]] = []
        self._was_exhausted = False
        self._update_time = 0.0

    def check_available(self, now: float, used_bytes: int) -> bool:
        """Return whether a waiting part may be released. The limit grows only after a refusal."""
        if self._pings and now > self._pings[0][1] + MAX_DELAY_S:
            return False
        if now % DRAIN_PERIOD_S < DRAIN_S:
            return used_bytes < self.limit_bytes * DRAIN_LIMIT_FRACTION
        self._was_exhausted |= used_bytes >= self.limit_bytes
        return used_bytes < min(self.limit_bytes, self._slow_start_bytes)

    def restart_from(self, used_bytes: int) -> None:
        """Nothing is waiting."""
        self._slow_start_bytes = min(self._slow_start_bytes, 2 * used_bytes + INITIAL_LIMIT_BYTES)

    def add_ping(self, now: float, min_round_trip_s: float) -> None:
        self._pings.append((now, now + min_round_trip_s))

    def add_pong(self, sent_at: float, delay_s: float, detects_loss: bool) -> None:
        if detects_loss and delay_s > statistics.median_low(self._delays_s) + LOSS_DELAY_S:
            self.limit_bytes = max(self.limit_bytes * LOSS_LIMIT_FACTOR, MIN_LIMIT_BYTES)
            self._gain = max(self._gain * LOSS_GAIN_FACTOR, MIN_GAIN)
        self._delays_s.append(delay_s)
        while self._pings and self._pings[0][0] <= sent_at:
            self._pings.popleft()

    def get_delay(self) -> float:
        return sorted(self._delays_s)[int(DELAY_QUANTILE * len(self._delays_s))]

    def add_delivery(self, byte_count: int) -> None:
        self._slow_start_bytes += byte_count

    def add_latency(self, latency_s: float, latency_ratio: float) -> None:
        self._latencies.append((max(latency_ratio, 1.0), max(latency_s, min(TARGET_DELAYS_S))))

    def handle_tick(self, now: float, lead_windows: int) -> None:
        if now >= self._update_time + UPDATE_INTERVAL_S:
            self._update_limit(TARGET_DELAYS_S[min(max(lead_windows, 0), len(TARGET_DELAYS_S) - 1)])
            self._update_time, self._latencies, self._was_exhausted = now, [], False

    def _update_limit(self, target_delay_s: float) -> None:
        latency_ratio, latency_s = statistics.median_low(self._latencies or [(1.0, UPDATE_INTERVAL_S)])
        self._gain = min(self._gain * GAIN_RECOVERY_FACTOR, 1.0)
        delay_s, target_delay_s = self.get_delay(), target_delay_s * math.sqrt(self._gain)
        # By Little's law, the latency on a full link is proportional to the limit.
        excess = max(1 - TARGET_LATENCY_RATIO / latency_ratio, (delay_s - target_delay_s) / latency_s)
        change = -DECREASE_GAIN * max(excess, 0.0)
        if self._was_exhausted:
            headroom = min((TARGET_LATENCY_RATIO - latency_ratio) / 2, 1 - delay_s / target_delay_s)
            change += self._gain * MAX_INCREASE_FRACTION * max(headroom, 0.0)
            change += math.sqrt(self._gain * INCREASE_BYTES / self.limit_bytes)
        self.limit_bytes = max(self.limit_bytes * (1 + max(change, -MAX_DECREASE_FRACTION)), MIN_LIMIT_BYTES)
