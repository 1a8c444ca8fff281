"""`gpsl plan`: a run's expected time, traffic and memory, from a few measured steps of its Task."""

import contextlib
import dataclasses
import functools
import math
import statistics
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
import torch
from msgspec.structs import replace

from gpsl.audit.parallel import map_jobs
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.client.passes.inputs import iterate_tensors
from gpsl.errors import ConfigurationError
from gpsl.model.loading import build_client_model, build_server_model, convert_task_errors, load_task
from gpsl.model.tensors import WeightsCodec
from gpsl.planning.calibration import measure_machine, measure_prefetch
from gpsl.planning.costs import CostRequest, Measurement, measure_costs, open_dataset
from gpsl.planning.cuts import Cut, list_cuts
from gpsl.planning.exposure import Exposure, count_equations
from gpsl.planning.input_kinds import MAX_COLOR_CHANNELS, is_channels_last
from gpsl.planning.link_upgrades import ClientLoad, LinkUpgrade, list_client_loads, list_link_upgrades
from gpsl.planning.picture import draw_comparison
from gpsl.planning.prefetch_timing import estimate_run
from gpsl.planning.privacy_statement import build_privacy_statement
from gpsl.planning.readable_rows import load_readable_rows, select_probe_rows
from gpsl.planning.recipes import Recipe, choose_store_bytes, replace_schedule, replace_store
from gpsl.planning.timing import Costs, SharedMachine
from gpsl.replica.trainer.optimizers.checks import compute_adam_rate
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.schedule.automatic.trial import Trial
from gpsl.schedule.forecast import forecast_windows
from gpsl.schedule.limits import choose_pipeline_settings
from gpsl.schedule.memory import TensorSizes, estimate_in_flight_bytes
from gpsl.schedule.windows import WindowPlan
from gpsl.settings import PipelineSettings
from gpsl.simulation.cluster import LaunchOptions
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload

BACKGROUND_THREADS = 4
"""The threads of the checks and of the reconstructions, if they run beside the forecast."""
PROBE_SAMPLE_COUNT = 16
RECONSTRUCTION_VALUES = 2**21
RECONSTRUCTION_SAMPLE_LIMITS = 48, 1024
VARIATION_PASS_COUNT = 8
CHANNEL_RANK_TOLERANCE = 1e-4
MAX_CALIBRATION_WINDOW_BYTES = 2**31
MAX_CALIBRATION_WINDOW_S = 4.0
WAITING = "round trips and stalls"


class PlanRequest(CostRequest, frozen=True):
    client_names: list[str]
    reconstruction_iterations: int
    calibrates: bool
    checks_task: bool = True
    """False skips the checks of a client and of the trainer, which `check_task` then runs."""


class Forecast(msgspec.Struct, frozen=True):
    schedule: str
    train_s: float
    simulation_s: float | None
    """For `gpsl simulate` on this machine, whose cores all processes share. None without a calibration."""


class Plan(Forecast, frozen=True):
    """For the schedule that the run reaches whatever it measures. All but `epoch_s` covers the whole run."""

    best_case: Forecast | None
    """For a trial that passes. None if the run has no trial."""
    automatic: Forecast | None
    automatic_best_case: Forecast | None
    """The same two with `training.automatic_schedule`. None unless the run has the default schedule."""
    total_steps: int
    epoch_s: float
    has_exact_schedule: bool
    """Client layers without trainable parameters are never stale, so each of their schedules is exact."""
    exact_train_s: float
    drop_guard_s: float
    """The part of `train_s` in which the absent clients exceed `max_drop_fraction`."""
    recipes: list[Recipe]
    prefetch_bound_s: float
    """The time of the frozen recipe with a store of any size."""
    machine: SharedMachine | None
    lower_bounds_s: dict[str, float]
    """The run's time if nothing else cost any, in descending order. The first is the bottleneck."""
    link_upgrades: list[LinkUpgrade]
    in_flight_bytes: int
    costs: Costs
    trainer_threads: int
    clients: list[ClientLoad]
    cuts: list[Cut]
    exposure: Exposure | None
    """None if the inputs have no tensor."""
    privacy_statement: list[str]
    picture: bytes | None
    """A PNG file of held-out images and their reconstructions at the current cut. None without images."""


