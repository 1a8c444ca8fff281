"""Decides whether pairs of rows in two datasets hold the same samples, although one may augment them."""

import numpy as np
import torch

from gpsl.client.inputs import iterate_tensors
from gpsl.client.row_reader import RowReader
from gpsl.client.sample_loader import raise_if_host_error
from gpsl.client.sample_search import SIGNATURE_GROUP_ROWS, compute_fingerprints

MAX_COMPARED_PAIRS = 32
MIN_NEAREST_PAIRS = 8
MIN_NEAREST_FRACTION = 0.75
MAX_COMPARED_VALUES = 2**14


def are_same_samples(
    reader: RowReader, other_reader: RowReader, row_pairs: list[tuple[int, int]], labels_suffice: bool
) -> bool:
    """Accept equal content, mutually nearest inputs or, with `labels_suffice`, equal labels."""
    rows, other_rows = zip(*row_pairs[:: len(row_pairs) // SIGNATURE_GROUP_ROWS + 1], strict=True)
    fingerprints = [*compute_fingerprints(reader, rows).values()]
    if fingerprints and fingerprints == [*compute_fingerprints(other_reader, other_rows).values()]:
        return True
    input_pairs, has_equal_labels = [], True
    for row, other_row in row_pairs[:: len(row_pairs) // MAX_COMPARED_PAIRS + 1]:
        if (sample := _load_sample(reader, row)) and (other := _load_sample(other_reader, other_row)):
            input_pairs.append((sample[0], other[0]))
            has_equal_labels &= sample[1].equal(other[1])
    return bool(input_pairs) and (
        (labels_suffice and has_equal_labels) or _are_nearest_neighbors(input_pairs)
    )


def _load_sample(reader: RowReader, row: int) -> tuple[torch.Tensor, torch.Tensor] | None:
    """Return the input as a centered unit vector, and the label."""
    try:
        inputs, labels = reader.load_rows(np.array([row]), "similarity", row)
        values = torch.cat([tensor.flatten().double() for tensor in iterate_tensors(inputs)]).cpu()
    except Exception as error:  # Training or validation reports the sample.
        raise_if_host_error(error)
        return None
    values = values[:: len(values) // MAX_COMPARED_VALUES + 1]
    return torch.nn.functional.normalize(values - values.mean(), dim=0), labels.double().cpu()


def _are_nearest_neighbors(pairs: list[tuple[torch.Tensor, torch.Tensor]]) -> bool:
    """Return whether most vectors correlate more with their own partner than with any other pair's."""
    if len({len(vector) for pair in pairs for vector in pair}) > 1:
        return False
    first, second = map(torch.stack, zip(*pairs, strict=True))
    correlations = first @ second.T
    other_correlations = torch.maximum(correlations, correlations.T).fill_diagonal_(-1)
    nearest_count = int((correlations.diagonal() > other_correlations.amax(1)).sum())
    return nearest_count >= max(MIN_NEAREST_PAIRS, MIN_NEAREST_FRACTION * len(pairs))
