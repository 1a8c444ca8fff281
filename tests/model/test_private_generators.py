"""Generators are found wherever augmentation libraries and their users keep them."""

import asyncio
import contextlib
import functools
import random
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils.data import Subset, random_split

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.task import ClientContext
from gpsl.settings import RunSettings, TrainingSettings
from tests.training.tasks import FEATURES, TASK_NAME, ConfigurableTask

MODULE_GENERATOR = np.random.default_rng()


class ClassLevelTransform:
    """Like MONAI's `Randomizable`."""

    R = np.random.RandomState()

    def __call__(self):
        return self.R.normal()


class SlotsTransform:
    __slots__ = ("py_random",)

    def __init__(self):
        self.py_random = random.Random()

    def __call__(self):
        return self.py_random.gauss()


class LazyTransform:
    @functools.cached_property
    def generator(self):
        return np.random.default_rng()

    def __call__(self):
        return self.generator.random()


def build_closure():
    generator = torch.Generator()
    generator.seed()
    return lambda: torch.rand((), generator=generator).item()


class NoiseDataset:
    def __init__(self, transforms):
        self.options = SimpleNamespace(transforms={"train": transforms})

    def __len__(self):
        return 8

    def __getitem__(self, index):
        return torch.tensor([draw() for draw in self.options.transforms["train"]] * (FEATURES // 2)), 0


class SeededSplitTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.generator = torch.Generator().manual_seed(42)

    def load_dataset(self, client):
        return random_split(range(100), [80, 20], self.generator)[0]

    def load_validation_dataset(self, client):
        return random_split(range(100), [80, 20], self.generator)[1]


def start_engine(task_name=TASK_NAME):
    return ClientEngine(RunSettings(TrainingSettings(task=task_name)), torch.device("cpu"))


@pytest.mark.parametrize(
    "build_transform",
    [
        ClassLevelTransform,
        SlotsTransform,
        LazyTransform,
        build_closure,
        lambda: np.random.default_rng().normal,
        lambda: random.Random().random,
        lambda: functools.partial(np.random.RandomState().uniform, 0, 1),
        lambda: lambda: MODULE_GENERATOR.random(),
    ],
    ids=["class", "slots", "lazy", "closure", "numpy_method", "builtin_method", "partial", "global"],
)
def test_augmentation_depends_only_on_the_key(build_transform):
    def start_loader():
        dataset = Subset(NoiseDataset([build_transform(), build_transform()]), range(8))
        return SampleLoader(dataset, start_engine())

    loader, rows = start_loader(), np.arange(3)
    first, second = (loader.load_rows(rows, window)[0][:, :2] for window in (1, 2))
    assert len(torch.cat([first, second]).unique()) == 12
    assert start_loader().load_rows(rows, 2)[0][:, :2].equal(second)


class UnresolvedProxy:
    @property
    def __class__(self):
        raise RuntimeError("the proxy has no target")


def test_search_passes_objects_that_resist_inspection():
    generator, loop = random.Random(), asyncio.new_event_loop()
    with contextlib.closing(loop):
        generators = PrivateGenerators([asyncio.Future(loop=loop), UnresolvedProxy(), generator])
    draws = [generators.seed_all(1) or generator.random() for _ in range(2)]
    assert draws[0] == draws[1]


def test_split_with_a_generator_of_the_task_keeps_its_seed_in_every_epoch():
    source = DatasetSource(start_engine(f"{__name__}:SeededSplitTask"), ClientContext("0"), 0)
    training, validation = random_split(range(100), [80, 20], torch.Generator().manual_seed(42))
    for epoch in range(3):
        assert source.load_training_dataset(epoch).indices == training.indices
        assert source.load_validation_dataset().indices == validation.indices


class UnseededShuffleTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.generators = [np.random.default_rng(), np.random.RandomState(), random.Random()]
        self.generators.append(np.random.default_rng(2**100))

    def load_dataset(self, client):
        return [generator.random() for generator in self.generators]


def test_first_epoch_seeds_only_the_generators_that_the_task_has_not_seeded():
    training = TrainingSettings(task=f"{__name__}:UnseededShuffleTask")
    settings = RunSettings(training, has_independent_seeds=True)
    first, second = (
        DatasetSource(
            ClientEngine(settings, torch.device("cpu")), ClientContext("0"), 0
        ).load_training_dataset(0)
        for _ in range(2)
    )
    assert first == second
    assert first[-1] == np.random.default_rng(2**100).random()


def test_shared_numpy_generators_with_system_entropy_are_unseeded():
    owner = [build(seed) for seed in (None, 7) for build in (np.random.default_rng, np.random.RandomState)]
    assert PrivateGenerators(owner).find_unseeded_paths(lambda: owner) == ["/0", "/1"]
