"""Computes the keys by which `gpsl run compare` finds the same validation sample in two runs.

A key is a salted hash of the sample's id, or else of its input and label. The salt derives from the client's
private key, so nobody else can test a guessed id, or link the keys of two clients.
"""

import contextlib
import hashlib
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.validation.sample_keys import list_group_keys, list_keys_of_groups, list_sample_ids
from gpsl.ledger.sample_results import GROUP_COUNT, KEY_BYTES
from gpsl.model.sample_groups import read_split_groups
from gpsl.model.tensors import encode_tensor
from gpsl.sampling.draws import Array


class ResultKeys:
    def __init__(self, source: DatasetSource, dataset: Any, salt: bytes) -> None:
        self._salt = hashlib.sha256(b"result keys" + salt).digest()
        self._id_keys: Array | None = None
        self._group_keys: Array | None = None
        with contextlib.suppress(Exception):  # Only the checks of the split report invalid ids and groups.
            candidates = list_group_keys(dataset), list_keys_of_groups(dataset, read_split_groups)
            self._group_keys = min(candidates, key=_count_groups)  # The finer ones may divide a patient.
            if ids := list_sample_ids(source, dataset, False):
                self._id_keys = ids.keys

    def compute_keys(self, rows: Array, inputs: Any, labels: torch.Tensor) -> bytes:
        """Return the keys of the loaded `rows`, or b"" if neither ids nor the batch identify its samples."""
        if self._id_keys is None:
            if not (identities := _hash_rows((inputs, labels), len(rows))):
                return b""
        else:
            identities = _split_rows(self._id_keys[rows].tobytes(), len(rows))
        groups = [0] * len(rows) if self._group_keys is None else self._group_keys[rows].tolist()
        keys = bytearray()
        for identity, group in zip(identities, groups, strict=True):
            keys.append(
                self._hash_value(b"group" + (group.to_bytes(8) if group else identity))[0] % GROUP_COUNT
            )
            keys += self._hash_value(b"sample" + identity)
        return bytes(keys)

    def _hash_value(self, value: bytes) -> bytes:
        return hashlib.blake2b(value, digest_size=KEY_BYTES - 1, key=self._salt).digest()


def _count_groups(keys: Array) -> int:
    return len(np.unique(keys[keys != 0])) + int(np.count_nonzero(keys == 0))


def _hash_rows(batch: Any, row_count: int) -> list[bytes]:
    """Return no hash unless `batch` consists of dense tensors with `row_count` rows."""
    leaves = [leaf for leaf in tree_leaves(batch) if leaf is not None]
    with contextlib.suppress(TypeError, RuntimeError):
        if all(isinstance(leaf, torch.Tensor) and leaf.shape[:1] == (row_count,) for leaf in leaves):
            columns = [_split_rows(encode_tensor(leaf), row_count) for leaf in leaves]
            return [hashlib.sha256(b"".join(parts)).digest() for parts in zip(*columns, strict=True)]
    return []


def _split_rows(content: bytes | memoryview, row_count: int) -> list[bytes]:
    size = len(content) // row_count
    return [bytes(content[row * size : (row + 1) * size]) for row in range(row_count)]
