"""Checksummed records for append-only files.

A record is a uint32 payload length, a uint32 CRC-32 of that length and the payload, and the payload.
Integers are little-endian. The checksum covers the length, so a zero-filled tail is not a valid record.
"""

import functools
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

RECORD_HEADER = struct.Struct("<II")
BLOCK_BYTES = 2**15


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


def iterate_record_blocks(path: Path, start: int, stop: int) -> Iterator[tuple[int, list[memoryview]]]:
    """Like `iterate_records`, for the bytes from `start` to `stop` of a file that may not fit in memory.

    Yield about `BLOCK_BYTES` of payloads at a time, with the offset after the last one.
    """
    with path.open("rb") as file:
        file.seek(start)
        while start < stop and len(header := file.read(RECORD_HEADER.size)) == RECORD_HEADER.size:
            length, max_length = RECORD_HEADER.unpack(header)[0], stop - start - len(header)
            if length > max_length:
                return
            payloads = list(iterate_records(header + file.read(min(max(length, BLOCK_BYTES), max_length))))
            if not payloads:
                return
            start = file.seek(start + sum(map(len, payloads)) + RECORD_HEADER.size * len(payloads))
            yield start, payloads


def read_payloads_after(path: Path, start: int) -> list[memoryview]:
    """Return the payloads from the first intact record at or after `start`, which may be inside one."""
    with path.open("rb") as file:
        file.seek(start)
        content = memoryview(file.read())
    for offset in range(len(content)):
        if payloads := list(iterate_records(content[offset:])):
            return payloads
    return []
