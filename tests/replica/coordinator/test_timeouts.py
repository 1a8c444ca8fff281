from unittest.mock import Mock

import pytest

from gpsl.ledger.commands import RecordTimers
from gpsl.replica.coordinator.membership.timeouts import MAX_LOAD_TIMEOUTS, MAX_RETURN_WAIT_S, ClientTimers

TIMEOUT_S = 30


def run_ticks(timers, start_s, stop_s):
    for tick in range(start_s * 5, stop_s * 5):
        timers.advance_time((tick + 1) / 5, {0}, TIMEOUT_S)
        timeouts = timers.find_timeouts([0], TIMEOUT_S)
    return timeouts


def test_silent_client_times_out():
    timers = ClientTimers(0)
    assert not run_ticks(timers, 0, 29)
    assert run_ticks(timers, 29, 31)[0].reason == "no_contact"


def test_long_pause_of_the_leader_restarts_the_timers():
    timers = ClientTimers(0)
    timers.record_progress(0)
    run_ticks(timers, 0, 29)
    assert not run_ticks(timers, 40, 69)
    assert run_ticks(timers, 69, 72)


def test_repeated_pauses_of_the_leader_restart_the_timers_only_once():
    timers = ClientTimers(0)
    timers.record_progress(0)
    has_timed_out = [bool(run_ticks(timers, start_s, start_s + 8)) for start_s in range(0, 120, 20)]
    assert has_timed_out == [False] * 4 + [True] * 2


def test_wait_for_the_leaders_budget_suspends_the_progress_timer():
    timers = ClientTimers(0.0)
    for second in range(1, 602):
        timers.advance_time(second, [0, 1], 300.0)
        timers.record_contact(0)
        timers.record_contact(1)
        timers.exclude_wait(0, 1.0)
        timers.exclude_wait(1, 0.5)
    assert list(timers.find_timeouts([0, 1], 299.0)) == [1]


def test_completed_load_reduces_the_inherited_wait_by_its_part_before_the_term():
    for duration_s, remaining_s in [(2, 15), (12, 25), (27, 30)]:
        timers = ClientTimers(0, RecordTimers({}, {0: 15.0}))
        run_ticks(timers, 0, 2)
        timers.record_load(0, duration_s, TIMEOUT_S)
        assert not run_ticks(timers, 2, 1 + remaining_s)
        assert run_ticks(timers, 1 + remaining_s, 3 + remaining_s)


def find_timeout_across_failovers(term_s, reply_times=()):
    """Return when a client that completes a load every 20 s times out, with a failover every `term_s`."""
    run = Mock(timers=RecordTimers())
    run.settings.cluster.departure_timeout_s = TIMEOUT_S
    proposer = Mock(proposed=Mock(run=run), propose=lambda record: setattr(run, "timers", record))
    for now in range(1000):
        if now % term_s == 0:
            timers = ClientTimers(now, run.timers)
        if run_ticks(timers, now, now + 1):
            return now
        if now % 20 == 19:
            timers.record_load(0, 20, TIMEOUT_S)
        if now in reply_times:
            timers.record_progress(0)
        timers.propose_record(proposer)
    return None


@pytest.mark.parametrize("term_s", [7, 30, 100])
def test_failovers_do_not_renew_the_limit_of_the_excluded_load_time(term_s):
    timeout_s = find_timeout_across_failovers(term_s)
    assert timeout_s and MAX_LOAD_TIMEOUTS < timeout_s / TIMEOUT_S < MAX_LOAD_TIMEOUTS + 4


@pytest.mark.parametrize("term_s", [7, 30, 100])
def test_reply_renews_the_inherited_limit_of_the_excluded_load_time(term_s):
    assert find_timeout_across_failovers(term_s, reply_times=range(119, 1000, 120)) is None


def test_end_of_the_hours_restarts_only_the_wait_of_a_client_that_has_replied_and_is_in_contact():
    timers, clients = ClientTimers(0), [0, 1, 2]
    for client in (0, 1):
        timers.record_progress(client)
    for tick in range(1, 101):
        timers.advance_time(tick / 5, clients, TIMEOUT_S)
        for client in (0, 2):
            timers.record_contact(client)
    timers.suspend_timers(5000.0, (), TIMEOUT_S)
    assert timers.find_awaited_clients(0.0) == {0, 1, 2} and timers.find_awaited_clients(19.0) == {1, 2}


def test_each_period_awaits_an_offline_client_only_briefly_after_its_timeout():
    timers = ClientTimers(0, RecordTimers({0: 90_000.0, 1: 90_000.0}))
    timers.suspend_timers(1.0, {0}, 86_400)
    elapsed_s = [timeout.elapsed_s for _, timeout in sorted(timers.find_timeouts([0, 1], 0.0).items())]
    assert elapsed_s == [86_400 - MAX_RETURN_WAIT_S, 90_000]


@pytest.mark.parametrize("has_contact", [False, True])
def test_pause_of_the_run_suspends_the_timers_until_a_contact(has_contact):
    timers = ClientTimers(0)
    run_ticks(timers, 0, 25)
    for now in range(25, 1001):
        timers.pause_timers(now, TIMEOUT_S)
    if has_contact:
        timers.record_contact(0)
    assert not run_ticks(timers, 1000, 1004)
    assert bool(run_ticks(timers, 1004, 1006)) is not has_contact
    assert bool(timers.find_awaited_clients(TIMEOUT_S)) is not has_contact
