"""Replays a stored ledger of 19 steps under other checkpoint settings."""

from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from gpsl.audit.ledger_file import read_ledger
from gpsl.ledger import commands
from gpsl.ledger.state import ClusterState, summarize_run

LEDGER_PATH = Path(__file__).parents[1] / "compatibility" / "263f9ca" / "output" / "ledger"


def replay_ledger(**training):
    """Return the run, and the reference count of each blob that has one."""
    state, reference_counts = ClusterState(), Counter()
    for entry in filter(lambda entry: entry.payload, read_ledger(LEDGER_PATH)):
        command = commands.decode_record(entry.payload).command
        if isinstance(command, commands.StartRun):
            settings = replace(command.settings, training=replace(command.settings.training, **training))
            command = replace(command, settings=settings)
        reference_counts.update(entry.added_blobs)
        reference_counts.subtract(state.apply_command(command, entry.payload).released_blobs)
    assert min(reference_counts.values()) == 0
    return state.run, +reference_counts


@pytest.mark.parametrize("interval_steps", [1, 4])
@pytest.mark.parametrize("kept_count", [1, 3, 100])
def test_only_the_newest_checkpoints_and_the_last_state_keep_their_blobs(interval_steps, kept_count):
    complete_run, _ = replay_ledger(checkpoint_interval_steps=interval_steps)
    assert len(complete_run.checkpoints) > 3
    run, reference_counts = replay_ledger(
        checkpoint_interval_steps=interval_steps, keep_checkpoints=kept_count
    )
    assert run.checkpoints == complete_run.checkpoints[-kept_count:]
    state_digests = [checkpoint.state_digest for checkpoint in summarize_run(run).checkpoints]
    assert reference_counts == Counter([*state_digests, *run.weights_digests])
