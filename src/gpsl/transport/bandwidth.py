"""Caps the traffic of all connections of a process together, in each direction, below TLS.

Each connection is relayed by its own threads, because a client's computations block its event loop.
"""

import asyncio
import contextlib
import socket
import threading
import time
from collections.abc import Callable

BURST_S = 0.05
SOCKET_BUFFER_S = 0.25
MIN_SOCKET_BUFFER_BYTES = 2**16
"""The handshake has advertised a window of this size. A smaller buffer drops packets, and TCP backs off."""
MIN_CHUNK_BYTES = 1024
MAX_CHUNK_BYTES = 2**18


class _TokenBucket:
    def __init__(self, bytes_per_s: float) -> None:
        self._bytes_per_s = bytes_per_s
        self._empty_time = 0.0
        self._lock = threading.Lock()

    def take_bytes(self, byte_count: int) -> None:
        with self._lock:
            now = time.monotonic()
            self._empty_time = max(self._empty_time, now - BURST_S) + byte_count / self._bytes_per_s
            delay_s = self._empty_time - now
        time.sleep(max(delay_s, 0.0))


class BandwidthLimiter:
    def __init__(self, mbit_per_s: float) -> None:
        bytes_per_s = mbit_per_s * 1e6 / 8
        self._upload, self._download = _TokenBucket(bytes_per_s), _TokenBucket(bytes_per_s)
        self._chunk_bytes = int(min(max(bytes_per_s * BURST_S, MIN_CHUNK_BYTES), MAX_CHUNK_BYTES))
        self._buffer_bytes = max(bytes_per_s * SOCKET_BUFFER_S, MIN_SOCKET_BUFFER_BYTES)

    def relay_socket(self, remote: socket.socket, on_download: Callable[[], None]) -> socket.socket:
        """Take over `remote`, and return a socket whose traffic passes through it at the capped rate.

        `on_download` runs on the caller's event loop.
        """
        # The sender fills the receive buffer at the link's full rate.
        if self._buffer_bytes < MAX_CHUNK_BYTES:
            remote.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, int(self._buffer_bytes))
        outer, inner = socket.socketpair()
        for stream in (inner, remote):
            stream.setblocking(True)
        loop = asyncio.get_running_loop()

        def report_download() -> None:
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(on_download)

        threading.Thread(target=self._run_relay, args=(inner, remote, report_download), daemon=True).start()
        return outer

    def _run_relay(
        self, local: socket.socket, remote: socket.socket, on_download: Callable[[], None]
    ) -> None:
        with local, remote:
            arguments = remote, local, self._download, on_download
            (download := threading.Thread(target=self._copy_bytes, args=arguments, daemon=True)).start()
            self._copy_bytes(local, remote, self._upload, lambda: None)
            download.join()

    def _copy_bytes(
        self, source: socket.socket, target: socket.socket, bucket: _TokenBucket, on_data: Callable[[], None]
    ) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(self._chunk_bytes):
                on_data()
                bucket.take_bytes(len(data))
                target.sendall(data)
        for stream in (source, target):  # This ends the other direction too.
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)
