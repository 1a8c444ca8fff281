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
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.optimize import nnls

from gpsl.errors import GpslError
from gpsl.planning.timing import Costs, LinearCost, SharedMachine, estimate_timing
from gpsl.processes import count_usable_cores, run_event_loop
from gpsl.protocol import operator_messages as api
from gpsl.schedule.memory import MAX_OPEN_WINDOWS, estimate_participant_count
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
MIN_STORED_WINDOWS = 2 * MAX_OPEN_WINDOWS
STORED_TRAINING_S = 6.0
MAX_STORED_BYTES = 2**32
"""A frozen client half trains for the trainer's time or the bytes above, whichever needs fewer windows."""


class _WindowTimes(NamedTuple):
    elapsed_s: float
    cpu_s: dict[str, float]
    """By kind of process."""


class _CalibrationRun:
    """A local cluster that runs `workload` without its delays, stalls and faults."""

    def __init__(self, workload: Workload, options: LaunchOptions, directory: Path) -> None:
        self.workload = replace(workload, network=NetworkSettings(), stalls=(), off_periods=(), faults=())
        population = build_population(workload.population, workload.training.seed)
        self.cluster = LocalCluster(self.workload, population, SimulationDirectory(directory), options)
        self._run_id = b""
        self._startup_s: float | None = None

    async def start_run(self, window_steps: int, pipeline_depth: int, max_steps: int | None) -> None:
        """Return when the first epoch has opened. The first call measures that time."""
        workload, started_at = self.workload, time.monotonic()
        training = replace(
            workload.training,
            automatic_schedule=False,
            window_steps=window_steps,
            pipeline_depth=pipeline_depth,
            window_ramp_steps=0,
            client_training_fraction=None,
            epochs=EPOCHS,
            max_steps=max_steps,
            early_stopping_metric=None,
        )
        cluster_settings = replace(workload.cluster, training_hours="")
        settings = build_run_settings(replace(workload, training=training, cluster=cluster_settings))
        self._run_id = os.urandom(16)
        await self.cluster.operator.call_leader(api.StartRun(self._run_id, settings), api.Done)
        while (await self._wait_for_status(0)).epoch is None:
            await asyncio.sleep(POLL_INTERVAL_S)
        self._startup_s = self._startup_s or time.monotonic() - started_at

    async def wait_for_step(self, step: int) -> int:
        """Return the committed steps, once they reach `step` or the run has ended."""
        return (await self._wait_for_status(step)).committed_steps

    def build_machine(
        self, hosts: LinearCost, gateways: LinearCost, trainer: LinearCost, replication: LinearCost
    ) -> SharedMachine:
        return SharedMachine(
            core_count=count_usable_cores(),
            host_count=self.cluster.host_count,
            gateway_count=self.cluster.gateway_count,
            hosts=hosts,
            gateways=gateways,
            trainer=trainer,
            replication=replication,
            latency=LinearCost(0.0, 0.0),
            startup_s=self._startup_s or 0.0,
        )

    async def _wait_for_status(self, step: int) -> api.RunStatus:
        operator, run_id = self.cluster.operator, self._run_id.hex()
        while (run := (await operator.wait_for_step(step)).run) is None or run.run_id != run_id:
            await asyncio.sleep(POLL_INTERVAL_S)  # A follower has answered for the previous run.
        return run


def measure_machine(
    workload: Workload, options: LaunchOptions, window_steps: int, costs: Costs
) -> SharedMachine:
    """Train with windows of `window_steps` and of one step."""
    population = build_population(workload.population, workload.training.seed)
    lengths = sorted({window_steps, 1}, reverse=True)

    async def measure_windows(run: _CalibrationRun) -> list[_WindowTimes]:
        return [await _measure_window(run, length) for length in lengths]

    run, times = _run_calibration(workload, options, measure_windows)
    sample_counts = [length * workload.training.batch_size for length in lengths]
    request_counts = [estimate_participant_count(count, population.sample_counts) for count in sample_counts]
    window_counts = [1] * len(lengths)

    def fit_cost(fixed_counts: list[int], measured_s: list[float]) -> LinearCost:
        return LinearCost(*nnls(np.array([fixed_counts, sample_counts], float).T, measured_s)[0].tolist())

    def list_cpu_s(*kinds: str) -> list[float]:
        return [sum(window.cpu_s[kind] for kind in kinds) for window in times]

    machine = run.build_machine(
        hosts=fit_cost(request_counts, list_cpu_s("host")),
        gateways=fit_cost(request_counts, list_cpu_s("gateway")),
        trainer=fit_cost(window_counts, list_cpu_s("trainer")),
        replication=fit_cost(window_counts, list_cpu_s("replica", "consensus")),
    )
    residuals_s = [
        window.elapsed_s - estimate_timing(run.workload, [WindowPlan(length, 0)], costs, machine).train_s
        for length, window in zip(lengths, times, strict=True)
    ]
    return dataclasses.replace(machine, latency=fit_cost(window_counts, residuals_s))


