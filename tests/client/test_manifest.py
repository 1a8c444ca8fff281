"""The set functions on manifests, on random changes of random data."""

import random
from collections import Counter

import numpy as np
import pytest

from gpsl.client.datasets.manifest import (
    MISSING,
    UNREADABLE_KEY,
    Manifest,
    SampleList,
    is_replaced,
    match_samples,
    translate_tail,
)

SEEDS = range(4)


def build_manifest(samples):
    """Each sample is the key of its input and the version of its label."""
    return Manifest(len(samples), None, *np.array(samples, "<u8").reshape(-1, 2).T)


def iterate_changes(seed):
    """Yield a list of samples with many duplicates, and a list in which some are removed, added and moved."""
    generator = random.Random(seed)
    for _ in range(200):
        key_count = generator.choice([3, 30, 10**6])
        samples = [(generator.randint(1, key_count) << 8, generator.randint(1, 3)) for _ in range(30)]
        former = samples[: generator.randrange(20)]
        current = [sample for sample in former if generator.random() < 0.9] + samples[
            generator.randint(25, 30) :
        ]
        yield former, generator.sample(current, len(current)) if generator.randrange(2) else current


@pytest.mark.parametrize("seed", SEEDS)
def test_matches_are_distinct_and_cover_every_sample_that_is_left(seed):
    for former, current in iterate_changes(seed):
        matches = match_samples(build_manifest(former), build_manifest(current)).tolist()
        pairs = [(index, match) for index, match in enumerate(matches) if match != MISSING]
        assert len({match for _, match in pairs}) == len(pairs)
        equal_samples = Counter(former[index] for index, match in pairs if former[index] == current[match])
        assert equal_samples == Counter(former) & Counter(current)
        if any(former[index][0] != current[match][0] for index, match in pairs):
            assert all(index == match for index, match in pairs)


@pytest.mark.parametrize("seed", SEEDS)
def test_translated_tail_has_distinct_indices_and_follows_each_match(seed):
    for samples in iterate_changes(seed):
        former, current = map(build_manifest, samples)
        indices = translate_tail(former, current, range(former.sample_count))
        present_indices = [index for index in indices if index is not None]
        assert len(set(present_indices)) == len(present_indices)
        assert all(index < current.sample_count for index in present_indices)
        assert all(
            match in (index, MISSING)
            for index, match in zip(indices, match_samples(former, current), strict=True)
        )


@pytest.mark.parametrize("seed", SEEDS)
def test_withdrawn_ids_are_a_set_difference(seed):
    generator = random.Random(seed)
    for _ in range(100):
        former, dataset = (list(map(str, generator.sample(range(30), generator.randrange(30)))) for _ in "ab")
        order = np.argsort(np.array(dataset, str))
        samples = SampleList(Manifest(len(dataset), sorted(dataset)), order)
        rows = samples.locate_samples(Manifest(len(former), sorted(former))).get_rows(np.arange(len(former)))
        expected = [sample_id if sample_id in dataset else None for sample_id in sorted(former)]
        assert [None if row == MISSING else dataset[row] for row in rows] == expected


@pytest.mark.parametrize(
    ("current", "expected"),
    [
        ([(20, 1), (10, 5), (30, 3)], [1, 0, 2]),  # A corrected label is a new version at any index.
        ([(11, 1), (21, 2), (30, 3)], [0, 1, 2]),
        ([(11, 1), (UNREADABLE_KEY, 0), (30, 3)], [0, 1, 2]),
        ([(11, 1), (30, 3), (20, 2)], [MISSING, 2, 1]),
        ([(11, 1), (21, 5), (30, 3)], [MISSING, MISSING, 2]),
    ],
)
def test_input_is_corrected_only_in_place_and_with_its_label(current, expected):
    former = build_manifest([(10, 1), (20, 2), (30, 3)])
    matches = match_samples(former, build_manifest(current))
    assert matches.tolist() == expected
    assert is_replaced(former, build_manifest(current), matches != MISSING) == (expected.count(MISSING) == 2)


def test_declared_id_is_never_taken_for_a_corrected_one():
    former, current = build_manifest([(10, 0), (20, 0)]), build_manifest([(11, 0), (20, 0)])
    assert match_samples(former, current).tolist() == [MISSING, 1]
    assert translate_tail(former, current, [0, 1]) == [None, 1]


def test_implicit_ids_need_no_array():
    samples = SampleList(Manifest(10**12)).locate_samples(Manifest(10**12))
    assert samples.get_rows(np.array([10**11])).tolist() == [10**11]
    assert translate_tail(samples.manifest, Manifest(10**11), [7, 10**11]) == [7, None]
