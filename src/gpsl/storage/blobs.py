"""Content-addressed blobs: `blobs/<SHA-256 in hexadecimal>` holds the content and nothing else.

A small, recent blob is in a pack instead (see `packs`).
"""

import contextlib
import hashlib
import os
import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from gpsl.storage.files import Buffer, FileSystem, LocalFileSystem, StorageError, read_if_present
from gpsl.storage.packs import BLOB_DIRECTORY as BLOB_DIRECTORY
from gpsl.storage.packs import get_pack_path, list_packs, read_packed_blob, write_pack

_BLOB_NAME = re.compile("[0-9a-f]{64}")


class BlobError(StorageError):
    """A blob is missing, or its content does not match its digest."""

    digest: bytes | None = None
    """Set by `load_blob`."""


class MissingBlobError(BlobError):
    """The disk works, and does not have the blob."""


class UnreadableBlobError(BlobError):
    """A read has failed, so the disk may still have an intact copy."""


def get_blob_path(digest: bytes) -> str:
    return f"{BLOB_DIRECTORY}/{digest.hex()}"


def list_blobs(file_system: FileSystem) -> list[bytes]:
    """Return the digests of the blobs that have their own file."""
    names = sorted(file_system.list_directory(BLOB_DIRECTORY))
    return [bytes.fromhex(name) for name in names if _BLOB_NAME.fullmatch(name)]


def load_blob_from(file_system: FileSystem, digest: bytes, pack_number: int | None) -> bytes:
    """Return the verified content in pack `pack_number`, or in the blob's own file if that is None."""
    name = f"blob {get_blob_path(digest)}"
    try:
        if pack_number is None:
            content = read_if_present(file_system, get_blob_path(digest))
        else:
            name += f" in {get_pack_path(pack_number)}"
            content = read_packed_blob(file_system, pack_number, digest)
    except OSError as error:
        raise UnreadableBlobError(f"{name} is unreadable ({error.strerror})") from error
    if content is None:
        raise MissingBlobError(f"{name} is missing")
    if hashlib.sha256(content).digest() != digest:
        raise BlobError(f"{name} is corrupt: its content does not match its SHA-256 digest")
    return content


def load_uncached_blob(file_system: FileSystem, digest: bytes, pack_number: int | None) -> bytes:
    """Like `load_blob_from`. The page cache would hide damage on the disk, and each read keeps it filled."""
    with contextlib.suppress(OSError):  # The read reports it.
        file_system.evict_pages(get_blob_path(digest) if pack_number is None else get_pack_path(pack_number))
    return load_blob_from(file_system, digest, pack_number)


def find_blob(file_system: FileSystem, digest: bytes) -> tuple[int | None, bytes]:
    """Return the pack number of a valid copy, or None for the blob's own file, and the content."""
    errors: list[BlobError] = []
    try:
        for pack_number in _iterate_locations(file_system):
            try:
                return pack_number, load_blob_from(file_system, digest, pack_number)
            except BlobError as error:
                errors.append(error)
        raise min(
            errors, key=lambda e: (not isinstance(e, UnreadableBlobError), isinstance(e, MissingBlobError))
        )
    finally:
        errors.clear()  # Their tracebacks would keep the callers' variables in a garbage cycle.


def _iterate_locations(file_system: FileSystem) -> Iterator[int | None]:
    yield None
    try:
        yield from list_packs(file_system)
    except OSError as error:
        raise UnreadableBlobError(f"directory {BLOB_DIRECTORY} is unreadable ({error.strerror})") from error
    yield None  # A running replica may have moved the blob from its pack since the first attempt.


def verify_blob(file_system: FileSystem, digest: bytes) -> tuple[int | None, int]:
    """Return the location of a valid copy, as `find_blob` does, and its size. Make that copy durable."""
    pack_number, content = find_blob(file_system, digest)
    path = get_blob_path(digest) if pack_number is None else get_pack_path(pack_number)
    try:
        file_system.sync(path)  # A killed process can leave content that is only in the page cache.
    except OSError as error:
        raise UnreadableBlobError(f"cannot sync {path} ({error.strerror})") from error
    return pack_number, len(content)


def load_blob(file_system: FileSystem, digest: bytes) -> bytes:
    try:
        return find_blob(file_system, digest)[1]
    except BlobError as error:
        error.digest = digest
        raise


def store_blob(file_system: FileSystem, digest: bytes, chunks: Sequence[Buffer]) -> None:
    """Write a small blob durably. `StagedBlob` is faster for a large one.

    There is no temporary file, because a rename costs a second file system journal commit. Every reader
    verifies the digest, so a file torn by a crash is equivalent to a missing one.
    """
    _verify_chunks(digest, chunks)
    path = get_blob_path(digest)
    file_system.delete(path)
    try:
        file_system.write(path, 0, chunks)
    except OSError:
        file_system.delete(path)  # On a full disk, the checkpoint that frees other blobs needs this space.
        raise
    file_system.sync(path)
    file_system.sync(BLOB_DIRECTORY)


def store_packed_blobs(
    file_system: FileSystem,
    pack_number: int,
    blobs: Mapping[bytes, Sequence[Buffer]],
    previous_bytes: int | None,
) -> int:
    for digest, chunks in blobs.items():
        _verify_chunks(digest, chunks)
    return write_pack(file_system, pack_number, blobs, previous_bytes)


def _verify_chunks(digest: bytes, chunks: Sequence[Buffer]) -> None:
    content_hash = hashlib.sha256()
    for chunk in chunks:
        content_hash.update(chunk)
    check_digest(digest, content_hash.digest())


def check_digest(digest: bytes, content_digest: bytes) -> None:
    if content_digest != digest:
        raise BlobError(f"blob {digest.hex()} was submitted with content of another SHA-256 digest")


def delete_blobs(file_system: FileSystem, digests: Sequence[bytes]) -> None:
    for digest in digests:
        file_system.delete(get_blob_path(digest))


def read_blob(directory: Path, digest: bytes) -> bytes:
    """Return a verified blob of the replica in `directory`, which may be running, or raise `BlobError`."""
    return load_blob(LocalFileSystem(directory), digest)


def read_blob_range(directory: Path, digest: bytes, offset: int, byte_count: int) -> bytes:
    """Like `read_blob`, for a part. A blob with its own file is not verified, so the receiver must."""
    with contextlib.suppress(OSError), (directory / get_blob_path(digest)).open("rb", 0) as file:
        if len(content := os.pread(file.fileno(), byte_count, offset)) == byte_count:
            return content
    return read_blob(directory, digest)[offset : offset + byte_count]
