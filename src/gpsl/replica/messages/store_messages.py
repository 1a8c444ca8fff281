"""The messages between the row store's index in the coordinator and the gateways, which move its rows."""

import msgspec

from gpsl.ledger.layout import Layout
from gpsl.protocol import client_messages as wire
from gpsl.replica.messages.row_blocks import BlockRange
from gpsl.replica.messages.window_buffer import WindowSpan
from gpsl.transport.framing import Message


class Upload(msgspec.Struct, array_like=True, gc=False):
    client: int
    request: wire.RowRequest
    """The request, without weights. Its `request_id` names the transfer."""
    destination: BlockRange


class RequestUploads(Message):
    uploads: list[Upload]
    layout: Layout
    weights: memoryview | None
    """None if they are those of this gateway's previous `RequestUploads`."""


class ReserveDiskSpace(Message):
    byte_count: int
    """Blocks that would leave less free space go to memory."""


class MeasureDisk(Message):
    tests_write: bool


class DiskMeasured(Message):
    free_bytes: int = 0
    has_written: bool = False
    error: str = ""
    has_test_file: bool = False
    """Whether the deletion of `TEST_FILE` has failed."""


class FillRows(Message):
    """Copies stored rows into a window's span. Answered with `RowsFilled`, unless the span is released."""

    fill_id: int
    span: WindowSpan
    sources: list[BlockRange]
    rows: memoryview
    """Three uint32 arrays: each row's index among the rows of `sources`, window offset, and client."""
    first_row: int = 0
    """Added to each window offset in the checksum, so that the checksums of consecutive windows add up."""


class WritePlaintext(Message):
    """Stores whole blocks that the coordinator holds, as one transfer."""

    transfer_id: int
    destination: BlockRange
    plaintext: memoryview


class ReadPlaintext(Message):
    read_id: int
    source: BlockRange


class PlaintextRead(Message):
    read_id: int
    plaintext: memoryview
    """Empty if a block is missing or damaged."""


class DeleteBlocks(Message):
    """Answered with `BlocksDeleted`."""

    ranges: list[BlockRange]
    whole_files: list[BlockRange]
    transfer_ids: list[int]
    """The transfers to abort. Each is answered with a `TransferAborted` after the deletion."""
    deletion_id: int = 0


class BlocksDeleted(Message):
    deletion_id: int
    errors: dict[int, str]
    """By the address of each file whose deletion has failed."""


class FetchBlocks(Message):
    transfer_id: int
    replica_id: int
    source: BlockRange
    destination: BlockRange


class SendInventory(Message):
    """It is discarded if the link has a backlog."""

    replica_id: int
    payload: bytes


class QueryMembership(Message):
    """Answered with `RemovalReported` if that replica knows that this one has been removed."""

    replica_id: int


class RemovalReported(Message):
    pass


class CloseLink(Message):
    replica_id: int


class LinkLost(Message):
    """An open link has closed without a `CloseLink`, so the peer may have restarted."""

    replica_id: int


class InventoryReceived(Message):
    replica_id: int
    payload: bytes


class BlocksStored(Message, gc=False):
    """The transfer's next `block_count` blocks can be read. Its last block ends the transfer."""

    transfer_id: int
    block_count: int
    disk_error: str = ""
    """Why the blocks went to memory although the transfer named the disk."""
    unreadable_detail: str = ""
    """The kind of error of the rows that are marked as unreadable, if any."""
    round_trip_s: float = 0.0
    """As in `CopiedBlocks`, for blocks from a peer."""


class TransferAborted(Message):
    """The gateway writes no further block of the transfer."""

    transfer_id: int
    failure: wire.RowFailure | None = None
    """Set if the source has answered that it cannot supply the next block."""
    memory_error: str = ""
    """Set if the cause is this replica, and not the source."""


class RowsFilled(Message):
    fill_id: int
    checksum: int
    """`compute_row_checksum` of the rows."""
    unreadable_offsets: list[int]
    damaged_sources: list[int]
    """The indices of the `sources` with a block that is missing or fails its authentication."""


StoreCommand = (
    RequestUploads
    | ReserveDiskSpace
    | MeasureDisk
    | WritePlaintext
    | ReadPlaintext
    | FillRows
    | DeleteBlocks
    | FetchBlocks
    | SendInventory
    | QueryMembership
    | CloseLink
)
PeerEvent = InventoryReceived | LinkLost | RemovalReported
StoreEvent = (
    PeerEvent | BlocksStored | BlocksDeleted | TransferAborted | PlaintextRead | RowsFilled | DiskMeasured
)
