"""Links with a delay and a rate limit between replicas on one host, as a TCP proxy without privileges."""

import contextlib
import multiprocessing
import queue
import socket
import threading
import time
from dataclasses import dataclass

READ_BYTES = 2**18
BURST_S = 0.004
"""An idle link saves this much of its rate, which makes up for the imprecision of `sleep`."""


@dataclass(frozen=True)
class LinkSettings:
    uplink_mbit_s: float
    """For all that one replica sends. 0 is unlimited."""
    stream_mbit_s: float
    round_trip_ms: float

    @property
    def is_shaped(self):
        return any((self.uplink_mbit_s, self.stream_mbit_s, self.round_trip_ms))


class RateLimit:
    def __init__(self, mbit_s):
        self._byte_s = 8e-6 / mbit_s if mbit_s else 0.0
        self._idle_time = 0.0
        self._lock = threading.Lock()

    def reserve_time(self, byte_count):
        """Return when `byte_count` further bytes will have passed."""
        with self._lock:
            self._idle_time = max(self._idle_time, time.monotonic() - BURST_S) + byte_count * self._byte_s
            return self._idle_time


def start_uplink(target_addresses, settings):
    """Return the proxy process of one sender, and its address for each of `target_addresses`."""
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in target_addresses]
    for listener in listeners:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * READ_BYTES)
    routes = list(zip(listeners, target_addresses, strict=True))
    process = multiprocessing.get_context("spawn").Process(
        target=_serve_routes, args=(routes, settings), daemon=True
    )
    process.start()
    return process, [listener.getsockname() for listener in listeners]


def _serve_routes(routes, settings):
    uplink = RateLimit(settings.uplink_mbit_s)
    for route in routes:
        _start_thread(_accept_connections, *route, uplink, settings)
    multiprocessing.parent_process().join()


def _start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def _accept_connections(listener, target_address, uplink, settings):
    while True:
        sender, _ = listener.accept()
        try:
            receiver = socket.create_connection(target_address)
        except OSError:
            sender.close()
            continue
        delay_s = settings.round_trip_ms / 2000
        _start_thread(_read_stream, sender, receiver, [uplink, RateLimit(settings.stream_mbit_s)], delay_s)
        _start_thread(_read_stream, receiver, sender, [], delay_s)


def _read_stream(source, target, limits, delay_s):
    packets = queue.Queue(16 + int(delay_s * 4000))
    _start_thread(_write_stream, packets, source, target)
    with contextlib.suppress(OSError):
        while data := source.recv(READ_BYTES):
            _sleep_until(max((limit.reserve_time(len(data)) for limit in limits), default=0))
            packets.put((time.monotonic() + delay_s, data))
    packets.put(None)


def _write_stream(packets, source, target):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for due_time, data in iter(packets.get, None):
            _sleep_until(due_time)
            target.sendall(data)
    for stream in (source, target):
        with contextlib.suppress(OSError):
            stream.shutdown(socket.SHUT_RDWR)


def _sleep_until(deadline):
    if (duration_s := deadline - time.monotonic()) > 0:
        time.sleep(duration_s)
