"""A replica's metadata files. Each is one record: a uint8 format version, then MessagePack."""

import logging
from typing import ClassVar, TypeVar

import msgspec

from gpsl.consensus.replica_set import ReplicaSet
from gpsl.storage.files import FileSystem, StorageError, read_if_present, replace_file
from gpsl.storage.records import encode_record, iterate_records

METADATA_VERSION = 5
"""The metadata files' format version. Each version stops older readers: 2 those without packs, 3 those that
ignore the log's replica sets, 4 those that ignore term nonces, and 5 those without skipped entries."""

Incarnation = tuple[int, int]
"""A number that increases with each recovery of a replica, and that recovery's nonce."""

logger = logging.getLogger(__name__)


class UnreadableMetadataError(StorageError):
    """A read has failed, so the file may still be intact."""

    def __init__(self, file_name: str, error: OSError) -> None:
        super().__init__(f"file {file_name!r} is unreadable ({error.strerror})")
        self.file_name = file_name


class Vote(msgspec.Struct, frozen=True):
    """Raft's `currentTerm` and `votedFor`."""

    file_name: ClassVar[str] = "vote"
    term: int = 0
    candidate_id: int | None = None


class LogSummary(msgspec.Struct):
    """A summary of the committed entries through `index`, so that a restart need not read them."""

    file_name: ClassVar[str] = "checkpoint"
    index: int = 0
    term_starts: list[tuple[int, int]] = msgspec.field(default_factory=lambda: [(0, 0)])
    """The first index of each term in the log, with that term."""
    reference_counts: dict[bytes, int] = {}
    replicas: ReplicaSet | None = None
    """The last set in those entries."""
    term_nonces: dict[int, int] = {}
    """By term. An absent one is 0."""
    skipped_range: tuple[int, int] = (0, 0)
    """The start and the stop of the indices whose records may be absent. See `recovery.backfill`."""


class IncarnationVector(msgspec.Struct, frozen=True):
    """The latest known incarnation of each replica, by id. See `recovery.fence`."""

    file_name: ClassVar[str] = "incarnations"
    incarnations: dict[int, Incarnation] = {}


class CommitMarker(msgspec.Struct, frozen=True):
    """The last entry that `replica_id` has committed alone. See `commit_recorder`."""

    file_name: ClassVar[str] = "commit"
    replica_id: int | None = None
    index: int = 0


Metadata = TypeVar("Metadata", Vote, LogSummary, IncarnationVector, CommitMarker)


def store_metadata(file_system: FileSystem, value: Metadata) -> None:
    replace_file(file_system, value.file_name, _encode_metadata(value))


def overwrite_metadata(file_system: FileSystem, value: Metadata) -> None:
    """Like `store_metadata` with one sync, for a file that is durable already and fits into one sector."""
    try:
        file_system.write_durably(value.file_name, 0, [_encode_metadata(value)])
    except OSError:  # A bad sector would fail every retry.
        store_metadata(file_system, value)


def _encode_metadata(value: Metadata) -> bytes:
    return encode_record(bytes([METADATA_VERSION]) + msgspec.msgpack.encode(value))


def read_metadata(file_system: FileSystem, metadata_type: type[Metadata]) -> tuple[Metadata, int]:
    """Return the stored value, or the initial one if the file is missing or corrupt, and its version."""
    name = metadata_type.file_name
    try:
        content = read_if_present(file_system, name)
    except OSError as error:
        raise UnreadableMetadataError(name, error) from error
    if not (payload := next(iterate_records(content or b""), None)):
        if content is not None:
            logger.error("file %r is corrupt; it will be rebuilt", name)
        return metadata_type(), METADATA_VERSION
    if not 1 <= payload[0] <= METADATA_VERSION:
        raise StorageError(f"file {name!r} has format version {payload[0]}, expected 1 to {METADATA_VERSION}")
    return msgspec.msgpack.decode(payload[1:], type=metadata_type), payload[0]


def load_metadata(file_system: FileSystem, metadata_type: type[Metadata]) -> Metadata:
    """Like `read_metadata`, but upgrade an old file."""
    value, version = read_metadata(file_system, metadata_type)
    if version < METADATA_VERSION:
        store_metadata(file_system, value)
    return value
