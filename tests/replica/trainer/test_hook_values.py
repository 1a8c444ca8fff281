"""A client-side hook or scheduler sees the values of its own window, whenever the clients reply."""

import mmap
import random

import numpy as np
import pytest
import torch

from gpsl.model.state.codec import decode_state, encode_tree
from gpsl.model.tensors import encode_tensor
from gpsl.protocol.fixed_point import GradientFormat, encode_sum
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.messages.window_buffer import WindowBuffer, WindowShape, WindowSpan
from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_trainer import ARENA, BATCH_SIZE, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CHANGE_STEP, CountingTask, build_run

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

WINDOW_COUNT, WINDOW_STEPS, PIPELINE_DEPTH = 6, 2, 3


class SharedValueTask(CountingTask):
    is_late = False

    def __init__(self):
        super().__init__()
        self.call_count, self.scale, self.rates = 0, torch.ones(()), {"client": 0.02}

    def change_loss(self, loss):
        self.is_late, self.scale = True, self.scale / 2
        self.call_count += 1
        self.rates["client"] /= 2
        return loss

    def set_rate(self, optimizer, *_):
        optimizer.param_groups[0]["lr"] = 0.001 if self.step > CHANGE_STEP else 0.02

    def read_flag(self, optimizer, *_):
        optimizer.param_groups[0]["lr"] = 0.001 if self.is_late else 0.02

    def read_dict(self, optimizer, *_):
        optimizer.param_groups[0]["lr"] = self.rates["client"]

    def halve_rate(self, optimizer, *_):
        optimizer.param_groups[0]["lr"] /= 2

    def count_call(self, *_):
        self.call_count += 1

    def scale_gradient(self, gradient):
        return gradient * self.scale

    def build_client_optimizer(self, parameters):
        optimizer, hook = torch.optim.SGD(parameters, 0.02), getattr(self, self.config.get("hook", ""), None)
        if hook == self.scale_gradient:
            parameters[0].register_hook(hook)
        elif hook:
            optimizer.register_step_pre_hook(hook)
        return optimizer


def train_windows(task_class, generator=None, failover_window=None, **config):
    """Return each window's state, and whether any server-side step ran before an earlier window's update.

    `generator` draws how many steps the trainer may run before each update. Without it, none runs ahead.
    """
    run = build_run(task_class, PipelineSettings(WINDOW_STEPS, PIPELINE_DEPTH), **config)
    gradient_format = GradientFormat(run.sizes, 8, (0,) * len(run.sizes))
    words, gradient_format = encode_sum(encode_tensor(torch.ones(sum(run.sizes))), gradient_format)
    shape = WindowShape(run.layout, WINDOW_STEPS * BATCH_SIZE, 1, len(words))
    span_bytes = -(-sum(shape.region_bytes) // mmap.PAGESIZE) * mmap.PAGESIZE
    states, requested_count, has_run_ahead = [], 0, False

    def request_training(window):
        buffer = WindowBuffer(ARENA, span := WindowSpan(window * span_bytes, shape))
        buffer.activations[:], buffer.labels[:], buffer.gradient_sums[0] = (
            0,
            0,
            np.frombuffer(words, np.uint8),
        )
        version = max(0, window + 1 - PIPELINE_DEPTH)
        weights = run.versions[version]
        run.trainer.handle_request(
            messages.TrainWindow(run.attempt, window, window * WINDOW_STEPS, span, version, weights=weights)
        )

    for window in range(WINDOW_COUNT):
        if window == failover_window:
            fail_over(run)
            requested_count = window
        while requested_count < min(window + PIPELINE_DEPTH, WINDOW_COUNT):
            request_training(requested_count)
            requested_count += 1
        while run.trainer.has_work and window not in run.trainer._pending:
            run.trainer.run_next_step()
        for _ in range(generator.randint(1, 2 * WINDOW_STEPS) if generator else 0):
            if run.trainer.has_work:
                run.trainer.run_next_step()
                has_run_ahead = True
        run.trainer.handle_request(messages.ApplyGradient(run.attempt, window, [0], gradient_format))
        if isinstance(reply := run.replies[-1], messages.TrainerFailed):
            raise TrainerFailedError(reply.detail)
        run.state = memoryview(reply.state.content)
        run.versions.append(memoryview(reply.weights.content))
        states.append(decode_state(run.state))
    return states, has_run_ahead


def assert_independent_of_timing(task_class, runs_ahead, **config):
    expected_states, _ = train_windows(task_class, **config)
    for seed in range(3):
        generator = random.Random(seed)
        failover_window = generator.randrange(1, WINDOW_COUNT) if seed else None
        states, has_run_ahead = train_windows(task_class, generator, failover_window, **config)
        for state, expected in zip(states, expected_states, strict=True):
            for half in ("client", "server"):
                assert_weights_close(state[half]["model"], expected[half]["model"], 0)
                assert state[half]["optimizer"]["param_groups"] == expected[half]["optimizer"]["param_groups"]
                assert encode_tree(state[half]["scheduler"]) == encode_tree(expected[half]["scheduler"])
        assert has_run_ahead == runs_ahead


@pytest.mark.parametrize("hook", ["set_rate", "read_flag", "scale_gradient", "count_call", "read_dict"])
def test_hook_is_independent_of_timing(hook):
    assert_independent_of_timing(SharedValueTask, False, hook=hook)


def test_hook_matches_a_plain_loop():
    run = build_run(SharedValueTask, PipelineSettings(WINDOW_STEPS, PIPELINE_DEPTH), hook="set_rate")
    model = run.trainer._engine.model.client.model
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    for step in range(WINDOW_STEPS, (WINDOW_COUNT + 1) * WINDOW_STEPS, WINDOW_STEPS):
        optimizer.param_groups[0]["lr"] = 0.001 if step > CHANGE_STEP else 0.02
        for parameter in model.parameters():
            parameter.grad = torch.ones_like(parameter)
        optimizer.step()
    states, _ = train_windows(SharedValueTask, random.Random(0), hook="set_rate")
    assert_weights_close(states[-1]["client"]["model"], model.state_dict(), 1e-6)


def test_rate_that_a_hook_lowers_stays_lowered_in_later_windows():
    states, _ = train_windows(SharedValueTask, hook="halve_rate")
    assert states[-1]["client"]["optimizer"]["param_groups"][0]["lr"] == pytest.approx(0.02 / 2**WINDOW_COUNT)


class FactorLoggingTask(SharedValueTask):
    last_factor = 0.0

    def log_factor(self, *_):
        print(self.last_factor)

    def store_factor(self, step):
        self.last_factor = 1 / (1 + step)
        return self.last_factor

    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, self.store_factor)


