"""Data that an earlier release stored opens in this one.

Each directory here is named after a released commit, and holds a workload and the output that `gpsl simulate`
wrote at that commit, without its logs and bundles. Add one whenever a release changes a stored format.
In a directory with the suffix `-unfinished`, the simulation was killed in mid-run, and `continued/` holds the
result with which that release finished a copy of it, with `GPSL_TEST_REPAIRED_SAMPLES` set: this release
substitutes an unreadable sample. A run from before 0.6.0 does not continue, so it needs no such result.
"""

import json
import re
import shutil
from pathlib import Path

import pytest
import safetensors.torch
import torch

from gpsl.audit.ledger_file import write_ledger
from gpsl.audit.run import audit_run
from gpsl.client.datasets.sample_list import read_sample_ids
from gpsl.consensus.log_segments import read_entries
from gpsl.deployment.bundle import read_bundle_file
from gpsl.deployment.provision import reissue_cluster
from gpsl.errors import OBSOLETE_RUN_ERROR, GpslError
from gpsl.ledger.commands import CommitWindow, DiscardSealedWindows, RecordBuild, StartRun, decode_record
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.ledger.state import ClusterState
from gpsl.model.export import read_state_dicts
from gpsl.protocol.operator_messages import ContinueRun
from gpsl.replica.coordinator.operator.continuation import plan_continuation
from gpsl.storage.blobs import read_blob
from tests.end_to_end.command import Simulation

DIRECTORY = Path(__file__).parent
UNFINISHED_RUNS = sorted(path.parent for path in DIRECTORY.glob("e5df9183*/continued"))
OBSOLETE_RUNS = sorted(set(DIRECTORY.glob("*-unfinished")) - set(DIRECTORY.glob("e5df9183*")))
RELEASES = sorted(path.parents[1] for path in DIRECTORY.glob("*/output/summary.json"))
NEWEST_RELEASE = "e5df9183"
CONTINUATION_TIMEOUT_S = 900
SAMPLE_COUNTS = [41, 30, 12]
PRESERVED_KEYS = ("run_id", "committed_steps", "borrowed_samples", "membership_events")


def assert_same_summary(summary, expected_summary, keys):
    """Releases without `epoch_losses` did not count the later epochs that a departed client missed."""
    assert {key: summary[key] for key in keys} == {key: expected_summary[key] for key in keys}
    events = [] if "epoch_losses" in expected_summary else summary["membership_events"]
    missed_count = sum(SAMPLE_COUNTS[int(e["client"])] for e in events if e["event"] == "departure")
    assert summary["dropped_samples"] == expected_summary["dropped_samples"] + missed_count


def parametrize_releases(paths):
    cases = [
        pytest.param(path, id=path.name, marks=() if NEWEST_RELEASE in path.name else pytest.mark.slow)
        for path in paths
    ]
    return pytest.mark.parametrize("release", cases)


def copy_unfinished_run(release, simulation, directory):
    """Copy `release`, and take the changelog's upgrade steps."""
    shutil.copytree(release, directory, dirs_exist_ok=True)
    workload_path = directory / "workload.toml"
    workload_path.write_text(re.sub(r"deferral_timeout_s = .*", "", workload_path.read_text()))
    template = read_bundle_file(release)  # The keys are not kept, since they would expire.
    reissue_cluster(simulation.output_directory / "bundles", template, template.clients, template.clients)


def continue_run(release, directory):
    """Finish a copy of `release`, check that its commits stay, and return the summary and the `RunResult`."""
    simulation = Simulation(directory)
    copy_unfinished_run(release, simulation, directory)
    summary, result = simulation.run_to_end(CONTINUATION_TIMEOUT_S)
    (chain_path,) = release.glob("output/replicas/0/chains/*")
    assert (directory / chain_path.relative_to(release)).read_bytes().startswith(chain_path.read_bytes())
    return summary, result


@parametrize_releases(RELEASES)
def test_released_simulation_exports_the_same_model_and_passes_its_audit(release, tmp_path):
    simulation = Simulation(tmp_path)
    shutil.copytree(release, tmp_path, dirs_exist_ok=True)
    output = simulation.output_directory
    assert audit_run(output / "ledger", output / "records").passed
    assert ReplicaFiles(output / "replicas" / "0").load_state().run.step_count > 0
    sample_lists = sorted(output.glob("clients/*/sample-lists/*"))
    sample_counts = [len(read_sample_ids(path.parent, bytes.fromhex(path.name))) for path in sample_lists]
    assert sample_counts == SAMPLE_COUNTS

    for name in ("summary.json", "model.safetensors", "ledger"):
        (output / name).unlink()
    summary, _ = simulation.run_to_end()
    expected_summary = json.loads((release / "output" / "summary.json").read_text())
    assert_same_summary(summary, expected_summary, PRESERVED_KEYS)
    weights, expected_weights = (
        safetensors.torch.load_file(path / "model.safetensors") for path in (output, release / "output")
    )
    torch.testing.assert_close(weights, expected_weights, rtol=0, atol=0)


