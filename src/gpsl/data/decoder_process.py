"""Decodes image files in child processes, for isolation and to use several cores.

Native decoders crash or loop on some corrupt frames. In the client's own process, one such file would stop
the client on every attempt, and the Task's global settings of Pillow and pydicom would change the result; see
journal/decisions/dicom-decoders.md.

A request gets two replies: an empty one once the file is read, and then its pixels or a failure. Only the
second has a timeout, because stalled storage does not make a file corrupt.
"""

import contextlib
import errno
import os
import signal
import socket
import time
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from gpsl.data.pixel_digests import ImageSize
from gpsl.processes import Child, start_child

DECODE_TIMEOUT_S = 60.0
POLL_INTERVAL_S = 0.25
TIMEOUT_RETRY_INTERVAL_S = 600.0
"""A client loads an unreadable sample several times in a row. One timeout answers all of those loads."""


class _DecodeTimeoutError(ValueError):
    def __init__(self) -> None:
        super().__init__(f"its pixel data was not decoded within {DECODE_TIMEOUT_S:g} s")


class DecoderConfig(msgspec.Struct):
    pass


class _Failure(msgspec.Struct):
    message: str
    error_number: int | None
    """The `errno` of an operating system error. Without one, the file's contents are at fault."""


_REPLY_DECODER = msgspec.msgpack.Decoder(bytearray | _Failure)


class DecoderPool:
    """Starts one child for each concurrent caller, and reuses it until it fails."""

    def __init__(self) -> None:
        self._idle_children: list[Child] = []
        self._timeouts: dict[Path, tuple[int, float]] = {}
        """For each file that timed out, its `st_ctime_ns` and the time of the next attempt."""
        os.register_at_fork(after_in_child=self._idle_children.clear)  # DataLoader workers need their own.

    def load_image(self, path: Path, *size: int) -> NDArray[np.float32]:
        """Return the result of `decode_image`.

        Raise ValueError for a corrupt file, and OSError if the file cannot be read or the child cannot run.
        """
        changed_at_ns, retry_at = self._timeouts.get(path, (0, 0.0))
        if time.monotonic() < retry_at and path.stat().st_ctime_ns == changed_at_ns:
            raise _DecodeTimeoutError
        try:
            return self._decode_image(path, size)
        except _DecodeTimeoutError:
            self._timeouts[path] = path.stat().st_ctime_ns, time.monotonic() + TIMEOUT_RETRY_INTERVAL_S
            raise

    def _decode_image(self, path: Path, size: ImageSize) -> NDArray[np.float32]:
        request = msgspec.msgpack.encode((os.fsencode(path.absolute()), *size))
        reply = None
        # The list may be empty, and an idle child may have exited. A new child then tries.
        with contextlib.suppress(IndexError, ChildProcessError):
            reply = self._send_request(self._idle_children.pop(), request, is_new=False)
        if reply is None:
            reply = self._send_request(_start_decoder(), request, is_new=True)
        if not isinstance(reply, _Failure):
            return np.frombuffer(reply, np.float32).reshape(size[:2])
        if reply.error_number is None:
            raise ValueError(reply.message)
        raise OSError(reply.error_number, reply.message, str(path))

    def _send_request(self, child: Child, request: bytes, *, is_new: bool) -> bytearray | _Failure:
        is_decoding, is_reusable = False, False
        try:
            with Connection(os.dup(child.socket.fileno())) as connection:
                connection.send_bytes(request)
                connection.recv_bytes()
                is_decoding = True
                _wait_for_reply(connection, child)
                reply: bytearray | _Failure = _REPLY_DECODER.decode(connection.recv_bytes())
            # A failed decoder may have corrupted its heap.
            is_reusable = not isinstance(reply, _Failure) or reply.error_number is not None
            return reply
        except (EOFError, ConnectionError) as error:
            status = child.process.wait()
            if is_new and is_decoding and status not in (-signal.SIGKILL, -signal.SIGTERM):
                raise ValueError("the decoder crashed on its pixel data") from error
            raise ChildProcessError(f"the image decoder process exited with status {status}") from error
        finally:
            if is_reusable:
                self._idle_children.append(child)
            else:
                child.kill()
                child.socket.close()


def _wait_for_reply(connection: Connection, child: Child) -> None:
    """Count polls instead of elapsed time, so that a pause of any length uses one `POLL_INTERVAL_S`."""
    remaining_s = DECODE_TIMEOUT_S
    while remaining_s > 0:
        if connection.poll(POLL_INTERVAL_S):
            return
        if not _is_stopped(child):
            remaining_s -= POLL_INTERVAL_S
    raise _DecodeTimeoutError


def _is_stopped(child: Child) -> bool:
    status = None
    if hasattr(os, "waitid"):
        with contextlib.suppress(ChildProcessError):  # The child has just exited.
            status = os.waitid(os.P_PID, child.process.pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT)
    return status is not None


def _start_decoder() -> Child:
    try:
        with open(os.devnull, "wb") as log_file:
            return start_child("image-decoder", f"{__name__}:serve_decoder", DecoderConfig(), (), log_file)
    except OSError as error:
        raise ChildProcessError(f"cannot start an image decoder process: {error}") from error


def serve_decoder(config: DecoderConfig, parent_socket: socket.socket) -> None:
    """Serve until the parent closes the socket."""
    # Every client imports this module, so only the child may need the `images` extra.
    from gpsl.data.image_decoding import configure_libraries, decode_image, read_image_file

    configure_libraries()
    with Connection(parent_socket.detach()) as connection, contextlib.suppress(EOFError):
        while True:
            path, *size = msgspec.msgpack.decode(connection.recv_bytes())
            reply: bytes | _Failure
            try:
                try:
                    contents = read_image_file(Path(os.fsdecode(path)))
                finally:
                    connection.send_bytes(b"")
                reply = decode_image(contents, *size).tobytes()
            except Exception as error:  # The decoders raise many exception types for corrupt input.
                reply = _describe_failure(error)
            connection.send_bytes(msgspec.msgpack.encode(reply))


def _describe_failure(error: Exception) -> _Failure:
    error_number = errno.ENOMEM if isinstance(error, MemoryError) else getattr(error, "errno", None)
    message = os.strerror(error_number) if error_number else " ".join(str(error).split())
    return _Failure(message.encode(errors="replace").decode() or type(error).__name__, error_number)
