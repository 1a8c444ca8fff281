"""Which blobs this replica holds, needs and may delete.

A blob is needed while a committed entry references it or an entry after the stable index adds it. It is
deleted only when a durable checkpoint covers its release, so a restart never expects a deleted blob.
"""

import logging
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.interface import Entry
from gpsl.consensus.stored_state import StoredState, apply_references
from gpsl.storage.blobs import BlobError, delete_blobs, load_blob, store_blob
from gpsl.storage.files import Buffer, FileSystem

logger = logging.getLogger(__name__)


class BlobStore:
    def __init__(self, file_system: FileSystem, disk: DiskQueue, state: StoredState) -> None:
        self._file_system = file_system
        self._disk = disk
        self.reference_counts = state.committed.reference_counts
        self._unstable_counts: Counter[bytes] = Counter()
        self._durable_sizes = state.blob_sizes
        self.pending_writes: dict[bytes, Sequence[Buffer]] = {}
        self._pending_reads: list[bytes] = []
        self._pending_deletions: set[bytes] = set()
        # Needed, but not on disk. A dict, for a reproducible order.
        self.missing = dict.fromkeys(blob for blob in self.reference_counts if blob not in state.blob_sizes)
        # For each possibly unneeded blob, the index that a checkpoint must cover before its deletion.
        self._garbage = dict.fromkeys(state.blob_files, state.committed.index)

    def __contains__(self, digest: bytes) -> bool:
        return digest in self._durable_sizes or digest in self.pending_writes

    def get_size(self, digest: bytes) -> int:
        return self._durable_sizes.get(digest) or sum(map(len, self.pending_writes.get(digest, ())))

    def write_blob(self, digest: bytes, chunks: Sequence[Buffer], entry_index: int) -> None:
        """Store a blob, and keep it at least until `entry_index` is committed."""
        self._mark_garbage(digest, entry_index)
        if digest not in self:
            self.pending_writes[digest] = chunks
            job = partial(store_blob, self._file_system, digest, chunks)
            key = "delete" if digest in self._pending_deletions else digest
            self._disk.submit(key, job, lambda _: self._finish_write(digest))

    def read_blob(self, digest: bytes, on_done: Callable[[Sequence[Buffer] | None], None]) -> None:
        """Call `on_done`, possibly at once, with the content, or with None if it is absent or corrupt."""

        def handle_corruption(error: BlobError) -> None:
            if self._durable_sizes.pop(digest, None) is not None:
                logger.error("%s; it will be fetched from the other replicas", error)
                self._mark_garbage(digest, 0)
                if self._is_needed(digest):
                    self.missing[digest] = None
            finish_read(None)

        def finish_read(content: bytes | None) -> None:
            self._pending_reads.remove(digest)
            on_done(None if content is None else [content])

        if digest in self._durable_sizes:
            self._pending_reads.append(digest)
            job = partial(load_blob, self._file_system, digest)
            self._disk.submit(digest, job, finish_read, handle_corruption)
        else:
            on_done(self.pending_writes.get(digest))

    def add_entry(self, entry: Entry) -> None:
        for digest in entry.added_blobs:
            self._unstable_counts[digest] += 1

    def commit_entry(self, entry: Entry) -> None:
        apply_references(self.reference_counts, entry)
        for digest in entry.added_blobs:
            if digest not in self._durable_sizes:
                self.missing[digest] = None
        self.remove_entry(entry)
        for digest in entry.released_blobs:
            self._release_blob(digest, entry.index)

    def remove_entry(self, entry: Entry) -> None:
        """Undo `add_entry`."""
        for digest in entry.added_blobs:
            self._unstable_counts[digest] -= 1
            if not self._unstable_counts[digest]:
                del self._unstable_counts[digest]
                self._release_blob(digest, entry.index)

    def collect_garbage(
        self, checkpoint_index: int, retain_after_index: int, max_retained_bytes: int
    ) -> None:
        """Delete unneeded blobs, except the newest ones that were released after `retain_after_index`."""
        if self._pending_deletions:
            return
        retained_bytes = 0
        for digest, index in reversed(list(self._garbage.items())):
            if self._is_needed(digest):
                if digest in self:  # Otherwise its release would not mark the invalid file again.
                    del self._garbage[digest]
            elif index <= checkpoint_index and not self._is_in_use(digest):
                retained_bytes += self.get_size(digest)
                if index <= retain_after_index or retained_bytes > max_retained_bytes:
                    del self._garbage[digest]
                    self._durable_sizes.pop(digest, None)
                    self._pending_deletions.add(digest)
        if self._pending_deletions:
            job = partial(delete_blobs, self._file_system, sorted(self._pending_deletions))
            self._disk.submit("delete", job, lambda _: self._pending_deletions.clear())

    def _is_needed(self, digest: bytes) -> bool:
        return digest in self.reference_counts or digest in self._unstable_counts

    def _is_in_use(self, digest: bytes) -> bool:
        return digest in self.pending_writes or digest in self._pending_reads

    def _release_blob(self, digest: bytes, index: int) -> None:
        if not self._is_needed(digest):
            self.missing.pop(digest, None)
            if digest in self:
                self._mark_garbage(digest, index)

    def _mark_garbage(self, digest: bytes, index: int) -> None:
        self._garbage[digest] = max(index, self._garbage.pop(digest, 0))

    def _finish_write(self, digest: bytes) -> None:
        self._durable_sizes[digest] = sum(map(len, self.pending_writes.pop(digest)))
        self.missing.pop(digest, None)
