"""Receives a proposal of any size without blocking the event loop, and so the heartbeats."""

import mmap
from collections.abc import Iterator

from gpsl.transport.framing import HEADER, FrameSplitter

LARGE_FRAME_BYTES = 2**20


class LargeFrameSplitter(FrameSplitter):
    """Copies each part of a large frame into its final buffer on arrival, not all parts at the end."""

    _buffer: mmap.mmap | None = None

    def split_frames(self, data: bytes) -> Iterator[memoryview]:
        if (buffer := self._buffer) is not None:
            byte_count = buffer.write(memoryview(data)[: len(buffer) - buffer.tell()])
            if buffer.tell() < len(buffer):
                return
            self._buffer, data = None, data[byte_count:]
            yield memoryview(buffer)[HEADER.size :]
        yield from super().split_frames(data)
        if self._chunks and self._missing_bytes > LARGE_FRAME_BYTES:
            head, self._chunks = b"".join(self._chunks), []
            # Unlike a bytearray, an anonymous mapping is not zeroed in advance.
            self._buffer = mmap.mmap(-1, len(head) + self._missing_bytes, mmap.MAP_PRIVATE)
            self._buffer.write(head)
