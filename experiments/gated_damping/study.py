"""Rehearses one Task with one client-side update, and prints the result as a line of JSON.

    python -m experiments.gated_damping.study sign:4 SpiralTask 1

journal/decisions/gated-damping.md has the results.
"""

import argparse
import functools
import json
from unittest.mock import patch

from benchmarks.accuracy.measure_accuracy import measure_accuracy
from benchmarks.accuracy.measure_random_task import measure_random_task
from experiments.gated_damping.gated_update import GATES, GatedUpdate
from gpsl.replica.trainer.stale_update.integrated_update import IntegratedUpdate

RANDOM_TASK_STEPS = 12_000


def measure_metrics(update, task, seed):
    overrides = [f"training.seed={seed}"]
    if update == "exact":
        overrides.append("training.automatic_schedule=false")
    if task.endswith(".toml"):
        return measure_accuracy(f"benchmarks/accuracy/{task}", overrides)["metrics"]
    if task.isdigit():
        if update != "exact":  # The automatic schedule would train some of these Tasks exactly.
            overrides += ["training.window_steps=8", "training.pipeline_depth=2"]
        return measure_random_task(int(task), [*overrides, f"training.max_steps={RANDOM_TASK_STEPS}"])[
            "metrics"
        ]
    overrides.append(f"training.task=experiments.gated_damping.tasks:{task}")
    return measure_accuracy("experiments/gated_damping/workload.toml", overrides)["metrics"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("update", help="exact, integrated, sign:ROUND_COUNT or variance:ROUND_COUNT")
    parser.add_argument("task", help="a class of tasks.py, a random Task's index, or a workload of the suite")
    parser.add_argument("seed", type=int)
    options = vars(parser.parse_args())
    build_update = IntegratedUpdate
    if options["update"] not in ("exact", "integrated"):
        gate_name, round_count = options["update"].split(":")
        build_update = functools.partial(GatedUpdate, GATES[gate_name], int(round_count))
    with patch("gpsl.replica.trainer.stale_update.updater.IntegratedUpdate", build_update):
        print(json.dumps(options | {"metrics": measure_metrics(**options)}))


if __name__ == "__main__":
    main()
