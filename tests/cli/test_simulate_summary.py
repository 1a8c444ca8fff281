"""The accuracy and validation lines that `gpsl simulate` prints."""

from collections import defaultdict

import pytest

from gpsl.cli.simulate import _format_summary


@pytest.mark.parametrize(
    ("validation", "expected"),
    [({"loss": 0.3, "error": 0.12}, "loss 0.3000"), ({"error": "KeyError: 'a'"}, "FAILED: KeyError: 'a'")],
)
def test_failed_evaluation_differs_from_a_metric_named_error(validation, expected):
    assert (
        f"Validation:     {expected}" in _format_summary(defaultdict(int, validation=validation)).splitlines()
    )


def test_each_accuracy_of_the_synthetic_task_names_its_label_mix():
    validation = {"loss": 0.3, "accuracy": 0.85}
    summary = defaultdict(int, accuracy=0.9, small_client_accuracy=0.7, validation=validation)
    assert _format_summary(summary).splitlines()[-4:-1] == [
        "Accuracy:       90.00% on the label mix of the pooled data",
        "Small clients:  70.00% on the label mix of the smallest 10% of clients",
        "Validation:     loss 0.3000",
    ]
    assert "loss 0.3000, accuracy 0.8500" in _format_summary(defaultdict(int, validation=validation))
