"""A gateway's protocol logic, without I/O: admits peers, fans requests out and validates replies.

Rules:
- Identity and role come from the certificate, and a client's certificate must be in the roster.
- A session exists only while this replica leads, for a client whose chain is a prefix of the leader's.
- A session belongs to one process of the client until it closes or is silent.
- A client gets the links up to a weights version before it gets those weights.
- A session gets the weights of a window once, and equal ones of consecutive windows once.
- Only a reply that echoes an outstanding request, with the right sizes and finite values, is stored.
  An obsolete reply is ignored. An invalid one is reported, and ends the connection.
- Repeating a request does not make its weight gradient obsolete. The leader must know of each one received.
"""

import dataclasses
import itertools
import logging
from collections.abc import Callable, Iterator
from datetime import datetime
from typing import Protocol

import msgspec
import numpy as np

from gpsl.gateway.pacing import Flow, Pacer, Priority
from gpsl.gateway.traffic import ByteCounters, TrafficMeter
from gpsl.gateway.windows import GatewayWindow, InvalidReplyError, NonFiniteGradientError, OpenRequest
from gpsl.ledger.chain import LINK_BYTES, ChainError, ChainStore, count_valid_links, read_link
from gpsl.protocol import client_messages as wire
from gpsl.protocol import gateway_messages as local
from gpsl.protocol import operator_messages
from gpsl.protocol.masking import find_neighbors
from gpsl.release import describe_mismatch
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.transport.arena import SharedMemory
from gpsl.transport.key_agreement import MaskingKey
from gpsl.transport.silence import SilenceTimer
from gpsl.transport.tls import Identity

logger = logging.getLogger(__name__)

MAX_LINKS_PER_UPDATE = 4096
MAX_OBSOLETE_BACKLOG_BYTES = 2**20


class Channel(ByteCounters, Protocol):
    def send(self, *messages: msgspec.Struct) -> None: ...
    def send_lazily(self, messages: Iterator[msgspec.Struct], byte_count: int) -> None: ...
    def close(self) -> None: ...
    def abort(self) -> None: ...
    def get_unsent_bytes(self) -> int: ...
    def set_max_frame_bytes(self, max_frame_bytes: int) -> None: ...


@dataclasses.dataclass(slots=True, eq=False)
class Peer:
    """One connection of a client or an operator."""

    connection_id: int
    identity: Identity
    certificate: bytes
    expires_at: datetime
    channel: Channel
    flow: Flow | None = None
    """None if the peer is on this machine, and so uses no link."""
    client: int | None = None
    """Set once a client is admitted."""
    process_id: int = 0
    has_sent_hello: bool = False
    has_sent_request: bool = False
    is_expiry_reported: bool = False
    link_count: int = 0
    weights_digest: bytes = b""
    """That of the last weights that the session was sent."""
    window_digests: dict[int, bytes] = dataclasses.field(default_factory=dict)
    """The weights that the session has had for each uncommitted window."""
    neighbor_keys: dict[int, MaskingKey] = dataclasses.field(default_factory=dict)
    """Those that the session has been sent."""
    outstanding: dict[int, OpenRequest] = dataclasses.field(default_factory=dict)
    max_reply_bytes: int = 0
    silence: SilenceTimer = dataclasses.field(default_factory=SilenceTimer)
    """In heartbeat intervals."""
    observed_bytes: int = 0
    """The received bytes at the last `ObserveClients` that named this client."""

    @property
    def is_silent(self) -> bool:
        """Sending to such a peer would keep it from noticing a one-way failure and reconnecting."""
        return self.silence.get_duration(self.channel.received_bytes) >= wire.SILENT_HEARTBEAT_LIMIT

    def get_download_flow(self, is_paced: bool) -> Flow | None:
        """A request that is not paced still follows the earlier ones."""
        return self.flow if self.flow and (is_paced or self.flow.has_downloads) else None


