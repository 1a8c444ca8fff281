import pytest

from gpsl.schedule.commit_timing import CommitTimer


@pytest.mark.parametrize(("step_s", "expected"), [(None, 1), (0.0, 32), (0.001, 32), (0.047, 10), (20.0, 1)])
def test_window_takes_about_half_a_second(step_s, expected):
    assert CommitTimer(step_s).choose_window_steps(32) == expected


def test_states_are_three_commit_times_apart():
    timer = CommitTimer()
    assert timer.is_state_due(0.0)
    timer.record_commit(0.0, 2.0)
    timer.record_commit(2.0, 4.0)
    assert not timer.is_state_due(7.9) and timer.is_state_due(8.0)


def test_one_slow_commit_does_not_delay_the_next_state():
    timer = CommitTimer()
    for trained_at, committed_at in ((0.0, 10.0), (10.0, 12.0), (16.0, 46.0)):
        timer.record_commit(trained_at, committed_at)
    assert timer.is_state_due(46.0)
