"""A framed, schema-checked asyncio connection over TLS or a Unix socket."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any, cast

import msgspec

from gpsl.transport.framing import MAX_FRAME_BYTES, FrameError, FrameSplitter, encode_frames

LOCAL_SOCKET_BUFFER_BYTES = 4 * 2**20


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
        self.on_message = on_message
        self.on_close = on_close
        self.on_open = on_open
        self.splitter = FrameSplitter(max_frame_bytes)
        self.received_bytes = 0
        self.is_open = False
        self.transport: asyncio.Transport
        self._frame_error: FrameError | None = None

    def send(self, *messages: msgspec.Struct) -> None:
        """Queue `messages` as one write. A closed connection discards them."""
        if self.is_open and not self.transport.is_closing():
            self.transport.write(encode_frames(*messages))

    def set_max_frame_bytes(self, max_frame_bytes: int) -> None:
        self.splitter.max_frame_bytes = max_frame_bytes

    def get_unsent_bytes(self) -> int:
        return self.transport.get_write_buffer_size() if self.is_open else 0

    def close(self) -> None:
        """Close after the queued messages are written."""
        if self.is_open:
            self.is_open = False
            self.transport.close()

    def abort(self) -> None:
        """Close at once and discard the queued messages."""
        self.is_open = False
        self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.is_open = True
        self.on_open()

    def data_received(self, data: bytes) -> None:
        self.received_bytes += len(data)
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
        self.on_close(self._frame_error or exc)

    def _decode_payload(self, payload: memoryview) -> Any:
        try:
            return self.decoder.decode(payload)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise FrameError(f"malformed frame: {error}") from error


async def attach_local_socket(local_socket: socket.socket, connection: Connection) -> Connection:
    """Run `connection` on one end of a socket pair between two processes of one machine."""
    local_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_SOCKET_BUFFER_BYTES)
    await asyncio.get_running_loop().create_unix_connection(lambda: connection, sock=local_socket)
    return connection
