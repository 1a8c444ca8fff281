"""The horizon of a continuation in mid-epoch equals the steps that the run then takes."""

import functools

import pytest
from msgspec.structs import replace

from gpsl.ledger.commands import Allocation, DepartClients, Departure, OpenEpoch, PauseRun
from gpsl.protocol.operator_messages import ContinueRun
from gpsl.replica.coordinator.membership.readmission import plan_reselecting_return
from gpsl.replica.coordinator.operator.continuation import plan_continuation
from gpsl.settings import PipelineSettings, WindowSchedule
from tests.audit import recorded_run
from tests.audit.recorded_run import RecordedRun


@pytest.mark.parametrize(("reason", "total_steps"), [("operator", 300), ("revoked", 300), ("announced", 300)])
def test_horizon_omits_only_the_clients_that_stay_absent(reason, total_steps):
    run = RecordedRun([800, 400], 8)
    departure = Departure(1, reason, 0, 400, may_return=reason == "announced")
    run.change_membership(DepartClients([departure]))
    run.commit_windows(1).append(PauseRun(0))
    assert plan_continuation(run.state, ContinueRun(b"id", 3, None, None)).total_steps == total_steps


@pytest.mark.parametrize("is_revoked", [False, True])
def test_horizon_omits_a_client_that_has_left_the_finished_run(is_revoked):
    run = RecordedRun([400, 400], batch_size=8, epochs=3, max_steps=4).commit_windows()
    run.state.leaving_clients = set() if is_revoked else {1}
    command = plan_continuation(run.state, ContinueRun(b"id", None, 1000, None), [1] if is_revoked else [])
    assert command.total_steps == -(-(3 * 400 + run.state.epoch.sampler.used_counts[1]) // 8)


def test_horizon_uses_the_counts_of_a_pending_opening():
    run = RecordedRun([400, 20], batch_size=8, epochs=2)
    run.change_membership(DepartClients([Departure(1, "announced", 0, 20, may_return=True)]))
    run.append(PauseRun(0))
    run.state.pending_epoch = OpenEpoch(1, [Allocation(1, count, bytes(32)) for count in (400, 1200)], b"")
    assert plan_continuation(run.state, ContinueRun(b"id", 3)).total_steps == (400 + 2 * 1600) // 8


@pytest.mark.parametrize("awaits_verdict", [False, True])
def test_entering_client_discards_the_windows_without_a_backward_phase_of_a_passed_trial(
    tmp_path, monkeypatch, awaits_verdict
):
    monkeypatch.setattr(recorded_run, "PipelineSettings", functools.partial(PipelineSettings, trial=True))
    run = RecordedRun([800, 400], 8, pipeline_depth=4)
    run.schedules = {
        0: WindowSchedule(4, 4, trains_client=False, awaits_verdict=awaits_verdict),
        5: WindowSchedule(4, 4),
    }
    run.commit_windows(5).depart_client(1)
    run.change_membership(replace(plan_reselecting_return(run.state, 1, run.append_block), total_steps=150))
    assert len(run.state.planned_windows) == (4 if awaits_verdict else 1)
    assert run.commit_windows().audit(tmp_path).passed
