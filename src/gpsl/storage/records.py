"""Checksummed records for append-only files.

A record is a uint32 payload length, a uint32 CRC-32 of that length and the payload, and the payload.
Integers are little-endian. The checksum covers the length, so a zero-filled tail is not a valid record.
"""

import functools
import struct
import zlib
from collections.abc import Iterator

RECORD_HEADER = struct.Struct("<II")


@functools.lru_cache(1024)
def _compute_length_checksum(length: int) -> int:
    return zlib.crc32(length.to_bytes(4, "little"))


def encode_record(payload: bytes) -> bytes:
    checksum = zlib.crc32(payload, _compute_length_checksum(len(payload)))
    return RECORD_HEADER.pack(len(payload), checksum) + payload


def iterate_records(buffer: bytes | memoryview) -> Iterator[memoryview]:
    """Yield the payloads before the first incomplete or corrupt record.

    Each record occupies `RECORD_HEADER.size + len(payload)` bytes of `buffer`.
    """
    view, offset = memoryview(buffer), 0
    # An audit runs this loop for each of 60 million records.
    end, header_bytes, unpack_header, crc32 = (
        len(view),
        RECORD_HEADER.size,
        RECORD_HEADER.unpack_from,
        zlib.crc32,
    )
    while (start := offset + header_bytes) <= end:
        length, checksum = unpack_header(view, offset)
        offset = start + length
        payload = view[start:offset]
        if offset > end or crc32(payload, _compute_length_checksum(length)) != checksum:
            return
        yield payload
