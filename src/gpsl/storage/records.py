"""Checksummed records for append-only files.

A record is a uint32 payload length, a uint32 CRC-32 of that length and the payload, and the payload.
Integers are little-endian. The checksum covers the length, so a zero-filled tail is not a valid record.
"""

import struct
import zlib
from collections.abc import Iterator

RECORD_HEADER = struct.Struct("<II")


def _compute_checksum(payload: bytes | memoryview) -> int:
    return zlib.crc32(payload, zlib.crc32(len(payload).to_bytes(4, "little")))


def encode_record(payload: bytes) -> bytes:
    return RECORD_HEADER.pack(len(payload), _compute_checksum(payload)) + payload


def iterate_records(buffer: bytes | memoryview) -> Iterator[memoryview]:
    """Yield the payloads before the first incomplete or corrupt record.

    Each record occupies `RECORD_HEADER.size + len(payload)` bytes of `buffer`.
    """
    view = memoryview(buffer)
    offset = 0
    while offset + RECORD_HEADER.size <= len(view):
        length, checksum = RECORD_HEADER.unpack_from(view, offset)
        offset += RECORD_HEADER.size + length
        payload = view[offset - length : offset]
        if len(payload) != length or _compute_checksum(payload) != checksum:
            return
        yield payload
