"""Caps the traffic of all connections of a process together, in each direction, below TLS."""

import asyncio
import contextlib
import socket
import time
from collections.abc import Callable

BURST_S = 0.05
SOCKET_BUFFER_S = 0.25
MIN_CHUNK_BYTES = 1024
MAX_CHUNK_BYTES = 2**18


class _TokenBucket:
    def __init__(self, bytes_per_s: float) -> None:
        self._bytes_per_s = bytes_per_s
        self._empty_time = 0.0

    async def take_bytes(self, byte_count: int) -> None:
        now = time.monotonic()
        self._empty_time = max(self._empty_time, now - BURST_S) + byte_count / self._bytes_per_s
        await asyncio.sleep(self._empty_time - now)


class BandwidthLimiter:
    def __init__(self, mbit_per_s: float) -> None:
        bytes_per_s = mbit_per_s * 1e6 / 8
        self._upload, self._download = _TokenBucket(bytes_per_s), _TokenBucket(bytes_per_s)
        self._chunk_bytes = int(min(max(bytes_per_s * BURST_S, MIN_CHUNK_BYTES), MAX_CHUNK_BYTES))
        self._buffer_bytes = bytes_per_s * SOCKET_BUFFER_S
        self._relays: set[asyncio.Task[None]] = set()

    def relay_socket(self, remote: socket.socket, on_download: Callable[[], None]) -> socket.socket:
        """Take over `remote`, and return a socket whose traffic passes through it at the capped rate."""
        # The sender fills the receive buffer at the link's full rate.
        if self._buffer_bytes < MAX_CHUNK_BYTES:
            remote.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, int(self._buffer_bytes))
        outer, inner = socket.socketpair()
        inner.setblocking(False)
        relay = asyncio.create_task(self._run_relay(inner, remote, on_download))
        self._relays.add(relay)
        relay.add_done_callback(self._relays.remove)
        return outer

    async def _run_relay(
        self, local: socket.socket, remote: socket.socket, on_download: Callable[[], None]
    ) -> None:
        with local, remote:
            copies = [
                asyncio.create_task(self._copy_bytes(local, remote, self._upload, lambda: None)),
                asyncio.create_task(self._copy_bytes(remote, local, self._download, on_download)),
            ]
            try:
                await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
            finally:
                for copy in copies:
                    copy.cancel()
                await asyncio.wait(copies)

    async def _copy_bytes(
        self, source: socket.socket, target: socket.socket, bucket: _TokenBucket, on_data: Callable[[], None]
    ) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await loop.sock_recv(source, self._chunk_bytes):
                on_data()
                await bucket.take_bytes(len(data))
                await loop.sock_sendall(target, data)
