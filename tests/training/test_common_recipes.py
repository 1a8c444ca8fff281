"""Habits of plain PyTorch programs that depend on whole batches, or on a single process."""

import pytest
import torch
from torch import nn

import gpsl
from gpsl.errors import TaskError
from gpsl.model.loading import load_task
from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_trainer import (
    BATCH_SIZE,
    SplitRun,
    TrainerFailedError,
    discard_speculative_window,
    fail_over,
)
from tests.training.reference import assert_weights_close, train_unsplit
from tests.training.tasks import CLASSES, CUT, ConfigurableTask
from tests.training.test_late_changes import CountingTask, assert_same_weights, build_run

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

HOOKS = {
    "none": lambda outputs: outputs,
    "squeeze": lambda outputs: outputs.squeeze(),
    "inner squeeze": lambda outputs: outputs.squeeze().flatten(1),
    "largest": lambda outputs: outputs / outputs.norm(dim=1).max(),
}


class HookTask(ConfigurableTask):
    def build_client_model(self):
        model = super().build_client_model()
        model.register_forward_hook(lambda _, inputs, outputs: HOOKS[self.config["hook"]](outputs))
        return model


@pytest.mark.parametrize("hook", ["squeeze", "inner squeeze"])
def test_client_half_that_squeezes_serves_a_single_row(hook):
    results = []
    for run in (build_run(HookTask, hook=hook), build_run(HookTask, hook="none")):
        inputs, arguments = run.batches[0][0], (run.versions[0], run.batches[0][0][:1], (0, 0, 0))
        run.engine.check_model(inputs[[0, 0]], inputs[:2])
        activations = run.engine.run_forward(*arguments, 1)
        assert run.engine.output_shape == (CUT,)
        results.append(run.engine.run_backward(*arguments, activations, run.layout, 1))
    torch.testing.assert_close(*results)


def test_mixing_that_affects_only_one_sample_of_some_pairs_is_refused():
    run = build_run(HookTask, hook="largest")
    inputs = run.batches[0][0]
    for rows in ([0, 1], [1, 0]):
        with pytest.raises(TaskError, match="depends on the other samples"):
            run.engine.check_model(inputs[[0, 0]], inputs[[0, 0]], [inputs[rows]])


class FrequencyTask(ConfigurableTask):
    def build_client_model(self):
        return nn.Embedding(10, CUT, scale_grad_by_freq=True)


def test_embedding_that_counts_the_tokens_of_a_batch_is_refused():
    with pytest.raises(TaskError, match="scale_grad_by_freq"):
        build_run(FrequencyTask)


class ViewTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.weights = torch.ones(2, 2)
        self.rows = list(self.weights)

    def change_loss(self, loss):
        self.rows[0].mul_(0.5)
        return loss * self.weights.sum()


@pytest.mark.parametrize("disturb", [fail_over, discard_speculative_window])
def test_views_keep_their_tensor(disturb):
    assert_same_weights(ViewTask, disturb)


class WrappingScheduler(torch.optim.lr_scheduler.LRScheduler):
    def __init__(self, optimizer, total_steps):
        self.inner = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, total_steps)
        self.step_count = 0
        super().__init__(optimizer)

    def get_lr(self):
        if self.step_count:
            self.inner.step()
        self.step_count += 1
        return self.inner.get_last_lr()


class WrappingSchedulerTask(ConfigurableTask):
    def build_scheduler(self, optimizer, total_steps):
        self.scheduler = WrappingScheduler(optimizer, total_steps)
        return self.scheduler

    def compute_metrics(self, outputs, labels):
        return {"rate": self.scheduler.optimizer.param_groups[0]["lr"], "step": self.scheduler.last_epoch}


def test_scheduler_may_wrap_another():
    expected = SplitRun({"scheduler": "cosine"}).train_windows()
    assert_weights_close(assert_same_weights(WrappingSchedulerTask), expected, 0)


def evaluate_batches(run, batches):
    evaluator = run.trainer._evaluator
    weights, _ = evaluator.load_state(run.state, run.layout)
    for inputs, labels in batches:
        evaluator.add_rows(0, run.engine.run_validation(weights, inputs), labels.numpy().data.cast("B"))
    return evaluator.compute_metrics([0])[1]


