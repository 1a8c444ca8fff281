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
from gpsl.storage.records import encode_record, iterate_record_blocks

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
    decoder, entry_count = msgspec.msgpack.Decoder(Entry), 0
    try:
        with path.open("rb") as file:
            if file.read(len(MAGIC)) != MAGIC:
                raise GpslError(f"{path} is not a ledger file of format 1")
        for _, payloads in iterate_record_blocks(path, len(MAGIC), path.stat().st_size):
            for payload in payloads:
                if not payload:
                    return
                yield decoder.decode(payload)
                entry_count += 1
    except OSError as error:
        raise GpslError(f"cannot read the ledger {path}: {error.strerror}") from error
    raise GpslError(f"the ledger {path} is truncated or corrupt after {entry_count} entries")
