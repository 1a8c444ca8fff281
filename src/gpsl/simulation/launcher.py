"""`gpsl simulate`: runs a workload on a local cluster, then exports, audits and summarizes it."""

import asyncio
import contextlib
import errno
import json
import logging
import os
import re
import signal
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch

from gpsl.audit.ledger_file import write_ledger
from gpsl.audit.run import audit_run, format_audit
from gpsl.consensus.interface import Entry
from gpsl.errors import ConfigurationError, GpslError
from gpsl.model.export import export_weights, read_state_dicts
from gpsl.model.loading import (
    build_client_model,
    build_server_model,
    load_task,
    select_device,
)
from gpsl.model.splitting.model_part import ModelPart
from gpsl.model.state.codec import EncodedState
from gpsl.processes import count_usable_cores, run_event_loop
from gpsl.protocol import operator_messages as api
from gpsl.replica.trainer.state.exporting_task import load_exporting_task
from gpsl.settings import RunSettings
from gpsl.simulation.baseline import train_centralized
from gpsl.simulation.cluster import LaunchOptions, LocalCluster
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.faults import FaultInjector
from gpsl.simulation.population import build_population
from gpsl.simulation.progress import ProgressDisplay
from gpsl.simulation.summary import summarize_ledger
from gpsl.simulation.synthetic import SyntheticTask, evaluate_accuracy
from gpsl.simulation.workload import Workload
from gpsl.simulation.workload_files import build_run_settings
from gpsl.storage.files import lock_directory, write_file_atomically

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.2
MAX_STATUS_INTERVAL_S = 1.0
STATUS_INTERVAL_FRACTION = 0.03
"""Of the run's time so far. A status costs a TLS handshake with each replica."""
STORAGE_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO)
DEADLOCK_GRACE_S = 10.0
"""How long a run may stay blocked when no fault is due to end. A simulation has no operator to unblock it."""


@dataclass
class _Outcome:
    run: api.RunStatus
    entries: list[Entry]
    state: EncodedState
    is_exact: bool
    finished_at: float | None
    details: dict[str, Any]


def run_simulation(
    workload: Workload,
    output_directory: Path,
    options: LaunchOptions,
    launched_at: float,
    is_compared: bool = False,
) -> dict[str, Any]:
    """Run or resume `workload` and return its summary. `is_compared` adds centralized training's accuracy."""
    torch.set_num_threads(1)
    device, training = select_device(options.device), workload.training
    settings = build_run_settings(workload)
    task = load_task(settings)
    models = (
        build_client_model(task, training.seed, device).cpu(),
        build_server_model(task, training.seed, device).cpu(),
    )
    directory = SimulationDirectory(output_directory.resolve())
    with contextlib.ExitStack() as stack:
        try:
            directory.root.mkdir(parents=True, exist_ok=True)
            stack.enter_context(lock_directory(directory.root))
        except OSError as error:
            raise ConfigurationError(
                f"cannot use --output-dir {output_directory}: {error.strerror}"
            ) from error
        is_resumed = directory.claim(
            workload, options.data_directories[0].parent if options.data_directories else None
        )
        display = stack.enter_context(ProgressDisplay())
        if is_resumed and directory.summary.exists() and directory.model.exists():
            logger.info("the run in %s has already finished", output_directory)
            return dict(json.loads(directory.summary.read_text()))
        outcome = run_event_loop(_Launcher(workload, settings, directory, options, display, is_resumed).run())
        exporting_task = (
            load_exporting_task(settings, outcome.state) if isinstance(models[0], ModelPart) else None
        )
        export_weights(
            outcome.state, outcome.run.committed_steps, directory.model, exporting_task, outcome.is_exact
        )
        write_ledger(directory.ledger, outcome.entries)
        summary = (
            summarize_ledger(outcome.entries, outcome.run, launched_at, outcome.finished_at)
            | {"is_exact": outcome.is_exact}
            | outcome.details
        )
        if isinstance(task, SyntheticTask):
            for model, state_dict in zip(models, read_state_dicts(outcome.state), strict=True):
                model.load_state_dict(state_dict)
            summary |= evaluate_accuracy(task, *models)
            if is_compared:
                logger.info("training the same model centrally for comparison")
                baseline = train_centralized(
                    task, training.batch_size, outcome.run.committed_steps, training.seed
                )
                summary |= {
                    f"centralized_{key}": value for key, value in evaluate_accuracy(task, *baseline).items()
                }
        logger.info("auditing")
        audit_started_at = time.monotonic()
        run_ids = [bytes.fromhex(run.run_id) for run in (outcome.run.predecessor, outcome.run) if run]
        audits = [audit_run(directory.ledger, directory.records, run_id) for run_id in run_ids]
        logger.info("%s", "\n".join(map(format_audit, audits)))
        summary["audit_passed"] = all(audit.passed for audit in audits)
        summary["audit_seconds"] = time.monotonic() - audit_started_at
        write_file_atomically(directory.summary, json.dumps(summary, indent=2).encode() + b"\n")
        return summary


