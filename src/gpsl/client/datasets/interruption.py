"""Ends a request that blocks the event loop with sample loads, once the client's hours have ended."""

import contextlib
from collections.abc import Callable, Hashable, Iterator
from contextvars import ContextVar


class HoursEndedError(BaseException):
    """No `Exception`, since the handlers of those would take it for an unreadable sample or dataset."""


INTERRUPTION_CHECK = ContextVar[Callable[[], None] | None]("interruption_check", default=None)
"""The function is called before each load of a sample, and may raise `HoursEndedError`."""


class Interruptions:
    def __init__(self, is_within_hours: Callable[[], bool]) -> None:
        self._is_within_hours = is_within_hours
        self._interrupted_keys: set[Hashable] = set()

    @contextlib.contextmanager
    def allow_interruption(self, *request_key: Hashable) -> Iterator[None]:
        """Interrupt a request only once, so that one which outlasts a period of the hours still ends."""

        def check_hours() -> None:
            if request_key not in self._interrupted_keys and not self._is_within_hours():
                self._interrupted_keys.add(request_key)
                raise HoursEndedError

        token = INTERRUPTION_CHECK.set(INTERRUPTION_CHECK.get() or check_hours)
        try:
            yield
        finally:
            INTERRUPTION_CHECK.reset(token)
        self._interrupted_keys.discard(request_key)
