"""Set operations on arrays of sample keys, by sorting.

NumPy's own use a hash table from version 2.3, which takes 100 times as long for millions of distinct keys.
"""

import numpy as np

from gpsl.sampling.draws import Array


def sort_distinct_keys(keys: Array) -> Array:
    """Return `np.unique(keys)`."""
    keys = np.sort(keys)
    return np.append(keys[:1], keys[1:][keys[1:] != keys[:-1]])


def find_members(keys: Array, members: Array) -> Array:
    """Return `np.isin(keys, members)`, for arrays of one dtype."""
    is_member = np.zeros(len(keys), bool)
    if len(members):
        members, order = np.sort(members), np.argsort(keys)  # Sorted queries avoid cache misses.
        is_member[order] = members.take(np.searchsorted(members, keys[order]), mode="clip") == keys[order]
    return is_member
