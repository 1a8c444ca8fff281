"""Experiments on 3 replicas and 10 clinics that have no Task installed, under each clinic's policy."""

import json

import pytest
from safetensors.numpy import load_file

from gpsl.cli import run_start
from gpsl.cli.run_package import SIGNING_TIME_FILE_NAME
from tests.cli.harness import Deployment, run_gpsl, run_gpsl_process, wait_until
from tests.deployment.test_task_delivery import LARGE_FILE, list_extracted_files, wait_for_problem
from tests.model.task_files import write_files

TASK_SOURCE = """
import os
import pathlib
import torch
import gpsl

with open(os.environ["IMPORT_LOG"], "a") as log:
    print(os.getcwd(), pathlib.Path("files/name.txt").read_text(), file=log)

class Samples(torch.utils.data.TensorDataset):
    def __init__(self, ids):
        rows = [torch.randn(2, generator=torch.Generator().manual_seed(sample_id)) for sample_id in ids]
        self.sample_ids, inputs = list(map(str, ids)), torch.stack(rows)
        super().__init__(SCALE * inputs, (inputs.sum(1) > 0).long())

class DeliveredTask(gpsl.Task):
    def build_client_model(self):
        return torch.nn.Linear(2, self.config["width"])

    def build_server_model(self):
        return torch.nn.Linear(self.config["width"], 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, RATE)

    def compute_loss(self, outputs, labels):
        return torch.nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        index = ord(client.client_id[-1]) % 16
        return Samples(range(1000 * index, 1000 * index + 4 + index))

    def load_validation_dataset(self, client):
        start = 1000 * (ord(client.client_id[-1]) % 16) + 500 + OFFSET
        return Samples(range(start, start + 40))

    def export_state_dict(self, client_state, server_state):
        return {f"{__name__}.{half}.{key}": value for half, state in enumerate((client_state, server_state))
                for key, value in state.items()}
"""
CONSTANTS = {"first": "SCALE, RATE, OFFSET = 1, 1e-6, 0", "second": "SCALE, RATE, OFFSET = 2, 0.3, 10"}
RUN_NAMES = ["wide", "undeclared", "baseline", "trained"]
CLINICS = [f"clinic-{index}" for index in range(10)]
APPROVING_CLINICS, LIMITING_CLINIC, PRIVATE_CLINIC = CLINICS[:8], CLINICS[8], CLINICS[9]
POLICIES = dict.fromkeys(APPROVING_CLINICS, 'task_source = "approved"') | {
    LIMITING_CLINIC: 'task_source = "signed"\nmax_values_per_sample = 5',
    PRIVATE_CLINIC: 'task_source = "signed"\nallows_row_storage = false',
}


class Fleet(Deployment):
    def start_nodes(self):
        for replica in range(3):
            self.start_replica(replica)
        for name, policy in POLICIES.items():
            write_files(self.directory, {f"{name}.toml": policy})
            self.get_data_directory(name).mkdir(parents=True)
            records_directory = self.directory / "records" / name
            self.start_client(
                name, "--policy", self.directory / f"{name}.toml", "--records-dir", records_directory
            )
        self.wait_for_leader()

    def list_task_options(self, module_name, width):
        settings = f'training.task="{module_name}:DeliveredTask"', "training.automatic_schedule=false"
        options = [f"--set={setting}" for setting in (*settings, f"task.width={width}")]
        return self.cluster_file, "--task-dir", self.directory / module_name, *options

    def queue_run(self, name, module_name, width, *options):
        """Return the package's id."""
        arguments = "run", "start", *self.list_task_options(module_name, width), "--name", name, "--queue"
        output = self.run_operator(*arguments, "--no-check", *options).stdout
        return output.partition("Signed Task package ")[2].partition(".")[0]

    def run_clinic_command(self, name, *arguments, run=run_gpsl, exit_code=0):
        options = "--bundle", self.bundles / "clients" / name, "--state-dir", self.get_state_directory(name)
        return run("package", *arguments, *options, exit_code=exit_code).stdout

    def read_json(self, *arguments):
        return json.loads(self.run_operator(*arguments, "--json").stdout)

    def list_phases(self):
        return [(run["name"], run["phase"]) for run in self.read_json("run", "list")]

    def list_imports(self, node):
        """Return the name of each Task whose code has run at `node`."""
        lines = (self.directory / "imports.log").read_text().splitlines()
        prefix = f"{self.get_state_directory(node)}/"
        return list(dict.fromkeys(line.split()[-1] for line in lines if line.startswith(prefix)))


