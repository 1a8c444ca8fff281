"""The trainer's time for one step of ResNet-18 after `layer1`, at B = 256, transfers included."""

import argparse
import json
import statistics
import sys
import time
from pathlib import Path
from unittest import mock

import numpy as np
import torch

from gpsl.ledger.layout import Layout, RowType
from gpsl.model.loading import load_task, select_device
from gpsl.model.tensors import encode_rows, encode_tensor
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step import server_step
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings

sys.path.append(str(Path(__file__).parents[1] / "examples" / "chest_xray"))

ROW_SHAPE, CLASS_COUNT = (64, 56, 56), 4
BOTH = {"mixed_precision": True, "channels_last": True}
VARIANTS = {  # The wire type, whether transfers overlap, and the settings.
    "blocking transfers": ("bfloat16", False, {}),
    "default": ("bfloat16", True, {}),
    "channels_last": ("bfloat16", True, {"channels_last": True}),
    "mixed_precision": ("bfloat16", True, {"mixed_precision": True}),
    "both": ("bfloat16", True, BOTH),
    "both, blocking transfers": ("bfloat16", False, BOTH),
    "both, qint8": ("qint8", True, BOTH),
    "both, qint4": ("qint4", True, BOTH),
}


def build_window_timer(arguments: argparse.Namespace, dtype: str, is_overlapped: bool, options: dict):
    """Return a function that trains one window and returns its milliseconds per step."""
    device = select_device(arguments.device)
    training = TrainingSettings(arguments.batch_size, task="xray_task:ChestXrayTask", **options)
    model = SplitModel(load_task(RunSettings(training, task={"weights": "random"})), 1, device)
    model.reset_optimizers(PipelineSettings(), 10_000)
    layout = Layout(RowType(dtype, ROW_SHAPE), RowType("float32", (CLASS_COUNT,)), "float32")
    trainer = server_step.ServerTrainer(model, training, layout, device)
    batch = encode_rows(torch.randn(arguments.batch_size, *ROW_SHAPE).relu(), dtype)
    activations = np.tile(batch, arguments.window_steps).data
    labels = encode_tensor(torch.rand(arguments.window_steps * arguments.batch_size, CLASS_COUNT).round())
    gradients = np.ones_like(activations).data
    transfers = server_step.CudaRowTransfers if is_overlapped else server_step.RowTransfers

    def time_window() -> float:
        started_at = time.perf_counter()
        with mock.patch.object(server_step, "CudaRowTransfers", transfers):
            list(trainer.train_window(0, 0, activations, labels, lambda _: None, gradients))
        model.server.parameters[0].sum().item()  # Waits for the last optimizer step.
        return round((time.perf_counter() - started_at) / arguments.window_steps * 1000, 1)

    return time_window


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--batch-size", type=int, default=256)
    parser.add_argument("--window-steps", type=int, default=8)
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.threads)
    timers = {name: build_window_timer(arguments, *variant) for name, variant in VARIANTS.items()}
    rounds = [{name: time_window() for name, time_window in timers.items()} for _ in range(6)][1:]
    for name in timers:
        times_ms = [durations[name] for durations in rounds]
        print(json.dumps({"variant": name, "median_ms": statistics.median(times_ms), "step_ms": times_ms}))


if __name__ == "__main__":
    main()
