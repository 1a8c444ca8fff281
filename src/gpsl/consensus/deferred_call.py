"""Coalesces the work that the events of one event loop iteration cause."""

import asyncio
from collections.abc import Callable


class DeferredCall:
    """Calls `callback` once after the current events, however many of them called `schedule`."""

    def __init__(self, callback: Callable[[], None]) -> None:
        self._callback = callback
        self._loop = asyncio.get_running_loop()
        self._is_scheduled = False

    def schedule(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._run_callback)

    def _run_callback(self) -> None:
        self._is_scheduled = False
        self._callback()
