import functools
import math
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from gpsl.errors import ConfigurationError, TaskError
from gpsl.planning.search import EXACT_SETTINGS, Candidate, parse_metric_goal, search_candidates


def search(deficits_by_candidate, metric="accuracy", metric_names=(), job_count=2):
    """Each candidate has one deficit for each seed. The metric itself varies by more between seeds."""

    def rehearse(settings, seed):
        deficit = 0 if settings == EXACT_SETTINGS else deficits_by_candidate[settings["index"]][seed]
        if deficit is None:
            raise TaskError("the loss is not finite")
        metrics = (
            {} if metric == "loss" else {metric: seed / 10 + (deficit if "rmse" in metric else -deficit)}
        )
        return SimpleNamespace(metrics={"loss": seed / 10 + deficit} | metrics)

    goals = list(map(parse_metric_goal, metric_names))
    candidates = [Candidate({"index": index}, index) for index in range(len(deficits_by_candidate))]
    with ThreadPoolExecutor(job_count) as executor:
        submit_local_run = functools.partial(executor.submit, rehearse)
        return list(search_candidates(candidates, submit_local_run, range(4), goals, 0.005, job_count))


@pytest.mark.parametrize("metric", ["accuracy", "auroc_mean", "loss"])
@pytest.mark.parametrize("job_count", [1, 8])
def test_search_stops_at_the_fastest_candidate_that_passes(metric, job_count):
    verdicts = search([[0.02] * 4, [0.004] * 4, [0] * 4], metric, job_count=job_count)
    assert [(verdict.has_passed, verdict.seed_count) for verdict in verdicts] == [(False, 1), (True, 3)]
    assert (verdicts[1].metric, verdicts[1].deficit) == (metric, pytest.approx(0.004))


@pytest.mark.parametrize(
    "deficits",
    [[-0.1, 0.006, 0.006, 0.006], [0, -0.01, 0.004, 0.01], [0, 0, None, 0], [0, 0, math.nan, 0]],
    ids=["lucky screening", "large standard error", "divergence", "not a number"],
)
def test_candidate_fails_on_the_other_seeds(deficits):
    assert [verdict.has_passed for verdict in search([deficits, [0] * 4])] == [False, True]


@pytest.mark.parametrize(
    "name", ["rmse", "validation_rmse", "f1", "auroc_Volume loss", "kappa:max", "nrmse:min"]
)
def test_named_metric_is_judged_in_its_direction(name):
    verdicts = search([[0.02] * 4, [-0.02] * 4], name.partition(":")[0], [name])
    assert [verdict.has_passed for verdict in verdicts] == [False, True]


@pytest.mark.parametrize("name", ["kappa", "error_recall", "neg_log_loss", "f1_Volume loss"])
def test_metric_without_a_known_direction_is_refused(name):
    with pytest.raises(ConfigurationError, match=f"{name}:min"):
        parse_metric_goal(name)


def test_unknown_metric_names_the_known_ones():
    with pytest.raises(ConfigurationError, match="f1 is not one of the Task's: loss, accuracy"):
        search([[0] * 4], metric_names=["f1"])


def test_metric_that_is_undefined_in_exact_training_fails_the_candidate():
    def rehearse(settings, seed):
        return SimpleNamespace(metrics={} if seed == 2 else {"accuracy": 1.0})

    with ThreadPoolExecutor(1) as executor:
        submit_local_run = functools.partial(executor.submit, rehearse)
        (verdict,) = search_candidates([Candidate({}, 1)], submit_local_run, range(4), [], 0.005, 1)
    assert (verdict.has_passed, verdict.error) == (False, "accuracy is not finite")
