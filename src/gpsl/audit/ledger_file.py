"""A copy of the ledger in one file.

Format 1 is `MAGIC`, one checksummed record (`gpsl.storage.records`) for each MessagePack `Entry`, and an
empty record. The empty record distinguishes a complete copy from a truncated one. The entries lack their
last field, the term nonce.
"""

from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from gpsl.consensus.interface import Entry
from gpsl.errors import GpslError
from gpsl.storage.files import write_file_atomically
from gpsl.storage.records import encode_record, iterate_records

MAGIC = b"gpsl-ledger-1\n"


def write_ledger(path: Path, entries: Iterable[Entry]) -> None:
    content = bytearray(MAGIC)
    for entry in entries:
        content += encode_record(msgspec.msgpack.encode(msgspec.structs.astuple(entry)[:-1]))
    content += encode_record(b"")
    try:
        write_file_atomically(path, memoryview(content))
    except OSError as error:
        raise GpslError(f"cannot write the ledger {path}: {error.strerror}") from error


def read_ledger(path: Path) -> Iterator[Entry]:
    try:
        content = path.read_bytes()
    except OSError as error:
        raise GpslError(f"cannot read the ledger {path}: {error.strerror}") from error
    if not content.startswith(MAGIC):
        raise GpslError(f"{path} is not a ledger file of format 1")
    decoder = msgspec.msgpack.Decoder(Entry)
    entry_count = 0
    for payload in iterate_records(memoryview(content)[len(MAGIC) :]):
        if not payload:
            return
        yield decoder.decode(payload)
        entry_count += 1
    raise GpslError(f"the ledger {path} is truncated or corrupt after {entry_count} entries")
