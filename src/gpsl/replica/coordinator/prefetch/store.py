"""The index of the rows that this replica stores, in every role and without I/O.

Rules:
- A block is reserved from its request until its deletion, and is not requested again before its transfer has
  ended. So a late write never replaces a newer one.
- The committed state alone decides what is deleted, so every replica deletes without a command. A deletion is
  repeated until a gateway confirms it.
- A change of the `RowIdentity` deletes all rows. A stream is also deleted if its rows were checked against
  higher limits than their epoch has.
- Blocks go to the disk while `max_prefetch_bytes` and the `DiskMonitor` allow, and otherwise to memory.
- The rows of a client whose policy forbids storage go to the leader's memory, and are not copied.
"""

import dataclasses
import itertools
import logging
import math
import mmap
import os
from collections import defaultdict
from collections.abc import Collection, Iterable

from gpsl.ledger import commands
from gpsl.ledger.commands import Allocation
from gpsl.ledger.layout import Layout
from gpsl.ledger.row_identity import RowIdentity
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.prefetch.deletions import DeletionTracker, FailedDeletion
from gpsl.replica.coordinator.prefetch.disk_monitor import DiskMonitor
from gpsl.replica.coordinator.prefetch.intervals import Interval
from gpsl.replica.coordinator.prefetch.streams import (
    InputLimits,
    Stream,
    StreamKey,
    find_allocation,
    get_first_rank,
    satisfies_limits,
)
from gpsl.replica.messages import store_messages as local
from gpsl.replica.messages.row_blocks import (
    KEY_BYTES,
    TEST_FILE,
    BlockFormat,
    BlockRange,
    StreamFile,
    get_block_format,
)
from gpsl.schedule.memory import MAX_OPEN_WINDOWS, TensorSizes, add_page_tables, count_held_states

logger = logging.getLogger(__name__)

PRUNE_FRACTION = 1 / 32
PRUNED_STREAMS_PER_TICK = 1000
"""Deleting visits every stream. Unless `PRUNE_FRACTION` of the rows has committed, it waits for one tick for
each this many streams, which keeps it below a tenth of the coordinator's time."""
_CERTIFICATE_COMMANDS = (
    commands.RegisterClients
    | commands.RestoreRevocations
    | commands.RevokeCertificates
    | commands.RevokeClient
)

TransferEvent = local.BlocksStored | local.TransferAborted


@dataclasses.dataclass(eq=False, slots=True)
class Transfer:
    transfer_id: int
    stream: Stream
    destination: BlockRange
    next_block: int
    is_void: bool = False
    """Whether its rows have become obsolete since the request. They are deleted when they arrive."""
    has_ended: bool = False


