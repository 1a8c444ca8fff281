import numpy as np
import pytest

from gpsl.sampling.permutation import _sort_indices


@pytest.mark.parametrize("length", [0, 1, 2, 255, 256, 5000])
@pytest.mark.parametrize("key_bits", [1, 10, 16, 64])
def test_index_sort_equals_a_stable_argsort_also_with_equal_high_bits(length, key_bits):
    keys = np.random.default_rng(length).integers(2**key_bits, size=length, dtype=np.uint64)
    assert _sort_indices(keys).tolist() == np.argsort(keys, kind="stable").tolist()
