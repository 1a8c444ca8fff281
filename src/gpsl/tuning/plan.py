"""`gpsl plan`: a run's expected time, traffic and memory, from a few measured steps of its Task."""

from pathlib import Path

import msgspec
import numpy as np
import torch

from gpsl.model.loading import build_client_model, build_server_model, convert_task_errors
from gpsl.schedule.forecast import forecast_windows
from gpsl.schedule.limits import choose_pipeline_settings
from gpsl.schedule.memory import estimate_in_flight_bytes
from gpsl.schedule.windows import WindowPlan
from gpsl.settings import PipelineSettings
from gpsl.simulation.cluster import LaunchOptions
from gpsl.simulation.population import build_population
from gpsl.tuning.costs import CostRequest, measure_costs, open_dataset
from gpsl.tuning.cuts import Cut, list_cuts
from gpsl.tuning.pilot import measure_machine
from gpsl.tuning.timing import Costs, SharedMachine, estimate_timing

RECONSTRUCTION_SAMPLE_COUNT = 16
MAX_PILOT_WINDOW_BYTES = 2**31
MAX_PILOT_WINDOW_S = 4.0
WAITING = "round trips and stalls"


class PlanRequest(CostRequest, frozen=True):
    reconstruction_iterations: int
    runs_pilot: bool


class ClientTraffic(msgspec.Struct, frozen=True):
    sample_count: int
    upload_bytes: int
    download_bytes: int


class Plan(msgspec.Struct, frozen=True):
    """Times and traffic are for the whole run, except `epoch_s`."""

    total_steps: int
    schedule: str
    train_s: float
    epoch_s: float
    exact_train_s: float
    """At 1 x 1, which is the slowest that an automatic schedule can be."""
    simulation_s: float | None
    """For `gpsl simulate` on this machine, whose cores all processes share. None without a pilot run."""
    machine: SharedMachine | None
    lower_bounds_s: dict[str, float]
    """The run's time if nothing else cost any, in descending order. The first is the bottleneck."""
    in_flight_bytes: int
    costs: Costs
    clients: list[ClientTraffic]
    cuts: list[Cut]


def describe_schedule(pipeline: PipelineSettings, windows: list[WindowPlan]) -> str:
    text = f"{pipeline.window_steps} x {pipeline.pipeline_depth}"
    if pipeline.is_automatic:
        text = f"automatic, if its measurements allow growth to {text}"
    forward_only_steps = sum(window.step_count for window in windows if not window.trains_client)
    return f"{text}; {forward_only_steps:,} steps without a backward phase" if forward_only_steps else text


def _run_pilot(request: PlanRequest, windows: list[WindowPlan], costs: Costs) -> SharedMachine:
    step_bytes = request.workload.training.batch_size * costs.activation_bytes
    limit = min(
        MAX_PILOT_WINDOW_BYTES / step_bytes, MAX_PILOT_WINDOW_S / (costs.step_s or MAX_PILOT_WINDOW_S)
    )
    window_steps = min(max(window.step_count for window in windows), max(2, int(limit)))
    options = LaunchOptions(list(map(Path, request.data_directories)) or None, request.device)
    return measure_machine(request.workload, options, window_steps, costs)


def build_plan(request: PlanRequest) -> Plan:
    workload, training = request.workload, request.workload.training
    sample_counts = build_population(workload.population, training.seed).sample_counts
    engine, loader = open_dataset(request)
    measurement = measure_costs(request, engine, loader)
    costs, sizes, total_steps = measurement.costs, measurement.sizes, workload.length.total_steps
    pipeline = choose_pipeline_settings(training, total_steps, sample_counts, sizes)
    windows = forecast_windows(
        workload.length, pipeline, is_best_case=True, trains_client=costs.weight_gradient_bytes > 0
    )
    timing = estimate_timing(workload, windows, costs)
    bounds_s = timing.busy_s | {WAITING: estimate_timing(workload, windows, Costs()).train_s}
    machine = _run_pilot(request, windows, costs) if request.runs_pilot else None

    cpu = torch.device("cpu")
    rows = np.linspace(0, loader.row_count - 1, min(loader.row_count, RECONSTRUCTION_SAMPLE_COUNT), dtype=int)
    with convert_task_errors("reconstructing an input"):
        cuts = list_cuts(
            build_client_model(engine.task, training.seed, cpu),
            build_server_model(engine.task, training.seed, cpu),
            loader.load_rows(rows, "probe")[0],
            request.reconstruction_iterations,
        )
    return Plan(
        total_steps,
        describe_schedule(pipeline, windows),
        timing.train_s,
        timing.train_s * workload.population.pool_size / (total_steps * training.batch_size),
        estimate_timing(workload, [WindowPlan(1, 0)] * total_steps, costs).train_s,
        estimate_timing(workload, windows, costs, machine).train_s if machine else None,
        machine,
        dict(sorted(bounds_s.items(), key=lambda item: -item[1])),
        max(
            estimate_in_flight_bytes(
                step_count,
                delay_windows + 1,
                training.batch_size,
                sample_counts,
                sizes if trains_client else msgspec.structs.replace(sizes, client_gradient_bytes=0),
            )
            for step_count, delay_windows, trains_client in {window[:3] for window in windows}
        ),
        costs,
        [
            ClientTraffic(*map(int, values))
            for values in zip(sample_counts, timing.upload_bytes, timing.download_bytes, strict=True)
        ],
        cuts,
    )