class FactorDecayingTask(FactorLoggingTask):
    def store_factor(self, step):
        self.last_factor += 1
        return 1 / self.last_factor


class RateTable(dict):
    pass


class RateTableTask(SharedValueTask):
    def __init__(self):
        super().__init__()
        self.rates = RateTable(self.rates)

    def build_scheduler(self, optimizer, total_steps):
        rates = self.rates
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: sum(rates.values()) / 0.02)


class TaskReadingScheduler(torch.optim.lr_scheduler.LRScheduler):
    def __init__(self, optimizer, task):
        self.task = task
        super().__init__(optimizer)

    def get_lr(self):
        return [self.task.rates["client"]]


class SchedulerReferenceTask(SharedValueTask):
    def build_scheduler(self, optimizer, total_steps):
        return TaskReadingScheduler(optimizer, self)


class NestedLambdaTask(SharedValueTask):
    def build_scheduler(self, optimizer, total_steps):
        def compute_factor(step):
            return getattr(self, "SCALE".lower()).item() * random.random() / (step + 1)

        warm_up = torch.optim.lr_scheduler.LinearLR(optimizer, total_iters=3)
        decay = torch.optim.lr_scheduler.LambdaLR(optimizer, compute_factor)
        return torch.optim.lr_scheduler.SequentialLR(optimizer, [warm_up, decay], [3])


class WeightReadingLambdaTask(SharedValueTask):
    def build_scheduler(self, optimizer, total_steps):
        weight = optimizer.param_groups[0]["params"][0].detach()
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: weight.norm().item())


class OptimizerSubclassTask(SharedValueTask):
    def build_client_optimizer(self, parameters):
        task = self

        class RateSettingOptimizer(torch.optim.SGD):
            def step(self):
                task.read_dict(self)
                super().step()

        return RateSettingOptimizer(parameters, 0.02)


class ClientRateSettingTask(SharedValueTask):
    def build_client_optimizer(self, parameters):
        self.client_optimizer = torch.optim.RMSprop(parameters, 0.02)
        return self.client_optimizer

    def change_loss(self, loss):
        self.read_dict(self.client_optimizer)
        return super().change_loss(loss)


@pytest.mark.parametrize(
    "task_class",
    [FactorLoggingTask, FactorDecayingTask, RateTableTask, NestedLambdaTask, ClientRateSettingTask],
)
def test_steps_run_ahead_of_a_torch_scheduler_whatever_its_function_reads(task_class):
    assert_independent_of_timing(task_class, True)


@pytest.mark.parametrize(
    "task_class", [SchedulerReferenceTask, WeightReadingLambdaTask, OptimizerSubclassTask]
)
def test_steps_wait_for_an_update_that_runs_the_code_of_the_task(task_class):
    assert_independent_of_timing(task_class, False)


@pytest.mark.parametrize("task_class", [FactorLoggingTask, FactorDecayingTask])
def test_hook_may_log_a_value_that_both_schedulers_assign(task_class):
    assert_independent_of_timing(task_class, False, hook="log_factor")


class WeightReadingLossTask(CountingTask):
    def build_client_model(self):
        self.client_model = super().build_client_model()
        return self.client_model

    def change_loss(self, loss):
        return loss * next(self.client_model.parameters()).detach().norm()


def test_loss_that_reads_client_side_weights_after_the_checks_is_independent_of_timing():
    assert_independent_of_timing(WeightReadingLossTask, True)


class MomentReadingLossTask(ClientRateSettingTask):
    def change_loss(self, loss):
        return loss * sum(state["square_avg"].mean() for state in self.client_optimizer.state.values())


def test_loss_that_reads_the_state_of_a_pipelined_optimizer_is_refused():
    with pytest.raises(TrainerFailedError, match="read the client-side optimizer's state"):
        train_windows(MomentReadingLossTask)


class LateHookTask(ClientRateSettingTask):
    def change_loss(self, loss):
        self.client_optimizer.register_step_pre_hook(self.read_dict)
        return loss


def test_hook_that_a_step_adds_to_a_pipelined_optimizer_is_refused():
    with pytest.raises(TrainerFailedError, match=r"changed client_optimizer._optimizer_step_pre_hooks"):
        train_windows(LateHookTask)
