"""Estimates a run's remaining time: the forecast of its rounds, at the speed that the leader measures."""

import functools
import itertools
import math
from typing import NamedTuple

import numpy as np

from gpsl.schedule.forecast import forecast_windows
from gpsl.schedule.speed import WINDOW_STEPS, Speed
from gpsl.schedule.windows import RunLength, WindowPlan
from gpsl.settings import PipelineSettings

MAX_FORECAST_WINDOWS = 30_000
"""The rest of a longer run is extrapolated from the last quarter of their rounds."""
ADJACENT_ROUND_COUNT = 2
"""A measured round agrees with a forecast if its length is within those of this many rounds on each side."""


class _Rounds(NamedTuple):
    step_counts: np.ndarray
    window_counts: np.ndarray
    phase_counts: np.ndarray
    """The mean number of requests that a window sends to a participant: 2, or 1 without a backward phase."""

    def find_round(self, completed_steps: int) -> int:
        return min(int(self.step_counts.cumsum().searchsorted(completed_steps)), len(self.step_counts) - 1)

    def compare_staleness(self, completed_steps: int, round_steps: int) -> float:
        """Return the factor by which a measured round of `round_steps` differs from the forecast."""
        index = self.find_round(completed_steps)
        adjacent = self.step_counts[max(0, index - ADJACENT_ROUND_COUNT) : index + ADJACENT_ROUND_COUNT + 1]
        return round_steps / int(np.clip(round_steps, adjacent.min(), adjacent.max()))


def estimate_remaining_s(speed: Speed, pipeline: PipelineSettings, completed_steps: int) -> float:
    """Return the seconds of training, under the forecast that is closest to the last round's staleness."""
    forecasts = [_forecast_rounds(speed.length, pipeline, is_best_case) for is_best_case in (True, False)]
    factor, rounds = min(
        ((rounds.compare_staleness(completed_steps, speed.round_steps), rounds) for rounds in forecasts),
        key=lambda pair: abs(math.log(pair[0])),
    )
    return _estimate_rounds_s(speed, rounds, completed_steps, factor)


def estimate_successor_s(speed: Speed, pipeline: PipelineSettings) -> float:
    """Return the seconds of the run that follows if the trial fails."""
    return _estimate_rounds_s(speed, _forecast_rounds(speed.length, pipeline, False), 0, 1.0)


def _estimate_rounds_s(speed: Speed, rounds: _Rounds, completed_steps: int, factor: float) -> float:
    step_counts, window_counts, phase_counts = rounds
    phase_factors = phase_counts / phase_counts[max(0, rounds.find_round(completed_steps) - 1)]
    stalenesses = np.maximum(1, factor * step_counts)
    latencies_s = np.interp(stalenesses / window_counts, WINDOW_STEPS, speed.latencies_s)
    work_s = np.maximum(speed.trainer_step_s, phase_factors * speed.step_s)
    steps_s = np.maximum(work_s, work_s / window_counts + phase_factors * latencies_s / stalenesses)
    remaining_counts = np.clip(step_counts.cumsum() - completed_steps, 0, step_counts)
    extrapolated_steps = max(0, speed.length.total_steps - completed_steps - remaining_counts.sum())
    tail = slice(3 * len(step_counts) // 4, None)
    return float(
        remaining_counts @ steps_s + extrapolated_steps * np.average(steps_s[tail], weights=step_counts[tail])
    )


@functools.lru_cache(maxsize=2)
def _forecast_rounds(length: RunLength, pipeline: PipelineSettings, is_best_case: bool) -> _Rounds:
    windows = forecast_windows(length, pipeline, is_best_case=is_best_case)
    rounds: list[list[WindowPlan]] = []
    for window in itertools.islice(windows, MAX_FORECAST_WINDOWS):
        if not rounds or window.delay_windows < len(rounds[-1]):
            rounds.append([])
        rounds[-1].append(window)
    return _Rounds(
        np.array([sum(window.step_count for window in plans) for plans in rounds]),
        np.array(list(map(len, rounds))),
        np.array([1 + sum(window.trains_client for window in plans) / len(plans) for plans in rounds]),
    )
