"""A client's timeout covers one load of its dataset, also if the inventory round is restarted meanwhile."""

from unittest.mock import Mock

import pytest

from gpsl.protocol.client_messages import Inventory
from gpsl.replica.coordinator.epoch.inventory import InventoryRound
from gpsl.replica.coordinator.session_events import _handle_client_event
from tests.audit.recorded_run import RecordedRun


@pytest.mark.parametrize(("request_id", "excluded", "is_progress"), [(4, (), True), (5, (99,), False)])
def test_answer_to_an_earlier_round_is_progress_but_an_invalid_one_is_not(request_id, excluded, is_progress):
    leader = Mock()
    leader.opener.inventory = InventoryRound(5, RecordedRun([16], batch_size=8).state, None, [0], Mock(), 0.0)
    leader.opener.add_inventory = leader.opener.inventory.add_inventory
    _handle_client_event(leader, 0, Inventory(request_id, 16, bytes(32), excluded, None))
    assert leader.membership.timers.record_progress.called == is_progress
    assert leader.opener.inventory.missing_clients == {0}
