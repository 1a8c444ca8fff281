"""Trains a workload of the accuracy suite in one process, and prints the result as a line of JSON.

    python -m benchmarks.accuracy.measure_accuracy benchmarks/accuracy/sequence.toml training.seed=101

With `training.window_steps=1 training.pipeline_depth=1` it is centralized training on the same batches.
"""

import json
import sys
import warnings
from pathlib import Path

from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm


def measure_accuracy(workload_path: str, overrides: list[str]) -> dict:
    import torch

    from gpsl.planning.local_run import train_local_run
    from gpsl.simulation.workload_files import load_workload

    warnings.filterwarnings("ignore", message=r"Detected call of `lr_scheduler.step\(\)` before")
    torch.set_flush_denormal(True)
    local_run = train_local_run(load_workload(Path(workload_path), overrides, None))
    windows = [window for window in local_run.windows if window.trains_client]
    return {
        "workload": Path(workload_path).stem,
        "overrides": overrides,
        "metrics": local_run.metrics,
        "rounds": round(sum(1 / (window.delay_windows + 1) for window in windows)),
        "client_training_steps": sum(window.step_count for window in windows),
        "abandoned_steps": sum(window.step_count for window in local_run.abandoned_windows),
        "last_schedule": str(local_run.last_schedule),
    }


if __name__ == "__main__":
    load_native_sgemm()
    print(json.dumps(measure_accuracy(sys.argv[1], sys.argv[2:])))
