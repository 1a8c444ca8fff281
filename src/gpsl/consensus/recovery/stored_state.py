"""Reads and verifies a replica's directory at start.

With other voters, which can repair old records later, the time is independent of the log's length, and older
large blobs are not read. The running replica verifies them in the background, and so does every reader.
"""

import contextlib
import errno
import logging
import zlib
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import chain

from gpsl.consensus.environment import Limits
from gpsl.consensus.interface import Entry, TermId
from gpsl.consensus.log_segments import (
    MAX_INDEX,
    CorruptLogError,
    LogWriter,
    find_segment,
    list_segments,
    locate_corruption,
    scan_intact_records,
    scan_log,
    scan_records,
)
from gpsl.consensus.messages import PayloadChecksums
from gpsl.consensus.metadata import (
    CommitMarker,
    IncarnationVector,
    LogSummary,
    Vote,
    load_metadata,
    read_metadata,
)
from gpsl.consensus.replica_set import ReplicaSet, select_latest_set
from gpsl.storage.blobs import (
    BLOB_DIRECTORY,
    BlobError,
    UnreadableBlobError,
    get_blob_path,
    list_blobs,
    verify_blob,
)
from gpsl.storage.files import FileSystem, StorageError
from gpsl.storage.packs import list_packs
from gpsl.storage.staged_blob import delete_staged_blobs

logger = logging.getLogger(__name__)

VERIFIED_LARGE_BLOB_COUNT = 2
"""The start reads this many of the newest large blobs: the last commit's state and weights."""
_DEFAULT_LIMITS = Limits()
BACKUP_ADVICE = "no other replica exists, so restore the directory from a backup"


@dataclass
class StoredState:
    vote: Vote
    incarnations: IncarnationVector
    checkpoint_index: int
    marker_index: int
    """That of this replica's `CommitMarker`."""
    committed: LogSummary
    """The stored checkpoint, advanced to the highest commit index in the log's records and the marker."""
    committed_replicas: ReplicaSet
    """The bundle's set, unless `committed` has a later one."""
    uncommitted_entries: list[Entry]
    blob_sizes: dict[bytes, int]
    """The referenced blobs that passed verification, and `unverified_blobs`."""
    unverified_blobs: list[bytes]
    """The committed blobs whose files exist but were not read, oldest first."""
    blob_locations: dict[bytes, int]
    """The pack number of each of those blobs that has no valid file of its own."""
    blob_errors: dict[bytes, BlobError]
    """The referenced blobs that failed verification."""
    blob_files: list[bytes]
    pack_numbers: list[int]
    log_writer: LogWriter
    corruption: CorruptLogError | None
    """The first invalid record in the checkpoint's segment, if the checkpoint covers it."""
    payload_checksums: PayloadChecksums | None
    """At the last committed entry with a payload, if the committed entries have no term nonce."""


@dataclass
class LogGap:
    """Invalid records after the checkpoint, with intact ones behind them: corruption, or a torn write.

    Unreadable records at the end of the log are a gap too.
    """

    error: CorruptLogError
    """The error of the first invalid record. Its index is below `first_index` if the invalid records begin
    before the checkpoint."""
    first_index: int
    last_index: int
    later_terms: list[TermId]
    """The terms of the intact records behind the gap, in order. Without any, the last term before it."""
    commit_index: int
    """The highest one in those records and the `CommitMarker`."""
    committed_replicas: ReplicaSet
    replicas: ReplicaSet
    """The last set in any intact record."""
    is_at_end: bool = True
    unreadable_term: int | None = None
    """Set if a read from `first_index` on has failed: the highest stored term."""


def apply_references(reference_counts: dict[bytes, int], entry: Entry) -> None:
    for digest in entry.added_blobs:
        reference_counts[digest] = reference_counts.get(digest, 0) + 1
    for digest in entry.released_blobs:
        if (count := reference_counts.pop(digest, 0)) > 1:
            reference_counts[digest] = count - 1
        elif count == 0:
            logger.error("entry %d releases blob %s, which has no reference", entry.index, digest.hex())


