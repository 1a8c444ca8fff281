"""Keeps the factor of `gpsl run continue --lr-factor` in the rates while the Task's own code runs.

An optimizer's groups hold the scaled rates, which code that uses a rate, as for weight decay, must see. Only
a scheduler's `step` sees unscaled rates, and may change them. A rate that other code assigns may or may not
include the factor, so its step is refused.
"""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gpsl.errors import TaskError
from gpsl.replica.trainer.optimizers.checks import list_wrapped_optimizers

_GET_LAST_LR = LRScheduler.get_last_lr

_Rates = list[list[tuple[object, float]]]
"""By optimizer and group, the rate's object and its value. An assignment of an equal value changes only the
first, and an in-place change of a tensor only the second."""


@contextlib.contextmanager
def keep_rates_scaled(optimizers: Sequence[Optimizer], factor: float, code_name: str) -> Iterator[None]:
    """Raise `TaskError` if the block, which runs `code_name`, changes a rate outside a scheduler's `step`.

    The wrappers belong to the classes, because a scheduler's `state_dict` has all of its attributes.
    """
    rates, is_stepping = _read_rates(optimizers), False

    def check_rates(*_: object) -> None:
        for previous, current in zip(rates, _read_rates(optimizers), strict=True):
            for index, (rate, value) in enumerate(current):
                # An added group may copy another's scaled rate.
                if not any(rate is x and value == y for x, y in previous[index : index + 1] or previous):
                    raise TaskError(
                        f"{code_name} changed the 'lr' of parameter group {index} without a scheduler, so "
                        f"--lr-factor {factor:g} is ambiguous; run `gpsl run continue --lr-factor 1`, and "
                        "scale the rate in the Task"
                    )

    def wrap_step(step: Callable[..., Any]) -> Callable[..., Any]:
        def run_step(*arguments: Any, **keywords: Any) -> Any:
            nonlocal rates, is_stepping
            if is_stepping:
                return step(*arguments, **keywords)
            check_rates()
            is_stepping = True
            try:
                with _unscale_rates(optimizers, factor):
                    return step(*arguments, **keywords)
            finally:
                rates, is_stepping = _read_rates(optimizers), False

        return run_step

    def get_last_lr(scheduler: LRScheduler) -> list[Any]:
        is_scaled = not is_stepping and getattr(scheduler, "optimizer", None) in list_wrapped_optimizers(
            *optimizers
        )
        return [rate * factor for rate in _GET_LAST_LR(scheduler)] if is_scaled else _GET_LAST_LR(scheduler)

    with contextlib.ExitStack() as stack:
        stack.enter_context(_replace_method(LRScheduler, "get_last_lr", get_last_lr))
        scheduler_classes = [LRScheduler]
        for scheduler_class in scheduler_classes:
            scheduler_classes += scheduler_class.__subclasses__()
            if "step" in vars(scheduler_class):
                stack.enter_context(_replace_method(scheduler_class, "step", wrap_step(scheduler_class.step)))
        for optimizer in optimizers:  # A post-hook may undo a pre-hook's change.
            if vars(optimizer).get("_optimizer_step_pre_hooks"):
                stack.enter_context(optimizer.register_step_pre_hook(check_rates))
        yield
    check_rates()


@contextlib.contextmanager
def _replace_method(owner: type, name: str, method: Callable[..., Any]) -> Iterator[None]:
    original = vars(owner)[name]
    setattr(owner, name, method)
    try:
        yield
    finally:
        setattr(owner, name, original)


def _read_rates(optimizers: Sequence[Optimizer]) -> _Rates:
    return [
        [(group.get("lr"), float(group.get("lr") or 0)) for group in optimizer.param_groups]
        for optimizer in optimizers
    ]


def _list_groups(optimizers: Sequence[Optimizer]) -> list[dict[str, Any]]:
    return [group for optimizer in optimizers for group in optimizer.param_groups]


@contextlib.contextmanager
def _unscale_rates(optimizers: Sequence[Optimizer], factor: float) -> Iterator[None]:
    """A rate that the block does not change keeps its bits."""
    scaled_rates = {id(group): group["lr"] for group in _list_groups(optimizers) if group.get("lr")}
    for group in _list_groups(optimizers):
        if group.get("lr"):
            group["lr"] = group["lr"] / factor
    try:
        yield
    finally:
        for group in _list_groups(optimizers):
            if rate := group.get("lr"):
                scaled_rate = scaled_rates.get(id(group), 0)
                group["lr"] = scaled_rate if rate == scaled_rate / factor else rate * factor
