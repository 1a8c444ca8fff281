"""Shows that a dataset has the ids of a committed list, even after its salt is lost with the client's key.

An inventory appends an *id proof* to its content probes: a hash of the probed inputs, and one of those inputs
and all ids. The inputs replace the salt, so only someone who has their exact values can test guessed ids.
"""

import contextlib
import hashlib

import msgspec

from gpsl.client.datasets.content_probes import PROBE_COUNT, list_probed_rows
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_list import SampleList
from gpsl.client.datasets.sample_search import compute_input_digests
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation

_INPUT_HASH_BYTES = 2
_PROOF_BYTES = 8
"""Differs from the size of an order proof."""


def create_id_proof(reader: RowReader, samples: SampleList) -> bytes:
    """An I/O error omits the proof, because a dataset with ids needs no sample for its inventory."""
    with contextlib.suppress(DataError):
        return _compute_proof(reader, samples)
    return b""


def _compute_proof(reader: RowReader, samples: SampleList) -> bytes:
    """Return b"" if the content probes cover every sample, or if a probed one is unreadable."""
    if samples.ids is None or samples.sample_count <= PROBE_COUNT:
        return b""
    rows = list_probed_rows(samples).tolist()
    if len(digests := compute_input_digests(reader, rows)) < len(rows):
        return b""
    key = b"".join(map(digests.__getitem__, rows))
    id_hash = hashlib.sha256(key + msgspec.msgpack.encode(samples.ids)).digest()
    return (hashlib.sha256(key).digest()[:_INPUT_HASH_BYTES] + id_hash)[:_PROOF_BYTES]


def has_other_ids(reader: RowReader, samples: SampleList, allocation: Allocation) -> bool:
    """Return False if `allocation` has no id proof, or if the probed inputs differ, as by rounding."""
    if len(committed := allocation.content_probes[PROBE_COUNT:]) != _PROOF_BYTES:
        return False
    current = _compute_proof(reader, samples)
    return current != committed and current[:_INPUT_HASH_BYTES] == committed[:_INPUT_HASH_BYTES]
