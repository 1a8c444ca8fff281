"""Checks P5: the counts of each client, size decile and class in the rows that were used.

Clients and deciles are tested against the registered pool. Their sequence includes the slots of unreadable
samples, because the pool holds unreadable samples that nobody has found yet. The labels of unused samples are
unknown, so the pool of a class is the rest of the stratum's used rows, which are in uniform order too.
That holds only while the same samples are readable. Storage that fails or recovers changes the classes of the
used rows, so the class strata also end at the slots of unreadable samples, and where a client has restarted,
perhaps with corrected labels.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from gpsl.audit.checks.labels import RowLabels
from gpsl.audit.checks.span_statistics import CountRows, compute_span_sums, count_between_bounds
from gpsl.audit.parallel import map_jobs
from gpsl.audit.replay.epoch_replay import Array
from gpsl.audit.replay.history import History
from gpsl.audit.result import CountStatistics, Family, Findings
from gpsl.audit.spill import SpillArray
from gpsl.deciles import DECILE_COUNT

SPAN_STEPS = (1, 16, 256)
FALSE_REJECTION_PROBABILITY = 1e-6
MIN_EXPECTED_COUNT = 1 / 16
"""A category that is rarer in a span is tested in the longer spans only, which keeps the cost linear."""
UNREADABLE_SLOTS_PER_STRATUM = 8
"""Fewer missing samples than this cannot make a test reject."""


class _Categories(NamedTuple):
    family: Family
    names: list[str]
    values: SpillArray
    """For each row, an index into `value_categories`, or the packed bits of its categories."""
    value_categories: Array
    stratum_bounds: Array
    pools: Array | None
    """The [strata, categories] counts, if they are known."""
    censored_strata: Sequence[int] = ()

    def build_counter(self, selected: Array) -> CountRows:
        """Return a function that counts the `selected` categories."""
        width = len(selected) + 1
        columns = np.full(
            len(self.names) + 1, len(selected)
        )  # Index -1 and the last column mean no category.
        columns[selected] = np.arange(len(selected))
        value_columns = columns[np.append(self.value_categories, -1)]

        def count_rows(bounds: Array) -> Array:
            values, span_count = self.values[bounds[0] : bounds[-1]], len(bounds) - 1
            cells = np.repeat(np.arange(span_count) * width, np.diff(bounds))
            if values.ndim == 2:
                rows, categories = np.nonzero(np.unpackbits(values, axis=1))
                cells = cells[rows] + value_columns[categories]
            else:
                cells += value_columns[values]
            return np.bincount(cells, minlength=span_count * width).reshape(span_count, width)[:, :-1]

        return count_rows


def check_sampling(
    history: History,
    used_clients: SpillArray,
    labels: RowLabels | None,
    findings: Findings,
    restart_rows: Sequence[int] = (),
) -> tuple[list[CountStatistics], float]:
    """Return the statistics, and the log10 p-value below which one of them rejects."""
    families = _build_client_families(history, used_clients) if history.strata else []
    if labels and not labels.is_supported:
        findings.add_note("P5", "classes are not tested: labels are not class indices or multi-label vectors")
    elif labels and labels.class_count:
        drop_rows = [row for row, _ in history.unreadable_slots[::UNREADABLE_SLOTS_PER_STRATUM]]
        first_rows = [stratum.first_row for stratum in history.strata]
        bounds = np.unique([*first_rows, *drop_rows, *restart_rows, len(used_clients)])
        names = [str(index) for index in range(labels.class_count)]
        families.append(_Categories("class", names, labels.values, np.arange(len(names)), bounds, None))
    statistics = [entry for family in families for entry in _compute_statistics(family, history.batch_size)]
    threshold = math.log10(FALSE_REJECTION_PROBABILITY / max(1, 2 * len(statistics)))
    for entry in sorted(statistics, key=lambda entry: min(entry.mean_log10_p, entry.variance_log10_p)):
        subject = f"{entry.family} {entry.name!r} in spans of {entry.span_steps} steps"
        if entry.mean_log10_p < threshold:
            findings.add_violation(
                "P5",
                f"{subject}: the counts drift from their mean, with {entry.observed:,} observed and "
                f"{entry.expected:,.0f} expected in all (p < 1e{math.ceil(entry.mean_log10_p)})",
            )
        if entry.variance_log10_p < threshold:
            findings.add_violation(
                "P5",
                f"{subject}: the variance is {entry.variance_ratio:.2f} times the hypergeometric one "
                f"(p < 1e{math.ceil(entry.variance_log10_p)})",
            )
    return statistics, threshold


def _insert_unreadable_slots(history: History, used_clients: SpillArray) -> SpillArray:
    slots, first_row = SpillArray(used_clients.dtype), 0
    rows, clients = np.array(history.unreadable_slots).T
    for chunk in used_clients.iterate_chunks():
        start, stop = np.searchsorted(rows, [first_row, first_row + len(chunk)])
        slots.append_items(np.insert(chunk, rows[start:stop] - first_row, clients[start:stop]))
        first_row += len(chunk)
    slots.append_items(clients[rows == first_row])
    return slots


def _build_client_families(history: History, used_clients: SpillArray) -> list[_Categories]:
    slots = _insert_unreadable_slots(history, used_clients) if history.unreadable_slots else used_clients
    bounds = np.minimum([stratum.first_slot for stratum in history.strata] + [len(slots)], len(slots))
    pools = np.array([stratum.pool for stratum in history.strata])
    deciles = history.client_deciles
    decile_pools = np.stack([pools[:, deciles == index].sum(axis=1) for index in range(DECILE_COUNT)], axis=1)
    decile_names = [str(index + 1) for index in range(DECILE_COUNT)]
    return [
        _Categories(
            "client",
            history.client_names,
            slots,
            np.arange(len(deciles)),
            bounds,
            pools,
            history.censored_strata,
        ),
        _Categories("decile", decile_names, slots, deciles, bounds, decile_pools, history.censored_strata),
    ]


def _compute_statistics(categories: _Categories, batch_size: int) -> list[CountStatistics]:
    bounds, category_count = categories.stratum_bounds, len(categories.names)
    cumulative = count_between_bounds(
        categories.build_counter(np.arange(category_count)), bounds, category_count
    )
    if categories.pools is None:
        pools, pool_sizes = np.diff(cumulative, axis=0), np.diff(bounds)
    else:
        pools, pool_sizes = categories.pools, categories.pools.sum(axis=1)
    fractions = (pools * (np.diff(bounds) / np.maximum(pool_sizes, 1))[:, None]).sum(axis=0) / bounds[-1]

    def iterate_jobs() -> Iterator[tuple[int, Array]]:
        for span_steps in SPAN_STEPS:
            span_rows = span_steps * batch_size
            min_fraction = 0 if span_steps == SPAN_STEPS[-1] else MIN_EXPECTED_COUNT / span_rows
            selected = np.flatnonzero(fractions > min_fraction)
            for start in range(0, len(selected), span_rows):  # A job then has about one count for each row.
                yield span_steps, selected[start : start + span_rows]

    def test_spans(job: tuple[int, Array]) -> list[CountStatistics]:
        span_steps, selected = job
        span_rows = span_steps * batch_size
        pool_ends = pools[:, selected] + cumulative[:-1, selected]
        sums = compute_span_sums(
            categories.build_counter(selected),
            bounds,
            pool_sizes,
            pool_ends,
            span_rows,
            categories.censored_strata,
        )
        return [
            CountStatistics(categories.family, categories.names[category], span_steps, *values)
            for category, *values in zip(
                selected.tolist(), *(column.tolist() for column in sums), strict=True
            )
        ]

    return [entry for result in map_jobs(test_spans, iterate_jobs(), bounds[-1]) for entry in result]
