"""A small Task whose model, data, optimizer and failures are chosen by its `[task]` table.

Keys: `variant`, `optimizer`, `scheduler`, `learning_rate`, `is_random` (dropout and augmentation),
`sample_counts`, `unreadable` and `non_finite` (client id to indices), `failing_method` (fails after
`successful_calls`), and `overrides_path`, a JSON file with further keys that `load_dataset` reads on each
call. `input_scales` and `data_seeds` map a client id to a number. `storage_path` is a JSON file that every
sample's load reads: it maps a client id to a key of `STORAGE_ERRORS` and the indices that raise it.
"""

import errno
import json
import os
import random
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch import nn
from torch.nn import functional
from torch.optim import lr_scheduler
from torch.utils.data import Dataset

import gpsl

TASK_NAME = "tests.training.tasks:ConfigurableTask"
FEATURES, CUT, CLASSES = 16, 8, 4
TRAINER_METHOD_NAMES = (
    "__init__",
    "build_client_model",
    "build_server_model",
    "build_optimizer",
    "build_scheduler",
    "compute_loss",
)
"""The values of `failing_method` that fail in the trainer."""


class Fields(NamedTuple):
    features: torch.Tensor
    tokens: torch.Tensor


class FieldsModel(nn.Module):
    """Takes a dict or a sequence of features and tokens."""

    def __init__(self):
        super().__init__()
        self.linear, self.embedding = nn.Linear(FEATURES, CUT), nn.Embedding(10, CUT, padding_idx=0)

    def forward(self, inputs):
        features, tokens = (inputs["features"], inputs["tokens"]) if isinstance(inputs, dict) else inputs
        return self.linear(features) + self.embedding(tokens).mean(dim=1)


def build_client_mlp():
    return nn.Sequential(nn.Linear(FEATURES, CUT), nn.Tanh())


def build_server_mlp(output_count=CLASSES):
    return nn.Sequential(nn.Linear(CUT, CUT), nn.Tanh(), nn.Linear(CUT, output_count))


def prepend_tied_layers(size, model):
    first, second = nn.Linear(size, size), nn.Linear(size, size)
    second.weight = first.weight
    return nn.Sequential(first, nn.Tanh(), second, model)


def freeze_first_layer(model):
    model[0].requires_grad_(False)
    return model


def compute_tokens(features):
    return (features[:3].abs() * 4).long().clamp(max=9)


class NamedFieldsModel(FieldsModel):
    def forward(self, inputs):
        return super().forward((inputs.features, inputs.tokens))


class Variant(NamedTuple):
    build_client_model: Callable = build_client_mlp
    build_server_model: Callable = build_server_mlp
    build_item: Callable = lambda features, label: (features, label)
    compute_loss: Callable = functional.cross_entropy


VARIANTS = {
    "mlp": Variant(),
    "cnn": Variant(
        lambda: nn.Sequential(nn.Conv2d(1, 4, 3, padding=1), nn.GroupNorm(2, 4), nn.Tanh()),
        lambda: nn.Sequential(
            nn.Conv2d(4, 4, 3, bias=False), nn.BatchNorm2d(4), nn.Tanh(), nn.Flatten(), nn.Linear(16, CLASSES)
        ),
        lambda features, label: (features.view(1, 4, 4), label),
    ),
    "tied_weights": Variant(
        lambda: prepend_tied_layers(FEATURES, build_client_mlp()),
        lambda: prepend_tied_layers(CUT, build_server_mlp()),
    ),
    "wide_server": Variant(
        build_server_model=lambda: nn.Sequential(nn.Linear(CUT, 64), nn.Tanh(), nn.Linear(64, CLASSES))
    ),
    "frozen_client": Variant(lambda: build_client_mlp().requires_grad_(False)),
    "frozen_server": Variant(build_server_model=lambda: build_server_mlp().requires_grad_(False)),
    "partly_frozen": Variant(
        lambda: freeze_first_layer(nn.Sequential(nn.Linear(FEATURES, FEATURES), build_client_mlp())),
        lambda: freeze_first_layer(build_server_mlp()),
    ),
    "parameterless_client": Variant(nn.Identity, lambda: nn.Linear(FEATURES, CLASSES)),
    "parameterless_server": Variant(lambda: nn.Linear(FEATURES, CLASSES), nn.Identity),
    "in_place_layers": Variant(
        lambda: nn.Sequential(nn.ELU(inplace=True), nn.Linear(FEATURES, CUT)),
        lambda: nn.Sequential(nn.ELU(inplace=True), nn.Linear(CUT, CLASSES)),
    ),
    "dict_inputs": Variant(
        FieldsModel, build_item=lambda x, label: ({"features": x, "tokens": compute_tokens(x)}, label)
    ),
    "tuple_inputs": Variant(FieldsModel, build_item=lambda x, label: ((x, compute_tokens(x)), label)),
    "named_tuple_inputs": Variant(
        NamedFieldsModel, build_item=lambda x, label: (Fields(x, compute_tokens(x)), label)
    ),
    "sparse_embedding": Variant(
        lambda: nn.EmbeddingBag(10, CUT, sparse=True), build_item=lambda x, label: (compute_tokens(x), label)
    ),
    "float64": Variant(
        lambda: build_client_mlp().double(),
        lambda: build_server_mlp().double(),
        lambda features, label: (features.double(), label),
    ),
    "numpy_items": Variant(build_item=lambda features, label: (features.numpy(), np.int64(label))),
    "float_labels": Variant(
        build_server_model=lambda: build_server_mlp(1),
        build_item=lambda features, _: (features, features[0].item()),
        compute_loss=lambda outputs, labels: functional.mse_loss(outputs[:, 0], labels.float()),
    ),
    "vector_labels": Variant(
        build_item=lambda features, _: (features, features[:CLASSES] > 0),
        compute_loss=lambda outputs, labels: functional.binary_cross_entropy_with_logits(
            outputs, labels.float()
        ),
    ),
}

