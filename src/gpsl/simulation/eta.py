"""Estimates a run's step rate and remaining time from its status.

A pipeline commits its staleness in steps in each round trip through the clients, and a round's duration
depends little on the staleness. So the estimate counts the remaining rounds, not the remaining steps.
"""

from collections import deque
from typing import NamedTuple

from gpsl.schedule.controller import plan_staleness
from gpsl.settings import PipelineSettings, WindowSchedule

SPAN_S = 60.0


class Estimate(NamedTuple):
    steps_per_second: float
    remaining_s: float


class _Sample(NamedTuple):
    time: float
    step_count: int
    round_count: float
    staleness: int


class EtaEstimator:
    def __init__(self, pipeline: PipelineSettings, total_steps: int) -> None:
        self._pipeline = pipeline
        self._total_steps = total_steps
        self._samples: deque[_Sample] = deque()
        """One for each observed change of the step count."""

    def update_estimate(self, now: float, step_count: int, schedule: WindowSchedule) -> Estimate | None:
        """Return None until the step count has changed."""
        samples, staleness = self._samples, self._get_staleness(step_count, schedule)
        if not samples:
            samples.append(_Sample(now, step_count, 0.0, staleness))
        elif step_count > (previous := samples[-1]).step_count:
            round_count = previous.round_count + (step_count - previous.step_count) / previous.staleness
            samples.append(_Sample(now, step_count, round_count, staleness))
        while len(samples) > 2 and now - samples[1].time > SPAN_S:
            samples.popleft()
        first, last = samples[0], samples[-1]
        if first is last:
            return None
        round_s = (now - first.time) / (last.round_count - first.round_count)
        rate = (last.step_count - first.step_count) / (now - first.time)
        return Estimate(rate, round_s * self._count_remaining_rounds(last, schedule))

    def _get_staleness(self, step_count: int, schedule: WindowSchedule) -> int:
        """A prefetch beyond the settings' staleness is bound by the trainer, not by the rounds."""
        window_steps = self._pipeline.get_window_steps(step_count, schedule.window_steps)
        return min(window_steps * schedule.pipeline_depth, self._pipeline.max_staleness_steps)

    def _count_remaining_rounds(self, last: _Sample, schedule: WindowSchedule) -> float:
        pipeline, step_count, round_count = self._pipeline, last.step_count, 0.0
        ramp_end = min(self._total_steps, pipeline.window_ramp_steps * (schedule.window_steps - 1))
        while step_count < ramp_end:
            round_count += pipeline.window_ramp_steps / self._get_staleness(step_count, schedule)
            step_count += pipeline.window_ramp_steps
        staleness = self._get_staleness(step_count, schedule)
        if pipeline.is_automatic and schedule.pipeline_depth == pipeline.pipeline_depth:
            while step_count + staleness < self._total_steps and staleness < pipeline.max_staleness_steps:
                step_count, round_count = step_count + staleness, round_count + 1
                staleness = plan_staleness(pipeline, self._total_steps, step_count)
        return round_count + max(0, self._total_steps - step_count) / staleness


def format_rate(steps_per_second: float) -> str:
    """Keep two significant digits of a low rate."""
    return f"{steps_per_second:,.1f} steps/s" if steps_per_second >= 1 else f"{steps_per_second:.2g} steps/s"
