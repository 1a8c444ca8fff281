"""The time of one server-side step of a timm model, with and without `training.trainer_shards`.

Run it in the X-ray environment, from this directory. `taskset` limits the cores of all its processes.
"""

import argparse
import json
import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import timm
import torch

import gpsl
from gpsl.heap import retain_freed_memory
from gpsl.model.loading import load_task
from gpsl.processes import read_cpu_time
from gpsl.replica.messages.trainer_messages import TrainerConfig
from gpsl.replica.trainer.cpu.threads import set_trainer_threads
from gpsl.replica.trainer.shards.executor import ShardedExecutor
from gpsl.replica.trainer.shards.pool import ShardPool
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step.executor import StepExecutor
from gpsl.replica.trainer.step.local_executor import LocalExecutor
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings

CPU = torch.device("cpu")
CLASS_COUNT = 14
MODELS = {"resnet18": ("layer1", (64, 56, 56)), "vit_tiny_patch16_224": ("blocks.0", (197, 192))}
"""The cut, and the shape of a row at 224 px."""
WARM_UP_STEPS = 1


class TimmTask(gpsl.Task):
    def __init__(self) -> None:
        name = self.config["model"]
        self.halves = gpsl.split_model(timm.create_model(name, num_classes=CLASS_COUNT), MODELS[name][0])

    def build_client_model(self):
        return gpsl.freeze_batch_norm(self.halves[0])

    def build_server_model(self):
        return self.halves[1]

    def build_optimizer(self, parameters):
        return torch.optim.AdamW(parameters, 1e-4)

    def compute_loss(self, outputs, labels):
        return torch.nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        raise NotImplementedError


def build_sharded_executor(model: SplitModel, *arguments) -> StepExecutor:
    pool = ShardPool(model.task._run_settings, TrainerConfig("cpu", "", -1), lambda _: b"", lambda _: None)
    return ShardedExecutor(pool, model, *arguments)


def list_processes(process_id: int) -> list[int]:
    paths = Path(f"/proc/{process_id}/task").glob("*/children")
    children = [int(child) for path in paths for child in path.read_text().split()]
    return [process_id, *(descendant for child in children for descendant in list_processes(child))]


def read_clocks() -> tuple[float, float]:
    return time.perf_counter(), sum(map(read_cpu_time, list_processes(os.getpid())))


def compare_executors(builders: dict[str, Callable[..., StepExecutor]]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=MODELS, default="resnet18")
    parser.add_argument("--batch-size", type=int, default=256)
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--steps", type=int, default=5)
    arguments = parser.parse_args()
    retain_freed_memory()
    set_trainer_threads(arguments.threads, CPU)
    training = TrainingSettings(
        arguments.batch_size,
        task="sharded_step:TimmTask",
        trainer_threads=arguments.threads,
        trainer_shards=arguments.shards,
    )
    executors = {}
    for name, build_executor in builders.items():
        model = SplitModel(load_task(RunSettings(training, task={"model": arguments.model})), 1, CPU)
        model.reset_optimizers(PipelineSettings(), 1000)
        executors[name] = build_executor(model, training, CPU, lambda rows, labels: (rows.clone(), labels))
    times_s: dict[str, list[list[float]]] = {name: [] for name in executors}
    for step in range(WARM_UP_STEPS + arguments.steps):
        rows = torch.randn(arguments.batch_size, *MODELS[arguments.model][1]).relu()
        labels = torch.randint(CLASS_COUNT, (arguments.batch_size,))
        for name, executor in executors.items():
            executor.begin_step(step + 1, rows, labels)
            start = read_clocks()
            executor.run_pass(rows, labels, needs_input_gradient=True)
            executor.update_weights(needs_input_gradient=True)
            times_s[name].append([round(x - y, 2) for x, y in zip(read_clocks(), start, strict=True)])
    for name, pairs in times_s.items():
        wall_s, cpu_s = zip(*pairs[WARM_UP_STEPS:], strict=True)
        medians = {"median_wall_s": statistics.median(wall_s), "median_cpu_s": statistics.median(cpu_s)}
        print(json.dumps({"variant": name, **medians, "wall_s": wall_s, "cpu_s": cpu_s}))


BUILDERS = {"no shards": LocalExecutor, "a process for each shard": build_sharded_executor}

if __name__ == "__main__":
    compare_executors(BUILDERS)
