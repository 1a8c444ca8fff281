"""Ends a request that blocks the event loop with sample loads, once the client's hours have ended."""

from collections.abc import Callable
from contextvars import ContextVar


class HoursEndedError(BaseException):
    """No `Exception`, since the handlers of those would take it for an unreadable sample or dataset."""


INTERRUPTION_CHECK = ContextVar[Callable[[], None] | None]("interruption_check", default=None)
"""Is called before each load of a sample, and may raise `HoursEndedError`. `LoadScopes` sets it."""
