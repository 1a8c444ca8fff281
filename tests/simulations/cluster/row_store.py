"""Frozen runs with a row store of random size, under all faults and those of the store's disks."""

import contextlib
from dataclasses import replace
from random import Random
from unittest.mock import patch

from gpsl.replica.coordinator.prefetch import copier, disk_monitor, store
from gpsl.replica.messages import row_blocks
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings, WindowSchedule
from tests.simulations.cluster import model
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.run_checker import require
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import run_scenario

BLOCK_ROWS = 2
DELETION_DELAY_S = 10.0


def build_store_scenario(seed, max_prefetch_bytes, departure_timeout_s=3.0, epochs=1):
    random = Random(f"store {seed}")
    sample_counts = [60, *random.choices([2, 5, 13, 34], k=4)]
    training = TrainingSettings(
        batch_size=4,
        epochs=epochs,
        seed=random.randrange(1000),
        window_steps=2,
        pipeline_depth=4,
        max_prefetch_bytes=max_prefetch_bytes,
    )
    return replace(
        draw_scenario(seed),
        sample_counts=sample_counts,
        initial_client_count=len(sample_counts),
        failing_clients=[],
        unreadable_samples=[],
        runs=[RunSettings(training, ClusterSettings(departure_timeout_s=departure_timeout_s))],
        fault_duration=16.0,
    )


class StoreFaultInjector(ClusterFaultInjector):
    def __init__(self, simulation):
        super().__init__(simulation)
        self._inject_store_fault()

    def _inject_store_fault(self):
        if self._is_active:
            self._scheduler.schedule(self._random.expovariate(1.0), self._inject_store_fault)
            node = self._random.choice([self._cluster.get_leader(), self._random.choice(self._cluster.nodes)])
            if node and node.process:
                faults = [self._damage_file, self._delete_files, self._fill_store, self._fail_store]
                self._random.choice([*faults, self._delay_store])(node.process.application)

    def _damage_file(self, replica):
        if files := [file for file in replica.row_disk.files.values() if file]:
            file = self._random.choice(files)
            file[self._random.randrange(len(file))] ^= 1

    def _delete_files(self, replica):
        replica.row_disk.files.clear()

    def _fill_store(self, replica):
        replica.row_disk.free_bytes = disk_monitor.RESERVED_BYTES // 2
        self._scheduler.schedule(self._draw_duration(), setattr, replica.row_disk, "free_bytes", 2**50)

    def _fail_store(self, replica):
        replica.row_disk.is_failing = not replica.row_disk.is_failing

    def _delay_store(self, replica):
        self._random.choice(replica.gateways).disk_jobs.hold_for(self._random.random())


@contextlib.contextmanager
def use_small_frozen_store(memory_bytes):
    """Freeze the client layers, and scale the store's limits down to the simulation's sizes."""
    row_blocks.get_block_format.cache_clear()
    try:
        with (
            patch.object(model, "choose_schedule", lambda *_: WindowSchedule(2, 4, trains_client=False)),
            patch.object(row_blocks, "MAX_BLOCK_ROWS", BLOCK_ROWS),
            patch.object(store.RowStore, "count_max_memory_bytes", lambda _: memory_bytes),
            patch.multiple(disk_monitor, RETRY_INTERVAL_S=1.0, MEASUREMENT_INTERVAL_S=0.5),
            patch.multiple(copier, INVENTORY_INTERVAL_S=0.3, MAX_FETCH_BYTES=500),
        ):
            yield
    finally:
        row_blocks.get_block_format.cache_clear()


def check_stores_are_empty(simulation):
    simulation.cluster.scheduler.run_for(DELETION_DELAY_S)
    for node in simulation.cluster.members:
        replica = node.process.application
        require(
            not (replica.row_disk.files or replica.row_memory.files or replica.coordinator.store.streams),
            f"replica {node.replica_id} stores rows after the run's end",
        )


def run_with_store_faults(seed, is_tracing=False):
    random = Random(f"store faults {seed}")
    scenario = build_store_scenario(seed, random.choice([0, 700, 10**6, 10**6]), epochs=random.randint(1, 2))
    samples = [(c, index) for c, count in enumerate(scenario.sample_counts) for index in range(count)]
    scenario = replace(
        scenario,
        failing_clients=random.sample(range(1, 5), random.randint(0, 1)),
        unreadable_samples=random.sample(samples, random.choice([0, 5])),
        is_paced=random.random() < 0.3,
    )
    with use_small_frozen_store(random.choice([0, 600, 10**6])):
        simulation = run_scenario(seed, scenario, StoreFaultInjector, is_tracing)
        check_stores_are_empty(simulation)
    return simulation
