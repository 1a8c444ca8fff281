"""Refuses changes of the client half that the clients would miss, or whose effect would depend on timing.

If the server-side steps run ahead of the client-side updates (`client_rates.py`), they do so by a number of
steps that depends on when the clients reply. So those steps must not change what an update reads or saves.
They see the client-side weights that computed their activations, and none of that optimizer's state.
"""

from collections.abc import Generator, Mapping
from typing import Any, NoReturn, TypeVar

import torch
from torch.optim import Optimizer

from gpsl.errors import TaskError
from gpsl.model.splitting.model_part import list_model_parts
from gpsl.model.tensors import WeightsCodec
from gpsl.replica.trainer.optimizers.parameter_groups import list_optimized_tensors
from gpsl.replica.trainer.step.client_rates import has_task_code

_Result = TypeVar("_Result")


class ClientParameterError(TaskError):
    """The loss depends on a client-side parameter other than through the activations."""


class ClientGradientGuard:
    """Detects a gradient that the server-side step gives to the client half.

    After `split_model`, each half may have an unsplit model of its own, whose other layers never train.
    """

    def __init__(self, client: torch.nn.Module, server: torch.nn.Module) -> None:
        unsplit_models = (
            part.cut.model for half in (client, server) for part in list_model_parts(half).values()
        )
        server_parameters = set(server.parameters())
        self._names = {
            parameter: name
            for owner in (*unsplit_models, client)
            for name, parameter in owner.named_parameters()
            if parameter not in server_parameters
        }
        self.clear_gradients()

    def clear_gradients(self) -> None:
        for parameter in self._names:
            parameter.grad = None

    def check_gradients(self) -> None:
        """Raise if a backward pass has reached one of the parameters since `clear_gradients`."""
        for parameter, name in self._names.items():
            if parameter.grad is not None:
                raise ClientParameterError(
                    f"compute_loss or the server model uses the client-side parameter {name!r}, whose "
                    "gradient comes only from the clients; use the optimizer's weight_decay, or add a "
                    "penalty's gradient in its register_step_pre_hook"
                )


class _HiddenState(Mapping[Any, Any]):
    def _refuse_access(self, *_: object) -> NoReturn:
        raise _build_timing_error("read the client-side optimizer's state")

    __getitem__ = __iter__ = __len__ = _refuse_access


class ClientHalfGuard:
    def __init__(
        self, model: torch.nn.Module, optimizer: Optimizer | None, codec: WeightsCodec, is_pipelined: bool
    ) -> None:
        self._model, self._optimizer, self._codec = model, optimizer, codec
        self._is_pipelined = is_pipelined
        self._tensors = self._list_tensors()
        self._optimized_ids = list(map(id, list_optimized_tensors(optimizer)))
        self._window_weights: memoryview | None = None
        """The weights that the model has in place of the latest update's."""
        self.record_update()

    def isolate_steps(
        self, steps: Generator[None, None, _Result], weights: memoryview | None
    ) -> Generator[None, None, _Result]:
        """Run a window's server-side `steps`, whose activations come from the client-side `weights`."""
        if not (self._is_pipelined and self._optimizer):
            return (yield from steps)
        attributes, hidden_state = vars(self._optimizer), _HiddenState()
        while True:
            if weights is not None and weights is not self._window_weights:
                self._check_server_steps()
                self._codec.load_weights(weights)
                self._window_weights = weights
            state, attributes["state"] = attributes["state"], hidden_state
            try:
                next(steps)
            except StopIteration as end:
                return end.value  # type: ignore[no-any-return]
            finally:
                attributes["state"] = state
            yield

    def begin_update(self) -> None:
        """Call this before each client-side update."""
        self._check_server_steps()
        if self._window_weights is not None:
            self._codec.load_weights(self._weights)
            self._window_weights = None

    def record_update(self) -> None:
        """Call this after each client-side update."""
        tensors = self._list_tensors()
        for key, tensor in self._tensors.items():
            if tensors.get(key) is not tensor:
                raise TaskError(
                    f"the Task replaced the client-side tensor {key!r}, so the clients would not receive its "
                    "value; change it in place"
                )
        if self._is_pipelined:
            self._weights = self._codec.encode_weights()

    def _check_server_steps(self) -> None:
        if not self._is_pipelined:
            return
        if key := self._codec.find_changed_tensor(self._window_weights or self._weights):
            change = f"tensor {key!r}"
        elif list(map(id, list_optimized_tensors(self._optimizer))) != self._optimized_ids:
            change = "optimizer's parameters"
        elif self._optimizer and has_task_code(self._optimizer):
            change = "optimizer's hooks"
        else:
            return
        raise _build_timing_error(f"changed the client-side {change}")

    def _list_tensors(self) -> dict[str, torch.Tensor]:
        """Omit non-persistent buffers, which `ReadValues` watches."""
        tensors: dict[str, torch.Tensor] = dict(self._model.named_parameters())
        for path, module in self._model.named_modules():
            for key, buffer in module.named_buffers(path, recurse=False):
                if key.rpartition(".")[2] not in module._non_persistent_buffers_set:
                    tensors[key] = buffer
        return tensors


def _build_timing_error(action: str) -> TaskError:
    return TaskError(
        f"a server-side step {action}, so the result would depend on timing; "
        "do that in a hook that build_client_optimizer registers, or set training.window_steps = 1"
    )
