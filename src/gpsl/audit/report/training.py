"""The report's sections on training: loss, step rate, failovers, schedule and validation."""

import math
from typing import NamedTuple
from xml.etree.ElementTree import Element

import numpy as np

from gpsl.audit.replay.history import History
from gpsl.audit.report.charts import Axis, Chart
from gpsl.audit.report.markup import Content, create_details, create_element, create_note, create_table
from gpsl.deciles import DECILE_COUNT

_LOSS_POINTS = 300
_RATE_INTERVALS = 80
_MIN_COMMITS_PER_INTERVAL = 4
_HISTORY_COLUMNS = 12
_PREFERRED_METRICS = ("accuracy", "auroc_mean")


class Failover(NamedTuple):
    step: int
    time: float
    """The time of the last commit before the leader change."""
    gap_s: float


def find_failovers(history: History) -> list[Failover]:
    terms, times = map(history.commits.read_field, ("term", "time"))
    return [
        Failover(int(history.window_steps[window + 1]), times[window], times[window + 1] - times[window])
        for window in np.flatnonzero(terms[1:] != terms[:-1])
    ]


def create_progress_section(history: History) -> list[Element]:
    if not history.commits:
        return [create_note("No step has committed.")]
    start_time = history.commits[:1]["requested_at"][0]
    loss_chart, rate_chart = _create_loss_chart(history), _create_rate_chart(history, start_time)
    for step, time, gap_s in (failovers := find_failovers(history)):
        tooltip = f"Failover after step {step:,}: {gap_s:.2f} s"
        loss_chart.add_marker(step, tooltip)
        rate_chart.add_marker(time - start_time, tooltip)
    text = "The leader did not change."
    if failovers:
        longest_gap = max(failover.gap_s for failover in failovers)
        text = (
            f"Dashed lines mark failovers. The longest gap between commits at a failover was "
            f"{longest_gap:.2f} s, by the leaders' clocks."
        )
    for step, command in history.continuations:
        text += (
            f" After step {step:,}, an operator continued the run with epochs = {command.epochs} and "
            f"{command.learning_rate_factor:g} times the Task's learning rates."
        )
    charts = [loss_chart, rate_chart, *(_create_value_chart(history, name) for name in history.logged_values)]
    rows = ([chart.figure for chart in charts[index : index + 2]] for index in range(0, len(charts), 2))
    return [*(create_element("div", *figures, class_="columns") for figures in rows), create_note(text)]


def create_schedule_section(history: History) -> list[Element]:
    if (replay := history.schedule) is None:
        return [create_note("The run is not initialized.")]
    rows = [
        (step, new.window_steps, new.pipeline_depth, "train" if new.trains_client else "fixed", new.reason)
        for step, new in replay.changes
    ]
    headers = ["Planned after step", "Window steps", "Depth", "Client layers", "Reason"]
    text = (
        f"The client layers trained in {replay.client_training_fraction:.1%} of the steps, "
        f"with a staleness of up to {replay.max_staleness_steps:,} steps."
    )
    return [create_note(text), create_details("Schedules", create_table(headers, rows, (3, 4)))]


def create_history_section(history: History) -> list[Element]:
    evaluations = [evaluation for evaluation in history.evaluations if evaluation.metrics]
    names = list({name: None for evaluation in evaluations for name in evaluation.metrics})
    if not names:
        return [create_note("The ledger holds no validation metrics.")]
    metric, steps = _choose_metric(names), [evaluation.step for evaluation in evaluations]
    pooled_rows: list[list[Content | int]] = [
        [e.step, e.sample_count, *(_format_metric(e.metrics, name) for name in names)] for e in evaluations
    ]
    recent = [{entry.client: entry.metrics for entry in e.clients} for e in evaluations[-_HISTORY_COLUMNS:]]
    client_rows = [
        [name, *(_format_metric(results.get(client, {}), metric) for results in recent)]
        for client, name in enumerate(history.client_names)
        if any(client in results for results in recent)
    ]
    client_headers = ["Clinic", *(f"Step {step:,}" for step in steps[-_HISTORY_COLUMNS:])]
    charts = []
    for name in dict.fromkeys(["loss", metric]):
        points = [
            (e.step, e.metrics[name]) for e in evaluations if math.isfinite(e.metrics.get(name, math.nan))
        ]
        if values := [value for _, value in points]:
            axes = Axis.from_range("step", 0, steps[-1]), Axis.from_range(name, min(values), max(values))
            charts.append(chart := Chart(f"Pooled {name}", *axes))
            chart.add_line(points)
            for step, value in points:
                chart.add_point((step, value), f"Step {step:,}: {value:.4g}")
    return [
        create_element("div", *(chart.figure for chart in charts), class_="columns"),
        create_details("Pooled metrics", create_table(["Step", "Samples", *names], pooled_rows)),
        create_details(f"Each clinic's {metric}", create_table(client_headers, client_rows)),
    ]


