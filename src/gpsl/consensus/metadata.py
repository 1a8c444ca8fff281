"""The vote and the checkpoint. Each file is one record: a uint8 format version, then MessagePack."""

import logging
from typing import ClassVar, TypeVar

import msgspec

from gpsl.consensus.replica_set import ReplicaSet
from gpsl.storage.files import FileSystem, StorageError, replace_file
from gpsl.storage.records import encode_record, iterate_records

METADATA_VERSION = 3
"""Each version stops older readers: 2 those without packs, and 3 those that ignore the log's replica sets."""

logger = logging.getLogger(__name__)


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


Metadata = TypeVar("Metadata", Vote, LogSummary)


def store_metadata(file_system: FileSystem, value: Vote | LogSummary) -> None:
    payload = bytes([METADATA_VERSION]) + msgspec.msgpack.encode(value)
    replace_file(file_system, value.file_name, encode_record(payload))


def load_metadata(file_system: FileSystem, metadata_type: type[Metadata]) -> Metadata:
    """Return the stored value, or the initial one if the file is missing or corrupt. Upgrade an old file."""
    name = metadata_type.file_name
    try:
        payload = next(iterate_records(file_system.read(name)), None)
    except FileNotFoundError:
        return metadata_type()
    if not payload:
        logger.error("file %r is corrupt; it will be rebuilt", name)
        return metadata_type()
    if not 1 <= payload[0] <= METADATA_VERSION:
        raise StorageError(f"file {name!r} has format version {payload[0]}, expected 1 to {METADATA_VERSION}")
    value = msgspec.msgpack.decode(payload[1:], type=metadata_type)
    if payload[0] < METADATA_VERSION:
        store_metadata(file_system, value)
    return value
