"""Reads and verifies a replica's directory at start, in time independent of the log's length."""

import logging
from collections import deque
from dataclasses import dataclass

from gpsl.consensus.interface import Entry
from gpsl.consensus.log_segments import (
    CorruptLogError,
    LogWriter,
    find_segment,
    list_segments,
    locate_corruption,
    scan_intact_records,
    scan_log,
)
from gpsl.consensus.metadata import LogSummary, Vote, load_metadata
from gpsl.consensus.replica_set import ReplicaSet, select_latest_set
from gpsl.storage.blobs import BLOB_DIRECTORY, BlobError, find_blob, get_blob_path, list_blobs
from gpsl.storage.files import FileSystem, StorageError
from gpsl.storage.packs import get_pack_path, list_packs
from gpsl.storage.staged_blob import delete_staged_blobs

logger = logging.getLogger(__name__)

_BACKUP_ADVICE = "no other replica exists, so restore the directory from a backup"


@dataclass
class StoredState:
    vote: Vote
    checkpoint_index: int
    committed: LogSummary
    """The stored checkpoint, advanced to the highest commit index in the log's records."""
    committed_replicas: ReplicaSet
    """The bundle's set, unless `committed` has a later one."""
    uncommitted_entries: list[Entry]
    blob_sizes: dict[bytes, int]
    """The referenced blobs that passed verification."""
    blob_locations: dict[bytes, int]
    """The pack number of each of those blobs that has no valid file of its own."""
    blob_files: list[bytes]
    pack_numbers: list[int]
    log_writer: LogWriter
    corruption: CorruptLogError | None
    """The first invalid record in the checkpoint's segment, if the checkpoint covers it."""


@dataclass
class LogGap:
    """Invalid records after the checkpoint, with intact ones behind them: corruption, or a torn write."""

    error: CorruptLogError
    """Its index is below `first_index` if the invalid records begin before the checkpoint."""
    first_index: int
    last_index: int
    later_terms: list[int]
    """The terms of the intact records behind the gap, in order."""
    commit_index: int
    """The highest one in those records."""
    committed_replicas: ReplicaSet
    replicas: ReplicaSet
    """The last set in any intact record."""


def apply_references(reference_counts: dict[bytes, int], entry: Entry) -> None:
    for digest in entry.added_blobs:
        reference_counts[digest] = reference_counts.get(digest, 0) + 1
    for digest in entry.released_blobs:
        if (count := reference_counts.pop(digest, 0)) > 1:
            reference_counts[digest] = count - 1
        elif count == 0:
            logger.error("entry %d releases blob %s, which has no reference", entry.index, digest.hex())


def load_stored_state(
    file_system: FileSystem, replica_id: int, bundle_replicas: ReplicaSet
) -> StoredState | LogGap:
    """Return the valid part of the directory's content, made durable, or a gap for the peers to fill.

    Without peers nothing can restore lost committed data, so such a loss raises `StorageError`.
    """
    file_system.sync("")
    committed = load_metadata(file_system, LogSummary)
    checkpoint_index = committed.index
    corruption = _verify_checkpoint_segment(file_system, checkpoint_index)
    entries = _replay_log(file_system, committed)
    committed_replicas = select_latest_set(bundle_replicas, committed.replicas)
    next_index = committed.index + len(entries) + 1
    replicas = select_latest_set(committed_replicas, *(entry.replicas for entry in entries))
    gap = _find_gap(file_system, next_index, committed_replicas, replicas)
    has_peers = (gap.replicas if gap else replicas).addresses.keys() != {replica_id}
    if corruption is not None and not has_peers:
        raise StorageError(f"{corruption}; {_BACKUP_ADVICE}")
    if gap is not None:
        if has_peers:
            return gap
        if gap.commit_index >= next_index:
            raise StorageError(f"{gap.error}; {_BACKUP_ADVICE}")
    log_writer = LogWriter(file_system)
    if path := log_writer.truncate(next_index):
        logger.warning(
            "log record %d in %s is torn or corrupt; discarded the log from there on", next_index, path
        )

    sizes: dict[bytes, int] = {}
    locations: dict[bytes, int] = {}
    for digest in committed.reference_counts:
        if (error := _verify_blob(file_system, digest, sizes, locations)) is not None:
            if not has_peers:
                raise BlobError(f"{error}; {_BACKUP_ADVICE}")
            logger.error("%s; it will be fetched from the other replicas", error)
    for position, entry in enumerate(entries):
        errors = [
            error
            for blob in entry.added_blobs
            if (error := _verify_blob(file_system, blob, sizes, locations))
        ]
        if errors and has_peers:
            logger.warning("%s; it will be requested from the other replicas", errors[0])
        elif errors:
            logger.warning("discarding the log from index %d on: %s", entry.index, errors[0])
            log_writer.truncate(entry.index)
            del entries[position:]
            break
    delete_staged_blobs(file_system)
    file_system.sync(BLOB_DIRECTORY)

    vote = load_metadata(file_system, Vote)
    blob_files, pack_numbers = list_blobs(file_system), list_packs(file_system)
    return StoredState(
        vote,
        checkpoint_index,
        committed,
        committed_replicas,
        entries,
        sizes,
        locations,
        blob_files,
        pack_numbers,
        log_writer,
        corruption,
    )


def _verify_checkpoint_segment(file_system: FileSystem, checkpoint_index: int) -> CorruptLogError | None:
    segment = find_segment(list_segments(file_system), checkpoint_index)
    try:
        deque(scan_log(file_system, segment, checkpoint_index), maxlen=0)
    except CorruptLogError as error:
        return error
    return None


def _find_gap(
    file_system: FileSystem, first_index: int, committed_replicas: ReplicaSet, replicas: ReplicaSet
) -> LogGap | None:
    gap = None
    for entry, commit_index in scan_intact_records(file_system, first_index):
        if gap is None:
            error = locate_corruption(file_system, first_index)
            gap = LogGap(
                error, first_index, entry.index - 1, [entry.term], commit_index, committed_replicas, replicas
            )
        gap.replicas = select_latest_set(gap.replicas, entry.replicas)
        gap.commit_index = max(gap.commit_index, commit_index)
        if entry.term != gap.later_terms[-1]:
            gap.later_terms.append(entry.term)
    return gap


def _replay_log(file_system: FileSystem, committed: LogSummary) -> list[Entry]:
    """Advance `committed` over the entries known to be committed, and return the others."""
    entries: deque[Entry] = deque()
    for scanned_entry, commit_index in scan_log(file_system, committed.index + 1, None):
        entries.append(scanned_entry)
        while committed.index < commit_index:
            entry = entries.popleft()
            committed.index, committed.replicas = entry.index, entry.replicas or committed.replicas
            apply_references(committed.reference_counts, entry)
            if entry.term != committed.term_starts[-1][1]:
                committed.term_starts.append((entry.index, entry.term))
    return list(entries)


def _verify_blob(
    file_system: FileSystem, digest: bytes, sizes: dict[bytes, int], locations: dict[bytes, int]
) -> BlobError | None:
    if digest not in sizes:
        try:
            pack_number, content = find_blob(file_system, digest)
        except BlobError as error:
            return error
        sizes[digest] = len(content)
        if pack_number is not None:
            locations[digest] = pack_number
        # A killed process can leave content that is only in the page cache.
        file_system.sync(get_blob_path(digest) if pack_number is None else get_pack_path(pack_number))
    return None
