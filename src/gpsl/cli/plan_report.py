"""The tables that `gpsl plan` prints."""

import json
import math
import textwrap
from pathlib import Path

from rich.filesize import decimal as format_bytes

from gpsl.cli.common import format_table
from gpsl.planning.exposure import Exposure
from gpsl.planning.link_upgrades import UPGRADE_FACTOR
from gpsl.planning.plan import Plan
from gpsl.planning.privacy_statement import format_share
from gpsl.planning.reconstruction import MIN_CONCLUSIVE_SHARE
from gpsl.simulation.workload import Workload

PARAGRAPH_WIDTH = 100

Table = list[list[str]]


def format_duration(seconds: float) -> str:
    for unit, unit_s in (("days", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= (10 if unit == "min" else 2) * unit_s:
            return f"{seconds / unit_s:,.1f} {unit}"
    return f"{seconds:.1f} s"


def format_forecast(plan: Plan, workload: Workload) -> list[str]:
    bounds = [[name, format_duration(seconds)] for name, seconds in plan.lower_bounds_s.items()]
    tables = (
        [["If only this cost time", "Run"], *bounds],
        *([_build_upgrade_table(plan)] if plan.link_upgrades else []),
        _build_traffic_table(plan),
    )
    summary = format_table(_build_summary(plan, workload))
    return _join_blocks([summary, _format_recipes(plan), *map(format_table, tables)])


def format_privacy(plan: Plan, picture_path: Path | None = None) -> list[str]:
    tables = (
        _build_cut_table(plan),
        *([_build_exposure_table(plan.exposure)] if plan.exposure else []),
    )
    paragraphs = [f"Privacy: {plan.privacy_statement[0]}", *plan.privacy_statement[1:]]
    blocks = [*map(format_table, tables), *(textwrap.wrap(text, PARAGRAPH_WIDTH) for text in paragraphs)]
    if picture_path:
        caption = "It shows a client's original images above their reconstructions. Protect it like its data."
        blocks.append([f"Picture: {picture_path}", caption])
    return _join_blocks(blocks)


def _join_blocks(blocks: list[list[str]]) -> list[str]:
    return [line for block in blocks for line in ("", *block)][1:]


def _build_summary(plan: Plan, workload: Workload) -> Table:
    costs, network = plan.costs, workload.network
    hours = " of the training hours" if workload.cluster.training_hours else ""
    duration = format_duration(plan.train_s) + hours
    rows = [["Run:", f"{plan.total_steps:,} steps in {duration} on separate machines"]]
    if plan.simulation_s is not None:
        rows.append(["gpsl simulate:", f"{format_duration(plan.simulation_s)} on this machine"])
    if plan.drop_guard_s:
        cause = f"absent clients exceed max_drop_fraction = {workload.cluster.max_drop_fraction}"
        text = f"{cause} for {format_duration(plan.drop_guard_s)}; training waits for them"
        rows.append(["Drop guard:", text])
    rows += [["Epoch:", format_duration(plan.epoch_s)], ["Schedule:", plan.schedule]]
    if best := plan.best_case:
        text = f"{format_duration(best.train_s)}, if the trial passes: {best.schedule}"
        rows.append(["Best case:", text])
        if best.simulation_s is not None:
            rows.append(["", f"{format_duration(best.simulation_s)} in gpsl simulate"])
    if automatic := plan.automatic:
        rows.append(["Automatic schedule:", f"{format_duration(automatic.train_s)}: {automatic.schedule}"])
        if best := plan.automatic_best_case:
            rows.append(["", f"{format_duration(best.train_s)}, if the trial passes"])
        rows.append(["", "training.automatic_schedule = true can cost accuracy; check it with gpsl tune"])
    round_trips_ms = (
        network.round_trip_ms if isinstance(network.round_trip_ms, list) else [network.round_trip_ms]
    )
    uplinks = _format_range([client.uplink_mbit_s or math.inf for client in plan.clients])
    stalls = [
        f"{100 * stall.fraction:g}% of the time (median {stall.median_ms / 1000:g} s)"
        for stall in workload.stalls
    ]
    window_ms = 1000 * (costs.window_s + costs.stale_update_s + costs.snapshot_s)
    is_limited_by_loads = next(iter(plan.lower_bounds_s)) == "one client's computation" and (
        2 * costs.client_load_s > costs.client_forward_s + costs.client_backward_s
    )
    load_advice = (
        f"{costs.client_load_s * 1000:,.1f} ms of that, on one core; for an ImageDataset, use "
        "reduced_decoding=True and `gpsl client --pixel-cache-dir`"
    )
    exact_note = " (this schedule is exact)" if plan.has_exact_schedule else ""
    return [
        *rows,
        ["Exact training:", format_duration(plan.exact_train_s) + exact_note],
        ["Bottleneck:", next(iter(plan.lower_bounds_s))],
        ["Links:", f"{uplinks} Mbit/s up, round trips of {_format_range(round_trips_ms)} ms"],
        ["Stalls and outages:", ", ".join(stalls) or "none"],
        ["Trainer:", f"{costs.step_s * 1000:,.2f} ms a step, and {window_ms:,.1f} ms a window"],
        ["Client:", f"{(costs.client_forward_s + costs.client_backward_s) * 1000:,.3f} ms a sample"],
        *([["Loading:", load_advice]] if is_limited_by_loads else []),
        ["Leader's memory:", f"{format_bytes(plan.in_flight_bytes)} in flight, beside its processes"],
    ]


def _format_recipes(plan: Plan) -> list[str]:
    rows = [
        [
            recipe.name,
            format_duration(recipe.train_s),
            format_bytes(recipe.upload_bytes),
            format_bytes(recipe.download_bytes),
            format_bytes(recipe.settings.get("max_prefetch_bytes", 0)),
            f"{recipe.dropped_samples:,}",
            ", ".join(f"{key} = {json.dumps(value)}" for key, value in recipe.settings.items()) or "defaults",
        ]
        for recipe in plan.recipes
    ]
    note = (
        "With a store of any size, the trainer, the links and the clients' absences bound the frozen run at "
        f"{format_duration(plan.prefetch_bound_s)}. Stored rows can be inverted to inputs."
    )
    if len(plan.recipes) > 1:
        note += (
            " Stale windows can cost accuracy, and freezing changes the model: the X-ray example loses 0.5 "
            "points of AUROC at its own cut, and 3.4 at layer2. gpsl never freezes a Task; call "
            "requires_grad_(False) in build_client_model."
        )
    header = ["Recipe", "Run", "Upload", "Download", "Disk", "Dropped samples", "Settings in [training]"]
    return [*format_table([header, *rows]), *textwrap.wrap(note, PARAGRAPH_WIDTH)]


def _format_range(values: list[float]) -> str:
    texts = ("unlimited" if math.isinf(v) else f"{round(v, 2):,g}" for v in (min(values), max(values)))
    return " to ".join(dict.fromkeys(texts))


def _build_upgrade_table(plan: Plan) -> Table:
    result = f"Run with {UPGRADE_FACTOR} x the bandwidth here and above"
    rows = [["Busiest links", "Samples", "Mbit/s up", "Down", "Busy for", result]]
    for upgrade in plan.link_upgrades:
        cells = ["all others", "", "", "", ""]
        if client := upgrade.client:
            rates = [
                _format_range([rate or math.inf]) for rate in (client.uplink_mbit_s, client.downlink_mbit_s)
            ]
            cells = [client.name, f"{client.sample_count:,}", *rates, format_duration(client.transfer_s)]
        saving = max(0.0, 1 - upgrade.train_s / plan.train_s)
        rows.append([*cells, f"{format_duration(upgrade.train_s)} (saves {saving:.0%})"])
    return rows


def _build_traffic_table(plan: Plan) -> Table:
    clients = sorted(plan.clients, key=lambda client: client.sample_count)
    groups = {
        "smallest": clients[:1],
        "median": [clients[len(clients) // 2]],
        "largest": clients[-1:],
        "all": clients,
    }
    return [["Client", "Samples", "Upload", "Download"]] + [
        [
            name,
            f"{sum(client.sample_count for client in group):,}",
            format_bytes(sum(client.upload_bytes for client in group)),
            format_bytes(sum(client.download_bytes for client in group)),
        ]
        for name, group in groups.items()
    ]


def _build_exposure_table(exposure: Exposure) -> Table:
    epochs = exposure.determining_epochs
    return [
        ["The leader gets, in this run", "Equations for each input value"],
        ["from activations", f"{exposure.activation_equations:.3g}"],
        ["from gradient sums", f"{exposure.gradient_equations:.3g}"],
        ["for validation samples, from evaluations", f"{exposure.validation_equations:.3g}"],
        ["1 in all can determine every input", f"reached in epoch {epochs:,}" if epochs else "not reached"],
        ["far fewer can suffice for a close copy", "from the first step"],
    ]


def _format_recoverable_range(lower_bound: float | None) -> str:
    if lower_bound is None:
        return "up to 100% (not tested)"
    if lower_bound < MIN_CONCLUSIVE_SHARE:
        return f"up to 100% (inconclusive test: {format_share(lower_bound)})"
    return " to ".join(dict.fromkeys((format_share(lower_bound), "100%")))


def _build_cut_table(plan: Plan) -> Table:
    return [["Cut after", "Activations", "Values", "Client weights", "Input recoverable"]] + [
        [
            cut.name + (" (current)" if cut.is_current else ""),
            " x ".join(map(str, cut.activation_shape)),
            f"{math.prod(cut.activation_shape):,}",
            format_bytes(cut.weight_bytes),
            _format_recoverable_range(cut.recoverable_at_least),
        ]
        for cut in plan.cuts
    ]
