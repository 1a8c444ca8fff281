"""`gpsl tune`."""

import json
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import JsonOption, OverridesOption, print_json, print_lines
from gpsl.cli.plan import (
    DEFAULT_LEADER_MBIT_S,
    DataDirectoryOption,
    DeviceOption,
    LeaderBandwidthOption,
    format_duration,
)

if TYPE_CHECKING:
    from gpsl.tuning.search import Verdict


def run_tune(
    path: Annotated[Path, typer.Argument(metavar="WORKLOAD.toml")],
    overrides: OverridesOption = None,
    data_dir: DataDirectoryOption = None,
    device: DeviceOption = "cpu",
    leader_mbit_s: LeaderBandwidthOption = DEFAULT_LEADER_MBIT_S,
    seeds: Annotated[int, typer.Option(min=2, help="How many seeds confirm a schedule.")] = 4,
    tolerance: Annotated[float, typer.Option(min=0, help="The accepted deficit of each metric.")] = 0.005,
    metrics: Annotated[
        list[str] | None, typer.Option("--metric", help="Repeatable. Default: accuracy, AUROC or the loss.")
    ] = None,
    jobs: Annotated[int | None, typer.Option(min=1, help="Parallel rehearsals. Default: by cores.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Compare faster schedules with exact training, and print the fastest that passes."""
    from gpsl.processes import count_usable_cores
    from gpsl.simulation.workload_files import list_data_directories, load_workload
    from gpsl.tuning.costs import CostRequest
    from gpsl.tuning.tune import tune_schedule

    directories = list_data_directories(data_dir) if data_dir else None
    workload = load_workload(path, overrides or [], directories)
    request = CostRequest(workload, list(map(str, directories or [])), device, leader_mbit_s, None)
    job_count = jobs or (
        max(1, count_usable_cores() // workload.training.trainer_threads) if device == "cpu" else 1
    )
    print_lines(f"Rehearsing {job_count} runs at a time, the fastest schedules first.", to_stderr=True)
    verdicts = []
    for verdict in tune_schedule(request, seeds, metrics or [], tolerance, job_count):
        print_lines(_format_verdict(verdict), to_stderr=True)
        verdicts.append(verdict)
    if as_json:
        print_json({"training": verdicts[-1].settings, "verdicts": verdicts})
    else:
        lines = [f"{key} = {json.dumps(value)}" for key, value in verdicts[-1].settings.items()]
        print_lines(
            "[training]", *lines or ["# No window_steps and no pipeline_depth: the automatic schedule."]
        )


def _format_verdict(verdict: "Verdict") -> str:
    settings = verdict.settings
    schedule = "{window_steps} x {pipeline_depth}".format_map(settings) if settings else "automatic"
    if "client_update" in settings:
        schedule += ", natural, fraction {client_training_fraction}".format_map(settings)
    if verdict.error or not verdict.metric:
        detail = verdict.error or "exact training"
    else:
        spread = (
            f"+- {verdict.standard_error:.4f}, {verdict.seed_count} seeds"
            if verdict.seed_count > 1
            else "1 seed"
        )
        detail = f"{verdict.metric} deficit {verdict.deficit:.4f} ({spread})"
    outcome = "passed" if verdict.has_passed else "failed"
    return f"{format_duration(verdict.train_s):>10}  {schedule:<36}  {outcome}: {detail}"
