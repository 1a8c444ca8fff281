"""A client half's random numbers neither hide its mixing of samples nor count as mixing."""

import random

import numpy as np
import pytest
import torch
from torch.nn import functional

from gpsl.errors import TaskError
from tests.client import test_client_engine as models
from tests.client.test_client_engine import Layer
from tests.client.test_model_values import build_layer

start_engine = models.start_engine

RARE_GATES = {
    "random.randint": lambda _: random.randint(1, 5000) == 1,
    "random.randrange": lambda _: random.randrange(5000) == 4999,
    "random.choices": lambda _: random.choices([False, True], [999, 1])[0],
    "random.Random": lambda layer: layer.python_generator.random() < 0.001,
    "np.random.randint": lambda _: np.random.randint(5000) == 0,
    "np.random.binomial": lambda _: np.random.binomial(1, 0.001),
    "torch.randint": lambda _: torch.randint(5000, ()) == 0,
    "torch.randint with bounds": lambda _: torch.randint(1, 5000, (1,)) == 4999,
    "torch.bernoulli": lambda _: torch.bernoulli(torch.tensor(0.001)),
    "bernoulli_": lambda _: not torch.empty(()).bernoulli_(0.999),
    "uniform_": lambda _: torch.empty(1).uniform_(0, 1) < 0.001,
    "rand_like": lambda _: torch.rand_like(torch.zeros(())) > 0.999,
    "Bernoulli": lambda _: torch.distributions.Bernoulli(0.001).sample(),
}


@pytest.mark.parametrize("name", RARE_GATES)
def test_rare_branch_that_mixes_samples_is_refused(start_engine, name):
    attributes = dict(vars(random.Random))
    with pytest.raises(TaskError, match="other samples"):
        start_engine(
            lambda: build_layer(
                lambda layer, x: x.flip(0) if RARE_GATES[name](layer) else x, python_generator=random.Random()
            )
        )
    assert attributes == dict(vars(random.Random))


@pytest.mark.parametrize("name", RARE_GATES)
def test_rare_branch_within_each_sample_is_accepted(start_engine, name):
    engine, _ = start_engine(
        lambda: build_layer(
            lambda layer, x: x.flip(1) if RARE_GATES[name](layer) else x, python_generator=random.Random()
        )
    )
    assert engine.is_model_checked


def drop_packed_values(layer, inputs):
    """Column-major order gives the first sample's values positions that depend on the second sample."""
    is_used = inputs.T > 0
    packed = functional.dropout(inputs.T[is_used], 0.3, layer.training)
    return inputs.T.contiguous().masked_scatter(is_used, packed).T


def swap_dropped_values(layer, inputs):
    return inputs.where(functional.dropout(torch.ones_like(inputs), 0.3, layer.training) > 0, inputs.flip(0))


def test_functional_dropout_of_packed_values_is_no_mixing(start_engine):
    assert start_engine(lambda: Layer(drop_packed_values))[0].is_model_checked


def test_mixing_by_a_functional_dropout_mask_is_refused(start_engine):
    with pytest.raises(TaskError, match="other samples"):
        start_engine(lambda: Layer(swap_dropped_values))
