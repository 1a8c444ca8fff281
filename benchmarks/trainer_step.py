"""The trainer's time for one step of the synthetic task, alone on its cores: the limit of any step rate."""

# ruff: noqa: E402

import argparse
import gc
import json
import statistics
import time
import warnings
from pathlib import Path

from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm

load_native_sgemm()

import torch

from gpsl.ledger.layout import Layout, RowType
from gpsl.model.loading import load_task
from gpsl.model.tensors import encode_tensor
from gpsl.replica.trainer.local_trainer import LocalTrainer
from gpsl.settings import PipelineSettings, RunSettings, load_toml
from gpsl.simulation.synthetic import CUT_SIZE, SyntheticDataset, build_task_config
from gpsl.simulation.workload import Workload

WORKLOAD_PATH = Path(__file__).parents[1] / "workloads" / "lan.toml"
WINDOW_STEPS, WINDOW_COUNT = 256, 32


def generate_rows(settings: RunSettings, row_count: int) -> tuple[memoryview, memoryview]:
    """Return activations and labels of the pooled mix. A step's time depends on its ReLUs' zeros."""
    task = load_task(settings)
    pooled_source = len(task.population.sample_counts)
    inputs, labels = SyntheticDataset(task.generator, pooled_source, row_count).load_batch(range(row_count))
    return encode_tensor(task.build_client_model()(inputs)), encode_tensor(labels)


def measure_step_ms(thread_count: int) -> float:
    workload = load_toml(WORKLOAD_PATH, Workload, [f"training.trainer_threads={thread_count}"])
    layout = Layout(RowType("float32", (CUT_SIZE,)), RowType("int64", ()), "float32")
    settings = RunSettings(workload.training, task=build_task_config(workload))
    trainer = LocalTrainer(settings, PipelineSettings(WINDOW_STEPS, 16), 100_000, layout, torch.device("cpu"))
    activations, labels = generate_rows(settings, WINDOW_STEPS * workload.training.batch_size)
    gradient, durations_s = encode_tensor(torch.randn(trainer.prepared.sizes.client_gradient_bytes // 4)), []
    gc.freeze()  # As in the trainer process.
    for _ in range(WINDOW_COUNT):
        started_at = time.perf_counter()
        trainer.train_window(activations, labels, gradient, WINDOW_STEPS)
        durations_s.append(time.perf_counter() - started_at)
    return round(statistics.median(durations_s) / WINDOW_STEPS * 1000, 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 2, 4])
    warnings.simplefilter("ignore")
    torch.set_flush_denormal(True)
    print(
        json.dumps(
            {"step_ms_by_threads": {count: measure_step_ms(count) for count in parser.parse_args().threads}}
        )
    )


if __name__ == "__main__":
    main()
