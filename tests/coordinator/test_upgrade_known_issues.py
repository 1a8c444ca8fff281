"""Windows of release 0.3.0 that can still give a second sum or a partial step after an upgrade."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.coordinator.continuation import plan_continuation
from gpsl.coordinator.operations import complete_revocations, propose_change
from gpsl.coordinator.row_changes import RowChanges
from gpsl.ledger.commands import ContinueRun, SealWindow, SkipBackward
from gpsl.model.task import Task
from gpsl.protocol import operator_messages as api
from gpsl.protocol import trainer_messages as messages
from tests.audit.recorded_run import RecordedRun
from tests.coordinator.test_inherited_seals import upgrade_recorded_run
from tests.training.tasks import ConfigurableTask
from tests.training.test_trainer import SplitRun, fail_over


class EpochRateTask(ConfigurableTask):
    build_scheduler = Task.build_scheduler

    def build_optimizer(self, parameters):
        def set_rate(optimizer, *_):
            optimizer.param_groups[0]["lr"] = 0.1 / self.training_settings.epochs

        optimizer = super().build_optimizer(parameters)
        optimizer.register_step_pre_hook(set_rate)
        return optimizer


def train_continued_run(epochs):
    """Return `has_scheduler`, and window 3's activation gradients if `epochs` applies from window 2."""
    run = SplitRun({}, task_name=f"{__name__}:EpochRateTask", epochs=1)
    for batch in run.batches[:2]:
        run.train_window([batch])
    run.settings = replace(run.settings, training=replace(run.settings.training, epochs=epochs))
    fail_over(run)
    run.train_window([run.batches[2]])
    _, [(*_, gradients)] = run.train_server([run.batches[3]])
    (prepared,) = run.send_request(messages.Prepare(b"run", run.settings))
    return prepared.has_scheduler, bytes(gradients)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a scheduler or a factor counts as a change"
)
def test_inherited_seal_refuses_gradients_that_depend_on_the_continued_settings():
    (has_scheduler, gradients), (_, continued_gradients) = map(train_continued_run, (1, 2))
    run = RecordedRun([400, 400], batch_size=8, window_steps=1).commit_windows(2)
    upgrade_recorded_run(run)
    run.append(ContinueRun(b"id", 2, None, 200, 1.0, False, has_scheduler))
    is_match = run.state.matches_seal(SealWindow(3, 7, 1, b"inputs", continued_gradients))
    assert is_match == (continued_gradients == gradients)


@pytest.mark.parametrize(
    "gradient_window_count",
    [4, pytest.param(1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is stale"))],
)
def test_summed_windows_are_sealed_or_discarded_after_the_report_of_one_client(gradient_window_count):
    """Release 0.3.0 has summed windows 2 and 3. A backup of client 0 from window 0 reports a count of 1."""
    run = RecordedRun([400] * 3, batch_size=8).commit_windows(2)
    proposer = upgrade_recorded_run(run)
    propose_change(api.RevokeClient(run.names[1]), "operator", proposer, None, Mock())
    leader = Mock(pipeline=None, sessions={0})
    leader.changes = RowChanges(run.state, proposer, leader, lambda: 0.0)
    leader.changes.seals.add_gradient_history(0, gradient_window_count)
    complete_revocations(proposer, leader)
    assert run.state.sealed_windows or run.state.discarded_sample_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the snapshot lacks `skipped_window_limit`")
def test_compacted_skip_is_reverted_before_the_end_of_client_training():
    run = RecordedRun([400, 400], batch_size=8)
    run.schedules[1] = replace(run.state.schedule, trains_client=False)
    run.commit_windows(2).append(SkipBackward([2]))
    run.depart_client(1)
    run.state.skipped_window_limit = 0
    upgrade_recorded_run(run)
    assert run.state.planned_windows[0].trains_client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the upgrade omits a finished run")
def test_skip_of_a_finished_run_is_reverted_by_its_continuation():
    run = RecordedRun([32, 32], batch_size=8)
    run.append(SkipBackward([0, 1]))
    run.depart_client(1)
    upgrade_recorded_run(run.commit_windows())
    run.append(plan_continuation(run.state, api.ContinueRun(b"id", 2)))
    assert run.state.planned_windows[0].trains_client
