import math
from collections import Counter
from dataclasses import replace

import pytest

from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.prefetch.store import RowStore
from tests.simulations.cluster import planted_bugs
from tests.simulations.cluster.row_store import (
    build_store_scenario,
    run_with_store_faults,
    use_small_frozen_store,
)
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.consensus.checker import SafetyViolation

SEED_COUNT = 16
SAMPLE_COUNTS = [400, 200, 120, 80]
STEP_COUNT = sum(SAMPLE_COUNTS) // 4
TIMEOUT_S = 6.0


def test_faults_of_the_store_break_no_promise():
    coverage = sum((run_with_store_faults(seed).coverage for seed in range(SEED_COUNT)), Counter())
    for event in ("damaged fills", "failed disk writes", "copies to a follower", "copies to a leader"):
        assert coverage[f"store: {event}"], event


def test_rows_that_outlast_their_run_are_detected(monkeypatch):
    send_deletions = RowStore.send_deletions

    def send_empty_deletions(store):
        """The gateways still confirm them. Otherwise the blocks stay reserved, and the run may never end."""
        for deletion in store._deletions.values():
            deletion.ranges, deletion.whole_files = [], []
        send_deletions(store)

    monkeypatch.setattr(RowStore, "send_deletions", send_empty_deletions)
    planted_bugs.assert_detection(run_with_store_faults, SEED_COUNT, SafetyViolation, "stores rows after")


def list_replicas(simulation):
    return [node.process.application for node in simulation.cluster.nodes if node.process]


def has_all_rows(replica):
    streams = replica.coordinator.store.streams.values()
    counts = [s.stored.contains_interval(s.first_block, s.block_count) for s in streams if s.key.epoch == 0]
    return sum(counts) == len(SAMPLE_COUNTS)


def run_with_action(seed, act_on_simulation):
    """Call `act_on_simulation` as soon as two replicas store the whole epoch."""

    class Injector(NoFaultInjector):
        step_count = None

        def __init__(self, simulation):
            super().__init__(simulation)
            self._poll_stores()

        def _poll_stores(self):
            if sum(map(has_all_rows, list_replicas(self._simulation))) < 2:
                self._scheduler.schedule(0.1, self._poll_stores)
                for replica in filter(lambda r: r.row_disk.files, list_replicas(self._simulation)):
                    replica.trainer_requests.hold_for(0.3)
            else:
                self.step_count = self._simulation.history.run.reference.step_count
                act_on_simulation(self._simulation)

    scenario = build_store_scenario(seed, 10**6, TIMEOUT_S)
    scenario = replace(scenario, sample_counts=SAMPLE_COUNTS, has_validation=False, max_client_delay=0.01)
    with use_small_frozen_store(memory_bytes=0):
        simulation = run_scenario(seed, scenario, Injector)
    assert simulation.faults.step_count < STEP_COUNT / 2
    return simulation


def stop_all_clients(simulation):
    for client in simulation.clients:
        client.mark_disturbed(math.inf)
        client.kill(resets_connections=False)


def assert_complete_run(simulation):
    run = simulation.history.run
    assert (run.reference.step_count, run.ever_departed_clients) == (STEP_COUNT, set())


@pytest.mark.parametrize("seed", range(4))
def test_lost_leader_needs_no_client_whichever_follower_takes_over(seed):
    """The backup takes over in the even seeds, and another follower in the odd ones."""

    def destroy_leader(simulation):
        stop_all_clients(simulation)
        leader, scheduler = simulation.cluster.get_leader(), simulation.cluster.scheduler
        for replica in list_replicas(simulation):
            if has_all_rows(replica) == bool(seed % 2):
                replica.coordinator.health.storage_problem = "it may not lead"
                scheduler.schedule(5.0, setattr, replica.coordinator.health, "storage_problem", "")
        leader.replace_disk()
        scheduler.schedule(10.0, leader.start)

    simulation = run_with_action(seed, destroy_leader)
    assert_complete_run(simulation)
    assert bool(simulation.coverage["store: copies to a leader"]) == bool(seed % 2)


def test_deleted_files_of_the_leader_need_no_client():
    def delete_files(simulation):
        stop_all_clients(simulation)
        simulation.cluster.get_leader().process.application.row_disk.files.clear()

    simulation = run_with_action(0, delete_files)
    assert_complete_run(simulation)
    assert simulation.coverage["store: damaged fills"] and simulation.coverage["store: copies to a leader"]


def test_status_shows_that_the_clients_may_switch_off():
    statuses = []

    def read_status(simulation):
        leader = simulation.cluster.get_leader().process.application
        leader.trainer_requests.hold_for(4.0)
        simulation.cluster.scheduler.schedule(3.0, lambda: statuses.append(leader.coordinator.get_status()))

    run_with_action(0, read_status)
    prefetch = statuses[0].leader.prefetch
    assert (prefetch.uploaded_client_count, prefetch.uncopied_bytes) == (len(SAMPLE_COUNTS), 0)
    assert prefetch.backup_id not in (None, statuses[0].replica_id) and prefetch.copied_bytes


@pytest.mark.parametrize("request_", [api.DropClients(["1"]), api.RevokeClient("1")])
def test_every_replica_deletes_the_rows_of_an_excluded_client(request_):
    remaining_clients = []

    def exclude_client(simulation):
        files = [
            (replica.row_disk.files, key.client, stream.file.address)
            for replica in list_replicas(simulation)
            for key, stream in replica.coordinator.store.streams.items()
        ]

        def record_clients():
            remaining_clients.extend(client for disk, client, address in files if address in disk)

        scheduler = simulation.cluster.scheduler
        simulation.clients[1].mark_disturbed(math.inf)
        simulation.operator.submit_request(request_, lambda _: scheduler.schedule(1.0, record_clients))

    run_with_action(0, exclude_client)
    assert set(remaining_clients) == {0, 2, 3}
