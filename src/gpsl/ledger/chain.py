"""A run's hash chain of commits, as replicas and clients store it.

Link 0 describes the initial weights and link v the commit of window v - 1, so link v carries the digest of
version v of the client-side weights. Format 1 is `MAGIC` followed by fixed-size links.
"""

import hashlib
import os
import re
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, Protocol

from gpsl.errors import GpslError
from gpsl.storage.files import LocalFileSystem

MAGIC = b"gpsl-chain-1\n"
_BODY = struct.Struct("<QQ32s32s")
_LINK = struct.Struct(_BODY.format + "32s")
LINK_BYTES = _LINK.size


class ChainError(GpslError):
    """Links do not extend a chain."""


class Link(NamedTuple):
    completed_steps: int
    attempt: int
    weights_digest: bytes
    entry_digest: bytes
    """SHA-256 of the ledger entry's payload."""
    chain_hash: bytes
    """SHA-256 of the previous chain hash (the run id for link 0) and the fields above."""


class ChainStore(Protocol):
    """A byte array of links."""

    def read_links(self, first_index: int, link_count: int) -> bytes:
        """Return up to `link_count` links."""

    def write_links(self, first_index: int, links: bytes) -> None: ...

    def get_link_count(self) -> int: ...


def encode_link(
    previous_hash: bytes, completed_steps: int, attempt: int, weights_digest: bytes, entry_digest: bytes
) -> bytes:
    body = _BODY.pack(completed_steps, attempt, weights_digest, entry_digest)
    return body + hashlib.sha256(previous_hash + body).digest()


def decode_links(links: bytes) -> Iterator[Link]:
    return map(Link._make, _LINK.iter_unpack(links))


def read_link(store: ChainStore, index: int) -> Link:
    return Link._make(_LINK.unpack(store.read_links(index, 1)))


def count_valid_links(previous_hash: bytes, links: bytes) -> int:
    """Return the number of leading links that extend `previous_hash`."""
    link_count = len(links) // LINK_BYTES
    for index in range(link_count):
        start = index * LINK_BYTES
        previous_hash = hashlib.sha256(previous_hash + links[start : start + _BODY.size]).digest()
        if previous_hash != links[start + _BODY.size : start + LINK_BYTES]:
            return index
    return link_count


class ChainFile:
    """A `ChainStore` in one file.

    With `is_synced`, a write is durable on return. A client's chain needs that, since it is the evidence for
    its records. A replica rebuilds a lost suffix from the ledger.
    """

    def __init__(self, path: Path, is_writable: bool = False, is_synced: bool = False) -> None:
        self._descriptor = -1
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT if is_writable else os.O_RDONLY, 0o600)
        self._is_synced = is_synced
        header = os.pread(self._descriptor, len(MAGIC), 0)
        if header != MAGIC:
            if not is_writable or re.fullmatch(rb"gpsl-chain-[0-9]\n", header):
                raise ChainError("a chain file is not of format 1; upgrade gpsl to read it")
            os.pwrite(self._descriptor, MAGIC, 0)  # New or damaged. The links carry their own hashes.
        if is_synced:
            for name in (path.name, "", ".."):
                LocalFileSystem(path.parent).sync(name)

    def __del__(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)

    def read_links(self, first_index: int, link_count: int) -> bytes:
        links = os.pread(self._descriptor, link_count * LINK_BYTES, len(MAGIC) + first_index * LINK_BYTES)
        return links[: len(links) - len(links) % LINK_BYTES]

    def write_links(self, first_index: int, links: bytes) -> None:
        offset = len(MAGIC) + first_index * LINK_BYTES
        while links:
            written_bytes = os.pwrite(self._descriptor, links, offset)
            links, offset = links[written_bytes:], offset + written_bytes
        if self._is_synced:
            os.fdatasync(self._descriptor)

    def get_link_count(self) -> int:
        return (os.fstat(self._descriptor).st_size - len(MAGIC)) // LINK_BYTES

    def truncate_invalid_suffix(self, run_id: bytes) -> None:
        """Remove the links that a crash or a disk fault has damaged, and all after them."""
        valid_count = count_valid_links(run_id, self.read_links(0, self.get_link_count()))
        os.ftruncate(self._descriptor, len(MAGIC) + valid_count * LINK_BYTES)
