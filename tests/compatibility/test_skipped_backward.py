"""A run of 0.3.0 with partial steps fails its audit, and continues without further ones."""

import json
import shutil
from types import SimpleNamespace

import numpy as np
import safetensors.torch

from gpsl.audit.ledger_file import read_ledger
from gpsl.audit.run import audit_run
from gpsl.consensus.log_segments import read_entries
from gpsl.deployment.bundle import read_bundle_file
from gpsl.deployment.provision import reissue_cluster
from gpsl.ledger.chain import MAGIC, decode_links
from gpsl.ledger.commands import CommitWindow, decode_record
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.storage.records import encode_record
from tests.compatibility.test_released_data import DIRECTORY
from tests.end_to_end.cluster import read_run
from tests.end_to_end.command import Simulation
from tests.training.reference import assert_weights_close, load_batches, split_into_windows, train_pipelined
from tests.training.tasks import build_task

RELEASE = DIRECTORY / "72dc0bd-skipped-backward-unfinished"


def train_reference(result):
    """Train the batches in the clients' records in plain PyTorch, with the settings of workload.toml."""
    task = build_task({"optimizer": "adamw", "sample_counts": [205, 150, 90]})
    rows = (SimpleNamespace(clients=step[:, 1], indices=step[:, 2]) for step in np.array(result.steps))
    lengths = [commit.step_count for commit in result.list_commands(CommitWindow)]
    windows = split_into_windows(load_batches(task, rows), lengths)
    return train_pipelined(task, windows, depth=4, client_lr_power=0.65, skipped_windows=(6, 7))


def test_state_of_a_released_snapshot_has_its_skipped_windows(tmp_path):
    """A snapshot of format 5 has no `skipped_window_limit`, even if it covers the `SkipBackward` entry."""
    shutil.copytree(RELEASE / "output" / "replicas" / "0", tmp_path, dirs_exist_ok=True)
    files = ReplicaFiles(tmp_path)
    state = files.load_state()
    for entry in read_entries(files.consensus_directory, state.applied_index + 1):
        state.applied_index, state.applied_term = entry.index, entry.term
        if entry.payload:
            state.apply_command(decode_record(entry.payload).command, entry.payload)
    state.run.skipped_window_limit = 0
    (tmp_path / "snapshot").write_bytes(encode_record(bytes([5]) + state.encode_snapshot()))
    assert files.load_state().run.skipped_window_limit == 10


def test_stored_skip_backward_entry_applies_only_to_committed_windows(tmp_path):
    """Windows 6 and 7 have committed without a backward phase, and 8 and 9 are planned so."""
    simulation = Simulation(tmp_path)
    shutil.copytree(RELEASE, tmp_path, dirs_exist_ok=True)
    output, template = simulation.output_directory, read_bundle_file(RELEASE)
    reissue_cluster(output / "bundles", template, template.clients, template.clients)
    with simulation.start() as process:
        assert "2 windows, first window 6, are partial steps" in simulation.wait_for_exit(process, 1)
    directories = output, RELEASE / "expected"
    summary, released_summary = (json.loads((path / "summary.json").read_text()) for path in directories)
    assert summary["run_id"] == released_summary["run_id"] and summary["skipped_backward_windows"] == [6, 7]
    departure, *discards = summary["membership_events"]
    assert [departure] == released_summary["membership_events"]
    assert {(event["event"], event["step"]) for event in discards} == {("discard", 32)}
    assert summary["dropped_samples"] == released_summary["dropped_samples"] + 32
    assert summary["committed_steps"] == released_summary["committed_steps"] - 8
    assert summary["borrowed_samples"] == released_summary["borrowed_samples"]
    chain_paths = list(RELEASE.glob("output/records/*/*/chain"))
    assert len(chain_paths) == 3
    for path in chain_paths:
        assert (tmp_path / path.relative_to(RELEASE)).read_bytes().startswith(path.read_bytes())
    chain = max((path.read_bytes() for path in output.glob("records/*/*/chain")), key=len)
    digests = [link.weights_digest for link in decode_links(chain.removeprefix(MAGIC))]
    assert len(digests) > 10
    assert [window for window, digest in enumerate(digests[1:]) if digest == digests[window]] == [6, 7]
    weights = safetensors.torch.load_file(output / "model.safetensors")
    run_id = bytes.fromhex(summary["run_id"])
    result = read_run(read_ledger(output / "ledger"), output / "records", run_id, weights)
    assert_weights_close(weights, train_reference(result))
    verdicts = audit_run(output / "ledger", output / "records").verdicts
    assert [verdict.status for verdict in verdicts] == ["failed", *["passed"] * 4]
