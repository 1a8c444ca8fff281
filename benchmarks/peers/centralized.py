"""The step rate of single-thread PyTorch on the whole synthetic model, with the data in memory."""

import argparse
import itertools
import json
import time
from pathlib import Path

import torch

from gpsl.model.loading import load_task
from gpsl.settings import RunSettings, load_toml
from gpsl.simulation.baseline import iterate_pooled_batches
from gpsl.simulation.synthetic import SyntheticTask, build_task_config
from gpsl.simulation.workload import Workload

WORKLOAD_PATH = Path(__file__).parents[2] / "workloads" / "lan.toml"
BATCH_COUNT = 256
WARMUP_STEPS = 200


def measure_step_rate(task: SyntheticTask, batch_size: int, is_fused: bool, duration_s: float) -> float:
    model = torch.nn.Sequential(*task.build_client_model(), *task.build_server_model())
    optimizer = torch.optim.Adam(model.parameters(), fused=is_fused or None)
    batches = list(iterate_pooled_batches(task, batch_size, BATCH_COUNT, seed=1))
    started_at = time.monotonic()
    for step, (inputs, labels) in enumerate(itertools.cycle(batches), -WARMUP_STEPS):
        if step == 0:
            started_at = time.monotonic()
        elif step > 0 and (elapsed_s := time.monotonic() - started_at) >= duration_s:
            break
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
    return step / elapsed_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, default=5)
    duration_s = parser.parse_args().duration_s
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)  # As the trainer does.
    workload = load_toml(WORKLOAD_PATH, Workload)
    task = load_task(RunSettings(task=build_task_config(workload)))
    rates = {
        name: round(measure_step_rate(task, workload.training.batch_size, is_fused, duration_s), 1)
        for name, is_fused in (
            ("default_adam_steps_per_second", False),
            ("fused_adam_steps_per_second", True),
        )
    }
    print(json.dumps({"peer": "centralized", **rates}))


if __name__ == "__main__":
    main()
