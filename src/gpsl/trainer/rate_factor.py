"""Applies the factor of `gpsl run continue --lr-factor` to the rates that a Task's own code sets.

An optimizer's groups hold the scaled rates, which code that uses a rate, as for weight decay, must see. Code
that assigns a rate or derives it from the last one is right only if it sees unscaled rates. So that applies
to code that sets rates and has no other use for them. If any other code changes a rate, its step is refused.
"""

import contextlib
import types
from collections.abc import Callable, Iterator
from typing import Any

from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gpsl.errors import TaskError
from gpsl.model.object_kinds import is_additional_object
from gpsl.model.read_values import ReadValues, is_key_read, list_instructions
from gpsl.model.task import Task
from gpsl.trainer.scheduler_reads import list_loaded_objects

_GET_LAST_LR = LRScheduler.get_last_lr


class RateScopes:
    """Selects the rates that each part of the Task's code sees. Each restore needs a new instance."""

    def __init__(self, optimizer: Optimizer | None, factor: float) -> None:
        self._optimizer, self._factor = optimizer, factor
        self._is_setter: dict[str, bool] = {}
        self._scheduler_classes: dict[str, set[type[LRScheduler]]] = {}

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
            objects = code.reached_objects.values()
            self._scheduler_classes[name] = {type(x) for x in objects if isinstance(x, LRScheduler)}
        if self._is_setter[name]:
            return _unscale_rates(self._optimizer, self._factor)
        return _keep_rates_scaled(self._optimizer, self._factor, name, self._scheduler_classes[name])


def _is_rate_setter(code: ReadValues) -> bool:
    """Return whether `code` sets rates, and reads "lr" only in an assignment of it.

    Code that has a scheduler counts as setting them, unless it calls `get_last_lr`.
    """
    has_scheduler = assigns_rate = reads_last_rate = False
    for value in code.reached_objects.values():
        has_scheduler |= isinstance(value, LRScheduler)
        if type(value) is not types.FunctionType:
            continue
        instructions = list(list_instructions(value.__code__))
        read_lines, assignment_lines = set(), set()
        for index, instruction in enumerate(instructions):
            assigns_rate |= instruction.argval == "add_param_group"
            reads_last_rate |= instruction.argval == "get_last_lr"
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
        assigns_rate |= bool(assignment_lines)
    return assigns_rate or (has_scheduler and not reads_last_rate)


@contextlib.contextmanager
def _keep_rates_scaled(
    optimizer: Optimizer, factor: float, code_name: str, scheduler_classes: set[type[LRScheduler]]
) -> Iterator[None]:
    """Only the `step` of `scheduler_classes` may change the rates, and sees unscaled ones.

    The wrappers belong to the classes, because a scheduler's `state_dict` has all of its attributes.
    """
    rates, is_stepping = _read_rates(optimizer), False

    def wrap_step(step: Callable[..., Any]) -> Callable[..., Any]:
        def run_step(*arguments: Any, **keywords: Any) -> Any:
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

        return run_step

    def get_last_lr(scheduler: LRScheduler) -> list[Any]:
        is_scaled = not (is_stepping or is_additional_object(getattr(scheduler, "optimizer", None)))
        return [rate * factor for rate in _GET_LAST_LR(scheduler)] if is_scaled else _GET_LAST_LR(scheduler)

    with contextlib.ExitStack() as stack:
        stack.enter_context(_replace_method(LRScheduler, "get_last_lr", get_last_lr))
        for scheduler_class in scheduler_classes:
            stack.enter_context(_replace_method(scheduler_class, "step", wrap_step(scheduler_class.step)))
        yield
    _check_rates(optimizer, rates, factor, code_name)


@contextlib.contextmanager
def _replace_method(owner: type, name: str, method: Callable[..., Any]) -> Iterator[None]:
    original = vars(owner).get(name)
    setattr(owner, name, method)
    try:
        yield
    finally:
        if original is None:
            delattr(owner, name)
        else:
            setattr(owner, name, original)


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
