"""`gpsl tune`."""

import contextlib
import json
import threading
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli import plan
from gpsl.cli.common import JsonOption, OverridesOption, print_json, print_lines

if TYPE_CHECKING:
    from gpsl.planning.search import Verdict
    from gpsl.planning.tune import TuneCost
    from gpsl.planning.workers import WorkerPool
    from gpsl.schedule.windows import RunLength

PROGRESS_INTERVAL_S = 10.0
MAX_PROGRESS_INTERVAL_S = 300.0


def run_tune(
    path: plan.SettingsArgument,
    clients: plan.ClientsOption = None,
    population: plan.PopulationOption = None,
    overrides: OverridesOption = None,
    data_dir: plan.DataDirectoryOption = None,
    device: plan.DeviceOption = "cpu",
    leader_mbit_s: plan.LeaderBandwidthOption = plan.DEFAULT_LEADER_MBIT_S,
    step_ms: plan.StepTimeOption = None,
    seeds: Annotated[int, typer.Option(min=2, help="How many seeds confirm a schedule.")] = 4,
    tolerance: Annotated[float, typer.Option(min=0, help="The accepted deficit of each metric.")] = 0.005,
    metrics: Annotated[
        list[str] | None,
        typer.Option(
            "--metric", help="NAME, NAME:min or NAME:max; repeatable. Default: accuracy, AUROC or the loss."
        ),
    ] = None,
    jobs: Annotated[int | None, typer.Option(min=1, help="Parallel rehearsals. Default: by cores.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Compare faster schedules with exact training, and print the fastest that passes."""
    from gpsl.planning.costs import CostRequest
    from gpsl.planning.search import parse_metric_goal
    from gpsl.planning.tune import has_delays, measure_tune_cost, tune_schedule
    from gpsl.planning.workers import WorkerPool
    from gpsl.processes import count_usable_cores

    goals = list(map(parse_metric_goal, metrics or []))
    workload, _, directories = plan.load_inputs(path, clients, population, overrides, data_dir)
    request = CostRequest(workload, directories, device, leader_mbit_s, step_ms and step_ms / 1000)
    thread_count = workload.training.trainer_threads or 1
    job_count = jobs or (max(1, count_usable_cores() // thread_count) if device == "cpu" else 1)
    with WorkerPool() as pool:
        cost = pool.submit_call(measure_tune_cost, request).result()
    if has_delays(workload):
        print_lines(*_describe_cost(cost, workload.length, seeds, job_count), to_stderr=True)
    else:
        print_lines(
            "No rehearsal is needed: the workload has no [network] delays and no [[stalls]].", to_stderr=True
        )
    verdicts = []
    with WorkerPool(job_count) as pool, _show_progress(pool):
        for verdict in tune_schedule(pool, request, cost.measurement, seeds, goals, tolerance):
            print_lines(_format_verdict(verdict), to_stderr=True)
            verdicts.append(verdict)
    if as_json:
        print_json({"training": verdicts[-1].settings, "verdicts": verdicts})
    else:
        lines = [f"{key} = {json.dumps(value)}" for key, value in verdicts[-1].settings.items()]
        print_lines("[training]", *lines)


def _describe_cost(cost: "TuneCost", length: "RunLength", seed_count: int, job_count: int) -> Iterator[str]:
    from gpsl.cli.plan_report import format_duration

    min_count = 2 * (1 + seed_count)  # Exact training and one schedule, which is screened and then confirmed.
    min_s = max(2, min_count / job_count) * cost.local_run_s
    yield (
        f"A rehearsal of {length.total_steps:,} steps takes about {format_duration(cost.local_run_s)}. "
        f"With {job_count} at a time, the first {min_count} take about {format_duration(min_s)}, and each "
        f"schedule that fails adds 1 or {1 + seed_count}."
    )
    if cost.sample_count < length.pool_size:
        yield (
            f"warning: the rehearsal data has {cost.sample_count:,} samples, not {length.pool_size:,}, so a "
            f"rehearsal uses each {length.total_steps * length.batch_size / cost.sample_count:,.1f} times; a "
            "model that memorizes them can pass with a schedule that loses accuracy in the real run"
        )


@contextlib.contextmanager
def _show_progress(pool: "WorkerPool") -> Iterator[None]:
    from gpsl.cli.plan_report import format_duration

    def print_progress() -> None:
        started_at, elapsed_s = time.monotonic(), 0.0
        while not finished.wait(min(PROGRESS_INTERVAL_S + elapsed_s / 10, MAX_PROGRESS_INTERVAL_S)):
            elapsed_s = time.monotonic() - started_at
            count, completed = len(pool.progress), sum(pool.progress)
            line = f"{completed:.1f} of {count} queued rehearsals done in {format_duration(elapsed_s)}"
            if completed:
                line += f"; the rest takes about {format_duration(elapsed_s * (count / completed - 1))}"
            print_lines(line, to_stderr=True)

    finished = threading.Event()
    threading.Thread(target=print_progress).start()
    try:
        yield
    finally:
        finished.set()


def _format_verdict(verdict: "Verdict") -> str:
    from gpsl.cli.plan_report import format_duration

    settings = verdict.settings
    schedule = (
        "{window_steps} x {pipeline_depth}".format_map(settings)
        if "window_steps" in settings
        else "automatic"
    )
    if "window_ramp_steps" in settings:
        schedule += ", ramp {window_ramp_steps}".format_map(settings)
    if "trial" in settings:
        schedule += ", without a trial"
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
