"""Schedules the large transfers of all connections of a gateway within its `Budget`, without I/O.

Hundreds of TCP connections that send at once overflow the queues of the leader's link, which also carries the
consensus heartbeats, and every window then takes as long as all together.

Rules:
- Downloads go in the order of their batches, and uploads oldest window first. Among equals the smallest goes
  first, so that few clients are left whose stall could delay the window. One connection's stay in order.
- A client offers its upload, and sends each part after its grant.
- A `Pong` acknowledges each part in either direction. Its latency counts unless the client was computing.
- A connection has only the parts in transit that its own link needs. Those of a stalled one are not charged.
- Further pings measure the shared queues on idle connections: on the one that last answered fastest, whose
  minimum stays exact, and on all in turn, since a queue may be shared by only some of them.
"""

import heapq
import itertools
from collections import deque
from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol

import msgspec

from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway.budget import DRAIN_PERIOD_S, TARGET_LATENCY_RATIO, Budget, RecentMinimum
from gpsl.replica.gateway.windows import InvalidReplyError

TICK_INTERVAL_S = 0.02
MAX_OFFERS = 2**12
MIN_PARTS_IN_TRANSIT = 2
COMPUTING_PARTS_IN_TRANSIT = 10
"""About a socket buffer, which a client fills and empties once between two computations."""
GROWTH_LATENCY_RATIO = 1.25
STALL_LATENCY_RATIO = 6.0
SCHEDULING_DELAY_S = 0.02
MIN_SAMPLE_BYTES = 2**16
SAMPLE_PERIOD_S = 300.0
DEFAULT_S_PER_BYTE = 8e-7
"""10 Mbit/s."""


class Priority(NamedTuple):
    """Lower goes first."""

    order: int
    size: int
    window: int


class Channel(Protocol):
    def send(self, *messages: msgspec.Struct) -> None: ...


class _Direction:
    """The flows that wait for the budget. An entry is obsolete if its flow's priority has changed."""

    def __init__(
        self, get_priority: Callable[["Flow"], Priority | None], release_part: Callable[["Flow", float], None]
    ) -> None:
        self.used_bytes = 0
        self._get_priority = get_priority
        self._release_part = release_part
        self._entries: list[tuple[Priority, int, Flow]] = []
        self._entry_numbers = itertools.count()

    def add_flow(self, flow: "Flow") -> None:
        if (priority := self._get_priority(flow)) is not None:
            heapq.heappush(self._entries, (priority, next(self._entry_numbers), flow))

    def get_waiting_window(self) -> int | None:
        return self._entries[0][0].window if self._entries else None

    def release_parts(self, now: float, budget: Budget) -> bool:
        """Return whether a part is still waiting for the budget."""
        while self._entries:
            priority, _, flow = self._entries[0]
            if self._get_priority(flow) != priority:
                heapq.heappop(self._entries)
            elif budget.check_available(now, self.used_bytes):
                self._release_part(flow, now)
                if self._get_priority(flow) != priority:
                    self.add_flow(flow)
            else:
                return True
        return False


