"""The interface through which a model and its data plug in."""

import contextlib
import inspect
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

import torch
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.model.metrics import compute_default_metrics
from gpsl.model.value_log import ValueLog
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings


@dataclass(frozen=True)
class ClientContext:
    """Identifies the data that `Task.load_dataset` loads."""

    client_id: str
    epoch: int = 0
    """Counts from 0. The step that completes a run's last epoch borrows from the epoch after it."""
    data_dir: Path | None = None
    sample_count: int | None = None
    """The client's holding in the simulated population; None outside a simulation."""


class Task(ABC):
    """A split model and its data. Every replica and client constructs it without arguments."""

    config: dict[str, Any]
    """The `[task]` table. It is set before `__init__` runs."""

    training_settings: TrainingSettings = TrainingSettings()
    """The `[training]` table. It is set before `__init__` runs."""

    pipeline: PipelineSettings = PipelineSettings()
    """The run's pipeline settings. They are set before the optimizers are built."""

    transient_attributes: Collection[str] = ()
    """The names of caches and scratch values, in any object or module of the Task.

    They return to their initial values before each step and each client-side pass, so they carry no state.
    """

    _run_settings: RunSettings = RunSettings()
    """For the properties of a stored run that its models depend on."""

    _value_log: ValueLog | None = None

    @abstractmethod
    def build_client_model(self) -> torch.nn.Module:
        """Return the layers before the cut. They return one tensor and use no batch statistics."""

    @abstractmethod
    def build_server_model(self) -> torch.nn.Module:
        """Return the layers after the cut."""

    @abstractmethod
    def build_optimizer(self, parameters: Iterable[torch.nn.Parameter]) -> torch.optim.Optimizer:
        """Return the optimizer for one half of the model."""

    @abstractmethod
    def compute_loss(self, outputs: Any, labels: torch.Tensor) -> torch.Tensor:
        """Return the mean loss over the batch."""

    @abstractmethod
    def load_dataset(self, client: ClientContext) -> Dataset[Any]:
        """Return the client's `(input, label)` pairs as a dataset with a length.

        A dataset may also define `load_batch(indices) -> (inputs, labels)`, which receives a NumPy array
        and returns collated tensors. It replaces one `__getitem__` call per sample.
        """

    def build_client_optimizer(self, parameters: Iterable[torch.nn.Parameter]) -> torch.optim.Optimizer:
        """Return the optimizer for the client-side layers, which it updates once per window."""
        return self.build_optimizer(parameters)

    def build_scheduler(self, optimizer: torch.optim.Optimizer, total_steps: int) -> LRScheduler | None:
        """Return a learning-rate scheduler for one half, or None for a constant rate.

        It advances once per step. If the pool grows and the run exceeds `total_steps`, the last rate stays.
        """
        return None

    def transform_batch(self, activations: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, Any]:
        """Return the server model's inputs and `compute_loss`'s labels for one training batch, as for mixup.

        It receives the whole batch on the server, and gradients flow through it to the client half.
        """
        return activations, labels

    def get_sample_ids(self, dataset: Dataset[Any]) -> Sequence[str] | None:
        """Return a unique, stable id for each sample, or None to identify samples by index.

        With ids, the dataset may be reordered or extended during an epoch. Ids never leave the client.
        The default uses the dataset's `sample_ids` attribute, also through `Subset` and `ConcatDataset`.
        """
        return find_sample_ids(dataset)

    def load_validation_dataset(self, client: ClientContext) -> Dataset[Any] | None:
        """Return the client's held-out `(input, label)` pairs, or None if it has none."""
        return None

    def select_metric_inputs(self, outputs: Any, labels: torch.Tensor) -> tuple[Any, torch.Tensor]:
        """Return what `compute_metrics` needs of one validation batch, as its outputs and its labels.

        If this is overridden, the results of all batches are concatenated in dimension 0 without a check,
        and the validation loss is the weighted mean of the batches' losses.
        """
        return outputs, labels

    def compute_metrics(self, outputs: Any, labels: torch.Tensor) -> dict[str, float]:
        """Return validation metrics: by default accuracy, or per-class AUROC for label vectors."""
        return compute_default_metrics(outputs, labels)

    def log_value(self, name: str, value: torch.Tensor | float) -> None:
        """Record a number of this training step for `gpsl report` and TensorBoard, as a mean for each commit.

        It has no effect in validation, in the checks, or in a step that does not commit.
        """
        if self._value_log:
            self._value_log.add_value(name, value)

    def state_dict(self) -> dict[str, Any]:
        """Return the training state that gpsl cannot restore by itself, as tensors and plain values.

        It is saved after each window's server-side steps.
        """
        return {}

    def load_state_dict(self, state: dict[str, Any]) -> None:  # noqa: B027
        """Continue from a result of `state_dict`, whose tensors are on the CPU. It may undo later steps."""

    def export_state_dict(
        self, client_state: dict[str, torch.Tensor], server_state: dict[str, torch.Tensor]
    ) -> dict[str, torch.Tensor]:
        """Return the `state_dict` that `gpsl export` writes, for example that of the unsplit model.

        Unless it is overridden, two halves from `gpsl.split_model` are exported under their original keys.
        """
        return prefix_state_dicts(client_state, server_state)


def list_declared_names(kind: type) -> set[str]:
    """Return the names in the class's own `load_state_dict` and `set_extra_state`, which restore them."""
    classes = (cls for cls in kind.__mro__ if not cls.__module__.startswith("torch."))
    methods = (vars(cls).get(name) for cls in classes for name in ("load_state_dict", "set_extra_state"))
    codes = (inspect.unwrap(method).__code__ for method in methods if inspect.isfunction(method))
    return {name for code in codes for name in code.co_names}


def prefix_state_dicts(
    client_state: dict[str, torch.Tensor], server_state: dict[str, torch.Tensor]
) -> dict[str, torch.Tensor]:
    halves = {"client": client_state, "server": server_state}
    return {f"{half}.{key}": tensor for half, state in halves.items() for key, tensor in state.items()}


def find_sample_ids(
    dataset: Dataset[Any], get_prefix: Callable[[int, Dataset[Any]], str] = lambda index, _: f"{index}/"
) -> Sequence[str] | None:
    """A `Subset` that repeats a sample has no ids. A `ConcatDataset` adds `get_prefix` of each part."""
    if hasattr(dataset, "sample_ids"):
        return cast(Sequence[str] | None, dataset.sample_ids)
    if type(dataset) is Subset and (sample_ids := find_sample_ids(dataset.dataset, get_prefix)) is not None:
        sample_ids = list(sample_ids)  # A pandas Series is indexed by label, not by position.
        with contextlib.suppress(TypeError):  # A map-style dataset may have keys that are not integers.
            rows = [range(len(sample_ids))[index] for index in dataset.indices]
            if len(set(rows)) == len(rows):
                return [sample_ids[row] for row in rows]
    elif type(dataset) is ConcatDataset:
        prefixed_ids: list[str] = []
        for index, part in enumerate(dataset.datasets):
            if (ids := find_sample_ids(part, get_prefix)) is None:
                return None
            prefix = get_prefix(index, part)
            prefixed_ids += (f"{prefix}{sample_id}" for sample_id in ids)
        return prefixed_ids
    return None
