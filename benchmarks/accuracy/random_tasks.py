"""A family of small Tasks, whose data, model, optimizer and run length are drawn from `task.index`.

Most have a client half that is small enough for a trial of the automatic schedule, so they test its verdict.
"""

import functools
import math
import random
from typing import NamedTuple

import torch
from torch import nn
from torch.optim import SGD, Adam, AdamW
from torch.optim.lr_scheduler import LambdaLR

from benchmarks.accuracy.suite_tasks import GeneratedTask, hash_indices

RATE_SCHEDULES = {
    "constant": lambda progress: 1.0,
    "cosine": lambda progress: (1 + math.cos(math.pi * progress)) / 2,
    "warmup": lambda progress: min(0.01 + 20 * progress, 1 - progress),
    "steps": lambda progress: 0.1 ** ((progress > 0.5) + (progress > 0.75)),
}
SMALL_SERVERS = [(), (64,), (64, 64)]
LARGE_SERVERS = [(256,), (64, 64), (128, 128)]
OPTIMIZERS = {
    "adam": lambda parameters, rate: Adam(parameters, rate),
    "adamw": lambda parameters, rate: AdamW(parameters, rate, weight_decay=0.05),
    "sgd": lambda parameters, rate: SGD(parameters, 10 * rate, momentum=0.9, weight_decay=1e-5),
}


class Recipe(NamedTuple):
    step_count: int
    batch_size: int
    labels: str
    class_count: int
    signal_size: int
    input_size: int
    condition_number: float
    input_offset: float
    client: str
    activation: str
    cut_size: int
    server_sizes: tuple[int, ...]
    optimizer: str
    learning_rate: float
    rate_schedule: str


def draw_recipe(index):
    choose = random.Random(index).choice
    signal_size = choose([6, 12, 16])
    return Recipe(
        step_count=choose([20_000, 40_000, 100_000, 100_000, 150_000]),
        batch_size=choose([64, 64, 128, 256]),
        labels=choose(["teacher", "noisy_teacher", "mixture", "mixture", "linear"]),
        class_count=choose([2, 6, 14]),
        signal_size=signal_size,
        input_size=signal_size * choose([1, 2, 4, 8]),
        condition_number=choose([1, 1, 5, 30]),
        input_offset=choose([0, 0, 0, 1]),
        client=choose(["shallow", "shallow", "deep", "normalized", "convolution"]),
        activation=choose(["ReLU", "ReLU", "GELU", "Tanh"]),
        cut_size=choose([8, 16, 32, 32]),
        server_sizes=choose(SMALL_SERVERS if index < 100 else LARGE_SERVERS),
        optimizer=choose(["adam", "adam", "adamw", "sgd"]),
        learning_rate=choose([3e-4, 1e-3, 1e-3, 3e-3, 1e-2]),
        rate_schedule=choose(["cosine", "cosine", "constant", "warmup", "steps"]),
    )


class RandomTask(GeneratedTask):
    @functools.cached_property
    def recipe(self):
        return draw_recipe(self.config["index"])

    @functools.cached_property
    def _distribution(self):
        recipe, size = self.recipe, self.recipe.input_size
        draw = functools.partial(torch.randn, generator=torch.Generator().manual_seed(self.config["index"]))
        rotations = torch.linalg.qr(draw(2, size, size))[0]
        scales = torch.logspace(0, -math.log10(recipe.condition_number), size)
        return (
            rotations[0] * scales @ rotations[1],
            draw(recipe.class_count * 4, recipe.signal_size) * 4 / math.sqrt(recipe.signal_size),
            draw(recipe.signal_size, 12) * 2 / math.sqrt(recipe.signal_size),
            draw(12, recipe.class_count),
        )

    def generate_samples(self, source, indices):
        recipe, (mixing, centres, hidden_weights, class_weights) = self.recipe, self._distribution
        uniforms = torch.from_numpy(hash_indices(source, indices, recipe.input_size + 1))
        latents = (2 * uniforms[:, 1:] - 1).erfinv().float() * math.sqrt(2)
        signal = latents[:, : recipe.signal_size]
        if recipe.labels == "mixture":
            components = (uniforms[:, 0] * len(centres)).long()
            signal += centres[components]
            labels = components % recipe.class_count
        else:
            hidden = signal @ hidden_weights
            scores = (hidden if recipe.labels == "linear" else hidden.tanh()) @ class_weights
            labels = scores.argmax(1)
            if recipe.labels == "noisy_teacher":
                labels = (scores.softmax(1).cumsum(1)[:, :-1] < uniforms[:, :1]).sum(1)
        return latents @ mixing + recipe.input_offset, labels

    def build_client_model(self):
        recipe, activation = self.recipe, getattr(nn, self.recipe.activation)
        input_size, cut_size = recipe.input_size, recipe.cut_size
        if recipe.client == "deep":
            layers = [nn.Linear(input_size, 32), activation(), nn.Linear(32, cut_size)]
        elif recipe.client == "normalized":
            layers = [nn.Linear(input_size, cut_size), nn.LayerNorm(cut_size)]
        elif recipe.client == "convolution":
            layers = [nn.Unflatten(1, (1, input_size)), nn.Conv1d(1, 4, 3, 3), activation(), nn.Flatten()]
            layers.append(nn.Linear(input_size // 3 * 4, cut_size))
        else:
            layers = [nn.Linear(input_size, cut_size)]
        return nn.Sequential(*layers, activation())

    def build_server_model(self):
        layers, size = [], self.recipe.cut_size
        for hidden_size in self.recipe.server_sizes:
            layers += [nn.Linear(size, hidden_size), nn.ReLU()]
            size = hidden_size
        return nn.Sequential(*layers, nn.Linear(size, self.recipe.class_count))

    def build_optimizer(self, parameters):
        return OPTIMIZERS[self.recipe.optimizer](parameters, self.recipe.learning_rate)

    def build_scheduler(self, optimizer, total_steps):
        get_factor = RATE_SCHEDULES[self.recipe.rate_schedule]
        return LambdaLR(optimizer, lambda step: get_factor(step / total_steps))
