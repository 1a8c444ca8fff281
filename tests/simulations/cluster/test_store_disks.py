"""A slow or full disk of the row store costs time, but no client, no log space and no unbounded memory."""

from dataclasses import replace

import pytest

from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership import departures
from gpsl.replica.coordinator.prefetch import disk_monitor
from tests.simulations.cluster.row_store import build_store_scenario, use_small_frozen_store
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_row_store import (
    SAMPLE_COUNTS,
    TIMEOUT_S,
    assert_complete_run,
    has_all_rows,
    list_replicas,
    run_with_action,
    stop_all_clients,
)
from tests.simulations.cluster.unreadable_samples import NoFaultInjector

STALL_S = 3 * TIMEOUT_S
ROW_BYTES = 64
"""An upper bound."""


@pytest.fixture
def disable_drop_guard(monkeypatch):
    """It would hide the timeouts of several clients."""
    monkeypatch.setattr(departures, "check_departures", lambda *_: None)


def stall_disk(replica):
    for gateway in replica.gateways:
        gateway.disk_jobs.hold_for(STALL_S)


def hold_trainers(simulation, duration_s):
    for replica in list_replicas(simulation):
        replica.trainer_requests.hold_for(duration_s)


def run_with_initial_fault(inject_fault):
    """Call `inject_fault` when the leader proposes the run's first commit."""

    class Injector(NoFaultInjector):
        has_fired = False

        def handle_proposal(self, payload):
            if b"CommitWindow" in payload and not self.has_fired:
                self.has_fired = True
                inject_fault(self._simulation, self._cluster.get_leader().process.application)

    scenario = build_store_scenario(0, 10**6, TIMEOUT_S)
    scenario = replace(scenario, sample_counts=SAMPLE_COUNTS, has_validation=False, max_client_delay=0.1)
    with use_small_frozen_store(memory_bytes=0):
        simulation = run_scenario(0, scenario, Injector)
    assert simulation.faults.has_fired
    assert_complete_run(simulation)


@pytest.mark.usefixtures("disable_drop_guard")
def test_stalled_disk_of_the_leader_times_out_no_client():
    def stall_writes(_, leader):
        store = leader.coordinator.store
        for stream in store.streams.values():  # The next windows then wait for deletions and for writes.
            store.discard_blocks(stream, 0, stream.block_count)
        stall_disk(leader)

    run_with_initial_fault(stall_writes)


@pytest.mark.usefixtures("disable_drop_guard")
def test_stalled_disk_of_the_backup_times_out_no_offline_client():
    def lose_files(simulation):
        stop_all_clients(simulation)
        leader = simulation.cluster.get_leader().process.application
        leader.row_disk.files.clear()
        for replica in list_replicas(simulation):
            if replica is not leader:
                stall_disk(replica)

    assert_complete_run(run_with_action(0, lose_files))


@pytest.mark.parametrize("is_full", [False, True])
def test_disk_that_takes_no_rows_does_not_fill_the_memory(is_full):
    memory_sizes = []

    def break_disk(simulation, leader):
        leader.row_disk.is_failing = not is_full
        leader.row_disk.free_bytes = disk_monitor.RESERVED_BYTES // 4 if is_full else 2**50
        hold_trainers(simulation, 40.0)
        for delay_s in (10.0, 35.0):
            simulation.cluster.scheduler.schedule(
                delay_s, lambda: memory_sizes.append(leader.coordinator.store.memory_bytes)
            )

    run_with_initial_fault(break_disk)
    assert memory_sizes[0] == memory_sizes[1] < ROW_BYTES * sum(SAMPLE_COUNTS) / 4


def test_store_returns_the_space_that_the_log_needs():
    used_sizes = []

    def fill_disk(simulation):
        """Other files take all the free space, and the reserve is half of what the store occupies."""
        leader = simulation.cluster.get_leader().process.application
        disk, store = leader.row_disk, leader.coordinator.store
        capacity_bytes = disk.count_used_bytes()
        disk.measure_free_bytes = lambda: capacity_bytes - disk.count_used_bytes()
        store.disk._reserved_bytes = capacity_bytes // 2
        hold_trainers(simulation, 10.0)
        simulation.cluster.scheduler.schedule(
            8.0, lambda: used_sizes.append(disk.count_used_bytes() / capacity_bytes)
        )

    assert_complete_run(run_with_action(0, fill_disk))
    assert 0.3 < used_sizes[0] < 0.6


def test_renewed_certificate_keeps_its_rows():
    kept_counts = []

    def replace_certificate(simulation):
        client, scheduler = simulation.clients[1], simulation.cluster.scheduler
        replicas = list(filter(has_all_rows, list_replicas(simulation)))
        streams = [(r.coordinator.store, s) for r in replicas for s in r.coordinator.store.streams.values()]
        hold_trainers(simulation, 5.0)

        def restart_client(_):
            client.certificate = client.name, 2
            client.kill(resets_connections=True)
            client.start()
            scheduler.schedule(4.0, count_kept_streams)

        def count_kept_streams():
            assert all(replica.coordinator.state.clients[1].serials == [2] for replica in replicas)
            keys = [s.key for store, s in streams if store.streams.get(s.key) is s]
            kept_counts.append(sum(key[:2] == (1, 0) for key in keys))

        request = api.RegisterClients([(client.name, 2)])
        simulation.operator.submit_request(request, restart_client)

    assert_complete_run(run_with_action(0, replace_certificate))
    assert kept_counts == [2]
