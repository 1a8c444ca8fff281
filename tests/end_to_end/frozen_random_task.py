"""A validated Task with a frozen client half, whose loss draws from every kind of generator."""

import random

import numpy as np
import torch

from tests.end_to_end.validated_task import ValidatedTask


class FrozenRandomTask(ValidatedTask):
    def __init__(self):
        super().__init__()
        self.generator = np.random.default_rng(0)

    def build_client_model(self):
        return super().build_client_model().requires_grad_(False)

    def transform_batch(self, activations, labels):
        draws = np.random.random(), random.random(), torch.rand(()).item(), self.generator.random()
        return activations * (0.6 + sum(draws) / 5), labels
