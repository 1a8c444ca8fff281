"""Applies the factor of `gpsl run continue --lr-factor` to the rates that a Task's own code sets.

An optimizer's groups hold the scaled rates. The Task may assign a rate or derive it from the last one, and
both are right if its code sees only unscaled rates.
"""

import contextlib
from collections.abc import Iterator

from torch.optim import Optimizer


@contextlib.contextmanager
def unscale_rates(optimizer: Optimizer | None, factor: float) -> Iterator[None]:
    """A rate that the block does not change keeps its bits."""
    if optimizer is None or factor == 1:
        yield
        return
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


@contextlib.contextmanager
def unscale_rates_in_hooks(optimizer: Optimizer | None, factor: float) -> Iterator[None]:
    """The added hooks exist only in the block, because a state identifies the Task's by their indices."""
    if optimizer is None or factor == 1:
        yield
        return
    with contextlib.ExitStack() as handles, contextlib.ExitStack() as unscaled:

        def begin_hooks(*_: object) -> None:
            unscaled.enter_context(unscale_rates(optimizer, factor))

        for kind in ("pre", "post"):
            if hooks := vars(optimizer).get(f"_optimizer_step_{kind}_hooks"):
                register_hook = getattr(optimizer, f"register_step_{kind}_hook")
                hooks.move_to_end(handles.enter_context(register_hook(begin_hooks)).id, last=False)
                handles.enter_context(register_hook(lambda *_: unscaled.close()))
        yield
