"""Observes a half's scheduler: whether other code sets its rates, and whether it changes a Task's value."""

import contextlib
from collections.abc import Iterator, Mapping
from typing import Any

from torch.optim import Optimizer

from gpsl.model.state.plain_values import try_encode
from gpsl.model.state.watched_objects import StateRuleError


class SchedulerWatch:
    def __init__(
        self, optimizer: Optimizer | None, scheduler: object, shared_values: Mapping[str, object]
    ) -> None:
        self._optimizer, self._scheduler, self._shared_values = optimizer, scheduler, shared_values
        self.has_assigned_rate = False
        """Whether a rate has ever changed between two steps of the scheduler."""
        self.record_rates()

    def record_rates(self) -> None:
        self._expected_rates = self._read_rates()
        groups = self._optimizer.param_groups if self._expected_rates and self._optimizer else []
        self._zero_rates = [(index, x["lr"]) for index, x in enumerate(groups) if x.get("lr") == 0]

    def _check_rates(self) -> None:
        """The Task may have added a parameter group, which has no expected rate."""
        for expected, rates in zip(self._expected_rates, self._read_rates(), strict=False):
            self.has_assigned_rate |= expected != rates[: len(expected)]
        for index, rate in self._zero_rates:  # A reduction of 0 changes only the number's identity.
            assert self._optimizer
            self.has_assigned_rate |= self._optimizer.param_groups[index]["lr"] is not rate

    @contextlib.contextmanager
    def enclose_scheduler_steps(self) -> Iterator[None]:
        self._check_rates()
        contents = {path: try_encode(value) for path, value in self._shared_values.items()}
        yield
        self.record_rates()
        for path, content in contents.items():
            if try_encode(self._shared_values[path]) != content:
                raise StateRuleError(
                    f"the schedulers of both halves change {path}, which they share with the Task; give each "
                    "scheduler a copy, or let it only read the Task's"
                )

    def _read_rates(self) -> list[list[float]]:
        """A schedule in closed form overwrites a group's rate, so the Task may change a base rate instead."""
        if self._optimizer is None or self._scheduler is None:
            return []
        rates = [[float(group.get("lr") or 0) for group in self._optimizer.param_groups]]
        schedulers = [self._scheduler]
        for scheduler in schedulers:
            rates.append(list(map(float, getattr(scheduler, "base_lrs", ()))))
            schedulers += getattr(scheduler, "_schedulers", ())
        return rates


def has_assigned_rate(tree: dict[str, Any]) -> bool:
    """Read a half's saved `tree`. State formats 4 to 6 list the changes instead."""
    return bool(tree.get("has_assigned_rate", tree.get("rate_changes") or tree.get("own_rate_changes")))
