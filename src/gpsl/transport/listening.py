"""Opens a replica's listening sockets, and accepts as many connections as its descriptor limit allows."""

import asyncio
import contextlib
import errno
import logging
import resource
import socket
import ssl
import time
from collections.abc import Callable

from gpsl.errors import ConfigurationError

logger = logging.getLogger(__name__)

ALL_ADDRESSES = "::"
"""The host that stands for every IPv6 and IPv4 address."""
LISTEN_BACKLOG = 4096
RESERVED_DESCRIPTORS = 64
"""For a process's files, imports and outgoing connections. At most a quarter of the limit is reserved."""
ACCEPT_RETRY_DELAY_S = 0.1
WARNING_INTERVAL_S = 60.0


def open_listeners(host: str, port: int, reuses_port: bool = False) -> list[socket.socket]:
    """Return a socket for each address of `host` that this machine has.

    The kernel balances the connections among all sockets that one port has with `reuses_port`.
    """
    listeners, unavailable_errors = [], []
    try:
        name = None if host == ALL_ADDRESSES else host
        results = socket.getaddrinfo(name, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        for family, _, _, _, address in dict.fromkeys(results):
            try:
                listeners.append(
                    socket.create_server(
                        address, family=family, backlog=LISTEN_BACKLOG, reuse_port=reuses_port
                    )
                )
            except OSError as error:
                if error.errno not in (errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL):
                    raise
                unavailable_errors.append(error)
        if not listeners:
            raise unavailable_errors[0]
    except OSError as error:
        for listener in listeners:
            listener.close()
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    return listeners


class DescriptorReserve:
    """Keeps the highest descriptors free of accepted connections, since the kernel assigns the lowest one."""

    def __init__(self) -> None:
        self._warning_time = 0.0

    def allows_connection(self, connection: socket.socket) -> bool:
        limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        if connection.fileno() < limit - min(RESERVED_DESCRIPTORS, limit // 4):
            return True
        if time.monotonic() >= self._warning_time:
            self._warning_time = time.monotonic() + WARNING_INTERVAL_S
            logger.warning(
                "refusing connections to port %d at the limit of %d descriptors; raise `ulimit -n`",
                connection.getsockname()[1],
                limit,
            )
        return False


class ConnectionAcceptor:
    """Like `loop.create_server`, but closes the connections that the `DescriptorReserve` does not allow."""

    def __init__(
        self,
        listener: socket.socket,
        build_protocol: Callable[[], asyncio.Protocol],
        context: ssl.SSLContext | None = None,
    ) -> None:
        self._listener = listener
        self._build_protocol = build_protocol
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._reserve = DescriptorReserve()
        self._tasks: set[asyncio.Task[None]] = set()
        listener.setblocking(False)
        self._start_accepting()

    def close(self) -> None:
        """Stop listening. The accepted connections stay open."""
        if self._listener.fileno() >= 0:
            self._loop.remove_reader(self._listener.fileno())
            self._listener.close()

    def _start_accepting(self) -> None:
        if self._listener.fileno() >= 0:
            self._loop.add_reader(self._listener.fileno(), self._accept_connection)

    def _accept_connection(self) -> None:
        """Accept one for each iteration of the event loop, so that handshakes delay no heartbeat."""
        try:
            connection, _ = self._listener.accept()
        except (BlockingIOError, ConnectionError):
            return
        except OSError:  # Such as ENFILE. The listener stays readable meanwhile.
            self._loop.remove_reader(self._listener.fileno())
            self._loop.call_later(ACCEPT_RETRY_DELAY_S, self._start_accepting)
            return
        if self._reserve.allows_connection(connection):
            self._tasks.add(task := self._loop.create_task(self._attach_protocol(connection)))
            task.add_done_callback(self._tasks.discard)
        else:
            connection.close()

    async def _attach_protocol(self, connection: socket.socket) -> None:
        # A reset or a failed handshake concerns only the peer. uvloop raises `RuntimeError` if a connection
        # closes just as its handshake completes.
        with contextlib.suppress(OSError, RuntimeError):
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(self._build_protocol, connection, ssl=self._context)
