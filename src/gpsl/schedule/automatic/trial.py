"""The trial: a run of 16 rounds, which is abandoned unless its client layers converge.

Its steps are divided into *segments* of geometrically growing length, each about one round. The last
segment decides, and the two before it reject the clear cases sooner. The constants were measured in
journal/decisions/staleness-ramp.md.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from gpsl.schedule.automatic.staleness import compute_size_factor
from gpsl.schedule.memory import TensorSizes

DEPTH = 8
STALENESS_PLAN = ((0, 0.003), (0.1, 0.04), (0.3, 0.2))
"""Pairs of the completed steps and the staleness, both as shares of the run."""
CLIENT_TRAINING_FRACTION = 0.7
UPDATE_SCALE_PLAN = (
    (0.04, 1),
    (0.06, 0.25),
    (0.2, 0.25),
    (0.25, 0.5),
    (0.5, 0.5),
    (CLIENT_TRAINING_FRACTION, 0),
)
"""Pairs of the completed steps, as a share of the run, and the factor on the client-side update."""
SGD_ROUND_FACTOR = 1.5
LARGE_SAMPLE_COUNT = 32_000_000
ROUND_FACTOR_PER_DOUBLING = 0.42
VERDICT_FRACTION = 0.62
SEGMENT_RATIO = 1.47
MIN_LOSS_DECREASE = 0.1
"""Relative to the first segment. Gradients also vanish on a plateau, and in a model whose units have died."""

MIN_STEPS = 10_000
MIN_STALENESS_FRACTION = 0.08
"""With a lower limit on its staleness times its round factor, a trial saves too little time."""
MAX_PARAMETER_SHARE = 1 / 3
"""A smaller server half cannot make up for the poorer optimum at which the client layers may settle."""


class Convergence(NamedTuple):
    residual: float
    """The loss that one Newton step on the client layers would remove."""
    drift: float
    """The correlation of their gradients with those of earlier segments. Positive: they still advance."""
    movement: float
    """The largest share of its movement limit that a layer's update has used."""
    mean_loss: float


LIMITS = {
    -2: Convergence(0.007, 0.38, 0.42, 0.17),
    -1: Convergence(0.0045, 0.35, 0.34, 0.17),
    0: Convergence(0.004, 0.06, 0.34, 0.17),
}
"""By segment. Below the limit's `mean_loss`, that of the residual falls in proportion to the loss."""


def choose_trial_round_factor(sample_count: int, sizes: TensorSizes) -> float:
    """The verdict compares the gradients with their noise, which more samples take more rounds to reach."""
    sample_factor = 1 + ROUND_FACTOR_PER_DOUBLING * math.log2(max(1.0, sample_count / LARGE_SAMPLE_COUNT))
    return round(sample_factor * (SGD_ROUND_FACTOR if sizes.has_sgd_client_optimizer else 1.0), 2)


def is_trial_possible(total_steps: int, max_staleness: float, sizes: TensorSizes) -> bool:
    return (
        total_steps >= MIN_STEPS
        and max_staleness >= MIN_STALENESS_FRACTION * total_steps
        and compute_size_factor(sizes) <= 1
        and sizes.client_parameter_share <= MAX_PARAMETER_SHARE
    )


class Trial(msgspec.Struct):
    total_steps: int
    round_factor: float = 1.0
    initial_loss: float | None = None
    segment: int = -14
    """The current one. The last has index 0."""

    @property
    def has_passed(self) -> bool:
        return self.segment > 0

    @property
    def client_training_steps(self) -> int:
        return round(CLIENT_TRAINING_FRACTION * self.total_steps)

    def compute_staleness(self, completed_steps: int) -> int:
        share = self._interpolate_plan(STALENESS_PLAN, completed_steps)
        return math.ceil(share * self.total_steps / self.round_factor)

    def get_update_scale(self, step: float) -> float:
        return self._interpolate_plan(UPDATE_SCALE_PLAN, step)

    def is_segment_complete(self, completed_steps: int) -> bool:
        return completed_steps >= VERDICT_FRACTION * SEGMENT_RATIO**self.segment * self.total_steps

    def finish_segment(self, measured: Convergence) -> str | None:
        """Return why the trial has failed, if it has."""
        if self.initial_loss is None:
            self.initial_loss = measured.mean_loss
        if limit := LIMITS.get(self.segment):
            loss_factor = min(1.0, abs(measured.mean_loss) / limit.mean_loss)
            for name, value, max_value in (
                ("residual loss", measured.residual, limit.residual * loss_factor),
                ("drift", measured.drift, limit.drift),
                ("movement", measured.movement, limit.movement),
                ("loss", measured.mean_loss, self.initial_loss - MIN_LOSS_DECREASE * abs(self.initial_loss)),
            ):
                if not value <= max_value:
                    return f"the trial's {name} is {value:.3g}, above {max_value:.3g}"
        self.segment += 1
        return None

    def _interpolate_plan(self, plan: tuple[tuple[float, float], ...], step: float) -> float:
        shares, values = zip(*plan, strict=True)
        return float(np.interp(step / self.total_steps, shares, values))
