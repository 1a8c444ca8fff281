"""The windows that release 0.3.0 may have summed are sealed after an upgrade."""

from unittest.mock import MagicMock, Mock

import pytest
from msgspec.structs import replace

from gpsl.client.connection.protocol import ClientProtocol
from gpsl.client.daemon import _describe_unconfirmed_leave
from gpsl.ledger.commands import (
    UNKNOWN_ATTEMPT,
    Build,
    ContinueRun,
    PauseRun,
    RestoreBackward,
    SealWindow,
    SkipBackward,
)
from gpsl.ledger.transitions import apply_run_command
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.replica.coordinator.membership.timeouts import ClientTimers
from gpsl.replica.coordinator.operator.operations import propose_change
from gpsl.replica.coordinator.step.inherited_seals import seal_inherited_windows
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.replica.coordinator.step.seals import Seals, plan_discard
from tests.audit.recorded_run import RecordedRun
from tests.replica.coordinator.test_operator_requests import Replica
from tests.replica.coordinator.test_pipeline import Leader


def upgrade_run(run, release="0.3.0"):
    run.build = Build(release, "", "", True, "cpu")
    proposer = Mock(proposed=Mock(run=run), propose=lambda command: apply_run_command(run, command, b""))
    seal_inherited_windows(proposer)
    return Seals(run, proposer, Mock())


def upgrade_recorded_run(run):
    run.state.build = Build("0.3.0", "", "", True, "cpu")
    proposer = Mock(proposed=run.cluster, propose=lambda command, operator="": run.append(command))
    seal_inherited_windows(proposer)
    return proposer


def send_request(proposer, request, run_leader=None):
    """Return the refusal, if any."""
    errors = []
    propose_change(request, "operator", proposer, run_leader, errors.append)
    return errors[0]


@pytest.mark.parametrize(("release", "sealed_count"), [("0.3.0", 4), ("0.4.0", 0)])
@pytest.mark.parametrize("is_paused", [False, True])
def test_opened_windows_stay_sealed(release, sealed_count, is_paused):
    run = Leader(depth=4).run
    apply_run_command(run, PauseRun(0 if is_paused else None), b"")
    seals = upgrade_run(run, release)
    assert not seals.has_stale_seal(None)
    assert seals.unseal_windows(None) and len(run.sealed_windows) == sealed_count
    assert run.matches_seal(SealWindow(0, 7, 1, b"inputs", b"gradients"))


@pytest.mark.parametrize(
    ("added_epochs", "added_steps", "factor", "step_count", "is_match"),
    [
        (0, 0, 1.0, 1, True),
        (1, 0, 1.0, 1, False),
        (0, 40, 1.0, 1, False),
        (0, 0, 0.1, 1, False),
        (0, 0, 1.0, 2, False),
    ],
)
def test_continuation_keeps_a_window_only_with_the_same_settings_and_length(
    added_epochs, added_steps, factor, step_count, is_match
):
    """A Task without a scheduler can derive its rate from `training_settings.epochs`."""
    run = Leader(depth=4).run
    upgrade_run(run)
    epochs, total_steps = run.settings.training.epochs + added_epochs, run.total_steps + added_steps
    apply_run_command(run, ContinueRun(b"id", epochs, None, total_steps, factor, False), b"")
    assert run.matches_seal(SealWindow(0, 7, step_count, b"inputs", b"gradients")) == is_match


@pytest.mark.parametrize("change", [api.ContinueRun(b"id", 2), api.DropClients(["clinic-1"])])
def test_change_is_refused_until_the_inherited_windows_have_committed(change):
    run = RecordedRun([400, 400], batch_size=8).commit_windows(2)
    run.append(PauseRun(8))
    proposer = upgrade_recorded_run(run)
    entry_count = len(run.entries)
    assert "resume --pause-at 16" in str(send_request(proposer, change)) and len(run.entries) == entry_count
    send_request(proposer, api.PauseRun(16))
    run.commit_windows(2)
    assert send_request(proposer, change) is None and not run.state.discarded_sample_count


