"""A rehearsal reads validation labels as their own type, or refuses them."""

import msgspec
import pytest
import torch
from torch import nn

import gpsl
from gpsl.errors import GpslError
from gpsl.planning.local_run import train_local_run
from gpsl.simulation.workload import Workload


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
        return {"min_label": float(labels.min()), "max_label": float(labels.max())}

    def load_dataset(self, client):
        return torch.utils.data.TensorDataset(torch.ones(32, 2), torch.full((32,), 5.0))

    def load_validation_dataset(self, client):
        index = int(client.client_id)
        labels = torch.full((8,), 5 + index, dtype=getattr(torch, self.config["dtypes"][index]))
        return torch.utils.data.TensorDataset(torch.zeros(8, 2), labels)


def rehearse_label_range(dtypes):
    training = {"task": f"{__name__}:ConstantLabelTask", "batch_size": 8}
    values = {"training": training, "task": {"dtypes": dtypes}, "population": {"sample_counts": [32, 32]}}
    metrics = train_local_run(msgspec.convert(values, Workload)).metrics
    return metrics["min_label"], metrics["max_label"]


def test_validation_labels_keep_their_values():
    assert rehearse_label_range(["float32", "float32"]) == (5, 6)


def test_client_with_another_label_type_is_omitted(caplog):
    assert rehearse_label_range(["int32", "float32"]) == (6, 6)
    assert "validation samples of client 0" in caplog.text


def test_rehearsal_without_an_accepted_label_type_is_refused():
    with pytest.raises(GpslError, match=r"labels int32\[\], expected .* labels float32"):
        rehearse_label_range(["int32", "int32"])
