"""What the ledger holds of a client's split history, so that a host with an empty disk can validate again.

The admitted keys are divided into buckets, and the summary has a salted digest of each. After a state loss, a
bucket with the same digest is admitted again, so a few changed files cost only their own buckets.

Nobody else must be able to test a guessed id. One set of digests has the salt of the client's private key.
A reissued bundle has another key, so a second set has large buckets, and one sample's input as its salt.
"""

import hashlib
import os
from collections.abc import Collection
from typing import Self

import numpy as np
from msgspec.structs import replace

from gpsl.client.datasets.fingerprints import compute_fingerprints
from gpsl.client.datasets.key_sets import sort_distinct_keys
from gpsl.client.datasets.manifest import UNREADABLE_KEY
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.validation.split_history import SplitHistory
from gpsl.client.validation.split_listing import SplitListing
from gpsl.protocol.validation_skips import SummaryHeader
from gpsl.sampling.draws import Array

MAX_BUCKETS = 64
MIN_KEYS_PER_LARGE_BUCKET = 100
_DIGEST_BYTES = 4


class SplitSummary(SummaryHeader, frozen=True):
    step: int
    listing_digest: bytes = b""
    """The listing's digest, which distinguishes two inventories of one `step`."""
    training_digest: bytes = b""
    """Of the training keys. Empty if a sample has left the training data, or validation has a copy of one."""
    buckets: bytes = b""
    large_buckets: bytes = b""
    has_sources: bool = True
    """Whether earlier runs may have trained the run's initial weights. 0.5.0 lacks this and the rest."""
    has_inherited: bool = False
    """Whether the admitted keys exclude the samples of those runs."""
    unused_flag: bool = False
    other_unused_flag: bool = False
    """This and the previous field keep the later ones at their positions."""
    has_other_training: bool = False
    """Whether an earlier run has trained on a sample that this run's history lacks."""
    all_runs_buckets: bytes | None = None
    """`buckets` without the keys that such a run may have trained on. None if there are none."""

    @classmethod
    def from_history(
        cls,
        run_id: bytes,
        history: SplitHistory,
        listing: SplitListing,
        salt: bytes,
        omitted_keys: Collection[int],
        step: float,
    ) -> Self:
        """`listing` is the last generation of `history`. `step` is the last that the run may validate."""
        keys, training = listing.validation.keys, listing.training
        is_admitted = history.find_admitted(keys, step)
        skipped_count = int(np.count_nonzero(~is_admitted & (keys != UNREADABLE_KEY)))
        main_cause = listing.overlap_cause if 2 * listing.is_overlapping.sum() >= skipped_count else "history"
        admitted_keys = np.setdiff1d(keys[is_admitted], np.fromiter(omitted_keys, np.uint64))
        count = len(admitted_keys)
        large_count = count and max(count // MIN_KEYS_PER_LARGE_BUCKET, 1)
        return cls(
            1,
            run_id,
            len(keys),
            skipped_count,
            main_cause if skipped_count else None,
            history.steps[-1],
            _hash_buckets(training.keys, salt, 2),
            _hash_training_keys(listing) if history.has_only_grown(training) and not omitted_keys else b"",
            _hash_buckets(admitted_keys, salt, count),
            _hash_buckets(admitted_keys, _derive_input_salt(listing.validation_reader, keys), large_count),
        )

    def restrict_to_all_runs(self) -> Self:
        """Return the summary for weights that any earlier run may have trained."""
        summary = replace(self, training_digest=b"") if self.has_other_training else self
        if self.all_runs_buckets is None:
            return summary
        return replace(summary, buckets=self.all_runs_buckets, large_buckets=b"")

    def has_training_keys(self, listing: SplitListing) -> bool:
        """Return whether `listing` has exactly the samples that may have been trained on."""
        return self.training_digest == _hash_training_keys(listing)

    def find_admitted_keys(self, listing: SplitListing, salt: bytes) -> Array:
        keys = listing.validation.keys[~listing.is_overlapping]
        input_salt = _derive_input_salt(listing.validation_reader, listing.validation.keys)
        is_admitted = np.zeros(len(keys), bool)
        for digests, bucket_salt in ((self.buckets, salt), (self.large_buckets, input_salt)):
            if count := len(digests) // _DIGEST_BYTES:
                current = _hash_buckets(keys, bucket_salt, count)
                is_admitted |= (np.frombuffer(digests, "<u4") == np.frombuffer(current, "<u4"))[keys % count]
        return keys[is_admitted]


def _hash_training_keys(listing: SplitListing) -> bytes:
    keys = listing.training.keys
    return _hash_buckets(keys, _derive_input_salt(listing.training_reader, keys), 1)


def _derive_input_salt(reader: RowReader | None, keys: Array) -> bytes:
    """Return the digest of the input with the lowest key, or else a salt that nothing will match."""
    if reader is None or not reader.row_count or len(keys) < 2:
        return os.urandom(16)
    row = int(keys.argmin()) % reader.row_count
    key = compute_fingerprints(reader, [row])[:, 0]
    return key.tobytes() if key.any() else os.urandom(16)


def _hash_buckets(keys: Array, salt: bytes, bucket_count: int) -> bytes:
    keys, bucket_count = sort_distinct_keys(keys), min(bucket_count, MAX_BUCKETS)
    indices = keys % max(bucket_count, 1)
    return b"".join(
        hashlib.sha256(salt + bytes([index]) + keys[indices == index].tobytes()).digest()[:_DIGEST_BYTES]
        for index in range(bucket_count)
    )
