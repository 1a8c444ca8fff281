"""Large immutable values that move between the processes of one machine without a copy.

Such a value is a sealed file without a name. A frame holds only a placeholder, and the file's descriptor
travels ahead of it on a second socket. The kernel frees the value when the last process drops it.
"""

import _thread
import contextlib
import fcntl
import hashlib
import mmap
import os
import socket
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import IO, Any, NamedTuple, Self

import msgspec

MAX_INLINE_BYTES = 2**20
PREFIX_STEP_BYTES = 8 * 2**20

_hash_thread, _copy_thread = ThreadPoolExecutor(1, "blob-hash"), ThreadPoolExecutor(1, "blob-copy")

Content = Any
"""The type of a message field that holds `bytes`, a `memoryview` or a `SharedBuffer`."""
PrefixCallback = Callable[[Content, int], None]
"""Takes a growing value's content so far, and a count of its leading bytes that are final."""


class Blob(NamedTuple):
    digest: bytes
    """The SHA-256 of `content`."""
    content: Content


class SharedBuffer(mmap.mmap):
    """A read-only mapping of a whole file, whose descriptor it owns."""

    descriptor: int

    def __new__(cls, descriptor: int) -> Self:
        buffer = super().__new__(cls, descriptor, 0, access=mmap.ACCESS_READ)
        buffer.descriptor = descriptor
        return buffer

    def __del__(self) -> None:
        """Freeing a gigabyte takes 0.1 s, which would delay an event loop's heartbeats."""
        if not sys.is_finalizing():
            with contextlib.suppress(RuntimeError):  # The exit has begun.
                # `threading` takes locks, which a finalizer must not.
                _thread.start_new_thread(self._release, ())

    def _release(self) -> None:
        with contextlib.suppress(BufferError):  # A view in the same garbage cycle unmaps it instead.
            self.close()
        os.close(self.descriptor)


class BlobBuilder:
    """Hashes and stores a value part by part. A large one becomes a `SharedBuffer`."""

    def __init__(self) -> None:
        self.byte_count = 0
        self._hash = hashlib.sha256()
        self._inline_parts: list[bytes | memoryview] = []
        self._file: IO[bytes] | None = None
        self._jobs: list[Future[None]] = []

    def add_part(self, part: bytes | memoryview) -> None:
        self.add_parts([part])

    def add_parts(self, parts: Sequence[bytes | memoryview], on_prefix: PrefixCallback | None = None) -> None:
        """Large `parts` are hashed on one thread and copied on another, while the caller continues."""
        part_bytes = sum(map(len, parts))
        self.byte_count += part_bytes
        if self._jobs or part_bytes > MAX_INLINE_BYTES:
            self._jobs += (
                _hash_thread.submit(self._hash_parts, parts),
                _copy_thread.submit(self._store_parts, parts, self.byte_count, on_prefix),
            )
        else:
            self._store_parts(parts, self.byte_count, on_prefix)
            self._hash_parts(parts)

    def finish_blob(self) -> Blob:
        for job in self._jobs:
            job.result()
        if self._file is None:
            return Blob(self._hash.digest(), b"".join(self._inline_parts))
        with self._file:
            self._file.flush()
            fcntl.fcntl(self._file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE | fcntl.F_SEAL_SHRINK)
            return Blob(self._hash.digest(), SharedBuffer(os.dup(self._file.fileno())))

    def _hash_parts(self, parts: Sequence[bytes | memoryview]) -> None:
        for part in parts:
            self._hash.update(part)

    def _store_parts(
        self, parts: Sequence[bytes | memoryview], total_bytes: int, on_prefix: PrefixCallback | None
    ) -> None:
        self._inline_parts += parts
        if total_bytes <= MAX_INLINE_BYTES:
            if on_prefix:
                on_prefix(b"".join(self._inline_parts), total_bytes)
            return
        file = self._file = self._file or os.fdopen(os.memfd_create("gpsl-blob", os.MFD_ALLOW_SEALING), "wb")
        for part in self._inline_parts:
            for start in range(0, len(part), PREFIX_STEP_BYTES):
                written_bytes = file.write(memoryview(part)[start : start + PREFIX_STEP_BYTES])
                if on_prefix and (written_bytes == PREFIX_STEP_BYTES or file.tell() == total_bytes):
                    file.flush()
                    # A mapping of the writable descriptor would prevent the seal.
                    descriptor = os.open(f"/proc/self/fd/{file.fileno()}", os.O_RDONLY)
                    on_prefix(SharedBuffer(descriptor), file.tell())
        self._inline_parts.clear()


def build_blob(parts: Sequence[bytes | memoryview]) -> Blob:
    builder = BlobBuilder()
    builder.add_parts(parts)
    return builder.finish_blob()


class BufferChannel:
    """One end of the second socket of a local connection. Frames must be sent in their encoding order."""

    def __init__(self, descriptor: int) -> None:
        """With a negative `descriptor`, the connection carries only inline values."""
        self._socket = socket.socket(fileno=descriptor) if descriptor >= 0 else None
        self.encoder = msgspec.msgpack.Encoder(enc_hook=self._send_buffer)

    @classmethod
    def create_pair(cls) -> tuple[Self, socket.socket]:
        """Return a channel, and the socket for the other process."""
        own_end, other_end = socket.socketpair()
        return cls(own_end.detach()), other_end

    def build_decoder(self, message_type: Any) -> msgspec.msgpack.Decoder[Any]:
        return msgspec.msgpack.Decoder(message_type, ext_hook=self._receive_buffer)

    def _send_buffer(self, buffer: SharedBuffer) -> msgspec.msgpack.Ext:
        assert self._socket
        with contextlib.suppress(ConnectionError):  # The first socket reports that the peer has exited.
            socket.send_fds(self._socket, [b"\0"], [buffer.descriptor])
        return msgspec.msgpack.Ext(0, b"")

    def _receive_buffer(self, _code: int, _data: memoryview) -> SharedBuffer:
        assert self._socket
        _, (descriptor,), _, _ = socket.recv_fds(self._socket, 1, 1)
        return SharedBuffer(descriptor)
