"""Mutual TLS connections between replicas.

Each replica dials every peer twice, for the control and the data channel, and sends only on the connections
that it dialed. The accepting side answers with keepalives, so either side detects a silent connection.
"""

import asyncio
import logging
import ssl
from collections import deque
from collections.abc import Callable
from typing import Any

import msgspec

from gpsl.consensus.environment import Clock
from gpsl.consensus.interface import MAX_PAYLOAD_BYTES
from gpsl.consensus.messages import PeerMessage
from gpsl.errors import GpslError
from gpsl.release import FIRST_RELEASE, RELEASE, describe_mismatch
from gpsl.transport.connection import Connection
from gpsl.transport.dialing import Connector
from gpsl.transport.framing import FrameError, Message, encode_frames
from gpsl.transport.listening import open_listeners
from gpsl.transport.silence import SilenceTimer
from gpsl.transport.tls import Credentials, build_client_context, build_server_context, get_peer_identity

logger = logging.getLogger(__name__)

PROTOCOL_VERSION = 3
MAX_PEER_FRAME_BYTES = 2 * MAX_PAYLOAD_BYTES
MAX_CONTROL_BACKLOG_BYTES = 2**20
DATA_BYTES_PER_ITERATION = 2**20
MIN_CONNECT_TIMEOUT_S = 1.0
# In election timeouts:
KEEPALIVE_INTERVAL = 0.5
SILENCE_TIMEOUT = 4.0
CONNECT_TIMEOUT = 4.0
RECONNECT_DELAY = 0.1


class Keepalive(Message):
    """The first message on a connection. Replicas with different `replica_count` refuse each other."""

    protocol_version: int
    replica_count: int = 0
    release: str = FIRST_RELEASE


_decoder: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(PeerMessage | Keepalive)


