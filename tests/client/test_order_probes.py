"""The check of an open epoch's order has a bounded cost."""

from unittest.mock import Mock

from gpsl.client.epoch_order import _list_probe_rows


def test_probe_count_does_not_grow_with_a_large_dataset():
    assert 1000 < len(_list_probe_rows(Mock(row_count=16_000_000))) < 1100
