"""The server side of TLS, with buffers of one record for each connection.

The event loop's own TLS layer keeps 256 KiB for each connection, and two OpenSSL buffers that grow to its
largest burst. Each of its reads also shrinks a new 256 KiB allocation, which fragments the heap. See
journal/decisions/gateway-memory.md.
"""

import asyncio
import contextlib
import ssl
from typing import Any, cast

from gpsl.transport.congestion import avoid_slow_start_after_idle
from gpsl.transport.connection import report_partial_record

MAX_PLAINTEXT_BYTES = 2**14
MAX_RECORD_BYTES = 5 + MAX_PLAINTEXT_BYTES + 256
"""RFC 8446, section 5.2."""
HANDSHAKE_TIMEOUT_S = 60.0
SHUTDOWN_TIMEOUT_S = 30.0


class TlsServerStream(asyncio.Protocol, asyncio.Transport):
    """The protocol of an accepted TCP connection, and after the handshake the transport of `protocol`."""

    def __init__(self, context: ssl.SSLContext, protocol: asyncio.Protocol) -> None:
        self._protocol = protocol
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._is_established = False
        self._is_closing = False
        self._tcp: asyncio.Transport
        self._abort_timer: asyncio.TimerHandle

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._tcp = cast(asyncio.Transport, transport)
        if stream := transport.get_extra_info("socket"):
            avoid_slow_start_after_idle(stream)
        self._abort_timer = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT_S, self.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_closing = True
        self._abort_timer.cancel()
        if self._is_established:
            self._protocol.connection_lost(exc)
        # `protocol` is in reference cycles, and the garbage collector does not see OpenSSL's memory.
        del self._tls, self._incoming, self._outgoing

    def data_received(self, data: bytes) -> None:
        view, parts, has_ended = memoryview(data), [], False
        was_established = self._is_established
        while (view or self._incoming.pending) and not has_ended and not self.is_closing():
            if view:
                view = view[self._incoming.write(view[: MAX_RECORD_BYTES - self._incoming.pending]) :]
            try:
                if self._is_established:
                    parts.append(self._tls.read(MAX_PLAINTEXT_BYTES))
                    has_ended = not parts[-1]
                else:
                    self._continue_handshake()
            except ssl.SSLWantReadError:
                pass
            except ssl.SSLError:
                self.abort()
        self._flush_records()
        if not self.is_closing() and (plaintext := b"".join(parts)):
            self._protocol.data_received(plaintext)
        elif was_established:
            report_partial_record(self._protocol)
        if has_ended:
            self.close()
            self._tcp.close()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self.is_closing():
            view, records = memoryview(data), []
            for start in range(0, len(view), MAX_PLAINTEXT_BYTES):
                self._tls.write(view[start : start + MAX_PLAINTEXT_BYTES])
                records.append(self._outgoing.read())
            self._tcp.writelines(records)

    def close(self) -> None:
        """Send close_notify and let the peer disconnect, since a reset could discard what it has not read."""
        if not self.is_closing():
            self._is_closing = True
            with contextlib.suppress(ssl.SSLError):
                self._tls.unwrap()
            self._flush_records()
            self._abort_timer = asyncio.get_running_loop().call_later(SHUTDOWN_TIMEOUT_S, self.abort)

    def abort(self) -> None:
        self._is_closing = True
        self._tcp.abort()

    def is_closing(self) -> bool:
        return self._is_closing or self._tcp.is_closing()

    def get_write_buffer_size(self) -> int:
        return self._tcp.get_write_buffer_size()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._tcp.set_write_buffer_limits(high, low)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "peercert":
            return self._tls.getpeercert()
        return self._tls if name == "ssl_object" else self._tcp.get_extra_info(name, default)

    def _continue_handshake(self) -> None:
        self._tls.do_handshake()
        self._abort_timer.cancel()
        self._is_established = True
        self._protocol.connection_made(self)

    def _flush_records(self) -> None:
        if self._outgoing.pending and not self._tcp.is_closing():
            self._tcp.write(self._outgoing.read())
