"""Tracks the gradient hooks of a half's parameters, which a state cannot store."""

import torch

from gpsl.errors import TaskError

_REGISTRY_NAMES = ("_backward_hooks", "_post_accumulate_grad_hooks")


class ParameterHooks:
    def __init__(self, model: torch.nn.Module) -> None:
        self._parameters = dict(model.named_parameters())
        self._initial_hooks = self._built_hooks = self._list_hooks()

    def remove_later_hooks(self) -> None:
        """Keep only those of the model's builder. Each restore calls the optimizer's builder again."""
        for name, registry_name, key in self._list_hooks() - self._initial_hooks:
            del getattr(self._parameters[name], registry_name)[key]

    def record_hooks(self) -> None:
        self._built_hooks = self._list_hooks()

    def check_hooks(self) -> None:
        if changes := self._list_hooks() ^ self._built_hooks:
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
