"""Data that an earlier release stored opens in this one.

Each directory here is named after a released commit, and holds a workload and the output that `gpsl simulate`
wrote at that commit, without its logs and bundles. Add one whenever a release changes a stored format.
In a directory with the suffix `-unfinished`, the simulation was killed in mid-run, and `continued/` holds the
result with which that release finished a copy of it, with `GPSL_TEST_REPAIRED_SAMPLES` set: this release
substitutes an unreadable sample. Without `continued/`, the current schedule decides the result.
`current-model.safetensors` holds the final weights of this release, where its update differs on purpose.
"""

import itertools
import json
import re
import shutil
from collections import OrderedDict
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
from gpsl.errors import OLD_RUN_HINT
from gpsl.ledger.commands import DiscardSealedWindows, DropSamples, RecordBuild, StartRun
from gpsl.ledger.replica_files import ReplicaFiles
from tests.end_to_end.command import Simulation
from tests.training.tasks import CLASSES, FEATURES, build_task

DIRECTORY = Path(__file__).parent
UNFINISHED_RUNS = sorted(path.parent for path in DIRECTORY.glob("*/continued"))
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


def measure_accuracy(weights, config):
    task = build_task(config)
    halves = OrderedDict(client=task.build_client_model(), server=task.build_server_model())
    model = torch.nn.Sequential(halves)
    model.load_state_dict(weights)
    features = torch.randn(2000, FEATURES, generator=torch.Generator().manual_seed(0))
    return (model(features).argmax(1) == features[:, :CLASSES].argmax(1)).float().mean()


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
    may_discard = release.name == "30b5bc1-pipelined-unfinished" and len(cpu_classes) > 1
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
    if release.name == "72dc0bd-unfinished":  # Its integrated update had three times the Task's rate.
        assert measure_accuracy(result.weights, {}) > measure_accuracy(expected_weights, {}) - 0.005
        expected_weights = safetensors.torch.load_file(release / "current-model.safetensors")
    torch.testing.assert_close(result.weights, expected_weights, rtol=0, atol=1e-3)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "sample_counts", "epochs", "released_accuracy"),
    [("77b8ade-unfinished", [205, 150, 30], 2, 0.854), ("263f9ca-unfinished", [820, 600, 121], 4, 0.928)],
)
def test_unfinished_run_with_skipped_samples_goes_on_with_substitutes(
    name, sample_counts, epochs, released_accuracy, tmp_path
):
    summary, result = continue_run(DIRECTORY / name, tmp_path)
    assert summary["dropped_samples"] == 2 * epochs
    assert measure_accuracy(result.weights, {}) > released_accuracy - 0.02
    assert {command.is_substituted for command in result.list_commands(DropSamples)} == {False, True}
    for epoch, (client, count) in itertools.product(range(epochs), enumerate(sample_counts)):
        assert result.list_indices(epoch, client) == [i for i in range(count) if client or i not in (3, 17)]


@pytest.mark.slow
def test_unfinished_run_with_a_ramp_keeps_the_summary_of_its_release(tmp_path):
    """`continued-summary.json` is that of a copy which the release finished with the samples unreadable."""
    release = DIRECTORY / "263f9ca-unfinished"
    summary, _ = continue_run(release, tmp_path)
    expected_summary = json.loads((release / "continued-summary.json").read_text())
    # That release committed the earlier windows in flight before it recorded an unreadable sample.
    for event, expected in zip(
        summary["membership_events"], expected_summary["membership_events"], strict=True
    ):
        assert 0 <= expected.pop("step") - event.pop("step") <= 24
    assert_same_summary(summary, expected_summary, (*PRESERVED_KEYS, "max_staleness_steps"))


@pytest.mark.slow
@pytest.mark.timeout(CONTINUATION_TIMEOUT_S)
@pytest.mark.parametrize("release", ["77b8ade", "72dc0bd"])
def test_run_that_was_killed_during_its_trial_finishes(release, tmp_path):
    summary, result = continue_run(DIRECTORY / f"{release}-trial-unfinished", tmp_path)
    assert (summary["committed_steps"], summary["dropped_samples"]) == (10_002, 0)
    assert measure_accuracy(result.weights, {"variant": "wide_server"}) > 0.9


@pytest.mark.slow
def test_run_that_was_killed_during_a_deferral_names_the_way_on_and_keeps_its_data(tmp_path):
    copy_unfinished_run(
        DIRECTORY / "72dc0bd-deferred-unfinished", simulation := Simulation(tmp_path), tmp_path
    )
    with simulation.start() as process:
        assert OLD_RUN_HINT in simulation.wait_for_exit(process, 1)
    output = simulation.output_directory
    files = ReplicaFiles(output / "replicas" / "0")
    write_ledger(output / "ledger", list(read_entries(files.consensus_directory, 1)))
    result = audit_run(output / "ledger", output / "records")
    assert result.passed and list(result.deferred_steps) == ["2"]
