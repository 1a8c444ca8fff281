"""A gateway's protocol logic, without I/O: admits peers, keeps their sessions and routes messages.

Rules:
- Identity and role come from the certificate, and a client's certificate must be in the roster.
- A session exists only while this replica leads, for a client whose chain is a prefix of the leader's.
- A session belongs to one process of the client until it closes or is silent.
"""

import itertools
import logging
from collections.abc import Callable
from datetime import datetime
from typing import get_args

import msgspec

from gpsl.ledger.chain import ChainStore
from gpsl.ledger.commands import DeclaredPolicy
from gpsl.protocol import client_messages as wire
from gpsl.protocol import error_codes, operator_messages
from gpsl.protocol.chain_messages import HistoryRequest
from gpsl.protocol.package_messages import PackageProgress, PackageRequest
from gpsl.protocol.process_ids import may_run_together
from gpsl.protocol.signed_revocations import RevocationSigner
from gpsl.protocol.versions import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION
from gpsl.release import RELEASE, describe_mismatch
from gpsl.replica.gateway.announcement_lease import AnnouncementLease
from gpsl.replica.gateway.chain_feed import ChainFeed
from gpsl.replica.gateway.history_queue import HistoryQueue, Timers
from gpsl.replica.gateway.pacing import Flow, Pacer, Priority
from gpsl.replica.gateway.package_server import BlobRangeReader, PackageServer
from gpsl.replica.gateway.peer import Channel, Peer
from gpsl.replica.gateway.revocation_exchange import RevocationExchange
from gpsl.replica.gateway.store.blocks import BlockStorage
from gpsl.replica.gateway.store.peer_links import DialPeer
from gpsl.replica.gateway.store.relay import StoreRelay
from gpsl.replica.gateway.traffic import TrafficMeter
from gpsl.replica.gateway.warm_up import WarmUpQueue
from gpsl.replica.gateway.window_relay import WindowRelay
from gpsl.replica.gateway.windows import InvalidReplyError
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages.copy_messages import MAX_INVENTORY_BYTES, CopyRequest
from gpsl.replica.messages.store_messages import StoreCommand
from gpsl.source_code import describe_code_difference
from gpsl.transport.arena import SharedMemory
from gpsl.transport.framing import UnknownMessage
from gpsl.transport.key_agreement import MaskingKey
from gpsl.transport.tls import Identity

logger = logging.getLogger(__name__)

MAX_OBSOLETE_BACKLOG_BYTES = 2**20
_PARTIAL_MESSAGE_TYPES = {wire.ActivationRows, wire.Pong, wire.UploadOffer, HistoryRequest}
_OPERATOR_TAGS = {request.__struct_config__.tag for request in get_args(operator_messages.OperatorRequest)}


