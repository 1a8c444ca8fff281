"""Whether a return may keep planned rows, which moves the client's slots in them into the later sequence.

The decision does not use the drawn slots. It would otherwise select the rows anew exactly when the client has
many of them, which biases them.
"""

import numpy as np

from gpsl.sampling import sampler as rules
from gpsl.sampling.draws import Array
from gpsl.sampling.sampler import Deferral, EpochSampler

MAX_TOTAL_FRACTION = 0.2
"""Limits `Deferral.get_total_fraction`. Missing a fraction x of the remaining rows divides a client's share
of the rest by 1 - x, so all its returns raise that share by a factor of at most 1 / (1 - this limit)."""

MARGIN_DEVIATIONS = 6.0
"""A client's slot count exceeds its mean by this many standard deviations about once in a million draws."""


def can_return_after(sampler: EpochSampler, row_count: int) -> Array:
    """Return, for each client, whether it may also miss the next `row_count` rows and still be readmitted."""
    is_eligible = sampler.used_counts.sum() >= sampler.planned_rows
    pool_size = int(sampler.get_remaining_counts()[is_eligible].sum())
    if pool_size <= row_count:
        return np.zeros_like(sampler.is_active)
    slot_counts = sampler.sample_counts - sampler.positions - sampler.skipped_counts
    means = slot_counts * row_count / pool_size
    margins = MARGIN_DEVIATIONS * np.sqrt((means + 1) * (1 + slot_counts / pool_size))
    missed_counts = sampler.skipped_counts + np.minimum(means + margins, slot_counts)
    is_within_limit: Array = missed_counts <= rules.MAX_RETURN_FRACTION * (pool_size - row_count)
    return is_within_limit


def is_within_total_limit(deferral: Deferral, stop_row: int) -> bool:
    return deferral.get_total_fraction(stop_row) <= MAX_TOTAL_FRACTION


def can_restore_slots(sampler: EpochSampler, client: int) -> bool:
    """Return whether an absent client may get back the slots that it has missed so far."""
    if not sampler.skipped_counts[client]:
        return True
    deferral = sampler.get_deferral(client)
    return sampler.can_readmit(client) and is_within_total_limit(deferral, deferral.first_row)
