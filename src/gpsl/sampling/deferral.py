"""How far an epoch may go on without a deferred client."""

from gpsl.sampling import schedule as rules
from gpsl.sampling.schedule import Cursor, EpochSchedule

MAX_DEFERRAL_FRACTION = 0.05
"""Of the epoch's rows. See journal/deferral.md."""


def is_within_deferral_limits(schedule: EpochSchedule, client: int, row_count: int, end: Cursor) -> bool:
    """Return whether the `row_count` rows before `end` may commit without `client`.

    The client can then always be readmitted, because the sequence is never shorter than the usable samples.
    """
    return bool(
        row_count <= MAX_DEFERRAL_FRACTION * schedule.sample_counts.sum()
        and end.skipped_counts[client] <= rules.MAX_RETURN_FRACTION * schedule.get_remaining_counts(end).sum()
    )


def may_defer_client(schedule: EpochSchedule, client: int, row_count: int) -> bool:
    """Return whether the next `row_count` rows are expected to be within those limits."""
    counts = schedule.get_remaining_counts()
    other_count = int(counts.sum() - counts[client])
    return bool(
        0 < counts[client] * row_count <= rules.MAX_RETURN_FRACTION * (other_count - row_count) * other_count
        and row_count <= MAX_DEFERRAL_FRACTION * schedule.sample_counts.sum()
    )
