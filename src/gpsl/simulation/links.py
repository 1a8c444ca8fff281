"""Delays, stalls and partitions in a simulated client's transport. The coordinator cannot see them coming."""

import asyncio
import math
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import msgspec

from gpsl.client.connection.runner import Dialer
from gpsl.protocol.client_messages import DatasetLoaded, ForwardRequest, RowRequest
from gpsl.simulation.slow_start import CongestionWindows
from gpsl.simulation.stalls import LinkProfile
from gpsl.transport.connection import Connection
from gpsl.transport.framing import encode_frames

SEGMENT_BYTES = 256 * 2**10
SEND_BUFFER_BYTES = 4 * 2**20
"""Linux's default limit of a TCP send buffer, which holds the bytes in transit."""
TIMER_RESOLUTION_S = 0.001
FROZEN_POLL_INTERVAL_S = 0.02
MAX_HANDSHAKES = 64
"""Of one host with one replica. Thousands at once share one core, so all would time out and start again."""


@dataclass
class HostNetwork:
    """The state that the links of one host share."""

    partitioned_replicas: set[int] = field(default_factory=set)
    trace_origin: float | None = None
    """Stalls begin, in steady state, with the first request for rows, however long start-up took."""
    handshake_limits: defaultdict[int, asyncio.Semaphore] = field(
        default_factory=lambda: defaultdict(lambda: asyncio.Semaphore(MAX_HANDSHAKES))
    )
    """By replica, so that one that hangs delays no connection to another."""


class SimulatedLink(Dialer):
    """One client's link. Its connections share its bandwidth in each direction."""

    def __init__(self, profile: LinkProfile, network: HostNetwork) -> None:
        super().__init__()
        if profile.bytes_per_s is None:
            self._compression_budget = None  # An unlimited link is never the limit.
        self.freeze_count = 0
        """The number of active pause and partition faults on this client."""
        self._profile = profile
        self._network = network
        self._uplink_free_at = self._downlink_free_at = 0.0
        self._uplink_window, self._downlink_window = (
            CongestionWindows([2 * profile.one_way_delay_s], [1 / (bytes_per_s or math.inf)])
            for bytes_per_s in (profile.bytes_per_s, profile.downlink_bytes_per_s)
        )

    def is_frozen(self, replica: int) -> bool:
        return self.freeze_count > 0 or replica in self._network.partitioned_replicas

    def get_arrival_time(self, now: float, byte_count: int) -> float:
        """Return when the client reads bytes that a replica sent at `now`."""
        transfer_s = byte_count / (self._profile.downlink_bytes_per_s or math.inf)
        if self._profile.has_slow_start:
            transfer_s += float(self._downlink_window.send_bytes(now, 0, byte_count))
        self._downlink_free_at = max(now, self._downlink_free_at) + transfer_s
        return self._get_resume_time(self._downlink_free_at + self._profile.one_way_delay_s)

    def get_delivery_time(self, now: float, byte_count: int) -> float:
        """Return when a replica receives bytes that the client wrote at `now`."""
        transfer_s = byte_count / (self._profile.bytes_per_s or math.inf)
        if self._profile.has_slow_start:
            transfer_s += float(self._uplink_window.send_bytes(now, 0, byte_count))
        self._uplink_free_at = self._get_resume_time(max(now, self._uplink_free_at)) + transfer_s
        return self._uplink_free_at + self._profile.one_way_delay_s

    def get_unsent_bytes(self) -> int:
        """Return the bytes that wait for the uplink's bandwidth."""
        return int(max(0.0, self._uplink_free_at - time.monotonic()) * (self._profile.bytes_per_s or 0))

    def create_connection(
        self, replica: int, on_message: Callable[[Any], None], on_close: Callable[[Exception | None], None]
    ) -> Connection:
        def handle_message(message: Any) -> None:
            if self._network.trace_origin is None and isinstance(message, ForwardRequest | RowRequest):
                self._network.trace_origin = time.monotonic() - self._profile.one_way_delay_s
            on_message(message)

        return _DelayedConnection(self, replica, super().create_connection(replica, handle_message, on_close))

    async def open_connection(
        self, replica: int, address: tuple[str, int], context: ssl.SSLContext, connection: Connection
    ) -> None:
        now = time.monotonic()
        await asyncio.sleep(
            self._get_resume_time(now + 4 * self._profile.one_way_delay_s) - now
        )  # TCP and TLS.
        while self.is_frozen(replica):
            await asyncio.sleep(FROZEN_POLL_INTERVAL_S)
        async with self._network.handshake_limits[replica]:
            await super().open_connection(replica, address, context, connection)

    def _get_resume_time(self, now: float) -> float:
        if self._network.trace_origin is None:
            return now
        trace_time = now - self._network.trace_origin
        return now + (self._profile.get_resume_time(trace_time) - trace_time)


