"""Refuses changes of the client half that the clients would miss, or whose effect would depend on timing.

With several windows in flight, the server-side steps run ahead of the client-side updates by a number of
steps that depends on when the clients reply. So those steps must not change what an update reads or saves.
"""

import torch
from torch.optim import Optimizer

from gpsl.errors import TaskError
from gpsl.model.model_part import list_model_parts
from gpsl.model.tensors import WeightsCodec
from gpsl.trainer.parameter_groups import describe_groups
from gpsl.trainer.scheduler_reads import SchedulerReads
from gpsl.trainer.scheduler_state import list_scheduler_functions


class ClientParameterError(TaskError):
    """The loss depends on a client-side parameter other than through the activations."""


class ClientGradientGuard:
    """After `split_model`, each half may have an unsplit model of its own, whose other layers never train."""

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


class ClientHalfGuard:
    def __init__(
        self,
        model: torch.nn.Module,
        optimizer: Optimizer | None,
        codec: WeightsCodec,
        pipeline_depth: int,
        scheduler: object,
    ) -> None:
        self._model, self._optimizer, self._codec = model, optimizer, codec
        self._is_pipelined = pipeline_depth > 1
        self._tensors = self._list_tensors()
        self._scheduler_values = SchedulerReads(list_scheduler_functions(scheduler).values())
        self.record_update()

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
            self._weights, self._groups = self._codec.encode_weights(), describe_groups(self._optimizer)
            self._scalars = self._scheduler_values.describe_scalars()

    def check_server_steps(self) -> None:
        """Call this before each client-side update."""
        if not self._is_pipelined:
            return
        changed_options = sorted(describe_groups(self._optimizer).items() ^ self._groups.items(), key=str)
        if key := self._codec.find_changed_tensor(self._weights):
            change = f"tensor {key!r}"
        elif changed_options:
            change = f"optimizer's {changed_options[0][0]}"
        elif changes := self._scheduler_values.describe_scalars().items() - self._scalars.items():
            raise TaskError(
                f"the client-side scheduler reads {min(changes)[0]!r}, which a server-side step has "
                "changed, so the result would depend on timing; use the scheduler's own step argument, "
                "or set training.window_steps = 1"
            )
        else:
            return
        raise TaskError(
            f"a server-side step changed the client-side {change}, so the result would depend on timing; "
            "change it in the client-side optimizer's hook or scheduler, or set training.window_steps = 1"
        )

    def _list_tensors(self) -> dict[str, torch.Tensor]:
        """Omit non-persistent buffers, which `ReadValues` watches."""
        tensors: dict[str, torch.Tensor] = dict(self._model.named_parameters())
        for path, module in self._model.named_modules():
            for key, buffer in module.named_buffers(path, recurse=False):
                if key.rpartition(".")[2] not in module._non_persistent_buffers_set:
                    tensors[key] = buffer
        return tensors
