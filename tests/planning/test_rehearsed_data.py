"""The samples that a rehearsal trains and validates on, and the step at which it ends."""

import itertools
import os
from pathlib import Path

import msgspec
import pytest
import torch
from torch import nn

import gpsl
from gpsl.client.passes.engine import ClientEngine
from gpsl.planning.local_run import CPU, train_local_run
from gpsl.planning.pooled_data import PooledData
from gpsl.simulation.workload import Workload
from gpsl.simulation.workload_files import build_run_settings

SAMPLE_COUNT = 10
DAMAGED_ROW = 0


class NumberedDataset(torch.utils.data.Dataset):
    """The label identifies the sample."""

    def __init__(self, config, epoch):
        self.config, self.epoch = config, epoch

    def __len__(self):
        return SAMPLE_COUNT + self.epoch * self.config.get("growth", 0)

    def __getitem__(self, row):
        label = float(row + self.epoch * self.config.get("epoch_offset", 0))
        inputs = label + self.config.get("noise", 0) * torch.randn(4)
        if row == DAMAGED_ROW and (damage := self.config.get("damage")):
            if damage == "error":
                raise ValueError("corrupt image")
            inputs = inputs * torch.nan if damage == "nan" else inputs[:3]
        return inputs, torch.tensor(label)


class EpochTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(4, 2)

    def build_server_model(self):
        return nn.Sequential(nn.Dropout(0.1), nn.Linear(2, 1))

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 1e-4)

    def compute_loss(self, outputs, labels):
        return nn.functional.mse_loss(outputs[:, 0], labels)

    def compute_metrics(self, outputs, labels):
        return {"row_count": len(labels)}

    def load_dataset(self, client):
        return NumberedDataset(self.config, client.epoch)

    load_validation_dataset = load_dataset


def build_epoch_workload(config, **training):
    training = {"task": f"{__name__}:EpochTask", "batch_size": 4, "epochs": 4, "window_steps": 1} | training
    document = {"training": training, "task": config, "population": {"sample_counts": [SAMPLE_COUNT]}}
    return msgspec.convert(document, Workload)


def list_training_labels(config):
    workload = build_epoch_workload(config)
    data = PooledData(workload, [], ClientEngine(build_run_settings(workload), CPU))
    labels = torch.stack([labels for _, labels in itertools.islice(data.iterate_training_batches(), 10)])
    assert labels.shape == (10, 4)
    return labels.flatten().tolist()


@pytest.mark.parametrize("growth", [0, 1, -1])
def test_each_epoch_trains_on_its_own_dataset(growth):
    expected = [100 * epoch + row for epoch in range(3) for row in range(SAMPLE_COUNT + growth * epoch)]
    assert sorted(list_training_labels({"epoch_offset": 100, "growth": growth})[: len(expected)]) == expected


@pytest.mark.parametrize(
    ("growth", "expected_lengths"),
    [(-1, [2, 1, 1, 1, 1, 1, 1, 1]), (0, [2, 1, 2, 2, 1, 2]), (2, [2, 1, 2, 1, 3, 4])],
)
def test_windows_follow_the_size_of_each_epoch(growth, expected_lengths):
    """Epochs of 10, 9, 8 and 7 samples fill 9 batches of 4."""
    windows = train_local_run(build_epoch_workload({"growth": growth}, window_steps=8)).windows
    assert [window.step_count for window in windows] == expected_lengths


@pytest.mark.parametrize("damage", ["nan", "error", "shape"])
def test_unreadable_sample_is_skipped(damage):
    assert sorted(list_training_labels({"damage": damage})[:18]) == sorted([*range(1, SAMPLE_COUNT)] * 2)
    assert train_local_run(build_epoch_workload({"damage": damage})).metrics["row_count"] == SAMPLE_COUNT - 1


@pytest.mark.parametrize(("metric", "expected_steps"), [("row_count:max", 8), ("loss", 10)])
def test_early_stopping_ends_a_rehearsal_and_changes_no_step(metric, expected_steps):
    config = {"noise": 1}
    actual = train_local_run(
        build_epoch_workload(config, early_stopping_metric=metric, checkpoint_interval_steps=2)
    )
    assert len(actual.windows) == expected_steps
    assert actual.metrics == train_local_run(build_epoch_workload(config, max_steps=expected_steps)).metrics


class RelativeDataset(NumberedDataset):
    def __getitem__(self, row):
        return torch.ones(4), torch.tensor(float(Path.cwd().name))


class RelativeTask(EpochTask):
    def load_dataset(self, client):
        os.chdir(client.data_dir)
        return RelativeDataset({}, 0)

    def load_validation_dataset(self, client):
        return RelativeDataset({}, 0)


def test_each_client_keeps_its_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for directory in (directories := [tmp_path / "0", tmp_path / "1"]):
        directory.mkdir()
    training = {"task": f"{__name__}:RelativeTask", "batch_size": 2 * SAMPLE_COUNT}
    population = {"sample_counts": [SAMPLE_COUNT] * 2}
    workload = msgspec.convert({"training": training, "population": population}, Workload)
    data = PooledData(workload, directories, ClientEngine(build_run_settings(workload), CPU))
    assert next(data.iterate_training_batches())[1].sum() == SAMPLE_COUNT
    assert [batch[1].mean() for _, _, batch in data.iterate_validation_batches()] == [0, 1]
