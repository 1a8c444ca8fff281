"""Tasks reach real replicas and clients that have none installed, as far as each clinic's policy allows."""

import random
import re
from datetime import UTC, datetime, timedelta

import pytest

from tests.cli.harness import Deployment, run_gpsl, run_gpsl_process, wait_until
from tests.model.task_files import write_files

TASK_SOURCE = """
import pathlib
import torch
import gpsl

SCALE = float(pathlib.Path("files/scale.txt").read_text())

class DeliveredTask(gpsl.Task):
    def build_client_model(self):
        return torch.nn.Linear(2, self.config["width"])

    def build_server_model(self):
        return torch.nn.Linear(self.config["width"], 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.01)

    def compute_loss(self, outputs, labels):
        return torch.nn.functional.mse_loss(outputs, labels)

    def load_dataset(self, client):
        inputs = torch.rand(24, 2, generator=torch.Generator().manual_seed(len(client.client_id)))
        return torch.utils.data.TensorDataset(inputs, SCALE * inputs)

    def export_state_dict(self, client_state, server_state):
        return {__name__: client_state["weight"]}
"""
POLICIES = {
    "approving": 'task_source = "approved"',
    "limiting": 'task_source = "signed"\nmax_values_per_sample = 6\nmax_mbit_per_s = 100',
    "slow": 'task_source = "signed"\nmax_mbit_per_s = 8',
}
LARGE_FILE = random.Random(0).randbytes(3 * 2**20)


def write_task(directory, module_name, source=TASK_SOURCE):
    write_files(directory / module_name, {f"{module_name}.py": source, "files/scale.txt": "2"})
    (directory / module_name / f"{module_name}.bin").write_bytes(LARGE_FILE)


def list_task_options(deployment, module_name, width):
    settings = (
        f'training.task="{module_name}:DeliveredTask"',
        "training.window_steps=1",
        f"task.width={width}",
    )
    options = [f"--set={setting}" for setting in (*settings, "cluster.departure_timeout_s=12")]
    return deployment.cluster_file, "--task-dir", deployment.directory / module_name, *options


def start_client(deployment, name, further_rules=""):
    (policy_path := deployment.directory / f"{name}.toml").write_text(f"{POLICIES[name]}\n{further_rules}")
    deployment.get_data_directory(name).mkdir(parents=True, exist_ok=True)
    deployment.start_client(
        name, "--policy", policy_path, "--records-dir", deployment.directory / "records" / name
    )


def format_hours(delay):
    """Return the rules for one hour a day, which begins after `delay`."""
    start = datetime.now(UTC) + delay
    return f'time_zone = "UTC"\ntraining_hours = "{start:%T}-{start + timedelta(hours=1):%T}"'


def wait_for_problem(deployment, name, text):
    def has_problem():
        return text in (deployment.get_status()["leader"] or {}).get("client_problems", {}).get(name, "")

    wait_until(has_problem)


def list_extracted_files(deployment, node):
    return sorted(path.name for path in deployment.get_state_directory(node).glob("delivered-task/*.*"))


@pytest.mark.slow
def test_missing_dependency_is_named_and_a_run_outlasts_its_ca(tmp_path, monkeypatch):
    write_task(tmp_path, "first", f"import dependency\n{TASK_SOURCE}")
    with Deployment(tmp_path, 1, ["limiting"]) as deployment:
        run_operator, options = deployment.run_operator, list_task_options(deployment, "first", 4)

        def start_nodes(further_rules=""):
            monkeypatch.setenv("PYTHONPATH", str(tmp_path / "replica-modules"))
            deployment.start_replica(0)
            monkeypatch.setenv("PYTHONPATH", str(tmp_path / "client-modules"))
            start_client(deployment, "limiting", further_rules)
            deployment.wait_for_leader()

        start_nodes()
        error = run_operator("run", "start", *options, "--no-check", "--wait", exit_code=1).stderr
        assert "replica 0: " in error and "No module named 'dependency'" in error
        write_files(tmp_path / "replica-modules", {"dependency.py": ""})
        run_operator("run", "resume", "--pause-at", 1)
        wait_for_problem(deployment, "limiting", "its host lacks the Python module 'dependency'")
        write_files(tmp_path / "client-modules", {"dependency.py": ""})
        run_operator("run", "wait", "--step", 1)

        run_operator("reissue", "--output-dir", tmp_path / "new-bundles")
        deployment.terminate_nodes(0, "limiting")
        deployment.bundles = tmp_path / "new-bundles"
        start_nodes(format_hours(timedelta(hours=1)))
        wait_until(lambda: "gpsl run sign-task" in deployment.get_status()["replicas"][0]["problem"])
        other_options = list_task_options(deployment, "first", 3)
        assert (
            "differs from the run's" in run_operator("run", "sign-task", *other_options, exit_code=1).stderr
        )
        run_operator("run", "sign-task", *options)
        run_operator("run", "resume")
        wait_for_problem(deployment, "limiting", "outside its policy's training_hours until")
        assert deployment.get_status()["run"]["committed_steps"] == 1
        deployment.terminate_nodes("limiting")
        start_client(deployment, "limiting", format_hours(timedelta(seconds=8)))
        assert "finished, step 3" in run_operator("run", "wait").stdout


