"""`iterate_batches` and the sample order, as a library."""

import hashlib
import itertools
import subprocess
import sys
from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy import stats

from gpsl.sampling import build_sample_order, draw_block, iterate_batches

SIGNIFICANCE = 1e-4


def list_samples(batch):
    return list(zip(batch.clients.tolist(), batch.indices.tolist(), strict=True))


def check_epochs(counts, batch_size, epochs, seed):
    """Assert P1 and P2, and return each epoch's order."""
    batches = list(iterate_batches(counts, batch_size, epochs, seed))
    pool = [(client, index) for client, count in enumerate(counts) for index in range(count)]
    assert len(batches) == -(-epochs * len(pool) // batch_size)
    assert all(len(set(list_samples(batch))) == len(batch.clients) == batch_size for batch in batches)
    samples = [sample for batch in batches for sample in list_samples(batch)]
    row_epochs = np.concatenate([batch.epochs for batch in batches])
    assert np.array_equal(row_epochs, np.arange(len(samples)) // len(pool))
    orders = [samples[epoch * len(pool) :][: len(pool)] for epoch in range(epochs)]
    assert all(sorted(order) == pool for order in orders)
    assert set(samples[epochs * len(pool) :]) <= set(pool)
    return orders


def assert_uniform(observed, outcomes):
    assert set(observed) == set(outcomes)
    assert stats.chisquare(list(observed.values())).pvalue > SIGNIFICANCE


def test_library_imports_only_numpy():
    code = (
        "import sys, numpy.random; known = set(sys.modules); from gpsl.sampling import iterate_batches; "
        "list(iterate_batches([5, 4], 2)); "
        "print(*{name.split('.')[0] for name in sys.modules.keys() - known} - sys.stdlib_module_names)"
    )
    assert set(subprocess.check_output([sys.executable, "-c", code], text=True).split()) <= {"gpsl", "numpy"}


def test_library_runs_without_torch():
    code = (
        "import sys; from gpsl.sampling import iterate_batches; "
        "print(len(list(iterate_batches([5, 4], 2))), 'torch' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True).split() == ["5", "False"]


@pytest.mark.parametrize("remainder", [0, 1, 15])
def test_skewed_pool_is_used_once_per_epoch_in_a_new_order(remainder):
    orders = check_epochs([0, 1, 192, 0, 1, 60, 66 + remainder, 0], 16, epochs=4, seed=3)
    assert len({tuple(order) for order in orders}) == 4
    assert len({tuple(client for client, _ in order) for order in orders}) == 4
    assert len({tuple(index for client, index in order if client == 2) for order in orders}) == 4


@settings(derandomize=True, deadline=None, database=None, max_examples=150)
@given(st.lists(st.integers(0, 6), min_size=1, max_size=5).filter(any), st.data())
def test_tiny_pools_give_distinct_samples_in_every_step(counts, data):
    batch_size = data.draw(st.integers(1, sum(counts)))
    check_epochs(counts, batch_size, data.draw(st.integers(1, 5)), data.draw(st.integers(0, 2**53)))


@pytest.mark.parametrize("batch_size", [1000, 70_000])
def test_steps_span_blocks(batch_size):
    check_epochs([90_001, 0, 49_000, 1], batch_size, epochs=1, seed=1)


def test_order_depends_on_the_seed_and_not_on_the_batch_size():
    orders = [check_epochs([30, 20], size, 1, seed) for size, seed in [(4, 1), (7, 1), (4, 2)]]
    assert orders[0] == orders[1] != orders[2]


@pytest.mark.parametrize(
    ("counts", "batch_size"), [([3], 4), ([3], 0), ([], 1), ([5, -1], 1), ([10**9], 1), ([1] * 2**16, 1)]
)
def test_invalid_arguments_are_refused(counts, batch_size):
    with pytest.raises(ValueError, match=r"batch_size|sample_counts"):
        next(iterate_batches(counts, batch_size))


def test_sample_order_has_golden_values():
    """A change here makes clients of two versions disagree on the samples of a running epoch."""
    assert build_sample_order(10, 1, 0, 0).tolist() == [9, 1, 7, 3, 6, 2, 4, 8, 5, 0]
    assert build_sample_order(10, 7, 2, 5, 3, [0, 4]).tolist() == [6, 3, 7, 5, 0, 4, 2, 1, 8, 9]
    digest = hashlib.sha256(build_sample_order(100_000, 1, 1, 899).tobytes()).hexdigest()
    assert digest == "a73c9c2d125510f5f72d6b80253b27a18ca7bc57690bf69faf9b4323325e39c8"


def test_head_larger_than_the_eligible_samples_is_refused():
    with pytest.raises(ValueError, match="head_count=3"):
        build_sample_order(4, 1, 1, 0, 3, [0, 1])


@pytest.mark.parametrize("varied_key", ["seed", "epoch", "client"])
def test_sample_order_is_uniform(varied_key):
    keys = ({"seed": 1, "epoch": 0, "client": 0, varied_key: value} for value in range(2400))
    observed = Counter(tuple(build_sample_order(4, **key).tolist()) for key in keys)
    assert_uniform(observed, itertools.permutations(range(4)))


def test_order_with_a_head_is_uniform_outside_the_excluded_samples():
    observed = Counter(tuple(build_sample_order(5, seed, 1, 0, 2, [1, 3]).tolist()) for seed in range(3000))
    assert_uniform(observed, [p for p in itertools.permutations(range(5)) if not {1, 3} & set(p[:2])])


def test_slot_sequence_is_uniform_across_blocks(monkeypatch):
    monkeypatch.setattr("gpsl.sampling.draws.BLOCK_SLOTS", 2)

    def draw_sequence(seed):
        counts, slots = np.array([2, 0, 1, 2]), []
        for block in range(3):
            slots += draw_block(counts - np.bincount(slots, minlength=4), seed, 0, block).tolist()
        return tuple(slots)

    assert_uniform(Counter(map(draw_sequence, range(1500))), itertools.permutations([0, 0, 2, 3, 3]))


def test_two_epochs_are_jointly_uniform_given_a_distinct_boundary_step():
    observed = Counter(tuple(map(tuple, check_epochs([2, 1], 2, 2, seed))) for seed in range(1200))
    orders = list(itertools.permutations([(0, 0), (0, 1), (1, 0)]))
    assert_uniform(observed, [(a, b) for a in orders for b in orders if a[-1] != b[0]])
