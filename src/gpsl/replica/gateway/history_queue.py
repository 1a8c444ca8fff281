"""Answers the clients' requests for skipped links slowly enough that training does not notice."""

import dataclasses
from collections.abc import Callable

from gpsl.replica.gateway.chain_feed import ChainFeed
from gpsl.replica.gateway.peer import Peer

PAGE_INTERVAL_S = 0.01
"""A gateway sends one page of 57 kB in this time: 46 Mbit/s for all of its clients."""
IDLE_RATIO = 4
"""After each page, a client's link is left idle for this multiple of the time that the page took."""
MAX_IDLE_S = 5.0
"""Bounds the effect of a page that arrived during a client's stall or computation."""


@dataclasses.dataclass(frozen=True)
class Timers:
    get_time: Callable[[], float]
    call_later: Callable[[float, Callable[[], None]], object]


class HistoryQueue:
    def __init__(self, chain: ChainFeed, timers: Timers) -> None:
        self._chain = chain
        self._timers = timers
        self._requests: dict[Peer, tuple[int, float]] = {}
        """The first link and the earliest time of each session's next page, oldest request first."""
        self._send_times: dict[Peer, float] = {}
        self._is_timer_running = False

    def add_request(self, peer: Peer, first_index: int) -> None:
        now = self._timers.get_time()
        idle_s = min(IDLE_RATIO * (now - self._send_times.pop(peer, now)), MAX_IDLE_S)
        self._requests[peer] = first_index, now + idle_s
        self._start_timer()

    def end_session(self, peer: Peer) -> None:
        self._requests.pop(peer, None)
        self._send_times.pop(peer, None)

    def _start_timer(self) -> None:
        if self._requests and not self._is_timer_running:
            self._is_timer_running = True
            self._timers.call_later(PAGE_INTERVAL_S, self._send_page)

    def _send_page(self) -> None:
        self._is_timer_running, now = False, self._timers.get_time()
        for peer, (first_index, due_time) in self._requests.items():
            if due_time <= now and not peer.channel.get_unsent_bytes():
                del self._requests[peer]
                self._send_times[peer] = now
                peer.channel.send(*self._chain.read_history(peer, first_index))
                break
        self._start_timer()
