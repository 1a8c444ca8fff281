"""Replays a stored ledger of 19 steps under other checkpoint settings."""

import random
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from gpsl.audit.ledger_file import read_ledger
from gpsl.ledger import commands
from gpsl.ledger.best_checkpoints import BestCheckpoints
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.ledger.state import ClusterState, summarize_run
from gpsl.ledger.transitions.checkpoints import expire_checkpoints, record_evaluation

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
    state_digests = [
        digest for x in summarize_run(run).checkpoints for digest in (x.state_digest, *x.state_parts)
    ]
    assert reference_counts == Counter([*state_digests, *run.weights_digests])


@pytest.mark.parametrize("seed", range(30))
def test_best_checkpoint_of_every_metric_is_kept(seed):
    """Each result arrives some checkpoints late. A partial one counts only if all are partial."""
    generator, (run, _) = random.Random(seed), replay_ledger(keep_checkpoints=1)
    run.checkpoints, run.best_checkpoints, evaluated_step, results = [], BestCheckpoints(), 0, []
    for step in range(1, 40):
        run.checkpoints.append(replace(run.latest_checkpoint, step=step))
        expire_checkpoints(run, evaluated_step)
        if evaluated_step and generator.random() < 0.5:
            metrics = {name: generator.random() for name in ("loss", "auroc_mean", "f1")}
            is_partial = generator.random() < seed / 29
            results.append(
                commands.RecordEvaluation(evaluated_step, 8, metrics, [], [], is_partial=is_partial)
            )
            record_evaluation(run, results[-1])
            evaluated_step = 0
        evaluated_step = evaluated_step or step
    expire_checkpoints(run, 0)
    candidates = [result for result in results if not result.is_partial] or results
    goals = ("loss", min), ("auroc_mean", max), ("f1", min), ("f1", max)
    best_steps = {select(candidates, key=lambda result: result.metrics[name]).step for name, select in goals}
    assert {checkpoint.step for checkpoint in run.checkpoints} == best_steps | {39}


def test_rebuild_of_the_state_deletes_only_chain_files(tmp_path):
    files = ReplicaFiles(tmp_path)
    files.chains_directory.mkdir()
    for path in (files.get_chain_path(bytes(16)), files.chains_directory / "notes.txt"):
        path.touch()
    files.load_state()
    assert [path.name for path in files.chains_directory.iterdir()] == ["notes.txt"]


@pytest.mark.parametrize("has_new_code", [False, True])
def test_best_checkpoint_of_an_ended_ranking_is_kept(monkeypatch, has_new_code):
    best = BestCheckpoints()
    best.add_evaluation(commands.RecordEvaluation(1, 8, {"loss": 1.0}, [], []))
    best.has_new_code = has_new_code
    monkeypatch.setattr("gpsl.ledger.ranking.Ranking.is_incomparable", lambda *_: not has_new_code)
    best.add_evaluation(commands.RecordEvaluation(2, 8, {"loss": 2.0}, [], []))
    assert best.list_steps() == {1, 2}


@pytest.mark.parametrize(("metric", "expected_steps"), [("auroc_gap", {1, 2}), ("auroc_mean", {2})])
def test_own_metric_with_the_auroc_prefix_keeps_both_directions(metric, expected_steps):
    best = BestCheckpoints()
    for step, value in enumerate([0.1, 0.9, 0.5], 1):
        best.add_evaluation(commands.RecordEvaluation(step, 8, {metric: value}, [], []))
    assert best.list_steps() == expected_steps