class CutResults(msgspec.Struct, frozen=True):
    """These fields of a `Plan`."""

    cuts: list[Cut]
    privacy_statement: list[str]
    picture: bytes | None


class _Schedule(NamedTuple):
    description: str
    windows: list[WindowPlan]
    abandoned_window_count: int = 0


def build_plan(request: PlanRequest) -> Plan:
    workload, training, length = request.workload, request.workload.training, request.workload.length
    sample_counts = build_population(workload.population, training.seed).sample_counts
    started_at = time.monotonic()
    engine, loader = open_dataset(request, checks_task=request.checks_task)
    startup_s = time.monotonic() - started_at
    measurement = measure_costs(request, engine, loader, request.checks_task)
    measurement = replace(measurement, costs=dataclasses.replace(measurement.costs, startup_s=startup_s))
    costs, sizes = measurement.costs, measurement.sizes
    trains_client = sizes.client_gradient_bytes > 0
    own_schedule, best_schedule = _forecast_schedules(workload, engine, sizes)
    schedule, windows, _ = own_schedule
    best_windows = best_schedule.windows if best_schedule else windows
    machine = _calibrate_machine(request, best_windows, measurement) if request.calibrates else None

    exact_windows = [WindowPlan(1, 0)] * length.total_steps
    is_exact = not trains_client or all(
        window[:3] == exact_windows[0][:3] for window in windows + best_windows
    )
    automatic_workload, automatic, automatic_best = (
        replace_schedule(workload, automatic_schedule=True),
        None,
        None,
    )
    if trains_client and is_exact and not training.automatic_schedule:
        with contextlib.suppress(ConfigurationError):  # Another setting may exclude it.
            automatic, automatic_best = _forecast_schedules(automatic_workload, engine, sizes)
    schedules = {
        "own": own_schedule,
        "best": best_schedule,
        "automatic": automatic,
        "automatic best": automatic_best,
    }
    estimates = {
        (name, is_shared): functools.partial(
            estimate_run, workload, entry.windows, costs, machine if is_shared else None
        )
        for name, entry in schedules.items()
        if entry
        for is_shared in {False, bool(machine)}
    }
    estimates[WAITING, False] = functools.partial(
        estimate_run, workload, windows, Costs(stored_row_bytes=costs.stored_row_bytes)
    )
    if not is_exact:
        estimates["exact", False] = functools.partial(
            estimate_run, replace_schedule(workload), exact_windows, costs
        )
    timings = dict(
        zip(estimates, map_jobs(lambda key: estimates[key](), estimates, length.pool_size), strict=True)
    )

    def build_forecast(name: str) -> Forecast | None:
        if (entry := schedules[name]) is None:
            return None
        return Forecast(
            entry.description, timings[name, False].train_s, timings[name, True].train_s if machine else None
        )

    timing = timings["own", False]
    exact_timing = timings.get(("exact", False), timing)
    recipes = [Recipe.from_timing("exact", replace_schedule(workload), exact_timing)] if trains_client else []
    if not is_exact:
        recipes.append(Recipe.from_timing("stale windows", workload, timing))
    elif automatic:
        recipes.append(Recipe.from_timing("stale windows", automatic_workload, timings["automatic", False]))
    frozen_recipe, prefetch_bound_s = _build_frozen_recipe(workload, engine, measurement)
    bounds_s = timing.busy_s | {WAITING: timings[WAITING, False].train_s}
    clients = list_client_loads(workload, request.client_names, timing)
    frozen_sizes = replace(sizes, client_gradient_bytes=0)
    return Plan(
        schedule=schedule,
        train_s=timing.train_s,
        simulation_s=timings["own", True].train_s if machine else None,
        best_case=build_forecast("best"),
        automatic=build_forecast("automatic"),
        automatic_best_case=build_forecast("automatic best"),
        recipes=[*recipes, frozen_recipe],
        prefetch_bound_s=prefetch_bound_s,
        total_steps=length.total_steps,
        epoch_s=(timing.train_s - timing.startup_s)
        * length.pool_size
        / (length.total_steps * length.batch_size),
        has_exact_schedule=is_exact,
        exact_train_s=exact_timing.train_s,
        drop_guard_s=timing.drop_guard_s,
        machine=machine,
        lower_bounds_s=dict(sorted(bounds_s.items(), key=lambda item: -item[1])),
        link_upgrades=list_link_upgrades(workload, windows, costs, clients),
        in_flight_bytes=max(
            estimate_in_flight_bytes(step_count, delay_windows + 1, training.batch_size, sample_counts, sizes)
            if has_backward_phase
            else min(  # Uploaded rows fill the memory that the open windows leave.
                training.max_in_flight_bytes,
                estimate_in_flight_bytes(
                    step_count, delay_windows + 1, training.batch_size, sample_counts, frozen_sizes
                ),
            )
            for step_count, delay_windows, has_backward_phase in {plan[:3] for plan in windows + best_windows}
        ),
        costs=costs,
        trainer_threads=measurement.thread_count,
        clients=clients,
        exposure=_measure_exposure(request, own_schedule, loader, measurement),
        **msgspec.structs.asdict(_measure_cuts(loader, request.reconstruction_iterations)),
    )


