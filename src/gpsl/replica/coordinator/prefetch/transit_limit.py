"""How many bytes the background copy may have in transit. See journal/decisions/row-store-faults.md.

The copy shares the replicas' links with heartbeats and model states, so it must not fill their queues. As in
FAST TCP, the limit converges to the value at which the round trip is `TARGET_DELAY_S` above its minimum. The
round trip is that of the source's kernel, because a fetch's own latency mostly shows a busy gateway.
"""

TARGET_DELAY_S = 0.05
MIN_LIMIT_BYTES = 2**20
"""The copy's share while other traffic keeps a longer queue."""
MAX_LIMIT_BYTES = 2**27
MIN_FETCH_COUNT = 4
"""A fetch is at most this fraction of the limit, so that the link is not idle between two."""
BYTES_PER_CONNECTION = 2**23
"""A slow link gets few connections, because TCP gives each one the share of a model state's."""
GAIN = 0.5


class TransitLimit:
    def __init__(self) -> None:
        self.limit_bytes = float(MIN_LIMIT_BYTES)
        self._min_round_trips_s: dict[int, float] = {}

    @property
    def max_fetch_bytes(self) -> int:
        return int(self.limit_bytes) // MIN_FETCH_COUNT

    @property
    def connection_count(self) -> int:
        return -(-int(self.limit_bytes) // BYTES_PER_CONNECTION)

    def record_fetch(self, replica_id: int, byte_count: int, round_trip_s: float, transit_bytes: int) -> None:
        """`transit_bytes` includes this fetch. A limit that is less than half used does not grow."""
        min_round_trip_s = min(round_trip_s, self._min_round_trips_s.get(replica_id, round_trip_s))
        self._min_round_trips_s[replica_id] = min_round_trip_s
        change = (min_round_trip_s + TARGET_DELAY_S) / max(round_trip_s, TARGET_DELAY_S / 2) - 1
        if change < 0 or 2 * transit_bytes >= self.limit_bytes:
            limit_bytes = self.limit_bytes + GAIN * min(change, 1.0) * byte_count
            self.limit_bytes = min(max(limit_bytes, MIN_LIMIT_BYTES), MAX_LIMIT_BYTES)