class Gateway:
    def __init__(
        self,
        emit: Callable[[local.GatewayEvent], None],
        open_chain: Callable[[bytes], ChainStore],
        arena: SharedMemory,
        pacer: Pacer | None = None,
        is_valid_key: Callable[[MaskingKey, bytes], bool] = lambda *_: True,
        signer: RevocationSigner | None = None,
        read_blob_range: BlobRangeReader | None = None,
        timers: Timers | None = None,
        storage: BlockStorage | None = None,
        dial_peer: DialPeer = lambda *_: None,
    ) -> None:
        self._emit = emit
        self._packages = PackageServer(emit, read_blob_range)
        self._pacer = pacer
        self._is_valid_key = is_valid_key
        self._revocations = signer and RevocationExchange(emit, signer)
        self._chain = ChainFeed(open_chain, self._handle_chain_damage)
        self._history = timers and HistoryQueue(self._chain, timers)
        self._lease = AnnouncementLease(timers.get_time if timers else lambda: 0.0)
        self._relay = WindowRelay(emit, arena, self._chain, self._find_responsive_session)
        self._store = storage and StoreRelay(
            emit, storage, arena, self._chain, self._find_responsive_session, dial_peer
        )
        self._connection_ids = itertools.count()
        self._batch_count = 0
        self._warm_up = WarmUpQueue()
        self._peers: dict[int, Peer] = {}
        self._sessions: dict[int, Peer] = {}
        self._traffic = TrafficMeter()
        self._admitted_clients: set[int] = set()
        """The clients admitted since the last `ObserveClients`. Their connections may have closed again."""
        self._roster = local.Roster([], departure_timeout_s=300.0)
        self._client_indices: dict[str, int] = {}
        self._leadership: local.Leadership | None = None
        self._member_clients: set[int] = set()
        self._withdrawals: dict[int, list[wire.RowsWithdrawn]] = {}

    @property
    def heartbeat_interval_s(self) -> float:
        return wire.get_heartbeat_interval_s(self._roster.departure_timeout_s)

    def add_peer(
        self,
        identity: Identity,
        certificate: bytes,
        expires_at: datetime,
        channel: Channel,
        is_remote: bool = False,
    ) -> Peer:
        flow = Flow(self._pacer, channel) if self._pacer and is_remote else None
        peer = Peer(next(self._connection_ids), identity, certificate, expires_at, channel, flow)
        self._peers[peer.connection_id] = peer
        if peer.is_member(self._roster.replicas):
            channel.set_max_frame_bytes(MAX_INVENTORY_BYTES)
        return peer

    def remove_peer(self, peer: Peer, frame_error: str | None = None) -> None:
        if frame_error:
            self._report_problem(peer, frame_error)
        is_open = self._peers.pop(peer.connection_id, None) is not None
        if is_open and peer.client is not None and peer.hello and peer.hello.task_digest is not None:
            self._emit(local.PolicyWithdrawn(peer.client, peer.connection_id))
        self._lease.remove_peer(peer)
        self._packages.end_download(peer)
        self._cancel_row_requests(peer)
        if peer.flow:
            peer.flow.close()
            self._warm_up.remove_peer(peer)
        if peer.client is not None and self._sessions.get(peer.client) is peer:
            del self._sessions[peer.client]
            if self._history:
                self._history.end_session(peer)
            self._traffic.end_session(peer.client)
            self._emit(local.SessionClosed(peer.client))

    def handle_heartbeat_timer(self) -> None:
        self._warm_up.handle_heartbeat_timer()
        contacts, queued_clients = [], []
        for peer in list(self._peers.values()):
            is_uploading = peer.measure_upload()
            silent_intervals = peer.silence.update_counter(peer.channel.received_bytes)
            if silent_intervals * self.heartbeat_interval_s > self._roster.departure_timeout_s:
                self._abort_peer(peer)
            elif peer.flow and peer.flow.has_downloads and peer.is_silent:
                self._abort_peer(peer)  # Each queued part would restart the client's own timer.
            elif peer.client is not None:
                has_session = self._sessions.get(peer.client) is peer
                is_downloading = self._packages.measure_progress(peer)
                if is_downloading or (has_session and not silent_intervals):
                    contacts.append(peer.client)
                    if is_uploading or is_downloading or (peer.flow and peer.flow.is_waiting_for_budget):
                        queued_clients.append(peer.client)
                if not peer.is_silent and not peer.channel.get_unsent_bytes():
                    peer.channel.send(
                        *(self._chain.take_updates(peer) if has_session else ()), wire.Heartbeat()
                    )
            elif peer.identity.role == "operator" and not (peer.has_sent_request or silent_intervals):
                peer.channel.send(wire.Heartbeat())  # Buffers on the way hide an upload's progress from it.
        if self._store and self._store.check_backlog():
            queued_clients = contacts  # Their rows may have arrived, and wait for this replica's disk.
        if contacts:
            self._emit(local.Contact(contacts, queued_clients, self.heartbeat_interval_s))

    def handle_peer_message(
        self, peer: Peer, message: wire.ClientMessage | operator_messages.FromOperator | CopyRequest
    ) -> None:
        if isinstance(message, CopyRequest) and self._store:
            self._store.peers.handle_request(peer, message)
            return
        if peer.client is not None and not peer.is_expiry_reported:
            # Not at admission: `gpsl client --check` sends only `Hello`, maybe with a bundle not yet in use.
            peer.is_expiry_reported = True
            self._emit(local.CertificateInUse(peer.client, peer.identity.serial, peer.expires_at))
        if isinstance(message, wire.Heartbeat):
            return
        peer.has_complete_message |= type(message) not in _PARTIAL_MESSAGE_TYPES
        if isinstance(message, wire.WindowReply) and peer.client is not None:  # The most frequent kind.
            self._handle_session_message(peer, peer.client, message)
            return
        if isinstance(message, wire.Problem | wire.Leave):
            self._cancel_row_requests(peer)
        if not peer.has_sent_hello:
            self._handle_hello(peer, message)
        elif isinstance(message, UnknownMessage) and message.name in _OPERATOR_TAGS:
            self._refuse_peer(peer, f"{message.name} needs an operator's certificate")
        elif isinstance(message, wire.PaddingRequest | wire.Padding):
            self._warm_up.handle_message(peer, message)
        elif peer.client is None:
            if isinstance(message, operator_messages.OperatorRequest):
                peer.has_sent_request = True
                self._emit(local.FromOperator(peer.connection_id, peer.identity.name, message))
            elif isinstance(message, UnknownMessage) and peer.identity.role == "operator":
                self._refuse_peer(
                    peer, f"gpsl {RELEASE} has no request {message.name!r}", error_codes.PEER_TOO_NEW
                )
        elif isinstance(message, wire.Pong) and peer.flow:
            peer.flow.handle_pong(message)
        elif isinstance(message, wire.Join):
            self._packages.end_download(peer)
            self._open_session(peer, peer.client, message)
        elif isinstance(message, PackageProgress):
            self._packages.record_progress(peer)
        elif isinstance(message, PackageRequest):
            if self._sessions.get(peer.client) is not peer:
                self._packages.begin_download(peer, message)
        elif isinstance(message, wire.Problem):
            self._handle_problem(peer, message)
        elif isinstance(message, wire.DatasetLoaded):
            if self._leadership:
                self._emit(local.FromClient(peer.client, message))
        else:
            self._handle_session_message(peer, peer.client, message)

    def _handle_session_message(self, peer: Peer, client: int, message: object) -> None:
        if self._sessions.get(client) is peer:
            try:
                if not (peer.has_worker or isinstance(message, wire.Leave | wire.Pong)):
                    raise InvalidReplyError("a client that has not proved its Task code can only leave")
                if peer.flow:
                    peer.flow.handle_message(message)
                if isinstance(message, wire.WindowReply):
                    self._relay.handle_reply(peer, client, message)
                elif isinstance(message, HistoryRequest) and self._history:
                    self._history.add_request(peer, message.first_index)
                elif isinstance(message, wire.RowReply) and self._store:
                    self._store.uploads.handle_reply(peer, message)
                elif isinstance(message, wire.ClientEvent):
                    self._emit(local.FromClient(client, message))
            except InvalidReplyError as error:
                self._refuse_peer(peer, str(error))

    def handle_command(self, command: local.GatewayCommand) -> None:
        match command:
            case local.ForwardBatch():
                self._batch_count += 1
                self._relay.send_forward_requests(command, self._batch_count)
            case local.ReviseWindow():
                self._relay.revise_window(command, self._sessions)
            case local.BackwardBatch():
                self._batch_count += 1
                self._relay.send_backward_requests(command, self._batch_count)
            case local.MaskingKeys():
                self._relay.masking_keys |= command.keys
            case local.Barrier():
                self._relay.release_spans(command.released_offsets)
                if self._store:
                    self._store.fills.release_spans(command.released_offsets)
                self._emit(local.BarrierPassed(command.barrier_id))
            case local.ChainExtended():
                self._update_membership(command.membership)
                self._set_link_count(command.link_count)
                for peer in self._sessions.values() if command.is_final else ():
                    peer.channel.send(*self._chain.take_updates(peer))
            case local.BeginAttempt():
                self._relay.attempt = command
                for peer in list(self._sessions.values()):
                    peer.outstanding.clear()
                    # The second condition bounds the memory behind a client that does not read.
                    if peer.is_silent or peer.channel.get_unsent_bytes() > MAX_OBSOLETE_BACKLOG_BYTES:
                        self._abort_peer(peer)
            case local.SetAllocations():
                self._relay.attempt = command
            case local.SendToClient():
                if session := self._find_responsive_session(command.client):
                    self._send_control_request(session, command)
            case local.CloseSession():
                if (session := self._sessions.get(command.client)) and command.is_refused:
                    self._refuse_peer(session, wire.SECOND_PROCESS_DETAIL, error_codes.SECOND_PROCESS)
                elif session:
                    self._abort_peer(session)
            case local.ObserveClients():
                self._update_lease(command.leader_term)
                self._observe_clients(command)
            case local.ReplyToOperator():
                if operator := self._peers.get(command.connection_id):
                    (operator.send_reply or operator.channel.send)(command.reply)
            case local.Roster():
                self._update_roster(command)
            case local.ReportTraffic():
                self._emit(local.ClientTraffic(self._traffic.take_activities()))
            case local.Leadership():
                self._traffic = TrafficMeter()
                self._end_sessions()
                self._leadership = command
                self._member_clients, self._withdrawals = set(), {}
                self._update_membership(command.membership)
                self._chain.open_run(command.run_id, command.chain_leaves)
                self._set_link_count(command.link_count)
                self._packages.set_package(command.settings.package)
                self._lease.renew_lease()
                for peer in list(self._peers.values()):
                    self._announce_leadership(peer)
            case local.SettingsChanged() if leadership := self._leadership:
                leadership.settings = msgspec.structs.replace(leadership.settings, cluster=command.cluster)
                interval_s = wire.get_heartbeat_interval_s(command.cluster.departure_timeout_s)
                for peer in self._peers.values():
                    if peer.client is not None:
                        peer.channel.send(wire.HeartbeatInterval(interval_s))
            case local.Resignation():
                self._end_sessions()
                self._leadership = None
            case _ if isinstance(command, StoreCommand) and self._store:
                self._store.handle_command(command, self._batch_count)

    def _update_membership(self, update: local.MembershipUpdate) -> None:
        self._member_clients.update(update.member_clients)
        for client, ranges in update.invalidated_ranges.items():
            self._withdrawals[client] = withdrawals = list(map(wire.RowsWithdrawn, ranges))
            session = self._sessions.get(client)  # The coordinator may not know of it yet.
            if session and session.last_withdrawal != withdrawals[-1]:
                session.channel.send(*withdrawals)

    def _cancel_row_requests(self, peer: Peer) -> None:
        if self._store:
            self._store.uploads.cancel_requests(peer)

    def _handle_problem(self, peer: Peer, problem: wire.Problem) -> None:
        self._packages.end_download(peer)
        if problem.code == error_codes.CORRUPT_PACKAGE:
            self._packages.request_verification()
        is_non_finite = problem.code == error_codes.NON_FINITE_GRADIENT
        if not (is_non_finite and self._relay.report_non_finite_gradients(peer)):
            self._report_problem(peer, problem.detail, problem.is_outage, problem.code)

    def _report_profile(self, peer: Peer, task_digest: str | None = None) -> None:
        """`task_digest` replaces that of the client's `Hello`, which may precede the import of the Task."""
        if (hello := peer.hello) and hello.task_digest is not None and peer.client is not None:
            digest = task_digest or hello.task_digest
            self._emit(
                local.ClientProfile(
                    peer.client,
                    hello.release,
                    hello.protocol_version,
                    digest,
                    _get_policy(hello),
                    peer.connection_id,
                )
            )

    def _handle_chain_damage(self, detail: str) -> None:
        """Report a damaged chain file.

        No client joins or is blamed until the coordinator has rebuilt the file and leads again.
        """
        self._leadership = None
        self._emit(local.ChainDamaged(detail))

    def _set_link_count(self, link_count: int) -> None:
        self._chain.set_link_count(link_count)
        if self._pacer:
            self._pacer.next_commit_window = link_count - 1  # The first link is that of the initial weights.

    def _end_sessions(self) -> None:
        self._packages.set_package(None)
        for peer in self._sessions.values():
            self._cancel_row_requests(peer)
            if peer.flow:
                peer.flow.cancel_transfers()
            if self._history:
                self._history.end_session(peer)
        self._sessions.clear()

    def _update_lease(self, leader_term: int | None) -> None:
        if self._leadership and self._leadership.term == leader_term:
            for peer in self._lease.renew_lease():
                self._announce_leadership(peer)
        else:
            self._lease.revoke_lease()

    def _observe_clients(self, command: local.ObserveClients) -> None:
        probes = dict(command.probed_clients)
        clients = {*command.clients, *probes}
        heard_clients, self._admitted_clients = clients & self._admitted_clients, set()
        for peer in self._peers.values() if clients else ():
            if peer.client is not None and peer.client in clients:
                if peer.channel.received_bytes != peer.observed_bytes:
                    peer.observed_bytes = peer.channel.received_bytes
                    heard_clients.add(peer.client)
                if peer.client in probes and not peer.is_silent and not peer.channel.get_unsent_bytes():
                    peer.channel.send(wire.Probe(probes[peer.client], peer.observed_bytes))
        self._emit(local.HeardClients(sorted(heard_clients)))

    def _update_roster(self, roster: local.Roster) -> None:
        is_changed = (roster.replicas, roster.signed_at_ms) != (
            self._roster.replicas,
            self._roster.signed_at_ms,
        )
        previous_replicas, self._roster = self._roster.replicas, roster
        if self._store:
            self._store.peers.replicas = roster.replicas
        self._client_indices = {client.name: index for index, client in enumerate(roster.clients)}
        for peer in list(self._peers.values()):
            if peer.is_member(roster.replicas):
                peer.channel.set_max_frame_bytes(MAX_INVENTORY_BYTES)
            elif peer.is_member(previous_replicas):
                self._abort_peer(peer)
            if peer.client is not None and is_changed:
                peer.channel.send(wire.Admission(peer.client, roster.replicas, roster.signed_at_ms))
                if peer.is_silent:  # The client would take that message for a working connection.
                    peer.channel.close()
                    self.remove_peer(peer)
                    continue
            if peer.has_sent_hello:
                self._admit_peer(peer)

    def _handle_hello(self, peer: Peer, message: object) -> None:
        if not isinstance(message, wire.Hello):
            self._refuse_peer(peer, "the first message must be Hello")
        elif not any(map(message.supports_version, range(MIN_PROTOCOL_VERSION, PROTOCOL_VERSION + 1))):
            peer.client = self._find_client(peer.identity)  # The status then names it.
            if peer.client is not None:
                self._emit(local.ClientProfile(peer.client, message.release, message.protocol_version, ""))
            versions = PROTOCOL_VERSION, message.protocol_version, message.release
            is_older = message.protocol_version < PROTOCOL_VERSION
            code = error_codes.PEER_TOO_OLD if is_older else error_codes.PEER_TOO_NEW
            self._refuse_peer(peer, describe_mismatch(*versions, f"the {peer.identity.role}"), code)
        elif peer.identity.role == "replica":
            self._refuse_peer(peer, "a replica's certificate is not valid on the client port")
        else:
            peer.hello = msgspec.structs.replace(message, revocations=None)
            peer.reported_revocations = message.revocations
            if message.chain_heads and peer.identity.role == "client":
                self._emit(
                    local.ChainHeadReported(peer.identity.name, message.chain_heads, peer.identity.serial)
                )
            self._admit_peer(peer)

    def _admit_peer(self, peer: Peer) -> None:
        if self._revocations and self._roster.replicas:  # A refused client may also have lost revocations.
            self._revocations.update_peer(peer, self._roster)
        if peer.identity.role != "client" or not self._roster.clients:
            return  # A client waits until this replica has applied the roster.
        if (client := self._find_client(peer.identity)) is None:
            if self._roster.is_current or peer.client is not None:
                self._refuse_peer(
                    peer, f"the certificate of {peer.identity.name!r} is revoked or not registered"
                )
        elif peer.client is None:
            peer.client = client
            self._admitted_clients.add(client)
            self._report_profile(peer)
            peer.channel.send(wire.Admission(client, self._roster.replicas, self._roster.signed_at_ms))
            self._announce_leadership(peer)

    def _find_client(self, identity: Identity) -> int | None:
        client = self._client_indices.get(identity.name) if identity.role == "client" else None
        return (
            client if client is not None and identity.serial in self._roster.clients[client].serials else None
        )

    def _announce_leadership(self, peer: Peer) -> None:
        if (leadership := self._leadership) is None or peer.client is None or peer.hello is None:
            return
        if self._lease.postpone_announcement(peer):
            return
        if not peer.hello.supports_version(version := leadership.settings.client_version):
            self._refuse_peer(
                peer,
                f"the run needs protocol version {version}, which its gpsl {peer.hello.release} lacks; "
                f"install gpsl {RELEASE} on the client",
            )
        else:
            peer.channel.send(
                wire.Announcement(
                    leadership.term,
                    leadership.run_id,
                    leadership.settings,
                    peer.client,
                    self._chain.link_count,
                    task_digest=leadership.task_digest,
                    task_files=leadership.task_files,
                    data_files=leadership.data_files,
                    previous_run_id=leadership.previous_run_id,
                    has_been_member=peer.client in self._member_clients,
                    last_training_run_id=leadership.last_training_run_ids.get(peer.client, b""),
                )
            )

    def _open_session(self, peer: Peer, client: int, join: wire.Join) -> None:
        leadership = self._leadership
        if leadership is None or (join.term, join.run_id) != (leadership.term, leadership.run_id):
            return
        has_prefix = self._chain.has_prefix(join.link_count, join.chain_hash)
        if self._chain.is_damaged:
            return
        previous = self._sessions.get(client)
        masking_key = msgspec.structs.replace(join.masking_key, certificate=peer.certificate)
        difference = describe_code_difference(join.task_files, leadership.task_files)
        if join.has_worker and difference:
            self._refuse_peer(peer, difference)
        elif join.has_worker and join.fingerprint != leadership.fingerprint:
            self._refuse_peer(
                peer, "the client's Task builds a different client model than the coordinator's"
            )
        elif not has_prefix:
            self._refuse_peer(peer, "the client saw commits that the leader does not have")
        elif not self._is_valid_key(masking_key, join.run_id):  # Its neighbors would fail in its place.
            self._refuse_peer(peer, "the client's masking key is invalid, or not signed by it for this run")
        elif previous and may_run_together(previous.process_id, join.process_id) and not previous.is_silent:
            self._refuse_peer(peer, wire.SECOND_PROCESS_DETAIL, error_codes.SECOND_PROCESS)
            self._emit(local.SessionRefused(client))
        elif previous is not peer:  # Two announcements of one term may both be answered after the second.
            if previous:
                self._abort_peer(previous)
            self._sessions[client] = peer
            self._traffic.begin_session(client, peer.channel)
            peer.process_id, peer.has_worker = join.process_id, join.has_worker
            peer.last_withdrawal = None
            peer.window_digests.clear()
            peer.outstanding.clear()
            if peer.flow:
                peer.flow.cancel_transfers()
            peer.weights_digest, peer.neighbor_keys, peer.proven_versions = b"", {}, ()
            peer.link_count = max(join.link_count - 1, 0)  # The client compares its last link too.
            # A link without the withdrawal of its window would show the client's dropped samples as used.
            peer.channel.send(*self._withdrawals.get(client, ()), *self._chain.take_updates(peer))
            if join.has_worker:  # The leader's digest may end with a description of its processor.
                self._report_profile(peer, leadership.task_digest.partition(" ")[0])
            self._emit(
                local.SessionOpened(
                    client, masking_key, join.process_id, join.refusal_age_s, _get_policy(peer.hello)
                )
            )

    def _find_responsive_session(self, client: int) -> Peer | None:
        """Abort a silent session. The coordinator repeats its requests in the next one."""
        if (session := self._sessions.get(client)) and session.is_silent:
            self._abort_peer(session)
            return None
        return session

    def _send_control_request(self, peer: Peer, command: local.SendToClient) -> None:
        peer.allow_reply(command.reply_bytes)
        if isinstance(command.request, wire.RowsWithdrawn):
            peer.last_withdrawal = command.request
        if isinstance(request := command.request, wire.ValidationRequest | wire.RowRequest):
            updates = self._chain.take_weights_proof(peer, request.weights_version)
        else:
            updates = self._chain.take_updates(peer)
        if isinstance(request, wire.ValidationRequest) and request.is_paced:
            if peer.flow:
                peer.channel.send(*updates)
                peer.flow.queue_download(Priority(self._batch_count, 0, 0), iter([request]))
                return
            request.is_paced = False
        peer.channel.send(*updates, request)

    def _report_problem(self, peer: Peer, detail: str, is_outage: bool = False, code: str = "") -> None:
        if peer.client is not None and self._leadership:
            problem = wire.Problem(detail[: wire.MAX_DETAIL_CHARACTERS], is_outage, code)
            self._emit(local.FromClient(peer.client, problem))
        else:
            logger.warning("%s %r: %s", peer.identity.role, peer.identity.name, detail)

    def _refuse_peer(self, peer: Peer, detail: str, code: str = "") -> None:
        peer.channel.send(wire.Refusal(detail, code))
        peer.channel.close()
        self.remove_peer(peer, None if code == error_codes.SECOND_PROCESS else detail)

    def _abort_peer(self, peer: Peer) -> None:
        peer.channel.abort()
        self.remove_peer(peer)


def _get_policy(hello: wire.Hello | None) -> DeclaredPolicy:
    assert hello
    return DeclaredPolicy(hello.training_hours, hello.time_zone, hello.allows_row_storage)
