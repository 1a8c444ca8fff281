"""The interval of `gpsl run compare` covers the true difference, and samples are paired by their keys."""

import functools

import numpy as np
import pytest
from scipy import stats

from gpsl.ledger.sample_results import GROUP_COUNT
from gpsl.planning.comparison.intervals import compute_replicates, estimate_differences
from gpsl.planning.comparison.pairing import pair_samples

TRIAL_COUNT = 400
SEPARATIONS = 1.0, 1.3
"""Each model's score is normal, with this distance between the means of the two classes."""
CORRELATION = 0.9
TRUE_DIFFERENCES = {
    "accuracy": np.diff(stats.norm.cdf(np.array(SEPARATIONS) / 2))[0],
    "auroc_mean": np.diff(stats.norm.cdf(np.array(SEPARATIONS) / 2**0.5))[0],
    "loss": np.diff((np.array(SEPARATIONS) / 2 - 1) ** 2)[0],
}


def compute_metrics(scores, labels, mask):
    scores, labels = scores[mask], labels[mask]
    metrics = {"accuracy": np.mean((scores > 0) == labels), "loss": np.mean((scores - 2 * labels + 1) ** 2)}
    if 0 < labels.sum() < len(labels):
        ranks = np.searchsorted(np.sort(scores[~labels]), scores[labels])
        metrics["auroc_mean"] = ranks.mean() / np.sum(~labels)
    return metrics


def draw_differences(random, patient_count, images_per_patient=1, knows_patients=True):
    """All images of a patient have the same label and scores."""
    labels, shared_noise = random.random(patient_count) < 0.3, random.normal(size=patient_count)
    patients = np.arange(patient_count).repeat(images_per_patient)
    groups = random.integers(GROUP_COUNT, size=len(patients))
    replicates = []
    for separation in SEPARATIONS:
        noise = CORRELATION**0.5 * shared_noise + (1 - CORRELATION) ** 0.5 * random.normal(size=patient_count)
        scores = noise + separation * (labels - 0.5)
        compute = functools.partial(compute_metrics, scores[patients], labels[patients])
        replicates.append(compute_replicates(compute, groups[patients] if knows_patients else groups))
    return estimate_differences(*replicates, len(patients))


def measure_coverage(trial_count, *arguments):
    random = np.random.default_rng(1)
    trials = [draw_differences(random, *arguments) for _ in range(trial_count)]
    intervals = {n: [t[n].interval for t in trials if n in t and t[n].interval] for n in TRUE_DIFFERENCES}
    return {
        name: np.mean([low <= value <= high for low, high in intervals[name]])
        for name, value in TRUE_DIFFERENCES.items()
    }


@pytest.mark.parametrize("population", [(30, 1), (500, 1), (100, 5)])
def test_interval_has_its_stated_coverage(population):
    """400 trials estimate a coverage of 0.95 with a standard error of 0.011."""
    for name, coverage in measure_coverage(TRIAL_COUNT, *population).items():
        assert 0.92 <= coverage <= (0.995 if population[0] == 30 else 0.98), name


def test_interval_would_be_too_narrow_if_groups_divided_patients():
    assert max(measure_coverage(100, 100, 5, False).values()) < 0.8


def test_few_samples_have_a_difference_but_no_interval():
    difference = draw_differences(np.random.default_rng(1), 8)["loss"]
    assert difference.interval is None and difference.difference == difference.b - difference.a != 0


def test_samples_are_paired_by_client_and_key_whatever_their_group():
    def encode_keys(*hashes, group=0):
        return b"".join(bytes([group]) + value.to_bytes(7, "little") for value in hashes)

    first = {0: encode_keys(1, 2), 1: encode_keys(5, 6, 6, 7, 9, 10, 10, group=3)}
    second = {1: encode_keys(7, 6, 8, 6, 9, 9, 10, 10, 10, group=4), 2: encode_keys(1, 2)}
    rows = sorted(zip(*(array.tolist() for array in pair_samples(first, second)), strict=True))
    assert rows == [(3, 1, 1, 3, 4), (4, 3, 1, 3, 4), (5, 0, 1, 3, 4)]
