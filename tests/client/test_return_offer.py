from gpsl.client.sample_list import SampleListChangedError
from gpsl.errors import SAMPLE_LIST_CHANGED
from gpsl.ledger.commands import Allocation
from gpsl.protocol import client_messages as wire
from tests.client.test_protocol import Client


def test_client_without_its_sample_list_refuses_a_return_without_leaving():
    """A late `Leave` would void the next epoch's opening after each offer, and so block the run."""
    client = Client()
    client.worker.check_allocation.side_effect = SampleListChangedError(SAMPLE_LIST_CHANGED)
    client.receive_message(wire.ReturnOffer(Allocation(0, 5, bytes(32))))
    list(client.jobs.pop())
    assert client.sent_messages[1:] == [wire.Problem(SAMPLE_LIST_CHANGED, is_outage=True)]
