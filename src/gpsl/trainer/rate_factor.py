"""Applies the factor of `gpsl run continue --lr-factor` to the rates that a Task's own code sets.

An optimizer's groups hold the scaled rates, which code that uses a rate, as for weight decay, must see. Code
that assigns a rate or derives it from the last one is right only if it sees unscaled rates. So that applies
to code that sets rates and has no other use for them. If any other code changes a rate, its step is refused.
"""

import contextlib
import functools
import types
from collections.abc import Callable, Iterator
from typing import Any

from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gpsl.errors import TaskError
from gpsl.model.read_values import ReadValues, is_key_read, list_instructions
from gpsl.model.task import Task
from gpsl.trainer.scheduler_reads import list_loaded_objects


class RateScopes:
    """Selects the rates that each part of the Task's code sees. Each restore needs a new instance."""

    def __init__(self, optimizer: Optimizer | None, factor: float) -> None:
        self._optimizer, self._factor = optimizer, factor
        self._is_setter: dict[str, bool] = {}
        self._schedulers: dict[str, list[LRScheduler]] = {}

    def wrap_loss(self, task: Task, server: nn.Module) -> contextlib.AbstractContextManager[None]:
        return self._wrap_code(
            "compute_loss or the server model",
            lambda: ReadValues(dict(server.named_modules()), [task.compute_loss]),
        )

    @contextlib.contextmanager
    def wrap_hooks(self) -> Iterator[None]:
        """The added hooks exist only in the block, because a state identifies the Task's by their indices."""
        if self._optimizer is None or self._factor == 1:
            yield
            return
        with contextlib.ExitStack() as handles:
            for kind in ("pre", "post"):
                self._add_hooks(kind, handles)
            yield

    def _add_hooks(self, kind: str, handles: contextlib.ExitStack) -> None:
        if not (hooks := vars(self._optimizer).get(f"_optimizer_step_{kind}_hooks")):
            return
        functions, scope = list(hooks.values()), handles.enter_context(contextlib.ExitStack())

        def begin_hooks(*_: object) -> None:
            scope.enter_context(self._wrap_code(f"a step {kind}-hook", lambda: ReadValues({}, functions)))

        register_hook = getattr(self._optimizer, f"register_step_{kind}_hook")
        hooks.move_to_end(handles.enter_context(register_hook(begin_hooks)).id, last=False)
        handles.enter_context(register_hook(lambda *_: scope.close()))

    def _wrap_code(
        self, name: str, search_code: Callable[[], ReadValues]
    ) -> contextlib.AbstractContextManager[None]:
        if self._optimizer is None or self._factor == 1:
            return contextlib.nullcontext()
        if name not in self._is_setter:
            self._is_setter[name] = _is_rate_setter(code := search_code())
            self._schedulers[name] = [x for x in code.reached_objects.values() if isinstance(x, LRScheduler)]
        if self._is_setter[name]:
            return _unscale_rates(self._optimizer, self._factor)
        return _refuse_rate_changes(self._optimizer, self._factor, name, self._schedulers[name])


def _is_rate_setter(code: ReadValues) -> bool:
    """Return whether `code` assigns "lr" or has a scheduler, and reads "lr" only in such an assignment."""
    sets_rate = False
    for value in code.reached_objects.values():
        sets_rate |= isinstance(value, LRScheduler)
        if type(value) is not types.FunctionType:
            continue
        instructions = list(list_instructions(value.__code__))
        sets_rate |= any(instruction.argval == "add_param_group" for instruction in instructions)
        read_lines, assignment_lines = set(), set()
        for index, instruction in enumerate(instructions):
            if (instruction.opname, instruction.argval) != ("LOAD_CONST", "lr"):
                continue
            line = instruction.positions and instruction.positions.lineno
            if instructions[index + 1].opname in ("STORE_SUBSCR", "COPY"):  # `*=` has the latter.
                assignment_lines.add(line)
            elif is_key_read(instructions, index) and instructions[index - 1].argval != "config":
                owners = list_loaded_objects(code, value, instructions[index - 1])
                if not owners or any(x is None or (isinstance(x, dict) and "params" in x) for x in owners):
                    read_lines.add(line)
        if read_lines - assignment_lines:
            return False
        sets_rate |= bool(assignment_lines)
    return sets_rate


@contextlib.contextmanager
def _refuse_rate_changes(
    optimizer: Optimizer, factor: float, code_name: str, schedulers: list[LRScheduler]
) -> Iterator[None]:
    """Only the `step` of `schedulers` may change the rates, and sees unscaled ones."""
    rates, is_stepping = _read_rates(optimizer), False

    def run_step(step: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
        nonlocal rates, is_stepping
        if is_stepping:
            return step(*arguments, **keywords)
        _check_rates(optimizer, rates, factor, code_name)
        is_stepping = True
        try:
            with _unscale_rates(optimizer, factor):
                return step(*arguments, **keywords)
        finally:
            rates, is_stepping = _read_rates(optimizer), False

    with contextlib.ExitStack() as stack:
        for scheduler in schedulers:
            attributes = vars(scheduler)
            if "step" in attributes:
                stack.callback(attributes.update, step=attributes["step"])
            else:
                stack.callback(attributes.pop, "step")
            attributes["step"] = functools.partial(run_step, scheduler.step)
        yield
    _check_rates(optimizer, rates, factor, code_name)


def _read_rates(optimizer: Optimizer) -> list[float]:
    return [float(group.get("lr") or 0) for group in optimizer.param_groups]


def _check_rates(optimizer: Optimizer, rates: list[float], factor: float, code_name: str) -> None:
    for index, group in enumerate(optimizer.param_groups):
        # An added group may copy another's scaled rate.
        if float(group.get("lr") or 0) not in (rates[index : index + 1] or rates):
            raise TaskError(
                f"{code_name} changed the 'lr' of parameter group {index}, and may also use its value, so "
                f"--lr-factor {factor:g} is ambiguous; use --lr-factor 1, and scale the rate in the Task"
            )


@contextlib.contextmanager
def _unscale_rates(optimizer: Optimizer, factor: float) -> Iterator[None]:
    """A rate that the block does not change keeps its bits."""
    scaled_rates = {id(group): group["lr"] for group in optimizer.param_groups if group.get("lr")}
    for group in optimizer.param_groups:
        if group.get("lr"):
            group["lr"] = group["lr"] / factor
    try:
        yield
    finally:
        for group in optimizer.param_groups:
            if rate := group.get("lr"):
                scaled_rate = scaled_rates.get(id(group), 0)
                group["lr"] = scaled_rate if rate == scaled_rate / factor else rate * factor
