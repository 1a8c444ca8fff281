"""Shows the client-side hooks the variables of their own window, while the server half is already ahead.

Only the assignments of later server-side steps are undone, and only for scalars and tensors: a step that
replaces a file also closes it. Without such steps, nothing happens.
"""

import contextlib
from collections.abc import Generator, Iterator
from typing import Any, TypeVar

from torch import Tensor
from torch.optim import Optimizer

from gpsl.errors import TaskError
from gpsl.model.read_values import ReadValues, is_scalar
from gpsl.trainer.parameter_groups import list_optimized_tensors

T = TypeVar("T")

_MISSING = object()
_Variable = tuple[int, str]
"""The id of a namespace, and a name in it."""


class HookValues:
    def __init__(
        self, optimizer: Optimizer | None, pipeline_depth: int, scheduler_code: list[object]
    ) -> None:
        """A scheduler's own methods, with the attributes in `scheduler_code`, count as hooks."""
        hooks = [*_list_hooks(optimizer), *scheduler_code] if optimizer and pipeline_depth > 1 else []
        self._reads = ReadValues({}, hooks) if hooks else None
        self._namespaces = (
            {id(values): values for values in self._reads.list_variable_dicts()} if self._reads else {}
        )
        self._previous_values: dict[int, dict[_Variable, object]] = {}
        """By window, the value of each variable before that window's steps changed it."""

    def track_steps(self, window: int, steps: Generator[None, None, T]) -> Generator[None, None, T]:
        """Run the server-side `steps`. A client-side update may run whenever they yield."""
        if self._reads is None:
            return (yield from steps)
        changes = self._previous_values[window] = {}
        while True:
            before = self._read_variables(self._reads)
            try:
                next(steps)
            except StopIteration as stop:
                result: T = stop.value
                return result
            finally:  # The earlier windows are still updated after a step has failed.
                after = self._read_variables(self._reads)
                for variable in before.keys() | after.keys():
                    previous = before.get(variable, _MISSING)
                    if previous is not after.get(variable, _MISSING) and (
                        previous is _MISSING or is_scalar(previous) or isinstance(previous, Tensor)
                    ):
                        changes.setdefault(variable, previous)
            yield

    @contextlib.contextmanager
    def undo_later_steps(self, window: int) -> Iterator[None]:
        """The block is the client-side update of `window`."""
        self._previous_values.pop(window, None)
        values: dict[_Variable, object] = {}
        for changes in reversed(self._previous_values.values()):
            values |= changes
        newest_values = self._swap_values(values)
        try:
            yield
        finally:
            final_values = self._swap_values(newest_values)
        if names := [key[1] for key, value in values.items() if not _is_equal(final_values[key], value)]:
            raise TaskError(
                f"both a server-side step and the client-side update change {min(names)!r}, which a "
                "client-side hook or scheduler reads, so the result would depend on timing; give each half "
                "its own variable, or set training.pipeline_depth = 1"
            )

    def _read_variables(self, reads: ReadValues) -> dict[_Variable, object]:
        return {
            (key, name): namespace[name]
            for key, namespace in self._namespaces.items()
            for name in reads.list_names(namespace)
        }

    def _swap_values(self, values: dict[_Variable, object]) -> dict[_Variable, object]:
        replaced_values = {}
        for (key, name), value in values.items():
            namespace = self._namespaces[key]
            replaced_values[key, name] = namespace.get(name, _MISSING)
            if value is _MISSING:
                namespace.pop(name, None)
            else:
                namespace[name] = value
        return replaced_values


def _is_equal(first: object, second: object) -> bool:
    """The schedulers of both halves may assign equal values, such as the factor of the same step."""
    if isinstance(first, Tensor) and isinstance(second, Tensor):
        return first is second or first.equal(second.to(first.device))
    return first is second or (is_scalar(first) and repr(first) == repr(second))


def _list_hooks(optimizer: Optimizer) -> list[Any]:
    registries = [vars(optimizer).get(f"_optimizer_step_{kind}_hooks") for kind in ("pre", "post")]
    for parameter in list_optimized_tensors(optimizer):
        registries += parameter._backward_hooks, parameter._post_accumulate_grad_hooks
    return [hook for registry in registries if registry for hook in registry.values()]
