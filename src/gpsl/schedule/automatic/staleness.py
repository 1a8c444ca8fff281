"""The staleness of the automatic schedule, as a function of the model's sizes, its rate and the step.

A *round* is the time in which the windows in flight complete, so it covers as many steps as the staleness.
The constants were measured in journal/decisions/staleness-ramp.md and journal/decisions/high-adam-rate.md.
"""

import math

from gpsl.schedule.memory import TensorSizes

ROUND_COUNT = 80
"""The staleness of a small client half grows to the run's steps divided by this."""
RAMP_ROUND_COUNT = 20
"""Below its maximum, the staleness is the completed steps divided by this, plus the initial staleness."""
INITIAL_ROUND_COUNT = 2500
ROUND_FACTOR_PER_SHARE = 56.0
SMALL_SHARE_ROUND_FACTOR = 3.5
MAX_ROUND_FACTOR = 8.0
"""A client half with this factor trains exactly: the damping slows it too much at any staleness."""
SMALL_CLIENT_SIZE = 200_000
"""In trainable parameters times values at the cut."""
LEVELS_PER_DOUBLING = 4
MAX_ROUND_RATE = 0.016
"""The limit on the staleness times Adam's rate, which is how far a weight can move without feedback."""
MIN_RATE_LIMIT = 16
"""A rate that allows less staleness trains exactly: deep client halves lose accuracy at any staleness."""


def compute_size_factor(sizes: TensorSizes) -> float:
    """A client half with more than half of the parameters counts up to three times."""
    weight = max(1.0, 4 * sizes.client_parameter_share - 1)
    return weight * sizes.client_parameter_count * sizes.cut_value_count / SMALL_CLIENT_SIZE


def choose_round_factor(sizes: TensorSizes) -> float:
    """Return how many times more rounds than a small client half this one gets.

    A larger one has more features to learn, but a much larger server half makes up for its lag.
    """
    size_factor, share = compute_size_factor(sizes), sizes.client_parameter_share
    share_factor = max(SMALL_SHARE_ROUND_FACTOR, ROUND_FACTOR_PER_SHARE * share)
    if size_factor > 1 and share_factor >= MAX_ROUND_FACTOR:
        return MAX_ROUND_FACTOR
    return round(max(1.0, min(size_factor, share_factor)), 2)


def compute_rate_limit(adam_rate: float) -> float:
    """Return the largest staleness that a client-side learning rate allows."""
    limit = round(MAX_ROUND_RATE / adam_rate, 0) if adam_rate > 0 else math.inf
    return limit if limit >= MIN_RATE_LIMIT else 1


def compute_max_staleness(total_steps: int, round_factor: float) -> int:
    return max(1, round(total_steps / (ROUND_COUNT * round_factor)))


def compute_staleness(completed_steps: int, total_steps: int, round_factor: float) -> int:
    """The ramp has a few levels for each doubling, so that most commits leave the schedule unchanged."""
    initial_staleness = max(1, total_steps / (INITIAL_ROUND_COUNT * round_factor**2))
    ramp = initial_staleness + completed_steps / (RAMP_ROUND_COUNT * math.sqrt(round_factor))
    level = round(LEVELS_PER_DOUBLING * math.log2(ramp))
    return min(round(2 ** (level / LEVELS_PER_DOUBLING)), compute_max_staleness(total_steps, round_factor))
