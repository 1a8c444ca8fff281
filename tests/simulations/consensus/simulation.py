"""One seed: a workload under random faults, then healing and the liveness checks."""

from random import Random

from gpsl.consensus.environment import Limits
from tests.simulations.consensus.applications import EarlyBlobWorkload, SupervisedWorkload
from tests.simulations.consensus.cluster import Cluster
from tests.simulations.consensus.faults import FaultInjector, HostFaultInjector, ReadFaultInjector
from tests.simulations.consensus.replica_changes import ReplicaChanger

FAULT_DURATION = 20.0
COPY_CHECK_COUNT = 80


def run_staging_seed(seed, is_tracing=False):
    """Most blobs are large enough to be written while they arrive, and many are replicated early."""
    return run_seed(seed, is_tracing, stage_bytes=40, workload_type=EarlyBlobWorkload)


def run_change_seed(seed, is_tracing=False):
    """An operator keeps changing the replicas."""
    return run_seed(seed, is_tracing, changes_replicas=True)


def run_backfill_seed(seed, is_tracing=False):
    """A follower that lacks a few entries skips them. The copies of each entry and blob are counted."""
    options = [
        {},
        {"stage_bytes": 40, "workload_type": EarlyBlobWorkload},
        {"changes_replicas": True},
        {"injector_type": ReadFaultInjector},
        {"injector_type": HostFaultInjector},
    ][seed % 5]
    return run_seed(seed, is_tracing, min_skipped_entries=2 + seed % 7, **options)


def run_read_error_seed(seed, is_tracing=False):
    return run_seed(seed, is_tracing, injector_type=ReadFaultInjector)


def run_host_seed(seed, is_tracing=False):
    return run_seed(seed, is_tracing, injector_type=HostFaultInjector)


def run_seed(
    seed,
    is_tracing=False,
    stage_bytes=Limits.stage_bytes,
    workload_type=SupervisedWorkload,
    changes_replicas=False,
    injector_type=FaultInjector,
    min_skipped_entries=Limits.min_skipped_entries,
):
    """Raise on a violation. Return the `HistoryChecker`."""
    random = Random(f"settings {seed}")
    limits = Limits(
        # With one entry for each read, a leader's disk cannot feed five learners at the workload's rate.
        batch_entries=random.choice([4, 16] if changes_replicas else [1, 4, 16]),
        chunk_bytes=random.choice([40, 1000]),
        in_flight_bytes=random.choice([2000, 100_000]),
        cache_entries=random.choice([0, 8, 64]),
        relayed_sizes=range(random.choice([20, 10_000]), 10_000),
        scrub_interval=1.0,
        pack_bytes=random.choice([0, 60, 1000, 1000]),
        pack_count=random.choice([2, 8, 64]),
        pack_lifetime=random.choice([0, 2, 8]),
        stage_bytes=stage_bytes,
        min_skipped_entries=min_skipped_entries,
        batch_bytes=min(stage_bytes, Limits.batch_bytes),
        early_blob_lifetime=2,
        unwritten_bytes=10 * stage_bytes,
    )
    is_active = True
    replica_count = random.choices([1, 3, 5], [1, 24, 15])[0]

    def build_workload(process):
        # A leader may still step down over earlier corruption. The next one then reuses its indices.
        return workload_type(process, lambda: is_active or process.replica.log.last_index < cluster.max_index)

    cluster = Cluster(seed, replica_count, build_workload, limits, is_tracing)
    faults = injector_type(cluster)
    changer = ReplicaChanger(cluster, faults, cluster.request_change) if changes_replicas else None
    cluster.start()
    if min_skipped_entries == Limits.min_skipped_entries or changes_replicas:
        cluster.scheduler.run_for(FAULT_DURATION)
    else:
        for _ in range(COPY_CHECK_COUNT):
            cluster.scheduler.run_for(FAULT_DURATION / COPY_CHECK_COUNT)
            cluster.check_copies()

    cluster.write_trace("healing")
    faults.clear_faults()
    cluster.scheduler.run_for(1.0)
    if changer:
        cluster.wait_until(changer.is_finished)
    cluster.wait_for_convergence()
    entries = cluster.checker.committed_entries
    # The blobs of a discarded entry are collected only after another entry has committed at its index.
    entry_count = cluster.max_index
    cluster.wait_until(lambda: any(entry.payload for entry in entries[entry_count:]))
    cluster.wait_for_convergence()
    is_active = False
    cluster.check_disks()
    return cluster.checker