def create_evaluation_section(history: History) -> list[Element]:
    evaluations = [evaluation for evaluation in history.evaluations if not evaluation.error]
    if not evaluations:
        reason = f" The last attempt failed: {history.evaluations[-1].error}" if history.evaluations else ""
        return [create_note(f"The ledger holds no evaluation.{reason}")]
    evaluation = evaluations[-1]
    pooled = ", ".join(f"{name} {value:.4g}" for name, value in evaluation.metrics.items())
    text = f"After step {evaluation.step:,}, pooled over {evaluation.sample_count:,} samples: {pooled}."
    if evaluation.missing_clients:
        text += f" Clinics that had departed or did not answer: {len(evaluation.missing_clients):,}."
    if evaluation.unreadable_samples:
        text += f" Unreadable validation samples, left out: {sum(evaluation.unreadable_samples.values()):,}."
    if counts := evaluation.skipped_samples:
        text += (
            f" Validation samples that may have been trained on, skipped: {sum(counts.values()):,}"
            f" at {len(counts):,} clinics."
        )
    metric = _choose_metric([name for entry in evaluation.clients for name in entry.metrics])
    entries = [
        entry
        for entry in evaluation.clients
        if math.isfinite(entry.metrics.get(metric, math.nan)) and history.client_sizes[entry.client]
    ]
    if not entries:
        return [create_note(text)]
    clients = [entry.client for entry in entries]
    sizes, values = history.client_sizes[clients], np.array([entry.metrics[metric] for entry in entries])
    chart = Chart(
        f"Each clinic's {metric}, and the decile means",
        Axis.from_logarithmic_range("training samples", sizes.min(), sizes.max()),
        Axis.from_range(metric, values.min(), values.max()),
    )
    for client, size, value in zip(clients, sizes, values, strict=True):
        chart.add_point((size, value), f"{history.client_names[client]}: {value:.4g}")
    masks = [history.client_deciles[clients] == decile for decile in range(DECILE_COUNT)]
    deciles = [(decile, mask) for decile, mask in enumerate(masks, 1) if mask.any()]
    chart.add_line([(np.median(sizes[mask]), values[mask].mean()) for _, mask in deciles], "trend")
    table = create_table(
        ["Size decile", "Clinics", "Training samples", f"Mean {metric}"],
        [
            (
                decile,
                int(mask.sum()),
                f"{sizes[mask].min():,} to {sizes[mask].max():,}",
                f"{values[mask].mean():.3f}",
            )
            for decile, mask in deciles
        ],
    )
    return [create_note(text), create_element("div", chart.figure, table, class_="columns")]


def _choose_metric(names: list[str]) -> str:
    return next((name for name in (*_PREFERRED_METRICS, *names) if name in names), "")


def _format_metric(metrics: dict[str, float], name: str) -> str:
    return f"{metrics[name]:.4g}" if name in metrics else ""


def _create_loss_chart(history: History) -> Chart:
    steps = history.window_steps
    loss_sums = np.append(0, np.cumsum(history.commits.read_field("mean_loss") * np.diff(steps)))
    bounds = np.unique(np.linspace(0, len(steps) - 1, _LOSS_POINTS + 1).astype(int))
    losses = np.diff(loss_sums[bounds]) / np.diff(steps[bounds])
    points = [point for point in zip(steps[bounds[1:]], losses, strict=True) if math.isfinite(point[1])]
    values = [0.0] + [loss for _, loss in points]
    chart = Chart(
        "Training loss",
        Axis.from_range("step", 0, steps[-1]),
        Axis.from_range("loss", min(values), max(values)),
    )
    chart.add_line(points)
    return chart


def _create_value_chart(history: History, name: str) -> Chart:
    """Each point is the mean of consecutive commits."""
    values, steps = map(history.logged_values[name].read_field, ("value", "completed_steps"))
    groups = np.array_split(np.arange(len(values)), min(len(values), _LOSS_POINTS))
    points = [(steps[x[-1]], mean) for x in groups if math.isfinite(mean := sum(values[x].tolist()) / len(x))]
    means = [0.0] + [mean for _, mean in points]
    chart = Chart(
        name, Axis.from_range("step", 0, history.step_count), Axis.from_range("", min(means), max(means))
    )
    chart.add_line(points)
    return chart


def _create_rate_chart(history: History, start_time: float) -> Chart:
    """A new leader's clock may be behind, so times are made non-decreasing."""
    times = np.maximum.accumulate(np.append(0, history.commits.read_field("time") - start_time))
    steps = history.window_steps
    interval_count = min(_RATE_INTERVALS, math.ceil(len(history.commits) / _MIN_COMMITS_PER_INTERVAL))
    edges = np.linspace(0, times[-1] or 1, interval_count + 1)
    rates = np.diff(np.interp(edges, times, steps)) / np.diff(edges)
    chart = Chart(
        "Step rate",
        Axis.from_range("seconds since the first request", 0, edges[-1]),
        Axis.from_range("steps per second", 0, rates.max()),
    )
    chart.add_line(zip(np.repeat(edges, 2)[1:-1], np.repeat(rates, 2), strict=True))
    return chart
