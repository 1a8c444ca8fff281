"""The trainer's automatic thread count, and the repeatability of steps on several threads."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn

from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.cpu.threads import serialize_kernels, set_trainer_threads
from gpsl.replica.trainer.cpu.wait_policy import WaitMode, WaitPolicy
from gpsl.schedule.limits import choose_pipeline_settings
from gpsl.schedule.memory import TensorSizes
from gpsl.settings import PipelineSettings, TrainingSettings
from tests.replica.trainer.test_trainer import CPU, DIGEST, SplitRun, fail_over
from tests.training.tasks import CLASSES, CUT, ConfigurableTask

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

PIPELINE = PipelineSettings(automatic_trainer_threads=2)


class IndexedBias(nn.Linear):
    """Like a relative position bias, it reads each value of a table many times."""

    def __init__(self):
        super().__init__(CUT, CLASSES)
        self.table = nn.Parameter(torch.randn(7))
        self.register_buffer("thread_count", torch.zeros(()))

    def forward(self, inputs):
        self.thread_count.fill_(torch.get_num_threads())
        positions = torch.arange(2**18).view(CLASSES, -1)
        return super().forward(inputs) + (self.table[positions % 7] * positions.sin()).sum(1)


class IndexedBiasTask(ConfigurableTask):
    def build_server_model(self):
        return IndexedBias()


@pytest.fixture(autouse=True)
def restore_threads():
    yield
    set_trainer_threads(1, CPU)


def build_run(**training):
    return SplitRun({}, PIPELINE, task_name=f"{__name__}:IndexedBiasTask", **training)


@pytest.mark.parametrize(
    ("batch_size", "parameter_count", "cut_value_count", "expected"),
    [
        (2048, 22_542, 32, 1),
        (256, 200_000, 64, 1),
        (256, 200_000, 4096, 4),
        (16, 11_000_000, 3136, 4),
        (256, 11_000_000, 3136, 8),
        (256, 11_000_000, 200_704, 16),
    ],
)
@pytest.mark.parametrize("window_steps", [None, 1])
def test_thread_count_follows_the_work_of_a_step(
    batch_size, parameter_count, cut_value_count, expected, window_steps
):
    sizes = TensorSizes(100, 100, 100, 100, parameter_count, cut_value_count=cut_value_count)
    training = TrainingSettings(batch_size, window_steps=window_steps, automatic_schedule=not window_steps)
    pipeline = choose_pipeline_settings(training, 1000, np.full(10, 10**6), sizes)
    assert pipeline.get_trainer_threads(training) == expected


@pytest.mark.parametrize(("setting", "expected"), [(None, 2), (1, 1)])
def test_steps_use_the_committed_count_unless_one_is_set(setting, expected):
    assert build_run(trainer_threads=setting).train_windows([12])["server.thread_count"] == expected


def test_weights_on_several_threads_are_bit_identical_through_failovers():
    expected = build_run().train_windows([4] * 3)
    torch.testing.assert_close(build_run().train_windows([4] * 3, fail_over), expected, rtol=0, atol=0)


def test_new_leader_evaluates_on_the_runs_threads_before_it_restores():
    run = build_run()
    run.replace_trainer()
    (reply,) = run.send_request(messages.BeginEvaluation(1, run.layout, DIGEST, 2))
    assert isinstance(reply, messages.EvaluationBegun) and torch.get_num_threads() == 2


def test_pool_thread_runs_its_kernels_alone():
    set_trainer_threads(2, CPU)
    with ThreadPoolExecutor(1, initializer=serialize_kernels) as pool:
        assert (pool.submit(torch.get_num_threads).result(), torch.get_num_threads()) == (1, 2)


def test_wait_modes_change_neither_the_weights_nor_the_affinity(monkeypatch):
    cores, core_counts = os.sched_getaffinity(0), {}
    expected = build_run().train_windows()

    def rotate_mode(policy, *_):
        core_counts[policy.mode] = len(os.sched_getaffinity(0))
        policy.mode = WaitMode(policy.mode.value % len(WaitMode) + 1)

    monkeypatch.setattr(WaitPolicy, "add_step", rotate_mode)
    weights = build_run().train_windows(
        before_window=lambda run: run.completed_steps == 1 and core_counts.clear()
    )
    torch.testing.assert_close(weights, expected, rtol=0, atol=0)
    assert core_counts == {WaitMode.SLEEP: len(cores), WaitMode.SPIN: len(cores), WaitMode.ONE_CORE: 1}


def test_policy_follows_the_fastest_mode_as_the_load_changes():
    policy = WaitPolicy()
    for times_s in ((0.12, 0.03, 0.15), (0.6, 2.0, 0.15), (0.08, 0.4, 0.15), (0.12, 0.03, 0.15)):
        steps_s = []
        for _ in range(3000):
            steps_s.append(times_s[policy.mode.value - 1])
            policy.add_step(steps_s[-1], 0.15)
        assert np.mean(steps_s[500:]) < 1.2 * min(times_s)
