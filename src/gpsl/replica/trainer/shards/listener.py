"""Accepts the TLS connections of workers in the trainer's process, on threads of their own."""

import contextlib
import logging
import queue
import socket
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from gpsl.errors import GpslError
from gpsl.ledger.commands import Build
from gpsl.replica.messages.trainer_messages import WorkerPort
from gpsl.replica.trainer.shards import messages
from gpsl.replica.trainer.shards.channel import CHANNEL_ERRORS, Channel
from gpsl.transport.listening import ACCEPT_RETRY_DELAY_S, open_listeners
from gpsl.transport.tls import Credentials, build_server_context, read_identity

logger = logging.getLogger(__name__)

SILENCE_TIMEOUT_S = 2.0
"""A worker whose reply is pending is lost after this time without a byte."""
MAX_PENDING_HANDSHAKES = 64
"""Bounds the threads that peers without a certificate can occupy."""


@dataclass(eq=False)
class HostConnection:
    name: str
    channel: Channel
    build: Build
    shard_s: float | None = None
    """The moving average of a pass's `Results.busy_s`, for each shard."""


def receive_reply(channel: Channel) -> messages.Reply:
    while isinstance(reply := channel.receive_message(), messages.Heartbeat):
        pass
    return reply  # type: ignore[no-any-return]


class WorkerListener:
    """Followers listen too, so that the workers are ready after a failover."""

    def __init__(self, port: WorkerPort, setup: messages.Setup) -> None:
        self.ready_workers: queue.SimpleQueue[HostConnection] = queue.SimpleQueue()
        self._context = build_server_context(Credentials.from_directory(Path(port.bundle_directory)))
        self._setup = setup
        self._handshakes = threading.BoundedSemaphore(MAX_PENDING_HANDSHAKES)
        for listener in open_listeners(port.host, port.number):
            threading.Thread(target=self._accept_workers, args=[listener], daemon=True).start()

    def _accept_workers(self, listener: socket.socket) -> None:
        while True:
            try:
                stream, (host, port, *_) = listener.accept()
            except OSError:  # Such as ENFILE.
                time.sleep(ACCEPT_RETRY_DELAY_S)
                continue
            self._handshakes.acquire()
            threading.Thread(
                target=self._prepare_worker, args=[stream, f"{host}:{port}"], daemon=True
            ).start()

    def _prepare_worker(self, stream: socket.socket, name: str) -> None:
        with contextlib.ExitStack() as stack:
            try:
                with contextlib.ExitStack() as handshake:
                    handshake.callback(self._handshakes.release)
                    stack.enter_context(stream).settimeout(SILENCE_TIMEOUT_S)
                    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    tls_stream = stack.enter_context(self._context.wrap_socket(stream, server_side=True))
                if (identity := read_identity(tls_stream.getpeercert())).role != "worker":
                    raise GpslError(f"its certificate names {identity.role} {identity.name!r}, not a worker")
                channel = Channel(tls_stream, messages.Reply)
                channel.send_message(self._setup)
                if not isinstance(reply := receive_reply(channel), messages.Ready):
                    raise GpslError(f"it cannot load the Task: {getattr(reply, 'detail', '')}")
            except (GpslError, *CHANNEL_ERRORS) as error:
                logger.warning("refused the worker at %s: %s", name, str(error) or "it has disconnected")
            else:
                stack.pop_all()
                self.ready_workers.put(HostConnection(name, channel, reply.build))
