"""The replicated log: a bounded tail in memory, in front of the segment files.

    stable_index <= durable_index <= written_index <= last_index,  stable_index <= commit_index <= last_index

An entry is written when its record is fsynced, durable when the blobs that came with it are too, and stable
when it is durable and committed. An uncommitted entry is accepted only together with its blobs. A committed
entry is accepted without them, since they may be collected everywhere; the ones that still have a
reference become `BlobStore.missing`.
The records in `skipped_range` are stable elsewhere, and absent here (see `recovery.backfill`).
"""

import logging
from bisect import bisect_right
from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from gpsl.consensus.blobs.store import BlobStore
from gpsl.consensus.disk_queue import Callback, DiskQueue
from gpsl.consensus.environment import Limits
from gpsl.consensus.interface import Entry, TermId
from gpsl.consensus.log_segments import LOG_DIRECTORY, CorruptLogError, find_invalid_record, scan_log
from gpsl.consensus.messages import LogPosition
from gpsl.consensus.metadata import LogSummary, store_metadata
from gpsl.consensus.recovery.stored_state import StoredState
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.storage.files import FileSystem, StorageError

logger = logging.getLogger(__name__)

MAX_READ_RESULTS = 8


class ReplicatedLog:
    def __init__(self, file_system: FileSystem, disk: DiskQueue, state: StoredState, limits: Limits) -> None:
        self.blobs = BlobStore(file_system, disk, state, limits)
        self.limits = limits
        self._file_system = file_system
        self._disk = disk
        self._writer = state.log_writer
        self._term_starts = state.committed.term_starts
        self._term_nonces = state.committed.term_nonces
        self._replica_sets = [(0, state.committed_replicas)]
        """The set at the start, and each later one with the index of its entry."""
        self._entries: dict[int, Entry] = {}
        self._cached_bytes = 0
        self._read_results: dict[int, list[Entry] | None] = {}
        self._pending_write_index: int | None = None
        self._is_checkpoint_pending = False
        self._is_repair_pending = self._is_retry_pending = False
        self._scrub_index = 1
        self.corruption: CorruptLogError | None = None
        self.checkpoint_index = state.checkpoint_index
        self.skipped_range = self._checkpoint_range = range(*state.committed.skipped_range)
        self.last_index = self.commit_index = self.stable_index = state.committed.index
        for entry in state.uncommitted_entries:
            self.append_entry(entry)
            self.blobs.missing.update((blob, None) for blob in entry.added_blobs if blob not in self.blobs)
        if state.corruption is not None:
            self._record_corruption(state.corruption)
        self.written_index = self.durable_index = self.last_index

    @property
    def replicas(self) -> ReplicaSet:
        """The last set, committed or not."""
        return self._replica_sets[-1][1]

    @property
    def replicas_index(self) -> int:
        return self._replica_sets[-1][0]

    @property
    def is_complete(self) -> bool:
        """Whether the disk has every stable entry and every referenced blob."""
        return not (self.blobs.missing or self.skipped_range)

    @property
    def is_replica_set_settled(self) -> bool:
        return self.replicas.phase == "stable" and self.replicas_index <= self.stable_index

    def get_replicas(self, index: int) -> ReplicaSet:
        """Return the set in effect at `index`, which is at least the stable index."""
        last_start, last_replicas = self._replica_sets[-1]
        if last_start <= index:  # Every event asks for this one.
            return last_replicas
        return next(replicas for start, replicas in reversed(self._replica_sets) if start <= index)

    def get_position(self, index: int) -> LogPosition:
        assert 0 <= index <= self.last_index
        first_index, term = self._term_starts[-1]
        if index < first_index:
            term = self._term_starts[bisect_right(self._term_starts, (index + 1, 0)) - 1][1]
        return term, index, self._term_nonces.get(term, 0)

    def get_last_position(self) -> LogPosition:
        return self.get_position(self.last_index)

    def has_position(self, position: LogPosition) -> bool:
        return position[1] <= self.last_index and self.get_position(position[1]) == position

    def list_terms(self, first_index: int, last_index: int) -> list[TermId]:
        """Return the terms of the entries from `first_index` through `last_index`."""
        if first_index > self.last_index:
            return []
        first_term = self.get_position(first_index)[0]
        terms = (term for index, term in self._term_starts if term >= first_term and index <= last_index)
        return [(term, self._term_nonces.get(term, 0)) for term in terms]

    def append_entry(self, entry: Entry) -> None:
        assert entry.index == self.last_index + 1 and entry.term >= self._term_starts[-1][1]
        if entry.term != self._term_starts[-1][1]:
            self._term_starts.append((entry.index, entry.term))
            self._term_nonces[entry.term] = entry.term_nonce
        if entry.replicas and entry.replicas.version > self.replicas.version:  # The bundle may be ahead.
            self._replica_sets.append((entry.index, entry.replicas))
        self._entries[entry.index] = entry
        self._cached_bytes += len(entry.payload)
        self.last_index = entry.index
        self.blobs.add_entry(entry)

    def conflicts_with_commit(self, previous_position: LogPosition, entries: list[Entry]) -> bool:
        positions = [previous_position, *map(get_entry_position, entries)]
        return any(
            position[1] <= self.commit_index and not self.has_position(position) for position in positions
        )

    def merge_entries(self, previous_index: int, entries: list[Entry], commit_index: int) -> int:
        """Adopt another log's entries after the matching `previous_index`. Return the last matching index."""
        match_index = previous_index
        for entry in entries:
            if not self.has_position(get_entry_position(entry)):
                if entry.index > commit_index and not all(blob in self.blobs for blob in entry.added_blobs):
                    break
                self.truncate_after(match_index)
                self.append_entry(entry)
            match_index = entry.index
        self.commit_through(min(commit_index, match_index))
        return match_index

    def merge_summary(self, match_index: int, summary: LogSummary) -> int:
        """Continue after the `summary` of another log, which this one matches through `match_index`.

        Return the last matching index. Nothing is skipped while earlier writes are pending.
        """
        index, term = summary.index, summary.term_starts[-1][1]
        if self.has_position((term, index, summary.term_nonces[term])):
            return index
        self.truncate_after(match_index)
        self.commit_through(match_index)
        is_writing = self._pending_write_index is not None or self._is_checkpoint_pending
        if is_writing or self.stable_index < match_index:
            return match_index

        def store_summary() -> None:
            self._writer.skip_records(match_index + 1, index + 1)
            store_metadata(self._file_system, checkpoint)

        def finish_skip(_: None) -> None:
            self._pending_write_index, self._is_checkpoint_pending = None, False
            self.written_index = self.durable_index = self.stable_index = self.checkpoint_index = index
            self.blobs.replace_references(summary.reference_counts, index)

        logger.warning("skipping log entries %d to %d, which are fetched later", match_index + 1, index)
        first_index = self.skipped_range.start if self.skipped_range else match_index + 1
        self.skipped_range = range(first_index, index + 1)
        checkpoint = replace(summary, skipped_range=(first_index, index + 1))
        self._term_starts, self._term_nonces = list(summary.term_starts), dict(summary.term_nonces)
        if summary.replicas and summary.replicas.version > self.replicas.version:
            self._replica_sets.append((index, summary.replicas))
        self._entries, self._cached_bytes = {}, 0
        self.last_index = self.commit_index = self._pending_write_index = index
        self._is_checkpoint_pending = True
        self._disk.submit("log", store_summary, finish_skip)
        return index

    def write_skipped_entries(self, entries: list[Entry], on_done: Callable[[bool], None]) -> None:
        """Write some of the first `entries` of `skipped_range`. `on_done` gets False after a failure."""
        first_index, last_index = entries[0].index, entries[-1].index

        def write_records() -> int:
            next_index = self._writer.repair(entries, last_index)
            if next_index == first_index:  # The record was written before a restart or a further skip.
                return find_invalid_record(self._file_system, first_index, last_index)
            return next_index

        def finish_write(next_index: int) -> None:
            self.skipped_range = range(next_index, self.skipped_range.stop)
            on_done(next_index > first_index)

        def fail_write(error: StorageError) -> None:
            logger.error("%s", error)
            if isinstance(error, CorruptLogError):
                self._record_corruption(error)
            on_done(False)

        self._disk.submit("log", write_records, finish_write, fail_write)

    def truncate_after(self, index: int) -> None:
        if index == self.last_index:
            return
        assert index >= self.commit_index, (
            f"entry {index + 1} is committed, but another log conflicts with it"
        )
        while self.last_index > index:
            entry = self._entries.pop(self.last_index)
            self._cached_bytes -= len(entry.payload)
            self.blobs.remove_entry(entry)
            self.last_index -= 1
        while self._term_starts[-1][0] > index:
            self._term_starts.pop()
        while self.replicas_index > index:
            self._replica_sets.pop()
        self.written_index = min(self.written_index, index)
        self.durable_index = min(self.durable_index, index)
        if self._pending_write_index is not None:
            self._pending_write_index = min(self._pending_write_index, index)

    def find_incomplete_entry(self) -> Entry | None:
        """Return the first uncommitted entry that has lost a blob to corruption or to a torn write."""
        for index in range(self.commit_index + 1, self.last_index + 1) if self.blobs.missing else ():
            if any(digest not in self.blobs for digest in self._entries[index].added_blobs):
                return self._entries[index]
        return None

    def find_complete_index(self, last_index: int) -> int:
        """Return `last_index`, or the index before an uncommitted entry whose blob is not on the disk."""
        for index in range(self.commit_index + 1, last_index + 1) if self.blobs.missing else ():
            if not self.blobs.missing.keys().isdisjoint(self._entries[index].added_blobs):
                return index - 1
        return last_index

    def list_pending_releases(self) -> set[bytes]:
        """Return the blobs that the next batch of committed entries releases once it is stable."""
        last_index = min(self.commit_index, self.stable_index + self.limits.batch_entries)
        entries = filter(None, map(self._entries.get, range(self.stable_index + 1, last_index + 1)))
        return {digest for entry in entries for digest in entry.released_blobs}

    def commit_through(self, index: int) -> None:
        assert index <= self.last_index
        self.commit_index = max(self.commit_index, index)

    def poll_batch(self, first_index: int, last_index: int) -> list[Entry] | None:
        """Return a bounded batch from `first_index` on, or None while it is being read or repaired."""
        if first_index in self._entries:
            return self._take_batch(self._entries[index] for index in range(first_index, last_index + 1))
        if first_index in self.skipped_range:
            return None
        if first_index in self._read_results:
            if (entries := self._read_results[first_index]) is None:
                return None
            del self._read_results[first_index]
            return entries[: last_index - first_index + 1]
        if self.corruption is None or self.corruption.index > first_index:
            self._start_read(first_index, min(last_index, self.stable_index))
        return None

    def repair_records(self, entries: list[Entry]) -> None:
        """Overwrite the corrupt record, if it is among another replica's `entries`.

        Entries with the same position are equal, whether or not that replica knows of their commit.
        """
        if self.corruption is not None and not self._is_repair_pending:
            first_index = self.corruption.index
            entries = [
                entry
                for entry in entries
                if first_index <= entry.index <= self.stable_index
                and self.has_position(get_entry_position(entry))
            ]
            if entries and entries[0].index == first_index:
                logger.warning("repairing log record %d with another replica's copy", first_index)
                self._is_repair_pending = True
                job = partial(self._writer.repair, entries, self.stable_index)
                self._disk.submit("log", job, self._finish_repair, self._fail_repair)

    def flush_entries(self) -> None:
        """Start the next group commit, and update the durable and stable indices."""
        entries = self._entries
        if self._pending_write_index is None and self.written_index < self.last_index:
            batch = self._take_batch(entries[i] for i in range(self.written_index + 1, self.last_index + 1))
            self._pending_write_index = batch[-1].index
            self.blobs.write_packs()
            self._disk.submit(
                "log", partial(self._writer.append, batch, self.commit_index), self._finish_write
            )
        while self.durable_index < self.written_index and self._are_blobs_written(
            entries[self.durable_index + 1]
        ):
            self.durable_index += 1
        while self.stable_index < self.commit_index and self.stable_index < self.durable_index:
            self.stable_index += 1
            self.blobs.commit_entry(entries[self.stable_index])
        while len(entries) > self.limits.cache_entries or self._cached_bytes > self.limits.cache_bytes:
            oldest_index = self.last_index - len(entries) + 1
            if oldest_index > self.stable_index:
                break
            self._cached_bytes -= len(entries.pop(oldest_index).payload)

    def write_checkpoint(self) -> None:
        index, skipped_range = self.stable_index, self.skipped_range
        is_current = index == self.checkpoint_index and skipped_range == self._checkpoint_range
        if self._is_checkpoint_pending or is_current:
            return

        def finish_checkpoint(_: None) -> None:
            self._is_checkpoint_pending = False
            self.checkpoint_index, self._checkpoint_range = index, skipped_range

        checkpoint = self.build_summary()
        if skipped_range:
            checkpoint.skipped_range = skipped_range.start, skipped_range.stop
        self._is_checkpoint_pending = True
        self._disk.submit(
            "checkpoint", partial(store_metadata, self._file_system, checkpoint), finish_checkpoint
        )

    def build_summary(self) -> LogSummary:
        """Cover the stable entries."""
        term_starts = [start for start in self._term_starts if start[0] <= self.stable_index]
        summary = LogSummary(self.stable_index, term_starts, dict(self.blobs.reference_counts))
        summary.term_nonces = {term: self._term_nonces.get(term, 0) for _, term in term_starts}
        if (replicas := self.get_replicas(self.stable_index)).version:
            summary.replicas = replicas
        return summary

    def scrub_batch(self) -> None:
        """Verify the next batch of records on disk, cyclically, to repair corruption while copies exist."""

        def finish_read(entries: list[Entry]) -> None:
            self._scrub_index = entries[-1].index % last_index + 1

        last_index = self.stable_index
        self.verify_batch(self._scrub_index, finish_read)

    def verify_batch(self, first_index: int, on_valid: Callback = lambda _: None) -> None:
        """Read a batch from disk, and record the corruption if its first record is unreadable."""
        is_written = 1 <= first_index <= self.stable_index and first_index not in self.skipped_range
        if self.corruption is None and is_written:
            job = partial(self._read_batch, first_index, self.stable_index)
            self._disk.submit("read", job, on_valid, self._record_corruption)

    def retry_failed_read(self) -> None:
        """The local record may be readable again, and no peer may have another copy."""
        corruption = self.corruption

        def finish_read(outcome: list[Entry] | StorageError) -> None:
            self._is_retry_pending = False
            if self.corruption is not corruption:
                return
            if isinstance(outcome, StorageError):
                self._record_corruption(outcome)
            else:
                logger.warning("log record %d is readable again", outcome[0].index)
                self.corruption = None

        if corruption is not None and not self._is_retry_pending:
            self._is_retry_pending = True
            job = partial(self._read_batch, corruption.index, corruption.index)
            self._disk.submit("read", job, finish_read, finish_read)

    def _are_blobs_written(self, entry: Entry) -> bool:
        return self.blobs.pending_writes.keys().isdisjoint(entry.added_blobs)

    def _finish_write(self, _: None) -> None:
        assert self._pending_write_index is not None
        self.written_index, self._pending_write_index = self._pending_write_index, None

    def _finish_repair(self, next_index: int) -> None:
        self._is_repair_pending, self.corruption = False, None
        self._scrub_index = next_index if next_index <= self.stable_index else 1
        self.scrub_batch()  # Corruption is often contiguous.

    def _fail_repair(self, error: StorageError) -> None:
        self._is_repair_pending = False
        if isinstance(error, CorruptLogError):
            self._record_corruption(error)
        else:
            logger.debug("%s", error)

    def _take_batch(self, entries: Iterable[Entry]) -> list[Entry]:
        batch = []
        byte_count = 0
        for entry in entries:
            batch.append(entry)
            byte_count += len(entry.payload)
            if len(batch) >= self.limits.batch_entries or byte_count >= self.limits.batch_bytes:
                break
        return batch

    def _read_batch(self, first_index: int, last_index: int) -> list[Entry]:
        """A disk job: it must not use mutable state."""
        try:
            return self._take_batch(
                entry for entry, _ in scan_log(self._file_system, first_index, last_index)
            )
        except CorruptLogError as error:
            if error.index <= first_index:
                raise
            # Another replica may need the valid entries before the corrupt one for its own repair.
            return self._read_batch(first_index, error.index - 1)
        except OSError as error:  # A retry in the disk queue would stop this replica's acknowledgements.
            raise CorruptLogError(
                first_index, error.filename or LOG_DIRECTORY, str(error.strerror)
            ) from error

    def _start_read(self, first_index: int, last_index: int) -> None:
        def finish_read(entries: list[Entry]) -> None:
            del self._read_results[first_index]
            unclaimed_indices = [index for index, result in self._read_results.items() if result]
            if len(unclaimed_indices) >= MAX_READ_RESULTS:
                del self._read_results[unclaimed_indices[0]]
            self._read_results[first_index] = entries

        def fail_read(error: StorageError) -> None:
            del self._read_results[first_index]
            self._record_corruption(error)

        self._read_results[first_index] = None
        self._disk.submit("read", partial(self._read_batch, first_index, last_index), finish_read, fail_read)

    def _record_corruption(self, error: StorageError) -> None:
        if not isinstance(error, CorruptLogError):
            raise error
        if error.index in self.skipped_range:
            return
        if str(error) != str(self.corruption):
            logger.error("%s; it will be fetched from the other replicas", error)
        self.corruption = error


def get_entry_position(entry: Entry) -> LogPosition:
    return entry.term, entry.index, entry.term_nonce
