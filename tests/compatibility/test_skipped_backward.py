"""A run of 0.3.0 with partial steps fails its audit, and does not continue if it has planned more."""

import shutil

from gpsl.audit.ledger_file import write_ledger
from gpsl.audit.run import audit_run
from gpsl.consensus.log_segments import read_entries
from gpsl.deployment.bundle import read_bundle_file
from gpsl.deployment.provision import reissue_cluster
from gpsl.errors import OLD_RUN_HINT
from gpsl.ledger.commands import CommitWindow, decode_record
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.model.export import read_state_dicts
from gpsl.storage.blobs import read_blob
from gpsl.storage.records import encode_record
from tests.compatibility.test_released_data import DIRECTORY
from tests.end_to_end.command import Simulation

RELEASE = DIRECTORY / "72dc0bd-skipped-backward-unfinished"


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


def test_run_with_planned_partial_steps_is_refused_and_keeps_its_data(tmp_path):
    """Windows 6 and 7 have committed without a backward phase, and 8 and 9 are planned so."""
    simulation = Simulation(tmp_path)
    shutil.copytree(RELEASE, tmp_path, dirs_exist_ok=True)
    output, template = simulation.output_directory, read_bundle_file(RELEASE)
    reissue_cluster(output / "bundles", template, template.clients, template.clients)
    with simulation.start() as process:
        assert OLD_RUN_HINT in simulation.wait_for_exit(process, 1)
    consensus_directory = ReplicaFiles(output / "replicas" / "0").consensus_directory
    entries = list(read_entries(consensus_directory, 1))
    records = [decode_record(entry.payload).command for entry in entries if entry.payload]
    commits = [command for command in records if isinstance(command, CommitWindow)]
    assert len(commits) == 8
    assert read_state_dicts(memoryview(read_blob(consensus_directory, commits[-1].state_digest)))
    write_ledger(output / "ledger", entries)
    result = audit_run(output / "ledger", output / "records")
    assert list(result.skipped_backward_windows) == [6, 7, 8, 9]
    assert [verdict.status == "failed" for verdict in result.verdicts] == [True, *[False] * 4]
