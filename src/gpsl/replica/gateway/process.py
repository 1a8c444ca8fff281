"""The gateway process: runs a `Gateway` on TLS connections."""

import asyncio
import functools
import gc
import ipaddress
import logging
import socket
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from cryptography import x509

from gpsl.errors import GpslError
from gpsl.ledger.chain import ChainFile
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.protocol import client_messages, operator_messages
from gpsl.protocol.signed_revocations import RevocationSigner
from gpsl.replica.gateway.blob_transfers import BlobTransfers
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.gateway.event_buffer import EventBuffer
from gpsl.replica.gateway.history_queue import Timers
from gpsl.replica.gateway.pacing import Pacer
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.gateway.store.blocks import BlockStorage
from gpsl.replica.gateway.store.dialing import PeerDialer
from gpsl.replica.gateway.store.disk_thread import DiskThread
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages.copy_messages import CopyRequest
from gpsl.storage.blobs import read_blob_range
from gpsl.storage.sparse_files import DiskFiles, MemoryFiles
from gpsl.transport.arena import Arena
from gpsl.transport.compression import CpuBudget, FrameCodec
from gpsl.transport.connection import Connection, attach_local_socket
from gpsl.transport.framing import MAX_FRAME_BYTES, FrameError
from gpsl.transport.heartbeat import HeartbeatTimer
from gpsl.transport.key_agreement import is_valid_masking_key
from gpsl.transport.listening import ConnectionAcceptor
from gpsl.transport.shared_buffer import BufferChannel
from gpsl.transport.tls import (
    Credentials,
    build_server_context,
    get_peer_certificate,
    get_peer_expiry,
    get_peer_identity,
)
from gpsl.transport.tls_stream import TlsServerStream

logger = logging.getLogger(__name__)

_client_decoder = msgspec.msgpack.Decoder(client_messages.ClientMessage)
_replica_decoder = msgspec.msgpack.Decoder(CopyRequest | client_messages.Hello)
_operator_decoder = msgspec.msgpack.Decoder(operator_messages.FromOperator)


class GatewayConfig(msgspec.Struct):
    listener_descriptors: list[int]
    bundle_directory: str
    state_directory: str
    arena_descriptor: int
    prefetch_directory: str
    row_descriptor: int
    """Of the memory file for the stored rows that are not on the disk."""
    max_dirty_bytes: int = 0
    buffer_descriptor: int = -1


async def serve_gateway(config: GatewayConfig, coordinator_socket: socket.socket) -> None:
    """Serve until the coordinator closes the socket."""
    loop = asyncio.get_running_loop()
    files = ReplicaFiles(Path(config.state_directory))
    closed = asyncio.Event()
    events = EventBuffer(lambda message: coordinator.send(message), loop)

    def handle_command(command: local.GatewayCommand) -> None:
        events.expect_results(command)
        gateway.handle_command(command)
        timer.set_interval(gateway.heartbeat_interval_s)

    credentials = Credentials.from_directory(Path(config.bundle_directory))
    signer = RevocationSigner(credentials)
    disk = DiskFiles(Path(config.prefetch_directory), config.max_dirty_bytes)
    gateway = Gateway(
        events.add_event,
        lambda run_id: ChainFile(files.get_chain_path(run_id)),
        Arena(config.arena_descriptor),
        Pacer(time.monotonic, loop.call_later),
        is_valid_masking_key,
        signer,
        read_blob_range=functools.partial(read_blob_range, files.consensus_directory),
        timers=Timers(time.monotonic, loop.call_later),
        storage=BlockStorage(
            MemoryFiles(config.row_descriptor), DiskThread(disk).submit_job, DiskThread(disk).submit_job
        ),
        dial_peer=PeerDialer(credentials).dial_peer,
    )
    timer = HeartbeatTimer(gateway.heartbeat_interval_s, gateway.handle_heartbeat_timer)
    coordinator: Connection = Connection(
        msgspec.msgpack.Decoder(local.GatewayCommand), handle_command, lambda _: closed.set()
    )
    coordinator.encoder = BufferChannel(config.buffer_descriptor)
    await attach_local_socket(coordinator_socket, coordinator)
    context = build_server_context(credentials)
    budget = CpuBudget()
    servers = [
        ConnectionAcceptor(
            socket.socket(fileno=descriptor),
            lambda: TlsServerStream(
                context, _accept_connection(gateway, events.add_event, files, budget, signer.authority)
            ),
        )
        for descriptor in config.listener_descriptors
    ]
    gc.freeze()
    await closed.wait()
    for server in servers:
        server.close()


def _accept_connection(
    gateway: Gateway,
    emit: Callable[[local.GatewayEvent], None],
    files: ReplicaFiles,
    budget: CpuBudget,
    authority: x509.Certificate,
) -> Connection:
    peer: Peer | None = None

    def handle_open() -> None:
        nonlocal peer
        try:
            identity = get_peer_identity(connection.transport)
        except GpslError as error:
            logger.warning("refused a connection: %s", error)
            connection.abort()
            return
        transport = connection.transport
        address = transport.get_extra_info("peername")
        is_remote = address is not None and not ipaddress.ip_address(address[0]).is_loopback
        peer = gateway.add_peer(
            identity, get_peer_certificate(transport), get_peer_expiry(transport), connection, is_remote
        )
        connection.on_message = functools.partial(gateway.handle_peer_message, peer)
        if identity.role == "operator":
            connection.decoder = _operator_decoder
            connection.set_max_frame_bytes(MAX_FRAME_BYTES)
            connection.on_message = BlobTransfers(
                gateway, peer, emit, files.consensus_directory, authority
            ).handle_message
        elif identity.role == "replica":
            connection.decoder = _replica_decoder
        else:
            connection.set_codec(FrameCodec(budget, follows_peer=True))

    def handle_close(error: Exception | None) -> None:
        if peer:
            gateway.remove_peer(
                peer, f"it sent a bad frame: {error}" if isinstance(error, FrameError) else None
            )

    connection = Connection(
        _client_decoder, lambda _: None, handle_close, handle_open, client_messages.MAX_CONTROL_FRAME_BYTES
    )
    return connection
