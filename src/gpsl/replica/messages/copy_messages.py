"""The protocol by which replicas copy stored rows. A gateway sends requests to a peer's client port."""

import math

import msgspec

from gpsl.replica.messages.row_blocks import KEY_BYTES, OVERHEAD_BYTES, BlockRange, StreamFile
from gpsl.transport.framing import Message

MAX_INVENTORY_BYTES = 2**27
"""A stream takes about 200 bytes."""
MAX_READ_BYTES = 2**21
"""Of one `ReadBlocks`, unless it has one block."""
MAX_ROW_BLOCK_BYTES = 2**31 - 1
"""The limit of one AES-GCM call."""
MAX_BLOCK_COUNT = 2**32
MAX_FILE_OFFSET = 2**63 - 1


def check_block_range(file: StreamFile, start: int, stop: int) -> None:
    """Raise `ValueError` unless a replica can have stored these blocks."""
    if len(file.key) != KEY_BYTES or not OVERHEAD_BYTES < file.block_bytes <= MAX_ROW_BLOCK_BYTES:
        raise ValueError(f"a file has a key of {len(file.key)} bytes and blocks of {file.block_bytes} bytes")
    if not (
        0 <= start < stop <= MAX_BLOCK_COUNT
        and 0 <= file.address <= MAX_FILE_OFFSET - stop * file.block_bytes
    ):
        raise ValueError(f"no file at address {file.address} has the blocks {start} to {stop}")


class InventoryUpdate(Message):
    payload: bytes
    """The sender's encoded `StoreInventory`, for the receiver's coordinator."""


class ReadBlocks(Message):
    transfer_id: int
    source: BlockRange
    """As the receiver's inventory describes it."""

    def __post_init__(self) -> None:
        file, start, stop = self.source.file, self.source.start, self.source.stop
        check_block_range(file, start, stop)
        if stop - start > max(1, MAX_READ_BYTES // file.block_bytes):
            raise ValueError(f"{stop - start} blocks of {file.block_bytes} bytes exceed {MAX_READ_BYTES}")


class CopiedBlocks(Message):
    """The only answer to `ReadBlocks`."""

    transfer_id: int
    plaintext: memoryview
    """The blocks before the first one that is missing or damaged."""
    round_trip_s: float
    """Of the sender's side of the connection. 0 if it is unknown."""

    def __post_init__(self) -> None:
        if not 0 <= self.round_trip_s < math.inf:
            raise ValueError(f"round_trip_s is {self.round_trip_s}")


class MembershipQuery(Message):
    """From a replica that stores rows and has no leader. Only a removed replica gets an answer."""


class RemovalNotice(Message):
    """The answer to a removed replica's `MembershipQuery`."""


CopyRequest = InventoryUpdate | ReadBlocks | MembershipQuery
CopyReply = CopiedBlocks | RemovalNotice
COPY_REPLY_DECODER = msgspec.msgpack.Decoder(CopyReply)
