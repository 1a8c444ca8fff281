"""The client-side update in several optimizer steps, and the probe of an optimizer's scale invariance."""

import copy
from functools import partial

import pytest
import torch
from torch import optim

from gpsl.errors import TaskError
from gpsl.settings import PipelineSettings
from gpsl.trainer.halves import SplitModel
from tests.training.reference import assert_weights_close, split_into_windows, train_pipelined
from tests.training.tasks import build_task
from tests.training.test_trainer import CPU, WINDOW_LENGTHS, SplitRun, fail_over

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")


def build_model(build_optimizer):
    task = build_task({})
    task.build_client_optimizer = build_optimizer
    return SplitModel(task, 1, CPU)


@pytest.mark.parametrize("optimizer", ["momentum", "adamw"])
@pytest.mark.parametrize("optimizer_steps", [2, 64])
def test_divided_update_equals_the_reference_and_restores_exactly(optimizer, optimizer_steps):
    config = {"optimizer": optimizer, "scheduler": "one_cycle"}
    pipeline = PipelineSettings(3, 2, 0, 0.75, optimizer_steps)
    run = SplitRun(config, pipeline)
    weights = run.train_windows(WINDOW_LENGTHS)
    windows = split_into_windows(run.batches, WINDOW_LENGTHS)
    assert_weights_close(weights, train_pipelined(build_task(config), windows, 2, 0.75, optimizer_steps))
    assert_weights_close(SplitRun(config, pipeline).train_windows(WINDOW_LENGTHS, fail_over), weights, 0)
    with pytest.raises(AssertionError):
        assert_weights_close(weights, train_pipelined(build_task(config), windows, 2, 0.75, 1))


def test_every_optimizer_step_gets_the_unmodified_gradient():
    model = build_model(partial(optim.SGD, lr=0.5))
    model.reset_optimizers(PipelineSettings(4, 1, 0, 1.0, 2), 8)
    model.client.optimizer.register_step_post_hook(lambda optimizer, *_: optimizer.zero_grad(False))
    initial_weights = torch.nn.utils.parameters_to_vector(model.client.parameters)
    model.step_client_optimizer(torch.ones_like(initial_weights), 4)
    torch.testing.assert_close(
        torch.nn.utils.parameters_to_vector(model.client.parameters), initial_weights - 2
    )


@pytest.mark.parametrize(
    ("build_optimizer", "expected"),
    [
        (optim.Adam, True),
        (partial(optim.Adam, lr=1e-6, eps=1e-5, fused=True), True),
        (partial(optim.AdamW, weight_decay=0.1), True),
        (optim.NAdam, True),
        (optim.RMSprop, True),
        (optim.Adagrad, True),
        (optim.Adafactor, True),
        (partial(optim.Adam, eps=1e-2), False),
        (partial(optim.Adam, lr=0), False),
        (optim.SGD, False),
        (partial(optim.SGD, lr=1e-7), False),
        (partial(optim.SGD, lr=0.1, momentum=0.9, nesterov=True, weight_decay=1e-2), False),
        (
            lambda parameters: optim.Adam([{"params": parameters[:1]}, {"params": parameters[1:], "eps": 1}]),
            False,
        ),
    ],
)
def test_scale_invariance_is_measured_without_changing_the_weights(build_optimizer, expected):
    half = build_model(build_optimizer).client
    initial_weights = copy.deepcopy(half.model.state_dict())
    assert half.measure_scale_invariance() is expected
    assert_weights_close(half.model.state_dict(), initial_weights, 0)
    assert all(parameter.grad is None for parameter in half.parameters)


def test_optimizer_that_needs_a_closure_is_refused():
    with pytest.raises(TaskError, match=r"LBFGS, whose step\(\) requires .closure."):
        build_model(optim.LBFGS).client.measure_scale_invariance()
