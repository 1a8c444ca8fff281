"""Tells the leader about completed loading work while that work blocks the client's event loop.

A report uses connections of its own, on another thread's event loop. The session may have ended during the
load, the leader may have changed, and a bandwidth limit may have a backlog.
If those connections reach no leader, the report goes over the session, which may still work.
"""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from gpsl.errors import GpslError
from gpsl.protocol import client_messages as wire
from gpsl.transport.connection import Connection
from gpsl.transport.dialing import Address

ConnectFunction = Callable[[int, Address, Callable[[Any], None]], Awaitable[Connection]]
"""Opens a connection. Its last argument receives each message, and then the connection's error or None."""


class LoadReporter:
    def __init__(
        self,
        connect: ConnectFunction,
        list_addresses: Callable[[], Iterable[tuple[int, Address]]],
        send_over_session: Callable[[wire.DatasetLoaded], None],
    ) -> None:
        self.send_over_session = send_over_session
        self._connect = connect
        self._list_addresses = list_addresses

    def send_report(self, report: wire.DatasetLoaded, timeout_s: float) -> None:
        """Wait at most `timeout_s` for a leader: the next load may hold the interpreter lock throughout."""
        with ThreadPoolExecutor(1) as executor:
            is_sent = executor.submit(asyncio.run, self._send_to_leader(report, timeout_s)).result()
        if not is_sent:
            self.send_over_session(report)

    async def _send_to_leader(self, report: wire.DatasetLoaded, timeout_s: float) -> bool:
        """Return whether a leader has received `report`. `asyncio.run` cancels the attempts that are left."""
        attempts = [self._send_to_replica(report, *target) for target in self._list_addresses()]
        with contextlib.suppress(TimeoutError):
            for attempt in asyncio.as_completed(attempts, timeout=timeout_s):
                if await attempt:
                    return True
        return False

    async def _send_to_replica(self, report: wire.DatasetLoaded, replica: int, address: Address) -> bool:
        """Return True if the replica leads, once it has received `report`."""
        events: asyncio.Queue[wire.GatewayMessage | Exception | None] = asyncio.Queue()
        try:
            connection = await self._connect(replica, address, events.put_nowait)
        except (OSError, GpslError):
            return False
        try:
            connection.send(wire.HELLO)
            is_sent = False
            while not isinstance(event := await events.get(), Exception | None):
                if isinstance(event, wire.Announcement):
                    connection.send(report)
                    connection.close()
                    is_sent = True
            return is_sent
        finally:
            connection.abort()


class LoadTimer:
    """Measures how long loading blocks an event loop, and reports that for every client on the loop.

    All time from one completed load to the next counts, unless the loop has run in between. That includes
    hashing, failed loads, and the reports themselves.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.reporters: set[LoadReporter] = set()
        self._loop = loop
        self._counted_until: float | None = None
        self._blocked_at: float | None = None
        self._loading_s = 0.0
        self._reporting_s = 0.0
        """The last report's duration. It triggers no report, or a slow one would follow every load."""

    def add_load(self, reporter: LoadReporter, duration_s: float, interval_s: float) -> None:
        """Report once for each `interval_s` of loading. Clients other than `reporter`'s use their session."""
        now = time.monotonic()
        if self._counted_until is None:
            self._loop.call_soon(self._stop_counting)
        self._loading_s += duration_s if self._counted_until is None else now - self._counted_until
        self._counted_until = now
        if self._loading_s >= interval_s:
            report = wire.DatasetLoaded(self._loading_s + self._reporting_s)
            for other in self.reporters - {reporter}:
                other.send_over_session(report)
            reporter.send_report(report, interval_s)
            self._counted_until = time.monotonic()
            self._loading_s, self._reporting_s = 0.0, self._counted_until - now

    def measure_blocking_s(self) -> float:
        """Return the time since the last report or the first call, in which the event loop has not run."""
        now = time.monotonic()
        if self._blocked_at is None:
            self._blocked_at = now
            self._loop.call_soon(self._end_blocking)
        return now - (self._blocked_at if self._counted_until is None else self._counted_until)

    def report_blocking(self, interval_s: float) -> None:
        """The caller may be between two samples of a batch, whose random state must not change."""
        if reporter := next(iter(self.reporters), None):
            random_state = random.getstate()
            reporter.send_over_session(wire.DatasetLoaded(0.0))  # A silent session would lose the reply.
            self.add_load(reporter, self.measure_blocking_s(), interval_s)
            random.setstate(random_state)

    def _end_blocking(self) -> None:
        self._blocked_at = None

    def _stop_counting(self) -> None:
        self._counted_until = None
