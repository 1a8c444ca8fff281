"""The process of one shard. It runs the unmodified server model on its rows, with generators of its own."""

import contextlib
import time
from typing import Any

import msgspec
import torch
from torch.utils._pytree import tree_flatten, tree_unflatten

from gpsl.errors import TaskError
from gpsl.model.loading import describe_exception, load_task, select_device
from gpsl.model.precision import select_precision
from gpsl.model.randomness import derive_seed, seed_generators, seed_torch
from gpsl.model.state.codec import encode_tree
from gpsl.model.task_modules import TASK_MODULES
from gpsl.model.tensors import decode_tensor, encode_tensor
from gpsl.protocol.checksum import compute_checksum, split_bytes
from gpsl.replica.trainer.build import describe_build, describe_task_code
from gpsl.replica.trainer.cpu.threads import set_trainer_threads
from gpsl.replica.trainer.shards import messages
from gpsl.replica.trainer.shards.batch_norm import intercept_batch_norm
from gpsl.replica.trainer.shards.channel import Channel
from gpsl.replica.trainer.shards.forward_state import (
    list_state_changes,
    load_forward_state,
    save_forward_state,
)
from gpsl.replica.trainer.shards.probe import PassProbe
from gpsl.replica.trainer.shards.tensor_data import copy_tensor, pack_optional, pack_tensor, view_tensor
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import PipelineSettings, RunSettings


class _PassDiscarded(BaseException):
    """Unwinds the model's code. It is no `Exception`, so that the model does not handle it."""


def serve_shard(channel: Channel, settings: RunSettings, device_name: str, has_native_kernel: bool) -> None:
    """Serve until an error, after which the host ends this process."""
    try:
        device, training = select_device(device_name), settings.training
        shard = _Shard(channel, settings, device)
        build = msgspec.structs.replace(
            describe_build(device, has_native_kernel),
            task_digest=describe_task_code(training, device),
            data_digests=TASK_MODULES.get_data_digests(training.task),
        )
        channel.send_message(messages.Ready(build))
        shard.serve_passes()
    except (Exception, SystemExit) as error:
        channel.send_message(messages.Failure(describe_exception(error)))