def check_tampered_upload(fleet, monkeypatch):
    sign_task = run_start.sign_task
    with monkeypatch.context() as patch:
        patch.setattr(
            run_start, "sign_task", lambda settings, data, *rest: sign_task(settings, data[:-1] + b"#", *rest)
        )
        result = fleet.run_operator(
            "run", "start", *fleet.list_task_options("first", 4), "--no-check", exit_code=1
        )
    assert "differs from what the operator has signed" in result.stderr and fleet.list_phases() == []


def tamper_with_download(fleet, name):
    """Change the archive so that its Task would log another name."""
    (path,) = (path for path in fleet.get_state_directory(name).glob("package/*") if not path.suffix)
    content = path.read_bytes()
    path.write_bytes(content.replace(b"first-name", b"forged-one"))
    assert path.read_bytes() != content


@pytest.mark.slow
def test_two_tasks_are_delivered_approved_queued_trained_compared_and_evaluated(tmp_path, monkeypatch):
    for name, constants in CONSTANTS.items():
        write_files(
            tmp_path / name, {f"{name}.py": f"{constants}\n{TASK_SOURCE}", "files/name.txt": f"{name}-name"}
        )
        (tmp_path / name / f"{name}.bin").write_bytes(LARGE_FILE)
    monkeypatch.setenv("IMPORT_LOG", str(tmp_path / "imports.log"))
    with Fleet(tmp_path, 3, CLINICS) as fleet:
        run_operator = fleet.run_operator
        fleet.start_nodes()
        check_tampered_upload(fleet, monkeypatch)

        # A forbidden cut holds the queue, and neither code nor a row reaches or leaves the refusing clinics.
        options = (
            *fleet.list_task_options("first", 8),
            "--example-data",
            tmp_path,
            "--name",
            "wide",
            "--queue",
        )
        fleet.run_operator_process("run", "start", *options)
        undeclared_id = fleet.queue_run("undeclared", "first", 6)
        first_id = fleet.queue_run("baseline", "first", 4, "--pause-at", 3)
        fleet.queue_run("mistake", "first", 2)
        second_id = fleet.queue_run("trained", "second", 3, "--set=training.epochs=2")
        run_operator("run", "delete", "mistake")
        wait_for_problem(fleet, LIMITING_CLINIC, "max_values_per_sample = 5, but each sample would send 9")
        wait_for_problem(fleet, CLINICS[0], "requires the clinic's approval")
        assert "sends activations float32[8]" in fleet.run_clinic_command(CLINICS[0], "show")
        assert fleet.list_phases() == list(zip(RUN_NAMES, ["starting", *["queued"] * 3], strict=True))
        assert not any(
            client["uploaded_bytes"] for name, client in fleet.get_clients().items() if name != PRIVATE_CLINIC
        )
        assert fleet.list_imports(LIMITING_CLINIC) == []
        run_operator("run", "stop")

        # Without a declared row, a clinic measures the cut: by its own command, or before it sends a row.
        wait_for_problem(fleet, LIMITING_CLINIC, "max_values_per_sample = 5, but each sample would send 7")
        wait_for_problem(fleet, CLINICS[1], f"approval of Task package {undeclared_id[:16]}")
        fleet.run_clinic_command(CLINICS[1], "approve", undeclared_id[:16])
        output = fleet.run_clinic_command(
            CLINICS[1], "check", undeclared_id, run=run_gpsl_process, exit_code=None
        )
        assert "sends activations float32[6]" in output
        run_operator("run", "stop")

        # The approval of one [task] table does not cover another, and a changed download never runs.
        for name in CLINICS[:2]:
            wait_for_problem(fleet, name, f"approval of Task package {first_id[:16]}")
        for name in APPROVING_CLINICS[1:]:
            fleet.run_clinic_command(name, "approve", first_id)
        package = json.loads(fleet.run_clinic_command(CLINICS[0], "show", "--json"))
        assert [file["path"] for file in package["files"]] == ["files/name.txt", "first.bin", "first.py"]
        assert fleet.list_imports(CLINICS[0]) == [] == list_extracted_files(fleet, CLINICS[0])
        tamper_with_download(fleet, CLINICS[0])
        fleet.run_clinic_command(CLINICS[0], "approve", first_id)
        for name in APPROVING_CLINICS:
            fleet.run_clinic_command(name, "approve", second_id)
        run_operator("run", "wait", "--step", 3)
        fleet.kill_node(killed_replica := fleet.wait_for_leader())
        run_operator("run", "resume")
        assert "finished, step 22" in run_operator("run", "wait").stdout
        assert fleet.list_phases() == list(zip(RUN_NAMES, ["stopped"] * 2 + ["finished"] * 2, strict=True))
        for name in CLINICS:
            assert fleet.list_imports(name) == ["first-name", "second-name"]
            assert list_extracted_files(fleet, name) == ["second.bin", "second.py"]
        fleet.start_replica(killed_replica)

        # Each clinic has 30 samples in both runs. One clinic's results are not stored.
        comparison = fleet.read_json("run", "compare", "baseline", "trained")
        pooled, smallest = comparison["pooled"], comparison["smallest_clients"]
        assert (pooled["sample_count"], comparison["omitted_clients"]) == (270, [PRIVATE_CLINIC])
        assert (smallest["sample_count"], smallest["clients"]) == (30, CLINICS[:1])
        assert pooled["metrics"]["accuracy"]["interval"][0] > 0 > pooled["metrics"]["loss"]["interval"][1]
        assert "excludes seed noise" in comparison["note"]

        fleet.run_operator_process(
            "export", "--run", "trained", "--output", weights_path := tmp_path / "model"
        )
        assert load_file(weights_path)["second.0.weight"].shape == (3, 2)
        options = *fleet.list_task_options("second", 3), "--weights", weights_path, "--json"
        result = json.loads(fleet.run_operator_process("evaluate", *options).stdout)
        expected = fleet.read_json("run", "metrics", "--run", "trained")
        assert (result["metrics"], result["clients"]) == (expected["metrics"], expected["clients"])
        assert [client["name"] for client in result["clients"]] == CLINICS and result["step"] == 0

        # The trained run continues after its evaluation, unless the leader hides a later training run.
        time_path = fleet.bundles / "operator" / SIGNING_TIME_FILE_NAME
        latest_ms = int((signing_time := time_path.read_text()).split()[-2])
        time_path.write_text(f"{signing_time}{latest_ms + 1} {bytes(16).hex()}\n")
        assert "suspect the leader" in run_operator("run", "continue", "--epochs", 3, exit_code=1).stderr
        time_path.write_text(signing_time)
        run_operator("run", "continue", "--epochs", 3)
        assert "finished, step 32" in run_operator("run", "wait").stdout
        audit = "audit", "--records", tmp_path / "records"
        assert fleet.read_json(*audit, "--run", result["run_id"])["committed_steps"] == 0

        run_operator("run", "files", "--run", "baseline", "--output-dir", tmp_path / "copy")
        assert (tmp_path / "copy" / "first.bin").read_bytes() == LARGE_FILE
        run_operator("run", "delete", "baseline")
        assert (
            "was deleted"
            in run_operator("export", "--run", "baseline", "--output", weights_path, exit_code=1).stderr
        )
        audit_result = fleet.read_json(*audit)
        assert (audit_result["run_id"], audit_result["committed_steps"]) == (expected["run_id"], 32)
        run_operator(*audit, "--run-id", "baseline")
        wait_until(lambda: list_extracted_files(fleet, killed_replica) == ["second.bin", "second.py"])
