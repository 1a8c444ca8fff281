"""Open bugs of docs/known-issues.md, in the rules for a Task's state."""

import contextlib
import sys

import numpy as np
import pytest

from gpsl.errors import ConfigurationError, DatasetLoadError
from tests.client.test_sample_identity import NumberedSamples, open_epoch
from tests.client.test_server_values import open_worker
from tests.client.test_worker import start_worker
from tests.known_issues.test_review_leads import mark_open
from tests.replica.trainer import test_state_rule as state_rule
from tests.replica.trainer.test_trainer import TrainerFailedError
from tests.training.test_late_changes import CountingTask, build_run

install_library = state_rule.install_library


@mark_open(AssertionError)
def test_counter_of_a_library_object_that_owns_a_file_is_restored_or_refused(monkeypatch):
    case = lambda: state_rule.build_library_meter("FileMeter"), lambda task: task.value.add_one()
    monkeypatch.setitem(state_rule.CASES, "file_meter", case)
    with contextlib.suppress(TrainerFailedError):
        state_rule.assert_restored(state_rule.LateStateTask, case="file_meter")


class DescriptorTask(CountingTask):
    def change_loss(self, loss):
        self.descriptor = sys.__stderr__.fileno()
        return loss


@mark_open(pytest.fail.Exception)
def test_descriptor_that_a_step_keeps_is_refused():
    with pytest.raises(TrainerFailedError, match="descriptor"):
        build_run(DescriptorTask).train_windows()


@mark_open(pytest.fail.Exception)
@pytest.mark.parametrize(
    ("change", "read"),
    [
        ("self.weight = 2", "getattr(self, 'weight', None)"),
        ("self.cached_statistics.mean = 2", "self.cached_statistics.mean"),
        ("get_statistics().mean = 2", "get_statistics().mean"),
    ],
)
def test_dataset_method_that_changes_what_the_loss_reads_is_refused(tmp_path_factory, change, read):
    directory = tmp_path_factory.mktemp("client")  # `install_library` makes `tmp_path` a library's directory.
    with (
        open_worker(directory, "1", load_dataset=change, loss=read) as worker,
        pytest.raises(ConfigurationError, match="load_dataset changed"),
    ):
        open_epoch(worker, 0)


@mark_open(DatasetLoadError)
def test_dataset_method_may_resize_an_array_that_it_has_added(tmp_path):
    def load_dataset(client):
        vars(task := worker._engine.task).setdefault("targets", np.zeros(0))
        task.targets.resize(10 + client.epoch)
        return NumberedSamples(range(10))

    worker = start_worker(tmp_path, 2, load_dataset=load_dataset, load_validation_dataset=lambda _: None)
    assert open_epoch(worker, 1, open_epoch(worker, 0)).sample_count == 10