def measure_cuts(request: PlanRequest) -> CutResults:
    """The slowest part of `build_plan`, for a process of its own that has `BACKGROUND_THREADS` cores."""
    return _measure_cuts(
        open_dataset(request, checks_task=request.checks_task)[1],
        request.reconstruction_iterations,
        BACKGROUND_THREADS,
    )


def _build_frozen_recipe(
    workload: Workload, engine: ClientEngine, measurement: Measurement
) -> tuple[Recipe, float]:
    """Return the recipe with the workload's store or else a recommended one, and its time with any store."""
    training, sizes = workload.training, measurement.sizes
    frozen = replace_schedule(workload) if sizes.client_gradient_bytes else workload
    sizes = replace(
        sizes,
        client_gradient_bytes=0,
        state_bytes=sizes.state_bytes - sizes.integrator_state_bytes,
        integrator_state_bytes=0,
    )
    windows = _forecast_schedules(frozen, engine, sizes)[0].windows

    def build_recipe(store_bytes: int) -> Recipe:
        stored = replace_store(frozen, store_bytes)
        return Recipe.from_timing(
            "frozen with prefetch", stored, estimate_run(stored, windows, measurement.costs)
        )

    run_bytes = workload.length.total_steps * training.batch_size * sizes.sample_bytes
    store_bytes, bound_s = choose_store_bytes(run_bytes, lambda byte_count: build_recipe(byte_count).train_s)
    return build_recipe(training.max_prefetch_bytes or store_bytes), bound_s


def _forecast_schedules(
    workload: Workload, engine: ClientEngine, sizes: TensorSizes
) -> tuple[_Schedule, _Schedule | None]:
    """Return the schedule that the run reaches whatever it measures, and that of a trial that can pass."""
    training, length = workload.training, workload.length
    sample_counts = build_population(workload.population, training.seed).sample_counts
    pipeline = choose_pipeline_settings(training, length.total_steps, sample_counts, sizes)
    frozen_steps: list[int] = []
    if pipeline.is_automatic and pipeline.is_integrated:
        frozen_steps, sizes = _run_client_scheduler(engine, pipeline, length.total_steps, sizes)
        pipeline = choose_pipeline_settings(training, length.total_steps, sample_counts, sizes)
    forecast = functools.partial(
        forecast_windows, length, trains_client=sizes.client_gradient_bytes > 0, frozen_steps=frozen_steps
    )
    windows = list(forecast(pipeline, is_best_case=True))
    schedule = _Schedule(_describe_schedule(pipeline, windows), windows)
    if not pipeline.trial:
        return schedule, None
    # It can fail for as long as it trains the client layers. If it cannot pass, it fails after one round.
    can_pass = max(frozen_steps) < Trial(length.total_steps).compute_staleness(0)
    trial_windows = [w for w in windows if w.trains_client and (can_pass or w.weights_version == 0)]
    successor = workload.derive_successor().training
    pipeline = choose_pipeline_settings(successor, length.total_steps, sample_counts, sizes)
    successor_windows = list(forecast(pipeline))
    description = f"a failed trial, then {_describe_schedule(pipeline, successor_windows)}"
    return _Schedule(
        description, trial_windows + successor_windows, len(trial_windows)
    ), schedule if can_pass else None


