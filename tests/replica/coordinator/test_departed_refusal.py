from unittest.mock import MagicMock, Mock

from gpsl.errors import SAMPLE_LIST_CHANGED
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.membership.departures import Membership
from tests.audit.recorded_run import RecordedRun


def test_departed_client_that_refuses_an_inventory_is_listed_with_its_problem():
    """If the pool is too small without it, nothing else says why the client does not return."""
    run = RecordedRun([4, 400], batch_size=8, epochs=2).commit_windows(1)
    run.depart_client(1)
    proposer = Mock(proposed=run.cluster)
    membership = Membership(run.state, proposer, MagicMock(), changes := Mock(), 0.0)
    membership.handle_leave(1, wire.Leave("sample_list_changed"))
    assert membership.problems == {1: SAMPLE_LIST_CHANGED}
    assert not (proposer.propose.called or changes.submit_change.called)
