"""A required evaluation covers a client that enters the epoch while it runs."""

from unittest.mock import MagicMock

from gpsl.replica.coordinator.evaluation import Evaluation
from tests.audit.recorded_run import RecordedRun


def test_required_evaluation_awaits_an_admitted_client():
    run = RecordedRun([64, 64], 8, epochs=2, early_stopping_metric="loss", checkpoint_interval_steps=16)
    run.commit_windows(4).depart_client(1)
    run.open_epoch([1])
    evaluation = Evaluation(1, run.state, run.state.latest_checkpoint, MagicMock(), MagicMock())
    evaluation._weights = memoryview(b"")
    assert evaluation.is_required and evaluation.get_awaited_clients() == {0}
    run.admit_client(1)
    run.readmit_client(1)
    assert evaluation.get_awaited_clients() == {0, 1}
