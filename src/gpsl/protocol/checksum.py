"""A fast checksum of tensors, which detects changed data but no forgery."""

import hashlib
from collections.abc import Iterable, Iterator

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

CHECKSUM_SLICE_BYTES = 2**20
"""A slice of this size stays in the CPU's cache."""
_GMAC = AESGCM(bytes(16))


def compute_checksum(slices: Iterable[memoryview]) -> bytes:
    """GMAC with a public key is a checksum like CRC-32, and several times as fast as zlib's."""
    return hashlib.sha256(b"".join(_GMAC.encrypt(bytes(12), b"", data) for data in slices)).digest()[:16]


def split_bytes(data: memoryview, slice_bytes: int = CHECKSUM_SLICE_BYTES) -> Iterator[memoryview]:
    return (data[start : start + slice_bytes] for start in range(0, len(data), slice_bytes))
