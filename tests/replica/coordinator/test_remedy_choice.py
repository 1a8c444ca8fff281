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
            max_sample_counts={0: 1000},
        )
        self.run.settings.training.batch_size = 10
        self.run.settings.cluster.departure_timeout_s = 86_400.0
        self.membership = Mock(problems={})
        self.opener = self.changes = Mock()
        self.sessions = Sessions(self.environment, Mock())
        self.sessions.open_session(0, 0)
        self.reports = SampleReports(self.run, self.membership, Mock(), Mock())
        self.now = 1000.0

    def report_burst(self, window_index, start, stop, is_scattered=False):
        """Return whether those samples of client 0 may be dropped."""
        window = Mock(spec_set=["spec", "state", "step_count"], step_count=1)
        window.spec = SimpleNamespace(window=window_index, completed_steps=window_index)
        burst = wire.RowFailure(
            0, "OSError", stop - start, burst_ranges=[] if is_scattered else [(start, stop)]
        )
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


@pytest.mark.parametrize("accepted_count", [1000, 20])
def test_burst_is_retried_whatever_count_the_drop_guard_has_accepted(accepted_count):
    leader = Leader()
    leader.run.accepted_unreadable_counts[0] = accepted_count
    assert not leader.report_burst(0, 100, 120)


@pytest.mark.parametrize("is_scattered", [False, True])
@pytest.mark.parametrize(("sample_count", "max_gap_steps"), [(6, 200), (200, 10)])
def test_accepted_burst_is_retried_only_after_its_reports_have_ended(
    sample_count, max_gap_steps, is_scattered
):
    leader, interval_steps = Leader(), max_gap_steps + 1
    assert not leader.report_burst(50, 0, sample_count, is_scattered)
    leader.reports.end_retries(0, sample_count)
    for step in range(50, 50 + 5 * interval_steps, interval_steps):
        assert leader.report_burst(step, 0, sample_count, is_scattered)
    assert not leader.report_burst(step + interval_steps + 1, 0, sample_count, is_scattered)
