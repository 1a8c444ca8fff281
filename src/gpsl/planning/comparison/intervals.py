"""The confidence interval of a paired difference, by the delete-a-group jackknife.

Each replicate omits one group of samples from both runs. That needs only the Task's `compute_metrics`, so it
also serves a metric that is no mean, such as an AUROC. See journal/decisions/run-comparison.md.
"""

import math
from collections.abc import Callable

import msgspec
import numpy as np
from scipy.special import stdtrit

from gpsl.ledger.sample_results import GROUP_COUNT
from gpsl.sampling.draws import Array

CONFIDENCE = 0.95
MIN_GROUP_COUNT = 10
"""With fewer groups that have samples, the variance is too uncertain for an interval."""

Replicates = list[dict[str, float]]
"""The metrics of all samples, followed by those without each group that has samples."""


class Difference(msgspec.Struct, frozen=True):
    a: float
    b: float
    difference: float
    """`b` minus `a`."""
    interval: tuple[float, float] | None
    """None if there are too few groups, or the metric is undefined without one of them."""


def compute_replicates(compute_metrics: Callable[[Array], dict[str, float]], groups: Array) -> Replicates:
    """`compute_metrics` gets the mask of the samples to use, and omits the undefined metrics."""
    group_indices = np.unique(groups)
    masks = (groups != group for group in group_indices if len(group_indices) >= MIN_GROUP_COUNT)
    return [compute_metrics(np.ones(len(groups), bool)), *map(compute_metrics, masks)]


def estimate_differences(first: Replicates, second: Replicates, sample_count: int) -> dict[str, Difference]:
    differences = {}
    for name in (name for name in first[0] if name in second[0]):
        pairs = zip(first, second, strict=True)
        difference, *replicates = (b.get(name, math.nan) - a.get(name, math.nan) for a, b in pairs)
        is_fraction = name == "accuracy" or name.startswith("auroc_")
        margin = _compute_margin(difference, replicates, 1 / sample_count if is_fraction else 0.0)
        interval = (difference - margin, difference + margin) if math.isfinite(margin) else None
        differences[name] = Difference(first[0][name], second[0][name], difference, interval)
    return differences


def select_widest_intervals(estimates: list[dict[str, Difference]]) -> dict[str, Difference]:
    """`estimates` differ in their groups. Those that divide a patient give an interval that is too narrow."""

    def get_upper_bound(difference: Difference) -> float:
        return difference.interval[1] if difference.interval else math.inf

    return {
        name: max((other[name] for other in estimates if name in other), key=get_upper_bound)
        for name in estimates[0]
    }


def _compute_margin(difference: float, replicates: list[float], resolution: float) -> float:
    """`resolution` is one sample's effect on a fraction.

    Its square is added to the variance, since two models that agree on a few samples may still differ.
    """
    if not replicates:
        return math.nan
    values = np.array(replicates + [difference] * (GROUP_COUNT - len(replicates)))  # With the empty groups.
    variance = (GROUP_COUNT - 1) * values.var() + resolution**2
    return float(stdtrit(len(replicates) - 1, (1 + CONFIDENCE) / 2) * math.sqrt(variance))
