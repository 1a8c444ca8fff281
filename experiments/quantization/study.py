"""Fine-tunes the X-ray example's model on Fashion-MNIST with each wire format, and prints JSON lines."""

import argparse
import json
import sys
from pathlib import Path

import torch
from torch.nn import functional

from gpsl.ledger.layout import RowType
from gpsl.model.direct_calls import step_optimizer
from gpsl.model.loading import load_task
from gpsl.model.metrics import compute_default_metrics
from gpsl.model.tensors import decode_rows, encode_rows
from gpsl.settings import RunSettings, TrainingSettings

EXAMPLES = Path(__file__).parents[2] / "examples"
sys.path += [str(EXAMPLES / "chest_xray"), str(EXAMPLES / "fashion_mnist")]

from fashion_task import read_split  # noqa: E402
from xray_task import normalize_image  # noqa: E402

FORMATS = [("float32", "float32"), ("qint8", "qint8"), ("qint8", "qint4"), ("qint4", "qint4")]
IMAGE_SIZE, BATCH_SIZE, STEP_COUNT, TEST_IMAGE_COUNT, CLASS_COUNT = 64, 32, 128, 2000, 10


def load_batch(split, indices):
    images, labels = (torch.from_numpy(array[indices.numpy()]) for array in split)
    images = functional.interpolate(images / 255, IMAGE_SIZE, mode="bilinear")
    return normalize_image(images), functional.one_hot(labels, CLASS_COUNT).float()


def transmit_rows(rows, dtype):
    return decode_rows(encode_rows(rows.detach(), dtype), RowType(dtype, tuple(rows.shape[1:])))


def train_model(weights, splits, seed, activation_dtype, gradient_dtype):
    config = {"weights": weights, "classes": list(map(str, range(CLASS_COUNT)))}
    task = load_task(RunSettings(TrainingSettings(task="xray_task:ChestXrayTask", seed=seed), task=config))
    client, server = task.build_client_model().train(), task.build_server_model().train()
    optimizer = task.build_optimizer([*client.parameters(), *server.parameters()])
    scheduler = task.build_scheduler(optimizer, STEP_COUNT)
    for indices in torch.randperm(len(splits[0][1])).split(BATCH_SIZE)[:STEP_COUNT]:
        images, labels = load_batch(splits[0], indices)
        optimizer.zero_grad()
        activations = client(images)
        received = transmit_rows(activations, activation_dtype).requires_grad_()
        task.compute_loss(server(received), labels).backward()
        activations.backward(transmit_rows(received.grad, gradient_dtype))
        step_optimizer(optimizer)
        scheduler.step()
    # As the exported model runs: without quantization.
    model = torch.nn.Sequential(client, server).eval()
    images, labels = load_batch(splits[1], torch.arange(TEST_IMAGE_COUNT))
    with torch.no_grad():
        outputs = torch.cat([model(batch) for batch in images.split(100)])
    accuracy = (outputs.argmax(1) == labels.argmax(1)).double().mean().item()
    return {"auroc": compute_default_metrics(outputs, labels)["auroc_mean"], "accuracy": accuracy}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--weights", default="hf:timm/resnet18.a1_in1k")
    parser.add_argument("--data-dir", type=Path, default=Path("/usr/share/datasets/fashion-mnist"))
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    splits = [read_split(arguments.data_dir, name) for name in ("train", "t10k")]
    for seed in arguments.seeds:
        for activations, gradients in FORMATS:
            metrics = train_model(arguments.weights, splits, seed, activations, gradients)
            result = {"seed": seed, "activations": activations, "gradients": gradients} | metrics
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
