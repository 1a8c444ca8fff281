"""Both halves of the model with their optimizers, as the leader's trainer holds them."""

import math
from collections.abc import Callable, Iterable
from typing import Any

import safetensors.torch
import torch

from gpsl.errors import TaskError
from gpsl.model.loading import (
    build_client_model,
    build_server_model,
    convert_task_errors,
    find_shared_tensor,
    get_trainable_parameters,
)
from gpsl.model.state_codec import Snapshot, decode_state
from gpsl.model.task import Task
from gpsl.model.tensors import WeightsCodec
from gpsl.settings import PipelineSettings

OptimizerBuilder = Callable[[Iterable[torch.nn.Parameter]], torch.optim.Optimizer]

_PROBE_GRADIENTS = (1e-4, 1e-2)
_MAX_INVARIANT_STEP_RATIO = 2
"""Adam's ratio stays below this up to an `eps` of 1e-4. That of SGD is 100."""


class ModelHalf:
    """One half with its optimizer and scheduler. A half without trainable parameters has neither."""

    def __init__(
        self, name: str, model: torch.nn.Module, task: Task, build_optimizer: OptimizerBuilder
    ) -> None:
        self.name = name
        self.model = model
        self.parameters = get_trainable_parameters(model)
        self.optimizer: torch.optim.Optimizer | None = None
        self.scheduler: torch.optim.lr_scheduler.LRScheduler | None = None
        self._scheduler_steps_left = 0
        self._task = task
        self._build_optimizer = build_optimizer

    def reset_optimizer(self, total_steps: int) -> None:
        self._scheduler_steps_left = total_steps - 1
        if not self.parameters:
            return
        with convert_task_errors(f"building the {self.name}-side optimizer and scheduler"):
            self.optimizer = self._build_optimizer(self.parameters)
            if not isinstance(self.optimizer, torch.optim.Optimizer):
                raise TaskError(f"build_optimizer returned {type(self.optimizer).__name__}, not an Optimizer")
            self.scheduler = self._task.build_scheduler(self.optimizer, total_steps)

    def measure_scale_invariance(self) -> bool:
        """Return whether a 100 times larger gradient gives a step of similar size: True for Adam, not SGD.

        The weights, the optimizer and the scheduler are unchanged afterwards.
        """
        if not self.parameters:
            return True
        with convert_task_errors(f"a step of the {self.name}-side optimizer"):
            small_norms, large_norms = map(self._measure_step_norms, _PROBE_GRADIENTS)
        return bool(small_norms.any() and (large_norms <= _MAX_INVARIANT_STEP_RATIO * small_norms).all())

    def _measure_step_norms(self, gradient_value: float) -> torch.Tensor:
        """Return the norm of each parameter's change in a new optimizer's first step, and undo the step."""
        initial_values = [parameter.detach().clone() for parameter in self.parameters]
        for parameter in self.parameters:
            parameter.grad = torch.full_like(parameter, gradient_value)
        self._build_optimizer(self.parameters).step()
        norms = []
        for parameter, initial_value in zip(self.parameters, initial_values, strict=True):
            norms.append(torch.dist(parameter.detach(), initial_value).item())
            parameter.detach().copy_(initial_value)
            parameter.grad = None
        return torch.tensor(norms)

    def advance_scheduler(self, step_count: int) -> None:
        """Stop at the last planned step's rate. Clients or samples that enter later lengthen a run."""
        step_count = min(step_count, self._scheduler_steps_left)
        self._scheduler_steps_left -= step_count
        if self.scheduler:
            for _ in range(step_count):
                self.scheduler.step()

    def save_state(self, snapshot: Snapshot) -> None:
        """Add this half to `snapshot`. Raise `TaskError` if a weight or an optimizer value is not finite."""
        model_state = self.model.state_dict()
        optimizer_state = self.optimizer.state_dict() if self.optimizer else {"state": {}}
        tensors = [
            *self.parameters,
            *(v for state in optimizer_state["state"].values() for v in state.values()),
        ]
        # An infinite buffer may be a constant attention mask, so buffers are checked for NaN only.
        if not _are_finite(tensors) or any(buffer.isnan().any() for buffer in self.model.buffers()):
            raise TaskError(f"the {self.name}-side weights, buffers or optimizer state are not finite")
        tree = {
            "model": model_state,
            "buffers": {
                name: buffer for name, buffer in self.model.named_buffers() if name not in model_state
            },
            "optimizer": optimizer_state,
            "scheduler": self.scheduler.state_dict() if self.scheduler else None,
            "scheduler_steps_left": self._scheduler_steps_left,
        }
        snapshot.add_tree(self.name, tree)

    def load_state(self, tree: dict[str, Any]) -> None:
        load_model_state(self.model, tree)
        self._scheduler_steps_left = tree["scheduler_steps_left"]
        if self.optimizer:
            self.optimizer.load_state_dict(tree["optimizer"])
        if self.scheduler:
            self.scheduler.load_state_dict(tree["scheduler"])


