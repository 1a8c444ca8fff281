"""A framed, schema-checked asyncio connection over TLS or a Unix socket."""

import asyncio
import contextlib
import socket
import struct
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, cast

import msgspec

from gpsl.transport.compression import FrameCodec
from gpsl.transport.framing import (
    DEFAULT_ENCODER,
    MAX_FRAME_BYTES,
    FrameError,
    FrameSplitter,
    decode_message,
    encode_frames,
    take_frames,
)

LOCAL_SOCKET_BUFFER_BYTES = 4 * 2**20
MAX_WRITE_BYTES = 2**18
"""OpenSSL's buffers never shrink, so each connection keeps the memory of its largest write."""
MIN_WRITE_BYTES = 2**12
"""A shorter lazy message shares a write with the next one, which saves a system call and a wake-up."""
WRITE_BUFFER_BYTES = 2**16
MAX_BYTES_PER_ITERATION = 2**22
"""Returns control to the event loop during a long transfer to a fast reader."""
_TCP_LAST_DATA_RECEIVED = struct.Struct("52xI")
"""`tcpi_last_data_recv` of Linux's `struct tcp_info`, in milliseconds."""
_TCP_ROUND_TRIP = struct.Struct("68xI")
"""`tcpi_rtt`, in microseconds."""


class Connection(asyncio.Protocol):
    """Calls `on_message` for each decoded frame, and `on_close` once with the error, if any."""

    def __init__(
        self,
        decoder: msgspec.msgpack.Decoder[Any],
        on_message: Callable[[Any], None],
        on_close: Callable[[Exception | None], None],
        on_open: Callable[[], None] = lambda: None,
        max_frame_bytes: int = MAX_FRAME_BYTES,
    ) -> None:
        self.decoder = decoder
        self.encoder = DEFAULT_ENCODER
        self.on_message = on_message
        self.on_close = on_close
        self.on_open = on_open
        self.on_resume: Callable[[], None] = lambda: None
        self.splitter = FrameSplitter(max_frame_bytes)
        self.received_bytes = 0
        self._early_bytes = 0
        self._received_at = time.monotonic()
        self.written_bytes = 0
        self.is_open = False
        self.transport: asyncio.Transport
        self._codec: FrameCodec | None = None
        self._frame_error: FrameError | None = None
        self._is_paused = False
        self._backlog: deque[memoryview | tuple[Iterator[msgspec.Struct], int]] = deque()
        self._backlog_bytes = 0

    def send(self, *messages: msgspec.Struct) -> None:
        """Queue `messages`. A closed connection discards them."""
        if self.is_open:
            self.send_frames(encode_frames(*messages, encoder=self.encoder))

    def send_frames(self, frames: bytearray | memoryview) -> None:
        self._queue_item(memoryview(frames), len(frames))

    def send_lazily(self, messages: Iterator[msgspec.Struct], byte_count: int) -> None:
        """Take each of `messages` only when it can be written. Together they have about `byte_count`."""
        if self.is_open:
            self._queue_item((messages, byte_count), byte_count)

    def can_send(self) -> bool:
        """If not, `on_resume` is called once it is true again."""
        return self.is_open and not self._is_paused and not self._backlog

    def set_reading(self, is_enabled: bool) -> None:
        if self.is_open and not self.transport.is_closing():
            (self.transport.resume_reading if is_enabled else self.transport.pause_reading)()

    def set_max_frame_bytes(self, max_frame_bytes: int) -> None:
        self.splitter.max_frame_bytes = max_frame_bytes

    def set_codec(self, codec: FrameCodec) -> None:
        self.encoder = self._codec = codec

    def get_unsent_bytes(self) -> int:
        return self._backlog_bytes + self.transport.get_write_buffer_size() if self.is_open else 0

    def get_silence_s(self) -> float:
        """Return the time since the last TCP segment with data, which need not complete a TLS record."""
        silence_s = time.monotonic() - self._received_at
        silence_ms = self._read_tcp_info(_TCP_LAST_DATA_RECEIVED)
        return silence_s if silence_ms is None else min(silence_s, silence_ms / 1000)

    def get_round_trip_s(self) -> float:
        """Return TCP's smoothed round trip, which no busy process lengthens, or 0 if it is unknown."""
        return (self._read_tcp_info(_TCP_ROUND_TRIP) or 0) / 1e6

    def close(self) -> None:
        """Close after the queued messages are written."""
        if self.is_open:
            self.is_open = False
            if not self._backlog:
                self.transport.close()

    def abort(self) -> None:
        """Close at once and discard the queued messages."""
        self.is_open = False
        self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(WRITE_BUFFER_BYTES)
        self.is_open = True
        self.on_open()

    def count_partial_record(self) -> None:
        """Count one byte of an incomplete TLS record in advance, so that a slow link is not silent."""
        self.received_bytes += 1
        self._early_bytes, self._received_at = self._early_bytes + 1, time.monotonic()

    def data_received(self, data: bytes) -> None:
        self.received_bytes += max(len(data) - self._early_bytes, 1)
        self._early_bytes, self._received_at = 0, time.monotonic()
        try:
            for payload in self.splitter.split_frames(data):
                if not self.is_open:
                    return
                self.on_message(self._decode_payload(payload))
        except FrameError as error:
            self._frame_error = error
            self.abort()
        except Exception as error:
            # The event loop would only close this connection, and an OSError would not even be logged.
            asyncio.get_running_loop().call_exception_handler(
                {"message": "handler failed", "exception": error}
            )
            self.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        self._backlog.clear()
        self.on_close(self._frame_error or exc)

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        # The transport calls this in the middle of its own writing.
        asyncio.get_running_loop().call_soon(self._continue_writing)

    def _read_tcp_info(self, field: struct.Struct) -> int | None:
        if self.is_open and (stream := self.transport.get_extra_info("socket")):
            with contextlib.suppress(OSError):  # A bandwidth limit relays through a Unix socket.
                return int(
                    field.unpack(stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field.size))[0]
                )
        return None

    def _queue_item(self, item: memoryview | tuple[Iterator[msgspec.Struct], int], byte_count: int) -> None:
        self._backlog.append(item)
        self._backlog_bytes += byte_count
        if len(self._backlog) == 1:
            self._write_backlog()

    def _continue_writing(self) -> None:
        if self._backlog:
            self._write_backlog()
        if self.can_send():
            self.on_resume()

    def _write_backlog(self) -> None:
        backlog, stop = self._backlog, self.written_bytes + MAX_BYTES_PER_ITERATION
        while backlog and not self._is_paused and not self.transport.is_closing():
            if self.written_bytes >= stop:
                asyncio.get_running_loop().call_soon(self._continue_writing)
                return
            if isinstance(item := backlog[0], memoryview):
                backlog.popleft()
                if len(item) > MAX_WRITE_BYTES:
                    backlog.appendleft(item[MAX_WRITE_BYTES:])
                    item = item[:MAX_WRITE_BYTES]
                self._backlog_bytes -= len(item)
                self.written_bytes += len(item)
                self.transport.write(item)
            elif frames := take_frames(item[0], MIN_WRITE_BYTES, self.encoder):
                backlog.appendleft(memoryview(frames))
                self._backlog_bytes += len(frames)
            else:
                backlog.popleft()
                self._backlog_bytes -= item[1]
        if not backlog and not self.is_open:
            self.transport.close()

    def _decode_payload(self, payload: memoryview) -> Any:
        codec = self._codec
        content = codec.decompress_payload(payload, self.splitter.max_frame_bytes) if codec else payload
        return decode_message(self.decoder, content)


def report_partial_record(protocol: asyncio.Protocol) -> None:
    if isinstance(protocol, Connection) and protocol.is_open:
        protocol.count_partial_record()


async def attach_local_socket(local_socket: socket.socket, connection: Connection) -> Connection:
    """Run `connection` on one end of a socket pair between two processes of one machine."""
    local_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_SOCKET_BUFFER_BYTES)
    await asyncio.get_running_loop().create_unix_connection(lambda: connection, sock=local_socket)
    return connection
