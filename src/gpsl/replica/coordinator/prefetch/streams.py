"""The row store's index entry for one stream, and which streams the committed state still needs."""

import dataclasses
import math
from typing import NamedTuple, Self

from gpsl.ledger.commands import VALIDATION_EPOCH, Allocation
from gpsl.ledger.run_state import RunState
from gpsl.replica.coordinator.prefetch.intervals import IntervalSet
from gpsl.replica.messages.row_blocks import BlockRange, StreamFile


class StreamKey(NamedTuple):
    """Within one `RowIdentity`, this and a rank determine a row."""

    client: int
    epoch: int
    list_id: bytes
    weights_id: bytes
    """See `RowWeights`."""


class InputLimits(NamedTuple):
    """The magnitudes above which a client sends no row."""

    inputs: float = 0.0
    labels: float = 0.0

    @classmethod
    def from_allocation(cls, allocation: Allocation) -> Self:
        return cls(allocation.max_input_magnitude or math.inf, allocation.max_label_magnitude or math.inf)


@dataclasses.dataclass(eq=False, slots=True)
class Stream:
    key: StreamKey
    file: StreamFile
    block_count: int
    first_block: int = 0
    """Every row of the earlier blocks has committed or was dropped."""
    stored: IntervalSet = dataclasses.field(default_factory=IntervalSet)
    reserved: IntervalSet = dataclasses.field(default_factory=IntervalSet)
    """The blocks that are stored, or that a transfer may still write."""
    on_disk: IntervalSet = dataclasses.field(default_factory=IntervalSet)
    """The reserved blocks that count against `max_prefetch_bytes`. The others are in memory."""
    has_disk_file: bool = False
    excluded_copies: dict[bytes, IntervalSet] = dataclasses.field(default_factory=dict)
    """The blocks that are not fetched from a peer's file, by that file's key."""
    limits: InputLimits = dataclasses.field(default_factory=InputLimits)
    """The highest ones against which a client may have checked any of its rows."""

    def get_range(self, start: int, stop: int) -> BlockRange:
        if self.has_disk_file and start < stop and self.on_disk.contains_interval(start, stop):
            return BlockRange(self.file, start, stop, True, False)
        intervals = self.on_disk.list_intervals(start, stop) if self.has_disk_file else []
        return BlockRange(self.file, start, stop, bool(intervals))


def get_list_id(allocation: Allocation) -> bytes:
    """Return the id of the allocation's sample list.

    Without sample ids, the digest of a sample list shows only its length.
    """
    return allocation.digest + allocation.content_probes


def build_stream_key(client: int, allocation: Allocation, weights_id: bytes) -> StreamKey:
    return StreamKey(client, allocation.epoch, get_list_id(allocation), weights_id)


def may_read_rows(run: RunState) -> bool:
    """After the last step, only the final evaluation reads stored rows."""
    is_evaluated = run.evaluation and run.evaluation.step == run.step_count
    return not run.is_finished or bool(
        run.validation_uploads and run.epoch and not (is_evaluated or run.is_deleted)
    )


def find_allocation(run: RunState, key: StreamKey) -> Allocation | None:
    """Return the allocation whose rows the stream holds, or None if no later step can use them."""
    client, candidates = key.client, list[Allocation | None]()
    if key.epoch == VALIDATION_EPOCH:
        if may_read_rows(run):
            candidates += (upload.allocation for upload in run.validation_uploads.get(client, ()))
    elif run.epoch and key.epoch <= run.epoch.index:
        if client not in run.departures:
            candidates.append(run.epoch.get_allocation(client))
    else:
        candidates += run.pending_epoch.allocations[client : client + 1] if run.pending_epoch else []
        candidates += run.list_future_allocations(client)
    for allocation in candidates:
        if allocation and allocation.epoch == key.epoch and get_list_id(allocation) == key.list_id:
            return allocation
    return None


def get_first_rank(run: RunState, client: int, allocation: Allocation) -> int:
    """Return a rank below which no uncommitted step has a row. It is at most `head_count` too low."""
    if run.epoch is None or allocation.epoch > run.epoch.index:
        return 0
    position = int(run.epoch.sampler.positions[client])
    return position if position == allocation.sample_count else position - allocation.head_count


def satisfies_limits(run: RunState, key: StreamKey, limits: InputLimits) -> bool:
    """Return whether rows within `limits` are within those of their epoch, or else of the current one."""
    if key.epoch == VALIDATION_EPOCH or run.epoch is None:
        return True
    pending = run.pending_epoch
    allocations = pending.allocations if pending and pending.epoch == key.epoch else run.epoch.allocations
    if key.client >= len(allocations) or (allocation := allocations[key.client]) is None:
        return True
    required = InputLimits.from_allocation(allocation)
    return limits.inputs <= required.inputs and limits.labels <= required.labels
