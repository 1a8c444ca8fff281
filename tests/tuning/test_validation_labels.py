"""A rehearsal reads validation labels as their own type, or refuses them."""

import contextlib

import msgspec
import pytest
import torch
from torch import nn

import gpsl
from gpsl.errors import GpslError
from gpsl.simulation.workload import Workload
from gpsl.tuning.rehearsal import rehearse_run


class ConstantLabelTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(2, 2)

    def build_server_model(self):
        return nn.Linear(2, 1)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.mse_loss(outputs[:, 0], labels.float())

    def compute_metrics(self, outputs, labels):
        return {"max_label": float(labels.max())}

    def load_dataset(self, client):
        return torch.utils.data.TensorDataset(torch.ones(32, 2), torch.full((32,), 5.0))

    def load_validation_dataset(self, client):
        labels = torch.full((8,), 5, dtype=getattr(torch, self.config["dtype"]))
        return torch.utils.data.TensorDataset(torch.zeros(8, 2), labels)


@pytest.mark.parametrize(
    "dtype",
    [
        "float32",
        pytest.param(
            "int32", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="read as float32")
        ),
    ],
)
def test_validation_labels_keep_their_values(dtype):
    training = {"task": f"{__name__}:ConstantLabelTask", "batch_size": 8}
    values = {"training": training, "task": {"dtype": dtype}, "population": {"sample_counts": [32]}}
    with contextlib.suppress(*([GpslError] if dtype == "int32" else [])):
        assert rehearse_run(msgspec.convert(values, Workload)).metrics["max_label"] == 5
