"""Only clients with the run's Task code serve it, and results of different code are kept apart."""

import os
import random
from unittest import mock

import pytest

from tests.cli.harness import Deployment, run_gpsl, wait_until
from tests.model.task_files import generate_project, install_files, reformat_source, write_files

TASK_NAME = "clinic_task:ClinicTask"
TASK_SOURCE = """
import torch
import gpsl

class ClinicTask(gpsl.Task):
    weight = 1

    def build_client_model(self):
        return torch.nn.Linear(2, 2)

    def build_server_model(self):
        return torch.nn.Linear(2, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.01)

    def compute_loss(self, outputs, labels):
        return self.weight * torch.nn.functional.mse_loss(outputs, labels)

    def compute_metrics(self, outputs, labels):
        return {"score": 100.0}

    def load_dataset(self, client, seed=0):
        from clinic_labels import COLUMNS
        inputs = torch.rand(40, 2, generator=torch.Generator().manual_seed(seed))
        dataset = torch.utils.data.TensorDataset(inputs, inputs[:, COLUMNS])
        dataset.sample_ids = [f"{seed}/{index}" for index in range(40)]
        return dataset

    def load_validation_dataset(self, client):
        return self.load_dataset(client, seed=1)
"""
SOURCES = {"clinic_task.py": TASK_SOURCE, "clinic_labels.py": "COLUMNS = [0, 1]"}
OUTDATED_SOURCES = SOURCES | {"clinic_labels.py": "COLUMNS = [1, 0]"}
NEW_SOURCES = SOURCES | {"clinic_task.py": TASK_SOURCE.replace("100.0", "1.0")}
SETTINGS = [
    *(f'training.task="{TASK_NAME}"', "training.window_steps=1", "training.pipeline_depth=1"),
    *("training.epochs=3", "training.checkpoint_interval_steps=2", "cluster.departure_timeout_s=6"),
    *("training.early_stopping_metric=score:max", "training.early_stopping_evaluations=3"),
]


def start_node(deployment, node, sources, *options):
    """Each host has its own directory of Task files."""
    write_files(directory := deployment.directory / "code" / str(node), sources)
    with mock.patch.dict(os.environ, PYTHONPATH=str(directory)):
        if isinstance(node, int):
            deployment.start_replica(node)
        else:
            deployment.get_data_directory(node).mkdir(parents=True, exist_ok=True)
            deployment.start_client(
                node, "--task", TASK_NAME, "--records-dir", deployment.directory / "records" / node, *options
            )


def wait_for_leader_status(deployment, field):
    return wait_until(
        lambda: (status := deployment.get_status())["leader"] and status["leader"][field] and status
    )


def assert_only_refusal(status, client_name, file_name, step):
    problem = f"its Task code differs from the run's: {file_name} is changed"
    assert (status["leader"]["client_problems"], status["run"]["committed_steps"]) == (
        {client_name: problem},
        step,
    )


@pytest.mark.slow
def test_other_code_is_refused_until_it_is_corrected_or_accepted(tmp_path):
    with Deployment(tmp_path, 1, ["a", "b"]) as deployment:
        run_operator = deployment.run_operator
        for node, sources in ((0, SOURCES), ("a", SOURCES), ("b", OUTDATED_SOURCES)):
            start_node(deployment, node, sources)
        options = [f"--set={setting}" for setting in SETTINGS]
        run_operator("run", "start", deployment.cluster_file, "--no-check", "--pause-at", 3, *options)
        assert_only_refusal(wait_for_leader_status(deployment, "client_problems"), "b", "clinic_labels.py", 0)
        write_files(tmp_path / "code" / "b", SOURCES)
        run_operator("run", "wait", "--step", 3)

        # A new leader admits a, which still runs the code that it has imported. The drop guard keeps b.
        write_files(tmp_path / "code" / "a", NEW_SOURCES)
        deployment.terminate_nodes(0, "b")
        start_node(deployment, "b", OUTDATED_SOURCES)
        start_node(deployment, 0, SOURCES)
        wait_for_leader_status(deployment, "client_problems")
        run_operator("run", "resume")
        assert_only_refusal(wait_for_leader_status(deployment, "blocked_reason"), "b", "clinic_labels.py", 3)

        run_operator("run", "pause")
        deployment.terminate_nodes(0)
        start_node(deployment, 0, NEW_SOURCES)
        write_files(tmp_path / "code" / "b", NEW_SOURCES)
        wait_until(lambda: "accept-build" in str(deployment.get_status()["replicas"]))
        run_operator("replicas", "accept-build", "--replica", 0)
        wait_until(lambda: (deployment.get_status()["leader"] or {}).get("connected_clients") == 2)
        run_operator("run", "resume")
        assert "finished early, step 10 of" in run_operator("run", "wait").stdout
        assert not deployment.get_status()["leader"]["client_problems"]
        run_operator("audit", "--bundle", deployment.bundles / "operator", "--records", tmp_path / "records")

        arguments = "export", "--output", tmp_path / "model.safetensors"
        with install_files(tmp_path / "operator", NEW_SOURCES):
            result = run_operator(*arguments, "--best", "score:max")
            assert "Wrote step 4 " in result.stdout and "the results up to step 2" in result.stderr
            assert "has trained step 2" in run_operator(*arguments, "--step", 2, exit_code=1).stderr
            for option in ("--prefixed", "--allow-changed-task"):
                run_operator(*arguments, "--step", 2, option)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [0])
def test_only_clients_with_an_edited_file_are_refused_and_they_can_leave(tmp_path, seed):
    sources = generate_project(generator := random.Random(seed)) | SOURCES
    sources["clinic_labels.py"] += "\nimport study.task\nVALUE = 1"
    edited_files = dict(zip(generator.sample("abc", 2), generator.sample(list(sources), 2), strict=True))
    with Deployment(tmp_path, 1, list("abc")) as deployment:
        start_node(deployment, 0, sources)
        for client in "abc":
            copies = dict(sources)
            if name := edited_files.get(client):
                copies[name] = copies[name].replace("= 1", "= 2")
            start_node(deployment, client, {key: reformat_source(copies[key], generator) for key in copies})
        options = [f"--set={setting}" for setting in SETTINGS[:4]]
        deployment.run_operator("run", "start", deployment.cluster_file, "--no-check", *options)

        def find_decided_status():
            status = deployment.get_status()
            problems = status["leader"]["client_problems"] if status["leader"] else {}
            return (len(problems) >= 2 or (status["run"] and status["run"]["committed_steps"])) and status

        status = wait_until(find_decided_status)
        assert status["run"]["committed_steps"] == 0, "clients with other code have trained"
        assert status["leader"]["client_problems"] == {
            client: f"its Task code differs from the run's: {name} is changed"
            for client, name in edited_files.items()
        }
        deployment.terminate_nodes(*edited_files)
        for client in edited_files:
            start_node(deployment, client, {}, "--leave")
        for client in edited_files:
            assert deployment.processes[client].wait() == 0, deployment.read_log(client)
        assert "finished, step 15" in deployment.run_operator("run", "wait").stdout


def test_check_names_a_value_that_load_dataset_assigns_for_the_loss(tmp_path):
    sources = SOURCES | {
        "clinic_task.py": TASK_SOURCE.replace("return dataset", "self.weight = 2; return dataset")
    }
    with Deployment(tmp_path, 1, ["a"]) as deployment, install_files(tmp_path / "code", sources):
        options = "--bundle", deployment.bundles / "clients" / "a", "--task", TASK_NAME
        assert (
            "load_dataset changed self.weight" in run_gpsl("client", "--check", *options, exit_code=1).stderr
        )
