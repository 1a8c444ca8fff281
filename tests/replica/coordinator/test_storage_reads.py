"""An operator's read of corrupt data fails with the cause, and starts a repair."""

import asyncio
import hashlib
from unittest.mock import Mock

from gpsl.consensus.interface import Committed, ConsensusStatus, Entry, VerifyBlob, VerifyEntry
from gpsl.consensus.log_segments import CorruptLogError
from gpsl.ledger.run_state import Checkpoint
from gpsl.ledger.state import ClientEntry, ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.core import Coordinator
from gpsl.replica.gateway.blob_transfers import BlobTransfers
from gpsl.replica.messages.gateway_messages import FromOperator, ReplyToOperator
from gpsl.storage.blobs import get_blob_path, read_blob

DIGEST = bytes(32)


def test_failed_ledger_read_is_reported_to_the_consensus_process():
    error = CorruptLogError(7, "log/1.log")
    environment = Mock(gateway_count=1, read_entries=Mock(side_effect=error))
    coordinator = Coordinator(0, ClusterState(), [], environment)
    coordinator.handle_gateway_events(0, [FromOperator(5, "operator", api.ReadLedger(9))])
    environment.send_to_consensus.assert_called_with(VerifyEntry(7))
    environment.send_to_gateway.assert_called_once_with(0, ReplyToOperator(5, api.Failed(str(error))))


def test_leader_reports_the_blob_that_it_cannot_read(tmp_path):
    (tmp_path / get_blob_path(DIGEST)).parent.mkdir()
    environment = Mock(gateway_count=1, get_time=lambda: 0.0)
    leadership = Coordinator(0, ClusterState(), [], environment).leadership
    leadership.run_leader, leadership.proposer = Mock(), Mock()
    leadership.proposer.proposed.run.weights_digests = []
    leadership.call_run_leader(lambda _: read_blob(tmp_path, DIGEST))
    environment.send_to_consensus.assert_called_with(VerifyBlob(DIGEST))


def test_replica_with_another_history_serves_no_ledger():
    environment = Mock(gateway_count=1)
    coordinator = Coordinator(0, ClusterState(), [], environment)
    coordinator.handle_consensus_output(ConsensusStatus("recovering", 1, None, has_diverged=True))
    coordinator.handle_gateway_events(0, [FromOperator(5, "operator", api.ReadLedger(1))])
    assert "another history" in environment.send_to_gateway.call_args.args[1].reply.detail


def test_a_repeated_term_repeats_no_attempt():
    def get_first_id(term_nonce):
        coordinator = Coordinator(0, ClusterState(), [], Mock(gateway_count=1))
        coordinator.handle_consensus_output(Committed([Entry(1, 1, b"", term_nonce=term_nonce)]))
        coordinator.handle_consensus_output(ConsensusStatus("leader", 1, 0))
        return next(coordinator.leadership.proposer.ids)

    assert get_first_id(2**40 + 10**9) - get_first_id(2**50 + 5) > 10**6


def test_gateway_adds_the_content_of_the_last_state(tmp_path):
    checkpoint, peer = Checkpoint(3, 3, hashlib.sha256(b"state").digest()), Mock()
    (tmp_path / get_blob_path(DIGEST)).parent.mkdir()
    (tmp_path / get_blob_path(checkpoint.state_digest)).write_bytes(b"state")

    async def send_reply():
        sent = asyncio.Queue()
        peer.channel.send_lazily = lambda parts, _: sent.put_nowait(list(parts))
        BlobTransfers(Mock(), peer, sent.put_nowait, tmp_path, None)
        peer.send_reply(api.Blob(memoryview(b""), checkpoint))
        return await sent.get()

    assert asyncio.run(send_reply()) == [api.Blob(memoryview(b"state"), checkpoint)]


def test_failed_blob_read_is_reported_to_the_consensus_process(tmp_path):
    (tmp_path / get_blob_path(DIGEST)).parent.mkdir()
    (tmp_path / get_blob_path(DIGEST)).write_bytes(b"other content")
    environment, peer = Mock(gateway_count=1), Mock()

    async def read_blob():
        events = asyncio.Queue()
        BlobTransfers(Mock(), peer, events.put_nowait, tmp_path, None).handle_message(api.ReadBlob(DIGEST))
        return await events.get()

    Coordinator(0, ClusterState(), [], environment).handle_gateway_events(0, [asyncio.run(read_blob())])
    environment.send_to_consensus.assert_called_with(VerifyBlob(DIGEST))
    ((reply,),) = (call.args for call in peer.channel.send.call_args_list)
    assert "is corrupt" in reply.detail


def test_roster_is_current_only_after_recovery_and_replay():
    environment, flags = Mock(gateway_count=1), []
    coordinator = Coordinator(0, ClusterState(clients=[ClientEntry("0", [1])]), [], environment)
    for role, is_replaying in (("recovering", False), ("follower", True), ("follower", False)):
        coordinator.handle_consensus_output(ConsensusStatus(role, 1, 1, is_replaying=is_replaying))
        coordinator.process_changes()
        flags.append(environment.send_to_gateway.call_args.args[1].is_current)
    assert flags == [False, False, True]
