"""Two processes with one bundle at different gateways."""

from unittest.mock import Mock

import pytest

from gpsl.protocol.process_ids import create_process_id
from gpsl.replica.coordinator.membership.session_arbiter import SessionArbiter
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.messages.gateway_messages import CloseSession

CLIENT, FIRST_PROCESS, SECOND_PROCESS = 7, 100, 200


class Leader:
    def __init__(self):
        self.now, self.commands = 0.0, []
        self.sessions = Sessions(self, Mock())
        self.arbiter = SessionArbiter(self.sessions, lambda: self.now, get_timeout_s=lambda: 300)

    def get_time(self):
        return self.now

    def send_to_gateway(self, gateway, command):
        self.commands.append((gateway, command))


@pytest.fixture
def leader():
    leader = Leader()
    assert leader.arbiter.admit_session(CLIENT, 0, FIRST_PROCESS)
    return leader


def test_second_process_is_refused_until_the_first_session_closes(leader):
    assert not leader.arbiter.admit_session(CLIENT, 1, SECOND_PROCESS)
    assert (1, CloseSession(CLIENT, is_refused=True)) in leader.commands
    assert (leader.sessions.get_gateway(CLIENT), leader.arbiter.get_conflicting_clients()) == (0, [CLIENT])
    leader.sessions.close_session(CLIENT, 0)
    assert leader.arbiter.admit_session(CLIENT, 1, SECOND_PROCESS)
    assert leader.arbiter.get_conflicting_clients() == []


def test_reconnection_replaces_its_own_session(leader):
    assert leader.arbiter.admit_session(CLIENT, 1, FIRST_PROCESS)
    assert not leader.arbiter.exclude_process(CLIENT)


def test_process_with_other_data_gives_way_to_the_refused_one(leader):
    leader.arbiter.admit_session(CLIENT, 1, SECOND_PROCESS)
    assert leader.arbiter.exclude_process(CLIENT)
    assert not leader.arbiter.admit_session(CLIENT, 0, FIRST_PROCESS)
    assert leader.arbiter.admit_session(CLIENT, 1, SECOND_PROCESS)


def test_sample_is_unreadable_only_if_both_processes_have_failed_to_read_it(leader):
    assert leader.arbiter.confirm_unreadable_samples(CLIENT, ["a"])
    leader.arbiter.admit_session(CLIENT, 1, SECOND_PROCESS)
    assert not leader.arbiter.confirm_unreadable_samples(CLIENT, ["b"])
    assert leader.arbiter.admit_session(CLIENT, 1, SECOND_PROCESS)
    assert not leader.arbiter.admit_session(CLIENT, 0, FIRST_PROCESS)
    assert not leader.arbiter.confirm_unreadable_samples(CLIENT, ["b", "c"])
    assert leader.arbiter.admit_session(CLIENT, 0, FIRST_PROCESS)
    assert leader.arbiter.confirm_unreadable_samples(CLIENT, ["b"])


def test_second_process_drops_no_sample_until_the_first_has_been_gone_for_the_timeout(leader):
    leader.arbiter.admit_session(CLIENT, 1, SECOND_PROCESS)
    leader.sessions.close_session(CLIENT, 0)
    leader.arbiter.admit_session(CLIENT, 1, SECOND_PROCESS)
    leader.now = 299
    assert not leader.arbiter.confirm_unreadable_samples(CLIENT, ["a"])
    leader.now = 301
    assert leader.arbiter.confirm_unreadable_samples(CLIENT, ["a"])


@pytest.mark.parametrize(("refusal_age_s", "has_conflict"), [(1.0, True), (301.0, False), (None, False)])
def test_new_leader_learns_of_the_first_process_from_the_refused_one(refusal_age_s, has_conflict):
    arbiter = Leader().arbiter
    assert arbiter.admit_session(CLIENT, 0, SECOND_PROCESS, refusal_age_s)
    assert arbiter.get_conflicting_clients() == [CLIENT] * has_conflict
    assert arbiter.confirm_unreadable_samples(CLIENT, ["a"]) != has_conflict
    assert arbiter.admit_session(CLIENT, 1, FIRST_PROCESS) == has_conflict


def test_restart_on_the_same_state_directory_is_no_second_process():
    arbiter = Leader().arbiter
    assert arbiter.admit_session(CLIENT, 0, create_process_id(b"directory"))
    assert arbiter.admit_session(CLIENT, 1, create_process_id(b"directory"))
    assert arbiter.confirm_unreadable_samples(CLIENT, ["sample"])
    assert not arbiter.admit_session(CLIENT, 0, create_process_id(b"its copy"))
