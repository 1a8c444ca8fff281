"""Estimates a run's remaining time: the forecast of its rounds, at the speed that the leader measures."""

import functools
import itertools
import math
from typing import NamedTuple

import numpy as np

from gpsl.schedule.forecast import forecast_windows
from gpsl.schedule.speed import WINDOW_STEPS, Speed
from gpsl.schedule.windows import RunLength
from gpsl.settings import PipelineSettings

MAX_FORECAST_WINDOWS = 30_000
"""The rest of a longer run is extrapolated from the last quarter of their rounds."""
ADJACENT_ROUND_COUNT = 2
"""A measured round agrees with a forecast if its length is within those of this many rounds on each side."""


class _Rounds(NamedTuple):
    step_counts: np.ndarray
    window_counts: np.ndarray

    def compare_staleness(self, completed_steps: int, round_steps: int) -> float:
        """Return the factor by which a measured round of `round_steps` differs from the forecast."""
        index = min(int(self.step_counts.cumsum().searchsorted(completed_steps)), len(self.step_counts) - 1)
        adjacent = self.step_counts[max(0, index - ADJACENT_ROUND_COUNT) : index + ADJACENT_ROUND_COUNT + 1]
        return round_steps / int(np.clip(round_steps, adjacent.min(), adjacent.max()))


def estimate_remaining_s(speed: Speed, pipeline: PipelineSettings, completed_steps: int) -> float:
    """Return the seconds of training, under the forecast that is closest to the last round's staleness."""
    forecasts = [_forecast_rounds(speed.length, pipeline, is_best_case) for is_best_case in (True, False)]
    factor, (step_counts, window_counts) = min(
        ((rounds.compare_staleness(completed_steps, speed.round_steps), rounds) for rounds in forecasts),
        key=lambda pair: abs(math.log(pair[0])),
    )
    stalenesses = np.maximum(1, factor * step_counts)
    latencies_s = np.interp(stalenesses / window_counts, WINDOW_STEPS, speed.latencies_s)
    steps_s = speed.step_s + latencies_s / stalenesses
    remaining_counts = np.clip(step_counts.cumsum() - completed_steps, 0, step_counts)
    extrapolated_steps = max(0, speed.length.total_steps - completed_steps - remaining_counts.sum())
    tail = slice(3 * len(step_counts) // 4, None)
    return float(
        remaining_counts @ steps_s + extrapolated_steps * np.average(steps_s[tail], weights=step_counts[tail])
    )


@functools.lru_cache(maxsize=2)
def _forecast_rounds(length: RunLength, pipeline: PipelineSettings, is_best_case: bool) -> _Rounds:
    windows = forecast_windows(length, pipeline, is_best_case=is_best_case)
    rounds: list[list[int]] = []
    for window in itertools.islice(windows, MAX_FORECAST_WINDOWS):
        if not rounds or window.delay_windows < len(rounds[-1]):
            rounds.append([])
        rounds[-1].append(window.step_count)
    return _Rounds(np.array(list(map(sum, rounds))), np.array(list(map(len, rounds))))