class Gateway:
    def __init__(
        self,
        emit: Callable[[local.GatewayEvent], None],
        open_chain: Callable[[bytes], ChainStore],
        arena: SharedMemory,
        pacer: Pacer | None = None,
    ) -> None:
        self._emit = emit
        self._open_chain = open_chain
        self._arena = arena
        self._pacer = pacer
        self._windows: dict[int, GatewayWindow] = {}
        """By the offset of their span."""
        self._connection_ids = itertools.count()
        self._batch_count = 0
        self._peers: dict[int, Peer] = {}
        self._sessions: dict[int, Peer] = {}
        self._traffic = TrafficMeter()
        self._admitted_clients: set[int] = set()
        """Since the last `ObserveClients`. Their connections may have closed again."""
        self._roster = local.Roster([], departure_timeout_s=300.0)
        self._client_indices: dict[str, int] = {}
        self._masking_keys: dict[int, MaskingKey] = {}
        self._leadership: local.Leadership | None = None
        self._link_count = 0
        self._chain: ChainStore
        self._attempt: local.SetAllocations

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
        return peer

    def remove_peer(self, peer: Peer, frame_error: str | None = None) -> None:
        if frame_error:
            self._report_problem(peer, frame_error)
        self._peers.pop(peer.connection_id, None)
        if peer.flow:
            peer.flow.close()
        if peer.client is not None and self._sessions.get(peer.client) is peer:
            del self._sessions[peer.client]
            self._traffic.end_session(peer.client)
            self._emit(local.SessionClosed(peer.client))

    def handle_heartbeat_timer(self) -> None:
        contacts, queued_clients = [], []
        for peer in list(self._peers.values()):
            silent_intervals = peer.silence.update_counter(peer.channel.received_bytes)
            if silent_intervals * self.heartbeat_interval_s > self._roster.departure_timeout_s:
                self._abort_peer(peer)
            elif peer.client is not None:
                has_session = self._sessions.get(peer.client) is peer
                if has_session and not silent_intervals:
                    contacts.append(peer.client)
                    if peer.flow and peer.flow.is_waiting_for_budget:
                        queued_clients.append(peer.client)
                if not peer.is_silent and not peer.channel.get_unsent_bytes():
                    peer.channel.send(
                        *(self._take_chain_updates(peer) if has_session else ()), wire.Heartbeat()
                    )
            elif peer.identity.role == "operator" and not (peer.has_sent_request or silent_intervals):
                peer.channel.send(wire.Heartbeat())  # Buffers on the way hide an upload's progress from it.
        if contacts:
            self._emit(local.Contact(contacts, queued_clients, self.heartbeat_interval_s))

    def handle_peer_message(
        self, peer: Peer, message: wire.ClientMessage | operator_messages.FromOperator
    ) -> None:
        if peer.client is not None and not peer.is_expiry_reported:
            # Not at admission: `gpsl client --check` sends only `Hello`, maybe with a bundle not yet in use.
            peer.is_expiry_reported = True
            self._emit(local.CertificateInUse(peer.client, peer.identity.serial, peer.expires_at))
        if isinstance(message, wire.Heartbeat):
            return
        if not peer.has_sent_hello:
            self._handle_hello(peer, message)
        elif peer.client is None:
            if isinstance(message, operator_messages.OperatorRequest):
                peer.has_sent_request = True
                self._emit(local.FromOperator(peer.connection_id, peer.identity.name, message))
        elif isinstance(message, wire.Pong) and peer.flow:
            peer.flow.handle_pong(message)
        elif isinstance(message, wire.Join):
            self._open_session(peer, peer.client, message)
        elif isinstance(message, wire.Problem):
            self._report_problem(peer, message.detail, message.is_outage)
        elif self._sessions.get(peer.client) is peer:
            try:
                if peer.flow:
                    peer.flow.handle_message(message)
                if isinstance(message, wire.WindowReply):
                    self._handle_reply(peer, peer.client, message)
                elif isinstance(message, wire.ClientEvent):
                    self._emit(local.FromClient(peer.client, message))
            except InvalidReplyError as error:
                self._refuse_peer(peer, str(error))

    def handle_command(self, command: local.GatewayCommand) -> None:
        match command:
            case local.ForwardBatch():
                self._batch_count += 1
                self._send_forward_requests(command)
            case local.ReviseWindow():
                self._revise_window(command)
            case local.BackwardBatch():
                self._batch_count += 1
                self._send_backward_requests(command)
            case local.MaskingKeys():
                self._masking_keys |= command.keys
            case local.Barrier():
                for offset in self._windows.keys() & command.released_offsets:
                    self._windows.pop(offset).release_span()
                self._emit(local.BarrierPassed(command.barrier_id))
            case local.ChainExtended():
                self._set_link_count(command.link_count)
                for peer in self._sessions.values() if command.is_final else ():
                    peer.channel.send(*self._take_chain_updates(peer))
            case local.BeginAttempt():
                self._attempt = command
                for peer in list(self._sessions.values()):
                    peer.outstanding.clear()
                    # The second condition bounds the memory behind a client that does not read.
                    if peer.is_silent or peer.channel.get_unsent_bytes() > MAX_OBSOLETE_BACKLOG_BYTES:
                        self._abort_peer(peer)
            case local.SetAllocations():
                self._attempt = command
            case local.SendToClient():
                if session := self._find_responsive_session(command.client):
                    self._send_control_request(session, command)
            case local.CloseSession():
                if (session := self._sessions.get(command.client)) and command.is_refused:
                    self._refuse_peer(session, wire.SECOND_PROCESS_DETAIL, is_reported=False)
                elif session:
                    self._abort_peer(session)
            case local.ObserveClients():
                self._observe_clients(command)
            case local.ReplyToOperator():
                if operator := self._peers.get(command.connection_id):
                    operator.channel.send(command.reply)
            case local.Roster():
                self._update_roster(command)
            case local.ReportTraffic():
                self._emit(local.ClientTraffic(self._traffic.take_activities()))
            case local.Leadership():
                self._traffic = TrafficMeter()
                self._end_sessions()
                self._leadership = command
                self._set_link_count(command.link_count)
                self._chain = self._open_chain(command.run_id)
                for peer in self._peers.values():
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

    def _set_link_count(self, link_count: int) -> None:
        self._link_count = link_count
        if self._pacer:
            self._pacer.next_commit_window = link_count - 1  # The first link is that of the initial weights.

    def _end_sessions(self) -> None:
        for peer in self._sessions.values():
            if peer.flow:
                peer.flow.cancel_transfers()
        self._sessions.clear()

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
                    peer.channel.send(wire.Probe(probes[peer.client]))
        self._emit(local.HeardClients(sorted(heard_clients)))

    def _update_roster(self, roster: local.Roster) -> None:
        previous_replicas, self._roster = self._roster.replicas, roster
        self._client_indices = {client.name: index for index, client in enumerate(roster.clients)}
        for peer in list(self._peers.values()):
            if peer.client is not None and roster.replicas != previous_replicas:
                peer.channel.send(wire.Admission(peer.client, roster.replicas))
            if peer.identity.role == "client" and peer.has_sent_hello:
                self._admit_client(peer)

    def _handle_hello(self, peer: Peer, message: object) -> None:
        if not isinstance(message, wire.Hello):
            self._refuse_peer(peer, "the first message must be Hello")
        elif message.protocol_version != wire.PROTOCOL_VERSION:
            peer.client = self._find_client(peer.identity)  # The status then names it.
            versions = wire.PROTOCOL_VERSION, message.protocol_version, message.release
            self._refuse_peer(peer, describe_mismatch(*versions, f"the {peer.identity.role}"))
        elif peer.identity.role == "replica":
            self._refuse_peer(peer, "a replica's certificate is not valid on the client port")
        else:
            peer.has_sent_hello = True
            if peer.identity.role == "client":
                self._admit_client(peer)

    def _admit_client(self, peer: Peer) -> None:
        if not self._roster.clients:
            return  # This replica has not applied the roster yet.
        if (client := self._find_client(peer.identity)) is None:
            self._refuse_peer(peer, f"the certificate of {peer.identity.name!r} is revoked or not registered")
        elif peer.client is None:
            peer.client = client
            self._admitted_clients.add(client)
            peer.channel.send(wire.Admission(client, self._roster.replicas))
            self._announce_leadership(peer)

    def _find_client(self, identity: Identity) -> int | None:
        client = self._client_indices.get(identity.name) if identity.role == "client" else None
        return (
            client if client is not None and identity.serial in self._roster.clients[client].serials else None
        )

    def _announce_leadership(self, peer: Peer) -> None:
        if (leadership := self._leadership) and peer.client is not None:
            peer.channel.send(
                wire.Announcement(
                    leadership.term, leadership.run_id, leadership.settings, peer.client, self._link_count
                )
            )

    def _open_session(self, peer: Peer, client: int, join: wire.Join) -> None:
        leadership = self._leadership
        if leadership is None or (join.term, join.run_id) != (leadership.term, leadership.run_id):
            return
        self._verify_links(leadership.run_id, max(join.link_count - 1, 0))
        previous = self._sessions.get(client)
        if join.fingerprint != leadership.fingerprint:
            self._refuse_peer(
                peer, "the client's Task builds a different client model than the coordinator's"
            )
        elif join.link_count > self._link_count or (
            join.link_count and read_link(self._chain, join.link_count - 1).chain_hash != join.chain_hash
        ):
            self._refuse_peer(peer, "the client saw commits that the leader does not have")
        elif previous and previous.process_id != join.process_id and not previous.is_silent:
            self._refuse_peer(peer, wire.SECOND_PROCESS_DETAIL, is_reported=False)
            self._emit(local.SessionRefused(client))
        elif previous is not peer:  # Two announcements of one term may both be answered after the second.
            if previous:
                self._abort_peer(previous)
            self._sessions[client] = peer
            self._traffic.begin_session(client, peer.channel)
            peer.process_id = join.process_id
            peer.window_digests.clear()
            peer.outstanding.clear()
            if peer.flow:
                peer.flow.cancel_transfers()
            peer.weights_digest, peer.neighbor_keys = b"", {}
            peer.link_count = max(join.link_count - 1, 0)  # The client compares its last link too.
            peer.channel.send(*self._take_chain_updates(peer))
            masking_key = msgspec.structs.replace(join.masking_key, certificate=peer.certificate)
            self._emit(local.SessionOpened(client, masking_key, join.process_id, join.gradient_history))

    def _verify_links(self, run_id: bytes, first_index: int) -> None:
        """Raise if this replica's chain is damaged, so that no client is blamed. A restart rebuilds it."""
        if first_index < self._link_count:
            previous_hash = read_link(self._chain, first_index - 1).chain_hash if first_index else run_id
            links = self._chain.read_links(first_index, self._link_count - first_index)
            if (index := first_index + count_valid_links(previous_hash, links)) < self._link_count:
                raise ChainError(f"the chain file of run {run_id.hex()} is corrupt at link {index}")

    def _take_chain_updates(self, peer: Peer) -> list[wire.ChainUpdate]:
        updates = []
        while peer.link_count < self._link_count:
            link_count = min(self._link_count - peer.link_count, MAX_LINKS_PER_UPDATE)
            links = self._chain.read_links(peer.link_count, link_count)
            assert len(links) == link_count * LINK_BYTES, "links are stored before they are announced"
            updates.append(wire.ChainUpdate(peer.link_count, links))
            peer.link_count += link_count
        return updates

    def _find_responsive_session(self, client: int) -> Peer | None:
        """Abort a silent session. The coordinator repeats its requests in the next one."""
        if (session := self._sessions.get(client)) and session.is_silent:
            self._abort_peer(session)
            return None
        return session

    def _send_control_request(self, peer: Peer, command: local.SendToClient) -> None:
        self._allow_reply(peer, command.reply_bytes)
        if isinstance(request := command.request, wire.ValidationRequest) and request.is_paced:
            if peer.flow:
                peer.channel.send(*self._take_chain_updates(peer))
                peer.flow.queue_download(Priority(self._batch_count, 0, 0), iter([request]))
                return
            request.is_paced = False
        peer.channel.send(*self._take_chain_updates(peer), request)

    def _send_forward_requests(self, batch: local.ForwardBatch) -> None:
        attempt, spec = self._attempt, batch.spec
        assert spec.weights_version < self._link_count, "weights are released only after their commit"
        if (window := self._windows.get(batch.span.offset)) is None:
            window = self._windows[batch.span.offset] = GatewayWindow(self._arena, batch.span)
        activation_bytes, label_bytes = (
            window.shape.layout.activation.row_bytes,
            window.shape.layout.label.row_bytes,
        )
        part_bytes = max(wire.MAX_PART_BYTES, activation_bytes, window.shape.sum_bytes)
        window.set_holes(batch.hole_offsets)
        for assignment in batch.assignments:
            client, positions, offsets = assignment.client, assignment.positions, assignment.offsets
            if (peer := self._find_responsive_session(client)) is None:
                continue
            request_key = wire.RequestKey(
                spec.attempt,
                spec.window,
                spec.weights_digest,
                memoryview(bytes(positions)),
                assignment.revision,
            )
            slots = np.frombuffer(offsets, INDEX_DTYPE).astype(np.intp)
            self._allow_reply(peer, part_bytes + len(slots) * label_bytes + 2 * len(positions))
            allocation = attempt.allocations[client] if client < len(attempt.allocations) else None
            head_allocation = attempt.head_allocations[client] if attempt.head_allocations else None
            is_paced = batch.is_paced and peer.flow is not None
            request = wire.ForwardRequest(
                spec,
                batch.weights,
                allocation,
                head_allocation,
                positions,
                offsets,
                is_paced,
                assignment.revision,
                assignment.first_row,
                assignment.substitute_count,
                assignment.moved_offsets,
            )
            previous = peer.outstanding.get(spec.window)
            peer.outstanding[spec.window] = outstanding = OpenRequest(
                window,
                client,
                request_key,
                slots,
                batch.needs_rows,
                is_paced,
                assignment.first_row,
                assignment.substitute_count,
            )
            if previous and previous.request_key == request_key:
                outstanding.backward_batch = previous.backward_batch
            messages = _build_forward_messages(peer, outstanding, request)
            if flow := peer.get_download_flow(is_paced):
                peer.channel.send(*self._take_chain_updates(peer))  # Later ones would overtake them.
                flow.queue_download(Priority(self._batch_count, len(slots), spec.window), messages)
            else:
                messages = iter([*self._take_chain_updates(peer), *messages])
                peer.channel.send_lazily(messages, len(request.weights))

    def _revise_window(self, command: local.ReviseWindow) -> None:
        if window := self._windows.get(command.span_offset):
            window.set_holes(command.hole_offsets)
        for client in self._sessions.keys() & command.clients:
            self._sessions[client].outstanding.pop(command.window, None)

    def _send_backward_requests(self, batch: local.BackwardBatch) -> None:
        if window := self._windows.get(batch.span.offset):
            window.begin_backward(batch)
        for client in batch.clients:
            peer = self._find_responsive_session(client)
            # A new session lacks the forward request. The coordinator repeats both after `SessionOpened`.
            if (
                peer
                and (outstanding := peer.outstanding.get(batch.window))
                and not outstanding.is_backward_sent
            ):
                outstanding.backward_batch, outstanding.is_backward_sent = batch, True
                row_bytes = outstanding.window.shape.layout.activation_gradient.row_bytes
                messages = self._build_backward_messages(peer, outstanding, batch)
                if flow := peer.get_download_flow(outstanding.is_paced):
                    priority = Priority(self._batch_count, len(outstanding.offsets), batch.window)
                    flow.queue_download(priority, messages)
                else:
                    peer.channel.send_lazily(messages, len(outstanding.offsets) * row_bytes)

    def _build_backward_messages(
        self, peer: Peer, outstanding: OpenRequest, batch: local.BackwardBatch
    ) -> Iterator[msgspec.Struct]:
        """The rows stay in the arena until the connection can take them."""
        client = outstanding.client
        try:
            for gradients, is_last in outstanding.window.read_gradient_parts(outstanding):
                if peer.outstanding.get(batch.window) is not outstanding:
                    return
                if not is_last:
                    yield wire.GradientRows(batch.attempt, batch.window, gradients)
                    continue
                neighbors = find_neighbors(batch.participants, client)
                keys = {
                    neighbor: self._masking_keys[neighbor]
                    for neighbor in neighbors
                    if peer.neighbor_keys.get(neighbor) != self._masking_keys[neighbor]
                }
                peer.neighbor_keys |= keys
                yield (
                    wire.BackwardRequest(
                        batch.attempt,
                        batch.window,
                        gradients,
                        batch.gradient_format,
                        neighbors,
                        keys,
                        batch.training_pass,
                    )
                )
        except NonFiniteGradientError:
            self._emit(local.NonFiniteGradients(batch.training_pass, batch.window))

    def _handle_reply(self, peer: Peer, client: int, reply: wire.WindowReply) -> None:
        request_key = reply.request_key
        outstanding = peer.outstanding.get(request_key.window)
        if outstanding is None or outstanding.request_key.attempt != request_key.attempt:
            return
        if request_key.revision < outstanding.request_key.revision:
            return
        if outstanding.request_key != request_key:
            raise InvalidReplyError(
                f"its reply for window {request_key.window} echoes other positions or weights"
            )
        window, row_count = outstanding.window, len(outstanding.offsets)
        if isinstance(reply, wire.ActivationRows):
            window.write_leading_rows(outstanding, reply)
        elif isinstance(reply, wire.ForwardReply):
            if window.write_last_rows(outstanding, reply):
                if not (window.shape.sum_count and row_count):
                    del peer.outstanding[request_key.window]
                self._emit(
                    local.ForwardResult(client, request_key.attempt, request_key.window, request_key.revision)
                )
        elif isinstance(reply, wire.UnreadableSamples):
            if not reply.rows or max(reply.rows) >= row_count:
                raise InvalidReplyError(f"it reports unreadable rows outside the {row_count} requested")
            self._emit(
                local.UnreadableResult(
                    client,
                    request_key.attempt,
                    request_key.window,
                    reply.rows,
                    reply.detail,
                    reply.burst_size,
                    request_key.revision,
                )
            )
        elif batch := outstanding.backward_batch:
            del peer.outstanding[request_key.window]
            if window.add_gradient(client, reply.gradient, batch):
                self._emit(local.BackwardResult(client, batch.training_pass, request_key.window))

    def _allow_reply(self, peer: Peer, reply_bytes: int) -> None:
        if reply_bytes > peer.max_reply_bytes:
            peer.max_reply_bytes = reply_bytes
            peer.channel.set_max_frame_bytes(reply_bytes + wire.MAX_CONTROL_FRAME_BYTES)

    def _report_problem(self, peer: Peer, detail: str, is_outage: bool = False) -> None:
        if peer.client is not None and self._leadership:
            problem = wire.Problem(detail[: wire.MAX_DETAIL_CHARACTERS], is_outage)
            self._emit(local.FromClient(peer.client, problem))
        else:
            logger.warning("%s %r: %s", peer.identity.role, peer.identity.name, detail)

    def _refuse_peer(self, peer: Peer, detail: str, is_reported: bool = True) -> None:
        peer.channel.send(wire.Refusal(detail))
        peer.channel.close()
        self.remove_peer(peer, detail if is_reported else None)

    def _abort_peer(self, peer: Peer) -> None:
        peer.channel.abort()
        self.remove_peer(peer)


def _build_forward_messages(
    peer: Peer, outstanding: OpenRequest, request: wire.ForwardRequest
) -> Iterator[msgspec.Struct]:
    """Until they are sent, all requests share one copy of the weights."""
    if request.is_paced and peer.outstanding.get(request.spec.window) is not outstanding:
        return
    spec, digests = request.spec, peer.window_digests
    if spec.weights_digest in (digests.get(spec.window), peer.weights_digest):
        request.weights = request.weights[:0]
    if digests.get(spec.window) != spec.weights_digest:
        while digests and (oldest_window := next(iter(digests))) < peer.link_count - 1:
            del digests[oldest_window]
        digests[spec.window] = spec.weights_digest
    if request.weights:
        peer.weights_digest = spec.weights_digest
    yield request
