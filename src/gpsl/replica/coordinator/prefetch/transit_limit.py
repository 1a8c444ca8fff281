"""How many bytes the background copy may have in transit. See journal/decisions/row-store-faults.md.

The copy shares the replicas' links and disks with heartbeats and model states, so it must not fill their
queues. As in FAST TCP, the limit converges to the bytes that arrive within the lowest latency of a fetch plus
`TARGET_DELAY_S`.
"""

TARGET_DELAY_S = 0.1
"""A quarter of the default `election_timeout_ms`."""
MIN_LIMIT_BYTES = 2**19
"""The copy's share while other traffic keeps a longer queue."""
MAX_LIMIT_BYTES = 2**26
MIN_FETCH_COUNT = 4
"""A fetch is at most this fraction of the limit, so that the link is not idle between two."""
GAIN = 0.5


class TransitLimit:
    def __init__(self) -> None:
        self.limit_bytes = float(MIN_LIMIT_BYTES)
        self._min_latencies_s: dict[int, float] = {}

    @property
    def max_fetch_bytes(self) -> int:
        return int(self.limit_bytes) // MIN_FETCH_COUNT

    def record_fetch(self, replica_id: int, byte_count: int, latency_s: float, transit_bytes: int) -> None:
        """`transit_bytes` includes this fetch. A limit that is less than half used does not grow."""
        min_latency_s = min(latency_s, self._min_latencies_s.get(replica_id, latency_s))
        self._min_latencies_s[replica_id] = min_latency_s
        change = (min_latency_s + TARGET_DELAY_S) / max(latency_s, TARGET_DELAY_S / 2) - 1
        if change < 0 or 2 * transit_bytes >= self.limit_bytes:
            limit_bytes = self.limit_bytes + GAIN * min(change, 1.0) * byte_count
            self.limit_bytes = min(max(limit_bytes, MIN_LIMIT_BYTES), MAX_LIMIT_BYTES)
