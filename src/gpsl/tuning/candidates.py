"""The schedules that `gpsl tune` compares, and their modelled times."""

import contextlib
import statistics
from collections.abc import Iterable, Sequence

import msgspec

from gpsl.errors import ConfigurationError
from gpsl.schedule.forecast import forecast_windows
from gpsl.schedule.limits import choose_pipeline_settings
from gpsl.schedule.windows import WindowPlan
from gpsl.settings import TrainingSettings
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload
from gpsl.tuning.costs import Measurement
from gpsl.tuning.search import Candidate, Settings
from gpsl.tuning.timing import Costs, estimate_timing

SCHEDULE_KEYS = (
    "window_steps",
    "pipeline_depth",
    "window_ramp_steps",
    "client_update",
    "client_lr_power",
    "client_lr_gain",
    "client_training_fraction",
)
FINAL_FRACTION = 0.9
SHORT_FRACTIONS = (0.6, 0.42, 0.35, 0.3)
ROUND_COUNTS = (*(128 * 4**power for power in reversed(range(10))), 56, 28)
"""The run's steps divided by the staleness. The stalest candidate is also tried with SHORT_FRACTIONS."""
UNDELAYED_WINDOW_STEPS = (2, 4, 8, 16, 32)
"""At a depth of 1, for a model that tolerates no delay. See journal/schedule-search.md."""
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


def build_candidate(workload: Workload, settings: Settings, measurement: Measurement) -> Candidate:
    """Raise ConfigurationError if `settings` exceed the memory limit."""
    workload = apply_settings(workload, settings, workload.training.seed)
    sample_counts = build_population(workload.population, workload.training.seed).sample_counts
    pipeline = choose_pipeline_settings(
        workload.training, workload.length.total_steps, sample_counts, measurement.sizes
    )
    return Candidate(
        settings,
        estimate_train_s(workload, list(forecast_windows(workload.length, pipeline)), measurement.costs),
    )


def list_candidates(workload: Workload, measurement: Measurement, exact_s: float) -> list[Candidate]:
    """Return the explicit schedules that are faster than `exact_s`, the fastest first."""

    def build_first_fitting(alternatives: list[Settings]) -> Candidate | None:
        for settings in alternatives:
            with contextlib.suppress(ConfigurationError):
                return build_candidate(workload, settings, measurement)
        return None

    def keep_faster(series: Iterable[Candidate | None]) -> list[Candidate]:
        """`series` is in the order of increasing staleness."""
        kept: list[Candidate] = []
        for candidate in filter(None, series):
            if candidate.train_s * MIN_SPEEDUP < (kept[-1].train_s if kept else exact_s):
                kept.append(candidate)
        return kept

    stalenesses = sorted({workload.length.total_steps // count for count in ROUND_COUNTS} - {0, 1})
    pipelined = keep_faster(map(build_first_fitting, map(_list_pipelined_settings, stalenesses)))
    if pipelined:
        shortened = [
            pipelined[-1].settings | {"client_training_fraction": value} for value in SHORT_FRACTIONS
        ]
        pipelined = keep_faster([*pipelined, *(build_first_fitting([settings]) for settings in shortened)])
    undelayed = keep_faster(
        build_first_fitting([{"window_steps": steps, "pipeline_depth": 1}])
        for steps in UNDELAYED_WINDOW_STEPS
    )
    return sorted(pipelined + undelayed, key=lambda candidate: candidate.train_s)


def _list_pipelined_settings(staleness: int) -> list[Settings]:
    """Fewer, longer windows hold fewer states and gradients, so they may fit where deep ones do not."""
    return [
        {
            "window_steps": staleness // depth,
            "pipeline_depth": depth,
            "client_training_fraction": FINAL_FRACTION,
        }
        for depth in DEPTHS
        if depth <= staleness
    ]
