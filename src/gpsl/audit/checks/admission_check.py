"""Tests how many slots a client has missed when it enters an open epoch. P5 tests the order of the others.

The draw depends on the NumPy version, so the audit cannot repeat it.
"""

import math

FALSE_REJECTION_PROBABILITY = 1e-15


def is_missed_count_plausible(
    missed_count: int, sample_count: int, passed_count: int, later_count: int
) -> bool:
    """The missed slots precede the last of the `passed_count`, so their count is negative hypergeometric."""
    if not passed_count:
        return not missed_count
    log_probability = (
        _compute_log_interleavings(missed_count, passed_count - 1)
        + _compute_log_interleavings(sample_count - missed_count, later_count)
        - _compute_log_interleavings(sample_count, passed_count + later_count)
    )
    return log_probability >= math.log(FALSE_REJECTION_PROBABILITY / (sample_count + 1))


def _compute_log_interleavings(length: int, other_length: int) -> float:
    return math.lgamma(length + other_length + 1) - math.lgamma(length + 1) - math.lgamma(other_length + 1)
