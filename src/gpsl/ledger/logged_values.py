"""The values of `Task.log_value`. A commit has the mean of each over its steps."""

from collections.abc import Iterable

MAX_LOGGED_NAME_COUNT = 64
MAX_LOGGED_NAME_LENGTH = 100

ValueSums = dict[str, tuple[float, int]]
"""By name, the sum and the number of a window's values."""


def compute_means(windows: Iterable[ValueSums]) -> dict[str, float]:
    totals = ValueSums()
    for sums in windows:
        for name, (value_sum, count) in sums.items():
            total_sum, total_count = totals.get(name, (0.0, 0))
            totals[name] = total_sum + value_sum, total_count + count
    return {name: value_sum / count for name, (value_sum, count) in totals.items()}
