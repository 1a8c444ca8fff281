"""A client half for checks. It can take other weights than training would, and return to its built state."""

import contextlib
import math
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from gpsl.client.checks.model_check import disable_training_mode
from gpsl.client.passes.client_model import ClientModel
from gpsl.client.passes.pure_layers import has_only_pure_layers
from gpsl.model.gradients import compute_gradient
from gpsl.model.randomness import sample_generators
from gpsl.model.state.watched_objects import WatchedObjects

MIN_VECTOR_MAGNITUDE = 0.3
"""The magnitude that a bias or a gate is taken to reach in training."""

_Tables = dict[int, tuple[Any, int | None]]
"""By `id`, each embedding table with its `padding_idx`."""


class PassValues(NamedTuple):
    outputs: torch.Tensor
    gradient: torch.Tensor


class _EmbeddingLookups(TorchFunctionMode):
    def __init__(self) -> None:
        super().__init__()
        self.tables: _Tables = {}

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func in (functional.embedding, functional.embedding_bag):  # Both pass their options by keyword.
            self.tables[id(args[1])] = args[1], kwargs["padding_idx"]
        return func(*args, **(kwargs or {}))


class ProbeModel:
    def __init__(self, model: ClientModel) -> None:
        self.model = model
        self._built_state: WatchedObjects | None = None
        self._lookups = _EmbeddingLookups()

    def record_lookups(self, inputs: Any) -> None:
        """Find the tables that the model passes to `functional.embedding`, for `perturb_weights`."""
        if not has_only_pure_layers(self.model.module):
            with contextlib.suppress(Exception), torch.no_grad(), self._lookups:  # Training reports it.
                self.model.run_pass(self.model.initial_weights, inputs)
            self.reset_state()

    @property
    def built_objects(self) -> WatchedObjects:
        """Within `undo_passes`, what the module held before the block."""
        assert self._built_state
        return self._built_state

    @contextlib.contextmanager
    def undo_passes(self) -> Iterator[None]:
        """Leave no cache of the block's passes, also in a global variable or a module of all instances."""
        self._built_state = state = self.model.record_objects()
        try:
            self.reset_state()
            yield
        finally:
            self._built_state = None
            state.undo_changes()
            state.clear_changed_caches()
            state.reset_transient_attributes()
            self.model.codec.load_weights(self.model.initial_weights)

    def reset_state(self) -> None:
        """Within `undo_passes`, make the module equal a new one."""
        self.built_objects.undo_changes()
        self.built_objects.clear_changed_caches()

    @contextlib.contextmanager
    def disable_training_mode(self) -> Iterator[None]:
        """Within `undo_passes`. A `reset_state` in the block keeps that mode."""
        state = self._built_state
        assert state
        with contextlib.ExitStack() as stack:
            state.undo_changes()
            stack.callback(state.accept_changes)
            stack.enter_context(disable_training_mode(self.model.module.modules()))
            state.accept_changes()
            stack.callback(state.undo_changes)
            yield

    def perturb_weights(
        self, weights: memoryview, scale: float, seed: int, is_frozen_kept: bool
    ) -> memoryview:
        """Move each parameter away from 0 by about `scale` times its magnitude, also one that starts at 0.

        A parameter outside the `state_dict` is skipped: no weights restore it, and training may share it.
        """
        model, generator = self.model, np.random.default_rng(seed)
        model.codec.load_weights(weights)
        stored_ids = set(map(id, model.module.state_dict(keep_vars=True).values()))
        padding_rows = _find_padding_rows(model.module, self._lookups.tables)
        for parameter in model.parameters if is_frozen_kept else model.module.parameters():
            if id(parameter) not in stored_ids:
                continue
            if type(parameter) is torch.nn.Parameter and _is_dense_float(values := parameter.data):
                floor = math.sqrt(len(values) / values.numel()) if values.ndim > 1 else MIN_VECTOR_MAGNITUDE
                magnitude = max(values.float().square().mean().sqrt().item(), floor)
                noise = _draw_normal(generator, values.shape).to(values)
                if id(parameter) in padding_rows:
                    noise[padding_rows[id(parameter)]] = 0
                values += scale * magnitude * torch.where(values == 0, noise, noise.abs() * values.sign())
        return memoryview(model.codec.encode_weights())

    def compute_values(self, weights: memoryview, inputs: Any, row_gradients: torch.Tensor) -> PassValues:
        """Run a forward and a backward pass. `row_gradients` has the shape of the expected outputs."""
        with torch.enable_grad():
            outputs = self.model.run_pass(weights, inputs)
        if outputs.shape != row_gradients.shape:
            raise ValueError(f"the outputs have shape {list(outputs.shape)}, not {list(row_gradients.shape)}")
        copy, parameters = outputs.detach().to("cpu", torch.float32, copy=True), self.model.parameters
        if not parameters:
            return PassValues(copy, torch.empty(0))
        return PassValues(copy, compute_gradient(outputs, row_gradients.to(outputs), parameters).cpu())

    def draw_row_gradients(self, weights: memoryview, inputs: Any) -> torch.Tensor:
        """Return gradients for the outputs of `inputs`, with the norm that a mean loss gives each row."""
        with torch.no_grad():
            shape = self.model.run_pass(weights, inputs).shape
        values = _draw_normal(np.random.default_rng(0), shape)
        return values / (math.sqrt(shape[1:].numel()) * self.model.training.batch_size)

    def draws_random_numbers(self, run_pass: Callable[[], object]) -> bool:
        model = self.model
        model.seed_pass((0, 0, 0))
        states = sample_generators(model.device), model.generators.encode_states()
        run_pass()
        return states != (sample_generators(model.device), model.generators.encode_states())


def _find_padding_rows(module: torch.nn.Module, tables: _Tables) -> dict[int, torch.Tensor]:
    """Return the indices of the rows that training leaves at 0, by the `id` of each embedding table."""
    layers = (x for x in module.modules() if isinstance(x, torch.nn.Embedding | torch.nn.EmbeddingBag))
    rows = {}
    for table, index in (*tables.values(), *((x._parameters.get("weight"), x.padding_idx) for x in layers)):
        if type(table) is torch.nn.Parameter and table.ndim == 2 and _is_dense_float(table):
            if not table.requires_grad:
                rows[id(table)] = (table.data == 0).all(dim=1).nonzero().flatten()
            elif index is not None:
                rows[id(table)] = torch.tensor([index])
    return rows


def _draw_normal(generator: np.random.Generator, shape: torch.Size) -> torch.Tensor:
    """`ConstantNoise` would replace PyTorch's numbers."""
    return torch.from_numpy(generator.standard_normal(tuple(shape), np.float32))


def _is_dense_float(values: torch.Tensor) -> bool:
    is_float = values.is_floating_point() and values.element_size() > 1
    return is_float and values.layout is torch.strided and values.numel() > 0
