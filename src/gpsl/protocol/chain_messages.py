"""The messages with which a client skips the links that it has missed, and fetches them later.

`gpsl.ledger.chain` defines links and blocks, and `gpsl.ledger.merkle` compact ranges. The *session's tree*
has a leaf for each complete block among the links that the session has been sent or has skipped.
"""

from typing import Annotated

import msgspec
from msgspec import Meta

from gpsl.transport.framing import Message

MAX_CHAIN_HEADS = 256
Hashes = list[Annotated[bytes, Meta(min_length=32, max_length=32)]]


class ChainHead(msgspec.Struct, array_like=True, frozen=True):
    """The last link that a client has stored of a run. It proves the commit of `step_count` steps."""

    run_id: Annotated[bytes, Meta(max_length=64)]
    step_count: Annotated[int, Meta(ge=0)]
    chain_hash: Annotated[bytes, Meta(max_length=32)]


class ConsistencyProof(Message, tag="ConsistencyProof"):
    """The tree of `block_count` leaves extends the session's. The next `ChainUpdate` follows it."""

    block_count: int
    skipped_hashes: Hashes
    """The compact range of the new leaves, without the last one."""
    last_leaf: bytes
    root: bytes


class ProvenLinks(Message):
    """Consecutive links that end with a block, and the proof that they are in the session's tree."""

    first_index: int
    links: bytes
    later_hashes: Hashes
    """The compact range of the leaves after that block."""


class HistoryLinks(ProvenLinks, tag="HistoryLinks"):
    """The answer to `HistoryRequest`."""


class InclusionProof(ProvenLinks, tag="InclusionProof"):
    """Precedes a request with the weights of version `first_index`, whose link the client may discard.

    The other fields are empty while the client still has that link. It keeps the link's weights digest.
    """

    previous_hash: bytes = b""
    """The chain hash before `links`."""
    earlier_hashes: Hashes = msgspec.field(default_factory=list)
    """The compact range of the leaves before their block."""


class HistoryRequest(Message, tag="HistoryRequest"):
    """Asks for the next skipped links. The gateway chooses their number and the time."""

    first_index: Annotated[int, Meta(ge=0)]


ChainProof = ConsistencyProof | InclusionProof | HistoryLinks
