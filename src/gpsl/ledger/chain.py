"""A run's hash chain of commits, as replicas and clients store it.

Link 0 describes the initial weights and link v the commit of window v - 1, so link v carries the digest of
version v of the client-side weights.

Each `LINKS_PER_BLOCK` links form a *block*. Its last chain hash is a leaf of the run's Merkle tree, with
which a client skips blocks (`gpsl.protocol.chain_messages`).

A file of format 1 is `MAGIC` followed by all links, which have a fixed size. A client that discards old links
writes format 2: `COMPACTED_MAGIC`, a checksummed record with a `ChainPrefix`, and the later links.
"""

import hashlib
import os
import re
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, Protocol

import msgspec

from gpsl.errors import GpslError
from gpsl.ledger.merkle import Frontier
from gpsl.storage.files import LocalFileSystem
from gpsl.storage.records import RECORD_HEADER, encode_record, iterate_records

MAGIC = b"gpsl-chain-1\n"
COMPACTED_MAGIC = b"gpsl-chain-2\n"
_BODY = struct.Struct("<QQ32s32s")
_LINK = struct.Struct(_BODY.format + "32s")
_BODY_AND_HASH = struct.Struct(f"{_BODY.size}s32s")
_ATTEMPT = struct.Struct("<8xQ96x")
LINK_BYTES = _LINK.size
HASH_BYTES = 32
WEIGHTS_DIGEST_SLICE = slice(16, 48)
LINKS_PER_BLOCK = 256
RETAINED_BLOCKS = 4
"""A client has the links of at least this many of the last complete blocks, and those after them."""
PAGE_LINKS = 4096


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


class ChainPrefix(msgspec.Struct, frozen=True, array_like=True):
    """Replaces the first `link_count` links, which are whole blocks."""

    link_count: int = 0
    chain_hash: bytes = b""
    """The hash of the last replaced link. Empty if there is none."""
    frontier: Frontier = Frontier()
    attempt_starts: tuple[tuple[int, int], ...] = ()
    """The index and attempt of each link whose attempt differs from the last. Empty after a proof."""


class ChainStore(Protocol):
    """An array of links. Indices and counts include those that `prefix` replaces."""

    @property
    def prefix(self) -> ChainPrefix: ...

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
    for index, (body, chain_hash) in enumerate(_BODY_AND_HASH.iter_unpack(links[: link_count * LINK_BYTES])):
        previous_hash = hashlib.sha256(previous_hash + body).digest()
        if previous_hash != chain_hash:
            return index
    return link_count


def count_blocks(link_count: int) -> int:
    """Return the number of complete blocks, which is also the block of the link at index `link_count`."""
    return link_count // LINKS_PER_BLOCK


def get_block_start(block: int) -> int:
    return block * LINKS_PER_BLOCK


def get_first_retained_index(link_count: int) -> int:
    """Return the first link that every client with `link_count` links still has."""
    return get_block_start(max(count_blocks(link_count) - RETAINED_BLOCKS, 0))


def extract_leaves(first_index: int, links: bytes) -> list[bytes]:
    """Return the leaf of each block that ends in `links`."""
    first_end = (LINKS_PER_BLOCK - first_index % LINKS_PER_BLOCK) * LINK_BYTES
    if first_end > len(links):
        return []
    ends = range(first_end, len(links) + 1, LINKS_PER_BLOCK * LINK_BYTES)
    return [links[end - HASH_BYTES : end] for end in ends]


def iterate_pages(store: ChainStore, start: int, stop: int) -> Iterator[bytes]:
    """Yield the links from `start` to before `stop`, `PAGE_LINKS` at a time."""
    for index in range(start, stop, PAGE_LINKS):
        yield store.read_links(index, min(stop - index, PAGE_LINKS))


def find_first_invalid_link(store: ChainStore, run_id: bytes) -> int:
    """Return its index, or the link count if all links are valid."""
    index, chain_hash = store.prefix.link_count, store.prefix.chain_hash or run_id
    for links in iterate_pages(store, index, store.get_link_count()):
        index += (valid_count := count_valid_links(chain_hash, links))
        if valid_count < PAGE_LINKS:
            break
        chain_hash = links[-HASH_BYTES:]
    return index


