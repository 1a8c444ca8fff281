"""Measures how long a run's rounds take, in a form that predicts rounds of another staleness.

A round lasts from one window's end to the end of the first window that was requested after it. It takes a
latency, which grows with the number of participants, plus the time of one window's steps, or else the time of
all its steps, if that is longer. See journal/decisions/eta.md.
"""

import statistics
from collections import deque
from typing import NamedTuple

import msgspec
import numpy as np

from gpsl.schedule.client_speed import ClientSpeedMeter
from gpsl.schedule.memory import estimate_participant_count
from gpsl.schedule.windows import RunLength

MAX_ROUNDS = 256
TRAINER_WINDOW_COUNT = 15
RATE_SPAN_S = 60.0
CLIENT_FIT_INTERVAL_S = 5.0
"""The fit blocks the leader's event loop for 20 ms or more."""
MIN_REGRESSION_ROUNDS = 6
MIN_REGRESSION_GROWTH = 4
STANDARD_ERROR_COUNT = 4
"""The slope is extrapolated a thousandfold, so it counts only beyond this many standard errors."""
MAX_OUTLIER_FACTOR = 1.25
"""The longest latency counts up to this times the second longest, so that one stall does not decide."""
WINDOW_STEPS = tuple(2**power for power in range(13))


class Speed(msgspec.Struct, frozen=True):
    length: RunLength
    steps_per_second: float
    round_steps: int
    """Of the last round."""
    step_s: float
    """The time of a step at the trainer or at the slowest client."""
    trainer_step_s: float
    latencies_s: list[float]
    """The rest of a round, for windows of each of `WINDOW_STEPS`."""


class _Round(NamedTuple):
    duration_s: float
    step_count: int
    window_count: int


class SpeedMeter:
    def __init__(self) -> None:
        self.clients = ClientSpeedMeter()
        self._speed: Speed | None = None
        self._client_step_s: float | None = None
        self._next_client_fit_at = 0.0
        self._rounds: deque[_Round] = deque(maxlen=MAX_ROUNDS)
        self._trainer_steps_s: deque[float] = deque(maxlen=TRAINER_WINDOW_COUNT)
        self._round_started_at: float | None = None
        self._step_count = self._window_count = 0

    def add_window(
        self, window: int, requested_at: float, now: float, step_count: int, trainer_step_s: float
    ) -> None:
        self._speed = None
        if now >= self._next_client_fit_at:
            self._client_step_s, self._next_client_fit_at = None, now + CLIENT_FIT_INTERVAL_S
        self.clients.finish_window(window)
        self._trainer_steps_s.append(trainer_step_s)
        self._step_count += step_count
        self._window_count += 1
        if (started_at := self._round_started_at) is not None:
            if requested_at < started_at:
                return
            if now > started_at:
                self._rounds.append(_Round(now - started_at, self._step_count, self._window_count))
        self._round_started_at, self._step_count, self._window_count = now, 0, 0

    def discard_round(self) -> None:
        """Call this while the run is paused."""
        self._round_started_at = None

    def estimate_speed(self, length: RunLength, sample_counts: np.ndarray) -> Speed | None:
        """Return None until a round has ended."""
        if self._rounds and not (self._speed and self._speed.length == length):
            self._speed = self._fit_rounds(length, sample_counts)
        return self._speed

    def _fit_rounds(self, length: RunLength, sample_counts: np.ndarray) -> Speed:
        durations_s, step_counts, window_counts = np.array(self._rounds).T
        participant_counts = np.array(
            [estimate_participant_count(steps * length.batch_size, sample_counts) for steps in WINDOW_STEPS]
        )
        window_steps = step_counts / window_counts
        round_participants = np.interp(window_steps, WINDOW_STEPS, participant_counts)
        if self._client_step_s is None:
            max_share = sample_counts.max(initial=0) / max(1, length.pool_size)
            self._client_step_s = self.clients.estimate_step_s(length.batch_size, max_share)
        estimates_s = [
            statistics.median(self._trainer_steps_s),
            _bound_slope(durations_s, step_counts, round_participants, window_counts),
            self._client_step_s,
        ]
        step_s = min(max(estimates_s), float(durations_s.sum() / step_counts.sum()))
        latencies_s = durations_s - step_s * window_steps
        is_recent = durations_s.sum() - durations_s.cumsum() < RATE_SPAN_S
        return Speed(
            length,
            float(step_counts[is_recent].sum() / durations_s[is_recent].sum()),
            self._rounds[-1].step_count,
            step_s,
            min(step_s, estimates_s[0]),
            [_estimate_latency_s(latencies_s, round_participants, count) for count in participant_counts],
        )


def _bound_slope(durations_s: np.ndarray, step_counts: np.ndarray, *covariates: np.ndarray) -> float:
    """Return a lower bound on the seconds that a step adds to a round with the same `covariates`."""
    if (
        len(durations_s) < MIN_REGRESSION_ROUNDS
        or step_counts.max() < MIN_REGRESSION_GROWTH * step_counts.min()
    ):
        return 0.0
    controls = np.column_stack([np.ones_like(durations_s), *covariates])
    values = np.column_stack([step_counts, durations_s])
    steps, seconds = (values - controls @ np.linalg.lstsq(controls, values)[0]).T
    if (spread := np.linalg.norm(steps)) < 1:
        return 0.0
    slope = steps @ seconds / spread**2
    residuals = seconds - slope * steps
    leverages = np.minimum((steps / spread) ** 2 + 2 / len(steps), 0.99)
    standard_error = max(  # HC3, and the ordinary one for a slope that a single round decides.
        np.linalg.norm(steps * residuals / (1 - leverages)) / spread**2, residuals.std(ddof=3) / spread
    )
    return float(slope - STANDARD_ERROR_COUNT * standard_error)


def _estimate_latency_s(latencies_s: np.ndarray, participant_counts: np.ndarray, target_count: int) -> float:
    """A round with k times the participants waits for the longest of k observed latencies."""
    order = np.argsort(latencies_s)
    latencies_s = np.minimum(latencies_s, MAX_OUTLIER_FACTOR * latencies_s[order[-2:][0]])
    probabilities = np.append(0, participant_counts[order].cumsum()) / participant_counts.sum()
    power = target_count / np.average(participant_counts, weights=participant_counts)
    return max(0.0, float(latencies_s[order] @ np.diff(probabilities**power)))
