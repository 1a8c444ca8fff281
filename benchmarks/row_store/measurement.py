"""Starts a run, polls its status, and derives the figures of `python -m benchmarks.row_store`."""

import asyncio
import hashlib
import itertools
import logging
import os
import shutil
import statistics
import time
from typing import NamedTuple

import psutil

from benchmarks.measure import count_cores, sample_processes
from benchmarks.row_store.clusters import RemoteCluster
from gpsl.audit.run import audit_entries
from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.model.export import read_state_dicts
from gpsl.protocol import operator_messages as api
from gpsl.replica.messages.row_blocks import get_block_format
from gpsl.simulation.workload_files import build_run_settings

logger = logging.getLogger(__name__)

STATUS_INTERVAL_S = 1.0
PROBE_INTERVAL_S = 0.05
PROBE_TIMEOUT_S = 2.0
LOSS_FRACTION = 0.25
"""Of the run's steps, after which the leader is lost."""
FULL_FRACTION = 0.8
"""Of the store's peak size. Above it, the trainer or the run's end limits the uploads."""


class StoreSample(NamedTuple):
    time: float
    step_count: int
    prefetch: api.PrefetchStatus
    processes: object


async def measure_run(cluster, workload, loses_leader):
    operator, clients, started_at = cluster.operator, range(workload.population.client_count), time.time()
    late_clients = clients[:1] if loses_leader else ()
    await cluster.act_on_clients("start", clients[len(late_clients) :])
    await operator.call_leader(api.StartRun(os.urandom(16), build_run_settings(workload)), api.Done)
    commit_times, samples, loss = {}, [], None
    recording = asyncio.create_task(record_commit_times(operator, commit_times))
    while not recording.done():
        await asyncio.sleep(STATUS_INTERVAL_S)
        status = await operator.get_leader_status()
        if status and status.run.error:
            raise GpslError(status.run.error)
        if status and status.leader and (prefetch := status.leader.prefetch):
            step_count = status.run.committed_steps
            processes = await asyncio.to_thread(sample_processes, psutil.Process())
            samples.append(StoreSample(time.time(), step_count, prefetch, processes))
            log_sample(status, samples[-1])
            if (
                late_clients
                and prefetch.uploaded_client_count == len(clients) - 1
                and not prefetch.uncopied_bytes
            ):
                await cluster.act_on_clients("start", late_clients)
                late_clients = ()
            is_due = loses_leader and step_count > LOSS_FRACTION * (status.run.total_steps or 0)
            if is_due and not loss and has_complete_copy(samples):
                await cluster.act_on_clients("kill", clients)
                loss = status, await lose_leader(cluster, status)
    await recording
    if loses_leader and not loss:
        raise GpslError("the run ended before the backup had all of its rows; raise task.step_ms")
    run = (await operator.call_leader(api.GetStatus(), api.ReplicaStatus)).run
    entries = await operator.read_ledger()
    records = [(e.term, commands.decode_record(e.payload)) for e in entries if e.payload]
    records = [(term, record.command) for term, record in records if record.time >= started_at]
    result = summarize_run(records, commit_times, samples, workload.training.batch_size, loss)
    return result | {
        "dropped_samples": run.dropped_samples,
        "weights_digest": await compute_weights_digest(operator),
        "audit_passed": audit_entries(entries, cluster.directory.records)[0].passed,
    }


def has_complete_copy(samples):
    """The figures of a status are up to 2 s old, so three must agree."""
    statuses = [sample.prefetch for sample in samples[-3:]]
    return len(samples) > 3 and all(
        s.lead_steps and not (s.limiting_clients or s.uncopied_bytes) for s in statuses
    )


