"""How far an epoch may go on without a deferred client. See journal/decisions/deferral.md."""

from gpsl.sampling import sampler as rules
from gpsl.sampling.returns import can_return_after
from gpsl.sampling.sampler import Cursor, Deferral, EpochSampler

MAX_DEFERRAL_FRACTION = 0.05
"""Limits one deferral, as a fraction of the epoch's rows."""
MAX_TOTAL_FRACTION = 0.2
"""Limits `Deferral.get_total_fraction`. Missing a fraction x of the remaining rows divides a client's share
of the rest by 1 - x, so all its deferrals raise that share by a factor of at most 1 / (1 - this limit)."""


def is_within_deferral_limits(sampler: EpochSampler, client: int, end: Cursor) -> bool:
    """Return whether the rows before `end` may commit without `client`.

    The client can then always be readmitted, because the sequence is never shorter than the usable samples.
    """
    return _is_within_row_limits(sampler, sampler.deferrals[client], int(end.used_counts.sum())) and bool(
        end.skipped_counts[client] <= rules.MAX_RETURN_FRACTION * sampler.get_remaining_counts(end).sum()
    )


def is_within_total_limit(deferral: Deferral, stop_row: int) -> bool:
    return deferral.get_total_fraction(stop_row) <= MAX_TOTAL_FRACTION


def can_restore_slots(sampler: EpochSampler, client: int) -> bool:
    """Return whether an absent client may get back the slots that it has missed so far."""
    if client in sampler.deferrals or not sampler.skipped_counts[client]:
        return True
    deferral = sampler.get_deferral(client)
    return sampler.can_readmit(client) and is_within_total_limit(deferral, deferral.first_row)


def may_defer_client(sampler: EpochSampler, client: int, row_count: int) -> bool:
    """Return whether the next `row_count` rows are expected to be within the limits.

    Once it has missed a slot, the client also misses all rows that a return has kept.
    """
    deferral, counts = sampler.get_deferral(client), sampler.get_remaining_counts()
    if (kept_rows := int(sampler.kept_rows.max())) > deferral.first_row and not (
        is_within_total_limit(deferral, kept_rows)
        and can_return_after(sampler, kept_rows - deferral.first_row)[client]
    ):
        return False
    other_count = int(counts.sum() - counts[client])
    return _is_within_row_limits(sampler, deferral, deferral.first_row + row_count) and bool(
        0 < counts[client] * row_count <= rules.MAX_RETURN_FRACTION * (other_count - row_count) * other_count
    )


def _is_within_row_limits(sampler: EpochSampler, deferral: Deferral, stop_row: int) -> bool:
    max_row_count = MAX_DEFERRAL_FRACTION * int(sampler.sample_counts.sum())
    return stop_row - deferral.first_row <= max_row_count and is_within_total_limit(deferral, stop_row)
