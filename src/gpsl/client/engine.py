"""The client half's forward and backward passes. Clients in one process share one engine.

The engine keeps no autograd graph between requests: a backward pass repeats the forward pass with the same
weights, inputs and random state.
"""

from typing import Any

import torch
from torch.utils._pytree import tree_map_only

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout, RowType
from gpsl.model.direct_calls import compute_gradients
from gpsl.model.loading import build_client_model, compute_fingerprint, get_trainable_parameters, load_task
from gpsl.model.randomness import seed_generators
from gpsl.model.tensors import WeightsCodec, decode_rows, encode_tensor, get_row_type, get_torch_dtype
from gpsl.settings import RunSettings

INPUT_CACHE_BYTES = 512 * 2**20

ChunkKey = tuple[int, int, int]
"""Window, client index and chunk index. With the seed, it determines a chunk's random state."""


class InputCache:
    """Saves a backward pass from loading its samples again. It holds inputs of the latest attempt only.

    A full cache refuses new entries. Evicting the oldest would remove those that are needed next.
    """

    def __init__(self) -> None:
        self._attempt = 0
        self._entries: dict[ChunkKey, torch.Tensor] = {}
        self._total_bytes = 0

    def put_inputs(self, attempt: int, key: ChunkKey, inputs: Any) -> None:
        if attempt > self._attempt:
            self._attempt, self._entries, self._total_bytes = attempt, {}, 0
        self.pop_inputs(attempt, key)
        if (
            attempt == self._attempt
            and isinstance(inputs, torch.Tensor)
            and self._total_bytes + inputs.nbytes <= INPUT_CACHE_BYTES
        ):
            self._entries[key] = inputs
            self._total_bytes += inputs.nbytes

    def has_inputs(self, attempt: int, key: ChunkKey) -> bool:
        return attempt == self._attempt and key in self._entries

    def pop_inputs(self, attempt: int, key: ChunkKey) -> torch.Tensor | None:
        if not self.has_inputs(attempt, key):
            return None
        inputs = self._entries.pop(key)
        self._total_bytes -= inputs.nbytes
        return inputs


class ClientEngine:
    def __init__(self, settings: RunSettings, device: torch.device) -> None:
        self.training = settings.training
        self.device = device
        torch.set_num_threads(self.training.client_threads)
        self.task = load_task(settings)
        self.input_cache = InputCache()
        self._model = build_client_model(self.task, self.training.seed, device)
        self._parameters = get_trainable_parameters(self._model)
        self._codec = WeightsCodec(self._model)
        self._wire_dtype = get_torch_dtype(self.training.activation_dtype)
        self.fingerprint = compute_fingerprint(self.training.task, self._model)

    def measure_layout(self, inputs: Any, labels: torch.Tensor) -> Layout:
        buffers = {name: buffer.clone() for name, buffer in self._model.named_buffers()}
        with torch.no_grad():
            outputs = self._model(self._copy_to_device(inputs))
        for name, buffer in self._model.named_buffers():
            if name not in buffers or encode_tensor(buffer) != encode_tensor(buffers[name]):
                raise TaskError(
                    f"the client model changes buffer {name!r} in its forward pass, but only its parameters "
                    "are synchronized between clients; move that layer to the server model"
                )
        if not isinstance(outputs, torch.Tensor) or not outputs.is_floating_point():
            raise TaskError("the client model must return one floating-point tensor")
        if outputs.shape[:1] != labels.shape[:1] or outputs.numel() == 0 or labels.numel() == 0:
            raise TaskError(
                f"the client model returned shape {list(outputs.shape)} for labels of shape "
                f"{list(labels.shape)}; both need one non-empty row for each sample"
            )
        row_type = get_row_type(outputs)
        return Layout(
            RowType(self.training.activation_dtype, row_type.shape), get_row_type(labels), row_type.dtype
        )

    def run_forward(self, weights: memoryview, inputs: Any, key: ChunkKey) -> memoryview:
        with torch.no_grad():
            return encode_tensor(self._run_model(weights, inputs, key).to(self._wire_dtype))

    def run_validation(self, weights: memoryview, inputs: Any) -> memoryview:
        self._model.eval()
        try:
            return self.run_forward(weights, inputs, (0, 0, 0))
        finally:
            self._model.train()

    def run_backward(
        self,
        weights: memoryview,
        inputs: Any,
        key: ChunkKey,
        activation_gradients: memoryview,
        layout: Layout,
    ) -> torch.Tensor:
        """Return the concatenated float32 gradients of the trainable parameters."""
        if not self._parameters:
            return torch.empty(0)
        outputs = self._run_model(weights, inputs, key)
        output_gradients = decode_rows(activation_gradients, layout.activation_gradient).to(outputs)
        gradients = compute_gradients(outputs, tuple(self._parameters), output_gradients)
        return torch.cat([gradient.to_dense().reshape(-1) for gradient in gradients]).float()

    def _run_model(self, weights: memoryview, inputs: Any, key: ChunkKey) -> torch.Tensor:
        self._codec.load_weights(weights)
        seed_generators(self.device, self.training.seed, "client pass", *key)
        outputs: torch.Tensor = self._model(self._copy_to_device(inputs))
        return outputs

    def _copy_to_device(self, inputs: Any) -> Any:
        """Copy even on the CPU: an in-place first layer must not change the inputs of the backward pass."""
        if isinstance(inputs, torch.Tensor):
            return inputs.to(self.device, copy=True)
        return tree_map_only(torch.Tensor, self._copy_to_device, inputs)
