"""A run of 0.3.0 with partial steps fails its audit, and continues without further ones."""

import json
import shutil

from gpsl.audit.run import audit_run
from gpsl.deployment.bundle import read_bundle_file
from gpsl.deployment.provision import reissue_cluster
from gpsl.ledger.chain import MAGIC, decode_links
from tests.compatibility.test_released_data import DIRECTORY
from tests.end_to_end.command import Simulation

RELEASE = DIRECTORY / "72dc0bd-skipped-backward-unfinished"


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
    verdicts = audit_run(output / "ledger", output / "records").verdicts
    assert [verdict.status for verdict in verdicts] == ["failed", *["passed"] * 4]
