"""Writes a ledger and clients' records with the real state machine, without networking or training."""

import hashlib
from collections import defaultdict

import msgspec
import numpy as np

from gpsl.audit.ledger_file import write_ledger
from gpsl.audit.run import audit_run
from gpsl.client.records import CHAIN_FILE_NAME, RECORDS_FORMAT_VERSION, RecordsHeader, SampleRecord
from gpsl.client.validation_records import COMPLETE_MARKER_NAME
from gpsl.consensus.interface import Entry
from gpsl.ledger import commands
from gpsl.ledger.chain import MAGIC
from gpsl.ledger.commands import Allocation
from gpsl.ledger.layout import Layout, RowType
from gpsl.ledger.run_state import digest_samples
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.membership.readmission import (
    plan_admission,
    plan_keeping_return,
    plan_missed_drop,
    plan_reselecting_return,
)
from gpsl.sampling.draws import draw_block, draw_head_slots
from gpsl.sampling.permutation import build_sample_order
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings
from gpsl.storage.records import encode_record

CLASS_INDEX = RowType("int64", ())


def compute_digest(*values):
    return hashlib.sha256(repr(values).encode()).digest()


def encode_records(records):
    return b"".join(encode_record(msgspec.msgpack.encode(record)) for record in records)


def get_skewed_classes(client, indices):
    """Half of a client's samples have one class, and its sample list is sorted by class within each 64."""
    return np.where(indices % 64 < 32, client % 5, indices % 3).astype(np.int64)


