"""Gradient clipping and averaged weights, against plain PyTorch."""

import pytest
import torch
from torch import nn

from gpsl.model.export import read_state_dicts
from gpsl.model.state.codec import decode_state
from gpsl.model.task import prefix_state_dicts
from gpsl.model.tensors import encode_tensor
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.state.averaging import MovingAverage
from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_trainer import (
    DIGEST,
    STEP_COUNT,
    WINDOW_LENGTHS,
    SplitRun,
    TrainerFailedError,
    fail_over,
)
from tests.training.reference import assert_weights_close, split_into_windows
from tests.training.tasks import OPTIMIZERS, build_task


class ShiftingSGD(torch.optim.SGD):
    """Has the interface of a schedule-free optimizer. Its evaluation weights are the trained ones plus 1."""

    is_training = False

    def step(self):
        assert self.is_training
        super().step()

    def train(self):
        self.is_training = True

    def eval(self):
        self.is_training = False
        for parameter in self.param_groups[0]["params"]:
            parameter.data += 1


def read_trained_weights(run):
    trees = decode_state(run.state)
    return prefix_state_dicts(trees["client"]["model"], trees["server"]["model"])


class OptimizerWrapper(torch.optim.Optimizer):
    """Like timm's Lookahead, it skips `Optimizer.__init__`, and so never runs a step hook."""

    def __init__(self, parameters, rate):
        self.inner = OPTIMIZERS["sgd"](parameters, rate)
        self._optimizer_step_pre_hooks = {}

    param_groups = property(lambda self: self.inner.param_groups)

    def step(self):
        self.inner.step()

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state):
        self.inner.load_state_dict(state)


@pytest.mark.parametrize("optimizer_name", ["sgd", "wrapper"])
def test_each_half_is_clipped_to_max_gradient_norm(monkeypatch, optimizer_name):
    monkeypatch.setitem(OPTIMIZERS, "wrapper", OptimizerWrapper)
    run = SplitRun({"learning_rate": 1.0, "optimizer": optimizer_name}, max_gradient_norm=0.05)
    task = build_task({"learning_rate": 1.0})
    model = nn.ModuleDict({"client": task.build_client_model(), "server": task.build_server_model()})
    optimizer = task.build_optimizer(model.parameters())
    for inputs, labels in run.batches:
        optimizer.zero_grad()
        task.compute_loss(model.server(model.client(inputs)), labels).backward()
        assert all(nn.utils.clip_grad_norm_(half.parameters(), 0.05) > 0.05 for half in model.values())
        optimizer.step()
    assert_weights_close(run.train_windows(before_window=fail_over), model.state_dict())


@pytest.mark.parametrize("lengths", [[1] * STEP_COUNT, WINDOW_LENGTHS])
def test_export_and_validation_use_the_average_and_training_does_not(lengths):
    config, pipeline, decay = {"variant": "cnn", "learning_rate": 0.2}, PipelineSettings(3, 2), 0.8
    plain_run, history = SplitRun(config, pipeline), []
    for window in split_into_windows(plain_run.batches, lengths):
        plain_run.train_window(window)
        history += [read_trained_weights(plain_run)] * len(window)
    shares = [decay**age for age in reversed(range(STEP_COUNT))]
    expected = {
        key: sum(share * weights[key] for share, weights in zip(shares, history, strict=True)) / sum(shares)
        if tensor.is_floating_point()
        else tensor
        for key, tensor in history[-1].items()
    }
    run = SplitRun(config, pipeline, ema_decay=decay)
    weights = run.train_windows(lengths, fail_over)
    assert_weights_close(weights, expected)
    assert_weights_close(read_trained_weights(run), history[-1], 0)

    (reply,) = run.send_request(messages.BeginEvaluation(1, run.layout, DIGEST))
    assert reply.weights == run.versions[-1]  # A client refuses weights that were not committed.
    model, inputs = build_task(config).build_client_model(), run.batches[0][0]
    model.load_state_dict(read_state_dicts(run.state)[0])
    assert run.engine.run_validation(reply.weights, inputs) == encode_tensor(model(inputs))


def test_average_keeps_an_infinite_mask():
    model, average = nn.Module(), MovingAverage(0.5)
    model.register_buffer("mask", torch.tensor([0.0, -torch.inf]))
    for _ in range(2):
        average.add_weights(model, 1)
    assert average.tensors["mask"].equal(model.mask)


def test_schedule_free_optimizer_trains_in_train_mode_and_exports_in_eval_mode(monkeypatch):
    monkeypatch.setitem(OPTIMIZERS, "shifting", ShiftingSGD)
    expected = {key: tensor + 1 for key, tensor in SplitRun({}).train_windows().items()}
    assert_weights_close(SplitRun({"optimizer": "shifting"}).train_windows(before_window=fail_over), expected)
    with pytest.raises(TrainerFailedError, match=r"remove training\.ema_decay"):
        SplitRun({"optimizer": "shifting"}, ema_decay=0.9)