def load_stored_state(
    file_system: FileSystem, replica_id: int, bundle_replicas: ReplicaSet, limits: Limits = _DEFAULT_LIMITS
) -> StoredState | LogGap:
    """Return the valid part of the directory's content, made durable, or a gap for the peers to fill.

    Without peers nothing can restore lost committed data, so such a loss raises `StorageError`.
    """
    file_system.sync("")
    committed = load_metadata(file_system, LogSummary)
    checkpoint_index = committed.index
    marker = load_metadata(file_system, CommitMarker)
    marker_index = marker.index if marker.replica_id == replica_id else 0  # The directory may be a copy.
    records = scan_records(file_system, checkpoint_index + 1)  # One pass: a second read may differ.
    entries, first_error = _replay_log(records, committed, marker_index)
    committed_replicas = select_latest_set(bundle_replicas, committed.replicas)
    next_index = committed.index + len(entries) + 1
    replicas = select_latest_set(committed_replicas, *(entry.replicas for entry in entries))
    vote = load_metadata(file_system, Vote)
    incarnations = load_metadata(file_system, IncarnationVector)
    last_term = committed.term_starts[-1][1]
    term_id = entries[-1].term_id if entries else (last_term, committed.term_nonces.get(last_term, 0))
    gap = None
    if first_error is not None:
        # Without a later term, the unreadable end of the log has the same entries as a peer's copy of it.
        last_index = MAX_INDEX if vote.term <= term_id[0] else next_index - 1
        gap = LogGap(
            first_error, next_index, last_index, [term_id], marker_index, committed_replicas, replicas
        )
        gap = _find_gap(gap, records, vote)
    has_peers = (gap.replicas if gap else replicas).addresses.keys() != {replica_id}
    has_copies = replicas.voter_ids != (replica_id,)
    corruption = _verify_old_records(file_system, checkpoint_index, has_copies)
    if corruption is not None and not has_peers:
        if corruption.read_error:
            raise OSError(errno.EIO, str(corruption))
        raise StorageError(f"{corruption}; {BACKUP_ADVICE}")
    if gap is not None:
        if has_peers or gap.unreadable_term is not None:
            return gap
        if gap.commit_index >= next_index:
            raise StorageError(f"{gap.error}; {BACKUP_ADVICE}")
    if marker_index >= next_index:
        raise StorageError(f"{locate_corruption(file_system, next_index)}; {BACKUP_ADVICE}")
    log_writer = LogWriter(file_system)
    if path := log_writer.truncate(next_index):
        logger.warning(
            "log record %d in %s is torn or corrupt; discarded the log from there on", next_index, path
        )

    added_blobs = [digest for entry in entries for digest in entry.added_blobs]
    committed_blobs = (digest for digest in committed.reference_counts if digest not in added_blobs)
    sizes = _measure_old_large_blobs(file_system, committed_blobs, limits.stage_bytes) if has_copies else {}
    unverified_blobs = list(sizes)
    locations: dict[bytes, int] = {}
    blob_errors: dict[bytes, BlobError] = {}
    for digest in dict.fromkeys([*committed.reference_counts, *added_blobs]):
        if digest in sizes:
            continue
        try:
            pack_number, sizes[digest] = verify_blob(file_system, digest)
            if pack_number is not None:
                locations[digest] = pack_number
        except BlobError as blob_error:
            blob_errors[digest] = blob_error
    for error in filter(None, map(blob_errors.get, committed.reference_counts)):
        if not has_peers and not isinstance(error, UnreadableBlobError):
            raise BlobError(f"{error}; {BACKUP_ADVICE}")
        logger.error("%s; it will be fetched from the other replicas", error)
    for position, entry in enumerate(entries):
        errors = list(filter(None, map(blob_errors.get, entry.added_blobs)))
        if errors and (has_peers or all(isinstance(error, UnreadableBlobError) for error in errors)):
            logger.warning("%s; it will be requested from the other replicas", errors[0])
        elif errors:
            logger.warning("discarding the log from index %d on: %s", entry.index, errors[0])
            log_writer.truncate(entry.index)
            del entries[position:]
            break
    delete_staged_blobs(file_system)
    file_system.sync(BLOB_DIRECTORY)

    blob_files, pack_numbers = list_blobs(file_system), list_packs(file_system)
    return StoredState(
        vote,
        incarnations,
        checkpoint_index,
        marker_index,
        committed,
        committed_replicas,
        entries,
        sizes,
        unverified_blobs,
        locations,
        blob_errors,
        blob_files,
        pack_numbers,
        log_writer,
        corruption,
        _compute_payload_checksums(file_system, committed),
    )