def measure_prefetch(
    workload: Workload, options: LaunchOptions, window_steps: int, costs: Costs
) -> SharedMachine:
    """Like `measure_machine`, for a frozen client half.

    Its clients upload ahead, so no period of a run has the work of exactly its own windows. A short run is
    therefore compared with a run of one step.
    """
    batch_size = workload.training.batch_size
    step_limit = min(
        STORED_TRAINING_S / (costs.step_s or STORED_TRAINING_S),
        MAX_STORED_BYTES / (batch_size * costs.stored_row_bytes),
    )
    step_count = window_steps * max(MIN_STORED_WINDOWS, int(step_limit / window_steps))
    step_count = min(step_count, max(workload.length.total_steps, 2 * window_steps))

    async def run_steps(run: _CalibrationRun, max_steps: int) -> _WindowTimes:
        """Return the time for each step after the first commit, and the whole run's CPU time."""
        first_cpu_s = run.cluster.read_cpu_times()
        await run.start_run(window_steps, MAX_OPEN_WINDOWS, max_steps)
        first_step, started_at = await run.wait_for_step(1), time.monotonic()
        last_step, elapsed_s = await run.wait_for_step(max_steps), time.monotonic() - started_at
        cpu_s = run.cluster.read_cpu_times()
        await run.cluster.operator.call_leader(api.StopRun(), api.Done)  # It cancels the final evaluation.
        return _WindowTimes(
            elapsed_s / max(1, last_step - first_step),
            {kind: cpu_s[kind] - first_cpu_s[kind] for kind in cpu_s},
        )

    async def measure_runs(run: _CalibrationRun) -> list[_WindowTimes]:
        return [await run_steps(run, max_steps) for max_steps in (1, 1, step_count)]

    run, (_, fixed, total) = _run_calibration(workload, options, measure_runs)

    def compute_cost(*kinds: str) -> LinearCost:
        cpu_s = sum(total.cpu_s[kind] - fixed.cpu_s[kind] for kind in kinds)
        return LinearCost(0.0, max(0.0, cpu_s) / (step_count * batch_size))

    machine = run.build_machine(
        compute_cost("host"),
        compute_cost("gateway"),
        compute_cost("trainer"),
        compute_cost("replica", "consensus"),
    )
    return dataclasses.replace(machine, stored_row_s=total.elapsed_s / batch_size)


def _run_calibration(
    workload: Workload,
    options: LaunchOptions,
    measure: Callable[[_CalibrationRun], Awaitable[list[_WindowTimes]]],
) -> tuple[_CalibrationRun, list[_WindowTimes]]:
    async def measure_cluster(run: _CalibrationRun) -> list[_WindowTimes]:
        await run.cluster.start(set(), is_resumed=False)
        await run.cluster.act_on_clients("start", range(workload.population.client_count))
        watching = asyncio.create_task(_watch_run(run.cluster))
        try:
            return await measure(run)
        finally:
            watching.cancel()

    async def run_cluster(directory: Path) -> tuple[_CalibrationRun, list[_WindowTimes]]:
        run = _CalibrationRun(workload, options, directory)
        with contextlib.closing(run.cluster):
            measuring = asyncio.create_task(measure_cluster(run))
            outcomes: list[asyncio.Future[Any]] = [measuring, run.cluster.failure]
            await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
            if measuring.cancel():
                raise GpslError(
                    f"the calibration run failed: {run.cluster.failure.result()}; --no-calibration skips it"
                )
            return run, measuring.result()

    with tempfile.TemporaryDirectory(prefix="gpsl-plan-") as directory:
        return run_event_loop(run_cluster(Path(directory)))


async def _measure_window(run: _CalibrationRun, window_steps: int) -> _WindowTimes:
    """Return the mean of a few windows. At a depth of 1, no window's work spans a commit."""
    cluster, wait_for_step = run.cluster, run.wait_for_step
    await run.start_run(window_steps, 1, None)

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
