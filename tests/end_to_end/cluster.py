"""A synchronous handle on a `LocalCluster` that runs one training run after another."""

import asyncio
import contextlib
import functools
import os
import time
from dataclasses import dataclass

import msgspec
import numpy as np
import torch
import uvloop

from gpsl.audit.result import AuditResult
from gpsl.audit.run import audit_entries, format_audit
from gpsl.client.connection.runner import ClientConfig, ClientRunner, ComputeResources
from gpsl.client.records import merge_revisions, read_sample_records
from gpsl.ledger import commands
from gpsl.model.export import read_state_dicts
from gpsl.model.task import ClientContext, prefix_state_dicts
from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings
from gpsl.simulation.cluster import LaunchOptions, LocalCluster
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload
from gpsl.transport.tls import Credentials
from tests.end_to_end.clocked_cluster import ClockedCluster
from tests.end_to_end.replica_clock import ReplicaClock
from tests.end_to_end.stored_windows import read_stored_windows
from tests.training.tasks import TASK_NAME

CLIENT_COUNT = 6
SAMPLE_COUNTS = [240, 60, 50, 40, 12, 1]
BATCH_SIZE = 8
WAIT_TIMEOUT_S = 90
POLL_INTERVAL_S = 0.1
NO_SAMPLE = -1
NO_ROWS = np.empty(0, np.int64)


@dataclass
class RunResult:
    weights: dict
    samples: np.ndarray
    """By step and row, `epoch << 48 | client << 32 | index`, from the clients' own records."""
    commands: list
    audit: AuditResult | None = None

    @functools.cached_property
    def steps(self):
        """The epoch, client and sample index of each row."""
        return [[(s >> 48, s >> 32 & 0xFFFF, s & 0xFFFFFFFF) for s in step] for step in self.samples.tolist()]

    def list_commands(self, command_type):
        return [command for command in self.commands if isinstance(command, command_type)]

    def list_departures(self):
        return [d for command in self.list_commands(commands.DepartClients) for d in command.departures]

    def list_indices(self, epoch, client):
        return sorted(row[2] for step in self.steps for row in step if row[:2] == (epoch, client))


def add_rows(samples, client, record):
    """Return `samples`, indexed by offset, with those of `record`. Assert that no offset gets another."""
    epochs = np.repeat([s[0] for s in record.segments], [s[2] for s in record.segments]).astype(np.int64)
    offsets, indices = (np.frombuffer(b, "<u4").astype(np.int64) for b in (record.offsets, record.indices))
    assert len(epochs) == len(offsets) == len(indices)
    rows = epochs << 48 | client << 32 | indices
    samples = np.append(samples, np.full(max(0, offsets.max(initial=-1) + 1 - len(samples)), NO_SAMPLE))
    assert ((samples[offsets] == NO_SAMPLE) | (samples[offsets] == rows)).all()
    samples[offsets] = rows
    assert (samples[offsets] == rows).all()
    return samples