def read_recoverable_entries(file_system: FileSystem) -> Iterator[Entry]:
    """Yield the entries that are committed, or that a restart of all replicas commits. Change no file.

    Raise `StorageError` if one of them is damaged, or if a later term may have replaced one.
    """
    commit_index = max(
        read_metadata(file_system, LogSummary)[0].index, read_metadata(file_system, CommitMarker)[0].index
    )
    last_entry = Entry(0, 0, b"")
    for record in scan_records(file_system, 1):
        if isinstance(record, CorruptLogError):
            raise record
        last_entry, commit_index = record[0], max(commit_index, record[1])
        yield last_entry
    if last_entry.index < commit_index:
        raise locate_corruption(file_system, last_entry.index + 1)
    if last_entry.index > commit_index and read_metadata(file_system, Vote)[0].term > last_entry.term:
        raise StorageError(f"a later leader may have replaced the log entries from {commit_index + 1} on")


def compute_log_checksum(file_system: FileSystem, last_index: int, last_term: int) -> int | None:
    """Cover the payloads through `last_index`. Return None if one is damaged, or has just been replaced."""
    checksum, term_id = 0, None
    try:
        for entry, _ in scan_log(file_system, 1, last_index):
            checksum, term_id = zlib.crc32(entry.payload, checksum), entry.term_id
    except (CorruptLogError, OSError):
        return None
    return checksum if term_id == (last_term, 0) else None


def _measure_old_large_blobs(
    file_system: FileSystem, digests: Iterable[bytes], stage_bytes: int
) -> dict[bytes, int]:
    """Return the size of each blob file of at least `stage_bytes`, except for the last ones in `digests`.

    Such a file got its name only when it was verified and durable, so no crash can have torn it.
    """
    sizes = []
    for digest in digests:
        with contextlib.suppress(OSError):
            if (size := file_system.get_size(get_blob_path(digest))) >= stage_bytes:
                sizes.append((digest, size))
    return dict(sizes[:-VERIFIED_LARGE_BLOB_COUNT])


def _compute_payload_checksums(file_system: FileSystem, committed: LogSummary) -> PayloadChecksums | None:
    if committed.index == 0 or any(committed.term_nonces.values()):
        return None
    records = scan_intact_records(file_system, find_segment(list_segments(file_system), committed.index))
    entries = [entry for entry, _ in records if entry.payload and entry.index <= committed.index]
    if not entries:
        return None
    last = entries[-1]
    log_checksum = compute_log_checksum(file_system, last.index, last.term)
    return PayloadChecksums((last.term, last.index, 0), zlib.crc32(last.payload), log_checksum)


def _verify_old_records(
    file_system: FileSystem, checkpoint_index: int, has_copies: bool
) -> CorruptLogError | None:
    first_index = find_segment(list_segments(file_system), checkpoint_index) if has_copies else 1
    try:
        deque(scan_log(file_system, first_index, checkpoint_index), maxlen=0)
    except CorruptLogError as error:
        return error
    return None


def _find_gap(
    gap: LogGap, records: Iterable[tuple[Entry, int] | CorruptLogError], vote: Vote
) -> LogGap | None:
    """Complete `gap` from the `records` behind it. Return None if it is only a torn end of the log."""
    for record in chain([gap.error], records):
        if isinstance(record, CorruptLogError):
            if record.read_error:
                gap.unreadable_term = max(vote.term, gap.later_terms[-1][0])
            continue
        entry, commit_index = record
        if gap.is_at_end:
            gap.is_at_end, gap.last_index, gap.later_terms = False, entry.index - 1, [entry.term_id]
        gap.replicas = select_latest_set(gap.replicas, entry.replicas)
        gap.commit_index = max(gap.commit_index, commit_index)
        if entry.term_id != gap.later_terms[-1]:
            gap.later_terms.append(entry.term_id)
    return None if gap.is_at_end and gap.unreadable_term is None else gap


def _replay_log(
    records: Iterator[tuple[Entry, int] | CorruptLogError], committed: LogSummary, marker_index: int
) -> tuple[list[Entry], CorruptLogError | None]:
    """Advance `committed` over the entries known to be committed. Return the rest, up to an error."""
    entries: deque[Entry] = deque()
    for record in records:
        if isinstance(record, CorruptLogError):
            return list(entries), record
        entries.append(record[0])
        while committed.index < max(record[1], min(marker_index, record[0].index)):
            entry = entries.popleft()
            committed.index, committed.replicas = entry.index, entry.replicas or committed.replicas
            apply_references(committed.reference_counts, entry)
            if entry.term != committed.term_starts[-1][1]:
                committed.term_starts.append((entry.index, entry.term))
                committed.term_nonces[entry.term] = entry.term_nonce
    return list(entries), None
