import math

import pytest
import torch
from scipy.stats import mannwhitneyu

from gpsl.model.metrics import compute_default_metrics


def test_accuracy_ignores_negative_class_indices():
    outputs = torch.tensor([[2.0, 1.0], [0.0, 1.0], [3.0, 1.0], [3.0, 1.0]])
    assert compute_default_metrics(outputs, torch.tensor([0, 1, 1, -100])) == {"accuracy": 2 / 3}


def test_auroc_equals_the_mann_whitney_statistic_with_ties_and_masks():
    generator = torch.Generator().manual_seed(1)
    labels = torch.randint(-1, 2, (500, 3), generator=generator).float()
    outputs = torch.randint(0, 5, (500, 3), generator=generator) + labels
    expected = {}
    for index in range(3):
        positives, negatives = (outputs[labels[:, index] == value, index] for value in (1, 0))
        expected[f"auroc_{index}"] = (
            mannwhitneyu(positives, negatives).statistic / len(positives) / len(negatives)
        )
    expected["auroc_mean"] = sum(expected.values()) / 3
    assert compute_default_metrics(outputs.bfloat16(), labels) == pytest.approx(expected)


def test_undefined_classes_are_omitted():
    outputs = torch.tensor([[0.0, 0.0, 0.0], [1.0, 1.0, 1.0]])
    labels = torch.tensor([[1, 1, -1], [0, 1, 0]])
    assert compute_default_metrics(outputs, labels, ["a", "b", "c"]) == {"auroc_a": 0.0, "auroc_mean": 0.0}


def test_single_logit_is_scored_by_auroc():
    assert compute_default_metrics(torch.tensor([[-1.0], [2.0]]), torch.tensor([0, 1]))["auroc_mean"] == 1.0


def test_nan_output_gives_nan_auroc():
    metrics = compute_default_metrics(torch.tensor([0.0, math.nan]), torch.tensor([0, 1]))
    assert math.isnan(metrics["auroc_mean"])


@pytest.mark.parametrize(
    ("outputs", "labels"),
    [
        (torch.zeros(2, 1), torch.tensor([0.3, 1.0])),
        (torch.zeros(2, 3), torch.tensor([0.0, 1.0])),
        (torch.zeros(2, 3, 4), torch.zeros(2, 4, dtype=torch.long)),
        (torch.zeros(2, 3), -torch.ones(2, 3)),
        (torch.zeros(0, 3), torch.zeros(0, dtype=torch.long)),
        ((torch.zeros(2, 3), torch.zeros(2, 3)), torch.tensor([0, 1])),
    ],
)
def test_other_tasks_have_no_metrics(outputs, labels):
    assert compute_default_metrics(outputs, labels) == {}
