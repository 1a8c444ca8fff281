"""Computes the keys by which `gpsl run compare` finds the same validation sample in two runs.

A key is a salted hash of the sample's id, or else of its input and label. The salt derives from the client's
private key, so nobody else can test a guessed id, or link the keys of two clients.
"""

import contextlib
import hashlib
from typing import Any

import torch
from torch.utils._pytree import tree_map

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.sample_keys import list_group_keys, list_sample_ids
from gpsl.client.datasets.sample_search import hash_values
from gpsl.ledger.sample_results import GROUP_COUNT, KEY_BYTES
from gpsl.sampling.draws import Array


class ResultKeys:
    def __init__(self, source: DatasetSource, dataset: Any, salt: bytes) -> None:
        self._salt = hashlib.sha256(b"result keys" + salt).digest()
        self._id_keys: Array | None = None
        self._group_keys: Array | None = None
        with contextlib.suppress(Exception):  # Only the checks of the split report invalid ids and groups.
            self._group_keys = list_group_keys(dataset)
            if ids := list_sample_ids(source, dataset, False):
                self._id_keys = ids.keys

    def compute_keys(self, rows: Array, inputs: Any, labels: torch.Tensor) -> bytes:
        """`inputs` and `labels` are the loaded `rows` of the dataset."""
        keys = []
        for index, row in enumerate(rows.tolist()):
            if self._id_keys is None:
                identity = hash_values(_select_row((inputs, labels), index, len(rows)))
            else:
                identity = self._id_keys[row].tobytes()
            has_group = self._group_keys is not None and self._group_keys[row]
            group = (
                self._group_keys[row].tobytes() if self._group_keys is not None and has_group else identity
            )
            group_index = self._hash_value(b"group" + group)[0] % GROUP_COUNT
            keys.append(bytes([group_index]) + self._hash_value(b"sample" + identity))
        return b"".join(keys)

    def _hash_value(self, value: bytes) -> bytes:
        return hashlib.blake2b(value, digest_size=KEY_BYTES - 1, key=self._salt).digest()


def _select_row(batch: Any, index: int, row_count: int) -> Any:
    def select_leaf(leaf: Any) -> Any:
        has_rows = isinstance(leaf, torch.Tensor) and leaf.shape[:1] == (row_count,)
        return leaf[index] if has_rows else None

    return tree_map(select_leaf, batch)
