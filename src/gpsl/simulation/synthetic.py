"""The default task of a simulation: a Gaussian mixture and a small split multilayer perceptron."""

import functools
import math
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn
from torch.optim.lr_scheduler import LambdaLR
from torch.utils.data import Dataset

from gpsl.errors import ConfigurationError
from gpsl.model.task import ClientContext, Task
from gpsl.simulation.population import Population, build_population
from gpsl.simulation.samples import INPUT_SIZE, SampleGenerator
from gpsl.simulation.workload import MAX_SAMPLES, PopulationSettings, Workload

CUT_SIZE = 32
HIDDEN_SIZE = 128
LEARNING_RATE = 1e-3
HELD_OUT_SAMPLES = 100_000
VALIDATION_SAMPLES_PER_CLIENT = 100

_CONFIG_KEY = "synthetic"
_EVALUATION_BATCH_SIZE = 2000


class _SyntheticConfig(msgspec.Struct, frozen=True):
    seed: int
    population: PopulationSettings


def build_task_config(workload: Workload) -> dict[str, Any]:
    """Return the entries of `Task.config` from which `SyntheticTask` rebuilds the workload's population."""
    return {_CONFIG_KEY: msgspec.to_builtins(_SyntheticConfig(workload.training.seed, workload.population))}


@functools.lru_cache(maxsize=4)
def _build_data(encoded_config: bytes) -> tuple[Population, SampleGenerator]:
    """Return the state that all tasks of a process share. The held-out sources follow the clients."""
    try:
        config = msgspec.msgpack.decode(encoded_config, type=_SyntheticConfig)
    except msgspec.ValidationError as error:
        raise ConfigurationError(
            f"the synthetic task needs [task.{_CONFIG_KEY}] with seed and population: {error}"
        ) from error
    population = build_population(config.population, config.seed)
    counts, mixes = population.sample_counts, population.label_mixes
    nonempty_by_size = np.argsort(counts, kind="stable")[np.count_nonzero(counts == 0) :]
    smallest = nonempty_by_size[: max(1, len(nonempty_by_size) // 10)]
    held_out_mixes = [np.average(mixes, axis=0, weights=counts), mixes[smallest].mean(axis=0)]
    return population, SampleGenerator(np.vstack([mixes, *held_out_mixes]), config.seed)


class SyntheticDataset(Dataset[tuple[torch.Tensor, torch.Tensor]]):
    """`sample_count` samples of one source, from `first_index` on, generated on demand."""

    has_fixed_order = True
    stores_samples = False

    def __init__(
        self, generator: SampleGenerator, source: int, sample_count: int, first_index: int = 0
    ) -> None:
        self._generator, self._source = generator, source
        self._sample_count, self._first_index = sample_count, first_index
        self.is_held_out = first_index >= MAX_SAMPLES
        self.unreadable_indices: frozenset[int] = frozenset()

    def __len__(self) -> int:
        return self._sample_count

    def __getitem__(self, index: int) -> tuple[torch.Tensor, torch.Tensor]:
        inputs, labels = self.load_batch(np.array([index]))
        return inputs[0], labels[0]

    def get_sample_versions(self, indices: Iterable[int]) -> bytes:
        """The samples never change."""
        return b""

    def load_batch(self, indices: NDArray[np.integer[Any]]) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the collated inputs and labels at `indices`."""
        signed_indices = np.asarray(indices, dtype=np.int64)
        if len(signed_indices) and signed_indices.view(np.uint64).max() >= self._sample_count:
            raise IndexError(f"an index in {indices} is outside 0 to {self._sample_count - 1}")
        if self.unreadable_indices and not self.unreadable_indices.isdisjoint(signed_indices.tolist()):
            raise ValueError("the sample is corrupt (population.unreadable_fraction)")
        inputs, labels = self._generator.generate_samples(self._source, signed_indices + self._first_index)
        return torch.from_numpy(inputs), torch.from_numpy(labels)


class SyntheticTask(Task):
    """Classifies 128-dimensional Gaussian-mixture samples. `build_task_config` supplies its config."""

    @functools.cached_property
    def _data(self) -> tuple[Population, SampleGenerator]:
        return _build_data(msgspec.msgpack.encode(self.config.get(_CONFIG_KEY, {})))

    @property
    def population(self) -> Population:
        return self._data[0]

    @property
    def generator(self) -> SampleGenerator:
        return self._data[1]

    def build_client_model(self) -> nn.Module:
        return nn.Sequential(nn.Linear(INPUT_SIZE, CUT_SIZE), nn.ReLU())

    def build_server_model(self) -> nn.Module:
        return nn.Sequential(
            nn.Linear(CUT_SIZE, HIDDEN_SIZE),
            nn.ReLU(),
            nn.Linear(HIDDEN_SIZE, HIDDEN_SIZE),
            nn.ReLU(),
            nn.Linear(HIDDEN_SIZE, self.population.label_mixes.shape[1]),
        )

    def build_optimizer(self, parameters: Iterable[nn.Parameter]) -> torch.optim.Optimizer:
        return torch.optim.Adam(parameters, LEARNING_RATE)

    def build_scheduler(self, optimizer: torch.optim.Optimizer, total_steps: int) -> LambdaLR:
        return LambdaLR(optimizer, lambda step: 0.5 * (1 + math.cos(math.pi * min(1, step / total_steps))))

    def compute_loss(self, outputs: Any, labels: torch.Tensor) -> torch.Tensor:
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client: ClientContext) -> SyntheticDataset:
        source = self._get_client_index(client)
        sample_count = client.sample_count
        if sample_count is None:
            sample_count = int(self.population.sample_counts[source])
        dataset = SyntheticDataset(self.generator, source, sample_count)
        dataset.unreadable_indices = frozenset(self.population.draw_unreadable_indices(source).tolist())
        return dataset

    def load_validation_dataset(self, client: ClientContext) -> SyntheticDataset:
        source = self._get_client_index(client)
        return SyntheticDataset(self.generator, source, VALIDATION_SAMPLES_PER_CLIENT, MAX_SAMPLES)

    def select_metric_inputs(
        self, outputs: torch.Tensor, labels: torch.Tensor
    ) -> tuple[torch.Tensor, torch.Tensor]:
        """The outputs have one row for each sample, so validation needs no check passes."""
        return outputs, labels

    def _get_client_index(self, client: ClientContext) -> int:
        client_count = len(self.population.sample_counts)
        if not client.client_id.isdecimal() or int(client.client_id) >= client_count:
            raise ConfigurationError(
                f"the synthetic task has the clients '0' to '{client_count - 1}', not {client.client_id!r}"
            )
        return int(client.client_id)


def evaluate_accuracy(
    task: SyntheticTask, client_model: nn.Module, server_model: nn.Module
) -> dict[str, float]:
    """Return the held-out accuracy on the pooled mix and on the mean mix of the smallest 10% of clients.

    The models are left in evaluation mode.
    """
    model = nn.Sequential(client_model, server_model).eval()
    accuracies = {}
    first_source = len(task.population.sample_counts)
    for source, name in enumerate(("accuracy", "small_client_accuracy"), first_source):
        dataset = SyntheticDataset(task.generator, source, HELD_OUT_SAMPLES)
        correct_count = 0
        for indices in np.arange(HELD_OUT_SAMPLES).reshape(-1, _EVALUATION_BATCH_SIZE):
            inputs, labels = dataset.load_batch(indices)
            with torch.no_grad():
                correct_count += int((model(inputs).argmax(dim=1) == labels).sum())
        accuracies[name] = correct_count / HELD_OUT_SAMPLES
    return accuracies
