"""A `random.Random` of a module or class gets the run's seed only if the program gave it none."""

import random

import pytest

from gpsl.model.private_generators import PrivateGenerators


@pytest.mark.parametrize("word_count", [0, 1, 624, 625, 100_000])
def test_shared_python_generator_with_system_entropy_is_unseeded(word_count):
    owner = [random.Random(seed) for seed in (None, 0, 42, -7, 2**200, 0.5, "split", bytes(range(256)))]
    for generator in owner:
        generator.getrandbits(32 * word_count)
    assert PrivateGenerators(owner).find_unseeded_paths(lambda: owner) == ["/0"]