def log_sample(status, sample):
    sizes = sample.prefetch.disk_bytes, sample.prefetch.memory_bytes, sample.prefetch.uncopied_bytes
    logger.info(
        "term %d, step %d, lead %d; MB: %d on disk, %d in memory, %d not copied, %d of RAM",
        status.term,
        sample.step_count,
        sample.prefetch.lead_steps,
        *(size // 10**6 for size in (*sizes, sample.processes.leader_bytes)),
    )


async def record_commit_times(operator, commit_times):
    """Map each count of committed steps to the time at which a replica first reported it."""
    while True:
        run = (await operator.wait_for_step(max(commit_times, default=0) + 1)).run
        commit_times.setdefault(run.committed_steps, time.time())
        if run.phase == "finished":
            return


async def lose_leader(cluster, status):
    """Return a time at which the leader was last known to run."""
    replica_id = status.replica_id
    if not isinstance(cluster, RemoteCluster):
        lost_at = time.time()
        cluster.kill_replica(replica_id)
        await asyncio.to_thread(shutil.rmtree, cluster.directory.get_replica_state(replica_id))
        return lost_at
    await cluster.operator.call_leader(api.PauseRun(), api.Done)
    logger.info("paused: resume the run, and then switch off the machine of replica %d", replica_id)
    while True:
        lost_at = time.time()
        await asyncio.sleep(PROBE_INTERVAL_S)
        try:
            await cluster.operator.call_replica(replica_id, api.GetStatus(), PROBE_TIMEOUT_S)
        except OSError:
            return lost_at


async def compute_weights_digest(operator):
    checkpoint = (await operator.call_leader(api.ListRuns(), api.RunList)).runs[-1].checkpoints[-1]
    state, digest = await operator.read_state(checkpoint), hashlib.sha256()
    for state_dict in read_state_dicts(state):
        for _, tensor in sorted(state_dict.items()):
            digest.update(tensor.numpy().tobytes())
    return digest.hexdigest()[:16]


def compute_slope(points):
    return statistics.linear_regression(*zip(*points, strict=True)).slope if len(points) > 2 else None


def summarize_filling(samples, peak_bytes, row_bytes, batch_size):
    """Return the rates from the first upload until the store, and then its copy, is almost at its peak size.

    The copy's size is up to 2 s old, which counts against its rate.
    """
    first_index = max(0, next(i for i, sample in enumerate(samples) if sample.prefetch.disk_bytes) - 1)
    first, result = samples[first_index], {}
    for name, field in (("stored", "disk_bytes"), ("copied", "copied_bytes")):
        for sample in samples[first_index + 1 :]:
            if (byte_count := getattr(sample.prefetch, field)) >= FULL_FRACTION * peak_bytes:
                row_count = (byte_count - getattr(first.prefetch, field)) / row_bytes
                row_count += (sample.step_count - first.step_count) * batch_size
                result[name] = {
                    "rows_per_second": row_count / (sample.time - first.time),
                    "seconds": sample.time - first.time,
                    "cores": count_cores([first.processes, sample.processes]),
                }
                break
    return result


def summarize_run(records, commit_times, samples, batch_size, loss):
    layout = next(command.layout for _, command in records if isinstance(command, commands.InitializeRun))
    block_format = get_block_format(layout)
    row_bytes = block_format.stored_bytes / block_format.row_count
    windows = [(term, c.step_count) for term, c in records if isinstance(c, commands.CommitWindow)]
    commits = [(time, steps) for steps, time in commit_times.items() if not loss or time < loss[1]]
    peak_bytes = max(sample.prefetch.disk_bytes for sample in samples)
    result = {
        "row_bytes": row_bytes,
        "window_steps": max(step_count for _, step_count in windows),
        "steps_per_second": compute_slope(commits),
        "max_commit_gap_s": max((b[0] - a[0] for a, b in itertools.pairwise(commits)), default=None),
        "terms": len({term for term, _ in records}),
        "peak_store_gb": peak_bytes / 1e9,
        "leader_peak_mib": max(sample.processes.leader_bytes for sample in samples) >> 20,
    }
    if peak_bytes:
        result |= summarize_filling(samples, peak_bytes, row_bytes, batch_size)
    if loss:  # A window that the lost leader had proposed does not count as the first new commit.
        status, lost_at = loss
        old_step_count = sum(step_count for term, step_count in windows if term <= status.term)
        resumed_at = min(time for steps, time in commit_times.items() if steps > old_step_count)
        result["leader_loss"] = {
            "step": old_step_count,
            "last_step": max(commit_times),
            "resume_seconds": resumed_at - lost_at,
            "later_steps_per_second": compute_slope(
                [(t, s) for s, t in commit_times.items() if t >= resumed_at]
            ),
        }
    return result
