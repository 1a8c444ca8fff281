"""Mutual TLS connections between replicas.

Each replica dials every peer for the control channel and for the data channel (see `striping`), and sends
only on the connections that it dialed. The accepting side answers with keepalives, so either side detects a
silent connection.

A removed replica is refused. A replica of a set that this one does not know yet is dialed back at the address
in its keepalives, since it may be the only source of that set.
"""

import asyncio
import logging
import ssl
from collections import Counter, deque
from collections.abc import Callable
from typing import Any

import msgspec

from gpsl.consensus.environment import Clock
from gpsl.consensus.interface import MAX_PAYLOAD_BYTES
from gpsl.consensus.messages import PeerMessage
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.consensus.striping import CONNECTION_COUNT, Stripe, StripeReceiver, StripeSender
from gpsl.errors import GpslError
from gpsl.release import FIRST_RELEASE, RELEASE, describe_mismatch
from gpsl.transport.connection import Connection
from gpsl.transport.dialing import Connector
from gpsl.transport.framing import FrameError, Message
from gpsl.transport.listening import ConnectionAcceptor, open_listeners
from gpsl.transport.silence import SilenceTimer
from gpsl.transport.tls import Credentials, build_client_context, build_server_context, get_peer_identity

logger = logging.getLogger(__name__)

PROTOCOL_VERSION = 7
MAX_PEER_FRAME_BYTES = 2 * MAX_PAYLOAD_BYTES
MAX_CONTROL_BACKLOG_BYTES = 2**20
DATA_BYTES_PER_ITERATION = 2**20
"""For each peer."""
MIN_CONNECT_TIMEOUT_S = 1.0
MAX_RECENT_REFUSALS = 36
# In election timeouts:
KEEPALIVE_INTERVAL = 0.5
SILENCE_TIMEOUT = 4.0
CONNECT_TIMEOUT = 4.0
RECONNECT_DELAY = 0.1


class Keepalive(Message):
    """The first message on a connection."""

    protocol_version: int
    initial_count: int = 0
    """The size of the bundle's set if that has version 0, on which no log entry makes the replicas agree."""
    release: str = FIRST_RELEASE
    address: ReplicaAddress | None = None


_decoder: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(PeerMessage | Stripe | Keepalive)


