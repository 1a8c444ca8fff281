"""Tells the leader about completed loading work while that work blocks the client's event loop.

A report uses connections of its own, on another thread's event loop. The session may have ended during the
load, the leader may have changed, and a bandwidth limit's relay runs on the blocked loop.
If those connections reach no leader, the report goes over the session, which may still work.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from gpsl.errors import GpslError
from gpsl.protocol import client_messages as wire
from gpsl.transport.connection import Connection
from gpsl.transport.dialing import Address

ConnectFunction = Callable[[int, Address, Callable[[Any], None]], Awaitable[Connection]]
"""Its last argument receives each message, and then the connection's error or None."""


class LoadReporter:
    def __init__(
        self,
        connect: ConnectFunction,
        list_addresses: Callable[[], Iterable[tuple[int, Address]]],
        send_over_session: Callable[[wire.DatasetLoaded], None],
    ) -> None:
        self._send_over_session = send_over_session
        self._connect = connect
        self._list_addresses = list_addresses
        self._unreported_s = 0.0

    def add_load(self, duration_s: float, interval_s: float) -> None:
        """Report once for each `interval_s` of loading, and wait at most that long for a leader.

        The caller waits, because its next load may hold the interpreter lock throughout.
        """
        self._unreported_s += duration_s
        if self._unreported_s >= interval_s:
            report, self._unreported_s = wire.DatasetLoaded(self._unreported_s), 0.0
            with ThreadPoolExecutor(1) as executor:
                is_sent = executor.submit(asyncio.run, self._send_report(report, interval_s)).result()
            if not is_sent:
                self._send_over_session(report)

    async def _send_report(self, report: wire.DatasetLoaded, timeout_s: float) -> bool:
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
