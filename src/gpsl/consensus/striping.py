"""One ordered stream of messages over several connections, since one TCP stream may not fill a link.

Each message takes the first connection that accepts it, so small traffic stays on one, and only the chunks of
large blobs take turns. The end of any connection ends the stream, and the messages in transit are lost.
"""

import asyncio
import secrets
from collections.abc import Iterator
from dataclasses import dataclass, field

from gpsl.consensus.environment import Limits
from gpsl.consensus.messages import BlobChunk, PeerMessage
from gpsl.transport.connection import Connection
from gpsl.transport.framing import Message, encode_frames

CONNECTION_COUNT = 4
MAX_EARLY_MESSAGES = 64
"""A connection is not read while it is this far ahead of the others."""
MAX_READ_BYTES = 2**20
"""For each connection and iteration of the event loop, which must also serve the heartbeats."""


class Stripe(Message):
    stream_id: int
    sequence_number: int
    message: PeerMessage


class StripeSender:
    def __init__(self) -> None:
        self._connections: list[Connection] = []
        self._stream_id, self._sequence_number = secrets.randbits(63), 0

    def add_connection(self, connection: Connection) -> None:
        self._connections.append(connection)

    def remove_connection(self, connection: Connection) -> None:
        if connection in self._connections:
            connections, self._connections = self._connections, []
            self._stream_id, self._sequence_number = secrets.randbits(63), 0
            connections.remove(connection)
            for other_connection in connections:
                other_connection.abort()

    def can_send(self) -> bool:
        return any(connection.can_send() for connection in self._connections)

    def send_message(self, message: PeerMessage) -> int:
        """Return its size."""
        frame = encode_frames(Stripe(self._stream_id, self._sequence_number, message))
        self._sequence_number += 1
        next(filter(Connection.can_send, self._connections)).send_frames(frame)
        if isinstance(message, BlobChunk) and message.total_bytes >= Limits.relayed_sizes.start:
            self._connections.append(self._connections.pop(0))
        return len(frame)


@dataclass
class _Stream:
    next_number: int = 0
    early_messages: dict[int, PeerMessage] = field(default_factory=dict)


@dataclass
class _Source:
    stream_id: int
    last_number: int = 0
    max_received_bytes: int = 0
    is_paused: bool = False


class StripeReceiver:
    """Restores the order of the streams of all peers, and decides which connections are read."""

    def __init__(self) -> None:
        self._streams: dict[int, _Stream] = {}
        self._sources: dict[Connection, _Source] = {}
        self._is_enabled = True
        self._is_update_scheduled = False

    def take_messages(self, connection: Connection, stripe: Stripe) -> Iterator[PeerMessage]:
        """Yield the messages whose turn has come with `stripe`."""
        source = self._sources.setdefault(connection, _Source(stripe.stream_id))
        stream = self._streams.setdefault(stripe.stream_id, _Stream())
        source.last_number = stripe.sequence_number
        stream.early_messages[stripe.sequence_number] = stripe.message
        is_exhausted = connection.received_bytes >= source.max_received_bytes
        if is_exhausted:
            self._set_paused(connection, True)
        may_resume = len(stream.early_messages) > 1 and stripe.sequence_number == stream.next_number
        if (is_exhausted or may_resume) and not self._is_update_scheduled:
            self._is_update_scheduled = True
            asyncio.get_running_loop().call_soon(self._update_reading)
        while (message := stream.early_messages.pop(stream.next_number, None)) is not None:
            stream.next_number += 1
            yield message

    def remove_connection(self, connection: Connection) -> None:
        """Also close the other connections of its stream, which could never continue."""
        if source := self._sources.pop(connection, None):
            self._streams.pop(source.stream_id, None)
            for other_connection, other_source in list(self._sources.items()):
                if other_source.stream_id == source.stream_id:
                    other_connection.abort()

    def set_enabled(self, is_enabled: bool) -> None:
        """Stop or resume reading. TCP then stops the senders."""
        if is_enabled != self._is_enabled:
            self._is_enabled = is_enabled
            self._update_reading()

    def is_paused(self, connection: Connection) -> bool:
        return connection in self._sources and self._sources[connection].is_paused

    def _update_reading(self) -> None:
        self._is_update_scheduled = False
        for connection, source in self._sources.items():
            stream = self._streams.get(source.stream_id)
            is_early = stream is not None and source.last_number >= stream.next_number + MAX_EARLY_MESSAGES
            source.max_received_bytes = connection.received_bytes + MAX_READ_BYTES * self._is_enabled
            self._set_paused(connection, is_early or not self._is_enabled)

    def _set_paused(self, connection: Connection, is_paused: bool) -> None:
        if is_paused != self._sources[connection].is_paused:
            self._sources[connection].is_paused = is_paused
            connection.set_reading(not is_paused)