def test_validation_reads_the_committed_rate():
    run = build_run(WrappingSchedulerTask)
    run.train_window(run.batches[:3])
    metrics = evaluate_batches(run, run.batches[:1])
    assert metrics["rate"] == run.trainer._engine.model.server.optimizer.param_groups[0]["lr"]
    assert metrics["step"] == 3


class FactorHead(nn.Linear):
    """Its second output has as many rows as a batch."""

    def forward(self, inputs):
        return inputs, self.weight * 2


class FactorTask(ConfigurableTask):
    def build_server_model(self):
        return FactorHead(CUT, max(BATCH_SIZE, CLASSES), bias=False)

    def compute_loss(self, outputs, labels):
        return super().compute_loss(outputs[0] @ outputs[1].T, labels)


def test_validation_does_not_concatenate_an_output_without_rows():
    run = build_run(FactorTask)
    batches = [*run.batches[:2], [tensor[:1] for tensor in run.batches[2]]]
    model, (inputs, labels) = run.trainer._engine.model, map(torch.cat, zip(*batches, strict=True))
    expected = model.task.compute_loss(model.server.model(model.client.model(inputs)), labels).item()
    assert evaluate_batches(run, batches)["loss"] == pytest.approx(expected)


class DataAliasTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.center, self.matrix = torch.ones(2), torch.ones(2, 2)
        self.snapshot, self.column = self.center.detach(), self.matrix[:, 0]

    def change_loss(self, loss):
        self.center.mul_(0.9)
        self.matrix.mul_(0.9)
        if self.step == 9:
            self.center.data = self.center.clone()
        return loss * (self.center + self.snapshot + self.column).sum()


def test_step_that_separates_two_tensors_by_their_data_is_refused():
    with pytest.raises(TrainerFailedError, match="assigned the `data` of"):
        assert_same_weights(DataAliasTask, fail_over)


OPTIMIZERS = []


class RegistryTask(CountingTask):
    def build_optimizer(self, parameters):
        OPTIMIZERS.append(super().build_optimizer(parameters))
        return OPTIMIZERS[-1]

    def change_loss(self, loss):
        OPTIMIZERS[-1].param_groups[0]["lr"] = 0.001
        return loss


def test_validation_leaves_a_global_list_of_optimizers_unchanged():
    def begin_evaluation(run):
        expected = list(OPTIMIZERS)
        run.trainer._evaluator.load_state(run.state, run.layout)
        assert expected == OPTIMIZERS

    assert_same_weights(RegistryTask, begin_evaluation)


class ConstantLossTask(ConfigurableTask):
    def compute_loss(self, outputs, labels):
        if labels.sum() % 2:
            return torch.tensor(0.0, requires_grad=True)
        return super().compute_loss(outputs, labels)


@pytest.mark.parametrize("optimizer", ["momentum", "adamw"])
def test_step_without_an_activation_gradient_skips_the_client_parameters(optimizer):
    run = build_run(ConstantLossTask, optimizer=optimizer, scheduler="cosine")
    assert {int(labels.sum() % 2) for _, labels in run.batches} == {0, 1}
    weights = run.train_windows(before_window=fail_over)
    assert_weights_close(weights, train_unsplit(load_task(run.settings), run.batches))


class DetachingModel(nn.Sequential):
    def forward(self, inputs):
        return self[1](self[0](inputs).detach())


class DetachingTask(ConfigurableTask):
    def build_halves(self):
        return gpsl.split_model(
            DetachingModel(super().build_client_model(), super().build_server_model()), "0"
        )

    def build_client_model(self):
        return self.build_halves()[0]

    def build_server_model(self):
        return self.build_halves()[1]


@pytest.mark.parametrize("window_steps", [1, 2])
def test_detached_client_half_does_not_decay(window_steps):
    run = build_run(DetachingTask, PipelineSettings(window_steps, window_steps), optimizer="adamw")
    initial_weights = run.get_weights()
    weights = run.train_windows((window_steps,) * (len(run.batches) // window_steps))
    for key, value in weights.items():
        assert torch.equal(value, initial_weights[key]) == key.startswith("client.")
