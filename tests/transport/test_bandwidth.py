"""The relay of a bandwidth cap, on a real TCP connection."""

import asyncio
import socket

import pytest

from gpsl.transport.bandwidth import BandwidthLimiter

CONTENT = bytes(range(256)) * 100


@pytest.fixture
def tcp_sockets():
    """The client's end, and the server's."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        with client, listener.accept()[0] as server:
            client.setblocking(False)
            server.settimeout(30)
            yield client, server


def receive_content(stream):
    with stream.makefile("rb") as file:
        return file.read(len(CONTENT))


@pytest.mark.parametrize("closing_index", [0, 1], ids=["client", "server"])
def test_data_and_the_end_of_the_stream_pass_while_the_event_loop_is_blocked(tcp_sockets, closing_index):
    async def block_loop(client, server):
        with BandwidthLimiter(2).relay_socket(client, lambda: None) as relayed:
            relayed.settimeout(30)
            for sender, receiver in ((relayed, server), (server, relayed)):
                sender.sendall(CONTENT)
                assert receive_content(receiver) == CONTENT
            ends = [relayed, server]
            ends[closing_index].sendall(b"last")
            ends.pop(closing_index).close()
            assert receive_content(*ends) == b"last"

    asyncio.run(block_loop(*tcp_sockets))


def test_low_cap_keeps_room_for_the_window_that_the_handshake_advertised(tcp_sockets):
    async def get_buffer_bytes(client, _):
        with BandwidthLimiter(0.25).relay_socket(client, lambda: None):
            return client.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)

    assert asyncio.run(get_buffer_bytes(*tcp_sockets)) >= 2**16
