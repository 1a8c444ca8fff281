"""The client half's forward and backward passes. Clients in one process share one engine.

A backward pass uses its forward pass's autograd graph if the cache had space for it. That graph refers to the
model's parameters, so their values are loaded again first. Otherwise it repeats the forward pass with the
same weights, inputs and random state, and verifies by a checksum that it reproduced the activations.
"""

import contextlib
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch

from gpsl.client.checks.global_changes import apply_changes, undo_global_changes
from gpsl.client.checks.model_checker import ModelChecker
from gpsl.client.checks.server_values import ServerValueGuard
from gpsl.client.checks.split_check import check_split_model
from gpsl.client.passes.client_model import ClientModel
from gpsl.client.passes.cut_state import CutState
from gpsl.client.passes.pass_cache import ChunkKey, PassCache, RetainedGraph, count_input_bytes
from gpsl.client.passes.pure_layers import has_only_pure_layers
from gpsl.client.policy import ClientPolicy
from gpsl.client.shared_task import SharedTask
from gpsl.errors import DataError, TaskError
from gpsl.ledger.layout import Layout, RowType
from gpsl.model.client_definition import compute_definition_digest
from gpsl.model.determinism import order_cpu_kernels
from gpsl.model.gradients import compute_gradient
from gpsl.model.loading import load_task
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import save_generators
from gpsl.model.splitting.model_part import list_model_parts
from gpsl.model.state.mutable_state import Change
from gpsl.model.tensors import (
    decode_row_parts,
    encode_rows,
    get_row_type,
)
from gpsl.protocol import error_codes
from gpsl.protocol.checksum import CHECKSUM_SLICE_BYTES, compute_checksum, split_bytes
from gpsl.settings import RunSettings
from gpsl.working_directory import RestoringDirectory

MIN_RETAINED_PASS_S = 0.005
"""A forward pass of less CPU time is not worth the memory of its graph."""
MAX_PURE_GRAPH_BYTES = 2**16
"""A shorter pass keeps a graph of up to this size, if its repetition could detect nothing."""


class PassMismatchError(TaskError, DataError):
    """Two passes over one chunk differ, so a gradient would belong to other activations."""

    code = error_codes.PASS_MISMATCH


