"""Tracks the gradient hooks of a half's parameters, which a state cannot store."""

import torch
from torch.utils._pytree import tree_leaves
from torch.utils.hooks import RemovableHandle

from gpsl.errors import TaskError
from gpsl.model.read_values import ReadValues
from gpsl.model.task import Task, list_declared_names

_REGISTRY_NAMES = ("_backward_hooks", "_post_accumulate_grad_hooks")


class ParameterHooks:
    def __init__(self, model: torch.nn.Module) -> None:
        self._parameters = dict(model.named_parameters())
        self._initial_hooks = self._built_hooks = self._list_hooks()
        self._covered_keys: set[int] = set()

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

    def check_hooks(self, task: Task | None) -> None:
        """Accept the hooks that `task.load_state_dict` covers."""
        changes = self._list_hooks() ^ self._built_hooks
        if (
            changes
            and task
            and _are_hooks_restored(task, {key for _, _, key in changes} - self._covered_keys)
        ):
            self._covered_keys = {key for _, _, key in changes}
        elif changes:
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


def _are_hooks_restored(task: Task, keys: set[int]) -> bool:
    """Return whether `load_state_dict` registers hooks, or names the attributes that have their handles."""
    if not keys:
        return True
    code = ReadValues({}, [task.load_state_dict])
    if any(map(code.has_name, ("register_hook", "register_post_accumulate_grad_hook"))):
        return True
    values = tree_leaves([vars(task).get(name) for name in list_declared_names(task)])
    return keys <= {value.id for value in values if isinstance(value, RemovableHandle)}