INVALID_VARIANTS = {
    "client_batch_norm": Variant(lambda: nn.Sequential(nn.Linear(FEATURES, CUT), nn.BatchNorm1d(CUT))),
    "client_spectral_norm": Variant(
        lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(FEATURES, CUT))
    ),
    "linear_regression": Variant(
        lambda: nn.Linear(FEATURES, CUT),
        lambda: nn.Linear(CUT, 1),
        lambda features, _: (features, features[:1]),
        functional.mse_loss,
    ),
    "unreduced_loss": Variant(
        compute_loss=lambda outputs, labels: functional.cross_entropy(outputs, labels, reduction="none")
    ),
    "exiting_loss": Variant(compute_loss=lambda outputs, labels: sys.exit(3)),
    "mismatched_cut": Variant(build_server_model=lambda: nn.Linear(CUT + 1, CLASSES)),
}

OPTIMIZERS = {
    "sgd": lambda parameters, rate: torch.optim.SGD(parameters, rate),
    "momentum": lambda parameters, rate: torch.optim.SGD(
        parameters, rate, momentum=0.9, nesterov=True, weight_decay=1e-3
    ),
    "adamw": lambda parameters, rate: torch.optim.AdamW(parameters, rate, eps=1e-4, amsgrad=True),
    "rmsprop": lambda parameters, rate: torch.optim.RMSprop(parameters, rate, eps=1e-2, momentum=0.5),
    "groups": lambda parameters, rate: torch.optim.NAdam(
        [{"params": [p], "lr": rate / (index + 1)} for index, p in enumerate(parameters)], eps=1e-4
    ),
}

SCHEDULERS = {
    "constant": lambda optimizer, steps: None,
    "cosine": lambda optimizer, steps: lr_scheduler.CosineAnnealingLR(optimizer, steps),
    "one_cycle": lambda optimizer, steps: lr_scheduler.OneCycleLR(optimizer, 0.02, total_steps=steps),
    "multi_step": lambda optimizer, steps: lr_scheduler.MultiStepLR(optimizer, [3, 7, 7], 0.5),
    "lambda": lambda optimizer, steps: lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + step)),
    "cyclic": lambda optimizer, steps: lr_scheduler.CyclicLR(optimizer, 1e-3, 2e-2, 3, mode="triangular2"),
    "sequential": lambda optimizer, steps: lr_scheduler.SequentialLR(
        optimizer,
        [
            lr_scheduler.LinearLR(optimizer, 0.1, total_iters=5),
            lr_scheduler.CosineAnnealingLR(optimizer, steps),
        ],
        [5],
    ),
    "chained": lambda optimizer, steps: lr_scheduler.ChainedScheduler(
        [lr_scheduler.ConstantLR(optimizer, 0.5, 4), lr_scheduler.ExponentialLR(optimizer, 0.9)]
    ),
}


