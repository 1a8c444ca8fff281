"""Compares the leader's row store with its followers' inventories, without I/O."""

import logging
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from gpsl.ledger.run_state import RunState
from gpsl.replica.coordinator.prefetch.intervals import Interval, IntervalSet
from gpsl.replica.coordinator.prefetch.store import RowStore
from gpsl.replica.coordinator.prefetch.store_inventory import StreamCopy
from gpsl.replica.coordinator.prefetch.streams import (
    StreamKey,
    find_allocation,
    get_first_rank,
    satisfies_limits,
)

logger = logging.getLogger(__name__)

REMOVAL_STALL_TIMEOUT_S = 90.0
"""Longer than the timeout of a fetch, and than the delay of its retry."""

Copies = Mapping[StreamKey, StreamCopy]


class Coverage(NamedTuple):
    copied_bytes: int
    """Of the uncommitted blocks that both the leader and the backup have."""
    uncopied_bytes: int
    """Of those that any replica has, and the leader or the backup lacks."""
    needed_bytes: dict[int, int]
    """By follower, the sum of what the leader and the backup each lack of its blocks."""
    shared_bytes: tuple[Counter[int], Counter[int]]
    """By follower, what the leader has of its blocks, and what the backup has of them."""


def measure_coverage(
    run: RunState, store: RowStore, followers: Mapping[int, Copies], backup: Copies | None
) -> Coverage:
    """`backup` is None if the cluster has no other voter."""

    def count_uncopied_blocks(key: StreamKey, start: int, stop: int) -> int:
        copy = IntervalSet(backup[key].bounds if backup and key in backup else ())
        return sum(high - low for low, high in copy.list_gaps(start, stop))

    block_bytes, stored_count, uncopied_count = store.block_format.stored_bytes, 0, 0
    for key, stream in store.streams.items():
        if store.allows_disk(key.client):
            for start, stop in stream.stored.list_intervals(stream.first_block, stream.block_count):
                stored_count += stop - start
                uncopied_count += count_uncopied_blocks(key, start, stop)
    unfetched, needed_bytes = defaultdict[StreamKey, IntervalSet](IntervalSet), dict.fromkeys(followers, 0)
    leader_bytes, backup_bytes = Counter[int](), Counter[int]()
    for replica_id, copies in followers.items():
        for key, copy in copies.items():
            stored = store.streams[key].stored if key in store.streams else IntervalSet()
            for start, stop in _list_usable_blocks(run, store, copy):
                leader_bytes[replica_id] += (stop - start) * block_bytes
                for low, high in stored.list_gaps(start, stop):
                    unfetched[key].add_interval(low, high)
                    needed_bytes[replica_id] += (high - low) * block_bytes
                    leader_bytes[replica_id] -= (high - low) * block_bytes
                if backup is not None and copies is not backup:
                    missing_count = count_uncopied_blocks(key, start, stop)
                    needed_bytes[replica_id] += missing_count * block_bytes
                    backup_bytes[replica_id] += (stop - start - missing_count) * block_bytes
    return Coverage(
        (stored_count - uncopied_count) * block_bytes,
        (uncopied_count + sum(map(len, unfetched.values()))) * block_bytes,
        needed_bytes,
        (leader_bytes, backup_bytes),
    )


def _list_usable_blocks(run: RunState, store: RowStore, copy: StreamCopy) -> list[Interval]:
    """A new leader may not know the final weights yet. Then those of any weights count."""
    key, blocks, block_format = copy.key, IntervalSet(copy.bounds), store.block_format
    if store.weights_id not in (b"", key.weights_id) or not satisfies_limits(run, key, copy.limits):
        return []
    if stream := store.streams.get(key):
        excluded = stream.excluded_copies.get(copy.file.key)
        for interval in excluded.list_intervals(0, stream.block_count) if excluded else ():
            blocks.remove_interval(*interval)
        return blocks.list_intervals(stream.first_block, stream.block_count)
    allocation = find_allocation(run, key)
    if not allocation or (rank := get_first_rank(run, key.client, allocation)) == allocation.sample_count:
        return []
    return blocks.list_intervals(
        rank // block_format.row_count, block_format.count_blocks(allocation.sample_count)
    )


class RemovalGate:
    """Holds the last step of a replica change back while the leaving replicas' rows are being copied."""

    def __init__(self) -> None:
        self.released_version = 0
        """Of the `ReplicaSet` whose leaving replicas are no longer needed."""
        self._version = 0
        self._max_shared_bytes: Sequence[int] = ()
        self._deadline = 0.0

    def record_progress(
        self, version: int, needed_bytes: int, shared_bytes: Sequence[int], now: float
    ) -> None:
        """The remaining replicas may have no room for the rows, so a stalled copy releases the change too.

        Only a new maximum in `shared_bytes` is progress, since each commit also lowers `needed_bytes`.
        """
        max_bytes = list(map(max, shared_bytes, self._max_shared_bytes))
        if version != self._version or max_bytes != self._max_shared_bytes:
            self._max_shared_bytes = max_bytes if version == self._version else list(shared_bytes)
            self._version = version
            self._deadline = now + REMOVAL_STALL_TIMEOUT_S
        if version != self.released_version and (not needed_bytes or now > self._deadline):
            if needed_bytes:
                logger.warning("the copy of stored rows has stalled, so the replica change ends without it")
            self.released_version = version
