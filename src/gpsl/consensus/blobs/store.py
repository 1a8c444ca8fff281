"""Which blobs this replica holds, needs and may delete.

A blob is needed while a committed entry references it or an entry after the stable index adds it. It is
deleted only when a durable checkpoint covers its release, so a restart never expects a deleted blob.

Small blobs are written together to a pack. Most are released within a few commits; the others move to their
own files when the pack expires. The released blobs of a pack that stays are overwritten with zeros.

A failed read deletes nothing. The blob is requested from the peers, and the local copy is kept and read again
until it is valid, has a durable replacement or is released.
"""

import itertools
import logging
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Sequence
from functools import partial

from gpsl.consensus.blobs.pack_pool import PackPool, UnwrittenPack
from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.environment import Limits
from gpsl.consensus.interface import Entry
from gpsl.consensus.recovery.stored_state import StoredState, apply_references
from gpsl.storage.blobs import (
    BlobError,
    UnreadableBlobError,
    delete_blobs,
    load_blob_from,
    load_uncached_blob,
    store_blob,
    store_packed_blobs,
    verify_blob,
)
from gpsl.storage.files import Buffer, FileSystem
from gpsl.storage.packs import erase_packed_blobs, get_pack_path
from gpsl.storage.staged_blob import StagedBlob

logger = logging.getLogger(__name__)

LANE_COUNT = 4
"""This many large blobs are hashed, and this many written, at a time. Others wait, so the oldest end first
and the log always finds a free thread."""


def _store_pack(file_system: FileSystem, pack: UnwrittenPack) -> int:
    previous_bytes, pack.previous_bytes = pack.previous_bytes, None  # A failed write deletes the file.
    return store_packed_blobs(file_system, pack.number, pack.blobs, previous_bytes)


