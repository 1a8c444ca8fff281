"""Measures what a simulation's processes cost, in a few windows of the real workload.

Timing the same functions alone, with warm caches, gives a fraction of it; see
journal/decisions/timing-model.md.
"""

import asyncio
import contextlib
import dataclasses
import os
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.optimize import nnls

from gpsl.errors import GpslError
from gpsl.planning.timing import Costs, LinearCost, SharedMachine, estimate_timing
from gpsl.processes import count_usable_cores, run_event_loop
from gpsl.protocol import operator_messages as api
from gpsl.schedule.memory import estimate_participant_count
from gpsl.schedule.windows import WindowPlan
from gpsl.simulation.cluster import LaunchOptions, LocalCluster
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.launcher import DEADLOCK_GRACE_S, POLL_INTERVAL_S
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import NetworkSettings, Workload
from gpsl.simulation.workload_files import build_run_settings

MIN_PERIOD_WINDOWS = 2
MIN_PERIOD_S = 4.0
"""The minimum length of a period. The first warms up the caches and the memory pools, and the next is
measured."""
EPOCHS = 10**4


class _WindowTimes(NamedTuple):
    elapsed_s: float
    cpu_s: dict[str, float]
    """By kind of process."""


def measure_machine(
    workload: Workload, options: LaunchOptions, window_steps: int, costs: Costs
) -> SharedMachine:
    """Train with windows of `window_steps` and of one step, without delays, stalls and faults."""
    workload = replace(workload, network=NetworkSettings(), stalls=(), off_periods=(), faults=())
    population = build_population(workload.population, workload.training.seed)
    lengths = sorted({window_steps, 1}, reverse=True)

    async def run_calibration(directory: Path) -> tuple[LocalCluster, list[_WindowTimes]]:
        cluster = LocalCluster(workload, population, SimulationDirectory(directory), options)
        with contextlib.closing(cluster):
            measuring = asyncio.create_task(_measure_windows(cluster, workload, lengths))
            outcomes: list[asyncio.Future[Any]] = [measuring, cluster.failure]
            await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
            if measuring.cancel():
                raise GpslError(
                    f"the calibration run failed: {cluster.failure.result()}; --no-calibration skips it"
                )
            return cluster, measuring.result()

    with tempfile.TemporaryDirectory(prefix="gpsl-plan-") as directory:
        cluster, times = run_event_loop(run_calibration(Path(directory)))
    sample_counts = [length * workload.training.batch_size for length in lengths]
    request_counts = [estimate_participant_count(count, population.sample_counts) for count in sample_counts]
    window_counts = [1] * len(lengths)

    def fit_cost(fixed_counts: list[int], measured_s: list[float]) -> LinearCost:
        return LinearCost(*nnls(np.array([fixed_counts, sample_counts], float).T, measured_s)[0].tolist())

    def list_cpu_s(*kinds: str) -> list[float]:
        return [sum(window.cpu_s[kind] for kind in kinds) for window in times]

    machine = SharedMachine(
        core_count=count_usable_cores(),
        host_count=cluster.host_count,
        gateway_count=cluster.gateway_count,
        hosts=fit_cost(request_counts, list_cpu_s("host")),
        gateways=fit_cost(request_counts, list_cpu_s("gateway")),
        trainer=fit_cost(window_counts, list_cpu_s("trainer")),
        replication=fit_cost(window_counts, list_cpu_s("replica", "consensus")),
        latency=LinearCost(0.0, 0.0),
    )
    residuals_s = [
        window.elapsed_s - estimate_timing(workload, [WindowPlan(length, 0)], costs, machine).train_s
        for length, window in zip(lengths, times, strict=True)
    ]
    return dataclasses.replace(machine, latency=fit_cost(window_counts, residuals_s))


async def _measure_windows(
    cluster: LocalCluster, workload: Workload, lengths: list[int]
) -> list[_WindowTimes]:
    await cluster.start(set(), is_resumed=False)
    await cluster.act_on_clients("start", range(workload.population.client_count))
    watching = asyncio.create_task(_watch_run(cluster))
    try:
        return [await _measure_window(cluster, workload, length) for length in lengths]
    finally:
        watching.cancel()


async def _measure_window(cluster: LocalCluster, workload: Workload, window_steps: int) -> _WindowTimes:
    """Return the mean of a few windows. At a depth of 1, no window's work spans a commit."""
    training = replace(
        workload.training,
        automatic_schedule=False,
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

    async def wait_for_period(first_step: int) -> int:
        """Return at a commit. Following each one would cost more than a short window does."""
        await asyncio.sleep(MIN_PERIOD_S)
        next_step = await wait_for_step(0) + 1
        return await wait_for_step(max(next_step, first_step + MIN_PERIOD_WINDOWS * window_steps))

    first_step = await wait_for_period(await wait_for_step(1))
    started_at, first_cpu_s = time.monotonic(), cluster.read_cpu_times()
    step = await wait_for_period(first_step)
    elapsed_s = time.monotonic() - started_at
    cpu_s, window_count = cluster.read_cpu_times(), (step - first_step) / window_steps
    await cluster.operator.call_leader(api.StopRun(), api.Done)
    return _WindowTimes(
        elapsed_s / window_count, {kind: (cpu_s[kind] - first_cpu_s[kind]) / window_count for kind in cpu_s}
    )


async def _watch_run(cluster: LocalCluster) -> None:
    """Report a failure if the run stops, or stays blocked."""
    unblocked_at = time.monotonic()
    while not cluster.has_exited_replica:
        await asyncio.sleep(DEADLOCK_GRACE_S / 10)
        status = await cluster.operator.get_leader_status()
        if status and status.run and status.run.error:
            cluster.report_failure(GpslError(status.run.error))
        leader = status and status.leader
        if not (cause := leader and next(iter(leader.client_problems.values()), leader.blocked_reason)):
            unblocked_at = time.monotonic()
        elif time.monotonic() > unblocked_at + DEADLOCK_GRACE_S:
            cluster.report_failure(GpslError(cause))
    cluster.report_failure(GpslError("a replica exited"))
