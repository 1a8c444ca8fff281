"""Early stopping and `gpsl export --best` compare evaluations on the same samples."""

from random import Random

import msgspec
import pytest

from gpsl.ledger.commands import ClientMetrics, RecordEvaluation
from gpsl.ledger.early_stopping import EarlyStopping
from tests.cli.test_metrics import select_best_step


def build_evaluation(step, losses, **pooled_metrics):
    """`losses` has for each client a loss on 10 samples, a pair of loss and sample count, or None."""
    pairs = {c: loss if isinstance(loss, tuple) else (loss, 10) for c, loss in enumerate(losses) if loss}
    sample_count = sum(count for _, count in pairs.values())
    return RecordEvaluation(
        step,
        sample_count,
        {"loss": sum(loss * count for loss, count in pairs.values()) / sample_count, **pooled_metrics},
        [ClientMetrics(client, count, {"loss": loss}) for client, (loss, count) in pairs.items()],
        [client for client, loss in enumerate(losses) if loss is None],
        is_compared_by_client=True,
        is_ranked=True,
    )


def add_evaluations(evaluations, metric="loss"):
    stopping = EarlyStopping(metric, 2)
    assert not any(map(stopping.add_evaluation, evaluations))
    return stopping


@pytest.mark.parametrize(
    ("history", "expected_step"),
    [
        ([[5, 25], [4, None], [3, 23], [2, 22]], 3),
        ([[2, 22], [3, None], [4, 24]], 0),
        ([[5, 25], [None, 24], [None, 23]], 2),
        ([[5, None], [4, 24], [3, 23]], 2),
        ([[5, 25], [4, (1, 9)], [3, 23], [2, 22]], 3),
        ([[(5, 90), 5, 9], [(4, 90), 8, None]], 1),
    ],
    ids=["outage", "outage after the best", "departure", "new client", "unreadable sample", "weights"],
)
def test_best_step_does_not_depend_on_the_covered_clients(history, expected_step):
    evaluations = [build_evaluation(step, losses) for step, losses in enumerate(history)]
    stopping = add_evaluations(evaluations)
    assert stopping.best_step == select_best_step(evaluations, range(len(history))) == expected_step
    assert stopping.unimproved_count == len(history) - 1 - expected_step


UNREADABLE_HISTORY = [[(8, 980), 9], [(9, 979), 8], [(11, 980), 7]]


def test_one_unreadable_sample_does_not_exclude_its_client():
    evaluations = [build_evaluation(step, losses) for step, losses in enumerate(UNREADABLE_HISTORY)]
    assert add_evaluations(evaluations).best_step == select_best_step(evaluations, range(3)) == 0
    stored = [msgspec.structs.replace(evaluation, is_ranked=False) for evaluation in evaluations]
    assert add_evaluations(stored).best_step == 2


def test_no_result_on_the_same_samples_is_better_than_the_best():
    random = Random(0)
    for _ in range(500):
        history = [[random.uniform(1, 2) for _ in range(3)] for _ in range(8)]
        for losses in history:
            losses[random.randrange(3)] = None
        evaluations = [build_evaluation(step, losses) for step, losses in enumerate(history)]
        best = evaluations[add_evaluations(evaluations).best_step]
        losses = [e.metrics["loss"] for e in evaluations if e.missing_clients == best.missing_clients]
        assert best.metrics["loss"] == min(losses)


def test_best_checkpoint_is_kept_until_one_on_the_same_samples_is_better():
    evaluations = [build_evaluation(step, losses) for step, losses in enumerate([[5, 5], [4, None], [3, 3]])]
    assert list(filter(add_evaluations(evaluations[:2]).may_be_best, range(3))) == [0, 1]
    assert list(filter(add_evaluations(evaluations).may_be_best, range(3))) == [1, 2]


def test_loss_decides_only_between_other_clients_if_no_client_has_the_metric():
    evaluations = [
        build_evaluation(1, [4, 4], auroc_mean=0.6),
        build_evaluation(2, [5, 5], auroc_mean=0.7),
        build_evaluation(3, [6, None], auroc_mean=0.9),
    ]
    assert add_evaluations(evaluations, "auroc_mean").best_step == 2
    assert select_best_step(evaluations, [1, 2, 3], "auroc_mean") == 2


def test_run_that_an_earlier_release_stopped_stays_stopped():
    evaluations = [
        msgspec.structs.replace(build_evaluation(step, losses), is_compared_by_client=False, is_ranked=False)
        for step, losses in enumerate([[4, None], [3, 23], [2, 22]])
    ]
    assert add_evaluations(evaluations).is_triggered


def test_non_finite_value_counts_only_after_a_finite_one():
    evaluations = [RecordEvaluation(step, 10, {}, [], [], non_finite_metrics=["loss"]) for step in range(6)]
    assert add_evaluations(evaluations).unimproved_count == 0
    evaluations[3] = build_evaluation(3, [1])
    stopping = add_evaluations(evaluations)
    assert stopping.best_step == 3 and stopping.is_triggered
