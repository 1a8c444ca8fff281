"""Measures the processor time of a simulation's processes, in a few windows of the real workload.

Timing the same functions alone, with warm caches, gives a third of it; see journal/timing-model.md.
"""

import asyncio
import contextlib
import os
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace
from scipy.optimize import nnls

from gpsl.coordinator.memory import estimate_participant_count
from gpsl.errors import GpslError
from gpsl.processes import count_usable_cores, run_event_loop
from gpsl.protocol import operator_messages as api
from gpsl.simulation.cluster import LaunchOptions, LocalCluster
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.launcher import DEADLOCK_GRACE_S
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import NetworkSettings, Workload
from gpsl.simulation.workload_files import build_run_settings
from gpsl.tuning.timing import CpuCost, SharedMachine

WARM_UP_WINDOWS = 2
MIN_MEASURED_WINDOWS = 2
MEASUREMENT_S = 3.0
POLL_INTERVAL_S = 1.0
EPOCHS = 10**4


def measure_machine(workload: Workload, options: LaunchOptions, window_steps: int) -> SharedMachine:
    """Train with windows of `window_steps` and of one step, without delays, stalls and faults."""
    workload = replace(workload, network=NetworkSettings(), stalls=(), faults=())
    with tempfile.TemporaryDirectory(prefix="gpsl-plan-") as directory:
        return run_event_loop(
            _run_pilot(workload, options, SimulationDirectory(Path(directory)), window_steps)
        )


async def _run_pilot(
    workload: Workload, options: LaunchOptions, directory: SimulationDirectory, window_steps: int
) -> SharedMachine:
    population = build_population(workload.population, workload.training.seed)
    lengths = sorted({window_steps, 1}, reverse=True)
    with contextlib.closing(LocalCluster(workload, population, directory, options)) as cluster:
        measuring = asyncio.create_task(_measure_windows(cluster, workload, lengths))
        outcomes: list[asyncio.Future[Any]] = [measuring, cluster.failure]
        await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
        if not measuring.done():
            measuring.cancel()
            raise GpslError(f"the pilot run failed: {cluster.failure.result()}; --no-pilot skips it")
        times_s = measuring.result()
    sample_counts = [length * workload.training.batch_size for length in lengths]
    request_counts = [estimate_participant_count(count, population.sample_counts) for count in sample_counts]

    def fit_cost(kinds: tuple[str, ...], fixed_counts: list[int]) -> CpuCost:
        measured_s = [sum(by_kind[kind] for kind in kinds) for by_kind in times_s]
        return CpuCost(*nnls(np.array([fixed_counts, sample_counts], float).T, measured_s)[0].tolist())

    window_counts = [1] * len(lengths)
    return SharedMachine(
        core_count=count_usable_cores(),
        host_count=cluster.host_count,
        gateway_count=cluster.gateway_count,
        hosts=fit_cost(("host",), request_counts),
        gateways=fit_cost(("gateway",), request_counts),
        trainer=fit_cost(("trainer",), window_counts),
        replication=fit_cost(("replica", "consensus"), window_counts),
    )


async def _measure_windows(
    cluster: LocalCluster, workload: Workload, lengths: list[int]
) -> list[dict[str, float]]:
    await cluster.start(set(), is_resumed=False)
    await cluster.act_on_clients("start", range(workload.population.client_count))
    watching = asyncio.create_task(_watch_run(cluster))
    try:
        return [await _measure_window(cluster, workload, length) for length in lengths]
    finally:
        watching.cancel()


async def _measure_window(cluster: LocalCluster, workload: Workload, window_steps: int) -> dict[str, float]:
    """Return the CPU seconds of one window by kind of process. At a depth of 1, no work spans a commit."""
    training = replace(
        workload.training,
        window_steps=window_steps,
        pipeline_depth=1,
        window_ramp_steps=0,
        client_training_fraction=None,
        epochs=EPOCHS,
        max_steps=None,
        early_stopping_metric=None,
    )
    cluster_settings = replace(workload.cluster, training_hours="")
    settings = build_run_settings(replace(workload, training=training, cluster=cluster_settings))
    run_id = os.urandom(16)
    await cluster.operator.call_leader(api.StartRun(run_id, settings), api.Done)

    async def wait_for_step(step: int) -> int:
        while (run := (await cluster.operator.wait_for_step(step)).run) is None or run.run_id != run_id.hex():
            await asyncio.sleep(POLL_INTERVAL_S)  # A follower has answered for the previous run.
        return run.committed_steps

    first_step = await wait_for_step(WARM_UP_WINDOWS * window_steps)
    first_times_s, end_time = cluster.read_cpu_times(), time.monotonic() + MEASUREMENT_S
    step = await wait_for_step(first_step + MIN_MEASURED_WINDOWS * window_steps)
    while time.monotonic() < end_time:
        step = await wait_for_step(step + 1)
    times_s, window_count = cluster.read_cpu_times(), (step - first_step) / window_steps
    await cluster.operator.call_leader(api.StopRun(), api.Done)
    return {kind: (seconds - first_times_s[kind]) / window_count for kind, seconds in times_s.items()}


async def _watch_run(cluster: LocalCluster) -> None:
    """Report a failure if the run stops, or stays blocked."""
    unblocked_at = time.monotonic()
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        if cluster.has_exited_replica:
            cluster.report_failure(GpslError("a replica exited"))
        status = await cluster.operator.get_leader_status()
        if status and status.run and status.run.error:
            cluster.report_failure(GpslError(status.run.error))
        leader = status and status.leader
        if not (cause := leader and next(iter(leader.client_problems.values()), leader.blocked_reason)):
            unblocked_at = time.monotonic()
        elif time.monotonic() > unblocked_at + DEADLOCK_GRACE_S:
            cluster.report_failure(GpslError(cause))
