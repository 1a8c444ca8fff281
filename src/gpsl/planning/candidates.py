"""The schedules that `gpsl tune` compares, and their modelled times."""

import contextlib
import math
import statistics
from collections.abc import Iterable, Sequence

import msgspec

from gpsl.errors import ConfigurationError
from gpsl.planning.costs import Measurement
from gpsl.planning.prefetch_timing import estimate_run
from gpsl.planning.search import Candidate, Settings
from gpsl.planning.timing import Costs
from gpsl.schedule.automatic.staleness import RAMP_ROUND_COUNT, compute_max_staleness
from gpsl.schedule.forecast import forecast_windows
from gpsl.schedule.limits import choose_pipeline_settings
from gpsl.schedule.windows import WindowPlan
from gpsl.settings import TrainingSettings
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload

SCHEDULE_KEYS = (
    "automatic_schedule",
    "window_steps",
    "pipeline_depth",
    "window_ramp_steps",
    "client_update",
    "client_lr_power",
    "client_lr_gain",
    "client_training_fraction",
)
ROUND_FACTORS = (256, 64, 16, 4, 2, 1, 1 / 2, 1 / 4, 1 / 8)
"""The candidates' factors on the rounds that the automatic schedule gives a small client half."""
RAMP_DEPTHS = (2, 3, 4)
UNDELAYED_WINDOW_STEPS = (2, 4, 8, 16, 32)
"""At a depth of 1, for a model that tolerates no delay. See journal/decisions/schedule-search.md."""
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
        estimate_run(apply_settings(workload, {}, seed), windows, costs).train_s for seed in seeds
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

    def keep_faster(series: Iterable[Settings]) -> list[Candidate]:
        """`series` is in the order of increasing staleness."""
        kept: list[Candidate] = []
        for settings in series:
            with contextlib.suppress(ConfigurationError):
                candidate = build_candidate(workload, settings, measurement)
                if candidate.train_s * MIN_SPEEDUP < (kept[-1].train_s if kept else exact_s):
                    kept.append(candidate)
        return kept

    ramps = keep_faster(
        {
            "window_steps": window_steps,
            "pipeline_depth": depth,
            "window_ramp_steps": round(depth * RAMP_ROUND_COUNT * math.sqrt(factor)),
        }
        for factor in ROUND_FACTORS
        for depth in RAMP_DEPTHS
        if (window_steps := compute_max_staleness(workload.length.total_steps, factor) // depth) > 1
    )
    undelayed = keep_faster({"window_steps": steps, "pipeline_depth": 1} for steps in UNDELAYED_WINDOW_STEPS)
    return sorted(ramps + undelayed, key=lambda candidate: candidate.train_s)
