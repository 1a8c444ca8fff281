"""Tests the counts of categories in spans against the hypergeometric distribution.

Given everything before its span, a count X is hypergeometric with mean m and variance v, and therefore a sum
of independent Bernoulli variables. That gives bounds that hold for any pool, with no normal approximation:
- Mean: X - m satisfies Bennett's inequality on both sides, with variance v and range 1.
- Variance: T = (X - m)^2 / (1 + 3v) has mean q = v / (1 + 3v) and a second moment of at most q. So q - T
  satisfies the Poisson lower-tail bound, and min(T, cap) - q satisfies Bennett's inequality with range cap.
Each bound makes exp(rate * sum - cumulant) a supermartingale. By Ville's inequality, it exceeds 1 / p at any
time with a probability of at most p. A union bound covers the grid of rates and both sides.

A span that its own slots have ended early counts with the expected terms of the whole span, given those
slots. By Jensen's inequality, the bounds hold for those too.

Sliding spans overlap, but those of one phase are disjoint. A union bound covers the phases.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from gpsl.audit.replay.epoch_replay import Array

_RATES = 2.0 ** np.arange(-15, 3.5, 0.5)
_SQUARE_CAP = 4.0
_CHECKPOINT_COUNT = 32
_CHUNK_CELLS = 2**16
_CHUNK_ROWS = 2**20

CountRows = Callable[[Array], Array]
"""Maps n + 1 increasing row bounds to the [n, categories] counts between them."""


class SpanSums(NamedTuple):
    """Indexed by category."""

    observed: Array
    expected: Array
    variance: Array
    variance_ratio: Array
    mean_log10_p: Array
    variance_log10_p: Array
    sliding_log10_p: Array


def count_between_bounds(count_rows: CountRows, bounds: Array, category_count: int) -> Array:
    """Return `count_rows(bounds)` as cumulative counts at each bound, with bounded temporary memory."""
    cumulative = np.zeros((len(bounds), category_count), np.int64)
    total = np.zeros(category_count, np.int64)
    for start in range(0, int(bounds[-1]), _CHUNK_ROWS):
        stop = min(start + _CHUNK_ROWS, int(bounds[-1]))
        first, last = np.searchsorted(bounds, [start, stop], side="right")
        counts = total + count_rows(np.concatenate([[start], bounds[first:last], [stop]])).cumsum(axis=0)
        cumulative[first:last], total = counts[:-1], counts[-1]
    return cumulative


def compute_span_sums(
    count_rows: CountRows,
    stratum_bounds: Array,
    pool_sizes: Array,
    pool_ends: Array,
    span_rows: int,
    censored_strata: Sequence[int] = (),
    phase_count: int = 1,
) -> SpanSums:
    """Test spans of `span_rows` rows. A span ends early at the end of its stratum.

    Stratum s has the rows between `stratum_bounds[s]` and `[s + 1]`, drawn from `pool_sizes[s]` samples.
    `pool_ends[s]` is, for each category, its count in that pool plus its count in all earlier rows.
    The end of each of `censored_strata` depends on its slots. `phase_count` spans begin at equal distances
    in every `span_rows` rows. Only `sliding_log10_p` covers those after the first.
    """
    stride = span_rows // phase_count
    span_counts = -(-np.diff(stratum_bounds) // stride)
    first_spans, span_count = span_counts.cumsum() - span_counts, int(span_counts.sum())
    is_censored = np.isin(np.arange(len(span_counts)), censored_strata)
    category_count = pool_ends.shape[1]
    observed = np.zeros(category_count, np.int64)
    sums: Array = np.zeros((5, _CHECKPOINT_COUNT * phase_count, category_count))
    chunk_spans = max(phase_count, min(_CHUNK_CELLS // category_count, _CHUNK_ROWS // stride))
    for start in range(0, span_count, chunk_spans):
        spans = np.arange(start, min(start + chunk_spans + phase_count - 1, span_count))
        strata = np.searchsorted(first_spans, spans, "right") - 1
        ranks = spans - first_spans[strata]
        starts = stratum_bounds[strata] + ranks * stride
        bounds = np.append(starts, min(starts[-1] + stride, stratum_bounds[strata[-1] + 1]))
        bound_counts = np.vstack([observed, count_rows(bounds)]).cumsum(axis=0)
        groups = spans * _CHECKPOINT_COUNT // span_count * phase_count + ranks % phase_count
        order = np.argsort(groups[:chunk_spans], kind="stable")
        strata, ranks, observed = strata[order], ranks[order], bound_counts[len(order)]
        ends = order + np.minimum(phase_count, span_counts[strata] - ranks)
        remaining_sizes = np.maximum(pool_sizes[strata] - ranks * stride, 1).astype(float)[:, None]
        seen_sizes = (bounds[ends] - bounds[order]).astype(float)[:, None]
        span_sizes = np.where(is_censored[strata, None], np.minimum(span_rows, remaining_sizes), seen_sizes)
        spreads = _compute_spreads(span_sizes, remaining_sizes)
        earlier_counts, cumulative = bound_counts[order], bound_counts[ends]
        counts = cumulative - earlier_counts
        fractions = (pool_ends[strata] - earlier_counts) / remaining_sizes
        deviations = counts - span_sizes * fractions
        variances = np.maximum(spreads * fractions * (1 - fractions), 0)
        weights = 1 / (1 + 3 * variances)
        unseen_variances: Array | float = 0.0
        if (unseen_sizes := span_sizes - seen_sizes).any():
            later_sizes = np.maximum(remaining_sizes - seen_sizes, 1)
            later = np.clip((pool_ends[strata] - cumulative) / later_sizes, 0, 1)
            deviations += unseen_sizes * later
            unseen_variances = _compute_spreads(unseen_sizes, later_sizes) * later * (1 - later)
        squares = (deviations * deviations + unseen_variances) * weights
        terms = (deviations, variances, squares, np.minimum(squares, _SQUARE_CAP), variances * weights)
        indices, firsts = np.unique(groups[order], return_index=True)
        for term_sums, term in zip(sums, terms, strict=True):
            term_sums[indices] += np.add.reduceat(term, firsts, axis=0)

    sums = sums.reshape(len(sums), _CHECKPOINT_COUNT, phase_count, category_count)
    deviation, variance, square, capped_square, expected_square = sums.cumsum(axis=1)
    variance_evidence = np.maximum(
        _compute_log_evidence(expected_square - square, expected_square, -1),
        _compute_log_evidence(capped_square - expected_square, expected_square, _SQUARE_CAP),
    )
    mean_evidence = _compute_log_evidence(np.abs(deviation), variance, 1)
    sliding_evidence = np.maximum(mean_evidence, variance_evidence)[1:].max(axis=0, initial=0)
    expected_squares = expected_square[-1, 0]
    return SpanSums(
        observed,
        observed - deviation[-1, 0],
        variance[-1, 0],
        np.divide(square[-1, 0], expected_squares, np.ones(category_count), where=expected_squares > 0),
        _convert_to_log10_p(mean_evidence[0]),
        _convert_to_log10_p(variance_evidence[0]),
        _convert_to_log10_p(sliding_evidence - math.log(2 * max(1, phase_count - 1))),
    )


def _compute_spreads(span_sizes: Array, pool_sizes: Array) -> Array:
    """Return the hypergeometric variances, divided by p (1 - p) for a category's fraction p."""
    spreads: Array = span_sizes * (pool_sizes - span_sizes) / np.maximum(pool_sizes - 1, 1)
    return spreads


def _compute_log_evidence(sums: Array, variances: Array, scale: float) -> Array:
    """Return each category's largest log-supermartingale over all checkpoints and rates."""
    cumulants = (np.expm1(_RATES * scale) - _RATES * scale) / scale**2
    evidence: Array = np.zeros(sums.shape[1:])
    for rate, cumulant in zip(_RATES, cumulants, strict=True):
        evidence = np.maximum(evidence, (rate * sums - cumulant * variances).max(axis=0))
    return evidence


def _convert_to_log10_p(log_evidence: Array) -> Array:
    log10_p: Array = np.minimum(0, (math.log(2 * len(_RATES)) - log_evidence) / math.log(10))
    return log10_p
