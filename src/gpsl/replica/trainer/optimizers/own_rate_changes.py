"""Records how the Task changes its rates between the steps of the scheduler that `build_scheduler` returns.

For a new horizon, a new scheduler advances without the training steps, and gets the recorded changes before
the same steps. Its own rule then keeps or overwrites them. `horizon_change.py` decides which changes it gets.
"""

import contextlib
import math
import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import ReduceLROnPlateau

from gpsl.replica.trainer.optimizers.rate_factor import replace_method

MAX_CHANGES_PER_RATE = 64
"""Beyond it, the two closest changes are merged, which is exact for a schedule that multiplies the rate."""


class Change(NamedTuple):
    """Replaces a rate by `factor * rate + offset`, at the scheduler's step counts in `steps`."""

    first_step: int
    factor: float
    offset: float = 0.0
    """The value that the change adds to the rate, without `--lr-factor`."""
    is_assigned: bool = True
    """False for a reduction by `ReduceLROnPlateau`, which follows from the loss and not from the horizon."""
    repetition_count: int = 1
    step_interval: int = 1

    @classmethod
    def from_rates(cls, step: int, previous_rate: float, rate: float) -> "Change":
        """A reduction is a factor. An increase is a value, because its factor is huge after a rate near 0."""
        return cls(step, rate / previous_rate) if abs(rate) < abs(previous_rate) else cls(step, 0.0, rate)

    @property
    def steps(self) -> range:
        end_step = self.first_step + self.repetition_count * self.step_interval
        return range(self.first_step, end_step, self.step_interval)


Changes = dict[str, list[Change]]
"""By the name of the rate."""


class OwnRateChanges:
    def __init__(
        self,
        optimizer: Optimizer | None,
        scheduler: object,
        rate_factor: float = 1.0,
        changes: Changes | None = None,
    ) -> None:
        self._optimizer, self._scheduler, self._rate_factor = optimizer, scheduler, rate_factor
        self.changes = changes or {}
        self._expected_rates: dict[str, float] = {}
        self._step = 0

    def read_rates(self) -> dict[str, float]:
        """Return them by name, without `--lr-factor`. A half without a scheduler has none."""
        return {name: float(owner[key]) / scale for name, owner, key, scale in self._iterate_rates()}

    def record_rates(self, step: int) -> None:
        """Call this after the scheduler has advanced to `step`, and after a restore."""
        self._expected_rates, self._step = self.read_rates(), step

    def record_assignments(self) -> None:
        """Call this before the scheduler's next step."""
        for name, rate in self.read_rates().items():
            if not math.isclose(rate, expected_rate := self._expected_rates.get(name, rate)):
                self._add_change(name, Change.from_rates(self._step, expected_rate, rate))

    def record_reductions(self, previous_rates: dict[str, float]) -> None:
        """Call this after a step of `ReduceLROnPlateau`, with the result of `read_rates` before it."""
        for name, rate in self.read_rates().items():
            if rate != previous_rates[name] and name in self._expected_rates:
                factor = rate / previous_rates[name]
                self._expected_rates[name] *= factor
                self._add_change(name, Change(self._step, factor, is_assigned=False))

    def list_steps(self) -> list[int]:
        return sorted({step for items in self.changes.values() for change in items for step in change.steps})

    def repeat_changes(self, step: int) -> None:
        for name, owner, key, scale in self._iterate_rates():
            for change in self.changes.get(name, ()):
                if step in change.steps:
                    rate = float(owner[key]) * change.factor + change.offset * scale
                    owner[key] = torch.full_like(owner[key], rate) if torch.is_tensor(owner[key]) else rate

    def _add_change(self, name: str, change: Change) -> None:
        changes = self.changes.setdefault(name, [])
        if changes and (extended := _extend_change(changes[-1], change)):
            changes[-1] = extended
            return
        if len(changes) >= MAX_CHANGES_PER_RATE:
            index = min(
                range(len(changes) - 1), key=lambda i: changes[i + 1].steps[-1] - changes[i].first_step
            )
            changes[index : index + 2] = [_merge_changes(*changes[index : index + 2])]
        changes.append(change)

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


@contextlib.contextmanager
def record_plateau_reductions(recorders: Sequence[OwnRateChanges]) -> Iterator[None]:
    """Outside such a block, a reduction by `ReduceLROnPlateau` counts as an assignment."""
    step = ReduceLROnPlateau.step

    def run_step(*arguments: Any, **keywords: Any) -> None:
        previous_rates = [recorder.read_rates() for recorder in recorders]
        step(*arguments, **keywords)
        for recorder, rates in zip(recorders, previous_rates, strict=True):
            recorder.record_reductions(rates)

    with replace_method(ReduceLROnPlateau, "step", run_step):
        yield


def decode_changes(tree: dict[str, Any], plateaus: Sequence[ReduceLROnPlateau] = ()) -> Changes:
    """Return those in a half's `tree`.

    Release 0.4.0 did not record a change's source. It counts as assigned unless one of `plateaus` gives it.
    """
    if "rate_changes" in tree:
        return {name: [Change(*item) for item in items] for name, items in tree["rate_changes"].items()}

    def is_assigned(previous_rate: float, rate: float) -> bool:
        rates = (max(previous_rate * x.factor, min_rate) for x in plateaus for min_rate in x.min_lrs)
        return not any(math.isclose(rate, reduced_rate) for reduced_rate in rates)

    return {
        name: [Change(item[0], item[1], 0.0, is_assigned(*item[2:4])) for item in items]
        for name, items in tree.get("own_rate_changes", {}).items()
    }


def _extend_change(last: Change, change: Change) -> Change | None:
    """Return `last` with one more repetition, if that is `change`."""
    interval = change.first_step - last.steps[-1]
    is_periodic = interval > 0 and (last.repetition_count == 1 or interval == last.step_interval)
    is_equal = last.is_assigned == change.is_assigned and math.isclose(last.factor, change.factor)
    if is_periodic and is_equal and not (last.offset or change.offset):
        return last._replace(repetition_count=last.repetition_count + 1, step_interval=interval)
    return None


def _merge_changes(first: Change, second: Change) -> Change:
    factor, offset = 1.0, 0.0
    for change in [first] * first.repetition_count + [second] * second.repetition_count:
        factor = min(factor * change.factor, sys.float_info.max)
        offset = offset * change.factor + change.offset
    return Change(second.steps[-1], factor, offset, first.is_assigned or second.is_assigned)