def read_run(entries, records_directory, run_id, weights):
    """Join the ledger's commits with the clients' records. Assert P1, and that no epoch repeats a sample."""
    entries = list(entries)  # They are read twice.
    ledger = [commands.decode_record(entry.payload).command for entry in entries if entry.payload]
    start = next(i for i, c in enumerate(ledger) if isinstance(c, commands.StartRun) and c.run_id == run_id)
    result = RunResult(weights, NO_ROWS, ledger[start:])
    batch_size = ledger[start].settings.training.batch_size
    commits = result.list_commands(commands.CommitWindow)
    windows = {(commit.window, commit.attempt): NO_ROWS for commit in commits}
    unrevised_windows = {}
    for directory in records_directory.glob(f"*/{run_id.hex()}"):
        client = int(directory.parent.name)
        invalidated_ranges = [
            c.invalidated_range for c in result.list_commands(commands.DeferClients) if client in c.clients
        ]
        for command in result.list_commands(commands.DepartClients):
            invalidated_ranges += [
                command.invalidated_range for d in command.departures if d.client == client
            ]
        records = [record for _, file_records in read_sample_records(directory) for record in file_records]
        for record in merge_revisions(
            (r for r in records if (r.window, r.attempt) in windows), invalidated_ranges
        ):
            key = record.window, record.attempt
            windows[key] = add_rows(windows[key], client, record)
        for record in records:
            if record.revision == 0:  # Only a revision may reassign an offset, also in an uncommitted window.
                key = record.window, record.attempt, record.is_substitution
                unrevised_windows[key] = add_rows(unrevised_windows.get(key, NO_ROWS), client, record)
        retries = {
            (r.attempt, r.window, r.revision, r.is_substitution, r.offsets, r.indices) for r in records
        }
        assert len(retries) == len({retry[:4] for retry in retries})
    if any(commit.row_checksum is not None for commit in commits):
        windows |= read_stored_windows(entries, records_directory, run_id)
    assert list(map(len, windows.values())) == [commit.step_count * batch_size for commit in commits]
    result.samples = samples = np.concatenate([NO_ROWS, *windows.values()]).reshape(-1, batch_size)
    assert NO_SAMPLE not in samples
    assert np.diff(np.sort(samples % 2**48, axis=1)).all(), "a step repeats a sample"
    assert np.diff(np.sort(samples, axis=None)).all(), "an epoch repeats a sample"
    return result


def assert_same_result(actual, expected):
    np.testing.assert_array_equal(actual.samples, expected.samples, strict=True)
    assert actual.weights.keys() == expected.weights.keys()
    for key, tensor in expected.weights.items():
        assert actual.weights[key].numpy().tobytes() == tensor.numpy().tobytes(), key


