"""`Task.log_value` reaches each window's reply once, and only from the steps that commit."""

import pytest
import torch

from gpsl.errors import TaskError
from gpsl.ledger.logged_values import MAX_LOGGED_NAME_COUNT, compute_means
from gpsl.model.value_log import ValueLog
from tests.replica.trainer.test_trainer import SplitRun, discard_speculative_window, fail_over
from tests.training.tasks import ConfigurableTask


class LoggingTask(ConfigurableTask):
    def compute_loss(self, outputs, labels):
        loss = super().compute_loss(outputs, labels)
        self.log_value("loss", loss)
        self.log_value("rows", len(labels))
        return loss


@pytest.mark.parametrize("disturb", [lambda run: None, fail_over, discard_speculative_window])
@pytest.mark.parametrize("step_count", [1, 4, 12])
def test_reply_has_the_values_of_its_own_steps(disturb, step_count):
    """Twelve windows reach the step at which a pass without a log would be replayed."""
    run = SplitRun({}, task_name=f"{__name__}:LoggingTask")
    for start in range(0, len(run.batches), step_count):
        disturb(run)
        run.train_window(run.batches[start : start + step_count])
        reply = run.replies[-1]
        assert reply.value_sums["rows"] == (6 * step_count, step_count)
        assert compute_means([reply.value_sums])["loss"] == pytest.approx(reply.mean_loss)


def test_mean_of_a_group_weights_each_window_by_its_count():
    assert compute_means([{"a": (3.0, 3)}, {"a": (5.0, 1), "b": (2.0, 1)}]) == {"a": 2.0, "b": 2.0}


@pytest.mark.parametrize(
    ("name", "value"), [("", 1), ("a\nb", 1), ("a" * 101, 1), (1, 1), ("a", torch.ones(2)), ("a", None)]
)
def test_invalid_name_or_value_is_refused(name, value):
    with pytest.raises(TaskError, match="log_value"):
        ValueLog().add_value(name, value)


def test_too_many_names_are_refused():
    log = ValueLog()
    for index in range(MAX_LOGGED_NAME_COUNT):
        log.add_value(str(index), 1)
    with pytest.raises(TaskError, match="limit of 64 names"):
        log.add_value("another", 1)
