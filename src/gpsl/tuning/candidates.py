"""The schedules that `gpsl tune` compares, and their modelled times."""

import itertools
import statistics
from collections.abc import Iterator, Sequence

import msgspec

from gpsl.coordinator.tuning import choose_pipeline_settings
from gpsl.errors import ConfigurationError
from gpsl.settings import TrainingSettings
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload
from gpsl.tuning.plan import get_tensor_sizes, list_fastest_windows
from gpsl.tuning.search import Candidate, Settings
from gpsl.tuning.timing import Costs, WindowPlan, count_total_steps, estimate_timing

SCHEDULE_KEYS = (
    "window_steps",
    "pipeline_depth",
    "window_ramp_steps",
    "client_update",
    "client_lr_power",
    "client_lr_gain",
    "client_training_fraction",
)
TRAINING_FRACTIONS = (0.5, 0.9)
LR_GAINS = (3, 6)
ROUND_COUNTS = (12, 14, 16, 20, 28, 48, 100, *(300 * 3**power for power in range(12)))
"""A round is one staleness of steps: one feedback of the client-side weights through all clients."""
DEPTHS = (8, 4, 2, 1)
MIN_SPEEDUP = 1.03
"""More staleness is a candidate only if it is faster by this factor."""
TIMING_SEED_COUNT = 3


def apply_settings(workload: Workload, settings: Settings, seed: int) -> Workload:
    """Return `workload` with `seed`, and with `settings` instead of its own schedule."""
    defaults = {key: getattr(TrainingSettings(), key) for key in SCHEDULE_KEYS}
    training = msgspec.structs.replace(workload.training, seed=seed, **defaults | settings)
    return msgspec.structs.replace(workload, training=training)


def estimate_train_s(workload: Workload, windows: Sequence[WindowPlan], costs: Costs) -> float:
    """Return the mean over several stall traces."""
    seeds = range(workload.training.seed, workload.training.seed + TIMING_SEED_COUNT)
    return statistics.fmean(
        estimate_timing(apply_settings(workload, {}, seed), windows, costs).train_s for seed in seeds
    )


def build_candidate(workload: Workload, settings: Settings, costs: Costs) -> Candidate:
    """Raise ConfigurationError if `settings` exceed the memory limit."""
    workload = apply_settings(workload, settings, workload.training.seed)
    sample_counts = build_population(workload.population, workload.training.seed).sample_counts
    pipeline = choose_pipeline_settings(
        workload.training, count_total_steps(workload), sample_counts, get_tensor_sizes(costs)
    )
    return Candidate(settings, estimate_train_s(workload, list_fastest_windows(workload, pipeline), costs))


def list_candidates(workload: Workload, costs: Costs, exact_s: float) -> list[Candidate]:
    """Return the explicit schedules that are faster than `exact_s`, the fastest first."""
    candidates = []
    for fraction in TRAINING_FRACTIONS:
        training_steps, best_s = fraction * count_total_steps(workload), exact_s
        for staleness in sorted({int(training_steps / count) for count in ROUND_COUNTS} - {0, 1}):
            candidate = next(_iterate_fitting_candidates(workload, costs, fraction, staleness), None)
            if candidate and candidate.train_s * MIN_SPEEDUP < best_s:
                best_s = candidate.train_s
                candidates.append(candidate)
    return [
        Candidate(candidate.settings | {"client_lr_gain": gain}, candidate.train_s)
        for candidate, gain in itertools.product(sorted(candidates, key=lambda c: c.train_s), LR_GAINS)
    ]


def _iterate_fitting_candidates(
    workload: Workload, costs: Costs, fraction: float, staleness: int
) -> Iterator[Candidate]:
    """Fewer, longer windows hold fewer states and gradients, so they may fit where deep ones do not."""
    for depth in (depth for depth in DEPTHS if depth <= staleness):
        settings = {
            "window_steps": staleness // depth,
            "pipeline_depth": depth,
            "client_update": "orthogonal",
            "client_training_fraction": fraction,
        }
        try:
            yield build_candidate(workload, settings, costs)
        except ConfigurationError:
            continue
