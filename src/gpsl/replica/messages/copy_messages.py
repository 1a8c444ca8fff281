"""The protocol by which replicas copy stored rows. A gateway sends requests to a peer's client port."""

import msgspec

from gpsl.replica.messages.row_blocks import BlockRange
from gpsl.transport.framing import Message

MAX_INVENTORY_BYTES = 2**27
"""A stream takes about 200 bytes."""


class InventoryUpdate(Message):
    payload: bytes
    """The sender's encoded `StoreInventory`, for the receiver's coordinator."""


class ReadBlocks(Message):
    transfer_id: int
    source: BlockRange
    """As the receiver's inventory describes it."""


class CopiedBlocks(Message):
    """The only answer to `ReadBlocks`."""

    transfer_id: int
    plaintext: memoryview
    """The blocks before the first one that is missing or damaged."""
    round_trip_s: float
    """Of the sender's side of the connection. 0 if it is unknown."""


CopyRequest = InventoryUpdate | ReadBlocks
COPY_REPLY_DECODER = msgspec.msgpack.Decoder(CopiedBlocks)
