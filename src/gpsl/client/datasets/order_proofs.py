"""Shows that a committed list's indices still name the same samples, even without the client's state.

The client that takes an inventory keeps an `OrderRecord`, and appends a *proof* to its content probes: a hash
of the inputs in list order. A client without the record may continue the epoch only if it gets the same hash.

A proof is `_PROOF`: the number of hashed samples, a byte pair that identifies the salt, and the hash.
Format 1 of a record is `OrderRecord` in MessagePack.
"""

import hashlib
import math
import struct
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from gpsl.client.datasets.content_probes import PROBE_COUNT
from gpsl.client.datasets.dataset_parts import PartProbes
from gpsl.client.datasets.sample_list import MIN_IDS_FOR_CHECK_BYTE, SampleList
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.datasets.sample_search import hash_row_inputs
from gpsl.ledger.commands import Allocation
from gpsl.sampling.draws import Array

TIMEOUT_FRACTION = 0.05
"""Of `departure_timeout_s`. A slower dataset's proof covers only a random part of its samples."""
MAX_DURATION_S = 15.0
_PROOF = struct.Struct("<I2s8s")


class OrderRecord(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    has_complete_use_log: bool
    """Whether this state directory has taken the inventory, or has rebuilt the use log after a proof."""
    parts: PartProbes


class OrderProof(NamedTuple):
    hashed_count: int
    """0 if the inputs do not follow from the random state."""
    salt_id: bytes
    digest: bytes

    def encode_proof(self) -> bytes:
        return _PROOF.pack(*self)


def decode_proof(allocation: Allocation) -> OrderProof | None:
    """Return None for an allocation of release 0.5.0 or earlier, or of a dataset that needs no proof."""
    content = allocation.content_probes[min(allocation.sample_count, PROBE_COUNT) :]
    return OrderProof(*_PROOF.unpack(content)) if len(content) == _PROOF.size else None


def shuffle_indices(sample_count: int) -> Array:
    """NumPy keeps the stream of `RandomState` stable across versions."""
    return np.random.RandomState(0).permutation(sample_count)


def create_proof(
    loader: SampleLoader, samples: SampleList, indices: Array, salt: bytes, is_timed: bool
) -> OrderProof:
    """With `is_timed`, hash only as many of `indices` as the time allows."""
    first_rows = samples.get_rows(indices[:1])
    if hash_row_inputs(loader, first_rows, 1) != hash_row_inputs(loader, first_rows, 1):
        indices = indices[:0]
    timeout_s = compute_pass_timeout(loader) if is_timed else math.inf
    return _hash_samples(loader, samples.get_rows(indices), salt, timeout_s)


def compute_pass_timeout(loader: SampleLoader) -> float:
    """Return the seconds that an inventory may spend on one pass over the samples."""
    engine = loader.engine
    return min(MAX_DURATION_S, TIMEOUT_FRACTION * engine.departure_timeout_s) / len(engine.client_indices)


def check_proof(
    proof: OrderProof, loader: SampleLoader, samples: SampleList, indices: Array, salt: bytes
) -> bool | None:
    """Return whether `proof` holds, or None if it needs the salt of another private key."""
    current = _hash_samples(loader, samples.get_rows(indices[: proof.hashed_count]), salt, math.inf)
    is_comparable = current.salt_id == proof.salt_id or current.hashed_count != proof.hashed_count
    return current == proof if is_comparable else None


def _hash_samples(loader: SampleLoader, rows: Array, salt: bytes, timeout_s: float) -> OrderProof:
    """The hash of a few samples is salted, because it could confirm a guessed input."""
    count, digest = hash_row_inputs(loader, rows, loader.chunk_size, timeout_s)
    key = hashlib.sha256(b"order proof" + salt * (0 < count < MIN_IDS_FOR_CHECK_BYTE)).digest()
    return OrderProof(count, hashlib.sha256(key).digest()[:2], hashlib.sha256(key + digest).digest()[:8])
