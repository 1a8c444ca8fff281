"""A small multi-label Task on `gpsl.data.ImageDataset`, and the directories that it reads."""

import csv
import os
import subprocess
import time
from collections import OrderedDict
from pathlib import Path

import numpy as np
import torch
from PIL import Image

import gpsl
from gpsl.data import ImageDataset, compute_masked_bce_loss

TASK_NAME = f"{__name__}:ImageTask"
CLASSES = ["left", "right"]
IMAGE_SIZE = 8


def build_unsplit_model():
    layers = OrderedDict(
        flatten=torch.nn.Flatten(),
        hidden=torch.nn.Linear(IMAGE_SIZE**2, 16),
        activation=torch.nn.Tanh(),
        head=torch.nn.Linear(16, len(CLASSES)),
    )
    return torch.nn.Sequential(layers)


class ImageTask(gpsl.Task):
    def build_client_model(self):
        return build_unsplit_model()[:3]

    def build_server_model(self):
        return build_unsplit_model()[3:]

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=self.config["learning_rate"])

    def compute_loss(self, outputs, labels):
        loss = compute_masked_bce_loss(outputs, labels)
        self.log_value("twice <loss>", 2 * loss)
        return loss

    def load_dataset(self, client):
        return load_images(client.data_dir, "labels.csv", self.config["classes"])

    def load_validation_dataset(self, client):
        return load_images(client.data_dir, "validation.csv", self.config["classes"])

    def export_state_dict(self, client_state, server_state):
        return client_state | server_state


class FrozenImageTask(ImageTask):
    def build_client_model(self):
        return super().build_client_model().requires_grad_(False)


class EmptyValidationTask(ImageTask):
    def load_validation_dataset(self, client):
        return torch.utils.data.Subset(super().load_validation_dataset(client), [])


def raise_device_error(*_):
    raise RuntimeError("CUDA error: an illegal memory access was encountered")


class FailingDeviceTask(ImageTask):
    """The file NAME in `trigger_directory` holds the number of further processes that fail at NAME."""

    def build_client_model(self):
        model = super().build_client_model()
        model.register_forward_pre_hook(lambda *_: self.fail_device("forward"))
        return model

    def compute_metrics(self, outputs, labels):
        self.fail_device("metrics")
        return {}

    def fail_device(self, name):
        torch.cpu.synchronize()
        path = Path(self.config["trigger_directory"], name)
        if path.exists() and (count := int(path.read_text())):
            path.write_text(str(count - 1))
            torch.cpu.synchronize = raise_device_error  # The error is sticky.
            raise_device_error()


def load_images(directory, labels_file, classes=CLASSES):
    return ImageDataset(
        directory,
        classes,
        labels_file=labels_file,
        image_size=IMAGE_SIZE,
        transform=lambda image: image - 0.5,
    )


def write_images(directory, prefix, image_count, seed):
    """Write PNG files whose halves are bright where their label is 1. Return their CSV rows."""
    generator = np.random.default_rng(seed)
    directory.mkdir(parents=True, exist_ok=True)
    rows = []
    for index in range(image_count):
        labels = generator.integers(0, 2, len(CLASSES))
        pixels = generator.integers(0, 128, (IMAGE_SIZE, IMAGE_SIZE)) + 127 * labels.repeat(IMAGE_SIZE // 2)
        pixels[0, :2] = 0, 255  # ImageDataset scales each image by its darkest and brightest pixel.
        rows.append([f"{prefix}-{index:03d}.png", *labels])
        Image.fromarray(pixels.astype(np.uint8)).save(directory / rows[-1][0])
    return rows


def write_labels(path, rows):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([["path", *CLASSES], *rows])


def replace_labels(directory, rows, age_s=3600):
    """Another process replaces `labels.csv`, since a dataset ignores the writes of its own."""
    write_labels(path := directory / "labels.tmp", rows)
    os.utime(path, (time.time() - age_s,) * 2)
    subprocess.run(["mv", path, directory / "labels.csv"], check=True)


def write_clinic(directory, training_count, validation_count, seed):
    """Return the rows of `labels.csv`."""
    rows = write_images(directory, "image", training_count, [seed, 0])
    write_labels(directory / "labels.csv", rows)
    write_labels(
        directory / "validation.csv", write_images(directory, "held-out", validation_count, [seed, 1])
    )
    return rows
