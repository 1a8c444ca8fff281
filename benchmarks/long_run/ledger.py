"""Extends the ledger of a stopped cluster to millions of exact steps, without training them."""

import hashlib
import os
import shutil
import time

from msgspec.structs import replace

from gpsl.consensus import log_segments, metadata
from gpsl.consensus.interface import Entry
from gpsl.ledger import commands
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.ledger.state import ClusterState
from gpsl.ledger.transitions import progress
from gpsl.sampling.draws import draw_block
from gpsl.storage.files import LocalFileSystem

SEGMENT_STEPS = 2000


class LedgerExtender:
    """Repeats the last seal and commit of a paused run, with the slots that the run would draw."""

    def __init__(self, state_directory):
        self._files = ReplicaFiles(state_directory)
        self._file_system = LocalFileSystem(self._files.consensus_directory)
        self._state, self._last_commands, self._records = ClusterState(), {}, []
        for entry, _ in log_segments.scan_records(self._file_system, 1):
            self._state.applied_index = entry.index
            self._state.applied_term, self._state.applied_term_nonce = entry.term_id
            if entry.payload:
                command = commands.decode_record(entry.payload).command
                self._last_commands[type(command)] = command
                self._state.apply_command(command, entry.payload)

    def extend_run(self, step_count):
        state, run = self._state, self._state.run
        self._files.rebuild_chain(run.run_id, run.first_log_index, state.applied_index)
        with self._files.get_chain_path(run.run_id).open("ab") as chain_file:
            while run.step_count < step_count:
                path = log_segments.get_segment_path(state.applied_index + 1)
                for samples_digest in self._select_steps(min(step_count - run.step_count, SEGMENT_STEPS)):
                    chain_file.write(self._append_step(samples_digest))
                self._file_system.write(path, 0, [b"".join(self._records)])
                self._records.clear()
        run.planned_windows.clear()
        progress._plan_windows(run, run.schedule)
        summary = metadata.load_metadata(self._file_system, metadata.LogSummary)
        metadata.store_metadata(self._file_system, replace(summary, index=state.applied_index))
        self._files.save_snapshot(state.encode_snapshot())

    def _select_steps(self, step_count):
        """Use the slots of the next steps, and return each one's samples digest."""
        training, sampler = self._state.run.settings.training, self._state.run.epoch.sampler
        while not (selection := sampler.select_samples(step_count * training.batch_size)):
            index = sampler.sequence.block_count
            slots = draw_block(sampler.sequence.undrawn_counts, training.get_order_seed(), 0, index)
            block = commands.DrawBlock(0, index, slots.tobytes())
            self._state.apply_command(block, self._append_entry(block))
        sampler.commit_selection(selection, 0)
        clients, positions = (
            rows.reshape(step_count, -1) for rows in (selection.clients, selection.positions)
        )
        return [
            hashlib.sha256(c.tobytes() + p.tobytes()).digest()
            for c, p in zip(clients, positions, strict=True)
        ]

    def _append_step(self, samples_digest):
        """Return the step's link."""
        run, commit = self._state.run, self._last_commands[commands.CommitWindow]
        window = run.window_count
        self._append_entry(replace(self._last_commands[commands.SealWindow], window_index=window))
        commit = replace(commit, window=window, planned_steps=window + 1, samples_digest=samples_digest)
        run.window_count = run.step_count = window + 1
        return progress._extend_chain(run, commit.attempt, self._append_entry(commit))

    def _append_entry(self, command):
        state, payload = self._state, commands.encode_record(command, time.time())
        state.applied_index += 1
        entry = Entry(state.applied_term, state.applied_index, payload, term_nonce=state.applied_term_nonce)
        self._records.append(log_segments._encode_entry(entry, entry.index))
        return payload


def is_log_checkpointed(state_directory):
    """Return whether the checkpoint covers the whole log, as `LedgerExtender` requires."""
    file_system = LocalFileSystem(ReplicaFiles(state_directory).consensus_directory)
    last_index = max(entry.index for entry, _ in log_segments.scan_intact_records(file_system, 1))
    return metadata.read_metadata(file_system, metadata.LogSummary)[0].index == last_index


def copy_replica(source, target):
    """Closed log segments never change, so they become hard links."""
    closed_segments = set(sorted(map(str, source.glob("consensus/log/*.log")))[:-1])

    def copy_file(source_path, target_path):
        (os.link if source_path in closed_segments else shutil.copy)(source_path, target_path)

    shutil.rmtree(target)
    shutil.copytree(source, target, copy_function=copy_file)
