"""Keeps a copy of a disk store on one follower, the *backup*, in every role and without I/O.

Rules:
- The leader and each follower exchange inventories of their stores, and the leader names the backup.
- The backup fetches what the leader has. The leader fetches what any follower has, so a new leader or a
  damaged file needs no client.
- A client's rows are taken only from an inventory that is newer than the last ledger entry which has
  withdrawn any of them.
- Any other follower deletes its rows once the leader and the backup both have them. A replica change ends
  only after that, and a replica that learns of its removal deletes its rows.
- A follower that was told to delete its rows counts as empty until its inventory acknowledges that message.
- A disk problem disqualifies a follower as the backup only if another one has a larger capacity.
"""

import dataclasses
import itertools
import logging
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec

from gpsl.consensus.replica_set import ReplicaSet
from gpsl.ledger.run_state import RunState
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.prefetch.copy_coverage import RemovalGate, measure_coverage
from gpsl.replica.coordinator.prefetch.intervals import IntervalSet
from gpsl.replica.coordinator.prefetch.store import RowStore, Transfer, TransferEvent
from gpsl.replica.coordinator.prefetch.store_inventory import INVENTORY_DECODER, StoreInventory, StreamCopy
from gpsl.replica.coordinator.prefetch.streams import (
    Stream,
    StreamKey,
    find_allocation,
    may_read_rows,
    satisfies_limits,
)
from gpsl.replica.coordinator.prefetch.transit_limit import BYTES_PER_CONNECTION, TransitLimit
from gpsl.replica.coordinator.prefetch.weights import has_final_weights
from gpsl.replica.messages import store_messages as local
from gpsl.replica.messages.copy_messages import MAX_READ_BYTES
from gpsl.replica.messages.row_blocks import BlockRange
from gpsl.transport.framing import FrameError, decode_message

logger = logging.getLogger(__name__)

INVENTORY_INTERVAL_S = 1.0
PEER_TIMEOUT_S = 5.0
"""A peer that has sent no inventory for this long is no source and no backup."""
REPORT_TIMEOUT_S = 10.0
"""For this long after its last inventory or an election, a follower counts as having unknown rows."""
FETCH_TIMEOUT_S = 60.0
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.5, 60.0
MAX_FETCH_BYTES = MAX_READ_BYTES
CAPACITY_MARGIN_FRACTION, CAPACITY_MARGIN_BYTES = 1 / 8, 2**22
"""Capacities within their sum count as equal, since file system overhead lowers that of a filled disk."""


class CopyStatus(NamedTuple):
    backup_id: int | None = None
    """None while `awaited_ids` has a replica, since the sizes may then be too low."""
    copied_bytes: int = 0
    uncopied_bytes: int = 0
    """As in `Coverage`."""
    awaited_ids: tuple[int, ...] = ()
    """The followers that may have rows and have not reported them."""
    lost_at_step: int | None = None
    """The committed steps at this leader's election, if no replica had a row then."""


@dataclasses.dataclass
class _Peer:
    inventory: StoreInventory
    streams: dict[StreamKey, StreamCopy] = dataclasses.field(default_factory=dict)
    heard_at: float = 0.0
    is_current: bool = False
    """Whether `inventory` is a follower's report to this leader, and its link has stayed open since."""
    retry_time: float = 0.0
    retry_delay_s: float = MIN_RETRY_DELAY_S

    def clear_rows(self) -> None:
        self.streams, self.inventory.byte_count = {}, 0


class _Fetch(NamedTuple):
    replica_id: int
    transfer: Transfer
    source_key: bytes
    byte_count: int
    started_at: float


