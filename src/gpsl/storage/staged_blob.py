"""Hashes and writes a large blob while it arrives. See journal/decisions/large-state-commit.md.

Its file is `blobs/staged-<number>` until it is complete, verified and durable. A start deletes such files.
"""

import hashlib
import threading
from collections.abc import Sequence
from contextlib import suppress

from gpsl.storage.blobs import BLOB_DIRECTORY, check_digest, get_blob_path
from gpsl.storage.files import Buffer, FileSystem

_NAME_PREFIX = "staged-"


class StagedBlob:
    """Any threads may call the methods, in any order. Only `store_blob` is necessary."""

    def __init__(self, file_system: FileSystem, number: int, chunks: Sequence[Buffer]) -> None:
        """The caller may append to `chunks` until it calls `store_blob`."""
        self.number = number
        self._path = f"{BLOB_DIRECTORY}/{_NAME_PREFIX}{number}"
        self._file_system = file_system
        self._chunks = chunks
        self._hash = hashlib.sha256()
        self._hash_lock, self._file_lock = threading.Lock(), threading.Lock()
        self._hashed_count = self._written_count = self._written_bytes = 0
        self._may_write_early = True

    def hash_new_chunks(self) -> None:
        with self._hash_lock:
            for chunk in self._chunks[self._hashed_count :]:
                self._hash.update(chunk)
                self._hashed_count += 1

    def write_new_chunks(self) -> None:
        """Write the chunks that have arrived.

        After an error, such as a full disk, the whole blob is left to `store_blob`.
        """
        with self._file_lock:
            if self._may_write_early:
                try:
                    self._write_chunks()
                except OSError:
                    self._delete_file()

    def store_blob(self, digest: bytes, is_verified: bool = False) -> None:
        """Give the blob its name durably. The call may be repeated after an `OSError`."""
        with self._file_lock:
            self._may_write_early = False
            try:
                self._write_chunks()
                if not is_verified:
                    self.hash_new_chunks()
                    check_digest(digest, self._hash.digest())
                self._file_system.sync(self._path)
                self._file_system.rename(self._path, get_blob_path(digest))
                self._file_system.sync(BLOB_DIRECTORY)
            except Exception:
                self._delete_file()
                raise

    def discard_blob(self) -> None:
        with self._file_lock:
            self._delete_file()

    def _write_chunks(self) -> None:
        if chunks := self._chunks[self._written_count :]:
            self._file_system.write(self._path, self._written_bytes, chunks)
            self._written_count += len(chunks)
            self._written_bytes += sum(map(len, chunks))

    def _delete_file(self) -> None:
        """On a full disk, the checkpoint that frees other blobs needs this space."""
        self._may_write_early, self._written_count, self._written_bytes = False, 0, 0
        with suppress(OSError):
            self._file_system.delete(self._path)


def delete_staged_blobs(file_system: FileSystem) -> None:
    for name in sorted(file_system.list_directory(BLOB_DIRECTORY)):
        if name.startswith(_NAME_PREFIX):
            file_system.delete(f"{BLOB_DIRECTORY}/{name}")
