"""Adds the shards' gradients along one binary tree, whose shape depends only on the number of shards.

Only siblings are added, and an addition is commutative. So the bits depend neither on which host adds a
subtree nor on the order of arrival.
"""

import functools

from gpsl.replica.trainer.shards.messages import Subtotal, TensorData
from gpsl.replica.trainer.shards.tensor_data import view_tensor

_Gradients = list[TensorData | None]


class GradientTree:
    """It overwrites the subtotals that it receives."""

    def __init__(self) -> None:
        self._nodes: dict[tuple[int, int], _Gradients] = {}
        """By first shard and shard count, which is a power of two."""

    def add_subtotal(self, subtotal: Subtotal) -> None:
        first_shard, shard_count, gradients = subtotal.first_shard, subtotal.shard_count, subtotal.gradients
        while (sibling := self._nodes.pop((first_shard ^ shard_count, shard_count), None)) is not None:
            gradients = _add_gradients(gradients, sibling)
            first_shard, shard_count = first_shard & ~shard_count, 2 * shard_count
        self._nodes[first_shard, shard_count] = gradients

    def list_subtotals(self) -> list[Subtotal]:
        return [Subtotal(*node, self._nodes[node]) for node in sorted(self._nodes)]

    def compute_total(self) -> _Gradients:
        """Call this once, with all shards. Their count leaves one subtree for each of its binary digits."""
        return functools.reduce(_add_gradients, (subtotal.gradients for subtotal in self.list_subtotals()))


def _add_gradients(totals: _Gradients, terms: _Gradients) -> _Gradients:
    """A shard that has not used a parameter has None for it."""
    for total, term in zip(totals, terms, strict=True):
        if total and term:
            view_tensor(total).add_(view_tensor(term))
    return [total or term for total, term in zip(totals, terms, strict=True)]
