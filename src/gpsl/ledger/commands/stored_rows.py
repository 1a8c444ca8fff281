"""The ledger's part in the rows that clients upload for windows without a backward phase."""

import msgspec

from gpsl.ledger.commands.base import BaseCommand
from gpsl.ledger.commands.epochs import Allocation


class PositionRange(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive positions in the sample order of one client and epoch."""

    allocation: Allocation
    start: int
    stop: int


class PositionSet(msgspec.Struct, frozen=True, array_like=True):
    """Any positions in the sample order of one client and epoch."""

    allocation: Allocation
    positions: bytes
    """As uint32."""


class LastUse(msgspec.Struct, frozen=True, array_like=True):
    """What a client's records of a run must have. See `RunState.last_used_windows` and `last_used_ranks`."""

    run_id: bytes
    window: tuple[int, int] | None
    rank: tuple[int, int] | None
    row_count: int = 0
    """See `RunState.used_row_counts`."""


class FinalProgress(msgspec.Struct, frozen=True, array_like=True):
    """A client's last `RowProgress` in an earlier run, which it may have missed while it was offline."""

    run_id: bytes
    order_seed: int
    batch_size: int
    step: int
    epoch: int
    passed_positions: PositionRange | None
    dropped_positions: list[PositionRange]
    replaced_positions: list[PositionRange]
    void_positions: list[PositionSet] | None


class InvalidateRows(BaseCommand, frozen=True, tag="InvalidateRows"):
    """Makes every replica delete stored rows whose samples have changed. It changes no batch."""

    client: int
    epoch: int
    ranges: list[tuple[int, int]]
    """Start and stop ranks."""
