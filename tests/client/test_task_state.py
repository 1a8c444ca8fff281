"""A Task's dataset methods share state with each other and with its client model."""

import asyncio
import signal
from unittest.mock import Mock

import numpy as np
import pytest
import torch

from gpsl.client.connection.protocol import ClientProtocol
from gpsl.client.datasets.row_reader import RowReader
from gpsl.errors import ConfigurationError, TaskError
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import IMAGE_SIZE, ImageTask
from tests.client.test_sample_identity import NumberedSamples, get_numbers, open_epoch, request_rows
from tests.client.test_worker import run_validation, start_worker


@pytest.mark.parametrize("epoch", [0, 1])
def test_shared_vocabulary_begins_with_the_training_data(tmp_path, epoch):
    vocabulary = {}

    def encode_tokens(tokens):
        return NumberedSamples([vocabulary.setdefault(token, len(vocabulary)) for token in tokens])

    worker = start_worker(
        tmp_path,
        2,
        load_dataset=lambda _: encode_tokens("abcd"),
        load_validation_dataset=lambda _: encode_tokens("xy"),
    )
    worker._engine.has_independent_seeds = True
    open_epoch(worker, epoch)
    assert "".join(vocabulary) == "abcdxy"


class ExitingSamples(NumberedSamples):
    error = None

    def __getitem__(self, index):
        if index == 7:
            raise self.error
        return super().__getitem__(index)


@pytest.mark.parametrize("error", [SystemExit("corrupt file"), asyncio.CancelledError()])
def test_base_exception_of_a_sample_makes_it_unreadable(tmp_path, error):
    dataset = ExitingSamples(range(100))
    dataset.error = error
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    assert len(request_rows(worker, open_epoch(worker, 0), range(100)).rows) == 1


def test_exit_on_sigterm_is_no_error_of_a_sample(tmp_path):
    dataset = ExitingSamples(range(100))
    dataset.error = SystemExit(128 + signal.SIGTERM)
    with pytest.raises(SystemExit):
        RowReader(dataset, start_worker(tmp_path)._engine).load_rows(np.array([7]))


def test_exit_of_load_validation_dataset_fails_only_the_evaluation(tmp_path):
    def load_validation_dataset(_):
        raise SystemExit("no validation file")

    worker = start_worker(
        tmp_path,
        load_dataset=lambda _: NumberedSamples(range(10)),
        load_validation_dataset=load_validation_dataset,
    )
    assert open_epoch(worker, 0).sample_count == 10
    with pytest.raises(TaskError, match="no validation file"):
        run_validation(worker)


def extend_builder(monkeypatch, store_state):
    build_client_model = ImageTask.build_client_model

    def build_and_store(task):
        store_state(task, model := build_client_model(task))
        return model

    monkeypatch.setattr(ImageTask, "build_client_model", build_and_store)


@pytest.mark.parametrize("seed", [0, None])
def test_generator_of_the_model_builder_gives_the_same_samples_after_a_restart(tmp_path, monkeypatch, seed):
    extend_builder(monkeypatch, lambda task, _: setattr(task, "generator", np.random.default_rng(seed)))
    monkeypatch.setattr(
        ImageTask, "load_dataset", lambda task, _: NumberedSamples(task.generator.permutation(100)[:50])
    )
    monkeypatch.delattr(ImageTask, "load_validation_dataset")
    worker = start_worker(tmp_path, 2)
    for epoch in range(2):
        allocation = open_epoch(worker, epoch)
        expected = get_numbers(request_rows(worker, allocation, range(50)))
        assert get_numbers(request_rows(start_worker(tmp_path, 2), allocation, range(50))) == expected


class ScaledSamples(NumberedSamples):
    def __init__(self, tensor):
        super().__init__(range(20))
        self.tensor = tensor

    def __getitem__(self, index):
        return torch.full([IMAGE_SIZE**2], (index + 1) * self.tensor.sum().item()), index


@pytest.mark.parametrize("is_trainable", [False, True])
def test_dataset_may_read_only_frozen_weights(tmp_path, monkeypatch, is_trainable):
    extend_builder(
        monkeypatch,
        lambda task, model: setattr(task, "weight", next(model.parameters()).requires_grad_(is_trainable)),
    )
    worker = start_worker(tmp_path, load_dataset=lambda _: ScaledSamples(worker._engine.task.weight))
    if is_trainable:
        with pytest.raises(TaskError, match="depend on the client model's trainable parameters"):
            open_epoch(worker, 0)
    else:
        assert open_epoch(worker, 0).sample_count == 20


def test_load_dataset_that_changes_the_client_model_is_refused(tmp_path, monkeypatch):
    def load_dataset(_):
        worker._engine.task.weight.data.fill_(0.5)
        return NumberedSamples(range(20))

    extend_builder(monkeypatch, lambda task, model: setattr(task, "weight", next(model.parameters())))
    worker = start_worker(tmp_path, load_dataset=load_dataset)
    with pytest.raises(TaskError, match=r"load_dataset changed the client model's '.*weight'"):
        open_epoch(worker, 0)


@pytest.mark.parametrize("error", [ConfigurationError("labels.csv, line 3"), ValueError("line 3")])
def test_failed_load_of_a_dataset_is_an_outage(tmp_path, error):
    worker = start_worker(tmp_path, load_dataset=Mock(side_effect=error))
    with pytest.raises(TaskError, match="line 3") as failure:
        open_epoch(worker, 0)
    protocol = ClientProtocol("clinic", environment := Mock(), Mock())
    protocol.leader = 0
    protocol._handle_failure(failure.value)
    problem = wire.Problem(f"{type(error).__name__}; see the client's log", is_outage=True)
    environment.send.assert_called_once_with(0, problem)