class _Shard:
    def __init__(self, channel: Channel, settings: RunSettings, device: torch.device) -> None:
        self._channel, self._training, self._device = channel, settings.training, device
        self._model = SplitModel(load_task(settings), settings.training.seed, device)
        self._parameters = dict(self._model.server.model.named_parameters())
        self._plan: tuple[PipelineSettings, int] | None = None
        intercept_batch_norm(self._gather_statistics)
        self._request: Any = None
        self._received_at = 0.0
        self._state: messages.ForwardState = {}
        self._checksums: dict[str, bytes] = {}

    def serve_passes(self) -> None:
        self._receive_request()
        while True:
            self._build_optimizers(self._request.options)
            with self._model.state.preserve_values(), contextlib.suppress(_PassDiscarded):
                self._run_pass(self._request)

    def _build_optimizers(self, options: messages.PassOptions) -> None:
        if self._plan != (plan := (options.pipeline, options.total_steps)):
            self._plan = plan
            self._model.state.reset_values()
            self._model.reset_optimizers(*plan)
            for parameter in self._parameters.values():  # The leader runs the hooks, on the whole gradient.
                for hooks in (parameter._backward_hooks, parameter._post_accumulate_grad_hooks):
                    (hooks or {}).clear()

    def _run_pass(self, request: messages.BeginPass) -> None:
        options, model = request.options, self._model.server.model
        self._load_model(request)
        inputs = copy_tensor(request.inputs[0], self._device).requires_grad_(request.needs_input_gradient)
        # NumPy's and Python's generators are equal in all shards, so their draws apply to the whole batch.
        seed_generators(self._device, options.seed)
        seed_torch(self._device, shard_seed := derive_seed(options.seed, "shard", request.first_shard))
        self._model.seed_private_generators(shard_seed)
        probe = PassProbe()
        with contextlib.ExitStack() as stack:
            if options.is_probe:
                stack.enter_context(probe)
                stack.enter_context(probe.trace_modules(model, len(inputs)))
            else:
                stack.enter_context(select_precision(self._training, self._device))
            # Autograd forbids an in-place first layer on a leaf and on its views, but not on this alias.
            outputs = model(torch.ops.aten._unsafe_view(inputs, inputs.shape))
        tensors, structure = _flatten_outputs(outputs, len(inputs))
        backward: messages.BeginBackward = self._send_result(
            messages.Outputs(
                structure,
                list(map(pack_tensor, tensors)),
                [tensor.requires_grad for tensor in tensors],
                self._list_state_changes(),
                encode_tree([probe.draw_count, probe.row_sums]),
            )
        )
        gradients = zip(tensors, backward.output_gradients[0], strict=True)
        pairs = [(x, copy_tensor(data, self._device)) for x, data in gradients if data and x.requires_grad]
        with probe if options.is_probe else contextlib.nullcontext():
            torch.autograd.backward([tensor for tensor, _ in pairs], [gradient for _, gradient in pairs])
        self._send_result(
            messages.Gradients(pack_optional(inputs.grad), self._list_state_changes()),
            messages.Subtotal(request.first_shard, 1, self._pack_gradients()),
        )

    def _load_model(self, request: messages.BeginPass) -> None:
        set_trainer_threads(request.options.thread_count, self._device)
        if request.options.is_float64:
            self._model.server.model.double()
        for parameter, data, is_trainable in zip(
            self._parameters.values(), request.parameters, request.trainable_flags, strict=True
        ):
            parameter.grad, parameter.requires_grad = None, is_trainable
            parameter.detach().copy_(view_tensor(data))
        self._model.state.reset_transient_attributes()
        load_forward_state(self._model, request.state)
        self._state = save_forward_state(self._model, request.state)
        # One shard suffices to find a layer that writes to its parameters.
        self._checksums = self._hash_parameters() if request.first_shard == 0 else {}

    def _hash_parameters(self) -> dict[str, bytes]:
        return {name: compute_checksum(split_bytes(encode_tensor(x))) for name, x in self._parameters.items()}

    def _pack_gradients(self) -> list[messages.TensorData | None]:
        checksums = self._hash_parameters() if self._checksums else {}
        for name, parameter in self._parameters.items():
            if checksums.get(name) != self._checksums.get(name):
                raise TaskError(
                    f"the model writes to its parameter {name!r}, which only the optimizer may do"
                )
            if parameter.grad is not None and parameter.grad.is_sparse:
                raise TaskError(f"the parameter {name!r} has a sparse gradient")
        return [pack_optional(parameter.grad) for parameter in self._parameters.values()]

    def _list_state_changes(self) -> messages.ForwardState:
        previous, self._state = self._state, save_forward_state(self._model, self._state)
        return list_state_changes(previous, self._state)

    def _gather_statistics(self, values: torch.Tensor) -> torch.Tensor:
        reply = self._send_result(messages.Statistics(bytes(encode_tensor(values))))
        shape = len(reply.content) // values.nbytes, *values.shape
        return decode_tensor(reply.content, values.dtype, shape).to(values.device)

    def _send_result(self, result: messages.ShardResult, *subtotals: messages.Subtotal) -> Any:
        """Return the next request, unless it begins another pass."""
        busy_s = time.perf_counter() - self._received_at
        self._channel.send_message(messages.Results([result], list(subtotals), busy_s))
        self._receive_request()
        if isinstance(self._request, messages.BeginPass):
            raise _PassDiscarded
        return self._request

    def _receive_request(self) -> None:
        self._request = self._channel.receive_message()
        self._received_at = time.perf_counter()


def _flatten_outputs(outputs: Any, row_count: int) -> tuple[list[torch.Tensor], bytes]:
    """Return the tensors, and `Outputs.structure`."""
    leaves, specification = tree_flatten(outputs)
    tensors = [leaf for leaf in leaves if leaf is not None]
    for leaf in tensors:
        if not (isinstance(leaf, torch.Tensor) and leaf.shape[:1] == (row_count,)):
            found = f"the shape {list(leaf.shape)}" if torch.is_tensor(leaf) else f"a {type(leaf).__name__}"
            raise TaskError(
                f"each output must be a tensor with one row for each of the shard's {row_count} samples, "
                f"but the model returns {found}"
            )
    indices = iter(range(len(tensors)))
    return tensors, encode_tree(
        tree_unflatten([x if x is None else next(indices) for x in leaves], specification)
    )