class _DelayQueue:
    """Calls functions in order, each no earlier than its due time, and none while `is_frozen()`."""

    def __init__(self, is_frozen: Callable[[], bool]) -> None:
        self._is_frozen = is_frozen
        self._calls: deque[tuple[float, Callable[[Any], None], Any]] = deque()

    def add_call(self, now: float, due_at: float, function: Callable[[Any], None], argument: Any) -> None:
        if not self._calls:
            if due_at <= now and not self._is_frozen():
                function(argument)
                return
            asyncio.get_running_loop().call_later(due_at - now, self._handle_timer)
        self._calls.append((due_at, function, argument))

    def run_due_calls(self, now: float) -> None:
        is_frozen = self._is_frozen()
        while self._calls and not is_frozen and self._calls[0][0] <= now + TIMER_RESOLUTION_S / 2:
            _, function, argument = self._calls[0]
            function(argument)
            self._calls.popleft()

    def _handle_timer(self) -> None:
        now, is_frozen = time.monotonic(), self._is_frozen()
        self.run_due_calls(now)
        if self._calls:
            delay_s = (
                FROZEN_POLL_INTERVAL_S if is_frozen else max(self._calls[0][0] - now, TIMER_RESOLUTION_S)
            )
            asyncio.get_running_loop().call_later(delay_s, self._handle_timer)


class _DelayedConnection(Connection):
    def __init__(self, link: SimulatedLink, replica: int, template: Connection) -> None:
        super().__init__(template.decoder, template.on_message, template.on_close)
        self._link = link
        self._inbound = _DelayQueue(lambda: link.is_frozen(replica))
        self._outbound = _DelayQueue(lambda: link.is_frozen(replica))
        self._delayed_bytes = 0

    def send(self, *messages: msgspec.Struct) -> None:
        if self.is_open:
            now, frames = time.monotonic(), memoryview(encode_frames(*messages, encoder=self.encoder))
            if isinstance(messages[0], DatasetLoaded):  # The event loop is blocked, so no timer fires.
                self._outbound.run_due_calls(now)
            self._delayed_bytes += len(frames)
            for start in range(0, len(frames), SEGMENT_BYTES):
                segment = frames[start : start + SEGMENT_BYTES]
                self._outbound.add_call(
                    now, self._link.get_delivery_time(now, len(segment)), self._write, segment
                )

    def get_unsent_bytes(self) -> int:
        """As on a real link, a stall or a slow gateway holds the client's further uploads back."""
        undelivered_bytes = max(self._link.get_unsent_bytes(), self._delayed_bytes - SEND_BUFFER_BYTES)
        return undelivered_bytes + super().get_unsent_bytes()

    def abort(self) -> None:
        """The client sees the connection closed at once. The replica does when the link carries the reset."""
        self.is_open = False
        self._outbound.add_call(0.0, 0.0, lambda _: self.transport.abort(), None)
        self.on_close(None)

    def data_received(self, data: bytes) -> None:
        now = time.monotonic()
        self._inbound.add_call(now, self._link.get_arrival_time(now, len(data)), super().data_received, data)

    def connection_lost(self, exc: Exception | None) -> None:
        now = time.monotonic()
        self._inbound.add_call(now, self._link.get_arrival_time(now, 0), super().connection_lost, exc)

    def _write(self, segment: memoryview) -> None:
        self._delayed_bytes -= len(segment)
        if self.is_open:
            self.send_frames(segment)