@parametrize_releases(UNFINISHED_RUNS)
def test_unfinished_run_continues_as_its_release_would(release, tmp_path, monkeypatch):
    monkeypatch.setenv("GPSL_TEST_REPAIRED_SAMPLES", "1")
    summary, result = continue_run(release, tmp_path)
    expected_summary = json.loads((release / "continued" / "summary.json").read_text())
    cpu_classes = {record.build.cpu_class for record in result.list_commands(RecordBuild)}
    may_discard = release.name == "e5df9183-pipelined-unfinished" and len(cpu_classes) > 1
    if may_discard and (discards := result.list_commands(DiscardSealedWindows)):
        # Another processor may not reproduce the activations of the window that the release has sealed.
        for key in ("run_id", "borrowed_samples", "max_staleness_steps"):
            assert summary[key] == expected_summary[key]
        assert {event["event"] for event in summary["membership_events"]} == {"discard"}
        assert [discard.step for discard in discards] == [result.list_commands(RecordBuild)[-1].step]
        batch_size = result.list_commands(StartRun)[-1].settings.training.batch_size
        discarded_count = sum(map(len, discards[0].positions.values()))
        assert discarded_count <= batch_size * summary["max_staleness_steps"]
        assert summary["dropped_samples"] == expected_summary["dropped_samples"] + discarded_count
        assert (
            summary["committed_steps"] == expected_summary["committed_steps"] - discarded_count // batch_size
        )
        return
    assert_same_summary(summary, expected_summary, (*PRESERVED_KEYS, "max_staleness_steps", "batches_digest"))
    # Rounding differs between processors. Another window length or learning rate changes far more.
    expected_weights = safetensors.torch.load_file(release / "continued" / "model.safetensors")
    torch.testing.assert_close(result.weights, expected_weights, rtol=0, atol=1e-3)


def apply_entries(state, entries):
    for entry in entries[state.applied_index :]:
        state.applied_index = entry.index
        if entry.payload:
            state.apply_command(decode_record(entry.payload).command, entry.payload)
    return state


@pytest.mark.parametrize("release", OBSOLETE_RUNS, ids=lambda path: path.name)
def test_unfinished_run_from_before_0_6_0_replays_audits_and_exports(release, tmp_path):
    shutil.copytree(release, tmp_path, dirs_exist_ok=True)
    output = tmp_path / "output"
    files = ReplicaFiles(output / "replicas" / "0")
    entries = list(read_entries(files.consensus_directory, 1))
    replayed, restored = (apply_entries(state, entries).run for state in (ClusterState(), files.load_state()))
    assert (restored.step_count, restored.state_digest) == (replayed.step_count, replayed.state_digest)
    assert all(read_state_dicts(memoryview(read_blob(files.consensus_directory, restored.state_digest))))
    for run in (replayed, restored):
        with pytest.raises(GpslError, match="--initial-weights"):
            plan_continuation(run, ContinueRun(bytes(16), 9, None, None))
    write_ledger(output / "ledger", entries)
    result = audit_run(output / "ledger", output / "records")
    failed_promises = [verdict.promise for verdict in result.verdicts if verdict.status == "failed"]
    assert failed_promises == ["P1"] * ("skipped-backward" in release.name)
    assert list(result.skipped_backward_windows) == [6, 7, 8, 9] * ("skipped-backward" in release.name)
    assert "2" in result.deferred_steps or "deferred" not in release.name


@pytest.mark.slow
@pytest.mark.parametrize("name", ["263f9ca", "72dc0bd-deferred", "e987dbab-store"])
def test_unfinished_run_from_before_0_6_0_names_the_way_on_and_commits_no_step(name, tmp_path):
    release = DIRECTORY / f"{name}-unfinished"
    copy_unfinished_run(release, simulation := Simulation(tmp_path), tmp_path)
    with simulation.start() as process:
        assert OBSOLETE_RUN_ERROR in simulation.wait_for_exit(process, 1)
    assert count_commits(tmp_path) == count_commits(release)


def count_commits(directory):
    entries = read_entries(directory / "output" / "replicas" / "0" / "consensus", 1)
    return sum(isinstance(decode_record(e.payload).command, CommitWindow) for e in entries if e.payload)
