"""The horizon of a continuation in mid-epoch equals the steps that the run then takes."""

import pytest

from gpsl.coordinator.continuation import plan_continuation
from gpsl.ledger.commands import DepartClients, Departure, PauseRun
from gpsl.protocol.operator_messages import ContinueRun
from tests.audit.recorded_run import RecordedRun


@pytest.mark.parametrize(
    ("reason", "total_steps"), [("operator", 300), ("revoked", 300), ("announced", 300), ("deferral", 450)]
)
def test_horizon_omits_only_the_clients_that_stay_absent(reason, total_steps):
    run = RecordedRun([800, 400], 8)
    if reason == "deferral":
        run.defer_client(1)
    else:
        departure = Departure(1, reason, 0, 400, may_return=reason == "announced")
        run.change_membership(DepartClients([departure]))
    run.commit_windows(1).append(PauseRun(0))
    assert plan_continuation(run.state, ContinueRun(b"id", 3, None, None)).total_steps == total_steps
