"""Shows that a committed list's indices still name the same samples, even without the client's state.

The client that takes an inventory keeps an `OrderRecord`, and appends a *proof* to its content probes: a hash
of the inputs in list order. A client without the record may continue the epoch only if it gets the same hash.

The hash covers the rows' fingerprints if all are available in time, which saves their other passes.
Otherwise it covers whole batches, which reach more rows in that time.

A proof is `OrderProof` in the layout `_PROOF`.
Format 1 of a record is `OrderRecord` in MessagePack.
"""

import contextlib
import hashlib
import math
import struct
import time
from collections.abc import Callable
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from gpsl.client.datasets.content_probes import PROBE_COUNT
from gpsl.client.datasets.dataset_parts import PartProbes
from gpsl.client.datasets.row_fingerprints import RowFingerprints
from gpsl.client.datasets.sample_keys import UNREADABLE_KEY, SlowDatasetError
from gpsl.client.datasets.sample_list import MIN_IDS_FOR_CHECK_BYTE
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.datasets.sample_search import hash_row_inputs
from gpsl.ledger.commands import Allocation
from gpsl.sampling.draws import Array

TIMEOUT_FRACTION = 0.05
"""Of `departure_timeout_s`. A slower dataset's proof covers only a random part of its samples."""
MAX_DURATION_S = 15.0
_PROOF = struct.Struct("<I?2s8s")


class OrderRecord(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    has_complete_use_log: bool
    """Whether this state directory has taken the inventory, or has rebuilt the use log after a proof."""
    parts: PartProbes


class OrderProof(NamedTuple):
    hashed_count: int
    """0 if the inputs do not follow from the random state."""
    uses_fingerprints: bool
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
    loader: SampleLoader,
    rows: Array,
    salt: bytes,
    fingerprints: RowFingerprints | None,
    former: OrderProof | None,
) -> OrderProof:
    """With `fingerprints`, hash only as many of `rows` as the time allows.

    A `former` proof of the same list fixes the count and the method, so that unchanged data keeps its proof.
    """
    started_at = time.monotonic()
    if hash_row_inputs(loader, rows[:1], 1) != hash_row_inputs(loader, rows[:1], 1) or not len(rows):
        return _hash_batches(loader, rows[:0], salt, math.inf)
    row_duration_s = (time.monotonic() - started_at) / 2
    if former and former.hashed_count:
        if fingerprints and former.uses_fingerprints:
            return _hash_fingerprints(fingerprints, rows, salt, math.inf)
        return _hash_batches(loader, rows[: former.hashed_count], salt, math.inf)
    timeout_s = compute_pass_timeout(loader) if fingerprints else math.inf
    # Fingerprints need one call of `load_batch` for each missing row.
    fingerprint_timeout_s = 0 if hasattr(loader.dataset, "load_batch") else timeout_s
    if fingerprints and fingerprints.missing_count * row_duration_s <= fingerprint_timeout_s:
        with contextlib.suppress(SlowDatasetError):
            return _hash_fingerprints(fingerprints, rows, salt, timeout_s)
    return _hash_batches(loader, rows, salt, timeout_s)


def compute_pass_timeout(loader: SampleLoader) -> float:
    """Return the seconds that an inventory may spend on one pass over the samples."""
    engine = loader.engine
    return min(MAX_DURATION_S, TIMEOUT_FRACTION * engine.departure_timeout_s) / len(engine.client_indices)


def check_proof(
    proof: OrderProof,
    loader: SampleLoader,
    rows: Array,
    salt: bytes,
    open_fingerprints: Callable[[], RowFingerprints],
) -> bool | None:
    """Return whether `proof` holds, or None if it needs the salt of another private key."""
    rows = rows[: proof.hashed_count]
    if proof.uses_fingerprints:
        current = _hash_fingerprints(open_fingerprints(), rows, salt, math.inf)
    else:
        current = _hash_batches(loader, rows, salt, math.inf)
    is_comparable = current.salt_id == proof.salt_id or current.hashed_count != proof.hashed_count
    return current == proof if is_comparable else None


def _hash_batches(loader: SampleLoader, rows: Array, salt: bytes, timeout_s: float) -> OrderProof:
    count, digest = hash_row_inputs(loader, rows, loader.chunk_size, timeout_s)
    return _build_proof(count, False, digest, salt)


def _hash_fingerprints(
    fingerprints: RowFingerprints, rows: Array, salt: bytes, timeout_s: float
) -> OrderProof:
    """A row that the dataset lacks counts as unreadable."""
    keys = np.append(fingerprints.compute_input_keys(timeout_s), np.uint64(UNREADABLE_KEY))
    content = keys[rows.clip(-1, len(keys) - 1)].astype("<u8").tobytes()
    return _build_proof(len(rows), True, hashlib.sha256(content).digest(), salt)


def _build_proof(count: int, uses_fingerprints: bool, digest: bytes, salt: bytes) -> OrderProof:
    """The hash of a few samples is salted, because it could confirm a guessed input."""
    key = hashlib.sha256(b"order proof" + salt * (0 < count < MIN_IDS_FOR_CHECK_BYTE)).digest()
    salt_id = hashlib.sha256(key).digest()[:2]
    return OrderProof(count, uses_fingerprints, salt_id, hashlib.sha256(key + digest).digest()[:8])
