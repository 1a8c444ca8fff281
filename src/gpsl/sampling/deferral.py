"""How far an epoch may go on without a deferred client. See journal/decisions/deferral.md."""

from gpsl.sampling import schedule as rules
from gpsl.sampling.returns import can_return_after
from gpsl.sampling.schedule import Cursor, Deferral, EpochSchedule

MAX_DEFERRAL_FRACTION = 0.05
"""Limits one deferral, as a fraction of the epoch's rows."""
MAX_TOTAL_FRACTION = 0.2
"""Limits `Deferral.get_total_fraction`. Missing a fraction x of the remaining rows divides a client's share
of the rest by 1 - x, so all its deferrals raise that share by a factor of at most 1 / (1 - this limit)."""


def is_within_deferral_limits(schedule: EpochSchedule, client: int, end: Cursor) -> bool:
    """Return whether the rows before `end` may commit without `client`.

    The client can then always be readmitted, because the sequence is never shorter than the usable samples.
    """
    return _is_within_row_limits(schedule, schedule.deferrals[client], int(end.used_counts.sum())) and bool(
        end.skipped_counts[client] <= rules.MAX_RETURN_FRACTION * schedule.get_remaining_counts(end).sum()
    )


def is_within_total_limit(deferral: Deferral, stop_row: int) -> bool:
    return deferral.get_total_fraction(stop_row) <= MAX_TOTAL_FRACTION


def can_restore_slots(schedule: EpochSchedule, client: int) -> bool:
    """Return whether an absent client may get back the slots that it has missed so far."""
    if client in schedule.deferrals or not schedule.skipped_counts[client]:
        return True
    deferral = schedule.get_deferral(client)
    return schedule.can_readmit(client) and is_within_total_limit(deferral, deferral.first_row)


def may_defer_client(schedule: EpochSchedule, client: int, row_count: int) -> bool:
    """Return whether the next `row_count` rows are expected to be within the limits.

    Once it has missed a slot, the client also misses all rows that a return has kept.
    """
    deferral, counts = schedule.get_deferral(client), schedule.get_remaining_counts()
    if (kept_rows := int(schedule.kept_rows.max())) > deferral.first_row and not (
        is_within_total_limit(deferral, kept_rows)
        and can_return_after(schedule, kept_rows - deferral.first_row)[client]
    ):
        return False
    other_count = int(counts.sum() - counts[client])
    return _is_within_row_limits(schedule, deferral, deferral.first_row + row_count) and bool(
        0 < counts[client] * row_count <= rules.MAX_RETURN_FRACTION * (other_count - row_count) * other_count
    )


def _is_within_row_limits(schedule: EpochSchedule, deferral: Deferral, stop_row: int) -> bool:
    max_row_count = MAX_DEFERRAL_FRACTION * int(schedule.sample_counts.sum())
    return stop_row - deferral.first_row <= max_row_count and is_within_total_limit(deferral, stop_row)
