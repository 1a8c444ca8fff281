"""The replicated state of one epoch."""

from collections.abc import Mapping

import msgspec
import numpy as np

from gpsl.ledger.commands import Allocation, Departure
from gpsl.ledger.epoch_loss import EpochLoss
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import compute_head_ranks
from gpsl.sampling.sampler import EpochCounts, EpochSampler


class Epoch(msgspec.Struct):
    index: int
    allocations: list[Allocation | None] = msgspec.field(name="shares")
    sampler: EpochSampler = msgspec.field(name="schedule")
    max_sample_counts: Array = msgspec.field(name="holdings")
    """By client, `RunState.max_sample_counts` at the epoch's start, or else `Departure.last_known_count`."""
    unknown_clients: set[int]
    """The absent clients that had neither."""
    returned_clients: set[int] = set()
    """The returned clients that no committed window includes yet, or that early stopping still lacks."""
    discarded_counts: dict[int, int] = {}
    """By client, the samples of discarded sealed windows. `sampler` counts them as unreadable."""
    guarded_missed_counts: dict[int, int] = {}
    """By client, the samples that stay dropped after a return from an absence that the drop guard counted."""
    is_tail_discarded: bool = False
    """Whether the epoch's tail was discarded. No client returns then: a second tail would use the same head,
    whose sum may have been read."""

    @classmethod
    def from_allocations(
        cls,
        index: int,
        allocations: list[Allocation | None],
        seed: int,
        max_sample_counts: Mapping[int, int],
        departures: Mapping[int, Departure],
    ) -> "Epoch":
        sample_counts: Array = np.array([a.sample_count if a else 0 for a in allocations], np.int64)
        head_counts: Array = np.array([a.head_count if a else 0 for a in allocations], np.int64)
        known_counts = {
            c: d.last_known_count for c, d in departures.items() if d.last_known_count is not None
        }
        known_counts.update(max_sample_counts)
        return cls(
            index,
            allocations,
            EpochSampler.from_counts(sample_counts, head_counts, seed, index),
            np.array([known_counts.get(client, 0) for client in range(len(allocations))], np.int64),
            set(departures.keys() - known_counts.keys()),
        )

    def get_allocation(self, client: int) -> Allocation | None:
        return self.allocations[client] if client < len(self.allocations) else None

    def count_unreadable_samples(self) -> Array:
        counts: Array = self.sampler.unreadable_counts.copy()
        for client, count in self.discarded_counts.items():
            counts[client] -= count
        return counts

    def add_absent_member(
        self, client: int, allocation: Allocation, offsets: Array, max_sample_counts: int
    ) -> None:
        assert self.allocations[client] is None and not allocation.head_count
        self.allocations = [allocation if c == client else other for c, other in enumerate(self.allocations)]
        self.max_sample_counts[client] = max_sample_counts
        self.unknown_clients.discard(client)
        self.sampler.add_absent_client(client, allocation.sample_count, offsets)

    def count_samples(self) -> EpochCounts:
        """Count against the holdings, so the samples that the epoch opened without are dropped too."""
        counts = self.sampler.count_samples()
        return EpochCounts(
            self.max_sample_counts,
            counts.used,
            counts.dropped + self.max_sample_counts - counts.total,
            self.count_unreadable_samples(),
        )

    def measure_loss(self) -> EpochLoss:
        dropped = self.count_samples().dropped
        return EpochLoss.from_counts(self.index, self.max_sample_counts, dropped, len(self.unknown_clients))


def resolve_head_ranks(allocation: Allocation, seed: int, client: int) -> tuple[int, ...]:
    """Return `allocation.head_ranks`. If they are unknown, the first call sorts the client's sample list."""
    if len(allocation.head_ranks) == allocation.head_count:
        return allocation.head_ranks
    return compute_head_ranks(
        allocation.sample_count,
        seed,
        allocation.epoch,
        client,
        allocation.head_count,
        allocation.excluded,
        allocation.head_indices,
    )
