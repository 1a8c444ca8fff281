"""Which command the status names for a wait, and what `gpsl run accept-loss` then drops."""

from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.sample_reports import SampleReports
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.operator.operations import _accept_loss
from gpsl.replica.coordinator.operator.remedies import (
    MIN_CONNECTED_WAIT_S,
    MIN_WAIT_S,
    NO_REMEDY,
    find_remedy,
)


class Leader:
    """Client 0 has a session, and client 1 has never had one."""

    def __init__(self, **run_fields):
        self.now = 0.0
        self.environment = Mock(get_time=lambda: self.now)
        self.run = MagicMock(
            **{"is_stopped": False, "is_finished": False, "sealed_windows": []} | run_fields,
            accepted_unreadable_counts={},
        )
        self.run.settings.cluster.departure_timeout_s = 86_400.0
        self.membership = Mock(problems={})
        self.opener = self.changes = Mock()
        self.sessions = Sessions(self.environment, Mock())
        self.sessions.open_session(0, 0)
        self.reports = SampleReports(self.run, self.membership, Mock(), Mock())
        self.now = 1000.0

    def report_burst(self, window_index, start, stop):
        """Return whether those samples of client 0 may be dropped."""
        window = Mock(spec_set=["spec", "state"])
        window.spec = SimpleNamespace(window=window_index)
        burst = wire.RowFailure(0, "OSError", stop - start, burst_ranges=[(start, stop)])
        return self.reports.classify_burst(window, 0, burst, self.now)


@pytest.mark.parametrize(
    ("run_fields", "client", "waiting_s", "command"),
    [
        ({}, 1, MIN_WAIT_S - 1, ""),
        ({}, 1, MIN_WAIT_S, "gpsl run accept-loss"),
        ({"sealed_windows": [0]}, 1, MIN_WAIT_S, "gpsl clients drop"),
        ({"is_finished": True}, 1, MIN_WAIT_S, "gpsl run stop"),
        ({"is_finished": True, "is_stopped": True}, 1, MIN_WAIT_S, ""),
        ({}, 0, MIN_CONNECTED_WAIT_S - 1, ""),
        ({}, 0, MIN_CONNECTED_WAIT_S, "gpsl clients drop"),
        ({"is_finished": True}, 0, MIN_CONNECTED_WAIT_S - 1, ""),
        ({"is_finished": True}, 0, MIN_CONNECTED_WAIT_S, "gpsl run stop"),
    ],
)
def test_remedy_depends_on_the_run_and_on_the_awaited_client(run_fields, client, waiting_s, command):
    remedy = find_remedy(Leader(**run_fields), {client}, waiting_s)
    assert remedy.text == (command and f"`{command}` ends the wait")
    assert (remedy.loss is not None) == (command == "gpsl run accept-loss")


def test_accept_loss_spares_a_client_that_has_just_lost_its_session():
    leader = Leader()
    leader.sessions.close_session(0, 0)
    leader.now += MIN_WAIT_S - 1
    assert find_remedy(leader, {0, 1}, 500.0).loss.absent_clients == [1]
    leader.now += 1
    assert find_remedy(leader, {0, 1}, 500.0).loss.absent_clients == [0, 1]


@pytest.mark.parametrize("later_range", [(200, 210), (100, 1000)])
@pytest.mark.parametrize("window_index", [0, 1])
def test_accept_loss_covers_only_the_burst_that_the_status_has_shown(window_index, later_range):
    leader = Leader()
    assert not leader.report_burst(0, 100, 120) and find_remedy(leader, {0}, 500.0) == NO_REMEDY
    leader.now += MIN_WAIT_S
    loss = find_remedy(leader, {0}, 500.0).loss
    assert loss.retried_sample_counts == {0: 20} and not loss.unreadable_clients
    proposer = Mock(proposed=Mock(run=leader.run, get_client_indices=lambda: {"a": 0}))
    _accept_loss(api.AcceptLoss(api.GuardedLoss(retried_sample_counts={"a": 20})), "", proposer, leader)
    assert not proposer.propose.called and find_remedy(leader, {0}, 500.0) == NO_REMEDY
    assert leader.report_burst(window_index, 100, 120)
    assert not leader.report_burst(window_index, *later_range)


@pytest.mark.parametrize(("accepted_count", "is_dropped"), [(1000, False), (20, True)])
def test_burst_is_retried_unless_its_measured_count_is_accepted(accepted_count, is_dropped):
    leader = Leader(max_sample_counts={0: 1000})
    leader.run.accepted_unreadable_counts[0] = accepted_count
    assert leader.report_burst(0, 100, 120) is is_dropped
