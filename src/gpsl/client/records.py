"""A client's own record of the samples that it loaded: the evidence for an audit.

A records directory has one subdirectory for each run, named by the run id in hexadecimal:
- `chain`: the commits that the client saw (`gpsl.ledger.chain`).
- `samples-NNNNNN`: one file for each start of the client, with a `RecordsHeader` and then `SampleRecord`s,
  framed by `gpsl.storage.records`.

A record is on disk before its reply is sent. It counts only if the chain's link `window + 1` has the same
attempt, and it may occur more than once. Records hold indices, never sample ids.
"""

import itertools
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from gpsl.errors import GpslError
from gpsl.ledger.layout import RowType
from gpsl.storage.files import LocalFileSystem
from gpsl.storage.records import encode_record, iterate_records

RECORDS_FORMAT_VERSION = 1
MAX_RECORDED_LABEL_BYTES = 1024
MAX_HEADER_BYTES = 4096
CHAIN_FILE_NAME = "chain"
RECORDS_DIRECTORY_NAME = "records"


class RecordsHeader(msgspec.Struct, frozen=True):
    format_version: int
    client_name: str
    batch_size: int


class SampleRecord(msgspec.Struct, array_like=True, gc=False):
    attempt: int
    window: int
    completed_steps: int
    weights_version: int
    weights_digest: bytes
    """The SHA-256 of the weights as the client received them."""
    link_count: int
    """The length of the client's chain when the weights arrived."""
    segments: list[tuple[int, bytes, int]]
    """Epoch, sample-list digest and row count. A boundary step may have two segments."""
    offsets: bytes
    """The uint32 offset of each row in the window. Its step is completed_steps + offset // B + 1."""
    indices: bytes
    """The uint32 index of each row in its segment's sample list."""
    label_type: RowType
    labels: bytes
    """Empty if one label exceeds `MAX_RECORDED_LABEL_BYTES`."""


class RecordWriter:
    def __init__(
        self, run_directory: Path, client_name: str, batch_size: int, is_synced: bool = True
    ) -> None:
        self._is_synced = is_synced
        self._run_directory = run_directory
        self._header = RecordsHeader(RECORDS_FORMAT_VERSION, client_name, batch_size)
        self._file: BinaryIO | None = None

    def append_record(self, record: SampleRecord) -> None:
        """Write `record`. After a failed write, the next record starts a new file behind the torn one."""
        data = encode_record(msgspec.msgpack.encode(record))
        file, self._file = self._file, None
        is_new_file = file is None
        if file is None:
            paths = (self._run_directory / f"samples-{number:06d}" for number in itertools.count())
            file = next(path for path in paths if not path.exists()).open("xb")
            data = encode_record(msgspec.msgpack.encode(self._header)) + data
        file.write(data)
        file.flush()
        if self._is_synced:
            os.fdatasync(file.fileno())
            for name in ("", "..") if is_new_file else ():
                LocalFileSystem(self._run_directory).sync(name)
        self._file = file


def read_sample_records(run_directory: Path) -> Iterator[tuple[RecordsHeader, list[SampleRecord]]]:
    """Yield the header and the records of each file, oldest file first."""
    decoder = msgspec.msgpack.Decoder(SampleRecord)
    for path in sorted(run_directory.glob("samples-*")):
        payloads = iterate_records(path.read_bytes())
        if header := _decode_header(path, payloads):
            yield header, list(map(decoder.decode, payloads))


def read_client_names(records_directory: Path) -> set[str]:
    """Return the clients that have written records to `records_directory`, in any run."""
    names = set()
    for path in records_directory.glob("*/samples-*"):
        with path.open("rb") as file:
            if header := _decode_header(path, iterate_records(file.read(MAX_HEADER_BYTES))):
                names.add(header.client_name)
    return names


def _decode_header(path: Path, payloads: Iterator[memoryview]) -> RecordsHeader | None:
    if (payload := next(payloads, None)) is None:
        return None
    header = msgspec.msgpack.decode(payload, type=RecordsHeader)
    if header.format_version != RECORDS_FORMAT_VERSION:
        raise GpslError(f"{path} has format {header.format_version}; upgrade gpsl to read it")
    return header