@pytest.mark.slow
def test_local_task_runs_no_delivered_code_and_a_policy_limits_the_download(tmp_path, monkeypatch):
    write_task(tmp_path, "first")
    write_task(tmp_path / "installed", "first")
    with Deployment(tmp_path, 1, ["slow"]) as deployment:
        start_client(deployment, "slow")
        monkeypatch.setattr("tests.cli.harness.REPOSITORY_ROOT", tmp_path / "installed" / "first")
        deployment.start_replica(0, "--local-task")
        deployment.wait_for_leader()
        options = *list_task_options(deployment, "first", 4), "--no-check", "--wait"
        assert "finished, step 3" in deployment.run_operator("run", "start", *options).stdout
        assert list_extracted_files(deployment, 0) == []
        assert list_extracted_files(deployment, "slow") == ["first.bin", "first.py"]

        state_directory = deployment.get_state_directory("slow")
        (archive_path,) = (path for path in state_directory.glob("package/*") if not path.suffix)
        download_s = archive_path.stat().st_mtime - (state_directory / "signing-time").stat().st_mtime
        assert download_s > 0.9 * 8 * len(LARGE_FILE) / 8e6

        (tmp_path / "installed" / "first" / "files" / "scale.txt").unlink()
        export = "export", "--output", tmp_path / "model", "--bundle", deployment.bundles / "operator"
        run_gpsl_process(*export)
        assert "scale.txt" in run_gpsl_process(*export, "--local-task", exit_code=1).stderr


@pytest.mark.slow
def test_client_without_a_task_reports_its_policy(tmp_path, monkeypatch):
    write_task(tmp_path, "first")
    with Deployment(tmp_path, 1, ["local"]) as deployment:
        deployment.start_replica(0)
        deployment.get_data_directory("local").mkdir(parents=True, exist_ok=True)
        monkeypatch.setattr("tests.cli.harness.REPOSITORY_ROOT", tmp_path)
        deployment.start_client("local")
        deployment.wait_for_leader()
        deployment.run_operator("run", "start", *list_task_options(deployment, "first", 4), "--no-check")
        wait_for_problem(deployment, "local", 'its policy has task_source = "local"')


@pytest.mark.slow
def test_client_that_cannot_import_the_delivered_task_can_leave(tmp_path, monkeypatch):
    write_task(tmp_path, "first", f"import os\nassert 'IS_TASK_BROKEN' not in os.environ\n{TASK_SOURCE}")
    with Deployment(tmp_path, 1, ["limiting"]) as deployment:
        deployment.start_replica(0)
        start_client(deployment, "limiting")
        deployment.wait_for_leader()
        options = *list_task_options(deployment, "first", 4), "--no-check", "--pause-at", 1
        deployment.run_operator("run", "start", *options)
        deployment.run_operator("run", "wait", "--step", 1)
        deployment.terminate_nodes("limiting")
        monkeypatch.setenv("IS_TASK_BROKEN", "1")
        deployment.start_client("limiting", "--policy", tmp_path / "limiting.toml", "--leave")
        assert deployment.processes["limiting"].wait() == 0, deployment.read_log("limiting")
        assert "importing task 'first:DeliveredTask' failed" in deployment.read_log("limiting")


@pytest.mark.slow
def test_revoked_package_computes_no_further_step_until_it_is_approved_again(tmp_path):
    write_task(tmp_path, "first")
    with Deployment(tmp_path, 1, ["approving"]) as deployment:
        deployment.start_replica(0)
        start_client(deployment, "approving")
        deployment.wait_for_leader()
        options = *list_task_options(deployment, "first", 4), "--set=cluster.departure_timeout_s=300"
        output = deployment.run_operator("run", "start", *options, "--no-check", "--pause-at", 1).stdout
        arguments = [re.search("package ([0-9a-f]{64})", output)[1], "--bundle"]
        arguments += [deployment.bundles / "clients/approving", "--state-dir"]
        arguments += [deployment.get_state_directory("approving")]
        wait_for_problem(deployment, "approving", "approval")
        run_gpsl("package", "approve", *arguments)
        deployment.run_operator("run", "wait", "--step", 1)
        run_gpsl("package", "revoke", *arguments)
        deployment.run_operator("run", "resume")
        wait_for_problem(deployment, "approving", "approval")
        assert deployment.get_status()["run"]["committed_steps"] == 1
        run_gpsl("package", "approve", *arguments)
        deployment.run_operator("run", "wait")
