"""The rows of a client with `allows_row_storage = false` reach only the leader's memory."""

from collections import Counter
from dataclasses import replace
from random import Random

import pytest

from gpsl.ledger import commands
from gpsl.replica.coordinator.prefetch.store import RowStore
from tests.simulations.cluster import prefetch
from tests.simulations.cluster.row_files import SimulatedFiles
from tests.simulations.cluster.row_store import build_store_scenario, use_small_frozen_store
from tests.simulations.cluster.run_checker import require
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_frozen_runs import use_frozen_client_half  # noqa: F401
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_offline_clients import SHIFT_S, run_timetable, select_commands
from tests.simulations.cluster.test_row_store import assert_complete_run, list_replicas, run_with_action
from tests.simulations.consensus.checker import SafetyViolation


@pytest.fixture
def forbid_storage(monkeypatch):
    """Return a function that gives one client that policy, and checks every later write of its rows."""
    write_range = SimulatedFiles.write_range

    def forbid_client_storage(simulation, client):
        def check_write(files, address, *arguments):
            for replica in list_replicas(simulation):
                streams = replica.coordinator.store.streams
                if any(key.client == client and s.file.address == address for key, s in streams.items()):
                    require(files is not replica.row_disk, f"rows of client {client} reach a disk")
                    simulation.coverage["writes of memory-only rows"] += files is replica.row_memory
                elif files is replica.row_disk:
                    simulation.coverage["writes to a disk"] += 1
            write_range(files, address, *arguments)

        simulation.clients[client].allows_row_storage = False
        monkeypatch.setattr(SimulatedFiles, "write_range", check_write)

    return forbid_client_storage


def run_with_policy_changes(seed, forbid_storage):
    """Client 0 always forbids storage. The others change their policies, among all other faults."""

    class PolicyInjector(prefetch.StoreFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            forbid_storage(simulation, 0)
            self._client_faults += [self._change_policy] * 6

        def _change_policy(self, client, duration):
            client.allows_row_storage ^= client.index != 0
            self._switch_off(client, duration)

    random = Random(f"policy {seed}")
    scenario = build_store_scenario(seed, random.choice([700, 10**6]), epochs=random.randint(1, 2))
    with use_small_frozen_store(random.choice([0, 600, 10**6])):
        simulation = run_scenario(seed, replace(scenario, is_paced=seed % 3 == 0), PolicyInjector)
        prefetch.check_stores_are_empty(simulation)
    return simulation


def test_rows_stay_off_every_disk_under_random_faults(forbid_storage):
    coverage = sum((run_with_policy_changes(seed, forbid_storage).coverage for seed in range(8)), Counter())
    events = "writes of memory-only rows", "writes to a disk", "faults: change_policy"
    assert [event for event in events if not coverage[event]] == []


def test_store_that_ignores_the_policy_is_detected(forbid_storage, monkeypatch):
    monkeypatch.setattr(RowStore, "allows_disk", lambda store, client: True)
    monkeypatch.setattr("gpsl.ledger.state.ClusterState.allows_row_storage", lambda state, client: True)
    with pytest.raises(SafetyViolation, match="reach a disk"):
        run_with_policy_changes(0, forbid_storage)


@pytest.mark.parametrize("client", [0, 1])
def test_client_uploads_into_the_memory_and_needs_no_second_shift(forbid_storage, client):
    shifts = [[(index * SHIFT_S, (index + 1) * SHIFT_S)] for index in range(3)]
    simulation, records = run_timetable(shifts, lambda s: forbid_storage(s, client), epochs=3)
    assert records[-1].time < 3 * SHIFT_S and simulation.coverage["runs compared with iterate_batches"]
    assert [result.missing_clients for result in select_commands(records, commands.RecordEvaluation)] == [[]]


def test_stricter_policy_deletes_the_stored_rows_on_every_replica():
    clients_on_disk, leader_clients, follower_clients = set(), set(), set()

    def change_policy(simulation):
        def record_clients():
            for replica, client, address in files:
                clients_on_disk.update([client] * (address in replica.row_disk.files))
            for replica in list_replicas(simulation):
                clients = leader_clients if replica.coordinator.leadership.proposer else follower_clients
                clients.update(key.client for key, s in replica.coordinator.store.streams.items() if s.stored)

        files = [
            (replica, key.client, stream.file.address)
            for replica in list_replicas(simulation)
            for key, stream in replica.coordinator.store.streams.items()
        ]
        client = simulation.clients[1]
        client.allows_row_storage = False
        client.kill(resets_connections=True)
        client.start()
        simulation.cluster.scheduler.schedule(3.0, record_clients)

    assert_complete_run(run_with_action(0, change_policy))
    assert clients_on_disk == follower_clients == {0, 2, 3} and 1 in leader_clients
