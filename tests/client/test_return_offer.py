from unittest.mock import MagicMock

import pytest

from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.errors import SAMPLE_LIST_CHANGED, DataError
from gpsl.ledger.commands import Allocation
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.membership.departures import Membership, build_departure
from tests.audit.recorded_run import RecordedRun
from tests.client.test_protocol import Client


def test_client_without_its_sample_list_refuses_a_return_without_leaving():
    """A late `Leave` would void the next epoch's opening after each offer, and so block the run."""
    client = Client()
    client.worker.check_allocation.side_effect = SampleListChangedError(SAMPLE_LIST_CHANGED)
    client.receive_message(wire.ReturnOffer(Allocation(0, 5, bytes(32))))
    list(client.jobs.pop())
    assert client.sent_messages[1:] == [wire.Problem(SAMPLE_LIST_CHANGED, is_outage=True)]


@pytest.mark.parametrize("requires_validation", [False, True])
def test_missing_validation_set_prevents_only_a_return_that_requires_it(requires_validation):
    client = Client()
    client.worker.check_validation_dataset.side_effect = DataError("no validation file")
    client.receive_message(wire.ReturnOffer(Allocation(0, 5, bytes(32)), requires_validation))
    list(client.jobs.pop())
    (reply,) = client.sent_messages[1:]
    assert isinstance(reply, wire.Problem if requires_validation else wire.ReturnRequest)


@pytest.mark.parametrize("metric", [None, "loss:min"])
@pytest.mark.parametrize("reason", ["accepted", "no_progress"])
def test_only_an_accepted_client_with_early_stopping_needs_its_validation_set(metric, reason):
    run = RecordedRun([400, 400], batch_size=8, early_stopping_metric=metric).commit_windows(1)
    run.state.departures[1] = build_departure(run.state, 1, reason, True)
    sessions = MagicMock()
    Membership(run.state, MagicMock(), sessions, MagicMock(), 0.0).offer_return(1)
    _, offer = sessions.send_request.call_args.args
    assert offer.requires_validation == (bool(metric) and reason == "accepted")
