"""Open bugs of docs/known-issues.md, in what the leader checks and restores of a Task."""

import types

import pytest
import torch
from torch import nn

import gpsl
from tests.model.split_models import CUT
from tests.replica.trainer import test_client_code_changes as split_tasks
from tests.replica.trainer.test_trainer import STEP_COUNT, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CountingTask, build_run

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

NOT_REFUSED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the change is not found")
OTHER_RESULT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the result differs silently")


class ServerBuilderTask(split_tasks.SchedulerBuilderTask):
    def build_server_model(self):
        model = self.build_unsplit_model()
        model.offset = 0.5
        return gpsl.split_model(model, CUT)[1]

    def build_scheduler(self, optimizer, total_steps):
        return None


class ShapeInferenceTask(split_tasks.SharedModelTask):
    def build_server_model(self):
        self.model(torch.zeros(1, split_tasks.FEATURES))
        return super().build_server_model()


@NOT_REFUSED
@pytest.mark.parametrize("task_class", [ServerBuilderTask, ShapeInferenceTask])
def test_value_that_the_server_builder_sets_around_the_cut_is_refused(task_class):
    split_tasks.OPTIONS.clear()
    with pytest.raises(TrainerFailedError, match="before"):
        build_run(task_class, change="number", model_class="Flagged").train_windows()


class LibraryStateTask(CountingTask):
    def change_loss(self, loss):
        vars(nn)["library_state"].count += 1
        return loss * vars(nn)["library_state"].count


@OTHER_RESULT
@pytest.mark.parametrize("task_class", [LibraryStateTask])
def test_failover_restores_late_state_or_pauses_the_run(monkeypatch, task_class):
    def reset_process():
        monkeypatch.setattr(nn, "library_state", types.SimpleNamespace(count=0), raising=False)

    def fail_over_late(run):
        if run.completed_steps == STEP_COUNT - 2:
            reset_process()
            fail_over(run)

    reset_process()
    try:
        expected = build_run(task_class).train_windows()
        reset_process()
        weights = build_run(task_class).train_windows(before_window=fail_over_late)
    except TrainerFailedError as error:
        if "failover" not in str(error):
            raise
    else:
        assert_weights_close(weights, expected, 0)
