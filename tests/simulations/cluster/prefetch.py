"""Scenarios whose client layers are frozen or finish early, with off periods and faults of the row store."""

import contextlib
from dataclasses import replace
from random import Random
from unittest.mock import patch

import msgspec

from gpsl.replica.coordinator.prefetch import disk_monitor
from gpsl.replica.messages import row_blocks
from gpsl.settings import ClusterSettings, RunSettings, WindowSchedule
from tests.simulations.cluster import model
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.run_checker import require
from tests.simulations.cluster.scenario import add_operations, draw_scenario
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.unreadable_samples import NoFaultInjector, draw_dense_scenario

STORE_SIZES = [0, 300, 2**20, 2**20]
DELETION_TIMEOUT = 30.0


@contextlib.contextmanager
def finish_client_layers(block_rows, is_frozen=True):
    """Unless `is_frozen`, the client layers train until their weight is divisible by 3."""

    def choose_schedule(seed, client_weight, _):
        random = Random(seed)
        trains_client = not is_frozen and client_weight % 3 != 0
        return WindowSchedule(random.randint(1, 3), random.randint(1, 4), trains_client, "prefetch")

    with (
        patch.object(model, "choose_schedule", choose_schedule),
        patch.object(row_blocks, "MAX_BLOCK_ROWS", block_rows),
        patch.object(disk_monitor, "RETRY_INTERVAL_S", 2.0),
    ):
        row_blocks.get_block_format.cache_clear()
        try:
            yield
        finally:
            row_blocks.get_block_format.cache_clear()


def set_store_size(scenario, byte_count):
    runs = [
        RunSettings(msgspec.structs.replace(run.training, max_prefetch_bytes=byte_count), run.cluster)
        for run in scenario.runs
    ]
    return replace(scenario, runs=runs)


class StoreFaultInjector(ClusterFaultInjector):
    """All faults, those of the store's disks, off periods, and samples that change after their upload."""

    def __init__(self, simulation):
        super().__init__(simulation)
        self._store_faults = [
            self._damage_store,
            self._erase_store,
            self._fail_store,
            self._fill_store,
            self._delay_store,
        ]
        self._client_faults += [*self._store_faults, *[self._switch_off, self._toggle_samples] * 3]

    def _choose_replica(self):
        nodes = [
            node
            for node in (*self._cluster.nodes, *[self._cluster.get_leader()] * 3)
            if node and node.process
        ]
        return self._random.choice(nodes).process.application if nodes else None

    def _damage_store(self, *_):
        replica = self._choose_replica()
        for file in filter(None, replica.row_disk.files.values()) if replica else ():
            file[self._random.randrange(len(file))] ^= 1

    def _erase_store(self, *_):
        if replica := self._choose_replica():
            replica.row_disk.files.clear()

    def _fail_store(self, _, duration):
        if replica := self._choose_replica():
            replica.row_disk.is_failing = True
            self._scheduler.schedule(duration, setattr, replica.row_disk, "is_failing", False)

    def _fill_store(self, _, duration):
        if replica := self._choose_replica():
            replica.row_disk.free_bytes = 0
            self._scheduler.schedule(duration, setattr, replica.row_disk, "free_bytes", 2**50)

    def _delay_store(self, _, duration):
        if replica := self._choose_replica():
            self._random.choice(replica.gateways).disk_jobs.hold_for(duration)

    def _switch_off(self, client, duration):
        client.mark_disturbed(duration)
        client.kill(resets_connections=self._random.random() < 0.5)
        self._scheduler.schedule(duration, client.start)

    def _toggle_samples(self, _, duration):
        """Delete or restore one client's samples. It rechecks its uploads when it reconnects."""
        if samples := self._scenario.unreadable_samples:
            client_index, _ = self._random.choice(samples)
            client = self._simulation.clients[client_index]
            client.unreadable_indices ^= {index for owner, index in samples if owner == client_index}
            if client.process:
                self._break_connection(client, duration)


class OffPeriodInjector(StoreFaultInjector):
    """The samples are unreadable from the start, and no fault changes the membership or the data."""

    def __init__(self, simulation):
        super().__init__(simulation)
        self._client_faults = [
            *self._store_faults,
            self._crash_client,
            self._break_connection,
            *[self._switch_off] * 5,
        ]
        self._corrupt_samples()

    def _draw_duration(self):
        return self._random.random() * self._random.choice([1.0, 8.0])


def check_stores_are_empty(simulation):
    """Rows can be inverted, so none may outlast its run."""
    cluster = simulation.cluster

    def list_nonempty_stores():
        replicas = [(node.replica_id, node.process.application) for node in cluster.members if node.process]
        return [index for index, replica in replicas if replica.row_disk.files or replica.row_memory.files]

    cluster.scheduler.run_until(lambda: not list_nonempty_stores(), DELETION_TIMEOUT, interval=0.25)
    require(not list_nonempty_stores(), f"replicas {list_nonempty_stores()} store rows after the run's end")


def run_with_prefetch(seed, is_tracing=False, **options):
    random = Random(f"prefetch {seed}")
    scenario = add_operations(random.choice([draw_scenario, draw_dense_scenario])(seed), seed)
    scenario = set_store_size(replace(scenario, **options), random.choice(STORE_SIZES))
    with finish_client_layers(random.choice([1, 2, 5]), is_frozen=random.random() < 0.6):
        simulation = run_scenario(seed, scenario, StoreFaultInjector, is_tracing)
        check_stores_are_empty(simulation)
    return simulation


def compare_with_run_without_store(seed, is_tracing=False):
    """Check P6 against an undisturbed run with another store. Return the disturbed `Simulation`."""
    random, scenario = Random(f"prefetch {seed}"), draw_dense_scenario(seed)
    scenario = replace(
        scenario,
        initial_client_count=len(scenario.sample_counts),
        failing_clients=[],
        runs=[RunSettings(scenario.runs[0].training, ClusterSettings(departure_timeout_s=36.0))],
    )
    is_frozen = random.random() < 0.6
    with finish_client_layers(64, is_frozen):
        expected = run_scenario(seed, scenario, NoFaultInjector, is_tracing).history.run
    with finish_client_layers(random.choice([1, 2, 5]), is_frozen):
        scenario = set_store_size(replace(scenario, is_paced=seed % 3 == 0), random.choice(STORE_SIZES[1:]))
        simulation = run_scenario(seed, scenario, OffPeriodInjector, is_tracing)
    actual = simulation.history.run
    require(not actual.ever_departed_clients, f"clients {actual.ever_departed_clients} departed")
    require(list(actual.used_samples) == list(expected.used_samples), "P6: the store changed the batches")
    require(actual.reference.states == expected.reference.states, "P6: the store changed the weights")
    return simulation
