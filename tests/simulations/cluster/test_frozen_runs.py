"""Runs without a backward phase open their epochs from the inventories in the ledger."""

from dataclasses import replace

import pytest

from gpsl.ledger import commands
from gpsl.replica.coordinator.epoch import recorder
from gpsl.settings import RunSettings, TrainingSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.frozen_runs import freeze_client_half, run_with_store
from tests.simulations.cluster.simulation import run_scenario, run_seed
from tests.simulations.cluster.test_epoch_membership import isolate_leader
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.unreadable_samples import compare_with_undisturbed_run


@pytest.fixture(autouse=True)
def use_frozen_client_half():
    with freeze_client_half():
        yield


@pytest.mark.parametrize("run_with_faults", [run_seed, run_with_store, compare_with_undisturbed_run])
def test_frozen_runs_keep_the_promises_under_faults(run_with_faults):
    for simulation in map(run_with_faults, range(6)):
        assert simulation.coverage["windows without a backward phase"]


def test_client_is_asked_again_if_the_boundary_step_exceeds_its_candidates(monkeypatch):
    monkeypatch.setattr(recorder, "count_boundary_candidates", lambda *_: 1)
    assert sum(compare_with_undisturbed_run(seed).coverage["boundary steps"] for seed in range(6))


def test_run_starts_after_a_failover_although_its_clients_were_never_online_together():
    online_counts = []

    class SequentialInjector(ClusterFaultInjector):
        """Each client stops after its inventory. The leader changes before the next client starts."""

        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active, self._clients = False, simulation.clients
            for client in self._clients[1:]:
                self._scheduler.schedule(0.0, client.kill, True)

        def handle_proposal(self, payload):
            command = commands.decode_record(payload).command
            if isinstance(command, commands.RecordInventory) and not online_counts and command.client < 3:
                self._scheduler.schedule(0.0, self._clients[command.client].kill, True)
                self._scheduler.schedule(1.0, isolate_leader, self)
                self._scheduler.schedule(6.0, self._clients[command.client + 1].start)
            elif isinstance(command, commands.OpenEpoch):
                online_counts.append(sum(client.process is not None for client in self._clients))
                for client in self._clients:
                    self._scheduler.schedule(0.0, client.start)

    settings = RunSettings(TrainingSettings(16, window_steps=1, pipeline_depth=1, max_prefetch_bytes=2**20))
    simulation = run_scenario(1, replace(SCENARIO, runs=[settings]), SequentialInjector)
    assert online_counts == [1] and simulation.coverage["elections"] >= 4
    assert simulation.coverage["runs compared with iterate_batches"]
