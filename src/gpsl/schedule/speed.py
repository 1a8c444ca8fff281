"""Measures how long a run's rounds take, in a form that predicts rounds of another staleness.

A round lasts from one window's end to the end of the first window that was requested after it. It takes a
latency, which grows with the number of participants, plus a time for each step. See journal/eta.md.
"""

import math
import statistics
from collections import defaultdict, deque
from typing import NamedTuple

import msgspec
import numpy as np

from gpsl.schedule.memory import estimate_participant_count
from gpsl.schedule.windows import RunLength

MAX_ROUNDS = 256
TRAINER_WINDOW_COUNT = 15
RATE_SPAN_S = 60.0
MIN_REGRESSION_ROUNDS = 6
STANDARD_ERROR_COUNT = 4
"""The slope is extrapolated a thousandfold, so it counts only beyond this many standard errors."""
CLIENT_ROUND_COUNT = 5
MIN_CLIENT_DELAY_S = 0.1
"""A client is slow, not stalled, if it is later than usual by more than this in each of those rounds."""
MIN_WINDOW_GROWTH = 4
"""Until windows have grown by this factor, a client's time per window looks like one per step."""
WINDOW_STEPS = tuple(2**power for power in range(13))


class Speed(msgspec.Struct, frozen=True):
    length: RunLength
    steps_per_second: float
    round_steps: int
    """Of the last round."""
    step_s: float
    """What each step adds to a round, at the trainer or at the slowest client."""
    latencies_s: list[float]
    """The rest of a round, for windows of each of `WINDOW_STEPS`."""


class _Round(NamedTuple):
    duration_s: float
    step_count: int
    window_count: int


class _SlowClientMeter:
    """Finds the time per step of the slowest client's link and processor, before it dominates the rounds."""

    def __init__(self) -> None:
        self._fastest_s: dict[int, float] = {}
        self._steps_s: deque[dict[int, float]] = deque(maxlen=CLIENT_ROUND_COUNT)

    def add_window(self, step_count: int, reply_times_s: dict[int, float]) -> None:
        fastest_s = self._fastest_s
        fastest_s |= {client: s for client, s in reply_times_s.items() if s < fastest_s.get(client, math.inf)}
        delays_s = {client: seconds - fastest_s[client] for client, seconds in reply_times_s.items()}
        usual_s = statistics.median_low(delays_s.values() or [0.0]) + MIN_CLIENT_DELAY_S
        self._steps_s.append(
            {client: (s - usual_s) / step_count for client, s in delays_s.items() if s > usual_s}
        )

    def estimate_step_s(self) -> float:
        rounds = self._steps_s
        return max((min(steps_s.get(client, 0.0) for steps_s in rounds) for client in rounds[0]), default=0.0)


class SpeedMeter:
    def __init__(self) -> None:
        self._clients = _SlowClientMeter()
        self._reply_times_s: dict[int, dict[int, float]] = defaultdict(lambda: defaultdict(float))
        self._rounds: deque[_Round] = deque(maxlen=MAX_ROUNDS)
        self._trainer_steps_s: deque[float] = deque(maxlen=TRAINER_WINDOW_COUNT)
        self._round_started_at: float | None = None
        self._step_count = self._window_count = 0

    def add_reply(self, window: int, client: int, duration_s: float) -> None:
        self._reply_times_s[window][client] += duration_s

    def add_window(
        self, window: int, requested_at: float, now: float, step_count: int, trainer_step_s: float
    ) -> None:
        reply_times_s = self._reply_times_s.pop(window, {})
        self._trainer_steps_s.append(trainer_step_s)
        self._step_count += step_count
        self._window_count += 1
        if (started_at := self._round_started_at) is not None:
            if requested_at < started_at:
                return
            if now > started_at:
                self._rounds.append(_Round(now - started_at, self._step_count, self._window_count))
        self._clients.add_window(step_count, reply_times_s)
        self._round_started_at, self._step_count, self._window_count = now, 0, 0

    def discard_round(self) -> None:
        """Call this while the run is paused."""
        self._round_started_at = None

    def estimate_speed(self, length: RunLength, sample_counts: np.ndarray) -> Speed | None:
        """Return None until a round has ended."""
        if not self._rounds:
            return None
        durations_s, step_counts, window_counts = np.array(self._rounds).T
        participant_counts = np.array(
            [estimate_participant_count(steps * length.batch_size, sample_counts) for steps in WINDOW_STEPS]
        )
        window_steps = step_counts / window_counts
        round_participants = np.interp(window_steps, WINDOW_STEPS, participant_counts)
        estimates_s = [
            statistics.median(self._trainer_steps_s),
            _bound_slope(durations_s, step_counts, round_participants),
        ]
        if window_steps[-1] >= MIN_WINDOW_GROWTH * window_steps.min():
            estimates_s.append(self._clients.estimate_step_s())
        step_s = min(max(estimates_s), float(durations_s.sum() / step_counts.sum()))
        latencies_s = durations_s - step_s * step_counts
        is_recent = durations_s.sum() - durations_s.cumsum() < RATE_SPAN_S
        return Speed(
            length,
            float(step_counts[is_recent].sum() / durations_s[is_recent].sum()),
            self._rounds[-1].step_count,
            step_s,
            [_estimate_latency_s(latencies_s, round_participants, count) for count in participant_counts],
        )


def _bound_slope(durations_s: np.ndarray, step_counts: np.ndarray, participant_counts: np.ndarray) -> float:
    """Return a lower bound on the seconds that a step adds to a round with the same participants."""
    if len(durations_s) < MIN_REGRESSION_ROUNDS:
        return 0.0
    controls = np.column_stack([np.ones_like(durations_s), participant_counts])
    values = np.column_stack([step_counts, durations_s])
    steps, seconds = (values - controls @ np.linalg.lstsq(controls, values)[0]).T
    if (spread := np.linalg.norm(steps)) < 1:
        return 0.0
    slope = steps @ seconds / spread**2
    leverages = np.minimum((steps / spread) ** 2 + 2 / len(steps), 0.99)
    standard_error = np.linalg.norm(steps * (seconds - slope * steps) / (1 - leverages)) / spread**2  # HC3.
    return float(slope - STANDARD_ERROR_COUNT * standard_error)


def _estimate_latency_s(latencies_s: np.ndarray, participant_counts: np.ndarray, target_count: int) -> float:
    """A round with k times the participants waits for the longest of k observed latencies."""
    order = np.argsort(latencies_s)
    probabilities = np.append(0, participant_counts[order].cumsum()) / participant_counts.sum()
    power = target_count / np.average(participant_counts, weights=participant_counts)
    return max(0.0, float(latencies_s[order] @ np.diff(probabilities**power)))
