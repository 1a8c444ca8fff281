"""The gateway's handshake, and its bound on the backlog of a client that does not read."""

import random
from datetime import UTC, datetime

import msgspec
import pytest

from gpsl.ledger.chain import read_link
from gpsl.ledger.state import ClientEntry
from gpsl.protocol import client_messages as wire
from gpsl.protocol import error_codes
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.replica.gateway.core import MAX_OBSOLETE_BACKLOG_BYTES, Gateway
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages.window_buffer import WindowShape, WindowSpan
from gpsl.settings import RunSettings
from gpsl.transport.framing import UnknownMessage, encode_frames
from gpsl.transport.key_agreement import MaskingKey
from gpsl.transport.tls import Identity
from tests.ledger.chains import RUN_ID, build_chain
from tests.simulations.cluster.model import FINGERPRINT, LAYOUT
from tests.simulations.cluster.transport import MemoryArena

TERM = 2
LINK_COUNT = 3
EXPIRES_AT = datetime(2100, 1, 1, tzinfo=UTC)
CERTIFICATE_IN_USE = local.CertificateInUse(0, 1, EXPIRES_AT)
BEGIN_ATTEMPT = local.BeginAttempt([None, None], None)


class RecordingChannel:
    """A message stays unsent until the test removes it from `messages`."""

    received_bytes = written_bytes = 0

    def __init__(self):
        self.messages, self.state = [], "open"

    def send(self, *messages):
        self.messages += messages

    def send_lazily(self, messages, byte_count):
        self.messages += messages

    def close(self):
        self.state = "closed"

    def abort(self):
        self.state = "aborted"

    def get_unsent_bytes(self):
        return len(encode_frames(*self.messages))

    def set_max_frame_bytes(self, max_frame_bytes):
        pass


@pytest.fixture
def events():
    return []


@pytest.fixture
def gateway(events):
    gateway = Gateway(events.append, lambda run_id: build_chain(LINK_COUNT), MemoryArena())
    gateway.handle_command(local.Roster([ClientEntry("0", [1]), ClientEntry("1", [1])], 300.0))
    gateway.handle_command(local.Leadership(TERM, RUN_ID, RunSettings(), FINGERPRINT, LINK_COUNT))
    return gateway


def build_join(link_count=LINK_COUNT, fork_index=None, **changes):
    chain_hash = read_link(build_chain(link_count, fork_index), link_count - 1).chain_hash
    return msgspec.structs.replace(
        wire.Join(TERM, RUN_ID, FINGERPRINT, link_count, chain_hash, MaskingKey(bytes(32), b"")), **changes
    )


def connect_client(gateway, join, name="0", protocol_version=wire.PROTOCOL_VERSION):
    peer = gateway.add_peer(Identity("client", name, 1), b"certificate", EXPIRES_AT, RecordingChannel())
    gateway.handle_peer_message(peer, wire.Hello(protocol_version))
    if peer.channel.state == "open":
        gateway.handle_peer_message(peer, join)
    return peer.channel


def send_weights(gateway, window, byte_count):
    rows = memoryview(bytes(4))
    spec = wire.WindowSpec(1, window, window, 0, random.randbytes(32))
    assignments = [local.Assignment(client, rows, rows) for client in (0, 1)]
    span = WindowSpan(0, WindowShape(LAYOUT, 2, 1, 4))
    gateway.handle_command(local.ForwardBatch(spec, memoryview(bytes(byte_count)), assignments, span, True))


def test_only_an_unfinished_upload_is_no_lack_of_progress(gateway, events):
    channel = connect_client(gateway, build_join())
    for byte_count, expected_clients in ((5000, []), (5000, [0]), (30, [])):
        channel.received_bytes += byte_count
        gateway.handle_heartbeat_timer()
        assert events[-1].queued_clients == expected_clients


