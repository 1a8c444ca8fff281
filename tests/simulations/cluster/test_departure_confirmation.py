"""A client's announced departure needs a ledger entry."""

from dataclasses import replace

import pytest

from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.consensus.checker import SafetyViolation

SHORT_SCENARIO = replace(
    SCENARIO,
    sample_counts=[4] * 4,
    runs=[RunSettings(TrainingSettings(batch_size=4, automatic_schedule=True))],
)


class ContinuationInjector(ClusterFaultInjector):
    def __init__(self, simulation):
        super().__init__(simulation)
        self._is_active = False

    def clear_faults(self):
        self._simulation.operator.submit_request(api.ContinueRun(b"0", epochs=2))
        self._cluster.wait_until(lambda: self._simulation.history.run.continuation_count)


def test_continuation_may_commit_while_a_confirmation_is_in_transit(monkeypatch):
    class DelayedConfirmationInjector(ContinuationInjector):
        def clear_faults(self):
            client, replica = self._simulation.clients[0], self._cluster.get_leader().process.application
            sessions, delayed_requests = replica.coordinator.leadership.run_leader.sessions, []
            with monkeypatch.context() as patch:
                patch.setattr(sessions, "send_request", lambda *request: delayed_requests.append(request))
                self._announce_departure(client, 2.0)
                self._cluster.wait_until(lambda: delayed_requests)
            assert delayed_requests == [(0, wire.Departed("announced"))]
            gateway = replica.gateways[sessions.get_gateway(0)]
            gateway.commands.hold_for(30.0)
            sessions.send_request(*delayed_requests[0])
            super().clear_faults()
            assert gateway.commands.is_held()
            assert self._scheduler.run_until(lambda: client.process is None, 31.0, interval=0.25)

    run = run_scenario(1, SHORT_SCENARIO, DelayedConfirmationInjector).history.run
    assert len(run.used_samples) == 32 and run.ever_departed_clients == {0}


def test_confirmation_without_an_entry_is_detected_after_a_continuation(monkeypatch):
    class LateDepartureInjector(ContinuationInjector):
        def handle_proposal(self, payload):
            is_draw = isinstance(commands.decode_record(payload).command, commands.DrawBlock)
            if is_draw and self._simulation.history.run.continuation_count:
                self._scheduler.schedule(0.0, self._announce_departure, self._simulation.clients[0], 2.0)

    def confirm_without_entry(membership, client, _):
        membership._sessions.send_request(client, wire.Departed("announced"))

    monkeypatch.setattr(Membership, "handle_leave", confirm_without_entry)
    with pytest.raises(SafetyViolation, match="the ledger has no departure"):
        run_scenario(1, SHORT_SCENARIO, LateDepartureInjector)


@pytest.mark.parametrize(("absence_s", "used_count"), [(1000.0, 28), (1.0, 32)])
def test_announcement_to_a_finished_run_applies_to_its_continuation(absence_s, used_count):
    class FinishedDepartureInjector(ContinuationInjector):
        def clear_faults(self):
            self._announce_departure(self._simulation.clients[0], absence_s)
            self._scheduler.run_for(30.0)
            super().clear_faults()

    settings = RunSettings(TrainingSettings(batch_size=4), ClusterSettings(departure_timeout_s=24.0))
    simulation = run_scenario(1, replace(SHORT_SCENARIO, runs=[settings]), FinishedDepartureInjector)
    assert len(simulation.history.run.used_samples) == used_count
    assert simulation.coverage["departures: announced"] == (used_count < 32)
