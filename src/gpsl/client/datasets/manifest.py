"""A manifest is the immutable list of a client's samples for one epoch. This module does no I/O.

The ledger and the audit's records name a sample by its index in a manifest. Nothing else identifies a sample,
so every comparison of two manifests is `match_samples`:
- A committed sample without a match in the present manifest is withdrawn.
- A present sample without a match in the committed manifest waits for a later epoch.
- No two samples have the same match, so an epoch cannot use a sample twice.
"""

import dataclasses
from collections.abc import Sequence

import numpy as np

from gpsl.client.datasets.key_sets import find_members
from gpsl.sampling.draws import Array

MISSING = -1
"""The match, or the dataset row, of a withdrawn sample."""
UNREADABLE_KEY = 0
"""The key of a sample that needs a content id, and that the pass could not load."""


@dataclasses.dataclass(frozen=True, eq=False)
class Manifest:
    """A sample's identity is its entry in `keys`, or else in `ids`, or else its index."""

    sample_count: int
    ids: list[str] | None = None
    """The declared ids in sorted order. Without them, the samples have the order of the dataset's rows."""
    keys: Array | None = None
    """A 64-bit hash of each sample's id or input. The occurrence number separates equal keys."""
    versions: Array | None = None
    """With `keys`, the hash of the label of each sample that has a content id, and 0 for the others."""

    def find_content_ids(self) -> Array:
        """Return the mask of the samples that have content ids."""
        if self.keys is None or self.versions is None:
            return np.zeros(self.sample_count, bool)
        mask: Array = (self.versions != 0) | (self.keys == UNREADABLE_KEY)
        return mask

    def select_samples(self, indices: Array) -> "Manifest":
        ids = None if self.ids is None else [self.ids[index] for index in indices.tolist()]
        keys, versions = (
            None if values is None else values[indices] for values in (self.keys, self.versions)
        )
        return Manifest(len(indices), ids, keys, versions)


@dataclasses.dataclass(frozen=True, eq=False)
class SampleList:
    """A manifest, with the row of each of its samples in one dataset object."""

    manifest: Manifest
    rows: Array | None = None
    """None if each sample's row is its index, which then costs no memory."""

    @property
    def sample_count(self) -> int:
        return self.manifest.sample_count

    def get_rows(self, indices: Array) -> Array:
        """Return the dataset row of each index, or `MISSING` for a withdrawn sample."""
        return indices.astype(np.int64) if self.rows is None else self.rows[indices]

    def describe_sample(self, index: int) -> str:
        ids = self.manifest.ids
        return f"dataset index {index}" if ids is None else f"sample {ids[index]!r}"

    def locate_samples(self, committed: Manifest) -> "SampleList":
        """Return `committed` with the rows that its samples have in this list's dataset."""
        is_implicit = committed.ids is None and committed.keys is None
        if committed is self.manifest or (is_implicit and committed.sample_count == self.sample_count):
            return SampleList(committed, self.rows)
        matches = match_samples(committed, self.manifest)
        matches[matches != MISSING] = self.get_rows(matches[matches != MISSING])
        return SampleList(committed, matches)


def match_samples(former: Manifest, current: Manifest) -> Array:
    """Return the index in `current` of each sample of `former`, or `MISSING`."""
    if former.keys is not None and current.keys is not None:
        return _match_keys(former, current)
    if former.ids is not None and current.ids is not None and former.ids != current.ids:
        index_by_id = {sample_id: index for index, sample_id in enumerate(current.ids)}
        return np.array([index_by_id.get(sample_id, MISSING) for sample_id in former.ids], np.int64)
    indices = np.arange(former.sample_count)
    return np.where(indices < current.sample_count, indices, MISSING)


def translate_tail(former: Manifest, current: Manifest, tail: Sequence[int]) -> list[int | None]:
    """Return the index in `current` that the boundary step's head must avoid, for each index of `tail`.

    An input may change between two epochs. So a content id without a match keeps its index, if the sample
    at that index is new.
    """
    if not tail or all(manifest.ids is None and manifest.keys is None for manifest in (former, current)):
        return [index if index < current.sample_count else None for index in tail]
    matches, has_content_id = match_samples(former, current), former.find_content_ids()
    is_new = np.ones(current.sample_count, bool)
    is_new[matches[matches != MISSING]] = False

    def translate_index(index: int) -> int | None:
        if matches[index] != MISSING:
            return int(matches[index])
        return index if has_content_id[index] and index < len(is_new) and is_new[index] else None

    return list(map(translate_index, tail))


def has_other_inputs(former: Manifest, current: Manifest) -> bool:
    """Return whether `current` lacks most inputs of `former`, even if they match as corrections."""
    if former.keys is None or current.keys is None:
        return False
    return is_replaced(former, current, find_members(former.keys, current.keys))


def is_replaced(former: Manifest, current: Manifest, is_found: Array) -> bool:
    """Return whether most content ids of `former` are not found, and most of those of `current` are new.

    The samples may then still exist under other ids, as after a new normalization and a new order.
    """
    found_count = np.count_nonzero(is_found[former.find_content_ids()])
    return all(2 * found_count < np.count_nonzero(side.find_content_ids()) for side in (former, current))


def _match_keys(former: Manifest, current: Manifest) -> Array:
    """Match equal samples at the same index first, then at any index, and then those with a new version."""
    assert former.keys is not None and former.versions is not None
    assert current.keys is not None and current.versions is not None
    matches, is_taken = np.full(former.sample_count, MISSING), np.zeros(current.sample_count, bool)
    count = min(former.sample_count, current.sample_count)
    has_same_key = former.keys[:count] == current.keys[:count]
    has_same_version = former.versions[:count] == current.versions[:count]
    is_taken[:count] = has_same_key & has_same_version
    matches[:count] = np.where(is_taken[:count], np.arange(count), MISSING)
    for former_values, current_values in (
        (former.keys + former.versions, current.keys + current.versions),
        (former.keys, current.keys),
    ):
        sources = np.flatnonzero((matches == MISSING) & (former.keys != UNREADABLE_KEY))
        targets = np.flatnonzero(~is_taken)
        source_offsets, target_offsets = _match_occurrences(former_values[sources], current_values[targets])
        matches[sources[source_offsets]] = targets[target_offsets]
        is_taken[targets[target_offsets]] = True

    # An input may be corrected in place, if no sample has moved and every corrected one keeps its label.
    is_changed = (matches[:count] == MISSING) & ~is_taken[:count]
    is_changed &= former.find_content_ids()[:count] & current.find_content_ids()[:count]
    is_unreadable = (former.keys[:count] == UNREADABLE_KEY) | (current.keys[:count] == UNREADABLE_KEY)
    has_moved = (matches != MISSING) & (matches != np.arange(former.sample_count))
    if not has_moved.any() and (has_same_version | is_unreadable)[is_changed].all():
        matches[:count][is_changed] = np.flatnonzero(is_changed)
    return matches


def _match_occurrences(sources: Array, targets: Array) -> tuple[Array, Array]:
    """Return the offsets of the n-th occurrence of each value in `sources`, and of its n-th in `targets`."""
    source_order, target_order = np.argsort(sources, kind="stable"), np.argsort(targets, kind="stable")
    sources, targets = sources[source_order], targets[target_order]
    occurrences = np.arange(len(sources)) - np.searchsorted(sources, sources)
    offsets = np.searchsorted(targets, sources) + occurrences
    has_pair = offsets < np.searchsorted(targets, sources, "right")
    return source_order[has_pair], target_order[offsets[has_pair]]
