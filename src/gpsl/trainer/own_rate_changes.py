"""Records how the Task changes its rates between a scheduler's steps, as a `ReduceLROnPlateau` does.

A new scheduler advances without the training steps, so it gets the same changes before the same steps. Its
own rule then keeps or overwrites them.

- A reduction is repeated as a factor.
- An increase reverses earlier reductions, and is otherwise a lower bound: the factor that lifts a decayed
  rate to a minimum would multiply an undecayed one.
- Changes in consecutive updates count as one, if they end rising, as a warm-up does, or have one factor
  within the precision of the rates. Any others are a schedule that the Task assigns, such as a cooldown.
  They are not repeated, because the Task assigns it again for the new horizon.
"""

import math
import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer

MAX_CHANGES_PER_RATE = 64
"""Beyond it, the two closest changes are merged, which is exact for a schedule that multiplies the rate."""

_FLOAT64_ERROR = 5e-14
"""It is relative. The factors of a linear cooldown over n steps differ by only 1 / n**2."""

_Interval = Sequence[float]


class _Change(NamedTuple):
    step: int
    """The number of the scheduler's steps before the change."""
    factor: float
    """The product over consecutive updates."""
    previous_rate: float
    rate: float
    """The rates before and after the last of these updates, without `--lr-factor`."""
    is_lower_bound: bool
    decimal_unit: float
    """The last decimal digit that any of the resulting rates uses. The Task may have rounded them to it."""
    update_count: int = 1
    factors: _Interval = (-math.inf, math.inf)
    differences: _Interval = (-math.inf, math.inf)
    """The constant factors, and the constant differences, that give every resulting rate after rounding."""
    is_rising: bool = False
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
                error = _get_relative_error(owner[key])
                unit = _find_decimal_unit(rate / scale, error)
                change = _Change(
                    step, factor, previous / scale, rate / scale, abs(rate) > abs(previous), unit
                )
                _append_change(self.changes.setdefault(name, []), change, error)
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
                factor = min(change.factor, 1 / reduction)
                reduction = reduction * factor if reduction * factor > 0 else 1.0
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


def _get_relative_error(rate: Any) -> float:
    """Return a bound for the rounding of a multiplication, and of the scaling by `--lr-factor` around it."""
    if torch.is_tensor(rate) and rate.is_floating_point():
        return max(2 * torch.finfo(rate.dtype).eps, _FLOAT64_ERROR)
    fits_float32 = (math.frexp(rate)[0] * 2**24).is_integer()  # So does the result of a tensor's `item`.
    return 2 * torch.finfo(torch.float32).eps if fits_float32 else _FLOAT64_ERROR


def _find_decimal_unit(rate: float, relative_error: float) -> float:
    """Return the largest power of 10 of which `rate` is a multiple, within `relative_error`."""
    unit = 1.0
    while math.isfinite(rate) and unit and abs(math.remainder(rate, unit)) > abs(rate) * relative_error:
        unit /= 10
    return unit


def _append_change(changes: list[_Change], change: _Change, relative_error: float) -> None:
    if changes and changes[-1].is_of_last_update:
        if extended := _extend_change(changes[-1], change, relative_error):
            changes[-1] = extended
            return
    elif changes and changes[-1].is_assigned_schedule:
        changes.pop()
    if len(changes) >= MAX_CHANGES_PER_RATE:
        index = min(range(len(changes) - 1), key=lambda i: changes[i + 1].step - changes[i].step)
        changes[index : index + 2] = [_merge_changes(*changes[index : index + 2])]
    changes.append(change)


def _extend_change(last: _Change, change: _Change, relative_error: float) -> _Change | None:
    """Return `last` with the next update's `change`, or None if that follows a warm-up or a decay."""
    unit = min(last.decimal_unit, change.decimal_unit)
    factors, differences = last.factors, last.differences
    updates = [(change, last.rate)] + [(last, last.previous_rate)] * (last.update_count == 1)
    for update, preceding_rate in updates:
        error, previous = unit / 2 + abs(update.rate) * relative_error, update.previous_rate
        factors = _narrow_interval(factors, update.factor, error / abs(previous) if previous else 0.0)
        differences = _narrow_interval(differences, update.rate - preceding_rate, 2 * error)
    update_count, has_one_factor = last.update_count + 1, factors[0] <= factors[1]
    is_constant = math.isclose(change.rate, last.rate, rel_tol=relative_error)
    is_rising = last.is_rising if is_constant else change.is_lower_bound and change.rate > last.rate
    is_last_repeated = last.update_count > 1 and not last.is_assigned_schedule
    if is_last_repeated and not (has_one_factor or (last.is_rising and is_rising)):
        return None
    # Rounded rates may fit both a factor and a difference, as 0.1, 0.09 and 0.08 do. They count as linear.
    is_exact = math.isclose(last.rate, last.previous_rate * change.factor, rel_tol=2 * _FLOAT64_ERROR)
    is_linear = differences[0] <= differences[1] and (last.is_assigned_schedule or not is_exact)
    merged = _merge_changes(last, change)
    is_exponential = has_one_factor and not is_linear and not factors[0] <= 1 <= factors[1]
    if is_exponential and factors[0] > 0 and factors[1] < 1:
        # The product includes the rounding of rates near 0, which the new horizon does not reach here.
        merged = merged._replace(factor=(sum(factors) / 2) ** update_count, is_lower_bound=False)
    return merged._replace(
        decimal_unit=unit,
        update_count=update_count,
        factors=factors,
        differences=differences,
        is_rising=is_rising,
        is_assigned_schedule=not (is_rising or is_exponential),
    )


def _narrow_interval(interval: _Interval, center: float, radius: float) -> _Interval:
    return max(interval[0], center - radius), min(interval[1], center + radius)


def _merge_changes(first: _Change, second: _Change) -> _Change:
    return second._replace(
        factor=min(first.factor * second.factor, sys.float_info.max),
        is_lower_bound=first.is_lower_bound or second.is_lower_bound,
    )
