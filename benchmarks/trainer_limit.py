"""The trainer alone, for a workload with a frozen client half: its steps on rows in memory, with no commit.

Usage: python -m benchmarks.trainer_limit workloads/vit_size.toml [--set SECTION.KEY=VALUE]
"""

import argparse
import statistics
import time
from pathlib import Path

import numpy as np
import torch

import gpsl
from gpsl.heap import retain_freed_memory
from gpsl.ledger.layout import Layout, RowType
from gpsl.model.loading import load_task, select_device
from gpsl.model.tensors import encode_rows, encode_tensor
from gpsl.replica.trainer.cpu.threads import set_trainer_threads
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step.server_step import ServerTrainer
from gpsl.settings import PipelineSettings
from gpsl.simulation.workload_files import build_run_settings, load_workload


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    parser.add_argument("--steps", type=int, default=40, help="Of each of the four windows.")
    parser.add_argument("--device", default="cpu")
    arguments = parser.parse_args()
    retain_freed_memory()
    settings = build_run_settings(load_workload(arguments.workload, arguments.set, None))
    training, device = settings.training, select_device(arguments.device)
    set_trainer_threads(training.trainer_threads or 1, device)
    model = SplitModel(task := load_task(settings), training.seed, device)
    model.reset_optimizers(PipelineSettings(), 10_000)

    dataset = task.load_dataset(gpsl.ClientContext("0", 0, None, training.batch_size))
    inputs, labels = torch.utils.data.default_collate([dataset[i] for i in range(training.batch_size)])
    with torch.no_grad():
        rows = model.client.model(inputs.to(device)).cpu()
    label_type = RowType(str(labels.dtype).removeprefix("torch."), tuple(labels.shape[1:]))
    layout = Layout(RowType(training.activation_dtype, tuple(rows.shape[1:])), label_type, "float32")
    activations = np.tile(encode_rows(rows, training.activation_dtype), arguments.steps).data
    window_labels = encode_tensor(torch.cat([labels] * arguments.steps))

    trainer, rates = ServerTrainer(model, training, layout, device), []
    for window in range(4):
        started_at = time.perf_counter()
        list(trainer.train_window(window, window * arguments.steps, activations, window_labels, None))
        rates.append(arguments.steps / (time.perf_counter() - started_at))
    print(f"{statistics.median(rates[1:]):.1f} steps/s ({min(rates[1:]):.1f} to {max(rates[1:]):.1f})")


if __name__ == "__main__":
    main()
