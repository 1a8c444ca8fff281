"""Pack files `blobs/pack-<number>`: several small blobs, made durable with one write and one sync.

A pack is a header record, then the blobs' contents in the header's order. The header's payload is a uint8
format version and a MessagePack list of `[digest, size]`. Packs are overwritten in place, which changes
neither the directory nor the block allocation. So a pack may be torn, or end with bytes of an earlier
version: only a blob's digest proves its content.
"""

import re
from collections.abc import Mapping, Sequence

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
    file_system: FileSystem, pack_number: int, blobs: Mapping[bytes, Sequence[Buffer]], is_new: bool
) -> None:
    """Write `blobs` durably. `is_new` is false only if the pack's directory entry is durable."""
    sizes = [(digest, sum(map(len, chunks))) for digest, chunks in blobs.items()]
    header = encode_record(bytes([PACK_VERSION]) + msgspec.msgpack.encode(sizes))
    assert len(header) <= MAX_HEADER_BYTES
    path = get_pack_path(pack_number)
    try:
        file_system.write_durably(
            path, 0, [header, *(chunk for chunks in blobs.values() for chunk in chunks)]
        )
    except OSError:
        # No blob in it is needed. On a full disk, the checkpoint that frees other blobs needs this space,
        # and a bad sector would fail every retry.
        file_system.delete(path)
        raise
    if is_new:
        file_system.sync(BLOB_DIRECTORY)


def read_packed_blob(file_system: FileSystem, pack_number: int, digest: bytes) -> bytes | None:
    """Return the unverified content, or None if the pack has no valid header that lists `digest`."""
    path = get_pack_path(pack_number)
    payload = next(iterate_records(read_if_present(file_system, path, MAX_HEADER_BYTES) or b""), None)
    if not payload:
        return None
    if payload[0] != PACK_VERSION:
        raise StorageError(f"{path} has format version {payload[0]}, expected {PACK_VERSION}")
    offset = RECORD_HEADER.size + len(payload)
    for packed_digest, size in _decoder.decode(payload[1:]):
        if packed_digest == digest:
            return file_system.read(path, offset + size)[offset:]
        offset += size
    return None
