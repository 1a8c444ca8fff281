"""A validation metric, and whether a lower or a higher value is better."""

import math
from typing import NamedTuple, Self

from gpsl.errors import ConfigurationError
from gpsl.ledger.commands import RecordEvaluation


class MetricGoal(NamedTuple):
    name: str
    is_minimized: bool

    @classmethod
    def parse(cls, text: str) -> Self:
        """Accept NAME:min or NAME:max, and the name alone for the default metrics."""
        name, _, direction = text.rpartition(":")
        if name and direction in ("min", "max"):
            return cls(name, direction == "min")
        if text in ("loss", "accuracy") or text.startswith("auroc_"):
            return cls(text, text == "loss")
        raise ConfigurationError(
            f"metric {text!r} is not loss, accuracy or auroc_*, so it needs a direction; "
            f"write '{text}:min' or '{text}:max'"
        )

    def get_score(self, evaluation: RecordEvaluation) -> float | None:
        """Return a value for which higher is better, or None if `evaluation` has no finite one."""
        value = evaluation.metrics.get(self.name, math.nan)
        return (-value if self.is_minimized else value) if math.isfinite(value) else None
