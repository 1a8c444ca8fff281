"""A run's name selects it wherever its id does, and `gpsl run list` shows it."""

import json

import msgspec
import pytest
from typer.testing import CliRunner

from gpsl.audit.replay.history import extract_run
from gpsl.audit.result import Findings
from gpsl.cli.common import select_run
from gpsl.cli.main import app
from gpsl.consensus.interface import Entry
from gpsl.deployment.bundle import load_bundle
from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.state import PastRun
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.settings import RunSettings
from tests.end_to_end.cluster import BATCH_SIZE, SAMPLE_COUNTS, Cluster
from tests.training.tasks import TASK_NAME


@pytest.mark.parametrize(("selector", "index"), [("a", 2), ("aa", 0), ("AB", 1), ("trial", 4), ("dd", 3)])
def test_name_precedes_an_id_prefix_and_passes_to_the_successor_of_a_failed_trial(selector, index):
    names = {b"\xaa": None, b"\xab": None, b"\xcc": "a", b"\xdd": "trial"}
    starts = [commands.StartRun(16 * byte, RunSettings(name=name)) for byte, name in names.items()]
    starts.append(plan_successor(RunState(starts[-1].run_id, starts[-1].settings, 0, None, None, b""), ""))
    starts.append(commands.StartRun(bytes(16), RunSettings()))
    entries = [Entry(1, number, commands.encode_record(start, 0)) for number, start in enumerate(starts, 1)]
    runs = [PastRun(start.run_id, start.settings, 0, [], None) for start in starts]
    assert select_run(runs, selector).run_id == starts[index].run_id
    assert extract_run(entries, selector, Findings()).start.run_id == starts[index].run_id


@pytest.mark.slow
def test_names_survive_a_failover(tmp_path):
    def run_command(*arguments, exit_code=0):
        bundle = cluster.directory.bundles / "operator"
        result = CliRunner().invoke(app, list(map(str, [*arguments, "--bundle", bundle])))
        assert bool(result.exit_code) == bool(exit_code), (result.output, result.exception)
        return f"{result.output}{result.exception}" if exit_code else result.stdout

    with Cluster(tmp_path, replica_count=3) as cluster:
        document = {
            "training": {"task": TASK_NAME, "batch_size": BATCH_SIZE, "max_steps": 4},
            "task": {"sample_counts": SAMPLE_COUNTS},
        }
        lines = [f"[{name}]\n{format_table(document[name])}" for name in ("training", "task")]
        addresses = load_bundle(cluster.directory.bundles / "operator", "operator").replicas.addresses
        lines += [f"[[replicas]]\n{format_table(msgspec.structs.asdict(a))}" for a in addresses.values()]
        (path := tmp_path / "cluster.toml").write_text("\n".join(lines))
        start = "run", "start", path, "--no-check", "--name"
        assert json.loads(run_command("run", "list", "--json")) == []
        run_command(*start, "Baseline", "--wait")
        cluster.processes.kill_replica(cluster.wait_until(lambda _: True).replica_id)
        assert "already has the name 'Baseline'" in run_command(*start, "Baseline", exit_code=1)
        for invalid_name in ("", "a b", "a" * 65, "0" * 32):
            assert "a run's name must" in run_command(*start, invalid_name, exit_code=1)
        run_command(*start, "second", "--pause-at", 2, "--wait")
        rows = json.loads(run_command("run", "list", "--json"))
        summaries = [(row["name"], row["phase"], row["committed_steps"]) for row in rows]
        assert summaries == [("Baseline", "finished", 4), ("second", "paused", 2)]
        assert "Baseline" in run_command("run", "list") and "(second)" in run_command("status")
        assert "step 4 " in run_command(
            "export", "--run", "Baseline", "--prefixed", "--output", tmp_path / "model"
        )
        audit = run_command("audit", "--run", "Baseline", "--records", cluster.directory.records, "--json")
        assert json.loads(audit)["run_id"] == rows[0]["run_id"]


def format_table(values):
    return "\n".join(f"{key} = {json.dumps(value)}" for key, value in values.items() if value is not None)
