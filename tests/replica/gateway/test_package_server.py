"""A gateway serves only the run's package, and paces it on a shared link."""

import math
from unittest import mock

import pytest

from gpsl.protocol import client_messages as wire
from gpsl.protocol.package_messages import PackagePart, PackageRequest
from gpsl.replica.gateway.package_server import PackageServer
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.messages.gateway_messages import BlobUnreadable
from gpsl.settings import TaskPackage
from gpsl.storage.blobs import BlobError
from tests.replica.gateway.test_gateway import RecordingChannel
from tests.replica.gateway.test_pacing import MAX_DELAY_S, MBIT_S, PART, Client, Network

DIGEST = bytes(32)


def request_package(channel, flow=None, byte_count=10, digest=DIGEST, read_range=None, emit=None):
    server = PackageServer(emit, read_range or (lambda _, offset, part_bytes: PART[:part_bytes]))
    server.set_package(TaskPackage(DIGEST, byte_count, None, b"", b""))
    server.begin_download(Peer(0, None, b"", None, channel, flow), PackageRequest(digest, 0))


class DownloadingClient(Client):
    received_bytes, last_part_time = 0, math.inf

    def _receive_request(self, message):
        if isinstance(message, PackagePart):
            self.received_bytes, self.last_part_time = (
                self.received_bytes + len(message.content),
                self.network.now,
            )
        else:
            super()._receive_request(message)


def measure_delivery(leader_mbit_s, client_count, byte_count):
    """Return the time over the links' bound, and the longest queueing delay on the leader's link."""
    network = Network(leader_mbit_s, 4)
    clients = [
        DownloadingClient(
            network, network.pacers[index % 4], (10, 30, 100)[index % 3], 0.005 * (1 + index % 7)
        )
        for index in range(client_count)
    ]
    for client in clients:
        request_package(client, client.flow, byte_count)
    started_at, bound_s = network.now, byte_count / MBIT_S / min(10, leader_mbit_s / client_count)
    network.run_for(3 * bound_s)
    assert {client.received_bytes for client in clients} == {byte_count}
    return (
        max(client.last_part_time for client in clients) - started_at
    ) / bound_s, network.downlink.max_delay_s


@pytest.mark.parametrize("client_count", [30, 300])
def test_delivery_is_near_the_links_bound_and_heartbeats_pass(client_count):
    ratio, max_delay_s = measure_delivery(1000, client_count, 10**7)
    assert ratio < 1.5 and max_delay_s < MAX_DELAY_S


def test_other_blob_is_not_served():
    request_package(channel := RecordingChannel(), digest=b"x" * 32)
    assert channel.messages == []


def test_unreadable_package_is_reported_for_repair_and_closes_the_connection():
    channel, events = RecordingChannel(), []
    request_package(channel, read_range=mock.Mock(side_effect=BlobError("corrupt")), emit=events.append)
    assert events == [BlobUnreadable(DIGEST)]
    assert (list(map(type, channel.messages)), channel.state) == ([wire.Refusal], "closed")
