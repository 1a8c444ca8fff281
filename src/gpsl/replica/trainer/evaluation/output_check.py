"""Decides whether the outputs of an evaluation's batches can be combined, from passes on reordered rows.

The evidence consists of maxima and sets, so the order of the batches has no effect.
See journal/decisions/validation-output-check.md.
"""

import enum
import hashlib
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import TreeSpec, tree_unflatten

from gpsl.model.tensors import encode_tensor

_TOLERANCE = 1 / 16
"""A row of another sample differs by about the distance between samples, and a rounded one by much less."""
_FLOAT32_TOLERANCE = 1e-5
_ZERO = torch.zeros((), device="cpu")


class Outputs(NamedTuple):
    """The flattened result of one forward pass. Each leaf is None or a tensor on the CPU."""

    leaves: list[Any]
    structure: TreeSpec

    def copy_tree(self) -> Any:
        return tree_unflatten([None if x is None else x.clone() for x in self.leaves], self.structure)


class OutputKind(enum.Enum):
    ROWS = enum.auto()
    """Row i belongs to sample i."""
    CONSTANT = enum.auto()
    """Equal in every pass, as a parameter is."""
    SCALAR = enum.auto()
    """A floating-point number for each batch, such as an auxiliary loss."""


@dataclass
class _Evidence:
    """About one leaf of the outputs."""

    row_shapes: set[torch.Size | None] = field(default_factory=set)
    """None stands for a pass without one row for each sample."""
    contents: set[object] = field(default_factory=set)
    is_scalar: bool = True
    max_errors: torch.Tensor = _ZERO
    """For each column, between two rows of one sample in batches of equal size."""
    max_distances: torch.Tensor = _ZERO
    """For each column, between the rows of two samples."""

    def merge_evidence(self, other: "_Evidence") -> None:
        self.row_shapes |= other.row_shapes
        self.contents |= other.contents
        self.is_scalar &= other.is_scalar
        if len(self.row_shapes) == 1:
            self.record_errors(other.max_errors, other.max_distances)

    def record_errors(self, errors: torch.Tensor, distances: torch.Tensor) -> None:
        self.max_errors = self.max_errors.maximum(errors)
        self.max_distances = self.max_distances.maximum(distances)

    def classify_shape(self) -> OutputKind | None:
        if len(self.row_shapes) == 1 and None not in self.row_shapes:
            return OutputKind.ROWS
        if len(self.contents) == 1:
            return OutputKind.CONSTANT
        return OutputKind.SCALAR if self.is_scalar else None

    def follows_samples(self) -> bool:
        return bool((self.max_errors <= _TOLERANCE * self.max_distances).all())


class OutputCheck:
    def __init__(self) -> None:
        self._structures: list[TreeSpec] = []
        self._evidence: defaultdict[int, _Evidence] = defaultdict(_Evidence)
        self.has_failed_pass = False
        self.has_auxiliary_loss = False
        """Whether the loss of some outputs depended on the input of the preceding forward pass."""

    @property
    def has_combinable_shapes(self) -> bool:
        """Return whether the outputs' shapes can be combined.

        Once this is false, no further pass can change it.
        """
        has_one_structure = len(self._structures) < 2 and not self.has_failed_pass
        return has_one_structure and all(x.classify_shape() for x in self._evidence.values())

    def list_kinds(self) -> list[OutputKind] | None:
        """Return the kind of each leaf, or None if the batches' outputs cannot be combined."""
        pairs = [(kind, x) for x in self._evidence.values() if (kind := x.classify_shape())]
        follows_samples = all(x.follows_samples() for kind, x in pairs if kind is OutputKind.ROWS)
        return [kind for kind, _ in pairs] if follows_samples and self.has_combinable_shapes else None

    def merge_check(self, other: "OutputCheck") -> None:
        self._structures += [x for x in other._structures if x not in self._structures]
        self.has_failed_pass |= other.has_failed_pass
        self.has_auxiliary_loss |= other.has_auxiliary_loss
        for index, evidence in other._evidence.items():
            self._evidence[index].merge_evidence(evidence)

    def record_pass(self, outputs: Outputs, row_count: int) -> None:
        """Call this for the outputs of `row_count` samples, before any comparison of them."""
        if outputs.structure not in self._structures:
            self._structures.append(outputs.structure)
        for index, leaf in enumerate(outputs.leaves):
            evidence, has_rows = self._evidence[index], leaf is not None and leaf.shape[:1] == (row_count,)
            evidence.row_shapes.add(leaf.shape[1:] if has_rows else None)
            evidence.is_scalar &= leaf is not None and leaf.ndim == 0 and leaf.is_floating_point()
            if leaf is None:
                evidence.contents.add(None)
            elif len(evidence.contents) < 2:
                evidence.contents.add((leaf.shape, hashlib.sha256(encode_tensor(leaf)).digest()))

    def list_changed_leaves(self, first: Outputs, second: Outputs, order: torch.Tensor | slice) -> set[int]:
        """Return the floating-point leaves that differ. Random integers may be indices into the batch."""
        return {
            index
            for index in self._list_row_indices()
            if (leaf := first.leaves[index]).is_floating_point()
            and _measure_distances(leaf[order], second.leaves[index]).any()
        }

    def compare_permuted_rows(
        self, outputs: Outputs, permuted: Outputs, order: torch.Tensor, random_indices: set[int]
    ) -> None:
        """A wrong order changes at least two rows of a column. Rounding may change one, as in an argmax."""
        for index in set(self._list_row_indices()) - random_indices:
            expected = outputs.leaves[index][order]
            self._evidence[index].record_errors(
                _measure_distances(permuted.leaves[index], expected, rank=2),
                _measure_distances(outputs.leaves[index], expected, non_finite_distance=0),
            )

    def compare_kept_rows(self, outputs: Outputs, replaced: Outputs, is_replaced: torch.Tensor) -> None:
        """The replaced rows have other samples but equal noise, so they give the distance between samples."""
        for index in self._list_row_indices():
            expected, actual, evidence = outputs.leaves[index], replaced.leaves[index], self._evidence[index]
            evidence.record_errors(
                _measure_distances(actual[~is_replaced], expected[~is_replaced]),
                _measure_distances(actual[is_replaced], expected[is_replaced], non_finite_distance=0),
            )

    def _list_row_indices(self) -> list[int]:
        if not self.has_combinable_shapes:
            return []
        return [index for index, x in self._evidence.items() if x.classify_shape() is OutputKind.ROWS]


def _measure_distances(
    first: torch.Tensor, second: torch.Tensor, rank: int = 1, non_finite_distance: float = torch.inf
) -> torch.Tensor:
    """Return each column's `rank`-th largest difference beyond the rounding of float32."""
    if torch.equal(first, second):
        return _ZERO
    distances, chunk_width = [], 1 + 2**20 // len(first)  # Chunks bound the temporary memory.
    for pair in zip(*(x.reshape(len(x), -1).split(chunk_width, 1) for x in (first, second)), strict=True):
        x, y = (values if values.is_complex() else values.double() for values in pair)
        differences = (x - y).abs().nan_to_num(non_finite_distance, non_finite_distance)
        scale = min(1.0, float(y.abs().nan_to_num().max()))  # A sum near 0 has the rounding of its terms.
        is_close = torch.isclose(x, y, _FLOAT32_TOLERANCE, _FLOAT32_TOLERANCE * scale, equal_nan=True)
        distances.append(differences.masked_fill(is_close, 0).topk(rank, 0).values[-1].float())
    return torch.cat(distances)
