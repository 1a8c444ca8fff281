"""What the leader tells a client about its uploaded rows."""

from unittest.mock import MagicMock

from gpsl.replica.coordinator.prefetch.rechecks import Rechecks
from tests.audit.test_promises import build_run
from tests.audit.test_reopened_epoch import continue_run
from tests.audit.test_stored_windows import StoredRun


def get_progress(run, client):
    leader = MagicMock()
    leader.sessions.__contains__.return_value = True
    Rechecks(leader, MagicMock(committed=run.cluster), MagicMock(), MagicMock(), 0.0).send_progress(client)
    return leader.sessions.send_request.call_args.args[1]


def test_departed_client_rechecks_no_row_of_its_epoch():
    """With a changed sample list, it would leave again, and so void every opening of the next epoch."""
    run = StoredRun().commit_windows(8)
    run.depart_client(6)
    assert [len(get_progress(run, client).stored_ranks) for client in (0, 6)] == [1, 0]


def test_client_learns_the_trained_head_of_a_sample_list_that_a_continuation_replaces():
    head, run = build_run().state.get_passed_positions(0), continue_run()
    assert head.stop > 0
    assert [get_progress(run, client).replaced_positions for client in (0, 1)] == [[head], []]