def _run_client_scheduler(
    engine: ClientEngine, pipeline: PipelineSettings, total_steps: int, sizes: TensorSizes
) -> tuple[list[int], TensorSizes]:
    """Return the steps before each parameter group's first rate above 0, and `sizes` with the peak rate."""
    with convert_task_errors("running the client-side scheduler"):
        model = SplitModel(load_task(engine.settings), engine.training.seed, engine.device)
        model.reset_optimizers(pipeline, total_steps)
        optimizer, peak_rate = model.client.optimizer, sizes.client_learning_rate
        if not (optimizer and model.client.has_plain_optimizer):
            return [], replace(sizes, has_plain_client_optimizer=False)
        counts = [0] * len(optimizer.param_groups)
        for step in range(total_steps):
            pairs = zip(counts, optimizer.param_groups, strict=False)
            counts = [count + (count == step and not group["lr"]) for count, group in pairs]
            peak_rate = max(peak_rate, compute_adam_rate(optimizer))
            model.client.advance_scheduler(1)
    return counts, replace(sizes, client_learning_rate=peak_rate)


def _describe_schedule(pipeline: PipelineSettings, windows: list[WindowPlan]) -> str:
    text = f"{pipeline.window_steps} x {pipeline.pipeline_depth}"
    if pipeline.is_automatic:
        step_count, delay_windows = max(window[:2] for window in windows if window.trains_client)
        text = f"automatic, up to {step_count} x {delay_windows + 1}"
        text += pipeline.limit_reason and f" ({pipeline.limit_reason})"
    forward_only_steps = sum(window.step_count for window in windows if not window.trains_client)
    return f"{text}; {forward_only_steps:,} steps without a backward phase" if forward_only_steps else text


def _calibrate_machine(
    request: PlanRequest, windows: list[WindowPlan], measurement: Measurement
) -> SharedMachine:
    costs = measurement.costs
    step_bytes = request.workload.training.batch_size * measurement.sizes.sample_bytes
    limit = min(
        MAX_CALIBRATION_WINDOW_BYTES / step_bytes,
        MAX_CALIBRATION_WINDOW_S / (costs.step_s or MAX_CALIBRATION_WINDOW_S),
    )
    window_steps = min(max(window.step_count for window in windows), max(2, int(limit)))
    measure = measure_machine if measurement.sizes.client_gradient_bytes else measure_prefetch
    options = LaunchOptions(list(map(Path, request.data_directories)) or None, request.device)
    return measure(request.workload, options, window_steps, costs)


def count_input_values(sample: torch.Tensor) -> int:
    """`sample` is a batch of one. A channel that is an affine function of the others does not count."""
    if sample.ndim < 4 or not sample.numel():
        return sample.numel()
    # Views, frames or slices may precede the colour channels.
    dimensions = [*range(1, sample.ndim - 2), *[-1] * (sample.shape[-1] <= MAX_COLOR_CHANNELS)]
    if sample.ndim == 4:
        dimensions = [-1 if is_channels_last(sample) else 1]
    return min(_count_independent_values(sample, dimension) for dimension in dimensions)


