"""Which command the status names for a wait, and what `gpsl run accept-loss` then drops."""

from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from gpsl.ledger.commands import Allocation, PositionSet
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership import sample_reports
from gpsl.replica.coordinator.membership.sample_reports import SampleReports
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.operator.operations import _accept_loss
from gpsl.replica.coordinator.operator.remedies import (
    MIN_CONNECTED_WAIT_S,
    MIN_WAIT_S,
    NO_REMEDY,
    find_remedy,
)
from gpsl.replica.messages.gateway_messages import UnreadableResult


class Leader:
    """Client 0 has a session, and client 1 has never had one."""

    def __init__(self, **run_fields):
        self.now = 0.0
        self.environment = Mock(get_time=lambda: self.now)
        self.run = MagicMock(
            **{"is_stopped": False, "is_finished": False, "sealed_windows": []} | run_fields,
            accepted_unreadable_counts={},
            max_sample_counts={0: 1000},
            void_positions={0: []},
            step_count=0,
            has_grouped_commits=False,
            epoch=SimpleNamespace(index=0),
        )
        self.run.settings.cluster.departure_timeout_s = 86_400.0
        self.membership = Mock(problems={})
        self.opener = self.changes = Mock()
        self.sessions = Sessions(self.environment, Mock())
        self.sessions.open_session(0, 0)
        self.reports = SampleReports(self.run, self.membership, Mock(), Mock())
        self.now = 1000.0

    def report_burst(self, window_index, start, stop, is_scattered=False):
        """Return whether those samples of client 0 may be dropped."""
        window = Mock(spec_set=["spec", "state", "last_step"], last_step=window_index + 1)
        window.spec = SimpleNamespace(window=window_index)
        burst = wire.RowFailure(
            0, "OSError", stop - start, burst_ranges=[] if is_scattered else [(start, stop)]
        )
        return self.reports.classify_burst(window, 0, burst, self.now)

    def measure_retry_time(self, *burst):
        """Repeat `report_burst` every 10 s. Return the seconds until the drop, or 600 at most."""
        start_time = self.now
        while self.now - start_time < 600 and not self.report_burst(*burst):
            self.now += 10
        return self.now - start_time

    def end_epoch(self, dropped_count):
        if dropped_count:
            allocation = Allocation(self.run.epoch.index, 1000, b"")
            self.run.void_positions[0].append(PositionSet(allocation, bytes(4 * dropped_count)))
        self.run.epoch.index += 1
        self.reports.discard_attempt()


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


@pytest.mark.parametrize(("accepted_count", "expected_s"), [(0, 600), (19, 600), (20, 20), (1000, 600)])
def test_new_leader_retries_a_burst_within_the_accepted_count_briefly(accepted_count, expected_s):
    leader = Leader()
    leader.run.accepted_unreadable_counts[0] = accepted_count
    assert leader.measure_retry_time(0, 100, 120) == expected_s
    assert leader.report_burst(1, 100, 120) is (expected_s == 20)


@pytest.mark.parametrize("is_scattered", [False, True])
@pytest.mark.parametrize(("dropped_count", "expected_s"), [(30, 0), (15, 0), (14, 20), (1, 20), (0, 20)])
def test_accepted_burst_is_retried_briefly_unless_the_previous_epoch_has_dropped_it(
    dropped_count, expected_s, is_scattered
):
    leader = Leader()
    assert not leader.report_burst(0, 0, 30, is_scattered)
    leader.reports.end_retries(0, 30)
    assert leader.report_burst(500, 0, 30, is_scattered)  # The distance between windows has no effect.
    leader.end_epoch(30)
    leader.end_epoch(dropped_count)
    assert leader.measure_retry_time(501, 0, 30, is_scattered) == expected_s
    assert leader.report_burst(502, 0, 30, is_scattered)
    assert leader.measure_retry_time(503, 500, 530) == 600


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the accepted count identifies no sample")
def test_outage_of_a_minute_within_the_accepted_count_drops_no_sample():
    leader = Leader()
    leader.run.accepted_unreadable_counts[0] = 200
    assert leader.measure_retry_time(0, 600, 700) > 60


def test_short_retry_takes_20_s_with_several_reports_for_each_request():
    leader, outcomes = Leader(), []
    leader.run.accepted_unreadable_counts[0] = 30
    for leader.now in (0.0, 0.1, 10.2, 10.3, 10.4, 20.5):
        outcomes.append(leader.report_burst(0, 100, 130))
    assert outcomes == [False] * 5 + [True]


def test_one_retry_covers_all_ranges_within_the_accepted_count():
    leader = Leader()
    leader.run.accepted_unreadable_counts[0] = 24
    for offset in (0, 1):  # An added sample shifts the ranges of the second epoch.
        starts = range(offset, 400, 100)
        assert [leader.measure_retry_time(start, start, start + 8) for start in starts] == [20, 0, 0, 20]
        leader.end_epoch(24)


@pytest.mark.parametrize(
    ("accepted_count", "report_times", "expected"),
    [
        (8, [0, 10, 20], [False, False, True]),
        (7, [0, 10, 20, 30], [False] * 4),
        (8, [0, 500, 510, 520], [False, False, False, True]),
    ],
)
def test_short_retry_elapses_without_a_window(accepted_count, report_times, expected):
    leader, burst = Leader(), wire.RowFailure(0, "OSError", 8, burst_ranges=[(0, 8)])
    leader.run.accepted_unreadable_counts[0] = accepted_count
    assert [leader.reports.classify_burst(None, 0, burst, now) for now in report_times] == expected


@pytest.mark.parametrize(
    ("burst_drop_count", "is_scattered", "expected_s"), [(0, False, 20), (30, False, 0), (0, True, 0)]
)
def test_isolated_corrupt_samples_excuse_no_range(monkeypatch, burst_drop_count, is_scattered, expected_s):
    monkeypatch.setattr(sample_reports, "check_unreadable_samples", lambda *_: None)
    leader = Leader(pending_epoch=None, is_evaluation_due=lambda _: False, get_unreadable_counts=dict)
    leader.reports._changes.seals.is_exposed.return_value = False
    leader.report_burst(0, 100, 130, is_scattered)
    leader.reports.end_retries(0, 30)
    leader.end_epoch(45)
    for position in range(15):
        pipeline = Mock(**{"get_window.return_value.get_requested_positions.return_value": [position]})
        leader.reports.handle_unreadable_samples(pipeline, UnreadableResult(0, 1, 1, [0], "OSError", 0), 0.0)
    leader.end_epoch(15 + burst_drop_count)
    assert leader.measure_retry_time(2, 100, 130, is_scattered) == expected_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the drops of a client's other bursts count")
def test_ended_burst_is_retried_beside_other_corrupt_samples():
    leader = Leader()
    leader.report_burst(0, 100, 130)
    leader.reports.end_retries(0, 30)
    leader.end_epoch(45)
    leader.end_epoch(15)  # These belong to another burst.
    assert not leader.report_burst(1, 100, 130)