class SplitModel:
    def __init__(self, task: Task, seed: int, device: torch.device) -> None:
        self.task = task
        self.client = ModelHalf(
            "client", build_client_model(task, seed, device), task, task.build_client_optimizer
        )
        self.server = ModelHalf("server", build_server_model(task, seed, device), task, task.build_optimizer)
        if name := find_shared_tensor(self.client.model, self.server.model):
            raise TaskError(
                f"the client model's {name!r} is also in the server model; the halves cannot share it"
            )
        self.weights_codec = WeightsCodec(self.client.model)

    def reset_optimizers(self, pipeline: PipelineSettings, total_steps: int) -> None:
        self.task.pipeline = pipeline
        self.client.reset_optimizer(total_steps)
        self.server.reset_optimizer(total_steps)

    def load_initial_weights(self, content: bytes) -> None:
        """Load a safetensors file with prefixed keys, the halves' own keys, or the Task's exported keys."""
        tensors = safetensors.torch.load(content)
        file_keys = self._choose_file_keys(set(tensors))
        unused_keys = set(tensors)
        for half, keys in zip((self.client, self.server), file_keys, strict=True):
            if missing_keys := [key for key in keys.values() if key not in unused_keys]:
                raise TaskError(
                    f"the initial weights lack {len(missing_keys)} tensors, such as {missing_keys[0]!r}; "
                    "a file from `gpsl export --prefixed` always has the expected keys"
                )
            half.model.load_state_dict({key: tensors[file_key] for key, file_key in keys.items()})
            unused_keys -= set(keys.values())
        if unused_keys:
            raise TaskError(
                f"the initial weights have {len(unused_keys)} unknown tensors, such as {min(unused_keys)!r}"
            )

    def _choose_file_keys(self, file_keys: set[str]) -> list[dict[str, str]]:
        """Return, for each half, the key in the file of each key of its `state_dict`."""
        states = {half.name: half.model.state_dict() for half in (self.client, self.server)}
        if all(key.startswith(("client.", "server.")) for key in file_keys):
            candidate = [{key: f"{name}.{key}" for key in state} for name, state in states.items()]
        else:
            candidate = [{key: key for key in state} for state in states.values()]
        if sorted(key for keys in candidate for key in keys.values()) == sorted(file_keys):
            return candidate
        # An export that only renames tensors is inverted by their identity.
        versions = {id(tensor): tensor._version for state in states.values() for tensor in state.values()}
        with convert_task_errors("export_state_dict"):
            exported = self.task.export_state_dict(*(dict(state) for state in states.values()))
        # An in-place operation increments `_version`.
        keys_by_id = {id(t): key for key, t in exported.items() if versions.get(id(t)) == t._version}
        if exported.keys() == file_keys and keys_by_id.keys() == versions.keys():
            return [
                {key: keys_by_id[id(tensor)] for key, tensor in state.items()} for state in states.values()
            ]
        return candidate

    def load_state(self, state: memoryview) -> None:
        trees = decode_state(state)
        self.client.load_state(trees["client"])
        self.server.load_state(trees["server"])

    def step_client_optimizer(self, gradient: torch.Tensor, step_count: int) -> None:
        """Apply the client-side update of a window of `step_count` steps, at its last step's rate.

        Its optimizer steps share the gradient and divide the rate. More of them shorten the horizon of the
        optimizer's moving averages, which one step per window makes `step_count` times longer.
        """
        half, pipeline = self.client, self.task.pipeline
        if half.optimizer is None:
            return
        sizes = [parameter.numel() for parameter in half.parameters]
        gradients = gradient.split(sizes)
        optimizer_steps = min(step_count, pipeline.client_optimizer_steps)
        half.advance_scheduler(step_count - 1)
        rates = [group["lr"] for group in half.optimizer.param_groups]
        for group in half.optimizer.param_groups:
            group["lr"] = group["lr"] * step_count**pipeline.client_lr_power / optimizer_steps
        for _ in range(optimizer_steps):
            # An optimizer or its hooks may modify the gradients in place, so each step gets a copy.
            for parameter, values in zip(half.parameters, gradients, strict=True):
                parameter.grad = torch.empty_like(parameter).copy_(values.view(parameter.shape))
            half.optimizer.step()
        for group, rate in zip(half.optimizer.param_groups, rates, strict=True):
            group["lr"] = rate
        half.advance_scheduler(1)


def load_model_state(model: torch.nn.Module, tree: dict[str, Any]) -> None:
    model.load_state_dict(tree["model"])
    for name, buffer in tree["buffers"].items():
        model.get_buffer(name).copy_(buffer)


def _are_finite(values: list[Any]) -> bool:
    """A float64 sum is finite exactly if its terms are, and takes one operation."""
    tensors = (value.detach() for value in values if isinstance(value, torch.Tensor))
    return all(math.isfinite(tensor.sum(dtype=torch.float64)) for tensor in tensors)
