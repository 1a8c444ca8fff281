"""Fine-tunes the X-ray example's model with each cut and wire format, and prints JSON lines."""

import argparse
import json
import sys
from pathlib import Path

import findings
import torch

from gpsl.ledger.layout import RowType
from gpsl.model.loading import load_task
from gpsl.model.metrics import compute_default_metrics
from gpsl.model.tensors import decode_rows, encode_rows
from gpsl.replica.trainer.cpu.fused_step import step_optimizer
from gpsl.settings import RunSettings, TrainingSettings

sys.path.append(str(Path(__file__).parents[2] / "examples" / "chest_xray"))

from xray_task import normalize_image

CUTS = {
    "layer1": {"cut": "layer1"},
    "layer2": {"cut": "layer2"},
    "bottleneck_32": {"cut": "layer1", "bottleneck_channels": 32},
    "bottleneck_80": {"cut": "layer1", "bottleneck_channels": 80},
    "bottleneck_128": {"cut": "layer1", "bottleneck_channels": 128},
    "stem_bottleneck_80": {"cut": "maxpool", "bottleneck_channels": 80},
    "conv1_bottleneck_20": {"cut": "conv1", "bottleneck_channels": 20},
}
BATCH_SIZE, TEST_BATCH_COUNT = 32, 100
LEARNING_RATE = 3.5e-4
"""The example's rate, scaled from its batch size of 256 by the square root."""


def transmit_rows(rows, dtype):
    return decode_rows(encode_rows(rows.detach(), dtype), RowType(dtype, tuple(rows.shape[1:])))


def iterate_batches(radiographs, batch_count, seed):
    generator = torch.Generator().manual_seed(seed)
    for _ in range(batch_count):
        images, labels = findings.draw_batch(radiographs, BATCH_SIZE, generator)
        yield normalize_image(images), labels


def train_model(arguments, splits, seed):
    classes = list(map(str, range(findings.CLASS_COUNT)))
    config = {"weights": arguments.weights, "classes": classes, "learning_rate": arguments.learning_rate}
    config |= CUTS[arguments.cut] | {"freeze_client_layers": arguments.frozen}
    task = load_task(RunSettings(TrainingSettings(task="xray_task:ChestXrayTask", seed=seed), task=config))
    client, server = task.build_client_model().train(), task.build_server_model().train()
    model = torch.nn.Sequential(client, server).to(memory_format=torch.channels_last)
    optimizer = task.build_optimizer([*client.parameters(), *server.parameters()])
    scheduler = task.build_scheduler(optimizer, arguments.steps)
    for images, labels in iterate_batches(splits[0], arguments.steps, seed):
        optimizer.zero_grad()
        activations = client(images)
        received = transmit_rows(activations, arguments.activations).requires_grad_()
        task.compute_loss(server(received), labels).backward()
        if activations.requires_grad:
            activations.backward(transmit_rows(received.grad, arguments.gradients))
        step_optimizer(optimizer)
        scheduler.step()
    # As the exported model runs: without quantization.
    model.eval()
    with torch.no_grad():
        parts = [
            (model(images), labels) for images, labels in iterate_batches(splits[1], TEST_BATCH_COUNT, 0)
        ]
    return compute_default_metrics(*map(torch.cat, zip(*parts, strict=True)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("radiograph_directory", type=Path)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--weights", default="hf:timm/resnet18.a1_in1k")
    parser.add_argument("--cut", choices=CUTS, default="bottleneck_80")
    parser.add_argument("--frozen", action="store_true", help="freeze the client layers")
    parser.add_argument("--learning-rate", type=float, default=LEARNING_RATE)
    parser.add_argument("--activations", default="qint4")
    parser.add_argument("--gradients", default="qint4")
    parser.add_argument("--steps", type=int, default=400)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    splits = findings.read_radiographs(arguments.radiograph_directory)
    for seed in arguments.seeds:
        metrics = train_model(arguments, splits, seed)
        keys = ("cut", "frozen", "learning_rate", "steps", "activations", "gradients")
        result = {"seed": seed} | {key: getattr(arguments, key) for key in keys}
        print(json.dumps(result | {name: round(value, 5) for name, value in metrics.items()}), flush=True)


if __name__ == "__main__":
    main()
