"""Refuses changes of the client half that the clients would miss, or whose effect would depend on timing.

With several windows in flight, the server-side steps run ahead of the client-side updates by a number of
steps that depends on when the clients reply. So those steps must not change what an update reads or saves.
"""

import torch
from torch.optim import Optimizer

from gpsl.errors import TaskError
from gpsl.model.tensors import WeightsCodec
from gpsl.trainer.parameter_groups import describe_groups


class ClientHalfGuard:
    def __init__(
        self, model: torch.nn.Module, optimizer: Optimizer | None, codec: WeightsCodec, pipeline_depth: int
    ) -> None:
        self._model, self._optimizer, self._codec = model, optimizer, codec
        self._is_pipelined = pipeline_depth > 1
        self._tensors = self._list_tensors()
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

    def check_server_steps(self) -> None:
        """Call this before each client-side update."""
        if not self._is_pipelined:
            return
        changed_options = sorted(describe_groups(self._optimizer).items() ^ self._groups.items(), key=str)
        if key := self._codec.find_changed_tensor(self._weights):
            change = f"tensor {key!r}"
        elif changed_options:
            change = f"optimizer's {changed_options[0][0]}"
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
