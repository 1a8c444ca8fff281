"""What a new leader concludes from its clients about the sums of earlier leaders."""

import pytest

from gpsl.coordinator.sum_history import SumHistory
from gpsl.ledger.commands import PauseRun
from gpsl.protocol.client_messages import GradientHistory
from gpsl.schedule.windows import PlannedWindow
from gpsl.settings import RunSettings, TrainingSettings
from tests.coordinator.test_pipeline import Leader


def find_summed_windows(run, histories):
    sum_history = SumHistory(run)
    for client, history in enumerate(histories):
        sum_history.record_client(client, GradientHistory(*history))
    return sum_history.find_summed_windows()


@pytest.mark.parametrize(
    ("histories", "expected"),
    [([], [0, 1, 2]), ([(0, 3), (0, 1)], [0]), ([(0, 2), (1, 0)], [0, 1]), ([(1, 0), (1, 0)], [])],
    ids=["nobody_has_joined", "one_has_not_sent", "one_has_restarted", "none_has_sent"],
)
def test_window_may_be_summed_unless_its_clients_rule_that_out(histories, expected):
    assert find_summed_windows(Leader(depth=3).run, histories) == expected


@pytest.mark.parametrize(
    ("initial_pause_step", "pause_steps", "expected"),
    [(None, [0], [0, 1, 2]), (0, [0], []), (1, [], [0]), (0, [2, 0, 0], [0, 1])],
)
def test_pause_rules_out_only_windows_that_could_never_open(initial_pause_step, pause_steps, expected):
    run = Leader(depth=3).run
    run.pause_step = initial_pause_step
    for step in pause_steps:
        run.apply_command(PauseRun(step), b"")
    assert find_summed_windows(run, []) == expected


def test_client_beyond_max_steps_rules_nothing_out():
    run = Leader(depth=1, slots=[0, 1, 2, 2]).run
    run.settings, run.planned_windows = (
        RunSettings(TrainingSettings(2, max_steps=1)),
        [PlannedWindow(2, 0, True)],
    )
    assert find_summed_windows(run, [(0, 1), (0, 1), (0, 0)]) == [0]


def test_client_that_lost_its_record_does_not_hide_the_sum_of_a_later_window():
    run = Leader(depth=3, slots=[0, 0, 1, 1, 2, 2]).run
    assert find_summed_windows(run, [(1, 0), (0, 2), (1, 0)]) == [0, 1]
