"""What the coordinators tell each other about their row stores."""

import itertools

import msgspec

from gpsl.replica.coordinator.prefetch.streams import InputLimits, StreamKey
from gpsl.replica.messages.copy_messages import check_block_range
from gpsl.replica.messages.row_blocks import StreamFile


class StreamCopy(msgspec.Struct, array_like=True, gc=False):
    key: StreamKey
    file: StreamFile
    bounds: list[int]
    """Of the `IntervalSet` of its stored blocks."""
    uses_disk: bool
    uses_memory: bool
    limits: InputLimits

    def __post_init__(self) -> None:
        bounds = self.bounds
        if not bounds or len(bounds) % 2 or any(low >= high for low, high in itertools.pairwise(bounds)):
            raise ValueError("a stream's bounds must be ascending pairs")
        if self.key.client < 0:
            raise ValueError(f"a stream has the client {self.key.client}")
        check_block_range(self.file, bounds[0], bounds[-1])


class StoreInventory(msgspec.Struct, array_like=True):
    run_id: bytes
    applied_index: int
    byte_count: int
    has_disk_problem: bool
    streams: list[StreamCopy]
    """The leader lists them only for its backup."""
    backup_id: int | None
    weights_id: bytes
    """The leader's `RowStore.weights_id`."""
    leader_id: int | None = None
    """As the sender knows it."""
    is_redundant: bool = False
    """From the leader: it and its backup have all usable rows of the receiver, which must delete them."""
    capacity_bytes: int = 0
    """The sender's `DiskMonitor.capacity_bytes`."""
    leader_time: float = 0.0
    """The leader's clock when it sent this inventory, or the last one that the sender has handled."""


INVENTORY_DECODER = msgspec.msgpack.Decoder(StoreInventory)
