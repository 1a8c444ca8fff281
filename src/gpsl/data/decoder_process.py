"""Decompresses DICOM pixel data in a child process.

The native decoders crash or loop on some corrupt frames. In the client's own process, one such file would
stop the client on every attempt; see journal/dicom-decoders.md.
"""

import contextlib
import importlib
import io
import os
import socket
import sys
import threading
from multiprocessing.connection import Connection
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from gpsl.processes import Child, start_child

DECODE_TIMEOUT_S = 60.0


class DecoderConfig(msgspec.Struct):
    pass


class DecoderProcess:
    """The child starts on first use. A reply is an array in NumPy's `.npy` format, or an error message."""

    _child: Child | None
    _lock: threading.Lock

    def __init__(self) -> None:
        self._forget_child()
        os.register_at_fork(after_in_child=self._forget_child)  # DataLoader workers need their own child.

    def decode_pixels(self, contents: bytes) -> NDArray[Any]:
        """Return the pixels of the DICOM file `contents`. Raise `ValueError` if they cannot be decoded."""
        with self._lock:
            try:
                return self._request_pixels(contents)
            except (EOFError, ConnectionError):
                pass  # The child may have exited before this request, so a new one tries once more.
            try:
                return self._request_pixels(contents)
            except (EOFError, ConnectionError) as error:
                raise ValueError("the decoder crashed on its compressed pixel data") from error

    def _request_pixels(self, contents: bytes) -> NDArray[Any]:
        if self._child is None:
            with open(os.devnull, "wb") as log_file:
                self._child = start_child(
                    "dicom-decoder", f"{__name__}:serve_decoder", DecoderConfig(), log_file=log_file
                )
        try:
            with Connection(os.dup(self._child.socket.fileno())) as connection:
                connection.send_bytes(contents)
                if not connection.poll(DECODE_TIMEOUT_S):
                    raise ValueError(f"its pixel data was not decoded within {DECODE_TIMEOUT_S:g} s")
                reply = connection.recv_bytes()
            if not reply.startswith(np.lib.format.MAGIC_PREFIX):
                raise ValueError(reply.decode())
        except BaseException:
            self._child.kill()  # A failed decoder may have corrupted its heap.
            self._child.socket.close()
            self._child = None
            raise
        pixels: NDArray[Any] = np.load(io.BytesIO(reply), allow_pickle=False)
        return pixels

    def _forget_child(self) -> None:
        self._child = None
        self._lock = threading.Lock()


def import_gdcm() -> None:
    """Import GDCM, if it is installed, before pydicom does.

    GDCM 3.2 imports Python 2's `dl` module, and fails if a directory on `sys.path` has a subdirectory `dl`.
    """
    if "dl" not in sys.modules:
        sys.modules["dl"] = None  # type: ignore[assignment]
        try:
            with contextlib.suppress(ImportError):
                importlib.import_module("gdcm")
        finally:
            del sys.modules["dl"]


def serve_decoder(config: DecoderConfig, parent_socket: socket.socket) -> None:
    """Serve until the parent closes the socket."""
    import_gdcm()
    import pydicom

    with Connection(parent_socket.detach()) as connection, contextlib.suppress(EOFError):
        while True:
            contents, reply = connection.recv_bytes(), io.BytesIO()
            try:
                np.save(reply, pydicom.dcmread(io.BytesIO(contents)).pixel_array, allow_pickle=False)
            except Exception as error:  # The decoders raise many exception types for corrupt input.
                reply = io.BytesIO(" ".join(str(error).split()).encode())
            connection.send_bytes(reply.getvalue())