def find_attempt_starts(store: ChainStore, link_count: int) -> tuple[tuple[int, int], ...]:
    """Return `ChainPrefix.attempt_starts` for the first `link_count` links."""
    starts, pages = (
        list(store.prefix.attempt_starts),
        iterate_pages(store, store.prefix.link_count, link_count),
    )
    attempts = (attempt for links in pages for (attempt,) in _ATTEMPT.iter_unpack(links))
    for index, attempt in enumerate(attempts, store.prefix.link_count):
        if not starts or starts[-1][1] != attempt:
            starts.append((index, attempt))
    return tuple(starts)


def encode_header(prefix: ChainPrefix) -> bytes:
    return COMPACTED_MAGIC + encode_record(msgspec.msgpack.encode(prefix)) if prefix.link_count else MAGIC


class ChainFile:
    """A `ChainStore` in one file.

    With `is_synced`, a write is durable on return. A client's chain needs that, since it is the evidence for
    its records. A replica rebuilds a lost suffix from the ledger.
    """

    def __init__(self, path: Path, is_writable: bool = False, is_synced: bool = False) -> None:
        self._descriptor = -1
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT if is_writable else os.O_RDONLY, 0o600)
        self._is_synced = is_synced
        self.prefix, self._header_bytes = ChainPrefix(), len(MAGIC)
        magic = os.pread(self._descriptor, len(MAGIC), 0)
        if magic != MAGIC and not (magic == COMPACTED_MAGIC and self._read_prefix()):
            if re.fullmatch(rb"gpsl-chain-[3-9]\n", magic):
                raise ChainError("a chain file is not of format 1 or 2; upgrade gpsl to read it")
            if not is_writable:
                raise ChainError("the header of a chain file is damaged")
            os.pwrite(self._descriptor, MAGIC, 0)  # New or damaged. The links carry their own hashes.
        if is_synced:
            for name in (path.name, "", ".."):
                LocalFileSystem(path.parent).sync(name)

    def __del__(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)

    def read_links(self, first_index: int, link_count: int) -> bytes:
        links = os.pread(self._descriptor, link_count * LINK_BYTES, self._get_offset(first_index))
        return links[: len(links) - len(links) % LINK_BYTES]

    def write_links(self, first_index: int, links: bytes) -> None:
        self._store_links(first_index, links)
        if self._is_synced:
            self.sync_links(first_index, links)

    def sync_links(self, first_index: int, links: bytes) -> None:
        """Make `links` durable, which have just been written at `first_index`."""
        os.fdatasync(self._descriptor)

    def _store_links(self, first_index: int, links: bytes) -> None:
        offset = self._get_offset(first_index)
        while links:
            written_bytes = os.pwrite(self._descriptor, links, offset)
            links, offset = links[written_bytes:], offset + written_bytes

    def get_link_count(self) -> int:
        return (
            self.prefix.link_count + (os.fstat(self._descriptor).st_size - self._header_bytes) // LINK_BYTES
        )

    def truncate_invalid_suffix(self, run_id: bytes) -> None:
        """Remove the links that a crash or a disk fault has damaged, and all after them."""
        os.ftruncate(self._descriptor, self._get_offset(find_first_invalid_link(self, run_id)))

    def _get_offset(self, index: int) -> int:
        if index < self.prefix.link_count:
            raise ChainError(f"link {index} precedes the first one of its file, {self.prefix.link_count}")
        return self._header_bytes + (index - self.prefix.link_count) * LINK_BYTES

    def _read_prefix(self) -> bool:
        """Return whether its record is intact. A file of format 2 is small."""
        content = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, len(MAGIC))
        if (payload := next(iterate_records(content), None)) is not None:
            self.prefix = msgspec.msgpack.decode(payload, type=ChainPrefix)
            self._header_bytes += RECORD_HEADER.size + len(payload)
        return payload is not None
