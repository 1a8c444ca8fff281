"""What a connection holds while its peer does not read."""

import asyncio
import socket

import msgspec

from gpsl.processes import run_event_loop
from gpsl.transport.connection import (
    LOCAL_SOCKET_BUFFER_BYTES,
    MAX_WRITE_BYTES,
    Connection,
    attach_local_socket,
)
from gpsl.transport.framing import Message

PART_BYTES = 2**20
PART_COUNT = 40


class Part(Message):
    index: int
    content: bytes


def test_backlog_is_encoded_lazily_written_in_slices_and_delivered_in_order_before_the_close():
    taken_indices, received_indices = [], []

    def generate_parts():
        for index in range(1, PART_COUNT):
            taken_indices.append(index)
            yield Part(index, bytes(PART_BYTES))

    async def transfer_parts():
        closed, decoder = asyncio.Event(), msgspec.msgpack.Decoder(Part)
        receiver = Connection(
            decoder, lambda part: received_indices.append(part.index), lambda _: closed.set()
        )
        sender = Connection(decoder, print, lambda _: None)
        sending_socket, receiving_socket = socket.socketpair()
        await attach_local_socket(sending_socket, sender)
        sender.send(Part(0, bytes(4 * LOCAL_SOCKET_BUFFER_BYTES)))
        sender.send_lazily(generate_parts(), PART_COUNT * PART_BYTES)
        sender.send(Part(PART_COUNT, b""))
        await asyncio.sleep(0.05)
        assert not taken_indices and not sender.can_send()
        assert sender.transport.get_write_buffer_size() <= 2 * MAX_WRITE_BYTES
        assert sender.get_unsent_bytes() > PART_COUNT * PART_BYTES
        sender.close()
        await attach_local_socket(receiving_socket, receiver)
        await closed.wait()

    run_event_loop(transfer_parts())
    assert received_indices == list(range(PART_COUNT + 1))
