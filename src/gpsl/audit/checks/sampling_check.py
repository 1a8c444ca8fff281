"""Checks P5: the counts of each client, size decile and class in the rows that were used.

Clients and deciles are tested against the registered pool. Their sequence includes the slots of unreadable
samples, because the pool holds unreadable samples that nobody has found yet. The labels of unused samples are
unknown, so the pool of a class is the rest of the stratum's used rows, which are in uniform order too.
That holds only while the same samples are readable. Storage that fails or recovers changes the classes of the
used rows, so the class strata also end at the slots of unreadable samples, and where a client has restarted,
perhaps with corrected labels. Labels can also change without a record. So a rejected class proves a violation
only if a client has left the sample order that the seed determines, which no label can influence.
"""

import functools
import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from gpsl.audit.checks.absence_statistics import AbsenceRuns
from gpsl.audit.checks.labels import RowLabels
from gpsl.audit.checks.span_statistics import CountRows, compute_span_sums, count_between_bounds
from gpsl.audit.parallel import map_jobs
from gpsl.audit.replay.epoch_replay import Array
from gpsl.audit.replay.history import History
from gpsl.audit.result import AbsenceStatistics, CountStatistics, Family, Findings, format_names
from gpsl.audit.spill import SpillArray
from gpsl.deciles import DECILE_COUNT

SPAN_STEPS = (1, 16, 256)
SLIDING_PHASE_COUNT = 4
FALSE_REJECTION_PROBABILITY = 1e-6
MIN_EXPECTED_COUNT = 1 / 16
"""A category that is rarer in a span is tested in the longer spans only, which keeps the cost linear."""
UNREADABLE_SLOTS_PER_STRATUM = 8
"""Fewer missing samples than this cannot make a test reject."""


class SamplingTests(NamedTuple):
    statistics: list[CountStatistics]
    absences: list[AbsenceStatistics]

    @property
    def test_count(self) -> int:
        return sum(2 + (entry.span_steps > 1) for entry in self.statistics) + len(self.absences)

    @property
    def rejection_log10_p(self) -> float:
        return math.log10(FALSE_REJECTION_PROBABILITY / max(1, self.test_count))


_Job = Callable[[], Sequence[CountStatistics | AbsenceStatistics]]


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
                cells += value_columns.take(values)
            return np.bincount(cells, minlength=span_count * width).reshape(span_count, width)[:, :-1]

        return count_rows


def check_sampling(
    history: History,
    used_clients: SpillArray,
    labels: RowLabels | None,
    findings: Findings,
    restart_rows: Sequence[int] = (),
    has_seeded_orders: Callable[[], bool] = lambda: False,
) -> SamplingTests:
    families = _build_client_families(history, used_clients) if history.strata else []
    jobs: list[_Job] = [
        functools.partial(_test_absences, clients, history.batch_size) for clients in families[:1]
    ]
    if labels and not labels.is_supported:
        findings.add_note("P5", "classes are not tested: labels are not class indices or multi-label vectors")
    elif labels and labels.class_count:
        drop_rows = [row for row, _ in history.unreadable_slots[::UNREADABLE_SLOTS_PER_STRATUM]]
        first_rows = [stratum.first_row for stratum in history.strata]
        bounds = np.unique([*first_rows, *drop_rows, *restart_rows, len(used_clients)])
        names = [str(index) for index in range(labels.class_count)]
        families.append(_Categories("class", names, labels.values, np.arange(len(names)), bounds, None))
    jobs += [job for family in families for job in _iterate_span_jobs(family, history.batch_size)]
    results = map_jobs(lambda index: jobs[index](), range(len(jobs)), len(used_clients))
    entries = [entry for result in results for entry in result]
    tests = SamplingTests(
        [entry for entry in entries if isinstance(entry, CountStatistics)],
        [entry for entry in entries if isinstance(entry, AbsenceStatistics)],
    )
    threshold, statistics = tests.rejection_log10_p, tests.statistics
    classes = {entry.name for entry in statistics if entry.family == "class" and entry.log10_p < threshold}
    if classes and has_seeded_orders():
        statistics = [entry for entry in statistics if entry.family != "class"]
        findings.add_missing_evidence(
            f"the counts of the classes {format_names(sorted(classes))} are not hypergeometric, although all "
            "clients followed the seeded sample order; labels that change within an epoch have that effect",
            "P5",
        )
    _report_rejections(tests._replace(statistics=statistics), threshold, findings)
    return tests


def _report_rejections(tests: SamplingTests, threshold: float, findings: Findings) -> None:
    for entry in sorted(tests.statistics, key=lambda entry: entry.log10_p):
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
        if entry.sliding_log10_p < threshold <= min(entry.mean_log10_p, entry.variance_log10_p):
            findings.add_violation(
                "P5",
                f"{subject}: the counts in sliding spans are not hypergeometric "
                f"(p < 1e{math.ceil(entry.sliding_log10_p)})",
            )
    for absence in tests.absences:
        if absence.log10_p < threshold:
            findings.add_violation(
                "P5",
                f"client {absence.name!r} is absent from too many consecutive steps, up to "
                f"{absence.longest_steps:,} (p < 1e{math.ceil(absence.log10_p)})",
            )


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


def _test_absences(clients: _Categories, batch_size: int) -> list[AbsenceStatistics]:
    assert clients.pools is not None
    runs, bounds = AbsenceRuns(len(clients.names), batch_size), clients.stratum_bounds.tolist()
    for start, stop, pool in zip(bounds[:-1], bounds[1:], clients.pools, strict=True):
        runs.add_stratum(clients.values, start, stop, pool)
    return list(
        map(AbsenceStatistics, clients.names, runs.longest_steps.tolist(), runs.compute_log10_p().tolist())
    )


def _iterate_span_jobs(categories: _Categories, batch_size: int) -> Iterator[_Job]:
    bounds, category_count = categories.stratum_bounds, len(categories.names)
    cumulative = count_between_bounds(
        categories.build_counter(np.arange(category_count)),
        bounds if categories.pools is None else bounds[:-1],
        category_count,
    )
    if categories.pools is None:
        pools, pool_sizes = np.diff(cumulative, axis=0), np.diff(bounds)
    else:
        pools, pool_sizes = categories.pools, categories.pools.sum(axis=1)
    fractions = (pools * (np.diff(bounds) / np.maximum(pool_sizes, 1))[:, None]).sum(axis=0) / max(
        bounds[-1], 1
    )

    def test_spans(span_steps: int, selected: Array) -> list[CountStatistics]:
        span_rows = span_steps * batch_size
        pool_ends = pools[:, selected] + cumulative[: len(pools), selected]
        sums = compute_span_sums(
            categories.build_counter(selected),
            bounds,
            pool_sizes,
            pool_ends,
            span_rows,
            categories.censored_strata,
            min(span_steps, SLIDING_PHASE_COUNT),
        )
        return [
            CountStatistics(categories.family, categories.names[category], span_steps, *values)
            for category, *values in zip(
                selected.tolist(), *(column.tolist() for column in sums), strict=True
            )
        ]

    for span_steps in SPAN_STEPS:
        span_rows = span_steps * batch_size
        min_fraction = 0 if span_steps == SPAN_STEPS[-1] else MIN_EXPECTED_COUNT / span_rows
        selected = np.flatnonzero(fractions > min_fraction)
        for start in range(0, len(selected), span_rows):  # A job then has few counts for each row.
            yield functools.partial(test_spans, span_steps, selected[start : start + span_rows])