class Pacer:
    def __init__(
        self, get_time: Callable[[], float], call_later: Callable[[float, Callable[[], None]], object]
    ) -> None:
        self.get_time = get_time
        self.budget = Budget()
        self.next_commit_window = 0
        self.flows: dict[Flow, None] = {}
        """The open ones that have had a transfer, in the order of their next pings."""
        self.downlink = _Direction(Flow.get_download_priority, Flow.send_part)
        self.uplink = _Direction(Flow.get_upload_priority, Flow.grant_part)
        self._call_later = call_later
        self._is_release_scheduled = self._is_tick_scheduled = False

    def schedule_release(self) -> None:
        """Deferred, so that all transfers of a batch compete."""
        if not self._is_release_scheduled:
            self._is_release_scheduled = True
            self._call_later(0.0, self._release_parts)

    def _release_parts(self) -> None:
        self._is_release_scheduled, now = False, self.get_time()
        is_waiting = self.uplink.release_parts(now, self.budget)
        is_waiting |= self.downlink.release_parts(now, self.budget)
        used_bytes = max(self.uplink.used_bytes, self.downlink.used_bytes)
        if not is_waiting:
            self.budget.restart_from(used_bytes)
        if (is_waiting or used_bytes) and not self._is_tick_scheduled:
            self._is_tick_scheduled = True
            self._call_later(TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        self._is_tick_scheduled, now, idle_flows = False, self.get_time(), []
        windows = self.uplink.get_waiting_window(), self.downlink.get_waiting_window()
        leads = (window - self.next_commit_window for window in windows if window is not None)
        self.budget.handle_tick(now, min(leads, default=0))
        for flow in self.flows:
            if flow.is_busy:
                flow.check_stall(now)
            elif not flow.is_ping_pending:
                idle_flows.append(flow)
        if idle_flows:
            next_flow, fastest_flow = idle_flows[0], min(idle_flows, key=lambda flow: flow.last_round_trip_s)
            self.flows[next_flow] = self.flows.pop(next_flow)
            fastest_flow.send_ping(now, detects_loss=True)
            if next_flow is not fastest_flow:
                next_flow.send_ping(now)
        self.schedule_release()


class _Part(NamedTuple):
    released_at: float
    byte_count: int
    reverse_s: float
    """What its grant or its pong may wait behind a part in the other direction."""


class _DirectionState:
    """The parts that one connection has in transit in one direction. They arrive in order."""

    def __init__(self, direction: _Direction) -> None:
        self.direction = direction
        self.parts: deque[_Part] = deque()
        self._s_per_byte = RecentMinimum(SAMPLE_PERIOD_S)
        self._uncharged_count = 0

    def get_transfer_time(self, byte_count: int) -> float:
        return byte_count * self._s_per_byte.get_value(DEFAULT_S_PER_BYTE)

    def add_part(self, part: _Part) -> None:
        self.parts.append(part)
        self.direction.used_bytes += part.byte_count

    def remove_part(self, now: float) -> _Part:
        self.uncharge_parts(1)
        self._uncharged_count -= 1
        part = self.parts.popleft()
        if part.byte_count >= MIN_SAMPLE_BYTES:
            self._s_per_byte.add_sample(now, (now - part.released_at) / part.byte_count)
        return part

    def uncharge_parts(self, count: int) -> None:
        """End the charge of the first `count` parts."""
        for index in range(self._uncharged_count, count):
            self.direction.used_bytes -= self.parts[index].byte_count
        self._uncharged_count = max(self._uncharged_count, count)


class Flow:
    """The paced transfers of one connection."""

    def __init__(self, pacer: Pacer, channel: Channel) -> None:
        self.pacer = pacer
        self.last_round_trip_s = 0.0
        self._channel = channel
        self._downloads: deque[tuple[Priority, Iterator[msgspec.Struct]]] = deque()
        self._offers: list[tuple[Priority, wire.UploadOffer]] = []
        self._ping_time: float | None = None
        """The send time of a ping without a part. It precedes all parts in transit."""
        self._detects_loss = False
        self._unacknowledged_directions: deque[_DirectionState] = deque()
        """The direction of each part in transit, in the order of their pongs."""
        self._round_trip = RecentMinimum(DRAIN_PERIOD_S)
        self._down, self._up = _DirectionState(pacer.downlink), _DirectionState(pacer.uplink)
        self._max_part_count = float(MIN_PARTS_IN_TRANSIT)
        """Shared by both. Each one's parts delay the other's, so one with fewer would fall behind."""

    @property
    def has_downloads(self) -> bool:
        return bool(self._downloads)

    @property
    def is_busy(self) -> bool:
        return bool(self._down.parts or self._up.parts)

    @property
    def is_ping_pending(self) -> bool:
        return self._ping_time is not None

    @property
    def is_waiting_for_budget(self) -> bool:
        """Whether only the transfers of other clients hold this one's back."""
        return bool(self._downloads or self._offers) and not self.is_busy

    def queue_download(self, priority: Priority, messages: Iterator[msgspec.Struct]) -> None:
        self._downloads.append((priority, messages))
        self._request_budget()

    def cancel_transfers(self) -> None:
        self._downloads.clear()
        self._offers.clear()

    def close(self) -> None:
        self.cancel_transfers()
        for direction in (self._down, self._up):
            direction.uncharge_parts(len(direction.parts))
        self.pacer.flows.pop(self, None)

    def handle_message(self, message: object) -> None:
        """Observe a message of the connection's session."""
        if isinstance(message, wire.UploadOffer):
            if len(self._offers) >= MAX_OFFERS:
                raise InvalidReplyError(f"it offers more than {MAX_OFFERS} uploads at once")
            priority = Priority(message.window, message.part_count * message.part_bytes, message.window)
            self._offers.append((priority, message))
            self._offers.sort(key=lambda entry: entry[0])
            self._request_budget()
        elif isinstance(message, wire.CancelUploads):
            self._offers.clear()

    def handle_pong(self, pong: wire.Pong) -> None:
        if self._ping_time is None:
            if self._unacknowledged_directions:
                self._handle_delivery(self._unacknowledged_directions.popleft(), pong.is_delayed)
            return
        now, sent_at, self._ping_time = self.pacer.get_time(), self._ping_time, None
        is_first, self.last_round_trip_s = not self.last_round_trip_s, now - sent_at
        self._round_trip.add_sample(now, self.last_round_trip_s)
        if not is_first:
            delay_s = 0.0 if pong.is_delayed else self.last_round_trip_s - self._round_trip.get_value(0.0)
            self.pacer.budget.add_pong(sent_at, delay_s, self._detects_loss)

    def get_download_priority(self) -> Priority | None:
        return self._downloads[0][0] if self._downloads and not self._is_full(self._down) else None

    def get_upload_priority(self) -> Priority | None:
        return self._offers[0][0] if self._offers and not self._is_full(self._up) else None

    def send_part(self, now: float) -> None:
        if (message := next(self._downloads[0][1], None)) is None:
            self._downloads.popleft()
        else:
            self._add_part(now, wire.count_payload_bytes(message), self._down, self._up)
            self._channel.send(message, wire.Ping())

    def grant_part(self, now: float) -> None:
        offer = self._offers[0][1]
        offer.part_count -= 1
        if not offer.part_count:
            del self._offers[0]
        self._add_part(now, offer.part_bytes, self._up, self._down)
        self._channel.send(wire.UploadGrant(offer.upload_id))

    def send_ping(self, now: float, detects_loss: bool = False) -> None:
        """Send a ping.

        It `detects_loss` only on a connection that has just answered, where a late ping is more likely lost
        than stalled.
        """
        self._ping_time, self._detects_loss = now, detects_loss
        if self.last_round_trip_s:
            self.pacer.budget.add_ping(now, self._round_trip.get_value(0.0))
        self._channel.send(wire.Ping())

    def check_stall(self, now: float) -> None:
        for direction in (self._down, self._up):
            if (
                direction.parts
                and self._get_latency_ratio(now, direction, direction.parts[0]) > STALL_LATENCY_RATIO
            ):
                direction.uncharge_parts(len(direction.parts))

    def _is_full(self, direction: _DirectionState) -> bool:
        return len(direction.parts) >= int(self._max_part_count)

    def _add_part(
        self, now: float, byte_count: int, direction: _DirectionState, reverse: _DirectionState
    ) -> None:
        reverse_s = reverse.get_transfer_time(reverse.parts[0].byte_count) if reverse.parts else 0.0
        direction.add_part(_Part(now, byte_count, reverse_s))
        self._unacknowledged_directions.append(direction)

    def _get_latency_ratio(self, now: float, direction: _DirectionState, part: _Part) -> float:
        """Return the part's time in transit over what it needs on otherwise idle links."""
        transfer_s = direction.get_transfer_time(part.byte_count) + part.reverse_s
        return (now - part.released_at) / (SCHEDULING_DELAY_S + self._round_trip.get_value(0.0) + transfer_s)

    def _handle_delivery(self, direction: _DirectionState, is_delayed: bool) -> None:
        now, budget, was_full = self.pacer.get_time(), self.pacer.budget, self._is_full(direction)
        part = direction.remove_part(now)
        budget.add_delivery(part.byte_count)
        if is_delayed:
            self._max_part_count = max(self._max_part_count, COMPUTING_PARTS_IN_TRANSIT)
        else:
            budget.add_latency(now - part.released_at, self._get_latency_ratio(now, direction, part))
            own_ratio = self._get_latency_ratio(now - budget.get_delay(), direction, part)
            if own_ratio > TARGET_LATENCY_RATIO:
                self._max_part_count = max(self._max_part_count - 0.25, MIN_PARTS_IN_TRANSIT)
            elif was_full and own_ratio < GROWTH_LATENCY_RATIO:
                self._max_part_count += 1
        self._request_budget()

    def _request_budget(self) -> None:
        if self not in self.pacer.flows:
            self.pacer.flows[self] = None
            self.send_ping(self.pacer.get_time())  # Ahead of all parts, and so without their delay.
        self.pacer.downlink.add_flow(self)
        self.pacer.uplink.add_flow(self)
        self.pacer.schedule_release()
