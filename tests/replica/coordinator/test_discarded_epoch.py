"""Discarded samples are no shortage of the pool: no client's return could bring them back."""

from gpsl.ledger.commands import DiscardSealedWindows
from tests.audit.recorded_run import RecordedRun


def test_run_finishes_after_a_discard_of_its_whole_last_epoch(tmp_path):
    run = RecordedRun([16, 16], 8, epochs=2).commit_windows(1)
    run.open_epoch()
    run.select_samples(32)
    run.change_membership(DiscardSealedWindows(4, {0: list(range(16)), 1: list(range(16))}))
    result = run.audit(tmp_path)
    assert run.state.is_finished and result.is_finished and result.passed
    assert result.dropped_samples == 32