class RowCopier:
    def __init__(
        self, replica_id: int, state: ClusterState, store: RowStore, environment: Environment
    ) -> None:
        self.backup_id: int | None = None
        self.status = CopyStatus()
        """Only on the leader."""
        self._replica_id = replica_id
        self._leader_id: int | None = None
        self._state = state
        self._store = store
        self._environment = environment
        self._peers: dict[int, _Peer] = {}
        self._fetches: dict[int, _Fetch] = {}
        self._transit_bytes = 0
        self._limit = TransitLimit()
        self._queue: dict[StreamKey, None] = {}
        """The streams of which a peer may have more, in the order of their turns."""
        self._inventory_time = self._elected_at = 0.0
        self._report_times: dict[int, float] = {}
        self._leader_time = 0.0
        """See `StoreInventory.leader_time`."""
        self._deletion_times: dict[int, float] = {}
        """By follower, the `leader_time` of an inventory with `is_redundant` that it has not acknowledged."""
        self._removal_gate = RemovalGate()
        self._empty_election: tuple[bytes, int] | None = None
        """The run and its step at this leader's election, until any replica turns out to have had rows."""
        self._reported_ids: set[int] = set()
        """The replicas that have sent an inventory since the election."""

    def get_released_version(self) -> int | None:
        """See `ReportHealth.released_version`."""
        run = self._state.run
        return (
            self._removal_gate.released_version if run and _needs_copy(run) and _may_store_rows(run) else None
        )

    def handle_tick(self, leader_id: int | None, replicas: ReplicaSet) -> None:
        run, now = self._state.run, self._environment.get_time()
        lost_ids = {
            replica_id for replica_id, peer in self._peers.items() if now > peer.heard_at + PEER_TIMEOUT_S
        }
        lost_ids.update(f.replica_id for f in self._fetches.values() if now > f.started_at + FETCH_TIMEOUT_S)
        if leader_id != self._leader_id:
            lost_ids.update(self._peers.keys() & {self._leader_id})  # Its machine may be gone.
            self._leader_id, self.backup_id, self._inventory_time = leader_id, None, now
            self.status, self._elected_at, self._removal_gate = CopyStatus(), now, RemovalGate()
            self._leader_time, self._deletion_times, self._reported_ids = 0.0, {}, set()
            self._empty_election = None
            if run and run.has_stored_windows and not any(s.stored for s in self._store.streams.values()):
                self._empty_election = run.run_id, run.step_count
            if leader_id not in (None, self._replica_id):
                self._store.delete_memory_only_rows()
        for replica_id in sorted(lost_ids):
            self._peers.pop(replica_id, None)
            broadcast_command(self._environment, local.CloseLink(replica_id))
        peer_ids = [replica_id for replica_id in replicas.addresses if replica_id != self._replica_id]
        if leader_id is None and self._store.streams and now >= self._inventory_time:
            self._inventory_time = now + INVENTORY_INTERVAL_S
            for replica_id in peer_ids:  # Their consensus processes do not answer a removed replica.
                self._send_to_peer(replica_id, local.QueryMembership(replica_id))
        if replicas.is_removed(self._replica_id):
            self._store.delete_all_rows()
        elif run is None or not _needs_copy(run):
            self.status = CopyStatus()
        elif not _may_store_rows(run):
            self.status = CopyStatus()
            if leader_id != self._replica_id:
                self._store.select_weights(b"")
        elif leader_id is not None and now >= self._inventory_time:
            self._inventory_time = now + INVENTORY_INTERVAL_S
            if leader_id == self._replica_id:
                self._leader_time = now
                self._choose_backup(replicas.voter_ids)
                redundant_ids = self._measure_copy(run, replicas, peer_ids)
                for replica_id in peer_ids:
                    self._send_inventory(run.run_id, replica_id, replica_id in redundant_ids)
                for replica_id in redundant_ids:
                    self._deletion_times[replica_id] = now
                    self._peers[replica_id].clear_rows()
            else:
                self._send_inventory(run.run_id, leader_id)

    def handle_peer_event(self, event: local.PeerEvent) -> None:
        if isinstance(event, local.InventoryReceived):
            self._handle_inventory(event)
        elif isinstance(event, local.RemovalReported):
            self._store.delete_all_rows()
        elif (peer := self._peers.get(event.replica_id)) and peer.is_current:
            peer.is_current = False
            awaited_ids = tuple(sorted({*self.status.awaited_ids, event.replica_id}))
            self.status = self.status._replace(backup_id=None, awaited_ids=awaited_ids)

    def _handle_inventory(self, event: local.InventoryReceived) -> None:
        try:
            inventory, run = decode_message(INVENTORY_DECODER, event.payload), self._state.run
        except FrameError as error:
            logger.warning(
                "ignoring an inventory of stored rows from replica %d: %s", event.replica_id, error
            )
            return
        if run is None or inventory.run_id != run.run_id or event.replica_id == self._replica_id:
            return
        peer = self._peers.setdefault(event.replica_id, _Peer(inventory))
        peer.inventory, peer.heard_at = inventory, self._environment.get_time()
        peer.is_current = inventory.leader_id == self._replica_id
        self._report_times[event.replica_id] = peer.heard_at
        peer.streams = {copy.key: copy for copy in inventory.streams}
        if event.replica_id not in self._reported_ids and inventory.byte_count:
            self._empty_election = None
        self._reported_ids.add(event.replica_id)
        if inventory.leader_time < self._deletion_times.get(event.replica_id, -math.inf):
            peer.clear_rows()
        else:
            self._deletion_times.pop(event.replica_id, None)
        self._queue |= dict.fromkeys(peer.streams)
        if event.replica_id == self._leader_id:
            self.backup_id, self._leader_time = inventory.backup_id, inventory.leader_time
            if inventory.weights_id and _may_store_rows(run):
                self._store.select_weights(inventory.weights_id)
            if inventory.is_redundant:
                self._store.delete_all_rows()

    def handle_transfer_event(self, event: TransferEvent) -> None:
        """Call this after the store has handled `event`."""
        if (fetch := self._fetches.get(event.transfer_id)) is None or not fetch.transfer.has_ended:
            return
        peer, now = self._peers.get(fetch.replica_id), self._environment.get_time()
        if isinstance(event, local.BlocksStored) and event.round_trip_s:
            self._limit.record_fetch(
                fetch.replica_id, fetch.byte_count, event.round_trip_s, self._transit_bytes
            )
        self._transit_bytes -= self._fetches.pop(event.transfer_id).byte_count
        if isinstance(event, local.TransferAborted) and event.failure:
            stream, blocks = fetch.transfer.stream, fetch.transfer.destination
            # The first blocks may only have committed since the inventory, so later ones get another try.
            failed_block = stream.stored.find_next_gap(blocks.start)
            self._exclude_blocks(stream, fetch.source_key, failed_block, failed_block + 1)
            self._queue[stream.key] = None
        elif peer and isinstance(event, local.BlocksStored):
            peer.retry_delay_s = MIN_RETRY_DELAY_S
        elif peer and now >= peer.retry_time:
            peer.retry_time = now + peer.retry_delay_s
            peer.retry_delay_s = min(2 * peer.retry_delay_s, MAX_RETRY_DELAY_S)

    def exclude_copies(self, stream: Stream, start: int, stop: int) -> None:
        """Take these blocks only from their client."""
        for peer in self._peers.values():
            if copy := peer.streams.get(stream.key):
                self._exclude_blocks(stream, copy.file.key, start, stop)

    def is_fetching_stream(self, key: StreamKey, block_count: int) -> bool:
        """Return whether fetches are under way, and a peer has the whole stream."""
        copies = (peer.streams.get(key) for peer in self._peers.values())
        return bool(self._fetches) and any(
            IntervalSet(copy.bounds).contains_interval(0, block_count) for copy in copies if copy
        )

    def skip_copied_blocks(self, stream: Stream, start: int) -> int:
        """Return the first block from `start` on that is neither reserved nor available from a peer."""
        while True:
            start = stream.reserved.find_next_gap(start)
            if next(self._iterate_sources(stream, start, start + 1), None) is None:
                return start
            sources = self._iterate_sources(stream, start, stream.block_count)
            start = max(source.stop for _, source in sources if source.start == start)

    def fetch_required_blocks(self, stream: Stream, start: int, stop: int) -> None:
        """Fetch those of the blocks that a peer has, whatever the store's size."""
        while self._peers and self._fetch_first_blocks(stream, start, stop, MAX_FETCH_BYTES):
            pass

    def process_changes(self) -> None:
        run, store = self._state.run, self._store
        if run is None or not _needs_copy(run) or self._replica_id not in (self._leader_id, self.backup_id):
            return
        while self._queue and store.weights_id and self._transit_bytes < self._limit.limit_bytes:
            if (free_bytes := store.count_free_bytes()) < store.block_format.stored_bytes:
                return
            del self._queue[key := next(iter(self._queue))]
            if key.weights_id == store.weights_id and (allocation := find_allocation(run, key)):
                stream = store.open_stream(key, allocation)
                max_bytes = min(free_bytes, self._limit.max_fetch_bytes, MAX_FETCH_BYTES)
                if self._fetch_first_blocks(stream, stream.first_block, stream.block_count, max_bytes):
                    self._queue[key] = None

    def _choose_backup(self, voter_ids: Sequence[int]) -> None:
        inventories = {i: self._peers[i].inventory for i in sorted(self._peers.keys() & voter_ids)}
        max_bytes = max((inventory.capacity_bytes for inventory in inventories.values()), default=0)
        min_bytes = max_bytes * (1 - CAPACITY_MARGIN_FRACTION) - CAPACITY_MARGIN_BYTES

        def rank_peer(replica_id: int) -> tuple[bool, int, bool]:
            inventory = inventories[replica_id]
            is_eligible = not inventory.has_disk_problem or inventory.capacity_bytes >= min_bytes
            return is_eligible, inventory.byte_count, replica_id == self.backup_id

        self.backup_id = max(inventories, key=rank_peer, default=None)

    def _measure_copy(self, run: RunState, replicas: ReplicaSet, peer_ids: list[int]) -> set[int]:
        """Update `status` and the removal gate. Return the followers whose rows are redundant."""
        now = self._environment.get_time()
        followers = {i: peer.streams for i, peer in self._peers.items() if peer.is_current and i in peer_ids}
        awaited_ids = tuple(
            i
            for i in peer_ids
            if i not in followers
            and now < max(self._elected_at, self._report_times.get(i, 0.0)) + REPORT_TIMEOUT_S
        )
        backup = {} if self.backup_id is None else followers.get(self.backup_id, {})
        has_other_voter = replicas.voter_ids != (self._replica_id,)
        coverage = measure_coverage(run, self._store, followers, backup if has_other_voter else None)
        run_id, lost_at_step = self._empty_election or (b"", None)
        if run_id != run.run_id or awaited_ids:
            lost_at_step = None
        elif self.status.lost_at_step is None:
            logger.warning(
                "no replica has a stored row after step %d; the clients upload again", lost_at_step
            )
        self.status = CopyStatus(
            None if awaited_ids else self.backup_id,
            coverage.copied_bytes,
            coverage.uncopied_bytes,
            awaited_ids,
            lost_at_step,
        )
        leaving_ids = set(peer_ids).difference(replicas.voter_ids)
        if replicas.phase == "leaving" and leaving_ids.isdisjoint(awaited_ids):
            needed_bytes = sum(coverage.needed_bytes.get(replica_id, 0) for replica_id in leaving_ids)
            shared_bytes = [sum(sizes[i] for i in leaving_ids) for sizes in coverage.shared_bytes]
            self._removal_gate.record_progress(replicas.version, needed_bytes, shared_bytes, now)
        return {
            i
            for i, size in coverage.needed_bytes.items()
            if followers[i] and not size and i != self.backup_id
        }

    def _send_inventory(self, run_id: bytes, replica_id: int, is_redundant: bool = False) -> None:
        store = self._store
        streams = store.streams.values() if replica_id in (self._leader_id, self.backup_id) else ()
        copies = [
            StreamCopy(
                s.key,
                s.file,
                s.stored.bounds,
                bool(s.on_disk),
                s.on_disk.bounds != s.reserved.bounds,
                s.limits,
            )
            for s in streams
            if s.stored and store.allows_disk(s.key.client)
        ]
        inventory = StoreInventory(
            run_id,
            self._state.applied_index,
            store.disk_bytes + store.memory_bytes - self._transit_bytes,
            bool(store.disk.problem),
            copies,
            self.backup_id,
            store.weights_id,
            self._leader_id,
            is_redundant,
            store.disk.capacity_bytes,
            self._leader_time,
        )
        self._send_to_peer(replica_id, local.SendInventory(replica_id, msgspec.msgpack.encode(inventory)))

    def _send_to_peer(self, replica_id: int, command: local.StoreCommand) -> None:
        self._environment.send_to_gateway(replica_id % self._environment.gateway_count, command)

    def _exclude_blocks(self, stream: Stream, source_key: bytes, start: int, stop: int) -> None:
        stream.excluded_copies.setdefault(source_key, IntervalSet()).add_interval(start, stop)

    def _iterate_sources(self, stream: Stream, start: int, stop: int) -> Iterator[tuple[int, BlockRange]]:
        """Yield each peer's id with each range of the unreserved blocks that it may supply."""
        assert self._state.run
        for replica_id, peer in self._peers.items():
            copy = peer.streams.get(stream.key)
            if (
                copy
                and copy.file.block_bytes == stream.file.block_bytes
                and (gaps := stream.reserved.list_gaps(start, min(stop, copy.bounds[-1])))
                and peer.inventory.applied_index >= self._store.get_invalidation_index(stream.key.client)
                and self._environment.get_time() >= peer.retry_time
                and satisfies_limits(self._state.run, stream.key, copy.limits)
            ):
                blocks, excluded = IntervalSet(copy.bounds), stream.excluded_copies.get(copy.file.key)
                for interval in excluded.list_intervals(start, stop) if excluded else ():
                    blocks.remove_interval(*interval)
                for interval in itertools.chain.from_iterable(itertools.starmap(blocks.list_intervals, gaps)):
                    yield replica_id, BlockRange(copy.file, *interval, copy.uses_disk, copy.uses_memory)

    def _fetch_first_blocks(self, stream: Stream, start: int, stop: int, max_bytes: int) -> bool:
        """Return whether a peer has any of the unreserved blocks. At least one block is then fetched."""
        if (found := next(self._iterate_sources(stream, start, stop), None)) is None:
            return False
        (replica_id, source), block_bytes = found, stream.file.block_bytes
        block_count = min(source.stop - source.start, max(1, max_bytes // block_bytes))
        source = msgspec.structs.replace(source, stop=source.start + block_count)
        limits, now = self._peers[replica_id].streams[stream.key].limits, self._environment.get_time()
        transfer = self._store.begin_transfer(stream, source.start, source.stop, limits)
        self._fetches[transfer.transfer_id] = _Fetch(
            replica_id, transfer, source.file.key, block_count * block_bytes, now
        )
        self._transit_bytes += block_count * block_bytes
        connection_count = max(self._limit.connection_count, self._transit_bytes // BYTES_PER_CONNECTION)
        self._environment.send_to_gateway(
            transfer.transfer_id % min(connection_count, self._environment.gateway_count),
            local.FetchBlocks(transfer.transfer_id, replica_id, source, transfer.destination),
        )
        return True


def _needs_copy(run: RunState) -> bool:
    return run.settings.training.max_prefetch_bytes > 0 and may_read_rows(run)


def _may_store_rows(run: RunState) -> bool:
    return has_final_weights(run) if run.initialization else run.publication is not None
