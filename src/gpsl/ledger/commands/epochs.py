"""The commands that fix an epoch's members and its slots."""

import itertools

import msgspec

from gpsl.ledger.commands.base import BaseCommand
from gpsl.ledger.layout import Layout


class Allocation(msgspec.Struct, frozen=True, array_like=True):
    """A client's committed part of one epoch. With the seed, it determines the client's sample order."""

    epoch: int
    sample_count: int
    digest: bytes
    """The digest of the client's sample list."""
    head_count: int = 0
    excluded: tuple[int, ...] = ()
    """Indices in the sample list that the head must avoid: the previous epoch's tail, and unreadable ones."""
    content_probes: bytes = b""
    """The hashes of the whole manifest; see `gpsl.client.datasets.manifest_store`."""
    max_input_magnitude: float | None = None
    """The client holds back a window with a larger input value."""
    max_label_magnitude: float | None = None
    """The limit on a label's magnitude. No window trains while `InputScale.label_magnitude` is larger."""
    head_indices: tuple[int, ...] = ()
    """The head's samples, if it was drawn from another sample list before a `ReopenEpoch`."""
    is_reordered: bool = False
    """Whether samples without ids have other indices than in the client's previous allocation."""
    probe_magnitude: float | None = None
    """The largest probed input value. None in the allocations of 0.4.0 and earlier."""
    head_ranks: tuple[int, ...] = ()
    """The rank of each head position; see `gpsl.sampling.ranks`. Empty if the leader did not know them."""

    def remove_limits(self) -> "Allocation":
        return msgspec.structs.replace(self, max_input_magnitude=None, max_label_magnitude=None)

    def keeps_indices(self, previous: "Allocation") -> bool:
        return self.digest == previous.digest and not self.is_reordered


def get_sample_counts(allocations: list[Allocation | None]) -> dict[int, int]:
    return {client: allocation.sample_count for client, allocation in enumerate(allocations) if allocation}


class RecordedInventory(msgspec.Struct, frozen=True, array_like=True):
    """A client's inventory of a later epoch, from which a leader can open that epoch without the client."""

    allocation: Allocation
    """The client's allocation, without a head. Its limits apply to the rows that are uploaded before the
    epoch opens."""
    layout: Layout | None
    input_magnitude: float
    label_magnitude: float
    tail_candidates: tuple[int | None, ...]
    """For each of the previous epoch's last ranks, backwards, its sample's index in this list, if any."""
    head_candidates: tuple[tuple[int, int], ...]
    """The index and the rank of each sample at the start of the head order."""
    unreadable_indices: tuple[int, ...] = ()
    """The head candidates that a boundary step has found unreadable."""


class RecordInventory(BaseCommand, frozen=True, tag="RecordInventory"):
    """Adds or replaces one inventory of a client. Only an `OpenEpoch` makes the client a member."""

    client: int
    inventory: RecordedInventory
    split_summary: bytes = b""


class RecordRecount(BaseCommand, frozen=True, tag="RecordRecount"):
    """Keeps a client's report for a `ReopenEpoch`, so that a later leader does not need the client again."""

    client: int
    answer: bytes
    """Its `Inventory` message in MessagePack."""


class ReduceLimitMargin(BaseCommand, frozen=True, tag="ReduceLimitMargin"):
    """Raises the input limits of a member's recorded inventories to those of the current epoch."""

    client: int


class RecordHoldings(BaseCommand, frozen=True, tag="RecordHoldings"):
    """Raises the holdings of clients that have answered an inventory round, even if no epoch opens."""

    sample_counts: dict[int, int]


class OpenEpoch(BaseCommand, frozen=True, tag="OpenEpoch"):
    """Fixes an epoch's membership. With head slots, it takes effect when the boundary step commits."""

    epoch: int
    allocations: list[Allocation | None] = msgspec.field(name="shares")
    """Indexed by client; None for a client that is not a member."""
    head_slots: bytes
    total_steps: int | None = None
    """Corrects the learning-rate horizon of a `ContinueRun` that no step has followed yet."""
    extended_total_steps: int | None = None
    """The horizon once the epoch has begun, if a client that enters takes the run beyond the current one."""
    split_summaries: dict[int, bytes] = {}
    """By client; see `gpsl.client.validation.split_summary`."""


class ReopenEpoch(BaseCommand, frozen=True, tag="ReopenEpoch"):
    """Fixes the membership of a continued run's epoch that had only lent its head to the last step."""

    allocations: list[Allocation | None]
    """None for a client that keeps its earlier allocation, if any, and stays departed."""
    total_steps: int | None = None
    split_summaries: dict[int, bytes] = {}

    def merge_allocations(self, previous: list[Allocation | None]) -> list[Allocation | None]:
        return [new or old for new, old in itertools.zip_longest(self.allocations, previous)]


class VoidOpening(BaseCommand, frozen=True, tag="VoidOpening"):
    """Voids the pending `OpenEpoch`, because one of its head samples is unreadable."""

    client: int
    detail: str
    indices: tuple[int, ...] = ()
    """The indices of the unreadable samples, for the client's `RecordedInventory`."""


class DrawBlock(BaseCommand, frozen=True, tag="DrawBlock"):
    epoch: int
    block: int
    slots: bytes