def test_continuation_with_another_factor_is_not_refused():
    run = RecordedRun([400, 400], batch_size=8).commit_windows(2)
    run.append(PauseRun(8, "diverged"))
    assert send_request(upgrade_recorded_run(run), api.ContinueRun(b"id", 2, None, 0.1)) is None
    assert not run.state.matches_seal(SealWindow(2, 7, 4, b"inputs", b"gradients"))


def test_windows_after_a_scheduled_pause_are_not_sealed():
    run = RecordedRun([400, 400], batch_size=8)
    run.append(PauseRun(20))
    upgrade_recorded_run(run.commit_windows(5))
    assert run.state.is_paused and not run.state.sealed_windows


@pytest.mark.parametrize("change", [api.RevokeClient("clinic-1"), api.DropClients(["clinic-1"])])
def test_exclusion_of_an_absent_client_discards_the_inherited_windows(change):
    run = RecordedRun([400] * 3, batch_size=8).commit_windows(2)
    proposer, leader = upgrade_recorded_run(run), MagicMock(pipeline=None)
    leader.changes = RowChanges(run.state, proposer, leader, lambda: 0.0)
    if isinstance(change, api.DropClients):
        leader.changes.seals.guarded_loss = leader.changes.seals.build_loss("it is absent")
    assert send_request(proposer, change, leader) is None
    assert run.state.departures[1].dropped_samples and run.state.discarded_sample_count == 64


@pytest.mark.parametrize("has_run_leader", [False, True])
def test_revocation_applies_at_once_and_discards_the_inherited_windows(has_run_leader):
    run = RecordedRun([400] * 3, batch_size=8).commit_windows(2)
    proposer, leader = upgrade_recorded_run(run), MagicMock(pipeline=None)
    leader.changes = RowChanges(run.state, proposer, leader, lambda: 0.0)
    assert send_request(proposer, api.RevokeClient("clinic-1"), leader if has_run_leader else None) is None
    assert run.state.departures[1].reason == "revoked" and not run.cluster.clients[1].serials
    assert run.state.discarded_sample_count == 64 and not run.state.sealed_windows


@pytest.mark.parametrize(("max_steps", "is_repeatable"), [(12, False), (16, False), (17, True)])
def test_refusal_advises_a_stop_unless_max_steps_exceeds_the_inherited_windows(max_steps, is_repeatable):
    run = RecordedRun([400, 400], batch_size=8).commit_windows(2)
    run.append(PauseRun(8))
    message = str(send_request(upgrade_recorded_run(run), api.ContinueRun(b"id", None, max_steps)))
    assert "--pause-at 16" in message and ("`gpsl run stop`" in message) != is_repeatable


def test_window_that_the_schedule_planned_without_a_backward_phase_keeps_its_samples():
    run = RecordedRun([400, 400], batch_size=8)
    run.schedules = {0: replace(run.state.schedule, trains_client=False), 1: run.state.schedule}
    upgrade_recorded_run(run.commit_windows(2))
    assert not run.state.has_skipped_windows


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_run_with_skipped_windows_continues_only_if_release_0_4_0_has_restored_them(is_upgraded):
    replica = Replica()
    replica.start_run()
    replica.send_request(api.PauseRun())
    replica.commit_commands(SkipBackward([0]), *[RestoreBackward([0])] * is_upgraded)
    for request in (api.ResumeRun(), api.ContinueRun(b"id")):
        replica.send_request(request)
        assert ("--initial-weights" in replica.state.run.error) != is_upgraded
        assert (replica.coordinator.leadership.run_leader.pipeline is not None) == is_upgraded


def test_window_that_release_0_4_0_has_sealed_with_changed_rows_gets_other_samples(tmp_path):
    run = RecordedRun([400, 400], batch_size=8).commit_windows(2)
    run.append(SkipBackward([2]))
    run.depart_client(1)
    run.append(SealWindow(2, UNKNOWN_ATTEMPT, 4, b"", b"", has_changed_rows=True))
    run.append(RestoreBackward([2]))
    assert not (run.state.has_skipped_windows or run.state.matches_seal(SealWindow(2, 7, 4, b"in", b"out")))
    run.change_membership(plan_discard(run.state, 0))
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and not result.skipped_backward_windows


