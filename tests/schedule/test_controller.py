import itertools

import pytest
from msgspec.structs import replace

from gpsl.schedule.automatic.trial import Convergence
from gpsl.schedule.forecast import forecast_windows
from gpsl.schedule.limits import create_controller
from gpsl.schedule.windows import RunLength
from gpsl.settings import PipelineSettings, WindowSchedule

TOTAL_STEPS = 100_000
AUTOMATIC = PipelineSettings(2500, 2, is_automatic=True, round_factor=1)
TRIAL = replace(AUTOMATIC, pipeline_depth=8, trial=True)
CONVERGED = Convergence(0.002, 0.01, 0.2, 1.0)


def get_staleness(schedule):
    return schedule.window_steps * schedule.pipeline_depth


def count_rounds(pipeline, is_best_case=False):
    windows = forecast_windows(RunLength(1, TOTAL_STEPS, TOTAL_STEPS), pipeline, is_best_case=is_best_case)
    return sum(window.trains_client / (window.delay_windows + 1) for window in windows)


def run_trial(measurement):
    """Return the controller, the step of the verdict, and the failure if there is one."""
    controller = create_controller(TRIAL, TOTAL_STEPS)
    for step in range(0, TOTAL_STEPS, 100):
        if (trial := controller.open_trial).is_segment_complete(step):
            failure = trial.finish_segment(measurement._replace(mean_loss=2) if step < 1000 else measurement)
            if failure or trial.has_passed:
                return controller, step, failure


def test_staleness_grows_by_degrees_and_stays_a_small_share_of_the_completed_steps():
    controller, steps = create_controller(AUTOMATIC, TOTAL_STEPS), range(0, TOTAL_STEPS, 50)
    stalenesses = [get_staleness(controller.get_schedule(step)) for step in steps]
    assert all(low <= high <= 1.4 * low for low, high in itertools.pairwise(stalenesses))
    assert all(staleness <= 45 + step / 18 for step, staleness in zip(steps, stalenesses, strict=True))
    assert stalenesses[-1] == TOTAL_STEPS / 80


def test_rounds_grow_by_degrees_with_the_round_factor():
    counts = [count_rounds(replace(AUTOMATIC, round_factor=factor)) for factor in (1, 2, 4, 8, 16, 32, 56)]
    assert all(1.3 * low < high < 2 * low for low, high in itertools.pairwise(counts))
    assert 125 < counts[0] < 145 and counts[-1] < 5500


def test_only_the_best_case_counts_on_the_trial():
    assert count_rounds(TRIAL, is_best_case=True) < 17
    assert count_rounds(TRIAL) == count_rounds(AUTOMATIC)


@pytest.mark.parametrize("pipeline", [AUTOMATIC, TRIAL])
def test_limit_of_the_settings_applies_with_its_own_reason(pipeline):
    controller = create_controller(replace(pipeline, window_steps=50, limit_reason="memory"), TOTAL_STEPS)
    assert controller.get_schedule(0).reason != "memory"
    assert controller.get_schedule(50_000) == WindowSchedule(
        50, pipeline.pipeline_depth, True, "memory", awaits_verdict=pipeline.trial
    )


def test_staleness_shrinks_when_a_parameter_group_begins_to_train():
    controller = create_controller(AUTOMATIC, TOTAL_STEPS)
    initial_staleness = get_staleness(controller.get_schedule(0))
    stalenesses = []
    for step, rates in ((50_000, [1, 0]), (51_000, [1, 1]), (90_000, [0, 1]), (91_000, [1, 1])):
        controller.finish_window(step, rates)
        stalenesses.append(get_staleness(controller.get_schedule(step)))
    assert stalenesses == [1250, initial_staleness, 1250, 1250]


@pytest.mark.parametrize(
    ("changes", "cause", "max_step"),
    [
        ({"residual": 0.02}, "residual", 30_000),
        ({"residual": float("nan")}, "residual", 30_000),
        ({"mean_loss": 0.01}, "residual", 30_000),
        ({"mean_loss": 1.9}, "trial's loss", 30_000),
        ({"movement": 1.0}, "movement", 45_000),
        ({"drift": 0.15}, "drift", 65_000),
    ],
)
def test_trial_fails_unless_the_client_layers_converge(changes, cause, max_step):
    _, step, failure = run_trial(CONVERGED._replace(**changes))
    assert cause in failure and step < max_step


def test_trial_that_cannot_measure_fails():
    assert "rate is still 0" in create_controller(TRIAL, TOTAL_STEPS).finish_window(400, [1, 0])
    assert "no gradients" in create_controller(TRIAL, TOTAL_STEPS).finish_window(70_000, [1])


@pytest.mark.parametrize("is_continued", [False, True])
def test_steps_beyond_a_passed_trial_get_the_ordinary_schedule(is_continued):
    controller, _, failure = run_trial(CONVERGED)
    assert failure is None and controller.finish_window(TOTAL_STEPS, [1]) is None
    assert not controller.get_schedule(TOTAL_STEPS).trains_client
    if is_continued:
        state, controller = controller.state, create_controller(TRIAL, 2 * TOTAL_STEPS)
        controller.state = state
        controller.handle_continuation(TOTAL_STEPS, TOTAL_STEPS)
    else:
        controller.finish_window(TOTAL_STEPS + 1, [1])
    schedule = controller.get_schedule(TOTAL_STEPS + 1)
    assert schedule.trains_client and get_staleness(schedule) <= 2500
    assert controller.get_update_scale(TOTAL_STEPS + 1) == 1


def test_longer_run_ends_a_passed_trial_before_its_planned_steps():
    controller, step = create_controller(TRIAL, TOTAL_STEPS + 3), TOTAL_STEPS * 3 // 4
    controller.state = run_trial(CONVERGED)[0].state
    assert not controller.get_schedule(step).trains_client
    controller.handle_continuation(step, TOTAL_STEPS)
    assert controller.get_schedule(step).trains_client and controller.get_update_scale(step) == 1


def test_prefetch_waits_for_the_final_weights():
    pipeline = PipelineSettings(10, 4, client_training_steps=1000, prefetch_depth=50)
    controller = create_controller(pipeline, TOTAL_STEPS)
    assert controller.get_schedule(960) == WindowSchedule(10, 4)
    schedules = map(controller.get_schedule, (970, 990, 1000))
    assert [(s.pipeline_depth, s.trains_client) for s in schedules] == [(4, False), (4, False), (50, False)]
    assert [controller.get_update_scale(step) for step in (0, 500, 750, 1000, 1200)] == [1, 1, 0.5, 0, 0]


def test_client_layers_train_even_if_the_first_windows_span_their_last_step():
    pipeline = PipelineSettings(10, 4, client_training_steps=25)
    assert create_controller(pipeline, 50).get_schedule(0).trains_client
