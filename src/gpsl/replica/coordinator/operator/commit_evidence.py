"""What a replica without a leader has, and what it can prove to be committed. No I/O but the log's read."""

import contextlib
from itertools import islice

from gpsl.ledger import commands
from gpsl.ledger.chain import HASH_BYTES
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.environment import Environment
from gpsl.storage.files import StorageError

MAX_UNAPPLIED_ENTRIES = 8192
"""A replica that lags further reports only a prefix of its log, so a loss may be overstated."""


def summarize_log(state: ClusterState, environment: Environment) -> api.LogContents:
    """Include the entries after `state`: the last leader may have committed them and told no peer."""
    contents = api.LogContents()
    preview = ClusterState.decode_snapshot(state.encode_snapshot())
    with contextlib.suppress(StorageError, OSError, commands.InvalidCommandError):
        entries = environment.read_entries(max(state.applied_index, 1), None)
        for entry in islice(entries, MAX_UNAPPLIED_ENTRIES):
            contents.last_index = entry.index
            if entry.index == state.applied_index and state.run:
                contents.committed_steps[state.run.run_id] = state.run.step_count
            elif entry.index > state.applied_index and entry.payload:
                effects = preview.apply_command(commands.decode_record(entry.payload).command, entry.payload)
                if effects.link:
                    contents.later_chain_hashes.append(effects.link[-HASH_BYTES:])
    if contents.last_index:
        contents.ended_run_ids = [run.run_id for run in preview.past_runs if not run.step_count]
        for run in (*state.past_runs, *preview.past_runs):  # One may have been continued since.
            contents.committed_steps[run.run_id] = contents.logged_steps[run.run_id] = run.step_count
        if preview.run:
            contents.logged_steps[preview.run.run_id] = preview.run.step_count
    return contents