@pytest.mark.parametrize("pause", [PauseRun(8, "a label is out of range"), PauseRun(16)])
def test_drop_discards_the_inherited_windows_after_an_error_or_the_named_resumption(pause):
    run = RecordedRun([400] * 3, batch_size=8).commit_windows(2)
    proposer, leader = upgrade_recorded_run(run), MagicMock(pipeline=None)
    leader.changes = RowChanges(run.state, proposer, leader, lambda: 0.0)
    assert "--pause-at 16" in str(send_request(proposer, api.DropClients(["clinic-1"]), leader))
    run.append(pause)
    assert send_request(proposer, api.DropClients(["clinic-1"]), leader) is None
    assert run.state.departures[1].dropped_samples and run.state.discarded_sample_count == 64
    assert not run.state.sealed_windows


@pytest.mark.parametrize(
    ("metric", "window_count", "sealed_count"),
    [("loss:min", 1, 2), ("loss:min", 2, 1), ("loss:min", 3, 2), (None, 2, 2)],
)
def test_window_after_an_uncommitted_checkpoint_is_not_sealed_with_early_stopping(
    metric, window_count, sealed_count
):
    """After window 2, the checkpoint has committed, and a failover may have lost its evaluation's entry."""
    settings = {"early_stopping_metric": metric} if metric else {}
    run = RecordedRun([400, 400], batch_size=8, checkpoint_interval_steps=12, **settings)
    upgrade_recorded_run(run.commit_windows(window_count))
    assert len(run.state.sealed_windows) == sealed_count


def build_run_before_evaluation():
    run = RecordedRun(
        [400, 400], batch_size=8, checkpoint_interval_steps=12, early_stopping_metric="loss:min"
    )
    proposer = upgrade_recorded_run(run.commit_windows(3))
    assert run.state.awaits_evaluation and run.state.sealed_windows
    return run, proposer


def test_client_that_blocks_the_evaluation_before_inherited_windows_is_named_and_can_be_dropped():
    run, proposer = build_run_before_evaluation()
    leader, timers = MagicMock(pipeline=None), ClientTimers(0.0)
    leader.changes = RowChanges(run.state, proposer, leader, lambda: 0.0)
    seals, timeout_s = leader.changes.seals, run.state.settings.cluster.departure_timeout_s
    for now in range(2 * int(timeout_s)):
        timers.advance_time(now, {1}, timeout_s)
        seals.update_guarded_loss(None, timers, {1})
        assert now > timeout_s or seals.guarded_loss is None
    assert "no answer from 'clinic-1'" in seals.guarded_loss.reason
    assert send_request(proposer, api.DropClients(["clinic-1"]), leader) is None
    assert 1 in run.state.departures and not run.state.sealed_windows


def test_longer_run_after_an_early_stop_is_refused_until_the_inherited_windows_have_committed():
    run, proposer = build_run_before_evaluation()
    run.state.early_stopping = MagicMock(is_triggered=True)
    assert run.state.is_finished
    assert "`gpsl run continue` without options" in str(send_request(proposer, api.ContinueRun(b"1", 2)))
    assert send_request(proposer, api.ContinueRun(b"2")) is None
    assert run.state.matches_seal(SealWindow(3, 7, 4, b"inputs", b"gradients"))


def test_client_that_leaves_a_paused_run_is_told_which_steps_must_commit():
    run = RecordedRun([400, 400], batch_size=8).commit_windows(2)
    run.append(PauseRun(8))
    proposer, leader = upgrade_recorded_run(run), MagicMock(pipeline=None)
    changes = RowChanges(run.state, proposer, leader, lambda: 0.0)
    client = ClientProtocol("clinic-1", Mock(), Mock())
    client.leader, client._worker = 0, Mock()
    leader.sessions.send_request = lambda _, message: client.handle_message(0, message)
    Membership(run.state, proposer, leader.sessions, changes, 0.0).handle_leave(1, wire.Leave("announced"))
    assert run.state.is_present(1) and not run.state.discarded_sample_count
    assert "`gpsl run resume --pause-at 16`" in _describe_unconfirmed_leave(client)
