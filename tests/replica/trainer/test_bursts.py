"""Steps in bursts against steps that are each checked, bit for bit."""

import math
from unittest.mock import patch

import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.optim import lr_scheduler as schedulers

import gpsl
from gpsl.ledger.layout import Layout, RowType
from gpsl.model.tensors import encode_tensor
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step import server_step
from gpsl.settings import PipelineSettings, TrainingSettings

BATCH_SIZE, WIDTH, WINDOW_STEPS, CHANGE_STEP = 8, 8, 48, 60
TOTAL_STEPS = 2 * WINDOW_STEPS
LAYOUT = Layout(RowType("float32", (WIDTH,)), RowType("int64", ()), "float32")


class ScheduledTask(gpsl.Task):
    def __init__(self, build_scheduler, optimizer_class):
        self.build_scheduler = lambda optimizer, _: (
            build_scheduler(self, optimizer) if self.is_server(optimizer) else None
        )
        self.build_optimizer = lambda parameters: optimizer_class(parameters, 0.01)
        self.options, self.get_scale = {"scale": 1.0}, lambda: 1.0

    def is_server(self, optimizer):
        return len(optimizer.param_groups[0]["params"]) > 2

    def build_client_model(self):
        return nn.Linear(WIDTH, WIDTH)

    def build_server_model(self):
        self.dropout = nn.Dropout(0.1)
        return nn.Sequential(nn.Linear(WIDTH, 16), nn.ReLU(), self.dropout, nn.Linear(16, 3))

    def compute_loss(self, outputs, labels):
        return functional.cross_entropy(outputs, labels) * self.options["scale"] * self.get_scale()

    build_optimizer = load_dataset = None


def call_at_change(optimizer, function):
    return schedulers.LambdaLR(optimizer, lambda step: (step == CHANGE_STEP and function() and 1) or 1)


def change_shared_cell(task, optimizer):
    scale = 1.0

    def set_scale():
        nonlocal scale
        scale = 2.0

    task.get_scale = lambda: scale
    return call_at_change(optimizer, set_scale)


def read_rate_in_loss(task, optimizer):
    group = optimizer.param_groups[0]
    task.get_scale = lambda: 100 * group["lr"]
    return schedulers.MultiStepLR(optimizer, [CHANGE_STEP])


def change_mode_in_subclass(task, optimizer):
    class ModeScheduler(schedulers.StepLR):
        def step(self):
            super().step()
            task.dropout.train(self.last_epoch < CHANGE_STEP)

    return ModeScheduler(optimizer, 10, 0.9)


ISOLATED_SCHEDULERS = {
    "none": lambda task, optimizer: None,
    "function": lambda task, optimizer: schedulers.LambdaLR(optimizer, lambda step: math.cos(step / 99)),
    "random": lambda task, optimizer: schedulers.LambdaLR(optimizer, lambda step: torch.rand(()).item()),
    "one_cycle": lambda task, optimizer: schedulers.OneCycleLR(optimizer, 0.1, TOTAL_STEPS, base_momentum=0),
    "sequence": lambda task, optimizer: schedulers.SequentialLR(
        optimizer, [schedulers.LinearLR(optimizer), schedulers.MultiStepLR(optimizer, [30])], [20]
    ),
}
INTERFERING_SCHEDULERS = {
    "shared_dict": lambda task, optimizer: call_at_change(optimizer, lambda: task.options.update(scale=2.0)),
    "module_mode": lambda task, optimizer: call_at_change(optimizer, task.dropout.eval),
    "optimizer_state": lambda task, optimizer: call_at_change(optimizer, lambda: optimizer.state.clear()),
    "shared_cell": change_shared_cell,
    "rate_in_loss": read_rate_in_loss,
    "subclass": change_mode_in_subclass,
}


def train_task(build_scheduler, optimizer_class, min_window_steps, change_between_bursts=None):
    """Return everything that the steps produced, and the number of yields."""
    task, device = ScheduledTask(build_scheduler, optimizer_class), torch.device("cpu")
    task.training_settings = TrainingSettings(BATCH_SIZE, max_gradient_norm=0.5)
    model = SplitModel(task, 0, device)
    model.reset_optimizers(PipelineSettings(), TOTAL_STEPS)
    trainer = server_step.ServerTrainer(model, task.training_settings, LAYOUT, device)
    results, yield_count = [], 0
    with patch.multiple(server_step, MIN_BURST_WINDOW_STEPS=min_window_steps, MAX_BURST_S=math.inf):
        for window in range(2):
            generator, row_count = torch.Generator().manual_seed(window), WINDOW_STEPS * BATCH_SIZE
            rows = torch.randn(row_count, WIDTH, generator=generator)
            labels = torch.randint(3, (row_count,), generator=generator)
            steps = trainer.train_window(
                window,
                window * WINDOW_STEPS,
                *map(encode_tensor, (rows, labels)),
                lambda x: results.append(bytes(x)),
            )
            with pytest.raises(StopIteration) as end:
                while True:
                    next(steps)
                    yield_count += 1
                    if window == 1 and change_between_bursts:
                        change_between_bursts(task, model.server)
            results.append(end.value.value)
    weights = [bytes(encode_tensor(parameter)) for parameter in model.server.parameters]
    return [*results, *weights, model.server.read_rates()], yield_count


def count_yields(build_scheduler, optimizer_class=torch.optim.Adam, **options):
    """Also assert that the run equals one without bursts."""
    expected, _ = train_task(build_scheduler, optimizer_class, math.inf, **options)
    actual, yield_count = train_task(build_scheduler, optimizer_class, 2, **options)
    assert actual == expected
    return yield_count


@pytest.mark.parametrize("optimizer_class", [torch.optim.Adam, torch.optim.SGD])
@pytest.mark.parametrize("name", ISOLATED_SCHEDULERS)
def test_isolated_scheduler_allows_bursts(name, optimizer_class):
    assert count_yields(ISOLATED_SCHEDULERS[name], optimizer_class) < 20


@pytest.mark.parametrize("name", INTERFERING_SCHEDULERS)
def test_scheduler_that_changes_what_a_step_reads_prevents_bursts(name):
    assert count_yields(INTERFERING_SCHEDULERS[name]) == TOTAL_STEPS - 2


@pytest.mark.parametrize(
    "change",
    [
        lambda task, server: task.options.update(scale=2.0),
        lambda task, server: setattr(
            server.scheduler, "lr_lambdas", [lambda step: task.dropout.train(step < 70) and 1]
        ),
        lambda task, server: (
            server.optimizer._optimizer_step_pre_hooks
            or server.optimizer.register_step_pre_hook(
                lambda *_: server.parameters[0].grad.neg_() is None or None
            )
        ),
    ],
)
def test_change_before_a_burst_takes_effect(change):
    count_yields(ISOLATED_SCHEDULERS["function"], change_between_bursts=change)
