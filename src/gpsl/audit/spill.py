"""Append-only sequences that keep all but their last megabytes in an unnamed temporary file.

Forked processes may read them. They use `pread` and no memory map, whose pages would count as resident.
"""

import itertools
import os
import tempfile
from collections.abc import Iterator
from typing import IO, Any, Generic, TypeVar

import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray

from gpsl.errors import GpslError

BUFFER_BYTES = 2**21

Item = TypeVar("Item")


class SpillArray:
    """An array along its first axis. `dtype` may be structured, or have a shape."""

    def __init__(self, dtype: DTypeLike) -> None:
        self.dtype = np.dtype(dtype)
        self._file: IO[bytes] | None = None
        self._file_bytes = 0
        self._buffer = bytearray()

    def __del__(self) -> None:
        if self._file:
            self._file.close()

    def __len__(self) -> int:
        return (self._file_bytes + len(self._buffer)) // self.dtype.itemsize

    def __getitem__(self, items: slice) -> NDArray[Any]:
        """Return a read-only copy of consecutive items."""
        start, stop = (index * self.dtype.itemsize for index in items.indices(len(self))[:2])
        data = b""
        if self._file and (byte_count := min(stop, self._file_bytes) - start) > 0:
            data = os.pread(self._file.fileno(), byte_count, start)
        if stop > self._file_bytes:
            data += self._buffer[max(0, start - self._file_bytes) : stop - self._file_bytes]
        return np.frombuffer(data, self.dtype)

    def append_items(self, items: NDArray[Any] | bytes) -> None:
        self._buffer += items if isinstance(items, bytes) else np.asarray(items, self.dtype.base).tobytes()
        if len(self._buffer) >= BUFFER_BYTES:
            self._write_buffer()

    def iterate_chunks(self) -> Iterator[NDArray[Any]]:
        """Yield all items, in at least one array."""
        length = max(1, BUFFER_BYTES // self.dtype.itemsize)
        return (self[start : start + length] for start in range(0, max(1, len(self)), length))

    def read_field(self, name: str) -> NDArray[Any]:
        """Return one field of all items of a structured array."""
        return np.concatenate([chunk[name].copy() for chunk in self.iterate_chunks()])

    def _write_buffer(self) -> None:
        try:
            self._file = self._file or tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
            while self._buffer:
                self._file_bytes += (byte_count := self._file.write(self._buffer))
                del self._buffer[:byte_count]
        except OSError as error:
            raise GpslError(
                f"cannot write a temporary file: {error.strerror}; set TMPDIR to a directory with free space"
            ) from error


class SpillList(Generic[Item]):
    """Values that MessagePack can encode. It can be iterated repeatedly."""

    def __init__(self, batch_type: type[list[Item]]) -> None:
        self._decoder = msgspec.msgpack.Decoder(batch_type)
        self._bytes = SpillArray(np.uint8)
        self._batch_bounds = [0]
        self._batch: list[Item] = []
        self._batch_bytes = 0

    def __iter__(self) -> Iterator[Item]:
        for start, stop in itertools.pairwise(self._batch_bounds):
            yield from self._decoder.decode(self._bytes[start:stop].data)
        yield from self._batch

    def append_item(self, item: Item, byte_count: int) -> None:
        """`byte_count` estimates the memory of `item`."""
        self._batch.append(item)
        self._batch_bytes += byte_count
        if self._batch_bytes >= BUFFER_BYTES:
            self._bytes.append_items(msgspec.msgpack.encode(self._batch))
            self._batch_bounds.append(len(self._bytes))
            self._batch, self._batch_bytes = [], 0
