"""Reads from a blocking socket, in a thread or a process without an event loop."""

import socket
import ssl

import numpy as np


def receive_exactly(source: socket.socket, byte_count: int) -> memoryview:
    """Raise `EOFError` if the stream ends first."""
    buffer = remaining = np.empty(byte_count, np.uint8).data
    flags = 0 if isinstance(source, ssl.SSLSocket) else socket.MSG_WAITALL
    while remaining:
        if (received_bytes := source.recv_into(remaining, len(remaining), flags)) == 0:
            raise EOFError
        remaining = remaining[received_bytes:]
    return buffer
