"""`gpsl tune`: rehearses the candidate schedules in parallel processes."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from pathlib import Path

import msgspec

from gpsl.errors import ConfigurationError, GpslError
from gpsl.ledger.metric_goal import MetricGoal
from gpsl.model.loading import select_device
from gpsl.planning.candidates import (
    MIN_SPEEDUP,
    apply_settings,
    build_candidate,
    estimate_train_s,
    list_candidates,
)
from gpsl.planning.costs import CostRequest, Measurement, measure_costs, open_dataset
from gpsl.planning.local_run import LocalRunResult, limit_threads, train_local_run
from gpsl.planning.pooled_data import PooledData
from gpsl.planning.search import (
    AUTOMATIC_SETTINGS,
    EXACT_SETTINGS,
    Candidate,
    Settings,
    Verdict,
    search_candidates,
)
from gpsl.planning.workers import WorkerPool
from gpsl.simulation.synthetic import SyntheticTask
from gpsl.simulation.workload import Workload


class LocalRunRequest(msgspec.Struct, frozen=True):
    workload: Workload
    data_directories: list[str]
    device: str


class TuneCost(msgspec.Struct, frozen=True):
    measurement: Measurement
    local_run_s: float
    """The expected time of one exact rehearsal on this machine."""
    sample_count: int
    """Of the rehearsal data."""


def execute_local_run(request: LocalRunRequest, report_progress: Callable[[float], None]) -> LocalRunResult:
    directories = list(map(Path, request.data_directories))
    return train_local_run(request.workload, directories, select_device(request.device), report_progress)


def measure_tune_cost(request: CostRequest) -> TuneCost:
    """Raise ConfigurationError for a Task that cannot be tuned."""
    engine, loader = open_dataset(request)
    measurement, length = measure_costs(request, engine, loader), request.workload.length
    costs = measurement.costs
    if costs.weight_gradient_bytes == 0:
        raise ConfigurationError(
            "every schedule is exact for frozen client layers; omit window_steps and pipeline_depth"
        )
    if not (measurement.has_validation or isinstance(engine.task, SyntheticTask)):
        raise ConfigurationError("the Task has no validation samples; define load_validation_dataset")
    client_s = length.batch_size * (costs.client_forward_s + costs.client_backward_s)
    directories = list(map(Path, request.data_directories))
    sample_count = sum(PooledData(request.workload, directories, engine).row_counts)
    local, workload = measurement, limit_threads(request.workload)
    if measurement.thread_count != workload.training.trainer_threads:
        local = measure_costs(msgspec.structs.replace(request, workload=workload), engine, loader)
    local_run_s = length.total_steps * (local.local_step_s + local.costs.window_s + client_s)
    return TuneCost(measurement, local_run_s, sample_count)


def has_delays(workload: Workload) -> bool:
    network = workload.network
    bandwidths = network.bandwidth_mbit_s, *(network.uplinks_mbit_s or ()), *(network.downlinks_mbit_s or ())
    has_stalls = any(stall.fraction for stall in workload.stalls)
    return network.round_trip_ms not in (0, [0, 0]) or any(bandwidths) or has_stalls


def tune_schedule(
    pool: WorkerPool,
    request: CostRequest,
    measurement: Measurement,
    seed_count: int,
    goals: Sequence[MetricGoal],
    tolerance: float,
) -> Iterator[Verdict]:
    """Yield the verdicts, the fastest first. The last one passes; it is exact training if no other does."""
    costs, job_count = measurement.costs, pool.job_count
    workload = request.workload
    exact = build_candidate(workload, EXACT_SETTINGS, measurement)
    exact_verdict = Verdict(*exact, has_passed=True, seed_count=0)
    if not has_delays(workload):
        yield exact_verdict
        return
    seeds = range(workload.training.seed, workload.training.seed + 1 + seed_count)
    futures: dict[str, Future[LocalRunResult]] = {}

    def submit_local_run(settings: Settings, seed: int) -> Future[LocalRunResult]:
        if (key := repr((settings, seed))) not in futures:
            rehearsed = apply_settings(workload, settings, seed)
            futures[key] = pool.submit_call(
                execute_local_run, LocalRunRequest(rehearsed, request.data_directories, request.device)
            )
        return futures[key]

    no_trial_settings = AUTOMATIC_SETTINGS | {"trial": False}
    automatic_settings = AUTOMATIC_SETTINGS if workload.training.trial else no_trial_settings
    automatic = submit_local_run(automatic_settings, seeds[0])
    for seed in seeds:
        submit_local_run(EXACT_SETTINGS, seed)
    candidates = list_candidates(workload, measurement, exact.train_s)
    for candidate in candidates[: max(0, job_count - len(futures))]:
        submit_local_run(candidate.settings, seeds[0])
    with contextlib.suppress(GpslError):  # The automatic schedule's time is known only after a rehearsal.
        local_run = automatic.result()
        no_trial = build_candidate(workload, no_trial_settings, measurement)
        automatic_s = no_trial.train_s  # Every candidate's time covers all planned steps.
        if sum(window.step_count for window in local_run.windows) == workload.length.total_steps:
            automatic_s = estimate_train_s(workload, local_run.abandoned_windows + local_run.windows, costs)
        candidates.append(Candidate(automatic_settings, automatic_s))
        if workload.training.trial and no_trial.train_s != automatic_s:
            candidates.append(no_trial)
    candidates = [candidate for candidate in candidates if candidate.train_s * MIN_SPEEDUP < exact.train_s]
    candidates.sort(key=lambda candidate: candidate.train_s)
    for verdict in search_candidates(candidates, submit_local_run, seeds, goals, tolerance, job_count):
        yield verdict
        if verdict.has_passed:
            return
    yield exact_verdict