@dataclass
class _Launcher:
    workload: Workload
    settings: RunSettings
    directory: SimulationDirectory
    options: LaunchOptions
    display: ProgressDisplay
    is_resumed: bool
    has_observed_step: bool = False

    def __post_init__(self) -> None:
        self.population = build_population(self.workload.population, self.workload.training.seed)

    async def run(self) -> _Outcome:
        cluster = LocalCluster(self.workload, self.population, self.directory, self.options)
        injector = FaultInjector(self.workload, self.population, cluster)
        interruption = GpslError(f"interrupted; the same command resumes the run in {self.directory.root}")
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(signal_number, cluster.report_failure, interruption)
        tasks: list[asyncio.Future[Any]] = [
            asyncio.create_task(self._drive_run(cluster, injector)),
            asyncio.create_task(_supervise_replicas(cluster)),
            cluster.failure,
        ]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            outcome: _Outcome | GpslError = next(task for task in tasks if task in done).result()
            if isinstance(outcome, GpslError):
                raise outcome
            return outcome
        except GpslError as error:
            has_step = self.has_observed_step or injector.fired_count > 0
            if not (self.is_resumed or has_step or error is interruption):
                with contextlib.suppress(OSError):  # A full disk may be the cause of `error`.
                    self.directory.mark_replaceable()
            raise
        finally:
            tasks += injector.recoveries
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            cluster.close()

    async def _drive_run(self, cluster: LocalCluster, injector: FaultInjector) -> _Outcome:
        await cluster.start(injector.absent_clients, self.is_resumed)
        operator = cluster.operator
        logger.info(
            "%d clients in %d processes, %d replicas; logs in %s",
            self.workload.population.client_count,
            cluster.host_count,
            cluster.replica_count,
            self.directory.logs,
        )
        run = (await operator.call_leader(api.GetStatus(), api.ReplicaStatus)).run
        abandoned_steps = run.predecessor.committed_steps if run and run.predecessor else 0
        await injector.start_clients(
            max(run.committed_steps if run else 0, abandoned_steps), run.pause_step if run else None
        )
        if run:
            logger.info("resuming after step %d", run.committed_steps)
            await _accept_local_build(cluster)
            await injector.resume_run()
        else:
            await operator.call_leader(
                api.StartRun(os.urandom(16), self.settings, None, injector.get_pause_step()), api.Done
            )
        firing = asyncio.create_task(injector.fire_faults())
        following = asyncio.create_task(injector.follow_timetable())
        finishing = asyncio.create_task(_measure_finish_time(cluster))
        was_finished = run is not None and run.phase == "finished"
        try:
            run = await self._wait_until_finished(cluster, injector, firing)
            finished_at = None if was_finished else await finishing
        finally:
            for task in (firing, following, finishing):
                task.cancel()
            await asyncio.gather(firing, following, finishing, return_exceptions=True)
        if run.committed_steps == 0:
            raise GpslError("the run ended without a step")
        checkpoint = (await operator.call_leader(api.ListRuns(), api.RunList)).runs[-1].checkpoints[-1]
        state = await operator.read_state(checkpoint)
        details = {
            "faults_fired": injector.fired_count,
            "cores": count_usable_cores(),
            "client_hosts": cluster.host_count,
            "gateways": cluster.gateway_count,
        }
        return _Outcome(run, await operator.read_ledger(), state, checkpoint.is_exact, finished_at, details)

    async def _wait_until_finished(
        self, cluster: LocalCluster, injector: FaultInjector, firing: asyncio.Task[None]
    ) -> api.RunStatus:
        started_at = unblocked_at = time.monotonic()
        last_progress: object = None
        while True:
            is_done_firing = firing.done() and firing.result() is None
            status = await cluster.operator.get_leader_status()
            self.display.show_status(status)
            run, leader = (status.run, status.leader) if status else (None, None)
            self.has_observed_step |= bool(run and run.committed_steps)
            if status and run is None:
                raise GpslError("the replicas lost the run: most of their disks were wiped at once")
            if run and run.error:
                raise GpslError(run.error)
            if run and leader and run.phase == "finished" and is_done_firing and not leader.is_evaluating:
                return run
            may_recover = injector.recoveries or injector.off_clients
            if leader and (loss := leader.guarded_loss) and loss.sealed_attempt and not may_recover:
                logger.warning("dropping the samples of the sealed windows, which no fault's end can restore")
                request = api.AcceptLoss(api.GuardedLoss(sealed_attempt=loss.sealed_attempt))
                await cluster.operator.call_leader(request, api.Done)
            cause, grace_s = self._diagnose_blockage(status, injector)
            is_stalled = status is None or (leader is not None and leader.commit_age_s > DEADLOCK_GRACE_S)
            if is_stalled and (problems := await _list_storage_problems(cluster, status is not None)):
                cause, grace_s = problems[0], max(grace_s, DEADLOCK_GRACE_S)
            progress = cause, run and run.committed_steps, leader and leader.awaited_count
            if not cause or injector.recoveries or progress != last_progress:
                unblocked_at, last_progress = time.monotonic(), progress
            elif time.monotonic() > injector.get_timetable_cycle_end(unblocked_at) + grace_s:
                details = "" if status else f": {await cluster.operator.describe_replicas()}"
                raise GpslError(f"the run cannot continue without an operator: {cause}{details}")
            interval_s = STATUS_INTERVAL_FRACTION * (time.monotonic() - started_at)
            await asyncio.sleep(min(max(interval_s, POLL_INTERVAL_S), MAX_STATUS_INTERVAL_S))

    def _diagnose_blockage(
        self, status: api.ReplicaStatus | None, injector: FaultInjector
    ) -> tuple[str, float]:
        """Return what waiting will not resolve, if anything, and how long it must last to be sure."""
        if status is None:
            return "no replica leads" if injector.has_permanent_replica_fault else "", 2 * DEADLOCK_GRACE_S
        if status.leader is None or status.run is None:
            return "", 0.0
        ignored = {departure.client for departure in status.run.departures}
        if status.run.epoch is not None:  # An outage may end, and otherwise the drop guard decides.
            ignored.update(status.leader.outage_clients)
        problems = {name: text for name, text in status.leader.client_problems.items() if name not in ignored}
        example = next((f"client {name}: {text}" for name, text in problems.items()), "")
        grace_s = DEADLOCK_GRACE_S + max((stall.max_ms / 1000 for stall in self.workload.stalls), default=0)
        if status.leader.blocked_reason:
            return status.leader.blocked_reason + (example and f" ({example})"), grace_s
        counts = self.population.sample_counts
        if (
            counts[[int(name) for name in problems]].sum()
            > self.workload.cluster.max_drop_fraction * counts.sum()
        ):
            return f"more clients keep failing than max_drop_fraction allows to drop ({example})", grace_s
        return "", 0.0


