"""Shows that a scheduler's step changes nothing on which a replayed pass depends.

The scheduler is the only code of the Task between two replayed steps. If it changes only itself and the
options of the parameter groups, consecutive steps need one check of the Task's state instead of one each.
"""

import contextlib
import operator
from collections.abc import Iterator

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gpsl.replica.trainer.cpu.state_guard import StateGuard


class SchedulerGuard:
    def __init__(self, scheduler: object, optimizer: Optimizer, pass_guard: StateGuard) -> None:
        self.pass_guard = pass_guard
        self._scheduler = scheduler
        self._parts = list(_iterate_parts(scheduler))
        self._guard: StateGuard | None = None
        functions = [part for part in self._parts if not _is_torch_scheduler(part)]
        if all(callable(function) and not hasattr(function, "step") for function in functions):
            with contextlib.suppress(Exception):  # As in a capture, the search may fail in any way.
                guard = StateGuard(*functions)
                changed_values = (*optimizer.param_groups, *self._parts, *guard.mutable_values)
                if not (guard.tensors or pass_guard.reads_any(changed_values)):
                    self._guard = guard

    @property
    def is_refused(self) -> bool:
        return self._guard is None

    def check_isolation(self) -> bool:
        """Return False from the first change of a value that the scheduler's functions can read on."""
        parts = list(_iterate_parts(self._scheduler))
        has_same_parts = len(parts) == len(self._parts) and all(map(operator.is_, parts, self._parts))
        if not (has_same_parts and self._guard and self._guard.is_unchanged()):
            self._guard = None
        return not self.is_refused


def _iterate_parts(value: object) -> Iterator[object]:
    """Yield the schedulers within `value`, and all else that they hold but plain data and optimizers."""
    if isinstance(value, list | tuple | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _iterate_parts(item)
    elif not (value is None or isinstance(value, int | float | str | Optimizer)):
        yield value
        if _is_torch_scheduler(value):
            yield from _iterate_parts(vars(value))


def _is_torch_scheduler(value: object) -> bool:
    return isinstance(value, LRScheduler) and type(value).__module__ == LRScheduler.__module__
