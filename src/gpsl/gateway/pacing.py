"""Schedules the large transfers of all connections of a gateway within its `LinkBudget`, without I/O.

Hundreds of TCP connections that send at once overflow the queues of the leader's link, which also carries the
consensus heartbeats, and every window then takes as long as all together.

Rules:
- Downloads go in the order of their batches, and uploads oldest window first. Among equals the largest goes
  first, because its client's own link needs the longest.
- A connection that cannot take another part is skipped. The downloads of one connection stay in order.
- A client offers its upload, and sends each part after its grant.
- Pings go to the idle connections that last answered fastest, so that they measure the shared queues only.
"""

import dataclasses
import heapq
import itertools
from collections import deque
from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol

import msgspec

from gpsl.gateway.budget import Direction, LinkBudget, RoundTrips
from gpsl.gateway.windows import InvalidReplyError
from gpsl.protocol import client_messages as wire

PING_INTERVAL_S = 0.01
PINGS_PER_INTERVAL = 2
MAX_OFFERS = 2**12
MIN_GRANTED_PARTS = 2
MAX_GRANTED_BYTES = 2**25
MAX_GRANT_DELAY_S = 0.25
"""A client may hold grants for twice the bytes that it has shown to deliver in a round trip and this time."""

Priority = tuple[int, int]


class Channel(Protocol):
    def send(self, *messages: msgspec.Struct) -> None: ...
    def can_send(self) -> bool: ...


class _Grant(NamedTuple):
    time: float
    byte_count: int
    delivered_bytes: int
    """The connection's count at `time`."""


@dataclasses.dataclass(slots=True)
class _ReadyQueue:
    """The flows that may have a part for one direction. An entry is obsolete if its priority has changed."""

    direction: Direction
    get_priority: Callable[["Flow"], Priority | None]
    release_part: Callable[["Flow"], int]
    entries: list[tuple[Priority, int, "Flow"]] = dataclasses.field(default_factory=list)


class Pacer:
    def __init__(
        self, get_time: Callable[[], float], call_later: Callable[[float, Callable[[], None]], object]
    ) -> None:
        self.get_time = get_time
        self.budget = LinkBudget()
        self.flows: dict[Flow, None] = {}
        """The open ones that have had a transfer."""
        self.downloads = _ReadyQueue(self.budget.downlink, Flow.get_download_priority, Flow.send_part)
        self.uploads = _ReadyQueue(self.budget.uplink, Flow.get_upload_priority, Flow.grant_part)
        self._call_later = call_later
        self._entry_numbers = itertools.count()
        self._is_release_scheduled = self._is_ping_scheduled = False

    def add_ready_flow(self, queue: _ReadyQueue, flow: "Flow") -> None:
        if (priority := queue.get_priority(flow)) is not None:
            heapq.heappush(queue.entries, (priority, next(self._entry_numbers), flow))
            self.schedule_release()

    def schedule_release(self) -> None:
        """Deferred, so that all transfers of a batch compete."""
        if not self._is_release_scheduled:
            self._is_release_scheduled = True
            self._call_later(0.0, self._release_parts)

    def _release_parts(self) -> None:
        now = self.get_time()
        for queue in (self.uploads, self.downloads):
            while queue.entries:
                priority, _, flow = queue.entries[0]
                if queue.get_priority(flow) != priority:
                    heapq.heappop(queue.entries)
                elif self.budget.check_available(now, queue.direction):
                    queue.direction.released_bytes += queue.release_part(flow)
                    if queue.get_priority(flow) != priority:
                        self.add_ready_flow(queue, flow)
                else:
                    break
        self._is_release_scheduled = False
        if not self._is_ping_scheduled:
            self._send_pings()

    def _send_pings(self) -> None:
        self._is_ping_scheduled = self.budget.is_in_use and bool(self.flows)
        if self._is_ping_scheduled:
            self._call_later(PING_INTERVAL_S, self._send_pings)
            flows = (flow for flow in self.flows if not flow.is_ping_pending)
            for flow in heapq.nsmallest(PINGS_PER_INTERVAL, flows, key=Flow.get_ping_rank):
                flow.send_ping()


