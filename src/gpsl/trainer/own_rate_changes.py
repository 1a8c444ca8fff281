"""Records how the Task changes its rates between a scheduler's steps, as a `ReduceLROnPlateau` does.

A new scheduler advances without the training steps, so it gets the same changes before the same steps. Its
own rule then keeps or overwrites them.

- A reduction is repeated as a factor.
- An increase reverses earlier reductions, and is otherwise a lower bound: the factor that lifts a decayed
  rate to a minimum would multiply an undecayed one.
- Changes by different factors in consecutive updates are a schedule that the Task assigns, such as a
  cooldown. They are not repeated, because the Task assigns it again for the new horizon.
"""

import math
import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer

MAX_CHANGES_PER_RATE = 64
"""Beyond it, the two closest changes are merged, which is exact for a schedule that multiplies the rate."""


class _Change(NamedTuple):
    step: int
    """The number of the scheduler's steps before the change."""
    factor: float
    """The product over consecutive updates."""
    last_factor: float
    rate: float
    """The resulting rate, without `--lr-factor`."""
    is_lower_bound: bool
    is_assigned_schedule: bool = False
    is_of_last_update: bool = True


class OwnRateChanges:
    def __init__(
        self,
        optimizer: Optimizer | None,
        scheduler: object,
        rate_factor: float = 1.0,
        saved: dict[str, list[Sequence[Any]]] | None = None,
    ) -> None:
        self._optimizer, self._scheduler, self._rate_factor = optimizer, scheduler, rate_factor
        self.changes = {name: [_Change(*item) for item in items] for name, items in (saved or {}).items()}
        self._scheduled_rates: dict[str, float] = {}

    def record_rates(self) -> None:
        """Call this after the scheduler's steps, and after a restore."""
        self._scheduled_rates = {name: float(owner[key]) for name, owner, key, _ in self._iterate_rates()}

    def record_changes(self, step: int, follows_update: bool) -> None:
        """Call this before the scheduler's next step. A client half has one update for each window."""
        for name, owner, key, scale in self._iterate_rates():
            rate = float(owner[key])
            previous = self._scheduled_rates.get(name, rate)
            if not math.isclose(rate, previous):
                factor = rate / previous if previous else 1.0
                change = _Change(step, factor, factor, rate / scale, abs(rate) > abs(previous))
                _append_change(self.changes.setdefault(name, []), change)
            elif follows_update and (changes := self.changes.get(name)):
                changes[-1] = changes[-1]._replace(is_of_last_update=False)

    def list_steps(self) -> list[int]:
        return sorted({change.step for changes in self.changes.values() for change in changes})

    def repeat_changes(self, step: int) -> None:
        for name, owner, key, scale in self._iterate_rates():
            reduction = 1.0
            for change in self.changes.get(name, ()):
                if change.is_assigned_schedule:
                    continue
                factor = min(change.factor, 1 / reduction) if reduction > 0 else min(change.factor, 1.0)
                reduction *= factor
                if change.step == step:
                    rate = float(owner[key]) * factor
                    if change.is_lower_bound:
                        rate = max(rate, change.rate * scale)
                    owner[key] = torch.full_like(owner[key], rate) if torch.is_tensor(owner[key]) else rate

    def _iterate_rates(self) -> Iterator[tuple[str, Any, str | int, float]]:
        """Yield each rate's name, its container and key, and the `--lr-factor` that it includes."""
        if self._optimizer is None or self._scheduler is None:
            return
        for index, group in enumerate(self._optimizer.param_groups):
            if _is_number(group.get("lr")):
                yield f"lr {index}", group, "lr", self._rate_factor
        for path, rates in _iterate_base_rates([self._scheduler], "base_lrs"):
            yield from ((f"{path} {i}", rates, i, 1.0) for i, rate in enumerate(rates) if _is_number(rate))


def _iterate_base_rates(schedulers: Iterable[object], path: str) -> Iterator[tuple[str, list[Any]]]:
    """A schedule in closed form overwrites a group's rate, so the Task lowers these instead."""
    for index, scheduler in enumerate(schedulers):
        if isinstance(rates := getattr(scheduler, "base_lrs", None), list):
            yield f"{path} {index}", rates
        if isinstance(inner_schedulers := getattr(scheduler, "_schedulers", None), list | tuple):
            yield from _iterate_base_rates(inner_schedulers, f"{path} {index}")


def _is_number(value: object) -> bool:
    return isinstance(value, int | float) or (torch.is_tensor(value) and value.numel() == 1)


def _append_change(changes: list[_Change], change: _Change) -> None:
    if changes and (last := changes[-1]).is_of_last_update:
        # The factors of a linear cooldown over n steps differ by only 1 / n**2.
        has_same_factor = math.isclose(last.last_factor, change.factor, rel_tol=1e-13)
        is_exponential = not last.is_assigned_schedule and last.factor != last.last_factor
        if has_same_factor or not is_exponential:  # An exponential decay stays if a minimum ends it.
            is_assigned_schedule = last.is_assigned_schedule or not has_same_factor
            change = _merge_changes(changes.pop(), change)._replace(is_assigned_schedule=is_assigned_schedule)
    elif changes and changes[-1].is_assigned_schedule:
        changes.pop()
    if len(changes) >= MAX_CHANGES_PER_RATE:
        index = min(range(len(changes) - 1), key=lambda i: changes[i + 1].step - changes[i].step)
        changes[index : index + 2] = [_merge_changes(*changes[index : index + 2])]
    changes.append(change)


def _merge_changes(first: _Change, second: _Change) -> _Change:
    return second._replace(
        factor=min(first.factor * second.factor, sys.float_info.max),
        is_lower_bound=first.is_lower_bound or second.is_lower_bound,
    )