class PeerNetwork:
    def __init__(
        self,
        replica_id: int,
        bundle_replicas: ReplicaSet,
        credentials: Credentials,
        election_timeout_s: float,
        on_message: Callable[[int, PeerMessage], None],
        on_disconnect: Callable[[int], None],
        on_writable: Callable[[], None],
    ) -> None:
        self._replica_id = replica_id
        self._committed_replicas = bundle_replicas
        self._addresses: dict[int, ReplicaAddress] = {}
        initial_count = 0 if bundle_replicas.version else len(bundle_replicas.addresses)
        self._keepalive = Keepalive(
            PROTOCOL_VERSION, initial_count, RELEASE, bundle_replicas.addresses[replica_id]
        )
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
        self._data: dict[int, StripeSender] = {}
        self._receiver = StripeReceiver()
        self._silences: dict[Connection, SilenceTimer] = {}
        """For each open connection, like `_peer_ids`."""
        self._peer_ids: dict[Connection, int] = {}
        self._iteration_bytes: Counter[int] = Counter()
        self._recent_refusals: deque[str] = deque(maxlen=MAX_RECENT_REFUSALS)
        self._servers: list[ConnectionAcceptor] = []
        self._dialers: dict[int, list[asyncio.Task[None]]] = {}

    async def start(self, listen_address: tuple[str, int]) -> None:
        for listener in open_listeners(*listen_address):
            server = ConnectionAcceptor(listener, lambda: self._build_connection(None), self._server_context)
            self._servers.append(server)

    def set_replicas(self, committed: ReplicaSet, latest: ReplicaSet) -> None:
        self._committed_replicas = committed
        for peer_id in filter(committed.is_removed, {*self._addresses, *self._peer_ids.values()}):
            self._disconnect_peer(peer_id)
        for peer_id, address in (committed.addresses | latest.addresses).items():
            if peer_id != self._replica_id and address != self._addresses.get(peer_id):
                self._connect_peer(peer_id, address)

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for peer_id in {*self._addresses, *self._peer_ids.values()}:
            self._disconnect_peer(peer_id)

    def tick(self, elapsed_timeouts: float) -> None:
        self._clock.add_elapsed_time(elapsed_timeouts)
        now = self._clock.now
        if now < self._keepalive_time:
            return
        self._keepalive_time = now + KEEPALIVE_INTERVAL
        for connection, silence in list(self._silences.items()):
            elapsed_time = 0 if self._receiver.is_paused(connection) else KEEPALIVE_INTERVAL
            if silence.update_counter(connection.received_bytes, elapsed_time) >= SILENCE_TIMEOUT:
                connection.abort()
            connection.send(self._keepalive)

    def set_blob_reception(self, is_enabled: bool) -> None:
        self._receiver.set_enabled(is_enabled)

    def send_control(self, peer_id: int, message: PeerMessage) -> None:
        connection = self._control.get(peer_id)
        if connection is not None and connection.get_unsent_bytes() < MAX_CONTROL_BACKLOG_BYTES:
            connection.send(message)

    def can_send_data(self, peer_id: int) -> bool:
        sender = self._data.get(peer_id)
        return (
            sender is not None
            and sender.can_send()
            and self._iteration_bytes[peer_id] < DATA_BYTES_PER_ITERATION
        )

    def send_data(self, peer_id: int, message: PeerMessage) -> None:
        # The budget returns control to the event loop, and so to heartbeats, during a long transfer.
        if not self._iteration_bytes:
            self._loop.call_soon(self._renew_budget)
        self._iteration_bytes[peer_id] += self._data[peer_id].send_message(message)

    def _renew_budget(self) -> None:
        was_exhausted = max(self._iteration_bytes.values()) >= DATA_BYTES_PER_ITERATION
        self._iteration_bytes.clear()
        if was_exhausted:
            self._on_writable()

    def _connect_peer(self, peer_id: int, address: ReplicaAddress) -> None:
        if peer_id in self._addresses:  # The entry that assigned its id did not commit.
            self._disconnect_peer(peer_id)
        self._addresses[peer_id] = address
        self._data[peer_id] = sender = StripeSender()
        self._dialers[peer_id] = [
            self._loop.create_task(self._dial_peer(peer_id, channel))
            for channel in (None, *[sender] * CONNECTION_COUNT)
        ]

    def _disconnect_peer(self, peer_id: int) -> None:
        self._addresses.pop(peer_id, None)
        self._control.pop(peer_id, None)
        self._data.pop(peer_id, None)
        for dialer in self._dialers.pop(peer_id, ()):
            dialer.cancel()
        for connection in [c for c, other_id in self._peer_ids.items() if other_id == peer_id]:
            connection.abort()

    async def _dial_peer(self, peer_id: int, sender: StripeSender | None) -> None:
        """Keep one connection open: of `sender`, or else the control channel."""
        host, port = self._addresses[peer_id].host, self._addresses[peer_id].peer_port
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
                if sender:
                    sender.add_connection(connection)
                else:
                    self._control[peer_id] = connection
                self._on_writable()
                await closed.wait()
                if sender:
                    sender.remove_connection(connection)
                else:
                    del self._control[peer_id]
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
            self._silences[connection], self._peer_ids[connection] = SilenceTimer(), peer_id
            connection.send(self._keepalive)

        def handle_message(message: PeerMessage | Stripe | Keepalive) -> None:
            nonlocal has_messages
            assert peer_id is not None
            if not isinstance(message, Keepalive):
                has_messages = True
                if isinstance(message, Stripe):
                    for data_message in self._receiver.take_messages(connection, message):
                        self._on_message(peer_id, data_message)
                else:
                    self._on_message(peer_id, message)
            elif mismatch := self._describe_mismatch(peer_id, message):
                self._report_refusal(mismatch)
                connection.abort()
            elif message.address and peer_id not in self._addresses:
                self._connect_peer(peer_id, message.address)

        def handle_close(error: Exception | None) -> None:
            self._silences.pop(connection, None)
            self._peer_ids.pop(connection, None)
            self._receiver.remove_connection(connection)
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
        peer_id = int(identity.name) if identity.role == "replica" and identity.name.isdecimal() else None
        if peer_id is None or peer_id == self._replica_id or dialed_id not in (None, peer_id):
            expected_names = [str(other_id) for other_id in self._addresses if dialed_id in (None, other_id)]
            raise GpslError(
                f"the certificate names {identity.role} {identity.name!r}, "
                f"expected replica {' or '.join(expected_names)}"
            )
        if self._committed_replicas.is_removed(peer_id):
            raise GpslError(f"replica {peer_id} has been removed from the cluster; stop it")
        return peer_id

    def _describe_mismatch(self, peer_id: int, keepalive: Keepalive) -> str:
        peer, own_count = f"replica {peer_id}", self._keepalive.initial_count
        if keepalive.protocol_version != PROTOCOL_VERSION:
            return describe_mismatch(PROTOCOL_VERSION, keepalive.protocol_version, keepalive.release, peer)
        if keepalive.release != RELEASE:  # Otherwise an election would decide which release trains.
            return f"{peer} runs gpsl {keepalive.release}, and this one {RELEASE}; install one release on all"
        if own_count and keepalive.initial_count not in (0, own_count):
            return (
                f"the bundle of {peer} lists {keepalive.initial_count} replicas, and this one {own_count}; "
                "install the latest bundles on both hosts"
            )
        return ""

    def _report_refusal(self, description: str) -> None:
        if description not in self._recent_refusals:
            self._recent_refusals.append(description)
            logger.warning("%s", description)
