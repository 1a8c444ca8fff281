"""How the row store lays out a stream: one client's rows of one epoch, on one version of the weights.

A block holds the rows of consecutive ranks, and is the unit of requests, encryption and deletion. Block i
lies at offset `i * stored_bytes` of its stream's file, as a nonce, the AES-GCM ciphertext and its tag. The
last block is padded. No other process than those of the writing replica can ever read the file.
"""

import functools
from typing import Any, NamedTuple

import msgspec
import numpy as np

from gpsl.ledger.layout import Layout
from gpsl.sampling.permutation import INDEX_DTYPE

MAX_BLOCK_BYTES = 2**13
"""Unless one row is larger. A window decrypts whole blocks, and each block costs a call of about 1 µs."""
MAX_BLOCK_ROWS = 64
KEY_BYTES = 32
NONCE_BYTES = 12
OVERHEAD_BYTES = NONCE_BYTES + 16


class BlockFormat(NamedTuple):
    row_dtype: np.dtype[Any]
    """Has the fields `activations`, `labels`, `index` (in the sample list) and `is_readable`."""
    row_count: int
    stored_bytes: int

    def count_blocks(self, row_count: int) -> int:
        return -(-row_count // self.row_count)


@functools.cache
def get_block_format(layout: Layout) -> BlockFormat:
    row_dtype = np.dtype(
        [
            ("activations", np.uint8, (layout.activation.row_bytes,)),
            ("labels", np.uint8, (layout.label.row_bytes,)),
            ("index", INDEX_DTYPE),
            ("is_readable", np.bool_),
        ]
    )
    row_count = min(max(1, MAX_BLOCK_BYTES // row_dtype.itemsize), MAX_BLOCK_ROWS)
    return BlockFormat(row_dtype, row_count, row_count * row_dtype.itemsize + OVERHEAD_BYTES)


class StreamFile(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where one replica keeps a stream."""

    address: int
    """See `gpsl.storage.sparse_files`. A replica never uses it again for another stream."""
    key: bytes
    """Random, and only in memory, so the stream's remains are unreadable once the index forgets it."""
    block_bytes: int
    """`BlockFormat.stored_bytes`"""


class BlockRange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    file: StreamFile
    start: int
    stop: int
    uses_disk: bool
    uses_memory: bool = True
    """Where the blocks may be. A write ignores this, and prefers the disk if `uses_disk`."""


TEST_FILE = BlockRange(StreamFile(1, b"", 2**16), 0, 1, uses_disk=True, uses_memory=False)
"""For test writes. No stream has its address, because theirs are multiples of the page size."""
