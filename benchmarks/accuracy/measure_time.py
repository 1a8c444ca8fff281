"""Models 117,188 steps of a Task on the reference's clients, links and stalls, and prints a JSON line.

    python -m benchmarks.accuracy.measure_time benchmarks/accuracy/findings.toml

The costs of the Task are measured on this machine. `trial_s` is the time of a whole trial, if any.
"""

import json
import sys
from pathlib import Path

from msgspec.structs import replace

from gpsl.planning.candidates import estimate_train_s
from gpsl.planning.costs import CostRequest, measure_task
from gpsl.planning.workers import WorkerPool
from gpsl.schedule.forecast import forecast_windows
from gpsl.schedule.limits import choose_pipeline_settings
from gpsl.simulation.population import build_population
from gpsl.simulation.workload_files import load_workload

REFERENCE_PATH = Path(__file__).parents[2] / "workloads/reference.toml"
LEADER_MBIT_S = 10_000


def measure_time(workload_path: str, overrides: list[str]) -> dict:
    own, reference = (
        load_workload(Path(workload_path), overrides, None),
        load_workload(REFERENCE_PATH, [], None),
    )
    total_steps = reference.length.total_steps
    population = replace(reference.population, total_samples=total_steps * own.training.batch_size)
    workload = replace(reference, training=own.training, task=own.task, population=population)
    request = CostRequest(workload, [], "cpu", LEADER_MBIT_S, None)
    with WorkerPool() as pool:
        measurement = pool.submit_call(measure_task, request).result()
    sample_counts = build_population(population, own.training.seed).sample_counts
    result = {
        "workload": Path(workload_path).stem,
        "overrides": overrides,
        "trainer_threads": measurement.thread_count,
        "step_s": measurement.costs.step_s,
    }
    for key, has_trial in (("ramp_s", False), ("trial_s", True)):
        training = replace(own.training, trial=has_trial)
        pipeline = choose_pipeline_settings(training, total_steps, sample_counts, measurement.sizes)
        if pipeline.trial == has_trial:
            windows = list(forecast_windows(workload.length, pipeline, is_best_case=has_trial))
            result[key] = round(estimate_train_s(workload, windows, measurement.costs))
    return result


if __name__ == "__main__":
    print(json.dumps(measure_time(sys.argv[1], sys.argv[2:])))
