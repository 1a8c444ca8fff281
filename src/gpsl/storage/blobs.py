"""Content-addressed files: `blobs/<SHA-256 in hexadecimal>` holds the content and nothing else."""

import hashlib
import re
from collections.abc import Sequence
from pathlib import Path

from gpsl.storage.files import Buffer, FileSystem, LocalFileSystem, StorageError

BLOB_DIRECTORY = "blobs"
_BLOB_NAME = re.compile("[0-9a-f]{64}")


class BlobError(StorageError):
    """A blob is missing, or its content does not match its digest."""


def get_blob_path(digest: bytes) -> str:
    return f"{BLOB_DIRECTORY}/{digest.hex()}"


def list_blobs(file_system: FileSystem) -> list[bytes]:
    names = sorted(file_system.list_directory(BLOB_DIRECTORY))
    return [bytes.fromhex(name) for name in names if _BLOB_NAME.fullmatch(name)]


def load_blob(file_system: FileSystem, digest: bytes) -> bytes:
    path = get_blob_path(digest)
    try:
        content = file_system.read(path)
    except OSError as error:
        raise BlobError(f"blob {path} is missing or unreadable: {error}") from error
    if hashlib.sha256(content).digest() != digest:
        raise BlobError(f"blob {path} is corrupt: its content does not match its SHA-256 digest")
    return content


def store_blob(file_system: FileSystem, digest: bytes, chunks: Sequence[Buffer]) -> None:
    """Write a blob durably.

    There is no temporary file, because a rename costs a second file system journal commit. Every reader
    verifies the digest, so a file torn by a crash is equivalent to a missing one.
    """
    content_hash = hashlib.sha256()
    for chunk in chunks:
        content_hash.update(chunk)
    if content_hash.digest() != digest:
        raise BlobError(f"blob {digest.hex()} was submitted with content of another SHA-256 digest")
    path = get_blob_path(digest)
    file_system.delete(path)
    try:
        file_system.write(path, 0, chunks)
    except OSError:
        file_system.delete(path)  # On a full disk, the checkpoint that frees other blobs needs this space.
        raise
    file_system.sync(path)
    file_system.sync(BLOB_DIRECTORY)


def delete_blobs(file_system: FileSystem, digests: Sequence[bytes]) -> None:
    for digest in digests:
        file_system.delete(get_blob_path(digest))


def read_blob(directory: Path, digest: bytes) -> bytes:
    """Return a verified blob of the replica in `directory`, which may be running, or raise `BlobError`."""
    return load_blob(LocalFileSystem(directory), digest)