def test_second_process_gets_the_session_only_after_the_first_has_become_silent(gateway):
    first = connect_client(gateway, build_join(process_id=1))
    for is_alive in [True] * 30 + [False] * wire.SILENT_HEARTBEAT_LIMIT:
        second = connect_client(gateway, build_join(process_id=2))
        assert (first.state, second.messages[-1].code) == ("open", error_codes.SECOND_PROCESS)
        first.received_bytes += is_alive
        gateway.handle_heartbeat_timer()
    assert (connect_client(gateway, build_join(process_id=2)).state, first.state) == ("open", "aborted")


@pytest.mark.parametrize("link_count", [1, LINK_COUNT])
def test_client_with_a_prefix_of_the_chain_gets_a_session_and_the_rest(gateway, events, link_count):
    channel = connect_client(gateway, build_join(link_count))
    links = build_chain(LINK_COUNT).read_links(link_count - 1, LINK_COUNT)
    assert events == [CERTIFICATE_IN_USE, local.SessionOpened(0, MaskingKey(bytes(32), b"", b"certificate"))]
    assert channel.messages[-1] == wire.ChainUpdate(link_count - 1, links)


@pytest.mark.parametrize(("offset", "older_side"), [(-1, "the client"), (1, "the replica")])
def test_other_protocol_version_is_refused_before_any_announcement(gateway, events, offset, older_side):
    channel = connect_client(gateway, build_join(), protocol_version=wire.PROTOCOL_VERSION + offset)
    (refusal,) = channel.messages
    assert refusal.detail.startswith(f"expected protocol version {wire.PROTOCOL_VERSION}")
    assert f"upgrade gpsl on {older_side}" in refusal.detail
    software = local.ClientProfile(0, "0.1.0", wire.PROTOCOL_VERSION + offset, "")
    assert (channel.state, events) == (
        "closed",
        [software, local.FromClient(0, wire.Problem(refusal.detail))],
    )


@pytest.mark.parametrize(
    ("join", "cause"),
    [
        (build_join(task_files={"labels.py": bytes(32)}), "labels.py is extra"),
        (build_join(fingerprint=b"x" * 32), "different client model"),
        (build_join(LINK_COUNT + 1), "commits that the leader does not have"),
        (build_join(LINK_COUNT, fork_index=2), "commits that the leader does not have"),
        (build_join(2, fork_index=0), "commits that the leader does not have"),
    ],
    ids=["task_code", "fingerprint", "longer_chain", "forked_chain", "shorter_forked_chain"],
)
def test_mismatched_join_is_refused_and_reported(gateway, events, join, cause):
    channel = connect_client(gateway, join)
    refusal = channel.messages[-1]
    assert isinstance(refusal, wire.Refusal) and cause in refusal.detail
    assert (channel.state, events) == (
        "closed",
        [CERTIFICATE_IN_USE, local.FromClient(0, wire.Problem(refusal.detail))],
    )


def test_session_without_a_proof_of_code_can_only_leave(gateway, events):
    peer = gateway.add_peer(Identity("client", "0", 1), b"certificate", EXPIRES_AT, RecordingChannel())
    join = build_join(task_files={"labels.py": bytes(32)}, has_worker=False)
    for message in (wire.HELLO, join, wire.Leave("announced")):
        gateway.handle_peer_message(peer, message)
    assert (peer.channel.state, events[-1]) == ("open", local.FromClient(0, wire.Leave("announced")))
    gateway.handle_peer_message(peer, wire.Inventory(1, 4, bytes(32), (), LAYOUT))
    assert peer.channel.state == "closed" and "can only leave" in peer.channel.messages[-1].detail


@pytest.mark.parametrize("changes", [{"run_id": b"other"}, {"term": TERM - 1}], ids=["run_id", "term"])
def test_join_of_another_run_or_term_opens_no_session(gateway, events, changes):
    """It may answer an earlier announcement, so the connection stays open for the next `Join`."""
    channel = connect_client(gateway, build_join(**changes))
    gateway.handle_command(BEGIN_ATTEMPT)
    send_weights(gateway, 0, 4)
    assert [type(message) for message in channel.messages] == [wire.Admission, wire.Announcement]
    assert (channel.state, events) == ("open", [CERTIFICATE_IN_USE])


