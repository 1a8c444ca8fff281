"""Pack files `blobs/pack-<number>`: several small blobs, made durable with one write and one sync.

A pack is a header record, then the blobs' contents in the header's order. The header's payload is a uint8
format version and a MessagePack list of `[digest, size]`. Packs are overwritten in place, which changes
neither the directory nor the block allocation. So a pack may be torn: only a blob's digest proves its
content. Zeros replace the end of a longer earlier version, and erased blobs.
"""

import re
from collections.abc import Collection, Mapping, Sequence

import msgspec

from gpsl.storage.files import Buffer, FileSystem, StorageError, read_if_present
from gpsl.storage.records import RECORD_HEADER, encode_record, iterate_records

BLOB_DIRECTORY = "blobs"
PACK_VERSION = 1
MAX_PACK_BLOBS = 64
MAX_HEADER_BYTES = 4096

_PACK_NAME = re.compile("pack-(0|[1-9][0-9]*)")
_decoder = msgspec.msgpack.Decoder(list[tuple[bytes, int]])


def get_pack_path(pack_number: int) -> str:
    return f"{BLOB_DIRECTORY}/pack-{pack_number}"


def list_packs(file_system: FileSystem) -> list[int]:
    matches = map(_PACK_NAME.fullmatch, file_system.list_directory(BLOB_DIRECTORY))
    return sorted(int(match[1]) for match in matches if match)


def write_pack(
    file_system: FileSystem,
    pack_number: int,
    blobs: Mapping[bytes, Sequence[Buffer]],
    previous_bytes: int | None,
) -> int:
    """Write `blobs` durably, and return the size with the header.

    `previous_bytes` is the result of the previous write of this file, or None if that is unknown or failed.
    """
    sizes = [(digest, sum(map(len, chunks))) for digest, chunks in blobs.items()]
    header = encode_record(bytes([PACK_VERSION]) + msgspec.msgpack.encode(sizes))
    assert len(header) <= MAX_HEADER_BYTES
    path = get_pack_path(pack_number)
    byte_count = len(header) + sum(size for _, size in sizes)
    padding = bytes(max((previous_bytes or 0) - byte_count, 0))
    try:
        file_system.write_durably(
            path, 0, [header, *(chunk for chunks in blobs.values() for chunk in chunks), padding]
        )
        if previous_bytes is None and file_system.get_size(path) > byte_count:
            file_system.truncate(path, byte_count)
    except OSError:
        # No blob in it is needed. On a full disk, the checkpoint that frees other blobs needs this space,
        # and a bad sector would fail every retry.
        file_system.delete(path)
        raise
    if previous_bytes is None:
        file_system.sync(BLOB_DIRECTORY)
    return byte_count


def erase_packed_blobs(file_system: FileSystem, pack_number: int, kept_digests: Collection[bytes]) -> bool:
    """Overwrite all blobs but `kept_digests` with zeros. Return False for a damaged or unwritable pack."""
    path = get_pack_path(pack_number)
    try:
        ranges = _read_ranges(file_system, path)
        for digest, offsets in ranges.items():
            if digest not in kept_digests:
                file_system.write_durably(path, offsets.start, [bytes(len(offsets))])
        if ranges:  # A pack of release 0.5.0 may end with bytes of an earlier version.
            file_system.truncate(path, max(offsets.stop for offsets in ranges.values()))
    except OSError:
        return False
    return bool(ranges)


def read_packed_blob(file_system: FileSystem, pack_number: int, digest: bytes) -> bytes | None:
    """Return the unverified content, or None if the pack has no valid header that lists `digest`."""
    path = get_pack_path(pack_number)
    offsets = _read_ranges(file_system, path).get(digest)
    return None if offsets is None else file_system.read(path, offsets.stop)[offsets.start :]


def _read_ranges(file_system: FileSystem, path: str) -> dict[bytes, range]:
    """Return the offsets of each blob. A pack without a valid header has none."""
    payload = next(iterate_records(read_if_present(file_system, path, MAX_HEADER_BYTES) or b""), None)
    if not payload:
        return {}
    if payload[0] != PACK_VERSION:
        raise StorageError(f"{path} has format version {payload[0]}, expected {PACK_VERSION}")
    ranges, offset = {}, RECORD_HEADER.size + len(payload)
    for digest, size in _decoder.decode(payload[1:]):
        ranges[digest] = range(offset, offset + size)
        offset += size
    return ranges
