"""Finds the sample of each row in an output that has the same number of rows for every sample.

A permutation of some samples of a batch preserves the batch's statistics and its random numbers. So it does
not change the rows of the other samples, and a layout that assigns a changed row to one of them is wrong.
If the number of rows varies between the samples, a probe only shows whether outputs can be concatenated.
"""

import enum
from collections.abc import Sequence

import torch

MIN_PROBE_SAMPLES = 4
_MIN_ERROR_RATIO = 8
"""Between the wrong layout's error and the right one's, which is only rounding."""


class RowOrder(enum.Enum):
    BATCH_MAJOR = enum.auto()
    TIME_MAJOR = enum.auto()
    UNKNOWN = enum.auto()
    """Both orders explain the changed rows, or neither does."""
    EQUAL_SAMPLES = enum.auto()
    """No permutation changes the output."""


def build_permutations(sample_count: int) -> torch.Tensor:
    """Return the identity, and rotations of the first half, the second half and the even indices."""
    permutations, middle = torch.arange(sample_count, device="cpu").repeat(4, 1), sample_count // 2
    for index, subset in enumerate([slice(middle), slice(middle, None), slice(0, None, 2)], 1):
        permutations[index, subset] = permutations[0, subset].roll(1)
    return permutations


def find_row_order(outputs: Sequence[torch.Tensor], permutations: torch.Tensor) -> RowOrder:
    """`outputs` has the model's output for each of `permutations`, from the same random state."""
    length = len(outputs[0]) // permutations.shape[1]
    changes = torch.stack([_compute_row_distances(output, outputs[0]) for output in outputs[1:]])
    if not changes.any():
        return RowOrder.EQUAL_SAMPLES
    is_fixed = permutations[1:] == permutations[0]
    batch_major_changes = changes[is_fixed.repeat_interleave(length, 1)]
    return _select_order(batch_major_changes.norm(), changes[is_fixed.repeat(1, length)].norm())


def find_order_of_equal_samples(output: torch.Tensor, sample_count: int) -> RowOrder:
    """Return the order in which all samples have the same rows, or `EQUAL_SAMPLES` if all rows are equal."""
    if not _compute_row_distances(output, output[:1]).any():
        return RowOrder.EQUAL_SAMPLES
    candidates = (
        output.unflatten(0, (sample_count, -1)),
        output.unflatten(0, (-1, sample_count)).movedim(1, 0),
    )
    return _select_order(*(_compute_row_distances(samples, samples[:1]).norm() for samples in candidates))


def find_order_of_variable_rows(first: torch.Tensor, second: torch.Tensor, joint: torch.Tensor) -> RowOrder:
    """The arguments are the outputs for a batch, for the reversed batch, and for both in one pass."""
    if not first.shape[1:] == second.shape[1:] == joint.shape[1:]:
        return RowOrder.UNKNOWN
    if len(first) + len(second) != len(joint):  # As after a random mask. No position identifies a sample.
        return RowOrder.BATCH_MAJOR
    if has_batch_indices(torch.cat([first, second]), joint):
        return RowOrder.UNKNOWN
    if len(first) < 2 or not _compute_row_distances(joint, joint[:1]).any():  # Any error is only rounding.
        return RowOrder.EQUAL_SAMPLES
    error, shifted_error, swapped_error = (
        _compute_row_distances(rows, joint).norm()
        for rows in (torch.cat([first, second]), joint.roll(1, 0), torch.cat([second, first]))
    )
    if _MIN_ERROR_RATIO * error > shifted_error:
        return RowOrder.UNKNOWN
    return RowOrder.BATCH_MAJOR if _MIN_ERROR_RATIO * error < swapped_error else RowOrder.EQUAL_SAMPLES


def has_batch_indices(concatenated: torch.Tensor, joint: torch.Tensor) -> bool:
    """The arguments are the outputs of two passes and of one pass, for a batch and its reverse.

    An index into the batch has a greater maximum in `joint`. Rounding changes only a few predicted classes.
    """
    if joint.is_floating_point() or joint.is_complex() or not joint.numel():
        return False
    error, shifted_error = ((rows != joint).sum() for rows in (concatenated, joint.roll(1, 0)))
    return bool(_MIN_ERROR_RATIO * error > shifted_error and (joint.amax(0) > concatenated.amax(0)).any())


def has_reordered_rows(concatenated: torch.Tensor, joint: torch.Tensor) -> bool:
    """Return whether the outputs differ by more than rounding, but only in the order of their rows."""
    if joint.is_complex() or torch.allclose(concatenated, joint, equal_nan=True):
        return False
    error, shifted_error = (_compute_row_distances(x, joint).norm() for x in (concatenated, joint.roll(1, 0)))
    if _MIN_ERROR_RATIO * error <= shifted_error:
        return False
    sorted_error = _compute_row_distances(concatenated.sort(0).values, joint.sort(0).values).norm()
    return bool(_MIN_ERROR_RATIO * sorted_error < error)


def _select_order(batch_major_error: torch.Tensor, time_major_error: torch.Tensor) -> RowOrder:
    if _MIN_ERROR_RATIO * batch_major_error < time_major_error:
        return RowOrder.BATCH_MAJOR
    if _MIN_ERROR_RATIO * time_major_error < batch_major_error:
        return RowOrder.TIME_MAJOR
    return RowOrder.UNKNOWN


def _compute_row_distances(rows: torch.Tensor, other_rows: torch.Tensor) -> torch.Tensor:
    difference = (rows.double() - other_rows.double()).nan_to_num(0, 1, 1)
    return difference[..., None].flatten(1).square().sum(1).sqrt()
