"""A client that restarts with a new key during a backward phase changes no result."""

import pytest

from gpsl.coordinator.sessions import Sessions
from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.cluster_simulation.simulation import run_scenario
from tests.cluster_simulation.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.deterministic.checker import SafetyViolation


class RenewalInjector:
    """Every client has spare certificates. After every fourth commit, one restarts with its next."""

    def __init__(self, simulation):
        self._simulation, self._cluster = simulation, simulation.cluster

    def handle_proposal(self, payload):
        command = commands.decode_record(payload).command
        if isinstance(command, commands.InitializeRun):
            spares = [(client.name, serial) for client in self._simulation.clients for serial in range(2, 20)]
            self._simulation.operator.submit_request(api.RegisterClients(spares))
        elif isinstance(command, commands.CommitWindow) and command.window % 4 == 3:
            client = self._cluster.random.choice(self._simulation.clients)
            self._cluster.scheduler.schedule(self._cluster.random.random(), self._renew_certificate, client)

    def heal(self):
        pass

    def _renew_certificate(self, client):
        client.certificate = client.name, client.certificate[1] + 1
        client.kill(resets_connections=True)
        client.start()


def run_with_renewals():
    for seed in range(2):
        run_scenario(seed, SCENARIO, RenewalInjector)


def test_renewals_change_no_result():
    run_with_renewals()


def test_masks_of_a_replaced_key_are_detected(monkeypatch):
    record_certificate = Sessions.record_certificate
    monkeypatch.setattr(
        Sessions, "record_certificate", lambda *arguments: record_certificate(*arguments) and False
    )
    with pytest.raises(SafetyViolation, match="do not add up"):
        run_with_renewals()
