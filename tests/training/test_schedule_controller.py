from gpsl.settings import PipelineSettings, WindowSchedule
from gpsl.trainer.schedule_controller import ScheduleController

TOTAL_STEPS = 100_000
AUTOMATIC = PipelineSettings(400, 8, is_automatic=True, client_training_steps=90_000, prefetch_depth=50)


def list_rounds(measure, pipeline=AUTOMATIC, is_sgd=False, mean_loss=1.0):
    """Return the first step and the schedule of each round, up to the first that is final."""
    controller, rounds, step = ScheduleController(pipeline, TOTAL_STEPS, is_sgd), [], 0
    while True:
        schedule = controller.get_schedule(step)
        rounds.append((step, schedule))
        if not controller.is_measuring or schedule.pipeline_depth > pipeline.pipeline_depth:
            return rounds
        step += get_staleness(schedule)
        controller.handle_measurement(*measure(step), mean_loss, step)


def get_staleness(schedule):
    return schedule.window_steps * schedule.pipeline_depth


def test_staleness_starts_exact_and_grows_to_its_limit_within_a_few_rounds():
    stalenesses = [get_staleness(schedule) for _, schedule in list_rounds(lambda _: (0.001, 0.001))]
    assert stalenesses[:3] == [1, 4, 16]
    assert stalenesses.index(3200) < 10


def test_client_layers_with_much_to_learn_return_to_exact_training_within_a_percent_of_the_run():
    step, schedule = list_rounds(lambda _: (5.0, 0.0))[-1]
    assert step < TOTAL_STEPS / 100
    assert (get_staleness(schedule), schedule.trains_client) == (1, True)
    assert "much to learn" in schedule.reason


def test_drift_alone_ends_the_staleness():
    assert "exact training" in list_rounds(lambda _: (0.0, 0.5))[-1][1].reason


def test_exact_training_neither_anneals_nor_finishes_early():
    controller = ScheduleController(AUTOMATIC, TOTAL_STEPS)
    controller.handle_measurement(10_000.0, 0.0, 1.0, 2)
    assert controller.get_rate_limit(TOTAL_STEPS) == 1
    assert controller.get_schedule(TOTAL_STEPS - 1).trains_client


def test_one_high_measurement_halves_the_staleness_and_later_ones_restore_it():
    rounds = list_rounds(lambda step: (1.0 if 30_000 <= step < 31_500 else 0.001, 0.001))
    stalenesses = [get_staleness(schedule) for step, schedule in rounds if 25_000 < step < 40_000]
    assert (stalenesses[0], min(stalenesses), stalenesses[-1]) == (3200, 1600, 3200)


def test_client_layers_finish_early_only_after_they_have_settled():
    assert list_rounds(lambda _: (0.001, 0.001))[-1][0] >= 90_000
    assert list_rounds(lambda _: (0.001, -0.01))[-1][0] < 70_000
    assert 75_000 < list_rounds(lambda step: (0.001, -0.01 if step > 35_000 else 0.001))[-1][0] < 90_000


def test_sgd_gets_no_early_finish():
    rounds = list_rounds(lambda _: (0.001, -0.01), is_sgd=True)
    assert rounds[-1][0] >= 90_000


def test_residual_counts_more_against_a_low_loss():
    assert "finish training" in list_rounds(lambda _: (0.01, 0.0))[-1][1].reason
    assert "exact training" in list_rounds(lambda _: (0.01, 0.0), mean_loss=0.01)[-1][1].reason


def test_rate_falls_while_rounds_overshoot_and_recovers_when_they_advance():
    controller, factors = ScheduleController(AUTOMATIC, TOTAL_STEPS), []
    for step, drift in enumerate([0, 0, -0.01, -0.01, 0.01, 0.01, 0.01], 1):
        controller.handle_measurement(0.0, drift, 1.0, step)
        factors.append(round(controller.state.rate_factor, 2))
    assert factors == [1, 1, 0.7, 0.49, 0.69, 0.96, 1]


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