def test_client_that_never_reads_is_closed_at_the_first_attempt_above_the_backlog_limit(gateway, events):
    stuck, reading = (connect_client(gateway, build_join(), name) for name in ("0", "1"))
    gateway.handle_command(BEGIN_ATTEMPT)
    for expected_state in ("open", "aborted"):
        send_weights(gateway, 0, MAX_OBSOLETE_BACKLOG_BYTES * 3 // 5)
        reading.messages.clear()
        assert stuck.state == "open"
        gateway.handle_command(BEGIN_ATTEMPT)
        assert (stuck.state, reading.state) == (expected_state, "open")
    assert events[-1] == local.SessionClosed(0)
    backlog_bytes = stuck.get_unsent_bytes()
    send_weights(gateway, 0, 4)
    assert stuck.get_unsent_bytes() == backlog_bytes
    assert isinstance(reading.messages[-1], wire.ForwardRequest)


@pytest.mark.parametrize(
    ("revision", "is_backward_repeated", "is_counted"), [(0, False, True), (0, True, True), (1, False, False)]
)
def test_gradient_in_transit_counts_after_a_repetition_but_not_a_revision(
    gateway, events, revision, is_backward_repeated, is_counted
):
    def send_forward_batch(revision):
        assignment = local.Assignment(0, rows, rows, revision=revision)
        gateway.handle_command(local.ForwardBatch(spec, memoryview(bytes(4)), [assignment], span, False))

    peer = gateway.add_peer(Identity("client", "0", 1), b"certificate", EXPIRES_AT, RecordingChannel())
    for message in (wire.HELLO, build_join()):
        gateway.handle_peer_message(peer, message)
    rows, spec = memoryview(bytes(4)), wire.WindowSpec(1, 2, 2, 0, bytes(32))
    gradient_format = GradientFormat.from_layout(LAYOUT, (1,), ())
    span = WindowSpan(0, WindowShape(LAYOUT, 1, 1, gradient_format.encoded_bytes))
    backward_batch = local.BackwardBatch(1, 2, [0], 0, gradient_format, [0], 1, span)
    gateway.handle_command(BEGIN_ATTEMPT)
    send_forward_batch(0)
    request_key = peer.channel.messages[-1].request_key
    gateway.handle_command(backward_batch)
    send_forward_batch(revision)
    if is_backward_repeated:
        gateway.handle_command(backward_batch)
        assert isinstance(peer.channel.messages[-1], wire.BackwardRequest)
    events.clear()
    gateway.handle_peer_message(
        peer, wire.BackwardReply(request_key, memoryview(bytes(gradient_format.encoded_bytes)))
    )
    assert events == ([local.BackwardResult(0, 1, 2)] if is_counted else [])


def test_unknown_request_of_a_newer_operator_is_refused_with_a_code(gateway):
    peer = gateway.add_peer(Identity("operator", "operator", 1), b"", EXPIRES_AT, RecordingChannel())
    for message in (wire.HELLO, UnknownMessage("AddedRequest")):
        gateway.handle_peer_message(peer, message)
    assert [refusal.code for refusal in peer.channel.messages] == [error_codes.PEER_TOO_NEW]


def test_replaying_replica_refuses_an_unknown_certificate_only_after_its_replay():
    gateway, clients = Gateway(lambda _: None, build_chain, MemoryArena()), [ClientEntry("0", [1])]
    gateway.handle_command(local.Roster(clients, 300.0, is_current=False))
    revoked, later, unknown = (connect_client(gateway, wire.Heartbeat(), name) for name in "012")
    assert (later.state, later.messages) == (unknown.state, unknown.messages) == ("open", [])
    clients = [ClientEntry("0", []), ClientEntry("1", [1])]
    gateway.handle_command(local.Roster(clients, 300.0, is_current=False))
    assert (revoked.state, later.messages, unknown.state) == ("closed", [wire.Admission(1, None)], "open")
    gateway.handle_command(local.Roster(clients, 300.0))
    assert (later.state, unknown.state) == ("open", "closed")
