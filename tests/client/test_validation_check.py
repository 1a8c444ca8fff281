"""A client's first inventory says why an evaluation could not use its validation dataset."""

import pytest
import torch
from torch.utils.data import TensorDataset

from gpsl.protocol import client_messages as wire
from tests.cli.harness import Deployment
from tests.cli.image_task import write_clinic
from tests.client.test_worker import commit_allocation, start_worker


def build_dataset(row_count, label_count=2):
    return TensorDataset(torch.rand(row_count, 1, 8, 8), torch.zeros(row_count, label_count))


def raise_missing_file():
    raise FileNotFoundError("patient-17/labels.csv")


@pytest.mark.parametrize(
    ("load_dataset", "expected"),
    [
        (lambda: build_dataset(4), ""),
        (lambda: None, ""),
        (lambda: build_dataset(0), "its validation dataset is empty"),
        (lambda: build_dataset(4, label_count=3), "its validation samples have"),
        (raise_missing_file, "its validation dataset does not load (FileNotFoundError"),
    ],
)
def test_problem_is_reported_until_it_is_corrected(tmp_path, caplog, load_dataset, expected):
    training, loaders = build_dataset(8), [load_dataset]
    worker = start_worker(
        tmp_path, 2, load_dataset=lambda _: training, load_validation_dataset=lambda _: loaders[-1]()
    )
    problem = worker.take_inventory(wire.InventoryRequest(1, 0, None, [])).validation_problem
    assert problem.startswith(expected) and bool(problem) == bool(expected) and "patient" not in problem
    assert ("an evaluation will lack this client" in caplog.text) == bool(expected)
    allocation = commit_allocation(worker)
    loaders.append(lambda: build_dataset(4))
    assert not worker.take_inventory(wire.InventoryRequest(2, 1, allocation, [])).validation_problem


@pytest.mark.slow
def test_empty_validation_is_announced_before_the_first_step_and_fails_the_wait(tmp_path):
    task_name = "tests.cli.image_task:EmptyValidationTask"
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 32, 8, 0)
        deployment.start_replica(0)
        deployment.start_client("North", "--task", task_name)
        options = f'--set=training.task="{task_name}"', "--no-check", "--timeout", 120, "--wait"
        result = deployment.run_operator("run", "start", deployment.cluster_file, *options, exit_code=1)
        assert "North: its validation dataset is empty" in result.stderr
        assert "failed: every client's validation dataset is empty" in result.stderr
        log = deployment.read_log("North")
        assert log.index("an evaluation will lack this client") < log.index("sent the activations")
