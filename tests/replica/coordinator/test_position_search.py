"""Thousands of unreadable samples cost one pass over a window's positions."""

from unittest.mock import Mock

import numpy as np

from gpsl.replica.coordinator.step import client_rows
from gpsl.sampling.permutation import INDEX_DTYPE


def test_positions_are_decoded_once_for_each_assignment(monkeypatch):
    rows = client_rows.ClientRows(None)
    monkeypatch.setattr(np, "frombuffer", decode := Mock(wraps=np.frombuffer))
    for count, positions in enumerate(([7, 2, 5], [9, 0]), 1):
        rows.assignments = {3: Mock(positions=np.array(positions, INDEX_DTYPE).tobytes())}
        assert [position for position in range(12) if rows.computes_sample(3, position)] == sorted(positions)
        assert decode.call_count == count
