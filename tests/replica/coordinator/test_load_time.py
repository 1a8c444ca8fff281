"""Each `load_dataset` call must end within `departure_timeout_s`, but their sum need not."""

from unittest.mock import Mock

import pytest

from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.membership.timeouts import MAX_LOAD_TIMEOUTS, ClientTimers
from gpsl.replica.coordinator.session_events import _handle_client_event
from gpsl.replica.messages.gateway_messages import FromClient
from gpsl.transport.tls import Identity
from tests.replica.gateway.test_gateway import (  # noqa: F401
    BEGIN_ATTEMPT,
    EXPIRES_AT,
    RecordingChannel,
    build_join,
    connect_client,
    events,
    gateway,
)

TIMEOUT_S = 30


def find_timeout_s(duration_s, problem_times=(), reply_times=(), problem=None):
    """Return when a client times out that reports a load of `duration_s` every 20 s."""
    leader, timers = Mock(), ClientTimers(0)
    leader.run.settings.cluster.departure_timeout_s = TIMEOUT_S
    leader.membership.timers, leader.membership.problems = timers, {}
    leader.arbiter.exclude_process.return_value = False
    for now in (tick / 4 for tick in range(4000)):
        timers.advance_time(now, {0}, TIMEOUT_S)
        if timers.find_timeouts([0], TIMEOUT_S):
            return now
        if now and now % 20 == 0:
            _handle_client_event(leader, 0, wire.DatasetLoaded(duration_s))
        if now in problem_times:
            leader.membership.problems[0] = "TaskError"
            _handle_client_event(leader, 0, problem or wire.Problem("TaskError"))
        if now in reply_times:
            timers.record_progress(0)
    return None


def test_consecutive_loads_postpone_the_timeout_up_to_a_limit():
    assert find_timeout_s(20) == (MAX_LOAD_TIMEOUTS + 1) * TIMEOUT_S


def test_reply_resets_the_limit():
    assert find_timeout_s(20, reply_times=range(100, 1000, 100)) is None


def test_fast_load_postpones_the_timeout_only_by_its_duration():
    assert find_timeout_s(0.25) == TIMEOUT_S + 0.25


def test_loads_that_end_in_another_problem_do_not_postpone_the_timeout():
    assert find_timeout_s(20, problem_times=range(0, 1000, 20)) == TIMEOUT_S


def test_loads_that_end_in_a_changed_sample_list_do_not_postpone_the_timeout():
    leave = wire.Leave("sample_list_changed")
    assert find_timeout_s(20, problem_times=range(0, 1000, 20), problem=leave) == TIMEOUT_S


@pytest.mark.parametrize("problem_time", [0, 50])
def test_loads_beside_a_single_problem_postpone_the_timeout(problem_time):
    assert find_timeout_s(20, problem_times=[problem_time]) == (MAX_LOAD_TIMEOUTS + 1) * TIMEOUT_S


@pytest.mark.parametrize("has_new_attempt", [False, True])
def test_report_of_a_slow_load_reaches_the_leader(gateway, events, has_new_attempt):  # noqa: F811
    connect_client(gateway, build_join())
    peer = gateway._sessions[0]
    for _ in range(wire.SILENT_HEARTBEAT_LIMIT):
        gateway.handle_heartbeat_timer()
    if has_new_attempt:
        gateway.handle_command(BEGIN_ATTEMPT)
        assert peer.channel.state == "aborted"
        identity = Identity("client", "0", 1)
        peer = gateway.add_peer(identity, b"certificate", EXPIRES_AT, RecordingChannel())
        gateway.handle_peer_message(peer, wire.HELLO)  # As `LoadReporter` does, without a `Join`.
        assert any(isinstance(message, wire.Announcement) for message in peer.channel.messages)
    assert peer.channel.state == "open"
    gateway.handle_peer_message(peer, wire.DatasetLoaded(40))
    assert events[-1] == FromClient(0, wire.DatasetLoaded(40))