class RecordedRun:
    """Tests may change `entries`, `records` and `chains` before `audit`."""

    def __init__(
        self,
        sample_counts,
        batch_size,
        *,
        window_steps=4,
        pipeline_depth=2,
        draw=draw_block,
        label_type=CLASS_INDEX,
        get_labels=get_skewed_classes,
        names=None,
        previous=None,
        **training,
    ):
        self.sample_counts = list(sample_counts)
        self.names = names or [f"clinic-{client}" for client in range(len(self.sample_counts))]
        self.training = TrainingSettings(batch_size=batch_size, **training)
        self.pipeline = PipelineSettings(window_steps, pipeline_depth)
        self.schedules = {}
        """The schedule that a window's commit carries, by window."""
        self.draw, self.label_type, self.get_labels = draw, label_type, get_labels
        self.cluster = previous.cluster if previous else ClusterState()
        self.entries = list(previous.entries) if previous else [Entry(1, 1, b"")]
        self.records, self.chains = defaultdict(list), {}
        self.links, self.term, self.attempt, self.orders = bytearray(), 1, 1, {}
        self.run_id = compute_digest("run", len(self.entries))[:16]
        self.append(commands.RegisterClients([(name, 1) for name in self.names]))
        self.append(commands.StartRun(self.run_id, RunSettings(self.training)))
        self.state = self.cluster.run
        layout = Layout(RowType("float32", (4,)), label_type, "float32")
        self.append(
            commands.InitializeRun(
                b"", layout, self.pipeline, 1, 4, compute_digest(0), compute_digest("state")
            )
        )
        self.open_epoch()

    def append(self, command):
        payload = commands.encode_record(command, 1.8e9 + len(self.entries))
        self.entries.append(Entry(self.term, len(self.entries) + 1, payload))
        self.links += self.cluster.apply_command(command, payload).link

    def get_order(self, client, allocation):
        if (client, allocation) not in self.orders:
            self.orders[client, allocation] = build_sample_order(
                allocation.sample_count,
                self.training.seed,
                allocation.epoch,
                client,
                allocation.head_count,
                allocation.excluded,
                allocation.head_indices,
            )
        return self.orders[client, allocation]

    def append_block(self):
        epoch, sequence = self.state.epoch.index, self.state.epoch.sampler.sequence
        slots = self.draw(sequence.undrawn_counts, self.training.seed, epoch, sequence.block_count)
        self.append(commands.DrawBlock(epoch, sequence.block_count, slots.tobytes()))

    def select_samples(self, sample_count, cursor=None):
        sampler, skips = self.state.epoch.sampler, not self.state.planned_windows[0].trains_client
        while (selection := sampler.select_samples(sample_count, cursor, skips_void_slots=skips)) is None:
            self.append_block()
        return selection

    def open_epoch(self, absent_clients=()):
        state, excluded = self.state, defaultdict(list)
        epoch, tail_count = state.epoch.index + 1 if state.epoch else 0, state.get_remaining_samples()
        if tail_count:
            tail = self.select_samples(tail_count)
            for client, position in zip(tail.clients.tolist(), tail.positions.tolist(), strict=True):
                excluded[client].append(
                    int(self.get_order(client, state.epoch.allocations[client])[position])
                )
        eligible = np.array([count - len(excluded[c]) for c, count in enumerate(self.sample_counts)])
        eligible[list(absent_clients)] = 0
        head = draw_head_slots(eligible, -tail_count % self.training.batch_size, self.training.seed, epoch)
        head_counts = np.bincount(head, minlength=len(eligible)).tolist()
        allocations = [
            None
            if client in absent_clients
            else Allocation(epoch, count, compute_digest(count), head_counts[client], tuple(excluded[client]))
            for client, count in enumerate(self.sample_counts)
        ]
        self.append(commands.OpenEpoch(epoch, allocations, head.tobytes()))

    def load_window(self):
        """Record the next window at its clients, and return its selection."""
        state, batch_size = self.state, self.training.batch_size
        plan = state.planned_windows[0]
        if state.pending_epoch:
            selection = state.select_boundary_samples()
        else:
            step_count = min(plan.window_steps, state.get_remaining_samples() // batch_size)
            step_count = min(step_count, (self.training.max_steps or 2**53) - state.step_count)
            selection = self.select_samples(step_count * batch_size)
        version = plan.weights_version
        spec = (self.attempt, state.window_count, state.step_count, version, compute_digest(version))
        order = np.argsort(selection.clients, kind="stable").astype("<u4")
        clients, starts = np.unique(selection.clients[order], return_index=True)
        for client, offsets in zip(clients.tolist(), np.split(order, starts[1:]), strict=True):
            head_allocation = state.pending_epoch.allocations[client] if state.pending_epoch else None
            tail_count = len(offsets) - (head_allocation.head_count if head_allocation else 0)
            positions = selection.positions[offsets]
            parts = [
                (state.epoch.allocations[client], positions[:tail_count]),
                (head_allocation, positions[tail_count:]),
            ]
            parts = [
                (allocation, self.get_order(client, allocation)[part])
                for allocation, part in parts
                if len(part)
            ]
            indices = np.concatenate([part for _, part in parts])
            segments = [(allocation.epoch, allocation.digest, len(part)) for allocation, part in parts]
            labels = self.get_labels(client, indices).tobytes()
            self.records[client].append(
                SampleRecord(
                    *spec,
                    state.link_count,
                    segments,
                    offsets.tobytes(),
                    indices.tobytes(),
                    self.label_type,
                    labels,
                )
            )
        return selection

    def commit_windows(self, window_count=2**53):
        """Commit `window_count` windows, or all that remain."""
        state = self.state
        while window_count and not state.is_finished:
            if state.pending_epoch is None and state.get_remaining_samples() < self.training.batch_size:
                self.open_epoch()
                continue
            selection, window = self.load_window(), state.window_count
            step_count = len(selection.clients) // self.training.batch_size
            digests = digest_samples(selection), compute_digest(window + 1), compute_digest("state", window)
            self.append(
                commands.CommitWindow(
                    window,
                    self.attempt,
                    step_count,
                    *digests,
                    1 / (window + 1),
                    1.8e9,
                    self.schedules.get(window),
                    state.list_planned_steps()[-1],
                    skips_void_slots=not state.planned_windows[0].trains_client,
                )
            )
            window_count -= 1
        return self

    def change_membership(self, command):
        self.attempt += 1
        self.append(command)

    def depart_client(self, client, reason="announced"):
        dropped = int(self.state.epoch.sampler.get_remaining_counts()[client])
        departure = commands.Departure(client, reason, self.state.step_count, dropped, True)
        self.change_membership(commands.DepartClients([departure], self.build_invalidated_range()))

    def defer_client(self, client):
        self.change_membership(commands.DeferClients([client], self.build_invalidated_range()))

    def build_invalidated_range(self):
        return commands.InvalidatedWindowRange(
            self.state.step_count, self.state.list_planned_steps()[-1], self.attempt
        )

    def admit_client(self, client):
        count = self.sample_counts[client]
        allocation = Allocation(self.state.epoch.index, count, compute_digest(count))
        self.change_membership(plan_admission(self.state, client, allocation))

    def drop_missed_samples(self, client):
        if drop := plan_missed_drop(self.state, client):
            self.append(drop)

    def readmit_client(self, client):
        """Return the entry, or None if the return must wait for windows that another has kept."""
        self.drop_missed_samples(client)
        arguments = self.state, client, self.append_block
        if command := plan_keeping_return(*arguments) or plan_reselecting_return(*arguments):
            self.change_membership(command)
        return command

    def drop_samples(self, client, positions, detail="OSError"):
        self.change_membership(commands.DropSamples(client, self.state.step_count, positions, detail, True))

    def get_run_directory(self, directory, client):
        return directory / "records" / self.names[client] / self.run_id.hex()

    def write_commits(self, directory):
        write_ledger(directory / "ledger", self.entries)
        for client in range(len(self.names)):
            run_directory = self.get_run_directory(directory, client)
            run_directory.mkdir(parents=True, exist_ok=True)
            (run_directory / CHAIN_FILE_NAME).write_bytes(MAGIC + self.chains.get(client, self.links))

    def write_files(self, directory):
        self.write_commits(directory)
        for client, name in enumerate(self.names):
            header = RecordsHeader(RECORDS_FORMAT_VERSION, name, self.training.batch_size)
            path = self.get_run_directory(directory, client) / "samples-000000"
            path.write_bytes(encode_records([header, *self.records[client]]))
            path.with_name(COMPLETE_MARKER_NAME).touch()

    def audit(self, directory):
        self.write_files(directory)
        return audit_run(directory / "ledger", directory / "records")


def get_verdict(result, promise):
    return next(verdict for verdict in result.verdicts if verdict.promise == promise)
