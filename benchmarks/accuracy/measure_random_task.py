"""Runs `measure_accuracy` on the Task of `random_tasks.py` that has the given index.

python -m benchmarks.accuracy.measure_random_task 200 training.seed=301
"""

import json
import sys
from pathlib import Path

from benchmarks.accuracy.measure_accuracy import measure_accuracy
from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm


def measure_random_task(index: int, overrides: list[str]) -> dict:
    from benchmarks.accuracy.random_tasks import draw_recipe

    recipe = draw_recipe(index)
    task_overrides = [
        f"task.index={index}",
        f"training.batch_size={recipe.batch_size}",
        f"population.total_samples={recipe.step_count * recipe.batch_size}",
    ]
    return measure_accuracy(str(Path(__file__).with_name("random.toml")), task_overrides + overrides)


if __name__ == "__main__":
    load_native_sgemm()
    print(json.dumps(measure_random_task(int(sys.argv[1]), sys.argv[2:])))
