"""A client without its state directory restores its split from the summary that a run inherits."""

from gpsl.ledger import commands
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.epoch.inventory import build_split_context
from gpsl.settings import RunSettings


def test_evaluations_do_not_replace_the_summary_of_the_last_training_run():
    state, inherited = ClusterState(), []
    for index, is_evaluation in enumerate([True, False, True, True, False, False]):
        state.apply_command(
            commands.StartRun(bytes([index]), RunSettings(is_evaluation=is_evaluation), None), b""
        )
        inherited.append(state.run.split_summaries.get(0))
        state.run.split_summaries[0] = bytes([index])
        state = ClusterState.decode_snapshot(state.encode_snapshot())
    assert inherited == [None, None, b"\1", b"\1", b"\1", b"\4"]


def test_evaluation_of_an_export_begins_with_the_summary_of_its_run():
    state, inherited = ClusterState(), []
    for index, source_id in enumerate([b"", b"", b"\0", b"unknown", b""]):
        settings = RunSettings(is_evaluation=bool(source_id), weights_run_id=source_id)
        state.apply_command(commands.StartRun(bytes([index]), settings, None), b"")
        inherited.append(state.run.split_summaries.get(0))
        state.run.split_summaries[0] = bytes([index])
        state = ClusterState.decode_snapshot(state.encode_snapshot())
    assert inherited == [None, b"\0", b"\0", b"\1", b"\1"]


def test_evaluation_knows_whether_the_exported_run_had_initial_weights():
    state, flags = ClusterState(), []
    starts = [(None, b""), (b"w", b"\0"), (b"w", b""), (b"w", b"\2"), (b"w", b"\0"), (b"w", b"unknown")]
    for index, (digest, source_id) in enumerate(starts):
        settings = RunSettings(is_evaluation=bool(source_id), weights_run_id=source_id)
        state.apply_command(commands.StartRun(bytes([index]), settings, digest), b"")
        state = ClusterState.decode_snapshot(state.encode_snapshot())
        flags.append(build_split_context(state.run, 0, 0).has_export_sources)
    assert flags == [True, False, True, True, False, True]