async def _list_storage_problems(cluster: LocalCluster, has_leader: bool) -> list[str]:
    """Return each replica's storage error, or nothing if a leader still has a majority that can write."""
    statuses = (await cluster.operator.get_statuses()).values()
    pattern = "|".join(re.escape(os.strerror(code)) for code in STORAGE_ERRORS)
    problems, writer_count = [], 0
    for status in statuses:
        if isinstance(status, str):
            continue
        if match := re.search(pattern, status.problem):
            problems.append(match[0])
        elif status.leader_id is not None:
            writer_count += 1
    return [] if has_leader and 2 * writer_count > len(statuses) else problems


async def _accept_local_build(cluster: LocalCluster) -> None:
    """Whoever resumes a simulation on another host, or after an upgrade, has chosen its build."""
    while (status := await cluster.operator.call_leader(api.GetStatus(), api.ReplicaStatus)).is_loading_task:
        await asyncio.sleep(POLL_INTERVAL_S)
    run, build = status.run, status.build
    assert run and build
    if run.build and run.phase not in ("finished", "stopped") and not build.has_same_arithmetic(run.build):
        logger.warning("continuing with %s instead of %s, which may round differently", build, run.build)
        await cluster.operator.call_leader(api.AcceptBuild(status.replica_id, build), api.Done)


async def _measure_finish_time(cluster: LocalCluster) -> float:
    await cluster.operator.wait_for_step(sys.maxsize)
    return time.time()


async def _supervise_replicas(cluster: LocalCluster) -> None:
    while True:
        cluster.restart_exited_replicas()
        await asyncio.sleep(POLL_INTERVAL_S)
