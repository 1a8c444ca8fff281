import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gpsl.simulation.population import build_population
from gpsl.simulation.workload import PopulationSettings


@settings(derandomize=True, deadline=None, max_examples=100)
@given(st.integers(1, 50), st.integers(0, 100), st.integers(1, 10**9), st.data())
def test_holdings_respect_the_limits_and_sum_to_the_total(client_count, min_samples, spread, data):
    max_samples = min_samples + spread
    total = data.draw(st.integers(max(1, client_count * min_samples), client_count * max_samples))
    counts = build_population(
        PopulationSettings(client_count, total, min_samples, max_samples), seed=spread
    ).sample_counts
    assert (len(counts), counts.sum()) == (client_count, total)
    assert min_samples <= counts.min() <= counts.max() <= max_samples


def test_unclipped_holdings_are_lognormal():
    counts = build_population(PopulationSettings(10_000, 10**10), seed=1).sample_counts
    assert np.log(counts).std() == pytest.approx(1.5, abs=0.05)


def test_last_class_exists_only_at_the_smallest_fifth():
    population = build_population(PopulationSettings(100, 10**6), seed=1)
    expected = np.zeros(100)
    expected[population.select_clients("smallest:20")] = 0.5
    assert np.array_equal(population.label_mixes[:, -1], expected)
    assert np.allclose(population.label_mixes.sum(axis=1), 1)


def test_selectors():
    population = build_population(PopulationSettings(sample_counts=[5, 0, 9, 5, 7]), seed=1)
    assert population.select_clients("all") == [0, 1, 2, 3, 4]
    assert population.select_clients("smallest:2") == [0, 1]
    assert population.select_clients("largest:2") == [2, 4]
    assert population.select_clients("largest:0") == []
    assert population.select_clients("modulo:1/3") == [1, 4]
    assert population.select_clients([4, 1, 4]) == [1, 4]
    assert population.select_clients("dominant_class:13") == [1]


def test_random_selector_depends_on_the_seed_and_salt_alone():
    def select_clients(seed, salt):
        return build_population(PopulationSettings(100, 1000), seed).select_clients("random:10", salt)

    assert len(set(select_clients(1, 0))) == 10
    assert select_clients(1, 0) == select_clients(1, 0)
    assert select_clients(2, 0) != select_clients(1, 0) != select_clients(1, 1)
