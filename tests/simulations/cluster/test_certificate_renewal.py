"""A client that restarts with a new certificate and masking key during a backward phase changes no result."""

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator import session_events
from gpsl.replica.coordinator.step.window_state import WindowState
from gpsl.replica.messages.gateway_messages import CertificateInUse
from tests.simulations.cluster.replica import CERTIFICATE_EXPIRY
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.consensus.checker import SafetyViolation


class RenewalInjector:
    """Every client has spare certificates. After every fourth commit, one restarts with its next.

    Few of those restarts fall into a backward phase, so one more client restarts while it owes a gradient.
    """

    wipes_disks = True

    def __init__(self, simulation):
        self._simulation, self._cluster = simulation, simulation.cluster

    def handle_proposal(self, payload):
        command = commands.decode_record(payload).command
        if isinstance(command, commands.InitializeRun):
            spares = [(client.name, serial) for client in self._simulation.clients for serial in range(2, 20)]
            self._simulation.operator.submit_request(
                api.RegisterClients(spares), self._interrupt_backward_phase
            )
        elif isinstance(command, commands.CommitWindow) and command.window % 4 == 3:
            client = self._cluster.random.choice(self._simulation.clients)
            self._cluster.scheduler.schedule(self._cluster.random.random(), self._renew_certificate, client)

    def clear_faults(self):
        pass

    def _interrupt_backward_phase(self, _reply=None):
        node = self._cluster.get_leader()
        leader = node and node.process.application.coordinator.leadership.run_leader
        for window in leader.pipeline.windows.values() if leader and leader.pipeline else ():
            if window.state is WindowState.COLLECTING_GRADIENTS and window.missing_clients:
                self._renew_certificate(self._simulation.clients[min(window.missing_clients)])
                return
        self._cluster.scheduler.schedule(0.01, self._interrupt_backward_phase)

    def _renew_certificate(self, client):
        client.certificate = client.name, client.certificate[1] + 1
        client.disk_number += self.wipes_disks
        client.kill(resets_connections=True)
        client.start()


def run_with_renewals():
    for seed in range(2):
        run_scenario(seed, SCENARIO, RenewalInjector)


def test_renewals_change_no_result():
    run_with_renewals()


def test_use_of_a_certificate_revokes_only_the_earlier_ones():
    simulation = run_scenario(0, SCENARIO, RenewalInjector)
    simulation.cluster.scheduler.run_for(30)
    expected = [list(range(client.certificate[1], 20)) for client in simulation.clients]
    assert any(serials[0] > 1 for serials in expected)
    for node in simulation.cluster.members:
        assert [entry.serials for entry in node.process.application.coordinator.state.clients] == expected


def test_new_leader_ignores_the_use_of_a_certificate_before_its_revocation(monkeypatch):
    """A retried registration can add serial 1 again, after the serial that replaced it."""
    monkeypatch.setattr(RenewalInjector, "handle_proposal", lambda *_: None)
    simulation = run_scenario(0, SCENARIO, RenewalInjector)
    cluster, client = simulation.cluster, simulation.clients[0]
    coordinators = [node.process.application.coordinator for node in cluster.members]
    for coordinator in coordinators:
        coordinator.handle_gateway_events(0, [CertificateInUse(0, 1, CERTIFICATE_EXPIRY)])
    client.certificate = client.name, 2
    client.kill(resets_connections=True)
    for serial in (2, 1):
        simulation.operator.submit_request(api.RegisterClients([(client.name, serial)]))
        cluster.scheduler.run_for(10)
        leader = cluster.get_leader().process.application.coordinator
        leader.handle_gateway_events(0, [CertificateInUse(0, 2, CERTIFICATE_EXPIRY)])
    leader_ids = {cluster.get_leader().replica_id}
    cluster.network.partition(leader_ids, {node.replica_id for node in cluster.nodes} - leader_ids)
    cluster.scheduler.run_for(30)
    assert [c.state.clients[0].serials for c in coordinators] == [[2, 1]] * len(coordinators)


def test_renewals_that_keep_the_disk_repeat_no_backward_phase(monkeypatch):
    monkeypatch.setattr(RenewalInjector, "wipes_disks", False)
    monkeypatch.setattr(
        session_events, "_has_masks_in_flight", lambda *_: pytest.fail("a masking key has changed")
    )
    run_with_renewals()


def test_masks_of_a_replaced_key_are_detected(monkeypatch):
    monkeypatch.setattr(session_events, "_has_masks_in_flight", lambda *_: False)
    with pytest.raises(SafetyViolation, match="do not add up"):
        run_with_renewals()
