"""Sends messages over a blocking socket. Their byte arrays travel beside the MessagePack, without a copy."""

import mmap
import os
import select
import socket
import struct
from typing import Any

import msgspec
import numpy as np

from gpsl.transport.blocking import receive_exactly

CHANNEL_ERRORS = (OSError, EOFError, msgspec.DecodeError)
_HEADER = struct.Struct("<Q")
_ALIGNMENT_BYTES = 64


class Channel:
    """With `memory_descriptor`, a file that both ends share holds the arrays of the last message.

    A received array is then valid only until the receiver sends its next message on this channel.
    """

    def __init__(
        self, stream: socket.socket, received_type: Any, memory_descriptor: int | None = None
    ) -> None:
        self.stream = stream
        self._decoder = msgspec.msgpack.Decoder(received_type, dec_hook=self._receive_array)
        self._memory_descriptor = memory_descriptor
        self._memory = np.empty(0, np.uint8)
        self._offset = 0

    def fileno(self) -> int:
        return self.stream.fileno()

    def close(self) -> None:
        self.stream.close()
        if self._memory_descriptor is not None:
            os.close(self._memory_descriptor)
        self._memory_descriptor, self._memory = None, np.empty(0, np.uint8)

    def wait_until_readable(self, timeout_s: float | None) -> bool:
        """The peer's end of the stream counts as readable."""
        poller = select.poll()
        poller.register(self.stream, select.POLLIN)
        return bool(poller.poll(timeout_s and timeout_s * 1000))

    def send_message(self, message: msgspec.Struct) -> None:
        arrays: list[np.ndarray] = []

        def encode_size(array: np.ndarray) -> int:
            arrays.append(array)
            return array.nbytes

        content = msgspec.msgpack.encode(message, enc_hook=encode_size)
        if self._memory_descriptor is not None:
            self._map_memory(sum(array.nbytes + _ALIGNMENT_BYTES for array in arrays))
            self._offset = 0
            for array in arrays:
                self._allocate_array(array.nbytes)[:] = array
            arrays.clear()
        self.stream.sendall(_HEADER.pack(len(content)) + content)
        for array in arrays:
            self.stream.sendall(array.data)

    def receive_message(self) -> Any:
        (length,) = _HEADER.unpack(receive_exactly(self.stream, _HEADER.size))
        content = receive_exactly(self.stream, length)
        if self._memory_descriptor is not None:
            self._map_memory(0)
            self._offset = 0
        return self._decoder.decode(content)

    def _receive_array(self, _: type, byte_count: int) -> np.ndarray:
        if self._memory_descriptor is None:
            return np.asarray(receive_exactly(self.stream, byte_count))
        return self._allocate_array(byte_count)

    def _allocate_array(self, byte_count: int) -> np.ndarray:
        start = self._offset
        self._offset += byte_count + -byte_count % _ALIGNMENT_BYTES
        return self._memory[start : start + byte_count]

    def _map_memory(self, min_bytes: int) -> None:
        assert self._memory_descriptor is not None
        if (byte_count := os.fstat(self._memory_descriptor).st_size) < min_bytes:
            os.ftruncate(self._memory_descriptor, byte_count := min_bytes)
        if byte_count > len(self._memory):
            self._memory = np.frombuffer(mmap.mmap(self._memory_descriptor, byte_count), np.uint8)