class Flow:
    """The paced transfers of one connection."""

    def __init__(self, pacer: Pacer, channel: Channel) -> None:
        self._pacer = pacer
        self._channel = channel
        self._downloads: deque[tuple[Priority, Iterator[msgspec.Struct]]] = deque()
        self._offers: list[tuple[Priority, wire.UploadOffer]] = []
        self._grants: deque[_Grant] = deque()
        self._granted_bytes = self._max_granted_bytes = self._delivered_bytes = 0
        self._ping: tuple[float, list[int]] | None = None
        self._round_trips = RoundTrips()

    @property
    def has_downloads(self) -> bool:
        return bool(self._downloads)

    @property
    def is_ping_pending(self) -> bool:
        return self._ping is not None

    @property
    def is_waiting_for_budget(self) -> bool:
        """Whether only the transfers of other clients hold this one's back."""
        return bool(self._downloads or self._offers) and not self._is_busy()

    def queue_download(self, priority: Priority, messages: Iterator[msgspec.Struct]) -> None:
        self._begin_transfer()
        self._downloads.append((priority, messages))
        if len(self._downloads) == 1:
            self.handle_writable()

    def handle_writable(self) -> None:
        self._pacer.add_ready_flow(self._pacer.downloads, self)

    def cancel_downloads(self) -> None:
        self._downloads.clear()

    def cancel_transfers(self) -> None:
        self.cancel_downloads()
        self._cancel_uploads()

    def close(self) -> None:
        self.cancel_transfers()
        self._pacer.flows.pop(self, None)

    def handle_message(self, message: object) -> None:
        """Observe a message of the connection's session."""
        if isinstance(message, wire.ActivationRows | wire.ForwardReply | wire.BackwardReply):
            self._handle_part()
        elif isinstance(message, wire.UploadOffer):
            self._handle_offer(message)
        elif isinstance(message, wire.CancelUploads):
            self._cancel_uploads()

    def _handle_offer(self, offer: wire.UploadOffer) -> None:
        if len(self._offers) >= MAX_OFFERS:
            raise InvalidReplyError(f"it offers more than {MAX_OFFERS} uploads at once")
        self._begin_transfer()
        self._offers.append(((offer.window, -offer.part_count * offer.part_bytes), offer))
        self._offers.sort(key=lambda entry: entry[0])
        self._pacer.add_ready_flow(self._pacer.uploads, self)

    def _handle_part(self) -> None:
        if self._grants:
            was_blocked = self.get_upload_priority() is None
            grant = self._grants.popleft()
            self._granted_bytes -= grant.byte_count
            self._delivered_bytes += grant.byte_count
            if self._pacer.get_time() - grant.time < self._round_trips.min_s + MAX_GRANT_DELAY_S:
                byte_count = min(2 * (self._delivered_bytes - grant.delivered_bytes), MAX_GRANTED_BYTES)
                self._max_granted_bytes = max(self._max_granted_bytes, byte_count)
            if was_blocked:
                self._pacer.add_ready_flow(self._pacer.uploads, self)

    def _cancel_uploads(self) -> None:
        self._offers.clear()
        self._grants.clear()
        self._granted_bytes = 0

    def handle_pong(self) -> None:
        if self._ping:
            now, (sent_at, positions), self._ping = self._pacer.get_time(), self._ping, None
            is_first = not self._round_trips.last_s
            self._round_trips.add_sample(now, now - sent_at)
            self._pacer.budget.record_pong(positions)
            if not is_first:
                self._pacer.budget.add_sample(now, self._round_trips)
            self._pacer.schedule_release()

    # For the `Pacer`.

    def get_download_priority(self) -> Priority | None:
        return self._downloads[0][0] if self._downloads and self._channel.can_send() else None

    def send_part(self) -> int:
        if (message := next(self._downloads[0][1], None)) is None:
            self._downloads.popleft()
            return 0
        self._channel.send(message)
        return wire.count_payload_bytes(message)

    def get_upload_priority(self) -> Priority | None:
        may_grant = len(self._grants) < MIN_GRANTED_PARTS or self._granted_bytes < self._max_granted_bytes
        return self._offers[0][0] if self._offers and may_grant else None

    def grant_part(self) -> int:
        offer = self._offers[0][1]
        offer.part_count -= 1
        if not offer.part_count:
            del self._offers[0]
        self._grants.append(_Grant(self._pacer.get_time(), offer.part_bytes, self._delivered_bytes))
        self._granted_bytes += offer.part_bytes
        self._channel.send(wire.UploadGrant(offer.upload_id))
        return offer.part_bytes

    def get_ping_rank(self) -> tuple[bool, float]:
        return self._is_busy(), self._round_trips.last_s

    def send_ping(self) -> None:
        self._ping = self._pacer.get_time(), self._pacer.budget.get_positions()
        self._channel.send(wire.Ping())

    def _is_busy(self) -> bool:
        return bool(self._grants) or not self._channel.can_send()

    def _begin_transfer(self) -> None:
        """The first ping precedes all large messages, and so measures the round trip without their delay."""
        if self not in self._pacer.flows:
            self._pacer.flows[self] = None
            self.send_ping()