def _count_slice_rows(outputs: torch.Tensor) -> int:
    return max(1, len(outputs) * CHECKSUM_SLICE_BYTES // outputs.nbytes)


class _PassChecksums:
    """The checksums of the latest attempt's activations whose window has not committed."""

    def __init__(self) -> None:
        self._attempt = 0
        self._checksums: dict[tuple[int, ChunkKey], bytes] = {}

    def verify_activations(self, attempt: int, key: ChunkKey, slices: Iterable[memoryview]) -> None:
        """Record the chunk's first pass, and compare each later one with it."""
        if attempt > self._attempt:
            self._attempt, self._checksums = attempt, {}
        checksum = compute_checksum(slices)
        if self._checksums.setdefault((attempt, key), checksum) != checksum:
            raise PassMismatchError(
                f"two passes over the same samples of window {key[0]} gave different activations: a sample "
                "changed between them, or the dataset or the client model keeps state or creates an "
                "unseeded generator"
            )

    def combine_checksums(self, keys: list[ChunkKey]) -> bytes:
        checksums = b"".join(self._checksums.get((self._attempt, key), b"") for key in keys)
        return checksums if len(keys) <= 1 else compute_checksum([memoryview(checksums)])

    def discard_checksum(self, key: ChunkKey) -> None:
        self._checksums.pop((self._attempt, key), None)

    def discard_windows(self, window_count: int) -> None:
        self._checksums = {key: value for key, value in self._checksums.items() if key[1][0] >= window_count}


class ClientEngine:
    def __init__(
        self,
        settings: RunSettings,
        device: torch.device,
        cache: PassCache | None = None,
        policy: ClientPolicy | None = None,
    ) -> None:
        self.policy = policy or ClientPolicy()
        self.policy.check_settings(settings)
        self.settings = settings
        self.training = settings.training
        self.departure_timeout_s = settings.cluster.departure_timeout_s
        self.has_independent_seeds = settings.has_independent_seeds
        self.device = device
        torch.set_num_threads(self.training.client_threads)
        order_cpu_kernels(self.training.client_threads, device)
        self.task = load_task(settings)
        self.task_generators = PrivateGenerators(self.task)
        self.unseeded_generator_paths: list[str] = []
        if self.has_independent_seeds:
            self.unseeded_generator_paths = self.task_generators.find_unseeded_paths(
                lambda: load_task(settings)
            )
        self.last_loaded_epoch: int | None = None
        """The epoch of the last `load_dataset` call on `task`, for any client."""
        self.load_count = 0
        self.loader_process_count = 0
        """The most processes that load a slow dataset. With 0, this process loads every sample."""
        self.on_progress: Callable[[], None] = lambda: None
        """Is called before and after each load of samples."""
        self.client_indices: set[int] = set()
        """The clients that use `task`. Only a simulation has several."""
        self.modified_dataset_types: set[type] = set()
        """The dataset types whose loading has changed a stored sample, which `task` may have cached."""
        self.loaded_clients: set[int] = set()
        """The clients whose `load_dataset` has run on `task`, with no attribute overwritten since."""
        self.output_shape: tuple[int, ...] = ()
        """The shape of one row in the last forward or validation pass."""
        self.cache = cache or PassCache(may_grow=False)
        self._graph_bytes_per_input_byte = 0.0
        """0 if no graph is retained."""
        self._checksums = _PassChecksums()
        self._committed_window_count = 0
        self._half = half = ClientModel(self.task, device)
        self._model, self._parameters, self._codec = half.module, half.parameters, half.codec
        if list_model_parts(self._model):
            half.cut_state = CutState(self.task, self._model)
        self._initial_weights = half.initial_weights
        self.server_values = ServerValueGuard(self.task, self._model)
        self._builder_directory = RestoringDirectory()
        self.unseeded_generator_paths += self.task_generators.add_new_generators(self.task)
        self.is_model_checked = False
        self._checked_epochs: set[int | None] = set()
        self.fingerprint = compute_definition_digest(self.task, self._model)
        self._checker, self._checker_changes = self._build_checker()

    def share_task(self, shared_task: SharedTask) -> None:
        """Give each client its own values of `task`. They share the model."""
        models = [self._model, *(part.cut.model for part in list_model_parts(self._model).values())]
        modules = [module for model in models for module in model.modules()]
        shared_task.add_task(self.task, [self.loaded_clients], modules, lambda: self.server_values.call_count)

    @contextlib.contextmanager
    def forbid_weight_changes(self, method_name: str) -> Iterator[None]:
        """Raise an error if the block changes a weight.

        Each pass loads the committed weights, which would silently undo that.
        """
        self._codec.load_weights(self._initial_weights)
        yield
        if name := self._codec.find_changed_tensor(self._initial_weights):
            raise TaskError(
                f"{method_name} changed the client model's {name!r}, which all clients share; set it in "
                "build_client_model, or keep a client's own values in its dataset"
            )

    @contextlib.contextmanager
    def shift_parameters(self) -> Iterator[None]:
        """Change every trainable parameter, as a step of training would."""
        for parameter in self._parameters:
            parameter.data.add_(torch.rand_like(parameter))
        try:
            yield
        finally:
            self._codec.load_weights(self._initial_weights)

    def measure_layout(self, inputs: Any, labels: torch.Tensor) -> Layout:
        with apply_changes(self._checker_changes):
            outputs = self._checker.compute_outputs(inputs)
        if not isinstance(outputs, torch.Tensor) or not outputs.is_floating_point():
            raise TaskError("the client model must return one floating-point tensor")
        if outputs.shape[:1] != labels.shape[:1] or outputs.numel() == 0 or labels.numel() == 0:
            raise TaskError(
                f"the client model returned shape {list(outputs.shape)} for labels of shape "
                f"{list(labels.shape)}; both need one non-empty row for each sample"
            )
        row_type = get_row_type(outputs)
        layout = Layout(
            RowType(self.training.activation_dtype, row_type.shape),
            get_row_type(labels),
            row_type.dtype,
            self.training.gradient_dtype,
        )
        self.policy.check_row(layout.value_count, layout, self.settings)
        return layout

    def check_model(self, inputs: Any, other_inputs: Any, further_pairs: Iterable[Any] = ()) -> None:
        """Refuse a model that split training would change. The batches share the first of two samples."""
        further_pairs = list(further_pairs)  # The dataset must load them with the serving instance's globals.
        with apply_changes(self._checker_changes):
            self._checker.check_model(inputs, other_inputs, further_pairs)
        if list_model_parts(self._model):
            with self._builder_directory, undo_global_changes(self.task, self._model):
                check_split_model(self.settings, other_inputs)
        self._half.duplicates_single_row = self._checker.duplicates_single_row
        with apply_changes(self._checker_changes):
            self._graph_bytes_per_input_byte = self._checker.measure_graph_ratio(inputs, other_inputs)
        self.is_model_checked = True

    def _build_checker(self) -> tuple[ModelChecker, list[Change]]:
        """Its passes have invented weights, so it has its own instance of a model with the Task's code.

        Call this before any `load_dataset`, whose values a constructor may reset. Also return that
        instance's changes of the global state, which apply only during the checks.
        """
        if has_only_pure_layers(self._model):
            return ModelChecker(self._half), []
        with (
            self._builder_directory,
            undo_global_changes(self.task, self._model, checks_large_arrays=True) as changes,
        ):
            checker = ModelChecker(ClientModel(load_task(self.settings), self.device))
        return checker, changes

    def discard_windows(self, window_count: int) -> None:
        """Release the checksums of the first `window_count` windows, which have committed."""
        if window_count > self._committed_window_count:
            self._committed_window_count = window_count
            self._checksums.discard_windows(window_count)

    def discard_chunks(self, keys: Iterable[ChunkKey]) -> None:
        """The next forward pass of each chunk may have other samples."""
        for key in keys:
            self._checksums.discard_checksum(key)

    def combine_checksums(self, keys: list[ChunkKey]) -> bytes:
        """Return one checksum of the chunks' activations in the latest attempt; empty without a chunk."""
        return self._checksums.combine_checksums(keys)

    def run_forward(
        self, weights: memoryview, inputs: Any, key: ChunkKey, attempt: int | None = None
    ) -> memoryview:
        """Return the activations. With `attempt`, that attempt's backward pass must reproduce them."""
        self.server_values.check_violation()
        if self.is_model_checked and self.last_loaded_epoch not in self._checked_epochs:
            with apply_changes(self._checker_changes):
                self._checker.check_committed_weights(weights)
            self._checked_epochs.add(self.last_loaded_epoch)
        started_at, is_pure = time.thread_time(), self._is_pure_pass(inputs)
        # PyTorch chooses some kernels by `requires_grad`, so both passes run in the same mode.
        with torch.set_grad_enabled(attempt is not None):
            outputs = self._half.run_pass(weights, inputs, None if is_pure else key)
            activations = self._encode_activations(outputs)
        self._set_output_shape(outputs.shape[1:])
        if not is_pure:
            self._half.check_weights(weights)
        if attempt is not None:
            slice_bytes = _count_slice_rows(outputs) * len(activations) // len(outputs)
            self._checksums.verify_activations(attempt, key, split_bytes(activations, slice_bytes))
            graph_bytes = round(self._graph_bytes_per_input_byte * count_input_bytes(inputs))
            if graph_bytes and (
                (is_pure and graph_bytes <= MAX_PURE_GRAPH_BYTES)
                or time.thread_time() - started_at >= MIN_RETAINED_PASS_S
            ):
                graph = RetainedGraph(inputs, outputs, (lambda: None) if is_pure else save_generators())
                self.cache.put_graph(attempt, key, graph, graph_bytes)
        return activations

    def run_validation(self, weights: memoryview, inputs: Any) -> memoryview:
        versions = [parameter._version for parameter in self._model.parameters()]
        try:
            outputs = self._half.run_evaluation_pass(self._codec.get_validation_weights(weights), inputs)
            self._set_output_shape(outputs.shape[1:])
            return self._encode_activations(outputs)
        finally:
            if versions != [parameter._version for parameter in self._model.parameters()]:
                self._graph_bytes_per_input_byte = 0.0  # Autograd would refuse the retained graphs.

    def _set_output_shape(self, shape: torch.Size) -> None:
        """The policy also applies to a dataset that had no readable row for `measure_layout`."""
        if shape != self.output_shape:
            self.policy.check_row(shape.numel(), f"activations of shape {list(shape)}", self.settings)
            self.output_shape = tuple(shape)

    def run_backward(
        self,
        weights: memoryview,
        inputs: Any,
        key: ChunkKey,
        activation_gradients: memoryview | list[memoryview],
        layout: Layout,
        attempt: int | None = None,
    ) -> torch.Tensor:
        """Return the concatenated float32 gradients of the trainable parameters."""
        if not self._parameters:
            return torch.empty(0)
        if attempt is None:
            outputs = self._half.run_pass(weights, inputs, key)
        else:
            outputs = self._restore_forward_pass(weights, inputs, key, attempt)
        parts = activation_gradients if isinstance(activation_gradients, list) else [activation_gradients]
        output_gradients = decode_row_parts(parts, layout.activation_gradient, outputs)
        return compute_gradient(outputs, output_gradients, self._parameters)

    def _restore_forward_pass(
        self, weights: memoryview, inputs: Any, key: ChunkKey, attempt: int
    ) -> torch.Tensor:
        if (graph := self.cache.pop_graph(attempt, key, inputs)) and self._graph_bytes_per_input_byte:
            self._codec.load_weights(weights)
            graph.restore_generators()
            return graph.outputs
        outputs = self._half.run_pass(weights, inputs, key)
        row_count = _count_slice_rows(outputs)
        slices = outputs.detach().split(row_count) if row_count < len(outputs) else [outputs]
        self._checksums.verify_activations(attempt, key, map(self._encode_activations, slices))
        return outputs

    def _is_pure_pass(self, inputs: Any) -> bool:
        return type(inputs) is torch.Tensor and has_only_pure_layers(self._model)

    def _encode_activations(self, outputs: torch.Tensor) -> memoryview:
        return encode_rows(outputs, self.training.activation_dtype)