class Cluster:
    """The event loop runs only inside `run`, which every method that waits calls."""

    def __init__(self, root, replica_count, round_trip_ms=0, has_clock=False):
        self.directory = SimulationDirectory(root)
        self.clock = ReplicaClock(root) if has_clock else None
        self.run_id = None
        self._runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
        self._workload = msgspec.convert(
            {
                "training": {"task": TASK_NAME, "batch_size": BATCH_SIZE},
                "cluster": {"replicas": replica_count},
                "population": {"sample_counts": SAMPLE_COUNTS},
                "network": {"round_trip_ms": round_trip_ms},
            },
            Workload,
        )

    def __enter__(self):
        async def create_processes():
            population = build_population(self._workload.population, 1)
            options = LaunchOptions(host_count=1, gateway_count=1)
            cluster_class = ClockedCluster if self.clock else LocalCluster
            return cluster_class(self._workload, population, self.directory, options)

        with contextlib.ExitStack() as stack:
            stack.enter_context(self._runner)
            self.processes = self.run(create_processes())
            stack.callback(self.processes.close)
            self.run(self.processes.start(set(), is_resumed=False))
            self.operator = self.processes.operator
            self.act_on_clients("start", range(CLIENT_COUNT))
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._stack.close()

    def run(self, coroutine):
        return self._runner.run(coroutine)

    def sleep(self, duration_s):
        self.run(asyncio.sleep(duration_s))

    def call_leader(self, request, reply_type=api.Done):
        return self.run(self.operator.call_leader(request, reply_type))

    def act_on_clients(self, action, clients):
        async def act():
            await asyncio.wait_for(self.processes.act_on_clients(action, clients), WAIT_TIMEOUT_S)

        self.run(act())

    @contextlib.contextmanager
    def freeze_clients(self, clients):
        self.act_on_clients("freeze", clients)
        try:
            yield
        finally:
            self.act_on_clients("unfreeze", clients)

    @contextlib.contextmanager
    def run_client_here(self, client, state_directory, records_directory, dialer=None):
        """Run `client` in this process, beside any other process with its bundle."""
        config = ClientConfig(
            ClientContext(str(client)),
            Credentials.from_directory(self.directory.bundles / "clients" / str(client)),
            self.operator.replicas,
            TASK_NAME,
            state_directory,
            records_directory,
        )

        async def start_runner():
            return ClientRunner(config, ComputeResources(torch.device("cpu")), dialer)

        runner = self.run(start_runner())
        try:
            yield
        finally:
            runner.stop()

    def start_run(self, task=None, pause_step=None, cluster=None, is_awaited=True, **training):
        """Start a run. With `pause_step` and `is_awaited`, return the status when it has paused there."""
        document = {
            "training": {"task": TASK_NAME, "batch_size": BATCH_SIZE, "window_steps": 2, "pipeline_depth": 2}
            | {"sample_order_seed": training.get("seed", 1)}  # Tests compare the runs of one cluster.
            | training,
            "cluster": cluster or {},
            "task": {"sample_counts": SAMPLE_COUNTS} | (task or {}),
            "has_sample_seeds": True,
        }
        self.run_id = os.urandom(16)
        self.call_leader(api.StartRun(self.run_id, msgspec.convert(document, RunSettings), None, pause_step))
        return self.wait_for_pause() if pause_step and is_awaited else None

    def resume_run(self, pause_step=None):
        self.call_leader(api.PauseRun(pause_step) if pause_step else api.ResumeRun())
        return self.wait_for_pause() if pause_step else None

    def wait_for_pause(self):
        status = self.wait_until(lambda status: status.run.phase == "paused")
        assert not status.run.error, status.run.error
        return status

    def poll_until(self, get_value):
        """Return the first true result of `get_value`. Meanwhile restart the replicas that exit."""
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while not (value := get_value()):
            assert time.monotonic() < deadline, self.get_statuses()
            self.processes.restart_exited_replicas()
            self.sleep(POLL_INTERVAL_S)
        return value

    def get_statuses(self):
        return list(self.run(self.operator.get_statuses()).values())

    def wait_until(self, predicate):
        """Return the leader's first status that satisfies `predicate`, or that reports a failed run."""

        def get_matching_status():
            status = self.run(self.operator.get_leader_status())
            return (
                status
                and status.run
                and (status.run.error or (status.leader and predicate(status)))
                and status
            )

        return self.poll_until(get_matching_status)

    def wait_for_block(self):
        status = self.wait_until(
            lambda status: status.leader.blocked_reason or status.run.phase == "finished"
        )
        assert status.leader.blocked_reason, status.run
        return status

    def accept_loss(self):
        """Accept what the drop guard holds, and return it."""
        loss = self.wait_for_block().leader.guarded_loss
        self.call_leader(api.AcceptLoss(loss))
        return loss

    def finish_run(self, expected_phase="finished"):
        """Wait for the end of the run, and assert that its audit passes."""
        status = self.wait_until(lambda status: status.run.phase == expected_phase)
        assert not status.run.error, status.run.error
        checkpoint = self.call_leader(api.ListRuns(), api.RunList).runs[-1].checkpoints[-1]
        state = self.run(self.operator.read_state(checkpoint))
        entries = self.run(self.operator.read_ledger())
        weights = prefix_state_dicts(*read_state_dicts(state))
        result = read_run(entries, self.directory.records, self.run_id, weights)
        result.audit, _ = audit_entries(entries, self.directory.records, self.run_id.hex())
        assert result.audit.passed, format_audit(result.audit)
        assert result.audit.dropped_samples == status.run.dropped_samples
        assert result.audit.epoch_losses == status.run.epoch_losses
        assert len(result.samples) == status.run.committed_steps
        for epoch in result.audit.epochs:
            assert epoch.used == np.count_nonzero(result.samples >> 48 == epoch.epoch)
            assert not epoch.is_closed or epoch.used + epoch.dropped == epoch.registered
        return result

    def train(self, task=None, **settings):
        self.start_run(task, **settings)
        return self.finish_run()
