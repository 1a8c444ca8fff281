import pytest

from gpsl.schedule.controller import ScheduleController
from gpsl.settings import PipelineSettings, WindowSchedule
from gpsl.trainer.residual_meter import Measurement

TOTAL_STEPS = 100_000
AUTOMATIC = PipelineSettings(2500, 8, is_automatic=True, client_training_steps=99_000, prefetch_depth=50)
SETTLED = Measurement(0.005, 0.01, 1.0)


def list_rounds(measure, pipeline=AUTOMATIC):
    """Return the first step and the schedule of each round, up to the first that measures nothing."""
    controller, rounds, step = ScheduleController(pipeline, TOTAL_STEPS), [], 0
    schedule = next_schedule = controller.get_schedule(0)
    while controller.is_measuring and schedule.trains_client:
        rounds.append((step, schedule))
        step += get_staleness(schedule)
        controller.handle_measurement(*measure(step), step)
        schedule, next_schedule = next_schedule, controller.get_schedule(step)
    return [*rounds, (step, next_schedule)]


def get_staleness(schedule):
    return schedule.window_steps * schedule.pipeline_depth


def test_settled_client_layers_finish_within_twenty_rounds():
    rounds = list_rounds(lambda _: SETTLED)
    assert len(rounds) <= 20
    assert "finish training at step 70,000" in rounds[-1][1].reason


def test_windows_stay_short_until_a_measurement_after_the_trial_allows_more():
    for _, schedule in list_rounds(lambda _: SETTLED):
        assert (
            get_staleness(schedule) <= TOTAL_STEPS / 50
            or "little left to learn" in schedule.reason
            or (not schedule.trains_client)
        )


def test_staleness_never_exceeds_the_limit_of_the_settings():
    pipeline = PipelineSettings(16, 4, is_automatic=True, client_training_steps=99_000)
    assert {get_staleness(schedule) for _, schedule in list_rounds(lambda _: SETTLED, pipeline)} == {64}


@pytest.mark.parametrize(
    ("measurement", "last_step"),
    [
        (Measurement(5.0, 0.0, 1.0), 2000),
        (Measurement(0.1, 0.0, 1.0), 7000),
        (Measurement(0.0, 0.5, 1.0), 7000),
        (Measurement(0.005, 0.0, 0.01), 7000),
    ],
    ids=["early", "residual", "drift", "low_loss"],
)
def test_failed_trial_is_followed_by_exact_training(measurement, last_step):
    step, schedule = list_rounds(lambda _: measurement)[-1]
    assert step < last_step
    assert (get_staleness(schedule), schedule.trains_client) == (1, True)
    assert "much to learn" in schedule.reason


def test_exact_training_neither_anneals_nor_finishes_early():
    controller = ScheduleController(AUTOMATIC, TOTAL_STEPS)
    controller.handle_measurement(10_000.0, 0.0, 1.0, 2000)
    assert controller.get_rate_limit(TOTAL_STEPS) == 1
    assert controller.get_schedule(TOTAL_STEPS - 1).trains_client


def test_moderate_risk_buys_more_rounds_the_higher_it_is():
    low, high = (list_rounds(lambda _, d=drift: Measurement(0, d, 1))[-1][1] for drift in (0.1, 0.16))
    assert 100 < get_staleness(high) < get_staleness(low) < TOTAL_STEPS / 64
    assert "need more rounds" in low.reason


def test_late_high_risk_cancels_the_early_finish_without_exact_training():
    controller = ScheduleController(AUTOMATIC, TOTAL_STEPS)
    controller.handle_measurement(5.0, 0.0, 1.0, 50_000)
    schedule = controller.get_schedule(90_000)
    assert schedule.trains_client and 1 < get_staleness(schedule) < 250


def test_longer_run_does_not_reopen_the_trial():
    controller = ScheduleController(AUTOMATIC, TOTAL_STEPS)
    controller.handle_measurement(*SETTLED, 50_000)
    continued = ScheduleController(AUTOMATIC, 10 * TOTAL_STEPS)
    continued.state = controller.state
    continued.handle_measurement(5.0, 0.5, 1.0, 70_000)
    assert not continued.is_exact


def test_trial_ends_at_a_low_rate():
    controller = ScheduleController(AUTOMATIC, TOTAL_STEPS)
    assert [controller.get_rate_limit(step) for step in (0, 3500, 10_000, 70_000)] == [1, 0.15, 0.7, 0]


def test_prefetch_waits_for_the_final_weights():
    pipeline = PipelineSettings(10, 4, client_training_steps=1000, prefetch_depth=50)
    controller = ScheduleController(pipeline, TOTAL_STEPS)
    assert controller.get_schedule(960) == WindowSchedule(10, 4)
    schedules = map(controller.get_schedule, (970, 990, 1000))
    assert [(s.pipeline_depth, s.trains_client) for s in schedules] == [(4, False), (4, False), (50, False)]
    assert [controller.get_rate_limit(step) for step in (0, 500, 750, 1000, 1200)] == [1, 1, 0.5, 0, 0]


def test_client_layers_train_even_if_the_first_windows_span_their_last_step():
    pipeline = PipelineSettings(10, 4, client_training_steps=25)
    assert ScheduleController(pipeline, 50).get_schedule(0).trains_client
