from unittest.mock import Mock

import numpy as np
import pytest

from gpsl.sampling import permutation
from gpsl.sampling.permutation import build_sample_order, find_sample_ranks
from gpsl.sampling.ranks import CHECKSUM_MODULUS, compute_row_checksum, convert_positions_to_ranks


@pytest.mark.parametrize("head_count", [0, 1, 7, 40])
def test_rank_names_the_sample_of_its_position(head_count):
    permutation, order = build_sample_order(40, 1, 2, 3), build_sample_order(40, 1, 2, 3, head_count)
    head_ranks = np.argsort(permutation)[order[:head_count]].tolist()
    assert permutation[convert_positions_to_ranks(np.arange(40), head_ranks)].tolist() == order.tolist()


def test_row_checksum_is_additive_and_detects_exchanged_rows():
    rows = np.array([[0, 1, 2, 3], [5, 5, 6, 7], [10, 11, 10, 0]])
    checksum = compute_row_checksum(*rows)
    parts = compute_row_checksum(*rows[:, ::2]), compute_row_checksum(*rows[:, 1::2])
    assert sum(parts) % CHECKSUM_MODULUS == checksum
    assert compute_row_checksum(np.array([1, 0, 2, 3]), *rows[1:]) != checksum


def test_samples_with_equal_sort_keys_keep_their_order(monkeypatch):
    monkeypatch.setattr(permutation, "_draw_sort_keys", lambda length, _: np.arange(length, dtype="<u8") % 3)
    expected = sorted(range(3000), key=lambda index: index % 3)
    assert permutation.build_sample_order(3000, 0, 0, 0).tolist() == expected


@pytest.mark.parametrize("index_count", [32, 33, 1000])
def test_ranks_of_many_samples_take_no_pass_for_each(monkeypatch, index_count):
    order = build_sample_order(1000, 3, 1, 2)
    monkeypatch.setattr(np, "count_nonzero", count_nonzero := Mock(wraps=np.count_nonzero))
    assert find_sample_ranks(1000, 3, 1, 2, order[:index_count].tolist()) == list(range(index_count))
    assert count_nonzero.call_count <= 64
