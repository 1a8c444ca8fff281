"""Decides whether the outputs of an evaluation's batches can be combined, from passes on reordered rows.

The evidence consists of maxima, integer sums and sets, so the order of the batches has no effect.
See journal/validation-output-check.md.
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
_MAX_CHANGED_FRACTION = 1 / 4
"""The rounding for another batch size may change some values entirely, such as the result of an argmax."""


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
    is_random: bool = False
    max_error: float = 0.0
    """Between two rows of one sample, in batches of equal size."""
    max_distance: float = 0.0
    """Between the rows of two samples."""
    changed_count: int = 0
    """Of the `compared_count` values that were computed again beside other samples."""
    compared_count: int = 0

    def merge_evidence(self, other: "_Evidence") -> None:
        self.row_shapes |= other.row_shapes
        self.contents |= other.contents
        self.is_scalar &= other.is_scalar
        self.is_random |= other.is_random
        self.max_error = max(self.max_error, other.max_error)
        self.max_distance = max(self.max_distance, other.max_distance)
        self.changed_count += other.changed_count
        self.compared_count += other.compared_count

    def classify_shape(self) -> OutputKind | None:
        if len(self.row_shapes) == 1 and None not in self.row_shapes:
            return OutputKind.ROWS
        if len(self.contents) == 1:
            return OutputKind.CONSTANT
        return OutputKind.SCALAR if self.is_scalar else None

    def follows_samples(self) -> bool:
        is_independent = self.is_random or self.changed_count <= _MAX_CHANGED_FRACTION * self.compared_count
        return is_independent and self.max_error <= _TOLERANCE * self.max_distance


class OutputCheck:
    def __init__(self) -> None:
        self._structures: list[TreeSpec] = []
        self._evidence: defaultdict[int, _Evidence] = defaultdict(_Evidence)
        self.has_failed_pass = False
        self.has_auxiliary_loss = False
        """Whether the loss of some outputs depended on the input of the preceding forward pass."""

    @property
    def has_combinable_shapes(self) -> bool:
        """Once this is false, no further pass can change it."""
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

    def compare_permuted_rows(
        self, outputs: Outputs, permuted: Outputs, order: torch.Tensor
    ) -> dict[int, float]:
        """Return the nonzero errors by leaf index, for `record_error`."""
        errors = {}
        for index in self._list_row_indices():
            expected = outputs.leaves[index][order]
            distance = _measure_distance(outputs.leaves[index], expected, non_finite_distance=0.0)
            self._evidence[index].max_distance = max(self._evidence[index].max_distance, distance)
            if error := measure_error(permuted.leaves[index], expected):
                errors[index] = error
        return errors

    def record_error(self, index: int, error: float, is_random: bool) -> None:
        self._evidence[index].merge_evidence(_Evidence(is_random=is_random, max_error=error))

    def compare_first_rows(self, batches: list[Outputs], joint: Outputs) -> None:
        """`joint` is the result of one pass on the first sample of each of `batches`."""
        for index in self._list_row_indices():
            expected, evidence = torch.stack([x.leaves[index][0] for x in batches]), self._evidence[index]
            is_changed = joint.leaves[index] != expected
            if expected.is_floating_point() or expected.is_complex():
                tolerance = _TOLERANCE * expected.abs().nan_to_num(0, 0).mean()
                is_changed = (joint.leaves[index] - expected).abs() > tolerance
            evidence.changed_count += int(is_changed.sum())
            evidence.compared_count += is_changed.numel()

    def _list_row_indices(self) -> list[int]:
        if not self.has_combinable_shapes:
            return []
        return [index for index, x in self._evidence.items() if x.classify_shape() is OutputKind.ROWS]


def measure_error(actual: torch.Tensor, expected: torch.Tensor) -> float:
    return _measure_distance(actual, expected, non_finite_distance=torch.inf)


def keeps_other_rows(actual: torch.Tensor, expected: torch.Tensor, is_replaced: torch.Tensor) -> bool:
    """The replaced rows have other samples but equal noise, so they give the distance between samples."""
    distance = _measure_distance(actual[is_replaced], expected[is_replaced], non_finite_distance=0.0)
    return measure_error(actual[~is_replaced], expected[~is_replaced]) <= _TOLERANCE * distance


def _measure_distance(first: torch.Tensor, second: torch.Tensor, non_finite_distance: float) -> float:
    """Return the largest difference beyond the rounding of float32. Chunks bound the temporary memory."""
    distance = 0.0
    for pair in zip(first.flatten().split(2**20), second.flatten().split(2**20), strict=True):
        if not torch.equal(*pair):
            x, y = (values if values.is_complex() else values.double() for values in pair)
            differences = (x - y).abs().nan_to_num(non_finite_distance, non_finite_distance)
            is_close = torch.isclose(x, y, _FLOAT32_TOLERANCE, 0, equal_nan=True)
            distance = max(distance, float(differences.masked_fill(is_close, 0).max()))
    return distance
