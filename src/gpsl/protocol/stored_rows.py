"""The messages by which a client learns the state of its uploaded rows, and withdraws changed ones."""

from typing import Annotated

import msgspec
from msgspec import Meta

from gpsl.ledger.commands import Allocation, PositionRange, PositionSet
from gpsl.transport.framing import Message

MAX_RECHECK_INTERVAL_S = 300.0
MAX_CHANGED_RANGES = 1024
MAX_VOID_POSITION_BYTES = 2**18

_Count = Annotated[int, Meta(ge=0, lt=2**32)]


class StoredRanks(msgspec.Struct, frozen=True, array_like=True):
    """The uncommitted rows of one epoch that a replica may hold.

    With the allocation of a `ValidationUpload`, it stands for that upload, and the other fields are unused.
    """

    allocation: Allocation
    ranges: list[tuple[int, int]]
    """Start and stop ranks of those that the leader holds, ascending."""
    first_rank: int
    """A follower may hold any uploaded row from this rank on, and supply it later."""


class RowProgress(Message, tag="RowProgress"):
    """The committed state of a client's rows. Sent in each session, periodically, and at the run's end."""

    step: int
    epoch: int
    passed_positions: PositionRange | None
    """The positions of `epoch` whose slots have committed. None if the client is not a member of it."""
    dropped_positions: list[PositionRange]
    """The positions of any epoch that the client's absences have dropped."""
    stored_ranks: list[StoredRanks]
    """The client checks that their samples are unchanged."""
    replaced_positions: list[PositionRange] = msgspec.field(default_factory=list)
    """Those that have committed under a sample list which a continuation has replaced within its epoch."""
    void_positions: list[PositionSet] | None = None
    """Those of all epochs' unreadable and discarded samples. None above `MAX_VOID_POSITION_BYTES`."""


class RowsChanged(Message, tag="RowsChanged"):
    """The samples of these ranks differ from the uploaded rows. A later recheck repeats a lost report.

    `VALIDATION_EPOCH` withdraws all validation rows.
    """

    epoch: _Count
    ranges: Annotated[list[tuple[_Count, _Count]], Meta(max_length=MAX_CHANGED_RANGES)]


class RowsInvalidated(Message, tag="RowsInvalidated"):
    """No later step uses a row of these ranks that was uploaded before this message."""

    epoch: int
    ranges: list[tuple[int, int]]


class WindowRecheck(Message, tag="WindowRecheck"):
    """These windows with a backward phase have waited. The client checks that their samples are unchanged."""

    attempt: int
    windows: list[int]


class WindowsChanged(Message, tag="WindowsChanged"):
    """The samples of these windows differ from the replies. A later recheck repeats a lost report."""

    attempt: int
    windows: Annotated[list[int], Meta(max_length=MAX_CHANGED_RANGES)]


def limit_void_positions(void_positions: list[PositionSet]) -> list[PositionSet] | None:
    """Return None if they exceed `MAX_VOID_POSITION_BYTES`."""
    byte_count = sum(len(entry.positions) for entry in void_positions)
    return void_positions if byte_count <= MAX_VOID_POSITION_BYTES else None


def get_recheck_interval_s(departure_timeout_s: float) -> float:
    return min(MAX_RECHECK_INTERVAL_S, departure_timeout_s)
