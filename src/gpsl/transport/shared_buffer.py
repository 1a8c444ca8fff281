"""Large immutable values that move between the processes of one machine without a copy.

Such a value is a file without a name. A frame holds only a placeholder, and a read-only descriptor
travels ahead of it on a second socket. The kernel frees the value when the last process drops it.
"""

import contextlib
import hashlib
import mmap
import os
import socket
from collections import deque
from collections.abc import Iterable, Mapping
from typing import IO, Any, NamedTuple, Self

import msgspec

from gpsl.memory_files import LargeBuffer, create_memory_file

MAX_INLINE_BYTES = 2**20
_MAX_DESCRIPTORS_PER_MESSAGE = 253
"""Linux's `SCM_MAX_FD`."""

Content = Any
"""The type of a message field that holds `bytes`, a `memoryview` or a `SharedBuffer`."""


class Blob(NamedTuple):
    digest: bytes
    """The SHA-256 of `content`."""
    content: Content


class StateWithParts(NamedTuple):
    """A model state that is too large for one blob."""

    index_blob: bytes | memoryview
    parts: Mapping[bytes, Content]
    """The blobs that the index refers to, by digest."""


class SharedBuffer(LargeBuffer):
    """A read-only mapping of a whole file, whose descriptor it owns."""

    descriptor: int

    def __new__(cls, descriptor: int) -> Self:
        buffer = super().__new__(cls, descriptor, 0, access=mmap.ACCESS_READ)
        buffer.descriptor = descriptor
        return buffer

    def _release_memory(self) -> None:
        super()._release_memory()
        os.close(self.descriptor)


class BlobBuilder:
    """Hashes and stores a value part by part. A large one becomes a `SharedBuffer`."""

    def __init__(self) -> None:
        self.byte_count = 0
        self._hash = hashlib.sha256()
        self._inline_parts: list[bytes | memoryview] = []
        self._file: IO[bytes] | None = None

    def add_part(self, part: bytes | memoryview) -> None:
        self.byte_count += len(part)
        self._hash.update(part)
        self._inline_parts.append(part)
        if self.byte_count > MAX_INLINE_BYTES:
            self._file = self._file or os.fdopen(create_memory_file("gpsl-blob"), "wb")
            self._file.writelines(self._inline_parts)
            self._inline_parts.clear()

    def finish_blob(self, last_parts: Iterable[bytes | memoryview] = ()) -> Blob:
        for part in last_parts:
            self.add_part(part)
        if self._file is None:
            return Blob(self._hash.digest(), b"".join(self._inline_parts))
        with self._file:
            return Blob(self._hash.digest(), share_file(self._file))


def share_file(file: IO[bytes]) -> SharedBuffer:
    """Reopen `file` read-only."""
    file.flush()
    return SharedBuffer(os.open(f"/proc/self/fd/{file.fileno()}", os.O_RDONLY))


def build_blob(parts: Iterable[bytes | memoryview]) -> Blob:
    return BlobBuilder().finish_blob(parts)


class BufferChannel:
    """One end of the second socket of a local connection. Frames must be sent in their encoding order."""

    def __init__(self, descriptor: int) -> None:
        """With a negative `descriptor`, the connection carries only inline values."""
        self._socket = socket.socket(fileno=descriptor) if descriptor >= 0 else None
        self._encoder = msgspec.msgpack.Encoder(enc_hook=self._queue_buffer)
        self._unsent_descriptors: list[int] = []
        self._received_descriptors: deque[int] = deque()

    @classmethod
    def create_pair(cls) -> tuple[Self, socket.socket]:
        """Return a channel, and the socket for the other process."""
        own_end, other_end = socket.socketpair()
        return cls(own_end.detach()), other_end

    def close(self) -> None:
        if self._socket:
            self._socket.close()

    def build_decoder(self, message_type: Any) -> msgspec.msgpack.Decoder[Any]:
        return msgspec.msgpack.Decoder(message_type, ext_hook=self._receive_buffer)

    def encode_into(self, message: msgspec.Struct, frames: bytearray, offset: int, /) -> None:
        """Send the descriptors in batches, since the socket takes only about 270 messages."""
        descriptors = self._unsent_descriptors = []
        self._encoder.encode_into(message, frames, offset)
        for start in range(0, len(descriptors), _MAX_DESCRIPTORS_PER_MESSAGE):
            assert self._socket
            with contextlib.suppress(ConnectionError):  # The first socket reports that the peer has exited.
                socket.send_fds(
                    self._socket, [b"\0"], descriptors[start : start + _MAX_DESCRIPTORS_PER_MESSAGE]
                )

    def _queue_buffer(self, buffer: SharedBuffer) -> msgspec.msgpack.Ext:
        self._unsent_descriptors.append(buffer.descriptor)
        return msgspec.msgpack.Ext(0, b"")

    def _receive_buffer(self, _code: int, _data: memoryview) -> SharedBuffer:
        assert self._socket
        if not self._received_descriptors:
            self._received_descriptors += socket.recv_fds(self._socket, 1, _MAX_DESCRIPTORS_PER_MESSAGE)[1]
        return SharedBuffer(self._received_descriptors.popleft())
