"""Applies the factor of `gpsl run continue --lr-factor` to the rates that a Task's own code sets.

An optimizer's groups hold the scaled rates, which code that uses a rate, as for weight decay, must see. Code
that only multiplies a rate in place is right with those too. Code that assigns one is right only if it sees
unscaled rates, so that applies if it has no other use for them. Any other change of a rate is refused.
"""

import contextlib
import dis
import enum
import types
from collections.abc import Callable, Iterator, Sequence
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


class _RateAccess(enum.Enum):
    READS = enum.auto()
    MULTIPLIES = enum.auto()
    ASSIGNS = enum.auto()


class RateScopes:
    """Selects the rates that each part of the Task's code sees. Each restore needs a new instance."""

    def __init__(self, optimizer: Optimizer | None, factor: float) -> None:
        self._optimizer, self._factor = optimizer, factor
        self._accesses: dict[str, _RateAccess] = {}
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
        if name not in self._accesses:
            self._accesses[name] = _classify_access(code := search_code())
            objects = code.reached_objects.values()
            self._scheduler_classes[name] = {type(x) for x in objects if isinstance(x, LRScheduler)}
        if self._accesses[name] is _RateAccess.ASSIGNS:
            return _unscale_rates(self._optimizer, self._factor)
        refused_name = name if self._accesses[name] is _RateAccess.READS else None
        return _keep_rates_scaled(self._optimizer, self._factor, refused_name, self._scheduler_classes[name])


def _classify_access(code: ReadValues) -> _RateAccess:
    """`ASSIGNS` applies if `code` assigns "lr" or has a scheduler, and reads a rate only in an assignment."""
    has_scheduler = multiplies_rate = assigns_rate = uses_rate = False
    for value in code.reached_objects.values():
        has_scheduler |= isinstance(value, LRScheduler)
        if type(value) is not types.FunctionType:
            continue
        instructions = list(list_instructions(value.__code__))
        read_lines, assignment_lines = set(), set()
        for index, instruction in enumerate(instructions):
            line = instruction.positions and instruction.positions.lineno
            if instruction.argval == "add_param_group":
                assigns_rate = True
            elif instruction.argval == "get_last_lr":
                read_lines.add(line)
            elif (instruction.opname, instruction.argval) != ("LOAD_CONST", "lr"):
                continue
            elif instructions[index + 1].opname in ("STORE_SUBSCR", "COPY"):  # `*=` has the latter.
                assignment_lines.add(line)
                is_group = _may_load_group(code, value, instructions[index - 1])
                is_multiplication = is_group and _is_multiplication(instructions[index + 1 :])
                multiplies_rate |= is_multiplication
                assigns_rate |= not is_multiplication
            elif is_key_read(instructions, index) and _may_load_group(code, value, instructions[index - 1]):
                read_lines.add(line)
        uses_rate |= bool(read_lines - assignment_lines)
    if multiplies_rate and not assigns_rate:
        return _RateAccess.MULTIPLIES
    return _RateAccess.ASSIGNS if (assigns_rate or has_scheduler) and not uses_rate else _RateAccess.READS


def _may_load_group(code: ReadValues, function: types.FunctionType, instruction: dis.Instruction) -> bool:
    if instruction.argval == "config":
        return False
    owners = list_loaded_objects(code, function, instruction)
    return not owners or any(x is None or (isinstance(x, dict) and "params" in x) for x in owners)


def _is_multiplication(instructions: Sequence[dis.Instruction]) -> bool:
    """Return whether the assignment that `instructions` complete has the operator `*=` or `/=`."""
    names = [instruction.opname for instruction in instructions]
    index = names.index("STORE_SUBSCR") if "STORE_SUBSCR" in names else 0
    return index >= 3 and instructions[index - 3].argrepr in ("*=", "/=")  # Two swaps follow the operator.


@contextlib.contextmanager
def _keep_rates_scaled(
    optimizer: Optimizer, factor: float, refused_name: str | None, scheduler_classes: set[type[LRScheduler]]
) -> Iterator[None]:
    """Only the `step` of `scheduler_classes` sees unscaled rates. With `refused_name`, only it may set them.

    The wrappers belong to the classes, because a scheduler's `state_dict` has all of its attributes.
    """
    rates, is_stepping = _read_rates(optimizer), False

    def check_rates() -> None:
        if refused_name:
            _check_rates(optimizer, rates, factor, refused_name)

    def wrap_step(step: Callable[..., Any]) -> Callable[..., Any]:
        def run_step(*arguments: Any, **keywords: Any) -> Any:
            nonlocal rates, is_stepping
            if is_stepping:
                return step(*arguments, **keywords)
            check_rates()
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
    check_rates()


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
