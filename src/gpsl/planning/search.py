"""`gpsl tune`'s decision: the fastest candidate whose metrics stay within a tolerance of exact training.

Candidates are screened in order of speed on one seed. One that passes is judged on other seeds, so that the
luck which selected it is no part of its verdict. Each seed is compared with exact training on the same seed.
"""

import contextlib
import math
import re
import statistics
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from typing import Any, NamedTuple

import msgspec

from gpsl.errors import ConfigurationError, GpslError
from gpsl.ledger.metric_goal import MetricGoal
from gpsl.planning.local_run import LocalRunResult

Settings = dict[str, Any]
"""Keys of the `[training]` table."""

EXACT_SETTINGS: Settings = {"window_steps": 1, "pipeline_depth": 1}
AUTOMATIC_SETTINGS: Settings = {"automatic_schedule": True}
SCREENING_FACTOR = 1.5
"""One seed is noisy, so screening rejects only a deficit of this many tolerances."""
MINIMIZED_WORDS = {"loss", "error", "mse", "rmse", "mae", "mape", "nll", "perplexity", "brier"}
MAXIMIZED_WORDS = {"accuracy", "auroc", "auc", "f1", "precision", "recall", "dice", "iou", "r2"}
NEGATING_WORDS = {"neg", "negative", "negated", "minus", "inv", "inverse"}


class Candidate(NamedTuple):
    settings: Settings
    train_s: float


class Verdict(msgspec.Struct, frozen=True):
    settings: Settings
    train_s: float
    has_passed: bool
    seed_count: int
    metric: str = ""
    """The one that is worst against the tolerance."""
    deficit: float = math.nan
    """The mean amount by which it is worse than exact training's."""
    standard_error: float = 0.0
    error: str = ""


def parse_metric_goal(text: str) -> MetricGoal:
    """Without `:min` or `:max`, the direction follows from a word of the name, as in `validation_rmse`."""
    with contextlib.suppress(ConfigurationError):  # Early stopping and `export --best` have the same rule.
        return MetricGoal.parse(text)
    words = set(re.split(r"[^a-z0-9]+", re.sub(r"(dice|iou)_loss$", "loss", text.lower())))
    is_minimized, is_maximized = bool(words & MINIMIZED_WORDS), bool(words & MAXIMIZED_WORDS)
    is_minimized |= text.endswith(("loss", "error"))
    if is_minimized == is_maximized or words & NEGATING_WORDS:
        raise ConfigurationError(f"--metric {text!r} needs a direction; write '{text}:min' or '{text}:max'")
    return MetricGoal(text, is_minimized)


def search_candidates(
    candidates: Sequence[Candidate],
    submit_local_run: Callable[[Settings, int], Future[LocalRunResult]],
    seeds: Sequence[int],
    goals: Sequence[MetricGoal],
    tolerance: float,
    job_count: int,
) -> Iterator[Verdict]:
    """Yield a verdict for each of `candidates`, until one passes. The first of `seeds` screens."""
    exact = [submit_local_run(EXACT_SETTINGS, seed) for seed in seeds]
    screenings: list[Future[LocalRunResult]] = []
    for index, candidate in enumerate(candidates):
        for later in candidates[len(screenings) : index + job_count]:
            screenings.append(submit_local_run(later.settings, seeds[0]))
        goals = _select_goals(exact[0].result().metrics, goals)
        verdict = _evaluate_candidate(
            candidate, [screenings[index]], exact[:1], goals, SCREENING_FACTOR * tolerance
        )
        if verdict.has_passed:
            futures = [submit_local_run(candidate.settings, seed) for seed in seeds[1:]]
            verdict = _evaluate_candidate(candidate, futures, exact[1:], goals, tolerance)
        yield verdict
        if verdict.has_passed:
            return


def _select_goals(metrics: dict[str, float], goals: Sequence[MetricGoal]) -> list[MetricGoal]:
    if unknown_names := [name for name, _ in goals if name not in metrics]:
        raise ConfigurationError(
            f"--metric {unknown_names[0]} is not one of the Task's: {', '.join(metrics)}"
        )
    defaults = [
        MetricGoal(name, False) for name in metrics if name.endswith("accuracy") or name == "auroc_mean"
    ]
    if not (goals or defaults or "loss" in metrics):
        raise ConfigurationError(
            "exact training has no validation loss: load_validation_dataset returns no readable sample, "
            "or the loss is not finite"
        )
    return list(goals) or defaults or [MetricGoal("loss", True)]


def _evaluate_candidate(
    candidate: Candidate,
    futures: list[Future[LocalRunResult]],
    exact_futures: list[Future[LocalRunResult]],
    goals: Sequence[MetricGoal],
    tolerance: float,
) -> Verdict:
    """Pass if each metric's mean deficit plus its standard error is within `tolerance`."""
    exact_results = [future.result().metrics for future in exact_futures]
    try:
        results = [future.result().metrics for future in futures]
    except GpslError as error:
        return Verdict(*candidate, False, len(futures), error=str(error))
    verdicts = []
    for name, is_minimized in goals:
        sign = -1 if is_minimized else 1
        deficits = [
            sign * (exact.get(name, math.nan) - result.get(name, math.nan))
            for exact, result in zip(exact_results, results, strict=True)
        ]
        if not all(map(math.isfinite, deficits)):
            return Verdict(*candidate, False, len(futures), error=f"{name} is not finite")
        mean = statistics.fmean(deficits)
        standard_error = statistics.stdev(deficits) / math.sqrt(len(deficits)) if len(deficits) > 1 else 0.0
        has_passed = mean + standard_error <= tolerance
        verdicts.append(Verdict(*candidate, has_passed, len(futures), name, mean, standard_error))
    return max(verdicts, key=lambda verdict: verdict.deficit + verdict.standard_error)