STORAGE_ERRORS = {
    "missing": lambda: FileNotFoundError(errno.ENOENT, "private-file.png"),
    "no_memory": MemoryError,
}


class ClientDataset(Dataset):
    """Sample i depends only on the client and i."""

    read_storage_error = None

    def __init__(self, client, sample_count, build_item, is_random, unreadable_indices):
        generator = np.random.default_rng(client)
        self.features = torch.from_numpy(generator.standard_normal((sample_count, FEATURES), np.float32))
        self.build_item, self.is_random, self.unreadable_indices = build_item, is_random, unreadable_indices

    def __len__(self):
        return len(self.features)

    def __getitem__(self, index):
        if index in self.unreadable_indices:
            raise OSError(f"private-file-{index}.png is truncated")
        if self.read_storage_error and (error := self.read_storage_error()) and index in error[1]:
            raise STORAGE_ERRORS[error[0]]()
        features = self.features[index]
        label = int(features[:CLASSES].argmax())
        if self.is_random:
            features = features + 0.1 * (torch.randn(FEATURES) + np.random.normal() + random.random())
        return self.build_item(features, label)


class ConfigurableTask(gpsl.Task):
    def __init__(self):
        self.raise_if_failing("__init__")
        self.variant = (VARIANTS | INVALID_VARIANTS)[self.config.get("variant", "mlp")]

    def raise_if_failing(self, method_name):
        is_failing = self.config.get("failing_method") == method_name
        if is_failing:  # A dataset method may only add attributes, so the count has no initial one.
            self.call_count = getattr(self, "call_count", 0) + 1
            if self.call_count > self.config.get("successful_calls", 0):
                raise RuntimeError(f"injected failure in {method_name}")

    def build_half(self, build_model):
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(0)
            model = build_model()
        return nn.Sequential(nn.Dropout(0.2), model) if self.config.get("is_random") else model

    def build_client_model(self):
        self.raise_if_failing("build_client_model")
        return self.build_half(self.variant.build_client_model)

    def build_server_model(self):
        self.raise_if_failing("build_server_model")
        return self.build_half(self.variant.build_server_model)

    def build_optimizer(self, parameters):
        self.raise_if_failing("build_optimizer")
        return OPTIMIZERS[self.config.get("optimizer", "sgd")](
            parameters, self.config.get("learning_rate", 0.02)
        )

    def build_scheduler(self, optimizer, total_steps):
        self.raise_if_failing("build_scheduler")
        return SCHEDULERS[self.config.get("scheduler", "constant")](optimizer, total_steps)

    def compute_loss(self, outputs, labels):
        self.raise_if_failing("compute_loss")
        loss = self.variant.compute_loss(outputs, labels)
        return loss * self.config["loss_scale"] if "loss_scale" in self.config else loss

    def load_dataset(self, client):
        self.raise_if_failing("load_dataset")
        config, index = self.config, int(client.client_id)
        if "GPSL_TEST_REPAIRED_SAMPLES" in os.environ:
            config = config | {"unreadable": {}}
        if "overrides_path" in config:
            config = config | json.loads(Path(config["overrides_path"]).read_text())
        dataset = ClientDataset(
            config.get("data_seeds", {}).get(client.client_id, index),
            config["sample_counts"][index] if "sample_counts" in config else client.sample_count,
            self.variant.build_item,
            config.get("is_random", False),
            config.get("unreadable", {}).get(client.client_id, ()),
        )
        dataset.features[config.get("non_finite", {}).get(client.client_id, []), 0] = float(
            config.get("non_finite_value", "nan")
        )
        dataset.features *= config.get("input_scales", {}).get(client.client_id, 1)
        if path := config.get("storage_path"):
            dataset.read_storage_error = lambda: json.loads(Path(path).read_text()).get(client.client_id)
        if "label_scales" in config:
            labels = dataset.features[:, :CLASSES].softmax(1) * config["label_scales"].get(
                client.client_id, 1
            )
            labels[0, 0] = 1000 if index == 2 else 1  # One rare label far above the others is valid.
            return torch.utils.data.TensorDataset(dataset.features, labels)
        return dataset

    def get_sample_ids(self, dataset):
        self.raise_if_failing("get_sample_ids")
        return [f"{index:06}" for index in range(len(dataset))] if self.config.get("has_ids") else None


def build_task(config):
    task = ConfigurableTask.__new__(ConfigurableTask)
    task.config = config
    task.__init__()
    return task