class PeerNetwork:
    def __init__(
        self,
        replica_id: int,
        addresses: list[tuple[str, int]],
        credentials: Credentials,
        election_timeout_s: float,
        on_message: Callable[[int, PeerMessage], None],
        on_disconnect: Callable[[int], None],
        on_writable: Callable[[], None],
    ) -> None:
        self._addresses = {
            peer_id: address for peer_id, address in enumerate(addresses) if peer_id != replica_id
        }
        self._keepalive = Keepalive(PROTOCOL_VERSION, len(addresses), RELEASE)
        self._connector = Connector()
        self._client_context = build_client_context(credentials)
        self._server_context = build_server_context(credentials)
        self._election_timeout_s = election_timeout_s
        self._on_message = on_message
        self._on_disconnect = on_disconnect
        self._on_writable = on_writable
        self._loop = asyncio.get_running_loop()
        self._clock = Clock()
        self._keepalive_time = 0.0
        self._control: dict[int, Connection] = {}
        self._data: dict[int, Connection] = {}
        self._silences: dict[Connection, SilenceTimer] = {}
        """For each open connection."""
        self._iteration_bytes = 0
        self._recent_refusals: deque[str] = deque(maxlen=2 * len(addresses))
        self._servers: list[asyncio.Server] = []
        self._dialers: list[asyncio.Task[None]] = []

    async def start(self, listen_address: tuple[str, int]) -> None:
        for listener in open_listeners(*listen_address):
            server = await self._loop.create_server(
                lambda: self._build_connection(None), sock=listener, ssl=self._server_context
            )
            self._servers.append(server)
        for channel in (self._control, self._data):
            self._dialers += [
                self._loop.create_task(self._dial_peer(peer, channel)) for peer in self._addresses
            ]

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for dialer in self._dialers:
            dialer.cancel()
        for connection in list(self._silences):
            connection.abort()

    def tick(self, elapsed_timeouts: float) -> None:
        self._clock.add_elapsed_time(elapsed_timeouts)
        now = self._clock.now
        if now < self._keepalive_time:
            return
        self._keepalive_time = now + KEEPALIVE_INTERVAL
        for connection, silence in list(self._silences.items()):
            if silence.update_counter(connection.received_bytes, KEEPALIVE_INTERVAL) >= SILENCE_TIMEOUT:
                connection.abort()
            connection.send(self._keepalive)

    def send_control(self, peer_id: int, message: PeerMessage) -> None:
        connection = self._control.get(peer_id)
        if connection is not None and connection.get_unsent_bytes() < MAX_CONTROL_BACKLOG_BYTES:
            connection.send(message)

    def can_send_data(self, peer_id: int) -> bool:
        connection = self._data.get(peer_id)
        return (
            connection is not None
            and connection.can_send()
            and self._iteration_bytes < DATA_BYTES_PER_ITERATION
        )

    def send_data(self, peer_id: int, message: PeerMessage) -> None:
        # The budget returns control to the event loop, and so to heartbeats, during a long transfer.
        if self._iteration_bytes == 0:
            self._loop.call_soon(self._renew_budget)
        frame = encode_frames(message)
        self._iteration_bytes += len(frame)
        self._data[peer_id].send_frames(frame)

    def _renew_budget(self) -> None:
        was_exhausted = self._iteration_bytes >= DATA_BYTES_PER_ITERATION
        self._iteration_bytes = 0
        if was_exhausted:
            self._on_writable()

    async def _dial_peer(self, peer_id: int, channel: dict[int, Connection]) -> None:
        host, port = self._addresses[peer_id]
        timeout_s = max(CONNECT_TIMEOUT * self._election_timeout_s, MIN_CONNECT_TIMEOUT_S)
        while True:
            closed = asyncio.Event()
            connection = self._build_connection(peer_id, closed.set)
            try:
                await self._connector.open_connection(
                    (host, port), connection, self._client_context, timeout_s
                )
            except ssl.SSLError as error:
                self._report_refusal(f"TLS handshake with replica {peer_id} at {host}:{port} failed: {error}")
            except OSError as error:
                logger.debug("cannot connect to replica %d at %s:%d: %r", peer_id, host, port, error)
            else:
                channel[peer_id] = connection
                self._on_writable()
                await closed.wait()
                del channel[peer_id]
            await asyncio.sleep(RECONNECT_DELAY * self._election_timeout_s)

    def _build_connection(
        self, dialed_id: int | None, on_close: Callable[[], None] = lambda: None
    ) -> Connection:
        peer_id: int | None = None
        has_messages = False

        def handle_open() -> None:
            nonlocal peer_id
            try:
                peer_id = self._authenticate_peer(connection, dialed_id)
            except GpslError as error:
                self._report_refusal(f"refused a peer connection: {error}")
                connection.abort()
                return
            self._silences[connection] = SilenceTimer()
            connection.send(self._keepalive)

        def handle_message(message: PeerMessage | Keepalive) -> None:
            nonlocal has_messages
            assert peer_id is not None
            if not isinstance(message, Keepalive):
                has_messages = True
                self._on_message(peer_id, message)
            elif (version := message.protocol_version) != PROTOCOL_VERSION:
                self._report_refusal(
                    describe_mismatch(PROTOCOL_VERSION, version, message.release, f"replica {peer_id}")
                )
                connection.abort()
            elif message.replica_count != self._keepalive.replica_count:
                self._report_refusal(
                    f"the bundle of replica {peer_id} lists {message.replica_count} replicas, and this one "
                    f"{self._keepalive.replica_count}; finish `gpsl replicas change` on both hosts"
                )
                connection.abort()

        def handle_close(error: Exception | None) -> None:
            self._silences.pop(connection, None)
            if isinstance(error, FrameError):
                self._report_refusal(f"closed a connection of replica {peer_id}: {error}")
            if peer_id is not None and has_messages:
                self._on_disconnect(peer_id)
            on_close()

        connection = Connection(_decoder, handle_message, handle_close, handle_open, MAX_PEER_FRAME_BYTES)
        connection.on_resume = self._on_writable
        return connection

    def _authenticate_peer(self, connection: Connection, dialed_id: int | None) -> int:
        identity = get_peer_identity(connection.transport)
        expected_names = [str(peer_id) for peer_id in self._addresses if dialed_id in (None, peer_id)]
        if identity.role != "replica" or identity.name not in expected_names:
            raise GpslError(
                f"the certificate names {identity.role} {identity.name!r}, "
                f"expected replica {' or '.join(expected_names)}"
            )
        return int(identity.name)

    def _report_refusal(self, description: str) -> None:
        if description not in self._recent_refusals:
            self._recent_refusals.append(description)
            logger.warning("%s", description)
