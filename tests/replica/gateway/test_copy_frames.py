"""A malformed frame of another replica ends at most its connection."""

import itertools
import math
from unittest.mock import Mock

import msgspec
import pytest

from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.health.reachability import ReachabilityMonitor
from gpsl.replica.gateway.store.peer_links import PeerLinks
from gpsl.replica.messages import store_messages as local
from gpsl.replica.messages.copy_messages import COPY_REPLY_DECODER, CopiedBlocks, CopyRequest
from gpsl.transport.framing import FrameError, decode_message
from tests.replica.gateway.test_row_blocks import ALL_BLOCKS, PLAINTEXT, memory, storage  # noqa: F401

INTEGERS = [-1, 0, 1, 4096, 2**31, 2**32, 2**63 - 1, 2**64 - 1]


@pytest.fixture
def links(storage):  # noqa: F811
    links = PeerLinks(Mock(), storage, lambda _, __, link: link.handle_open(Mock()))
    links.replicas = ReplicaSet.from_addresses([ReplicaAddress(host) for host in "ab"])
    return links


def test_read_request_is_refused_or_answered(links):
    decoder, peer, answered_count = msgspec.msgpack.Decoder(CopyRequest), Mock(), 0
    peer.identity.name, peer.channel.get_round_trip_s = "1", lambda: 0.0
    for key_bytes, address, size, start, stop in itertools.product([31, 32], *[INTEGERS] * 4):
        frame = ["ReadBlocks", 1, [[address, bytes(key_bytes), size], start, stop, True, True]]
        try:
            request = decode_message(decoder, msgspec.msgpack.encode(frame))
        except FrameError:
            continue
        links.handle_request(peer, request)
        answered_count += 1
    assert peer.channel.send.call_count == answered_count > 0


@pytest.mark.parametrize("byte_count", [1, len(PLAINTEXT) - 1, len(PLAINTEXT) + 8000])
def test_reply_of_another_size_aborts_its_transfer(links, byte_count):
    links.fetch_blocks(local.FetchBlocks(7, 1, ALL_BLOCKS, ALL_BLOCKS))
    link = links._links[1]
    link.handle_reply(CopiedBlocks(7, memoryview(bytes(byte_count)), 0.0))
    assert [call.args[0] for call in link.emit.call_args_list] == [
        local.LinkLost(1),
        local.TransferAborted(7),
    ]


@pytest.mark.parametrize("round_trip_s", [-1.0, math.inf, math.nan])
def test_reply_with_an_impossible_round_trip_is_refused(round_trip_s):
    with pytest.raises(FrameError, match="round_trip_s"):
        decode_message(COPY_REPLY_DECODER, msgspec.msgpack.encode(["CopiedBlocks", 1, b"", round_trip_s]))


@pytest.mark.parametrize("payload", [b"", b"\xc1", msgspec.msgpack.encode(["ProbeReport", 1])])
def test_malformed_probe_message_is_ignored(payload, caplog):
    ReachabilityMonitor(0, ClusterState(), Mock()).handle_peer_payload(1, payload)
    assert "ignoring a message from replica 1" in caplog.text
