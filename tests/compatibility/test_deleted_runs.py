"""Deleting a run of an earlier release frees exactly the blobs that its ledger still references."""

from collections import Counter
from pathlib import Path

import pytest

from gpsl.consensus.log_segments import read_entries
from gpsl.ledger import commands
from gpsl.ledger.state import ClusterState
from gpsl.settings import RunSettings

DIRECTORIES = sorted(Path(__file__).parent.glob("*/output/replicas/0/consensus"))


@pytest.mark.parametrize("directory", DIRECTORIES, ids=lambda path: path.parents[3].name)
@pytest.mark.parametrize("is_last_run", [False, True])
def test_deletion_releases_each_reference_once(directory, is_last_run):
    state, references = ClusterState(), Counter()
    for entry in read_entries(directory):
        references.update(entry.added_blobs)
        references.subtract(entry.released_blobs)
        if entry.payload:
            state.apply_command(commands.decode_record(entry.payload).command, entry.payload)
    assert +references
    deletions = [commands.DeleteRun(run.run_id) for run in (*state.past_runs, state.run)]
    start = commands.StartRun(b"next", RunSettings())
    for command in (commands.StopRun(), *([*deletions, start] if is_last_run else [start, *deletions])):
        references.subtract(state.apply_command(command, b"").released_blobs)
    assert set(references.values()) == {0}
