"""Lists the samples of a dataset object, and verifies loaded samples against that listing.

Each part below the `Subset` and `ConcatDataset` layers has one of three sources of ids:
1. It declares `sample_ids`, or `has_fixed_order`, with which an index is an id. The client trusts either.
2. An `ImageDataset` has paths. Among several parts, a path includes its directory.
3. Any other part gets content ids. So do all parts with declared ids, if two of them declare the same id.
A declaration on the outermost dataset, or by `Task.get_sample_ids`, replaces those of the parts.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import torch

from gpsl.client.datasets.dataset_layers import resolve_parts
from gpsl.client.datasets.fingerprints import RowHasher, hash_batch_rows
from gpsl.client.datasets.key_sets import sort_distinct_keys
from gpsl.client.datasets.manifest import Manifest, SampleList
from gpsl.client.datasets.row_reader import RowReader
from gpsl.errors import TaskError
from gpsl.model.dataset_split import get_directory_prefix
from gpsl.model.task import find_sample_ids
from gpsl.sampling.draws import Array

_NO_ROWS = np.zeros(0, np.int64)


class DatasetListing:
    def __init__(
        self, reader: RowReader, sample_ids: Sequence[str] | None, data_directory: Path | None
    ) -> None:
        """`sample_ids` is the result of `Task.get_sample_ids`. `build_list` completes the listing."""
        self._row_count, self.hasher = reader.row_count, RowHasher(reader)
        self._ids: list[str] | None = None
        self._order: Array | None = None
        ids = check_sample_ids(sample_ids, reader.row_count)
        if ids is not None:
            order = sorted(range(len(ids)), key=ids.__getitem__)
            self._ids, self._order = [ids[row] for row in order], np.array(order, np.int64)
        dataset = reader.dataset
        has_own_ids = sample_ids is not None and sample_ids is getattr(dataset, "sample_ids", None)
        is_declared = has_own_ids or getattr(dataset, "has_fixed_order", False)
        self._keys = None if is_declared else _list_declared_keys(dataset, ids, data_directory)
        self.content_rows = _NO_ROWS if self._keys is None else np.flatnonzero(self._keys == 0)
        """The rows that have content ids."""
        self.fingerprints = np.zeros((0, 2), "<u8")
        """The fingerprint of each of `content_rows`."""

    def build_list(self, fingerprints: Array) -> SampleList:
        """Return the dataset's manifest, given the `fingerprints` of `content_rows`."""
        self.fingerprints = fingerprints
        if self._keys is None:
            return SampleList(Manifest(self._row_count, self._ids), self._order)
        columns = np.stack([self._keys, np.zeros_like(self._keys)], axis=1)
        columns[self.content_rows] = fingerprints
        columns = columns if self._order is None else columns[self._order]
        if len(self.content_rows) == self._row_count and self._order is None:
            self.fingerprints = columns  # One array serves both.
        return SampleList(Manifest(self._row_count, self._ids, columns[:, 0], columns[:, 1]), self._order)

    def hash_contents(self, known: Array | None = None) -> Array:
        """Return the fingerprints of `content_rows`; see `RowHasher.hash_dataset`."""
        return (
            self.hasher.hash_dataset(self.content_rows, known)
            if len(self.content_rows)
            else self.fingerprints
        )

    def verify_batch(self, rows: Array, batch: tuple[Any, torch.Tensor]) -> bool:
        """Return whether `rows`, which have just loaded `batch`, still have their content ids.

        A sample that `batch` has with another augmentation is loaded again under the constant seed.
        """
        if not len(self.content_rows):
            return True
        offsets = np.searchsorted(self.content_rows, rows).clip(max=len(self.content_rows) - 1)
        expected, is_unverified = self.fingerprints[offsets], self.content_rows[offsets] == rows
        if is_unverified.any() and (actual := hash_batch_rows(batch, len(rows))) is not None:
            is_unverified &= (actual != expected).any(axis=1)
        return np.array_equal(self.hasher.hash_rows(rows[is_unverified]), expected[is_unverified])


def check_sample_ids(sample_ids: Iterable[object] | None, row_count: int) -> list[str] | None:
    """Return `sample_ids` as strings. Raise `TaskError` unless each row has a distinct one."""
    if sample_ids is None:
        return None
    ids = list(map(str, sample_ids))
    if len(ids) != row_count:
        raise TaskError(f"get_sample_ids returned {len(ids)} ids for {row_count} samples")
    if len(set(ids)) != row_count:
        raise TaskError(f"get_sample_ids repeats an id in row {ids.index(Counter(ids).most_common(1)[0][0])}")
    return ids


def hash_texts(values: Iterable[object]) -> Array:
    texts = (str(value).encode(errors="surrogatepass") for value in values)
    return np.frombuffer(b"".join(hashlib.blake2b(text, digest_size=8).digest() for text in texts), "<u8")


def _list_part_ids(part: Any, part_rows: Array) -> list[str] | None:
    if (ids := getattr(part, "sample_ids", None)) is not None and len(ids) == len(part):
        ids = ids if isinstance(ids, list) else list(ids)  # A pandas Series is indexed by label.
        return [str(ids[row]) for row in part_rows.tolist()]
    return list(map(str, part_rows.tolist())) if getattr(part, "has_fixed_order", False) else None


def _list_declared_keys(dataset: Any, ids: list[str] | None, data_directory: Path | None) -> Array | None:
    """Return the key of each row, or 0 if that row needs a content id.

    Return None if `ids` identify the samples by themselves.
    """
    default_ids = find_sample_ids(dataset)
    if ids != (None if default_ids is None else list(map(str, default_ids))):
        return np.zeros(len(dataset), "<u8") if ids is None else None
    parts = resolve_parts(dataset)
    if ids is not None and len(parts) == 1 and ids == _list_part_ids(parts[0].dataset, parts[0].rows):
        return None
    keys, owners = np.zeros(len(dataset), "<u8"), dict[object, Array]()
    for part, part_rows, rows in parts:
        if (ids := _list_part_ids(part, part_rows)) is not None:
            has_paths = getattr(part, "reports_pixels", False)
            prefix = get_directory_prefix(part.directory, data_directory) if has_paths else ""
            keys[rows] = hash_texts(prefix + sample_id for sample_id in ids)
            owner = part.directory if has_paths else id(part)  # Oversampling repeats the ids of one owner.
            owners[owner] = np.append(owners.get(owner, keys[:0]), keys[rows])
    if len(owners) > 1:
        distinct_keys = np.sort(np.concatenate([sort_distinct_keys(values) for values in owners.values()]))
        if (distinct_keys[1:] == distinct_keys[:-1]).any():
            keys[:] = 0
    return keys
