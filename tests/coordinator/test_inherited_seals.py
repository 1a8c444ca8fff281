"""The windows that release 0.3.0 may have summed are sealed after an upgrade."""

from unittest.mock import MagicMock, Mock

import pytest

from gpsl.coordinator.inherited_seals import seal_inherited_windows
from gpsl.coordinator.operations import complete_revocations, propose_change
from gpsl.coordinator.row_changes import RowChanges
from gpsl.coordinator.seals import Seals, may_discard_changed_rows, plan_discard
from gpsl.ledger.commands import Build, ContinueRun, PauseRun, SealWindow, SkipBackward
from gpsl.protocol import operator_messages as api
from tests.audit.recorded_run import RecordedRun
from tests.coordinator.test_pipeline import Leader


def upgrade_run(run, release="0.3.0"):
    run.build = Build(release, "", "", True, "cpu")
    proposer = Mock(proposed=Mock(run=run), propose=lambda command: run.apply_command(command, b""))
    seal_inherited_windows(proposer)
    return Seals(run, proposer, Mock())


def upgrade_recorded_run(run):
    run.state.build = Build("0.3.0", "", "", True, "cpu")
    proposer = Mock(proposed=run.cluster, propose=lambda command, operator="": run.append(command))
    seal_inherited_windows(proposer)
    return proposer


@pytest.mark.parametrize(
    ("release", "gradient_window_counts", "sealed_count"),
    [
        ("0.3.0", {0: 1}, 1),
        ("0.3.0", {2: 1}, 2),
        ("0.3.0", {0: 4}, 4),
        ("0.3.0", {0: 0}, 4),
        ("0.3.0", {0: 1, 1: 3}, 3),
        ("0.3.0", {1: 3, 0: 1}, 3),
        ("0.4.0", {0: 4}, 0),
    ],
)
def test_windows_stay_sealed_unless_they_lack_a_gradient(release, gradient_window_counts, sealed_count):
    run = Leader(depth=4, slots=[0, 1, 0, 1, 0, 2, *[0, 1] * 20]).run
    seals = upgrade_run(run, release)
    for client, count in gradient_window_counts.items():
        seals.add_gradient_history(client, count)
    assert seals.unseal_windows() and len(run.sealed_windows) == sealed_count
    assert run.matches_seal(SealWindow(0, 7, 1, b"inputs", b"gradients"))


@pytest.mark.parametrize(
    ("total_steps", "factor", "has_scheduler", "step_count", "is_match"),
    [
        (80, 1.0, False, 1, True),
        (40, 1.0, True, 1, True),
        (80, 1.0, True, 1, False),
        (40, 0.1, False, 1, False),
        (80, 1.0, False, 2, False),
    ],
)
def test_continuation_keeps_a_window_with_the_same_rates_and_length(
    total_steps, factor, has_scheduler, step_count, is_match
):
    run = Leader(depth=4).run
    upgrade_run(run)
    run.apply_command(ContinueRun(b"id", 2, None, total_steps, factor, False, has_scheduler), b"")
    assert run.matches_seal(SealWindow(0, 7, step_count, b"inputs", b"gradients")) == is_match


def test_paused_run_keeps_its_seals_for_later_reports():
    run = Leader(depth=4).run
    run.apply_command(PauseRun(0), b"")
    seals = upgrade_run(run)
    seals.add_gradient_history(0, 1)
    assert len(run.sealed_windows) == 4 and not seals.has_stale_seal(None)
    run.apply_command(PauseRun(None), b"")
    assert seals.has_stale_seal(None)


def test_windows_after_a_scheduled_pause_are_not_sealed():
    run = RecordedRun([400, 400], batch_size=8)
    run.append(PauseRun(20))
    upgrade_recorded_run(run.commit_windows(5))
    assert run.state.is_paused and not run.state.sealed_windows


def test_exclusion_awaits_the_gradient_history_of_another_client():
    run = RecordedRun([400, 400], batch_size=8).commit_windows(2)
    proposer, errors = upgrade_recorded_run(run), []
    for request in (api.DropClients([run.names[1]]), api.RevokeClient(run.names[1])):
        propose_change(request, "operator", proposer, None, errors.append)
    assert "start the other clients" in str(errors[0]) and errors[1] is None
    assert not run.cluster.clients[1].serials and not run.state.departures
    leader = Mock(pipeline=None, sessions={0})
    leader.changes = RowChanges(run.state, proposer, leader, lambda: 0.0)
    leader.changes.seals.add_gradient_history(0, 2)
    complete_revocations(proposer, leader)
    assert run.state.departures[1].reason == "revoked" and not run.state.discarded_sample_count


@pytest.mark.parametrize(("sessions", "has_departed"), [({0}, False), ({0, 2}, True)])
def test_client_without_a_history_ends_the_wait_only_as_the_last_one(sessions, has_departed):
    run = RecordedRun([400] * 3, batch_size=8).commit_windows(2)
    proposer = upgrade_recorded_run(run)
    propose_change(api.RevokeClient(run.names[1]), "operator", proposer, None, Mock())
    leader = Mock(pipeline=None, sessions=MagicMock(__contains__=lambda _, client: client in sessions))
    leader.changes = RowChanges(run.state, proposer, leader, lambda: 0.0)
    leader.changes.seals.add_gradient_history(0, 0)
    complete_revocations(proposer, leader)
    assert bool(run.state.departures) == bool(run.state.discarded_sample_count) == has_departed


@pytest.mark.parametrize("is_from_snapshot", [False, True])
@pytest.mark.parametrize(("sample_count", "is_automatic"), [(4000, True), (400, False)])
def test_skipped_windows_get_their_backward_phase_and_other_samples(
    tmp_path, is_from_snapshot, sample_count, is_automatic
):
    run = RecordedRun([sample_count] * 2, batch_size=8).commit_windows(2)
    run.append(SkipBackward([2, 3]))
    run.depart_client(1)
    if is_from_snapshot:
        run.state.skipped_window_limit = 0
    upgrade_recorded_run(run)
    assert all(window.trains_client for window in run.state.planned_windows)
    assert not run.state.matches_seal(SealWindow(2, 7, 4, b"inputs", b"gradients"))
    assert may_discard_changed_rows(run.state) == is_automatic
    run.change_membership(plan_discard(run.state, 0))
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and not result.skipped_backward_windows


def test_skipped_window_that_no_longer_fills_a_step_is_discarded(tmp_path):
    run = RecordedRun([50, 20], batch_size=8, epochs=2).commit_windows(1)
    run.drop_samples(1, list(range(int(run.state.epoch.schedule.used_counts[1]) + 3, 20)))
    run.append(SkipBackward([1]))
    run.depart_client(0)
    upgrade_recorded_run(run)
    assert run.state.discarded_sample_count == 3 and run.state.planned_windows[0].trains_client
    assert run.commit_windows().audit(tmp_path).passed
