"""The ETA of runs in which every round through the clients takes the same time."""

import pytest

from gpsl.schedule.controller import plan_staleness
from gpsl.settings import PipelineSettings, WindowSchedule
from gpsl.simulation.eta import EtaEstimator, format_rate

ROUND_S = 8.0
TOTAL_STEPS = 117_188
AUTOMATIC = PipelineSettings(2929, 8, is_automatic=True)


def list_relative_etas(pipeline, get_schedule, round_s=ROUND_S):
    """Return each round's ETA, divided by the true remaining time."""
    estimator, etas, step_count = EtaEstimator(pipeline, TOTAL_STEPS), [], 0
    while step_count < TOTAL_STEPS:
        schedule = get_schedule(step_count)
        etas.append(estimator.update_estimate(len(etas) * round_s, step_count, schedule))
        step_count += pipeline.get_window_steps(step_count, schedule.window_steps) * schedule.pipeline_depth
    return [eta.remaining_s / ((len(etas) - index) * round_s) for index, eta in enumerate(etas) if index]


@pytest.mark.parametrize(
    ("pipeline", "get_schedule", "first_round"),
    [
        (PipelineSettings(228, 8, 65), lambda _: WindowSchedule(228, 8), 0),
        (AUTOMATIC, lambda step: WindowSchedule(plan_staleness(AUTOMATIC, TOTAL_STEPS, step) // 8, 8), 0),
        (AUTOMATIC, lambda step: WindowSchedule(64, 8) if step < 1500 else WindowSchedule(64, 2), 4),
    ],
    ids=["ramp", "planned", "backing_off"],
)
def test_eta_follows_the_schedule(pipeline, get_schedule, first_round):
    assert all(0.8 < ratio < 1.25 for ratio in list_relative_etas(pipeline, get_schedule)[first_round:-4])


def test_commits_that_are_minutes_apart_give_an_eta():
    ratios = list_relative_etas(PipelineSettings(256, 1), lambda _: WindowSchedule(256, 1), round_s=600)
    assert ratios[:100] == pytest.approx([1] * 100, rel=0.01)


def test_low_rate_is_not_rounded_to_zero():
    assert [format_rate(rate) for rate in (0.0123, 1234.56)] == ["0.012 steps/s", "1,234.6 steps/s"]
