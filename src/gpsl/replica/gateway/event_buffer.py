"""Collects a gateway's events into few messages, since each message wakes the coordinator.

Rules:
- Events keep their order.
- A client's result waits for the other results of its window and pass, for `MAX_RESULT_DELAY_S` at most.
  The window needs all of them, so that delays no step.
- Any other event is sent at the end of the event loop's iteration, with the results before it.
"""

import asyncio
from collections.abc import Callable

from gpsl.replica.messages import gateway_messages as local

MAX_RESULT_DELAY_S = 0.01


class EventBuffer:
    def __init__(self, send: Callable[[local.GatewayEvents], None], loop: asyncio.AbstractEventLoop) -> None:
        self._send = send
        self._loop = loop
        self._events: list[local.GatewayEvent] = []
        self._missing_counts: dict[tuple[int, type], int] = {}
        """By window and result type, the results that the last batch of requests still lacks."""
        self._scheduled_flush: asyncio.Handle | None = None
        self._is_flush_due = False

    def expect_results(self, command: local.GatewayCommand) -> None:
        """Call this before the gateway handles `command`."""
        if isinstance(command, local.ForwardBatch) and command.needs_rows:
            self._missing_counts[command.spec.window, local.ForwardResult] = len(command.assignments)
        elif isinstance(command, local.BackwardBatch):
            self._missing_counts[command.window, local.BackwardResult] = len(command.clients)
        elif isinstance(command, local.ChainExtended | local.BeginAttempt) and self._missing_counts:
            self._missing_counts = {
                key: count
                for key, count in self._missing_counts.items()
                if isinstance(command, local.ChainExtended) and key[0] >= command.link_count - 1
            }

    def add_event(self, event: local.GatewayEvent) -> None:
        self._events.append(event)
        if isinstance(event, local.ForwardResult | local.BackwardResult):
            key = event.window, type(event)
            if missing_count := self._missing_counts.pop(key, 1) - 1:
                self._missing_counts[key] = missing_count
                if self._scheduled_flush is None:
                    self._scheduled_flush = self._loop.call_later(MAX_RESULT_DELAY_S, self._flush_events)
                return
        if not self._is_flush_due:
            if self._scheduled_flush:
                self._scheduled_flush.cancel()
            self._scheduled_flush, self._is_flush_due = self._loop.call_soon(self._flush_events), True

    def _flush_events(self) -> None:
        events, self._events = self._events, []
        self._scheduled_flush, self._is_flush_due = None, False
        self._send(local.GatewayEvents(events))
