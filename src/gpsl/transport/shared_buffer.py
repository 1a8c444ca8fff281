"""Large immutable values that move between the processes of one machine without a copy.

Such a value is a file without a name. A frame holds only a placeholder, and a read-only descriptor
travels ahead of it on a second socket. The kernel frees the value when the last process drops it.
"""

import _thread
import contextlib
import hashlib
import mmap
import os
import socket
import sys
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import IO, Any, NamedTuple, Self

import msgspec

from gpsl.memory_files import create_memory_file

MAX_INLINE_BYTES = 2**20
MIN_PREFIX_STEP_BYTES = 8 * 2**20
MAX_PREFIX_STEPS = 16
"""The receiver holds the descriptors of each step."""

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

    def begin_blob(self, parts: Sequence[bytes], on_prefix: PrefixCallback | None = None) -> None:
        """Add the first `parts`. Two background threads hash and copy large ones."""
        self.byte_count = sum(map(len, parts))
        if self.byte_count > MAX_INLINE_BYTES:
            self._jobs = [
                _hash_thread.submit(self._hash_parts, parts),
                _copy_thread.submit(self._store_parts, parts, on_prefix),
            ]
        else:
            self._store_parts(parts, on_prefix)
            self._hash_parts(parts)

    def add_part(self, part: bytes | memoryview) -> None:
        self._wait_for_jobs()
        self.byte_count += len(part)
        self._hash.update(part)
        self._store_parts([part])

    def finish_blob(self, last_parts: Iterable[bytes | memoryview] = ()) -> Blob:
        self._wait_for_jobs()
        for part in last_parts:
            self.add_part(part)
        if self._file is None:
            return Blob(self._hash.digest(), b"".join(self._inline_parts))
        with self._file:
            return Blob(self._hash.digest(), _share_file(self._file))

    def _wait_for_jobs(self) -> None:
        while self._jobs:
            self._jobs.pop().result()

    def _hash_parts(self, parts: Sequence[bytes]) -> None:
        for part in parts:
            self._hash.update(part)

    def _store_parts(
        self, parts: Sequence[bytes | memoryview], on_prefix: PrefixCallback | None = None
    ) -> None:
        self._inline_parts += parts
        if self.byte_count <= MAX_INLINE_BYTES:
            if on_prefix:
                on_prefix(b"".join(self._inline_parts), self.byte_count)
            return
        file = self._file = self._file or os.fdopen(create_memory_file("gpsl-blob"), "wb")
        step_bytes = max(MIN_PREFIX_STEP_BYTES, self.byte_count // MAX_PREFIX_STEPS)
        for part in self._inline_parts:
            for start in range(0, len(part), step_bytes):
                written_bytes = file.write(memoryview(part)[start : start + step_bytes])
                if on_prefix and (written_bytes == step_bytes or file.tell() == self.byte_count):
                    on_prefix(_share_file(file), file.tell())
        self._inline_parts.clear()


def _share_file(file: IO[bytes]) -> SharedBuffer:
    """Reopen `file` read-only. A seal could fail with EBUSY while another process reads a prefix."""
    file.flush()
    return SharedBuffer(os.open(f"/proc/self/fd/{file.fileno()}", os.O_RDONLY))


def build_blob(parts: Iterable[bytes | memoryview]) -> Blob:
    return BlobBuilder().finish_blob(parts)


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

    def close(self) -> None:
        if self._socket:
            self._socket.close()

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
