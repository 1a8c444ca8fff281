"""The report's section on observed and expected counts."""

import math
from xml.etree.ElementTree import Element

from gpsl.audit.checks.sampling_check import SPAN_STEPS
from gpsl.audit.report.charts import CONFIDENCE_BANDS, Axis, Chart, create_deviation_bar
from gpsl.audit.report.markup import Content, create_details, create_note, create_table
from gpsl.audit.result import AuditResult, CountStatistics, Family

_MAX_DEVIATION_PERCENT = 100

_Category = list[CountStatistics]
"""The statistics of one client, decile or class, shortest span first."""


def create_sampling_section(result: AuditResult) -> list[Element]:
    clients, deciles, classes = (
        _group_categories(result, family) for family in ("client", "decile", "class")
    )
    if not clients:
        return [create_note("No step has committed.")]
    text = (
        "The expected count adds up, span by span, what the pool that remained at that moment predicts. A "
        "sampler that defers a clinic therefore deviates even if it exhausts the pool. The bands hold about "
        "95% and 99.9% of the counts of a correct run; red marks a rejected test. Variance ratios scatter "
        "around 1, widely if there are few spans; rounded quotas push them toward 0."
    )
    if result.unverified_clients:
        text += (
            " Where a clinic's records are missing, its counts are the ledger's and its labels are left out."
        )
    class_table = create_note("No class counts: they need class labels in the clinics' records.")
    return [
        create_note(text),
        _create_client_chart(result, clients),
        _create_count_table(result, "Class", "Classes", classes) if classes else class_table,
        _create_count_table(result, "Size decile", "Size deciles, from the smallest clinics", deciles),
        _create_count_table(result, "Clinic", "Clinics", clients),
    ]


def _group_categories(result: AuditResult, family: Family) -> list[_Category]:
    categories: dict[str, _Category] = {}
    for entry in result.statistics:
        if entry.family == family:
            categories.setdefault(entry.name, []).append(entry)
    return sorted(categories.values(), key=lambda category: (len(category[0].name), category[0].name))


def _get_point_class(result: AuditResult, category: _Category) -> str:
    log10_p = min(entry.log10_p for entry in category)
    return "rejected" if log10_p < result.rejection_log10_p else "point"


def _create_client_chart(result: AuditResult, clients: list[_Category]) -> Element:
    clients = sorted((entries for entries in clients if entries[0].expected > 0), key=lambda c: c[0].expected)
    counts = [entries[0] for entries in clients]
    deviations = [100 * (count.observed / count.expected - 1) for count in counts]
    spreads = [(count.expected, 100 * math.sqrt(count.variance) / count.expected) for count in counts]
    limit = max(1, *map(abs, deviations), *(CONFIDENCE_BANDS["inner-band"] * spread for _, spread in spreads))
    limit = min(limit, _MAX_DEVIATION_PERCENT)
    x_axis = Axis.from_logarithmic_range("expected samples", counts[0].expected, counts[-1].expected)
    y_axis = Axis.from_range("observed minus expected, %", -limit, limit)
    chart = Chart("Observed against expected count of each clinic", x_axis, y_axis, width=1060)
    for css_class, factor in CONFIDENCE_BANDS.items():
        lower, upper = ([(x, sign * factor * spread) for x, spread in spreads] for sign in (-1, 1))
        chart.add_band(lower, upper, css_class)
    chart.add_line([(x_axis.ticks[0], 0), (x_axis.ticks[-1], 0)], "reference")
    for category, count, deviation in zip(clients, counts, deviations, strict=True):
        tooltip = f"{count.name}: {count.observed:,} observed, {count.expected:,.0f} expected"
        chart.add_point((count.expected, deviation), tooltip, _get_point_class(result, category))
    return chart.figure


def _create_count_table(result: AuditResult, header: str, title: str, categories: list[_Category]) -> Element:
    rows: list[list[Content | int]] = []
    for category in categories:
        count, ratios = category[0], {entry.span_steps: f"{entry.variance_ratio:.2f}" for entry in category}
        deviation = math.sqrt(count.variance)
        bar = create_deviation_bar(
            (count.observed - count.expected) / max(deviation, 1e-3), _get_point_class(result, category)
        )
        expected = f"{count.expected:,.0f} ± {CONFIDENCE_BANDS['inner-band'] * deviation:,.0f}"
        rows.append(
            [count.name, count.observed, expected, bar, *(ratios.get(span, "") for span in SPAN_STEPS)]
        )
    spans = [f"Variance ratio: {SPAN_STEPS[0]} step", *(f"{span} steps" for span in SPAN_STEPS[1:])]
    table = create_table([header, "Observed", "Expected (95%)", "Deviation", *spans], rows)
    return create_details(title, table)
