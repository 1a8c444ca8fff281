"""Maps the former keys of images whose `ConcatDataset` part has another index now. It loads no sample.

A key of the kind `base_ids` is the 64-bit hash of an id plus the indices of its part. An image's id is its
path, which identifies it in any part. So two keys of one image differ by the shift of its part.
Other ids may name different samples in different parts, so their keys are never mapped.
"""

import numpy as np

from gpsl.client.datasets.key_sets import find_members, sort_distinct_keys
from gpsl.client.validation.sample_keys import INPUT_FORMAT
from gpsl.client.validation.split_listing import SplitListing
from gpsl.sampling.draws import Array

MAX_PART_SHIFT = np.uint64(1024)
"""A removed key is this close to a key of one of 400,000 other images with a probability of 4e-11."""


def map_moved_keys(keys: Array, listing: SplitListing) -> Array:
    """Replace each of `keys` that `listing` lacks by the key of its image, if that has exactly one."""
    if listing.kind != "base_ids" or not len(keys):
        return keys
    sides = listing.training, listing.validation
    image_keys = sort_distinct_keys(np.concatenate([ids.keys[ids.formats > INPUT_FORMAT] for ids in sides]))
    if not len(image_keys):
        return keys
    rows = np.flatnonzero(~find_members(keys, np.concatenate([ids.keys for ids in sides])))
    starts = np.searchsorted(image_keys, keys[rows] - MAX_PART_SHIFT)
    is_moved = np.searchsorted(image_keys, keys[rows] + MAX_PART_SHIFT, "right") - starts == 1
    if not is_moved.any():
        return keys
    mapped_keys = keys.copy()
    mapped_keys[rows[is_moved]] = image_keys[starts[is_moved]]
    return mapped_keys


def add_moved_keys(keys: frozenset[int], listing: SplitListing) -> frozenset[int]:
    return keys.union(map_moved_keys(np.fromiter(keys, np.uint64), listing).tolist())
