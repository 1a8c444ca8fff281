"""An evaluation in the middle of a stored run changes nothing of that run."""

from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from gpsl.audit.ledger_file import read_ledger
from gpsl.consensus.interface import Entry
from gpsl.ledger import commands
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.ledger.state import ClusterState
from tests.ledger.test_checkpoint_retention import LEDGER_PATH

EVALUATION_ID, WEIGHTS_DIGEST = b"evaluation", b"initial weights"
STORED_COMMANDS = [commands.decode_record(e.payload).command for e in read_ledger(LEDGER_PATH) if e.payload]
(START,) = (command for command in STORED_COMMANDS if isinstance(command, commands.StartRun))
(INITIALIZATION,) = (command for command in STORED_COMMANDS if isinstance(command, commands.InitializeRun))
EVALUATION = commands.StartRun(EVALUATION_ID, START.settings.disable_training(), suspends_training_run=True)
DETOUR = [EVALUATION, INITIALIZATION, commands.StopRun(), commands.ReopenRun(START.run_id)]


def apply_commands(state, command_list):
    """Return how often each blob is released."""
    released = Counter()
    for command in command_list:
        state.applied_index += 1
        released.update(state.apply_command(command, b"").released_blobs)
    return released


def build_finished_state():
    """Its run had a trial, and so still refers to its initial weights."""
    apply_commands(state := ClusterState(), STORED_COMMANDS)
    pipeline = replace(INITIALIZATION.pipeline, trial=True)
    state.run.initialization = replace(INITIALIZATION, pipeline=pipeline)
    state.run.initial_weights_digest = WEIGHTS_DIGEST
    assert pipeline.may_abandon_run and state.run.is_finished
    return state


def test_reopened_run_has_its_former_state_and_previous_run():
    state, expected = build_finished_state(), build_finished_state()
    assert not apply_commands(state, DETOUR[:1])
    state = ClusterState.decode_snapshot(state.encode_snapshot())
    apply_commands(state, DETOUR[1:])
    expected.run.timers = commands.RecordTimers()
    assert ClusterState(run=state.run).encode_snapshot() == ClusterState(run=expected.run).encode_snapshot()
    assert [run.run_id for run in state.past_runs] == [EVALUATION_ID] and state.get_previous_run_id() == b""


@pytest.mark.parametrize(
    "command_list",
    [DETOUR, DETOUR[:3], [replace(EVALUATION, suspends_training_run=False), *DETOUR[1:3]], []],
    ids=["reopened", "suspended", "format 6", "no evaluation"],
)
def test_initial_weights_are_released_once(command_list):
    released = apply_commands(state := build_finished_state(), command_list)
    assert released[WEIGHTS_DIGEST] == (state.suspended_run is None and state.run.run_id != START.run_id)
    released += apply_commands(state, [commands.StartRun(b"next", START.settings)])
    assert state.suspended_run is None
    assert (released + apply_commands(state, [commands.DeleteRun(START.run_id)]))[WEIGHTS_DIGEST] == 1


@pytest.mark.parametrize("command", [commands.StopRun(), commands.DeleteRun(START.run_id)])
def test_stopped_or_deleted_run_is_not_suspended(command):
    is_stop = isinstance(command, commands.StopRun)
    apply_commands(
        state := build_finished_state(), [command, EVALUATION] if is_stop else [EVALUATION, command]
    )
    assert state.suspended_run is None


def test_rebuilt_chain_omits_the_evaluation(tmp_path):
    def rebuild_chain(command_list):
        entries = [Entry(1, 1, commands.encode_record(command, 0.0, "")) for command in command_list]
        with mock.patch("gpsl.ledger.replica_files.read_entries", return_value=entries):
            (files := ReplicaFiles(tmp_path)).rebuild_chain(START.run_id, 1, len(entries))
        return files.get_chain_path(START.run_id).read_bytes()

    index = [type(command) for command in STORED_COMMANDS].index(commands.CommitWindow) + 1
    interrupted = [*STORED_COMMANDS[:index], *DETOUR, *STORED_COMMANDS[index:]]
    assert rebuild_chain(interrupted) == rebuild_chain(STORED_COMMANDS)


def test_snapshot_is_unusable_without_the_chain_of_the_suspended_run(tmp_path):
    files, entries = ReplicaFiles(tmp_path), list(read_ledger(LEDGER_PATH))
    state = ClusterState()
    for entry in filter(lambda entry: entry.payload, entries):
        state.apply_command(commands.decode_record(entry.payload).command, entry.payload)
    apply_commands(state, [EVALUATION])
    state.applied_term, state.applied_term_nonce = entries[0].term_id
    with mock.patch("gpsl.ledger.replica_files.read_entries", side_effect=lambda *_: iter(entries)):
        files.rebuild_chain(START.run_id, 1, len(entries))
        files.save_snapshot(state.encode_snapshot())
        assert files.load_state().suspended_run
        files.get_chain_path(START.run_id).unlink()
        assert files.load_state().run is None
