"""`gpsl plan`."""

import math
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import JsonOption, OverridesOption, format_table, print_json, print_lines

if TYPE_CHECKING:
    from gpsl.simulation.workload import Workload
    from gpsl.tuning.plan import Plan

POPULATION_TABLES = ("population", "network", "stalls")
SLOW_STEP_S = 0.1
DEFAULT_LEADER_MBIT_S = 10_000

DataDirectoryOption = Annotated[
    Path | None, typer.Option("--data-dir", help="Rehearsal data: one subdirectory for each client.")
]
DeviceOption = Annotated[str, typer.Option(help="The PyTorch device of both halves.")]
LeaderBandwidthOption = Annotated[
    float, typer.Option("--leader-mbit-s", min=0.001, help="The leader's bandwidth in each direction.")
]


def run_plan(
    path: Annotated[
        Path, typer.Argument(metavar="WORKLOAD.toml", help="With --population, or a cluster file.")
    ],
    population: Annotated[
        Path | None, typer.Option(metavar="FILE", help="A workload with the population, network and stalls.")
    ] = None,
    overrides: OverridesOption = None,
    data_dir: DataDirectoryOption = None,
    device: DeviceOption = "cpu",
    leader_mbit_s: LeaderBandwidthOption = DEFAULT_LEADER_MBIT_S,
    step_ms: Annotated[
        float | None, typer.Option(min=0, help="Replaces the measured server-side step.")
    ] = None,
    iterations: Annotated[int, typer.Option(min=0, help="Of each reconstruction. 0 skips them.")] = 100,
    pilot: Annotated[
        bool, typer.Option(help="Run a few windows of the workload, to predict `gpsl simulate` too.")
    ] = True,
    as_json: JsonOption = False,
) -> None:
    """Predict a run's time, bottleneck, traffic and memory, and what each cut reveals."""
    from gpsl.simulation.workload_files import list_data_directories, load_workload
    from gpsl.tuning.plan import PlanRequest, build_plan
    from gpsl.tuning.workers import WorkerPool

    directories = list_data_directories(data_dir) if data_dir else None
    if population:
        workload = _combine_files(path, population, overrides or [])
    else:
        workload = load_workload(path, overrides or [], directories)
    step_s = None if step_ms is None else step_ms / 1000
    paths = list(map(str, directories or []))
    runs_pilot = pilot and not population and step_s is None and sys.platform == "linux"
    request = PlanRequest(workload, paths, device, leader_mbit_s, step_s, iterations, runs_pilot)
    with WorkerPool() as pool:
        plan = pool.submit_call(build_plan, request).result()
    if as_json:
        print_json(plan)
        return
    print_lines(*_format_plan(plan))
    is_single_threaded = device == "cpu" and step_ms is None and workload.training.trainer_threads == 1
    if is_single_threaded and plan.costs.step_s > SLOW_STEP_S:
        print_lines(
            "", "note: the trainer has one thread; raise training.trainer_threads, or use --device cuda"
        )


def format_duration(seconds: float) -> str:
    for unit, unit_s in (("days", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= (10 if unit == "min" else 2) * unit_s:
            return f"{seconds / unit_s:,.1f} {unit}"
    return f"{seconds:.1f} s"


def _combine_files(settings_path: Path, population_path: Path, overrides: list[str]) -> "Workload":
    from msgspec.structs import replace

    from gpsl.deployment.cluster_file import load_cluster_file
    from gpsl.errors import ConfigurationError
    from gpsl.settings import RunSettings, load_toml
    from gpsl.simulation.workload import PartialWorkload, Workload

    own_overrides = [text for text in overrides if not text.strip().startswith(POPULATION_TABLES)]
    settings: RunSettings
    if "replicas" in load_toml(settings_path, dict):
        settings = load_cluster_file(settings_path, own_overrides)
    else:
        settings = load_toml(settings_path, PartialWorkload, own_overrides)
    workload = load_toml(population_path, Workload, [text for text in overrides if text not in own_overrides])
    try:
        return replace(
            workload, training=settings.training, cluster=settings.cluster, task=settings.task, faults=()
        )
    except ValueError as error:
        raise ConfigurationError(f"{population_path}: {error}") from error


def _format_plan(plan: "Plan") -> list[str]:
    from rich.filesize import decimal as format_bytes

    costs, clients = plan.costs, sorted(plan.clients, key=lambda client: client.sample_count)
    summary = [
        ["Run:", f"{plan.total_steps:,} steps in {format_duration(plan.train_s)} on separate machines"],
        ["Epoch:", format_duration(plan.epoch_s)],
        ["Schedule:", plan.schedule],
        ["Exact training:", format_duration(plan.exact_train_s)],
        ["Bottleneck:", next(iter(plan.lower_bounds_s))],
        ["Trainer:", f"{costs.step_s * 1000:,.2f} ms a step, and {costs.window_s * 1000:,.1f} ms a window"],
        ["Client:", f"{(costs.client_forward_s + costs.client_backward_s) * 1000:,.3f} ms a sample"],
        ["Leader's memory:", f"{format_bytes(plan.in_flight_bytes)} in flight, beside its processes"],
    ]
    if plan.simulation_s is not None:
        summary.insert(1, ["gpsl simulate:", f"{format_duration(plan.simulation_s)} on this machine"])
    bounds = [[name, format_duration(seconds)] for name, seconds in plan.lower_bounds_s.items()]
    groups = {
        "smallest": clients[:1],
        "median": [clients[len(clients) // 2]],
        "largest": clients[-1:],
        "all": clients,
    }
    traffic = [
        [
            name,
            f"{sum(client.sample_count for client in group):,}",
            format_bytes(sum(client.upload_bytes for client in group)),
            format_bytes(sum(client.download_bytes for client in group)),
        ]
        for name, group in groups.items()
    ]
    cuts = [
        [
            cut.name + (" (current)" if cut.is_current else ""),
            " x ".join(map(str, cut.activation_shape)),
            f"{math.prod(cut.activation_shape):,}",
            format_bytes(cut.weight_bytes),
            "-" if cut.recovered_variance is None else f"{cut.recovered_variance:.0%}",
        ]
        for cut in plan.cuts
    ]
    tables = (
        summary,
        [["If only this cost time", "Run"], *bounds],
        [["Client", "Samples", "Upload", "Download"], *traffic],
        [["Cut after", "Activations", "Values", "Client weights", "Input reconstructed"], *cuts],
    )
    return [line for table in tables for line in ("", *format_table(table))][1:]