class BlobStore:
    def __init__(self, file_system: FileSystem, disk: DiskQueue, state: StoredState, limits: Limits) -> None:
        self._file_system = file_system
        self._disk = disk
        self.reference_counts = state.committed.reference_counts
        self._unstable_counts: Counter[bytes] = Counter()
        self.first_indices: dict[bytes, int] = {}
        """For each needed blob, the entry since which it is needed, if that came after the start."""
        self._early_lifetimes: dict[bytes, int] = {}
        self._early_lifetime = limits.early_blob_lifetime
        self._durable_sizes = state.blob_sizes
        self._unverified_blobs = state.unverified_blobs
        self._verification_bytes = limits.blob_verification_bytes
        self._verification_delay = 0
        self._packs = PackPool(state, limits)
        self._stage_bytes = limits.stage_bytes
        self._staged_numbers = itertools.count()
        self.pending_writes: dict[bytes, Sequence[Buffer]] = {}
        self._unwritten_bytes, self._max_unwritten_bytes = 0, limits.unwritten_bytes
        self._write_jobs: dict[bytes, tuple[Callable[[], None], StagedBlob | None]] = {}
        self._pending_reads: list[bytes] = []
        self._pending_deletions: set[bytes] = set()
        # Needed, but not on disk. A dict, for a reproducible order.
        self.missing = dict.fromkeys(blob for blob in self.reference_counts if blob not in state.blob_sizes)
        self._failed_reads = state.blob_errors
        # For each possibly unneeded blob, the index that a checkpoint must cover before its deletion.
        self._garbage = dict.fromkeys(
            [*state.blob_files, *state.blob_locations, *state.blob_errors], state.committed.index
        )

    def __contains__(self, digest: bytes) -> bool:
        return digest in self._durable_sizes or digest in self.pending_writes

    @property
    def is_backlogged(self) -> bool:
        """Whether to stop receiving blobs. With a failing disk, they are received and discarded."""
        return self._unwritten_bytes >= self._max_unwritten_bytes and self._disk.is_writable()

    def get_size(self, digest: bytes) -> int:
        return self._durable_sizes.get(digest) or sum(map(len, self.pending_writes.get(digest, ())))

    def describe_read_error(self, digest: bytes) -> str:
        """Return an empty string unless the disk may have an intact copy that it cannot read now."""
        error = self._failed_reads.get(digest)
        return str(error) if isinstance(error, UnreadableBlobError) else ""

    def retry_failed_reads(self) -> None:
        for digest in self._failed_reads:
            if self.is_needed(digest) and not self._is_in_use(digest):
                self._pending_reads.append(digest)
                on_done = partial(self._finish_retry, digest)
                self._disk.submit(digest, partial(verify_blob, self._file_system, digest), on_done, on_done)

    def verify_next_blobs(self) -> None:
        """Verify the referenced blobs cyclically, newest first, to repair corruption while copies exist.

        The first cycle has those that the start has skipped.
        """
        if self._verification_delay:
            self._verification_delay -= 1
            return
        self._unverified_blobs = [
            digest for digest in self._unverified_blobs if digest in self.reference_counts
        ] or list(self.reference_counts)
        byte_count = 0
        while self._unverified_blobs:
            digest = self._unverified_blobs.pop()
            if digest in self._durable_sizes and digest not in self._pending_reads:
                byte_count += (size := self._durable_sizes[digest])
                job = partial(
                    load_uncached_blob, self._file_system, digest, self._packs.locations.get(digest)
                )
                self._submit_read(digest, job, lambda _: None)
                if not self._verification_bytes / 64 <= size < self._verification_bytes - byte_count:
                    break  # Each read of a small blob costs a seek.
        self._verification_delay = byte_count // self._verification_bytes

    def stage_chunks(self, chunks: Sequence[Buffer], staged: StagedBlob | None) -> StagedBlob:
        """Start to hash and write the beginning of a blob, or the chunks appended since the last call."""
        staged = staged or self._create_staged_blob(chunks)
        self._disk.submit_unless_waiting(("hash", staged.number % LANE_COUNT), staged.hash_new_chunks)
        self._disk.submit_unless_waiting(("stage", staged.number % LANE_COUNT), staged.write_new_chunks)
        return staged

    def discard_staged_blob(self, staged: StagedBlob | None) -> None:
        if staged:
            self._disk.submit(staged, staged.discard_blob)

    def write_blob(
        self,
        digest: bytes,
        chunks: Sequence[Buffer],
        entry_index: int | None,
        staged: StagedBlob | None = None,
        is_verified: bool = False,
    ) -> None:
        """Store a blob, and keep it at least until `entry_index` is committed, or as an early blob.

        The write of a small blob starts with the next `write_packs`.
        """
        may_have_file = digest in self._garbage or digest in self._pending_deletions
        self._mark_garbage(digest, entry_index or 0)
        if entry_index is None and not self.is_needed(digest):
            self._early_lifetimes[digest] = self._early_lifetime
        if digest in self:
            self.discard_staged_blob(staged)
            return
        self.pending_writes[digest] = chunks
        self._unwritten_bytes += (size := sum(map(len, chunks)))
        key: Hashable = digest
        # Unlike `store_blob`, a staged blob replaces an existing file only once it is durable.
        if size >= self._stage_bytes or digest in self._failed_reads:
            staged = staged or self._create_staged_blob(chunks)
            job = partial(staged.store_blob, digest, is_verified)
            if size >= self._stage_bytes:
                key = "store", staged.number % LANE_COUNT
        elif may_have_file or not self._packs.add_blob(digest, chunks):
            job = partial(store_blob, self._file_system, digest, chunks)
        else:
            return
        self._write_jobs[digest] = job, staged
        self._disk.submit(
            "delete" if digest in self._pending_deletions else key,
            job,
            partial(self._finish_writes, [digest]),
            partial(self._reject_content, digest) if staged else None,
        )

    def cancel_unneeded_writes(self) -> None:
        """A blob with a committed reference stays in `missing`, and is requested again."""
        for digest, (job, staged) in list(self._write_jobs.items()):
            if digest not in self._unstable_counts and self._disk.cancel_blocked_job(job):
                self._remove_write(digest)
                self.discard_staged_blob(staged)

    def write_packs(self) -> None:
        for pack in self._packs.unwritten_packs:
            job = partial(_store_pack, self._file_system, pack)
            self._disk.submit(get_pack_path(pack.number), job, partial(self._finish_pack, pack))
        self._packs.unwritten_packs.clear()

    def read_blob(self, digest: bytes, on_done: Callable[[Sequence[Buffer] | None], None]) -> None:
        """Call `on_done`, possibly at once, with the content, or with None if it is absent or corrupt."""
        if digest in self._durable_sizes:
            job = partial(load_blob_from, self._file_system, digest, self._packs.locations.get(digest))
            self._submit_read(digest, job, lambda content: on_done(None if content is None else [content]))
        else:
            on_done(self.pending_writes.get(digest))

    def add_entry(self, entry: Entry) -> None:
        for digest in entry.added_blobs:
            if not self.is_needed(digest):
                self.first_indices[digest] = entry.index
                if self._early_lifetimes.pop(digest, None) is not None:
                    self._mark_garbage(digest, entry.index)
            self._unstable_counts[digest] += 1

    def commit_entry(self, entry: Entry) -> None:
        apply_references(self.reference_counts, entry)
        for digest in entry.added_blobs:
            if digest not in self._durable_sizes:
                self.missing[digest] = None
        self.remove_entry(entry)
        for digest in entry.released_blobs:
            self._release_blob(digest, entry.index)

    def replace_references(self, reference_counts: dict[bytes, int], index: int) -> None:
        """Adopt those of the committed entries through `index`."""
        previous_counts, self.reference_counts = self.reference_counts, dict(reference_counts)
        for digest in previous_counts:
            self._release_blob(digest, index)
        self.missing.update((blob, None) for blob in reference_counts if blob not in self._durable_sizes)

    def remove_entry(self, entry: Entry) -> None:
        """Undo `add_entry`."""
        for digest in entry.added_blobs:
            self._unstable_counts[digest] -= 1
            if not self._unstable_counts[digest]:
                del self._unstable_counts[digest]
                self._release_blob(digest, entry.index)

    def is_early(self, digest: bytes) -> bool:
        return digest in self._early_lifetimes

    def collect_garbage(self, checkpoint_index: int) -> None:
        """Delete unneeded blobs, except early ones."""
        self._early_lifetimes = {blob: count - 1 for blob, count in self._early_lifetimes.items() if count}
        if self._pending_deletions:
            return
        for digest, index in list(self._garbage.items()):
            if self.is_needed(digest):
                if digest in self:  # Otherwise its release would not mark the invalid file again.
                    del self._garbage[digest]
            elif index <= checkpoint_index and not self._is_in_use(digest) and not self.is_early(digest):
                del self._garbage[digest]
                self._durable_sizes.pop(digest, None)
                self._failed_reads.pop(digest, None)
                self._packs.remove_blob(digest)
                self._pending_deletions.add(digest)
        if self._pending_deletions:
            job = partial(delete_blobs, self._file_system, sorted(self._pending_deletions))
            self._disk.submit("delete", job, lambda _: self._pending_deletions.clear())

    def expire_packs(self, checkpoint_index: int) -> None:
        """Call this once per garbage collection."""
        digests, pack_numbers = self._packs.expire_packs(checkpoint_index, bool(self._failed_reads))
        for digest in digests:
            if not self._is_in_use(digest):
                self._unpack_blob(digest)
        for path in map(get_pack_path, pack_numbers):
            self._disk.submit(path, partial(self._file_system.delete, path))
        for number, kept_digests in self._packs.take_erasures().items():
            job = partial(erase_packed_blobs, self._file_system, number, kept_digests)
            self._disk.submit(get_pack_path(number), job, partial(self._finish_erasure, number))

    def _create_staged_blob(self, chunks: Sequence[Buffer]) -> StagedBlob:
        return StagedBlob(self._file_system, next(self._staged_numbers), chunks)

    def _unpack_blob(self, digest: bytes) -> None:
        file_system, pack_number = self._file_system, self._packs.locations[digest]

        def copy_blob() -> bytes | None:
            content = load_blob_from(file_system, digest, pack_number)
            try:
                store_blob(file_system, digest, [content])
            except OSError as error:  # A retry in the disk queue would block the reads of this blob.
                logger.debug("blob %s stays in its pack until the next attempt: %s", digest.hex(), error)
                return None
            return content

        def finish_copy(content: bytes | None) -> None:
            # A pending read still uses the pack. The next garbage collection then repeats the copy.
            if content is not None and digest not in self._pending_reads:
                self._packs.move_blob(digest)

        self._submit_read(digest, copy_blob, finish_copy)

    def _submit_read(
        self, digest: bytes, job: Callable[[], bytes | None], on_done: Callable[[bytes | None], None]
    ) -> None:
        def handle_corruption(error: BlobError) -> None:
            if self._durable_sizes.pop(digest, None) is not None:
                logger.error("%s; it will be fetched from the other replicas", error)
                self._failed_reads[digest] = error
                self._packs.reserve_pack(digest)
                self._mark_garbage(digest, 0)
                if self.is_needed(digest):
                    self.missing[digest] = None
            finish_read(None)

        def finish_read(content: bytes | None) -> None:
            self._pending_reads.remove(digest)
            on_done(content)

        self._pending_reads.append(digest)
        self._disk.submit(digest, job, finish_read, handle_corruption)

    def _finish_retry(self, digest: bytes, outcome: tuple[int | None, int] | BlobError) -> None:
        self._pending_reads.remove(digest)
        if digest in self:
            return
        if not isinstance(outcome, tuple):
            self._failed_reads[digest] = outcome
        elif outcome[0] is None or self._packs.restore_location(digest, outcome[0]):
            logger.warning("blob %s is readable again", digest.hex())
            self._mark_durable(digest, outcome[1])

    def is_needed(self, digest: bytes) -> bool:
        return digest in self.reference_counts or digest in self._unstable_counts

    def _is_in_use(self, digest: bytes) -> bool:
        return digest in self.pending_writes or digest in self._pending_reads

    def _release_blob(self, digest: bytes, index: int) -> None:
        if not self.is_needed(digest):
            self.missing.pop(digest, None)
            self.first_indices.pop(digest, None)
            if digest in self or digest in self._failed_reads:
                self._mark_garbage(digest, index)

    def _mark_garbage(self, digest: bytes, index: int) -> None:
        self._garbage[digest] = max(index, self._garbage.get(digest, 0))

    def _finish_pack(self, pack: UnwrittenPack, byte_count: int) -> None:
        self._packs.content_sizes[pack.number] = byte_count
        self._finish_writes(pack.blobs, None)

    def _finish_erasure(self, pack_number: int, is_erased: bool) -> None:
        if not is_erased:
            self._packs.forget_moved_blobs(pack_number)  # The next expiry deletes the pack.

    def _finish_writes(self, digests: Iterable[bytes], _: None) -> None:
        for digest in digests:
            self._mark_durable(digest, self._remove_write(digest))

    def _reject_content(self, digest: bytes, error: BlobError) -> None:
        """The sender had not verified the blob. A request makes it do so."""
        logger.error("%s; it will be requested again", error)
        self._remove_write(digest)
        if self.is_needed(digest):
            self.missing[digest] = None

    def _remove_write(self, digest: bytes) -> int:
        self._write_jobs.pop(digest, None)
        self._unwritten_bytes -= (size := sum(map(len, self.pending_writes.pop(digest))))
        return size

    def _mark_durable(self, digest: bytes, size: int) -> None:
        self._durable_sizes[digest] = size
        self.missing.pop(digest, None)
        self._failed_reads.pop(digest, None)