class RowStore:
    def __init__(self, state: ClusterState, environment: Environment) -> None:
        """`state` is the committed state, which the caller keeps up to date."""
        self.streams: dict[StreamKey, Stream] = {}
        self.disk_bytes = self.memory_bytes = 0
        """Of the reserved blocks."""
        self.disk = DiskMonitor(environment)
        self.deletion_tracker = DeletionTracker()
        self.weights_id = b""
        """The id of the final client-side weights, whose rows are copied between replicas. Empty if
        unknown."""
        self.prune_count = 0
        """Increases whenever the store has caught up with the committed state."""
        self.loss_count = 0
        """Increases whenever uncommitted rows are deleted, which a window may have counted on."""
        self.request_ids = itertools.count()
        """Numbers the transfers and the fills of all terms."""
        self._state = state
        self._environment = environment
        self._transfers: dict[int, Transfer] = {}
        self._snapshot_bytes = 0
        self._next_address = 0
        self._deletions: dict[int, local.DeleteBlocks] = defaultdict(lambda: local.DeleteBlocks([], [], []))
        self._serials = [set(client.serials) for client in state.clients]
        self._pruned_index = self._pruned_step = self._unpruned_tick_count = 0
        self._memory_only_clients = {c for c in range(len(state.clients)) if not state.allows_row_storage(c)}
        self._identity = RowIdentity.from_run(state.run) if state.run else None
        self._cleared_index = state.applied_index
        self._invalidation_indices: dict[int, int] = {}

    @property
    def layout(self) -> Layout:
        assert self._state.run and self._state.run.row_layout
        return self._state.run.row_layout

    @property
    def block_format(self) -> BlockFormat:
        return get_block_format(self.layout)

    @property
    def max_disk_bytes(self) -> int:
        assert self._state.run
        if self.disk.error:
            return self.disk_bytes
        return min(self.disk.limit_bytes, self._state.run.settings.training.max_prefetch_bytes)

    def reserve_space(self, sizes: TensorSizes) -> None:
        """Keep room for the run's model states in memory, and for them and the log on the disk."""
        self._snapshot_bytes = sizes.state_bytes + sizes.client_weight_bytes
        if self._state.run and (training := self._state.run.settings.training).max_prefetch_bytes:
            has_grouped_commits = not (sizes.client_gradient_bytes or training.has_explicit_windows)
            self.disk.reserve_space(sizes.state_bytes, has_grouped_commits)

    def count_max_memory_bytes(self) -> int:
        """Return the part of `max_in_flight_bytes` that the open windows leave."""
        run = self._state.run
        assert run
        if run.schedule is None:
            return 0
        training, row_bytes = run.settings.training, self.block_format.row_dtype.itemsize
        span_bytes = MAX_OPEN_WINDOWS * run.schedule.window_steps * training.batch_size * row_bytes
        used_bytes = add_page_tables(span_bytes, self._environment.gateway_count)
        used_bytes += count_held_states(run.has_grouped_commits) * self._snapshot_bytes
        return max(0, training.max_in_flight_bytes - used_bytes)

    def allows_disk(self, client: int) -> bool:
        return client not in self._memory_only_clients

    def count_free_bytes(self, client: int | None = None) -> int:
        """With `client`, count only those that its rows may take."""
        free_bytes = self._count_capacity_bytes() - self.disk_bytes - self.memory_bytes
        if client is None or self.allows_disk(client):
            return free_bytes
        return min(free_bytes, self._count_memory_only_bytes() - self.memory_bytes)

    def count_capacity_rows(self) -> int:
        """Return how many uncommitted rows fit. The first and the last block of a stream are half unused."""
        block_count = self._count_capacity_bytes() // self.block_format.stored_bytes
        return max(0, block_count - len(self._state.clients)) * self.block_format.row_count

    def count_memory_only_rows(self) -> int:
        """Like `count_capacity_rows`, for the clients that forbid storage."""
        block_count = self._count_memory_only_bytes() // self.block_format.stored_bytes
        return max(0, block_count - len(self._memory_only_clients)) * self.block_format.row_count

    def open_stream(self, key: StreamKey, allocation: Allocation) -> Stream:
        assert self._state.run
        if (stream := self.streams.get(key)) and not satisfies_limits(self._state.run, key, stream.limits):
            self.loss_count += 1
            self._delete_streams([stream])
        if (stream := self.streams.get(key)) is None:
            block_format = self.block_format
            stream = self.streams[key] = Stream(
                key,
                StreamFile(self._next_address, os.urandom(KEY_BYTES), block_format.stored_bytes),
                block_format.count_blocks(allocation.sample_count),
                get_first_rank(self._state.run, key.client, allocation) // block_format.row_count,
            )
            page_count = -(-stream.block_count * block_format.stored_bytes // mmap.PAGESIZE)
            self._next_address += page_count * mmap.PAGESIZE
        return stream

    def begin_transfer(
        self, stream: Stream, start: int, stop: int, limits: InputLimits | None = None
    ) -> Transfer:
        """Reserve blocks of which none is reserved. The caller passes the transfer to a gateway.

        `limits` are those of a peer's copy. A client must be sent those of `find_allocation`.
        """
        assert self._state.run
        if limits is None and (allocation := find_allocation(self._state.run, stream.key)):
            limits = InputLimits.from_allocation(allocation)
        stream.limits = InputLimits(*map(max, stream.limits, limits or stream.limits))
        byte_count = (stop - start) * stream.file.block_bytes
        stream.reserved.add_interval(start, stop)
        has_room = self.disk_bytes + byte_count <= self.max_disk_bytes
        if uses_disk := has_room and self.allows_disk(stream.key.client):
            stream.on_disk.add_interval(start, stop)
            stream.has_disk_file = True
            self.disk_bytes += byte_count
        else:
            self.memory_bytes += byte_count
        return self._add_transfer(stream, BlockRange(stream.file, start, stop, uses_disk))

    def handle_transfer_event(self, event: TransferEvent) -> Transfer:
        transfer = self._transfers[event.transfer_id]
        stream, start, stop = transfer.stream, transfer.next_block, transfer.destination.stop
        if isinstance(event, local.BlocksStored):
            stop = start + event.block_count
            if event.disk_error:
                self.disk.report_error(event.disk_error)
                self._move_to_memory(stream, start, stop)
            stream.stored.add_interval(start, stop)
            if transfer.is_void:
                self._delete_blocks(stream, start, stop)
        else:
            self._release_blocks(stream, start, stop)
        transfer.next_block = stop
        if stop == transfer.destination.stop:
            transfer.has_ended = True
            del self._transfers[event.transfer_id]
        return transfer

    def handle_disk_measurement(self, event: local.DiskMeasured) -> None:
        if event.has_test_file:
            self._deletions[0].whole_files.append(TEST_FILE)
        if self._state.run is None:
            return
        previous_bytes, transit_bytes = self.max_disk_bytes, 0
        for transfer in self._transfers.values():
            if (blocks := transfer.destination).uses_disk:
                transit_bytes += (blocks.stop - transfer.next_block) * blocks.file.block_bytes
        if excess_bytes := self.disk.handle_measurement(event, max(0, self.disk_bytes - transit_bytes)):
            logger.warning("deleting %d bytes of stored rows, because the log needs the space", excess_bytes)
            self._evict_blocks(excess_bytes)
        if self.max_disk_bytes != previous_bytes:
            self._prune_streams()

    def discard_blocks(self, stream: Stream, start: int, stop: int) -> None:
        """Delete the stored ones of these blocks, so that they are requested again."""
        for interval in stream.stored.list_intervals(start, stop):
            self._delete_blocks(stream, *interval)
            self.loss_count += 1

    def discard_damaged_streams(self, streams: Iterable[Stream]) -> None:
        """Delete each whole file: finding its other damaged blocks one window at a time would be slow."""
        if damaged := [stream for stream in dict.fromkeys(streams) if self.streams.get(stream.key) is stream]:
            if any(stream.has_disk_file for stream in damaged):
                self.disk.report_error("stored rows were missing or damaged, and are requested again")
            self.loss_count += 1
            self._delete_streams(damaged)

    def invalidate_rows(self, client: int, epoch: int, rank_ranges: Iterable[Interval]) -> None:
        """Delete the rows with these ranks, including those that are in transit."""
        streams = [stream for key, stream in self.streams.items() if key[:2] == (client, epoch)]
        for (start, stop), stream in itertools.product(rank_ranges, streams):
            block_format = self.block_format
            self.discard_blocks(stream, start // block_format.row_count, block_format.count_blocks(stop))
        self._void_transfers(streams)
        self._record_invalidated_range([client])

    def get_invalidation_index(self, client: int) -> int:
        """Return a log index after which no entry has withdrawn an uncommitted row of `client`."""
        return max(self._cleared_index, self._invalidation_indices.get(client, 0))

    def select_weights(self, weights_id: bytes, other_ids: Collection[bytes] = ()) -> None:
        """Set `weights_id`, and delete the rows of all weights but those and `other_ids`."""
        self.weights_id, weights_ids = weights_id, {weights_id, *other_ids}
        self._delete_streams([s for key, s in self.streams.items() if key.weights_id not in weights_ids])

    def delete_all_rows(self) -> None:
        self.loss_count += bool(self.streams)
        self._delete_streams(list(self.streams.values()))

    def delete_memory_only_rows(self) -> None:
        """Call this when another replica has become the leader."""
        if self._state.run and not self._state.run.settings.training.max_prefetch_bytes:
            self.delete_all_rows()
        self._delete_streams([s for key, s in self.streams.items() if not self.allows_disk(key.client)])

    def handle_command(self, command: commands.Command) -> None:
        """Call this after `command` has been applied to the committed state."""
        run, previous_identity = self._state.run, self._identity
        self._identity = RowIdentity.from_run(run) if run else None
        if self._identity and not (previous_identity and self._identity.has_same_rows(previous_identity)):
            self.loss_count += 1
            self.weights_id, self._cleared_index = b"", self._state.applied_index
            self._delete_streams(list(self.streams.values()))
            self.disk.error = ""
        if isinstance(command, _CERTIFICATE_COMMANDS):
            previous, self._serials = self._serials, [set(client.serials) for client in self._state.clients]
            if isinstance(command, commands.RevokeCertificates):
                return  # The client itself has replaced them, as in a renewal.
            clients = {client for client, serials in enumerate(previous) if serials - self._serials[client]}
            self._delete_client_rows(clients)
        elif isinstance(command, commands.RecordPolicy):
            self._memory_only_clients.discard(command.client)
            if not command.policy.allows_row_storage:
                self._memory_only_clients.add(command.client)
                self._delete_client_rows({command.client})
        elif isinstance(command, commands.ContinueRun):
            self._cleared_index = self._state.applied_index  # A peer may not know of the run's end yet.
        elif self.streams and run and run.is_finished:  # Only the final evaluation may still need rows.
            self.disk.error = ""
            self._delete_streams(
                [
                    s
                    for key, s in self.streams.items()
                    if key.epoch != commands.VALIDATION_EPOCH or not find_allocation(run, key)
                ]
            )
        elif isinstance(command, commands.CommitWindow):
            if run and self.streams:
                row_count = (run.step_count - self._pruned_step) * run.settings.training.batch_size
                byte_count = row_count * self.block_format.row_dtype.itemsize
                if byte_count >= PRUNE_FRACTION * (self.disk_bytes + self.memory_bytes):
                    self._prune_streams()
        elif isinstance(command, commands.InitializeRun):
            if self.memory_bytes and self.memory_bytes > self.count_max_memory_bytes():
                self._delete_client_rows(self._memory_only_clients)
        elif isinstance(command, commands.InvalidateRows):
            self.invalidate_rows(command.client, command.epoch, command.ranges)
        elif isinstance(command, commands.DepartClients):
            self._record_invalidated_range(departure.client for departure in command.departures)
            self._prune_streams()

    def handle_tick(self) -> None:
        if (run := self._state.run) and run.settings.training.max_prefetch_bytes and not run.is_finished:
            self.disk.handle_tick()
        if failures := self.deletion_tracker.take_due_failures(self._environment.get_time()):
            self._repeat_deletions(failures)
        self._unpruned_tick_count += self._pruned_index != self._state.applied_index
        if self._unpruned_tick_count * PRUNED_STREAMS_PER_TICK > len(self.streams):
            self._prune_streams()

    def handle_gateway_restart(self) -> None:
        """Every gateway has been replaced. Delete what the unfinished transfers may have written."""
        self.disk.handle_gateway_restart()
        self.deletion_tracker.handle_gateway_restart()
        transfers, self._transfers = self._transfers, {}
        for deletion in self._deletions.values():
            deletion.transfer_ids.clear()
        for transfer in transfers.values():
            self._delete_blocks(transfer.stream, transfer.next_block, transfer.destination.stop)

    def send_deletions(self) -> None:
        while self._deletions:
            gateway, deletion = self._deletions.popitem()
            self.deletion_tracker.add_command(deletion)
            self._environment.send_to_gateway(gateway, deletion)

    def _repeat_deletions(self, failures: list[FailedDeletion]) -> None:
        streams = {stream.file.address: stream for stream in self.streams.values()}
        for whole_file, blocks in failures:
            if (stream := streams.get(whole_file.file.address)) is None:
                self._deletions[0].whole_files.append(whole_file)
                continue
            if blocks.list_intervals(0, stream.first_block):
                self._delete_data(stream, 0, stream.first_block)
            for interval in blocks.list_intervals(stream.first_block, stream.block_count):
                self._delete_former_blocks(stream, *interval)
        for deletion in self._deletions.values():
            self.deletion_tracker.record_retries(deletion, failures)

    def _delete_former_blocks(self, stream: Stream, start: int, stop: int) -> None:
        """Repeat a failed deletion, and spare the blocks that have been requested again since."""
        for low, high in stream.reserved.list_intervals(start, stop):
            for interval in stream.stored.list_gaps(low, high):  # Their transfer may still fail.
                self.deletion_tracker.add_failure(BlockRange(stream.file, *interval, stream.has_disk_file))
        for low, high in stream.stored.list_intervals(start, stop):
            for interval in stream.on_disk.list_gaps(low, high):
                blocks = BlockRange(stream.file, *interval, stream.has_disk_file, uses_memory=False)
                self._get_deletion(stream).ranges.append(blocks)
        for low, high in stream.reserved.list_gaps(start, stop):
            stream.reserved.add_interval(low, high)
            self.memory_bytes += (high - low) * stream.file.block_bytes
            self._delete_blocks(stream, low, high)

    def _delete_client_rows(self, clients: set[int]) -> None:
        self.loss_count += bool(clients)
        self._record_invalidated_range(clients)
        self._delete_streams([stream for key, stream in self.streams.items() if key.client in clients])

    def _record_invalidated_range(self, clients: Iterable[int]) -> None:
        self._invalidation_indices |= dict.fromkeys(clients, self._state.applied_index)

    def _count_memory_only_bytes(self) -> int:
        """Until the run has a schedule, assume that its windows take half of `max_in_flight_bytes`."""
        run = self._state.run
        assert run
        return (
            self.count_max_memory_bytes() if run.schedule else run.settings.training.max_in_flight_bytes // 2
        )

    def _count_capacity_bytes(self) -> int:
        return max(self.max_disk_bytes, self.count_max_memory_bytes())

    def _add_transfer(self, stream: Stream, destination: BlockRange) -> Transfer:
        transfer = Transfer(next(self.request_ids), stream, destination, destination.start)
        self._transfers[transfer.transfer_id] = transfer
        return transfer

    def _delete_blocks(self, stream: Stream, start: int, stop: int) -> None:
        """The deletion counts as a transfer, so the blocks stay reserved until it has been carried out."""
        stream.stored.remove_interval(start, stop)
        transfer = self._add_transfer(stream, stream.get_range(start, stop))
        self._delete_data(stream, start, stop).transfer_ids.append(transfer.transfer_id)

    def _evict_blocks(self, byte_count: int) -> None:
        """Delete the rows on the disk that are needed last. Validation rows go after all others."""
        streams = [stream for stream in self.streams.values() if stream.on_disk]
        for epoch in sorted({s.key.epoch for s in streams} - {commands.VALIDATION_EPOCH}, reverse=True):
            group = [stream for stream in streams if stream.key.epoch == epoch]
            group_bytes = sum(len(stream.on_disk) * stream.file.block_bytes for stream in group)
            for stream in group:
                block_count = math.ceil(len(stream.on_disk) * byte_count / group_bytes)
                for start, stop in reversed(stream.on_disk.list_intervals(0, stream.block_count)):
                    self.discard_blocks(stream, max(start, stop - block_count), stop)
                    block_count -= stop - start
            if (byte_count := byte_count - group_bytes) <= 0:
                return
        self._delete_streams([stream for stream in streams if stream.key.epoch == commands.VALIDATION_EPOCH])

    def _prune_streams(self) -> None:
        if (run := self._state.run) is None:
            return
        self._pruned_index, self._pruned_step = self._state.applied_index, run.step_count
        self.prune_count, self._unpruned_tick_count = self.prune_count + 1, 0
        obsolete_streams, block_rows = [], self.block_format.row_count if self.streams else 1
        for key, stream in self.streams.items():
            allocation = find_allocation(run, key)
            if allocation is None or not satisfies_limits(run, key, stream.limits):
                obsolete_streams.append(stream)
                self.loss_count += run.epoch is None or key.epoch >= run.epoch.index
            elif (first_rank := get_first_rank(run, key.client, allocation)) == allocation.sample_count:
                obsolete_streams.append(stream)
            else:
                stream.first_block = first_rank // block_rows
                if intervals := stream.stored.list_intervals(0, stream.first_block):
                    for interval in intervals:
                        self._release_blocks(stream, *interval)
                    self._delete_data(stream, 0, stream.first_block)  # Only a whole page can be freed.
        self._delete_streams(obsolete_streams)

    def _delete_streams(self, streams: list[Stream]) -> None:
        self._void_transfers(streams)
        for stream in streams:
            del self.streams[stream.key]
            for interval in stream.stored.list_intervals(0, stream.block_count):
                self._release_blocks(stream, *interval)
            self._delete_data(stream, 0, stream.block_count)

    def _void_transfers(self, streams: list[Stream]) -> None:
        if void_streams := set(streams):
            for transfer in self._transfers.values():
                transfer.is_void |= transfer.stream in void_streams

    def _move_to_memory(self, stream: Stream, start: int, stop: int) -> None:
        if stream.has_disk_file:
            block_count = sum(high - low for low, high in stream.on_disk.list_intervals(start, stop))
            stream.on_disk.remove_interval(start, stop)
            self.disk_bytes -= block_count * stream.file.block_bytes
            self.memory_bytes += block_count * stream.file.block_bytes

    def _release_blocks(self, stream: Stream, start: int, stop: int) -> None:
        """All of the blocks must be reserved."""
        self._move_to_memory(stream, start, stop)
        self.memory_bytes -= (stop - start) * stream.file.block_bytes
        stream.stored.remove_interval(start, stop)
        stream.reserved.remove_interval(start, stop)

    def _get_deletion(self, stream: Stream) -> local.DeleteBlocks:
        """One gateway carries out all deletions of a stream, in order."""
        return self._deletions[stream.key.client % self._environment.gateway_count]

    def _delete_data(self, stream: Stream, start: int, stop: int) -> local.DeleteBlocks:
        deletion = self._get_deletion(stream)
        if self.streams.get(stream.key) is stream:
            deletion.ranges.append(BlockRange(stream.file, start, stop, stream.has_disk_file))
        else:  # A late write may have created the file again.
            deletion.whole_files.append(BlockRange(stream.file, 0, stream.block_count, stream.has_disk_file))
        return deletion
