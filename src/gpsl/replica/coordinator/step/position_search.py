"""Answers many membership tests on one client's positions in a window, each in logarithmic time."""

from collections.abc import Callable

import numpy as np

from gpsl.sampling.draws import Array


class PositionSearch:
    def __init__(self) -> None:
        self._source: object = None
        self._sorted_positions: dict[int, Array] = {}

    def has_position(
        self, source: object, client: int, position: int, list_positions: Callable[[], Array]
    ) -> bool:
        """`list_positions` is called once for each client, until another object replaces `source`."""
        if source is not self._source:
            self._source, self._sorted_positions = source, {}
        if client not in self._sorted_positions:
            self._sorted_positions[client] = np.sort(list_positions()).astype(np.int64)
        positions = self._sorted_positions[client]
        index = positions.searchsorted(position)
        return bool(index < len(positions) and positions[index] == position)
