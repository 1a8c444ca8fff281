"""The background copy on a modelled link with one unbounded queue."""

from collections import deque

import pytest

from gpsl.replica.coordinator.prefetch.copier import MAX_FETCH_BYTES
from gpsl.replica.coordinator.prefetch.transit_limit import TransitLimit

DURATION_S = 20.0


def copy_over_link(limit, bytes_per_s, round_trip_s):
    """Return the link's utilization and its longest queueing delay, both in the second half of the time."""
    fetches, now, free_at, busy_s, max_delay_s = deque(), 0.0, 0.0, 0.0, 0.0
    while now < DURATION_S:
        while (transit_bytes := sum(fetch[2] for fetch in fetches)) < limit.limit_bytes:
            byte_count = min(limit.max_fetch_bytes, MAX_FETCH_BYTES)
            free_at = max(free_at, now) + byte_count / bytes_per_s
            fetches.append((now, free_at + round_trip_s, byte_count))
            if now > DURATION_S / 2:
                busy_s, max_delay_s = busy_s + byte_count / bytes_per_s, max(max_delay_s, free_at - now)
        started_at, now, byte_count = fetches.popleft()
        limit.record_fetch(1, byte_count, now - started_at - byte_count / bytes_per_s, transit_bytes)
    return busy_s / (DURATION_S / 2), max_delay_s


@pytest.mark.parametrize(("mbit_s", "max_delay_s"), [(50, 0.2), (100, 0.11), (1000, 0.11), (10_000, 0.11)])
@pytest.mark.parametrize("round_trip_s", [0.0005, 0.03])
def test_copy_fills_the_link_but_not_its_queue(mbit_s, max_delay_s, round_trip_s):
    utilization, delay_s = copy_over_link(TransitLimit(), mbit_s * 125_000, round_trip_s)
    assert utilization > 0.95 and delay_s < max_delay_s


def test_copy_yields_when_the_link_becomes_slower():
    limit = TransitLimit()
    copy_over_link(limit, 1.25e9, 0.001)
    utilization, delay_s = copy_over_link(limit, 6.25e7, 0.001)
    assert utilization > 0.95 and delay_s < 0.11
