"""Sends the requests of each window to the sessions of a gateway, and validates their replies.

Rules:
- A client gets the links up to a weights version before it gets those weights.
- A session gets the weights of a window once, and equal ones of consecutive windows once.
- Only a reply that echoes an outstanding request, with the right sizes and finite values, is stored.
  An obsolete reply is ignored. An invalid one is reported, and ends the connection.
- Repeating a request does not make its weight gradient obsolete.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping

import msgspec
import numpy as np

from gpsl.ledger.chain import get_first_retained_index
from gpsl.protocol import client_messages as wire
from gpsl.protocol.masking import find_neighbors
from gpsl.replica.gateway.chain_feed import ChainFeed
from gpsl.replica.gateway.pacing import Priority
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.gateway.windows import GatewayWindow, InvalidReplyError, OpenRequest
from gpsl.replica.messages import gateway_messages as local
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.transport.arena import SharedMemory
from gpsl.transport.key_agreement import MaskingKey


class WindowRelay:
    def __init__(
        self,
        emit: Callable[[local.GatewayEvent], None],
        arena: SharedMemory,
        chain: ChainFeed,
        find_session: Callable[[int], Peer | None],
    ) -> None:
        """`find_session` returns None for a client that must get no request now."""
        self.attempt: local.SetAllocations
        self.masking_keys: dict[int, MaskingKey] = {}
        self._weights: memoryview
        self._emit = emit
        self._arena = arena
        self._chain = chain
        self._find_session = find_session
        self._windows: dict[int, GatewayWindow] = {}
        """By the offset of their span."""

    def release_spans(self, offsets: Iterable[int]) -> None:
        for offset in self._windows.keys() & offsets:
            self._windows.pop(offset).release_span()

    def send_forward_requests(self, batch: local.ForwardBatch, batch_index: int) -> None:
        """`batch_index` orders the paced downloads of all kinds."""
        attempt, spec = self.attempt, batch.spec
        if batch.weights is not None:
            self._weights = batch.weights
        assert spec.weights_version < self._chain.link_count, "weights are released only after their commit"
        is_retained = spec.weights_version >= get_first_retained_index(spec.window + 1)
        if (window := self._windows.get(batch.span.offset)) is None:
            window = self._windows[batch.span.offset] = GatewayWindow(self._arena, batch.span)
        activation_bytes, label_bytes = (
            window.shape.layout.activation.row_bytes,
            window.shape.layout.label.row_bytes,
        )
        part_bytes = max(wire.MAX_PART_BYTES, activation_bytes, window.shape.sum_bytes)
        window.set_substituted_rows(batch.substituted_row_offsets)
        for assignment in batch.assignments:
            client, positions, offsets = assignment.client, assignment.positions, assignment.offsets
            if (peer := self._find_session(client)) is None:
                continue
            request_key = wire.RequestKey(
                spec.attempt,
                spec.window,
                spec.weights_digest,
                memoryview(bytes(positions)),
                assignment.revision,
            )
            slots = np.frombuffer(offsets, INDEX_DTYPE).astype(np.intp)
            peer.allow_reply(part_bytes + len(slots) * label_bytes + 2 * len(positions))
            allocation = attempt.allocations[client] if client < len(attempt.allocations) else None
            head_allocation = attempt.head_allocations[client] if attempt.head_allocations else None
            is_paced = batch.is_paced and peer.flow is not None
            request = wire.ForwardRequest(
                spec,
                self._weights,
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
            updates = (
                self._chain.take_updates(peer)
                if is_retained
                else self._chain.take_weights_proof(peer, spec.weights_version)
            )
            if flow := peer.get_download_flow(is_paced):
                peer.channel.send(*updates)  # Later ones would overtake them.
                flow.queue_download(Priority(batch_index, len(slots), spec.window), messages)
            else:
                messages = iter([*updates, *messages])
                peer.send_lazily(messages, len(request.weights))

    def revise_window(self, command: local.ReviseWindow, sessions: Mapping[int, Peer]) -> None:
        if window := self._windows.get(command.span_offset):
            window.set_substituted_rows(command.substituted_row_offsets)
        for client in sessions.keys() & command.clients:
            sessions[client].outstanding.pop(command.window, None)

    def send_backward_requests(self, batch: local.BackwardBatch, batch_index: int) -> None:
        if window := self._windows.get(batch.span.offset):
            window.begin_backward(batch)
        for client in batch.clients:
            peer = self._find_session(client)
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
                    priority = Priority(batch_index, len(outstanding.offsets), batch.window)
                    flow.queue_download(priority, messages)
                else:
                    peer.send_lazily(messages, len(outstanding.offsets) * row_bytes)

    def _build_backward_messages(
        self, peer: Peer, outstanding: OpenRequest, batch: local.BackwardBatch
    ) -> Iterator[msgspec.Struct]:
        """The rows stay in the arena until the connection can take them."""
        client = outstanding.client
        for gradients, is_last in outstanding.window.read_gradient_parts(outstanding):
            if peer.outstanding.get(batch.window) is not outstanding:
                return
            if not is_last:
                yield wire.GradientRows(batch.attempt, batch.window, gradients)
                continue
            neighbors = find_neighbors(batch.participants, client)
            keys = {
                neighbor: self.masking_keys[neighbor]
                for neighbor in neighbors
                if peer.neighbor_keys.get(neighbor) != self.masking_keys[neighbor]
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
                    client == batch.key_holder,
                    batch.upcoming_rows.get(client),
                )
            )

    def report_non_finite_gradients(self, peer: Peer) -> bool:
        """Return whether the trainer is the cause of a weight gradient of `peer` that is not finite."""
        for request in peer.outstanding.values():
            if (batch := request.backward_batch) and not request.has_finite_gradients:
                self._emit(local.NonFiniteGradients(batch.training_pass, batch.window))
                return True
        return False

    def handle_reply(self, peer: Peer, client: int, reply: wire.WindowReply) -> None:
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
                    local.ForwardResult(
                        client, request_key.attempt, request_key.window, request_key.revision, reply.checksums
                    )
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
                    reply.burst_ranges,
                )
            )
        elif batch := outstanding.backward_batch:
            del peer.outstanding[request_key.window]
            if window.add_gradient(client, reply.gradient, batch):
                self._emit(
                    local.BackwardResult(client, batch.training_pass, request_key.window, reply.checksums)
                )


def _build_forward_messages(
    peer: Peer, outstanding: OpenRequest, request: wire.ForwardRequest
) -> Iterator[msgspec.Struct]:
    """Yield the messages of a forward request.

    Until they are sent, all requests share one copy of the weights.
    """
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