def _count_independent_values(sample: torch.Tensor, channel_dimension: int) -> int:
    channels = sample.movedim(channel_dimension, 0).flatten(1).double()
    if channels.shape[1] <= len(channels):  # The pixel count would limit the rank.
        return sample.numel()
    channels = torch.nn.functional.normalize(channels - channels.mean(1, keepdim=True))
    epsilon = torch.finfo(sample.dtype).eps if sample.is_floating_point() else 0.0
    rank = int(torch.linalg.matrix_rank(channels, rtol=max(CHANNEL_RANK_TOLERANCE, epsilon)))
    return max(rank, 1) * channels.shape[1]


def _measure_exposure(
    request: PlanRequest, schedule: _Schedule, loader: SampleLoader, measurement: Measurement
) -> Exposure | None:
    windows, parameter_count = schedule.windows, measurement.sizes.client_gradient_bytes // 4
    assert loader.layout
    rows = select_probe_rows(loader, PROBE_SAMPLE_COUNT)
    value_count = statistics.median_low(  # One blank or annotated image has another channel rank.
        sum(map(count_input_values, iterate_tensors(loader.load_rows(row, "probe")[0])))
        for row in rows.reshape(-1, 1)
    )
    sizes = value_count, math.prod(loader.layout.activation.shape)
    if not all(sizes):
        return None
    batch_size, pool_size, _ = request.workload.length
    final_rows = batch_size * sum(window.step_count for window in windows if not window.trains_client)
    with convert_task_errors("comparing the activations of two epochs"):
        is_varying = (final_rows > pool_size or not parameter_count) and _has_varying_activations(
            request, loader
        )
    return count_equations(
        windows,
        batch_size,
        pool_size,
        *sizes,
        parameter_count,
        is_varying,
        schedule.abandoned_window_count,
        request.workload.training.checkpoint_interval_steps if measurement.has_validation else None,
        has_moving_average=request.workload.training.ema_decay > 0,
    )


def _has_varying_activations(request: PlanRequest, loader: SampleLoader) -> bool:
    """Return whether the dataset, its next epoch or the client model changes a row at constant weights."""
    engine, rows = loader.engine, select_probe_rows(loader, PROBE_SAMPLE_COUNT)
    model = build_client_model(load_task(engine.settings), engine.training.seed, engine.device)
    weights = memoryview(WeightsCodec(model).encode_weights())

    def compute_activations(source: SampleLoader, index: int) -> bytes:
        _, batch = load_readable_rows(source, rows[rows < source.row_count], "variation", index)
        return bytes(engine.run_forward(weights, batch[0], (index, 0, 0))) if batch else b""

    expected = compute_activations(loader, 0)
    return any(
        compute_activations(loader, index) != expected for index in range(1, VARIATION_PASS_COUNT)
    ) or (
        engine.training.epochs > 1
        and compute_activations(open_dataset(request, 1, request.checks_task)[1], 0) != expected
    )


def _measure_cuts(loader: SampleLoader, iteration_count: int, thread_count: int = 1) -> CutResults:
    task, training, cpu = load_task(loader.engine.settings), loader.engine.training, torch.device("cpu")
    min_count, max_count = RECONSTRUCTION_SAMPLE_LIMITS
    torch.set_num_threads(1)
    with convert_task_errors("reconstructing the inputs, which --iterations 0 skips"):
        sample = loader.load_rows(select_probe_rows(loader, 1), "probe")[0]
        count = RECONSTRUCTION_VALUES // max(1, sum(tensor.numel() for tensor in iterate_tensors(sample)))
        if count <= min_count:  # Only large samples gain. The rounding changes, so the load must not decide.
            torch.set_num_threads(thread_count)
        rows = select_probe_rows(loader, min(max(count, min_count), max_count) if iteration_count else 2)
        inputs = loader.load_rows(rows, "probe")[0]
        halves = build_client_model(task, training.seed, cpu), build_server_model(task, training.seed, cpu)
        cuts, results = list_cuts(*halves, inputs, len(rows), iteration_count, training.activation_dtype)
    recoveries = [result.recovery for result in results]
    pictures = (draw_comparison(r.originals, r.estimates) for r in results if r.recovery.kind == "image")
    return CutResults(
        cuts, build_privacy_statement(recoveries, len(rows), iteration_count), next(pictures, None)
    )
