"""`gpsl tune`: rehearses the candidate schedules in parallel processes."""

import contextlib
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from pathlib import Path

import msgspec

from gpsl.errors import ConfigurationError, GpslError
from gpsl.model.loading import select_device
from gpsl.simulation.workload import Workload
from gpsl.tuning.candidates import (
    MIN_SPEEDUP,
    apply_settings,
    build_candidate,
    estimate_train_s,
    list_candidates,
)
from gpsl.tuning.costs import CostRequest, Measurement, measure_costs, open_dataset
from gpsl.tuning.rehearsal import Rehearsal, rehearse_run
from gpsl.tuning.search import EXACT_SETTINGS, Candidate, Settings, Verdict, search_candidates
from gpsl.tuning.workers import WorkerPool


class RehearsalRequest(msgspec.Struct, frozen=True):
    workload: Workload
    data_directories: list[str]
    device: str


def run_rehearsal(request: RehearsalRequest) -> Rehearsal:
    directories = list(map(Path, request.data_directories))
    return rehearse_run(request.workload, directories, select_device(request.device))


def measure_task_costs(request: CostRequest) -> Measurement:
    return measure_costs(request, *open_dataset(request))


def tune_schedule(
    request: CostRequest, seed_count: int, metric_names: Sequence[str], tolerance: float, job_count: int
) -> Iterator[Verdict]:
    """Yield the verdicts, the fastest first. The last one passes; it is exact training if no other does."""
    workload = request.workload
    seeds = range(workload.training.seed, workload.training.seed + 1 + seed_count)
    futures: dict[str, Future[Rehearsal]] = {}

    def submit_rehearsal(settings: Settings, seed: int) -> Future[Rehearsal]:
        if (key := repr((settings, seed))) not in futures:
            rehearsed = apply_settings(workload, settings, seed)
            futures[key] = pool.submit_call(
                run_rehearsal, RehearsalRequest(rehearsed, request.data_directories, request.device)
            )
        return futures[key]

    with WorkerPool(job_count) as pool:
        measurement = pool.submit_call(measure_task_costs, request).result()
        costs = measurement.costs
        if costs.weight_gradient_bytes == 0:
            raise ConfigurationError(
                "every schedule is exact for frozen client layers; omit window_steps and pipeline_depth"
            )
        automatic = submit_rehearsal({}, seeds[0])
        for seed in seeds:
            submit_rehearsal(EXACT_SETTINGS, seed)
        exact = build_candidate(workload, EXACT_SETTINGS, measurement)
        candidates = list_candidates(workload, measurement, exact.train_s)
        for candidate in candidates[: max(0, job_count - len(futures))]:
            submit_rehearsal(candidate.settings, seeds[0])
        with contextlib.suppress(GpslError):  # The automatic schedule's time is known only after a rehearsal.
            candidates.append(Candidate({}, estimate_train_s(workload, automatic.result().windows, costs)))
        candidates = [
            candidate for candidate in candidates if candidate.train_s * MIN_SPEEDUP < exact.train_s
        ]
        candidates.sort(key=lambda candidate: candidate.train_s)
        for verdict in search_candidates(
            candidates, submit_rehearsal, seeds, metric_names, tolerance, job_count
        ):
            yield verdict
            if verdict.has_passed:
                return
    yield Verdict(*exact, has_passed=True, seed_count=0)
