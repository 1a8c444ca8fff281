"""A periodic timer whose interval follows a run's settings."""

import asyncio
from collections.abc import Callable


class HeartbeatTimer:
    """Missed intervals are not made up, so a process that was blocked does not blame its peers."""

    def __init__(self, interval_s: float, callback: Callable[[], None]) -> None:
        self.interval_s = interval_s
        self._callback = callback
        self._handle = asyncio.get_running_loop().call_later(interval_s, self._fire)

    def set_interval(self, interval_s: float) -> None:
        if interval_s != self.interval_s:
            self.interval_s = interval_s
            self._restart()

    def cancel(self) -> None:
        self._handle.cancel()

    def _restart(self) -> None:
        self._handle.cancel()
        self._handle = asyncio.get_running_loop().call_later(self.interval_s, self._fire)

    def _fire(self) -> None:
        self._restart()
        self._callback()
