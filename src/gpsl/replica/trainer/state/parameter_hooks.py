"""Tracks the gradient hooks of a half's parameters, which a state cannot store."""

from collections import Counter
from collections.abc import Iterable

import torch

from gpsl.errors import TaskError
from gpsl.model.task import Task

_REGISTRY_NAMES = ("_backward_hooks", "_post_accumulate_grad_hooks")

_Change = tuple[str, str, bool]
"""A parameter's name, the registry's name, and whether a step has added the hook rather than removed it."""


class ParameterHooks:
    def __init__(self, model: torch.nn.Module) -> None:
        self._parameters = dict(model.named_parameters())
        self._initial_hooks = self._built_hooks = self._list_hooks()
        self._missing_changes: Counter[_Change] = Counter()
        """The saved changes, if the restore has not repeated them all. The next window must."""

    def remove_later_hooks(self) -> None:
        """Keep only those of the model's builder. Each restore calls the optimizer's builder again."""
        for name, registry_name, key in self._list_hooks() - self._initial_hooks:
            del getattr(self._parameters[name], registry_name)[key]

    def record_hooks(self) -> None:
        self._built_hooks = self._list_hooks()

    @property
    def has_later_hooks(self) -> bool:
        return bool(self._built_hooks - self._initial_hooks)

    def run_later_hooks(self) -> None:
        """Apply them to assigned gradients. The clients have run only those of the model's builder."""
        for name, registry_name, key in sorted(self._built_hooks - self._initial_hooks):
            parameter = self._parameters[name]
            hook = getattr(parameter, registry_name).get(key)
            if hook is None or parameter.grad is None:
                continue
            with torch.no_grad():
                if registry_name != "_backward_hooks":
                    hook(parameter)
                elif (gradient := hook(parameter.grad)) is not None:
                    parameter.grad = torch.empty_like(parameter).copy_(gradient)

    def list_changes(self) -> list[_Change]:
        hooks = self._list_hooks()
        return sorted((*hook[:2], hook in hooks) for hook in hooks ^ self._built_hooks)

    def begin_attempt(self, saved_changes: Iterable[_Change]) -> None:
        """Call this when a restore is complete."""
        changes = Counter(saved_changes)
        self._missing_changes = changes if changes - Counter(self.list_changes()) else Counter()

    def check_hooks(self, task: Task | None) -> None:
        """Accept a step's changes if `task` has a `load_state_dict`, unless a restore has lost one."""
        if self._missing_changes and (lost := self._missing_changes - Counter(self.list_changes())):
            raise TaskError(
                f"an earlier step added or removed a gradient hook of the parameter {min(lost)[0]!r}, and "
                "the restore did not repeat that; repeat it in Task.load_state_dict"
            )
        self._missing_changes.clear()
        changes = self._list_hooks() ^ self._built_hooks
        if changes and (task is None or type(task).load_state_dict is Task.load_state_dict):
            raise TaskError(
                f"a step added or removed a gradient hook of the parameter {min(changes)[0]!r}, which a "
                "failover could not restore; register it in the model's builder, and enable it by a flag"
            )

    def _list_hooks(self) -> set[tuple[str, str, int]]:
        return {
            (name, registry_name, key)
            for name, parameter in self._parameters.items()
            for registry_name in _REGISTRY_NAMES
            for key in getattr(parameter, registry_name) or ()
        }
