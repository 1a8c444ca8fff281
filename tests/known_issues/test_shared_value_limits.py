"""Open bugs of the README's known issues, in the leader's checks of shared and cached values."""

import functools

import numpy as np
import pytest

import gpsl
from gpsl.model.checks.cached_results import MAX_RESULT_COUNT
from tests.known_issues.test_review_leads import mark_open
from tests.model.split_models import CUT
from tests.replica.trainer import test_client_code_changes as split_tasks
from tests.replica.trainer import test_shared_methods as shared_methods
from tests.replica.trainer.test_trainer import STEP_COUNT, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CountingTask, build_run


class AliasedHistory:
    def __init__(self):
        self.step, self.history = 0, [1.0]

    def get_factor(self, step=None):
        if step is not None:
            self.step = step
            history = self.history
            history.append(1 / self.step)
        return self.history[-1]


@mark_open(pytest.fail.Exception)
def test_schedule_that_a_shared_method_extends_through_an_alias_pauses_the_run(monkeypatch):
    monkeypatch.setattr(shared_methods, "AliasedHistory", AliasedHistory, raising=False)
    with pytest.raises(TrainerFailedError, match="training has changed"):
        build_run(shared_methods.SharedMethodTask, schedule="AliasedHistory").train_windows()


@functools.cache
def get_scratch_buffer(index):
    return np.zeros(4)


class ScratchBuffersTask(CountingTask):
    def change_loss(self, loss):
        for index in range(self.config["buffer_count"]):
            buffer = get_scratch_buffer(index)
            buffer[:] = self.step
        return loss * (1 + 0.001 * buffer[0])


@mark_open(TrainerFailedError)
@pytest.mark.parametrize("buffer_count", [1, MAX_RESULT_COUNT + 1])
def test_cached_scratch_buffers_survive_a_failover(buffer_count):
    def fail_over_late(run):
        if run.completed_steps == STEP_COUNT - 2:
            get_scratch_buffer.cache_clear()
            fail_over(run)

    get_scratch_buffer.cache_clear()
    expected = build_run(ScratchBuffersTask, buffer_count=buffer_count).train_windows()
    get_scratch_buffer.cache_clear()
    run = build_run(ScratchBuffersTask, buffer_count=buffer_count)
    assert_weights_close(run.train_windows(before_window=fail_over_late), expected, 0)


class RepeatedSplitTask(split_tasks.SplitTask):
    """`Flagged` reads its non-persistent buffer `gain` before the cut."""

    def __init__(self):
        super().__init__()
        self.model = split_tasks.Flagged()

    def build_client_model(self):
        return gpsl.split_model(self.model, CUT)[0]

    def build_server_model(self):
        return gpsl.split_model(self.model, CUT)[1]


@mark_open(TrainerFailedError)
def test_both_builders_may_split_one_model_with_a_non_persistent_buffer():
    split_tasks.OPTIONS.clear()
    run = split_tasks.SplitRun({}, task_name=f"{__name__}:RepeatedSplitTask")
    run.train_window(run.batches[:1])
    assert run.completed_steps == 1


class SelfAssignedStep:
    def __init__(self):
        self.step = 0

    def get_factor(self, step=None):
        self.step = self.step
        if step is not None:
            self.step = step
        return 1 + self.step


@mark_open(pytest.fail.Exception)
def test_schedule_that_a_shared_method_assigns_in_every_call_pauses_the_run(monkeypatch):
    monkeypatch.setattr(shared_methods, "SelfAssignedStep", SelfAssignedStep, raising=False)
    with pytest.raises(TrainerFailedError, match="training has changed"):
        build_run(shared_methods.SharedMethodTask, schedule="SelfAssignedStep").train_windows()
