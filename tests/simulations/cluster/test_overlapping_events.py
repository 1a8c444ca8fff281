"""Two events in close succession, of which the second must not use the leader's state from the first."""

from dataclasses import replace

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401

TIMEOUT_S = 6.0
SETTINGS = RunSettings(
    TrainingSettings(batch_size=8, epochs=2, seed=2, window_steps=1, pipeline_depth=1),
    ClusterSettings(departure_timeout_s=TIMEOUT_S, max_drop_fraction=1),
)


class ScriptedInjector(ClusterFaultInjector):
    def __init__(self, simulation):
        super().__init__(simulation)
        self._is_active = False


class LateReturnInjector(ScriptedInjector):
    """Client 1 returns during the epoch's last window, which finishes before the return commits."""

    def handle_proposal(self, payload):
        other_client, client = self._simulation.clients
        match commands.decode_record(payload).command:
            case commands.OpenEpoch(epoch=0):
                self._scheduler.schedule(0.0, self._announce_departure, client, 1.0)
                self._stall_client(other_client, 2.0)
            case commands.ReadmitClient():
                self._cluster.get_leader().process.application.consensus_outputs.hold_for(2.0)


class OutlierThenOutageInjector(ScriptedInjector):
    """Client 0 has large inputs for two timeouts, and then a storage outage of half a timeout."""

    def handle_proposal(self, payload):
        client = self._simulation.clients[0]
        match commands.decode_record(payload).command:
            case commands.OpenEpoch(epoch=0):
                self._scale_inputs(client, 0.0)
                request = api.AcceptInputs([client.name])
                self._scheduler.schedule(2 * TIMEOUT_S, self._simulation.operator.submit_request, request)
            case commands.AcceptInputs():
                self._interrupt_storage(client, TIMEOUT_S / 2)


def test_boundary_step_includes_a_client_that_returns_in_the_last_window():
    scenario = replace(
        SCENARIO, sample_counts=[12, 2], initial_client_count=2, runs=[SETTINGS], max_return_fraction=100.0
    )
    simulation = run_scenario(1, scenario, LateReturnInjector)
    assert simulation.coverage["returns that keep the planned windows"] == 1
    assert sum(sample.epoch == 0 for sample in simulation.history.run.used_samples) == 14


def test_time_with_large_inputs_does_not_count_toward_a_storage_outage(monkeypatch):
    monkeypatch.setattr(Simulation, "_handle_status", lambda *_: None)  # It would accept the inputs at once.
    scenario = replace(SCENARIO, sample_counts=[12, 12], initial_client_count=2, runs=[SETTINGS])
    simulation = run_scenario(1, scenario, OutlierThenOutageInjector)
    assert simulation.clients[0].has_had_outage
    assert simulation.history.run.dropped_count == 0
