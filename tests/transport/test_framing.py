import asyncio
import itertools
import socket

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gpsl.transport.connection import Connection, attach_local_socket
from gpsl.transport.framing import (
    DEFAULT_ENCODER,
    HEADER,
    FrameError,
    FrameSplitter,
    Message,
    decode_message,
    encode_frames,
    take_frames,
)


class Payload(Message):
    content: bytes


class Unexpected(Message):
    content: bytes


def test_wire_format_is_a_little_endian_length_and_a_tagged_array():
    assert encode_frames(Payload(b"ab")) == b"\x0d\0\0\0\x92\xa7Payload\xc4\x02ab"


@settings(derandomize=True, deadline=None, database=None)
@given(st.lists(st.binary(max_size=40), max_size=6), st.lists(st.integers(0, 300), max_size=30))
def test_frames_do_not_depend_on_how_the_stream_is_split(contents, offsets):
    stream = bytes(encode_frames(*map(Payload, contents)))
    bounds, splitter = [0, *sorted(offsets), len(stream) + 300], FrameSplitter(100)
    frames = [
        frame
        for start, stop in itertools.pairwise(bounds)
        for frame in splitter.split_frames(stream[start:stop])
    ]
    assert [msgspec.msgpack.decode(frame, type=Payload).content for frame in frames] == contents


def test_frame_is_delivered_with_its_last_byte():
    splitter, stream = FrameSplitter(3), HEADER.pack(3) + b"abc" + HEADER.pack(0)
    delivered = [list(map(bytes, splitter.split_frames(bytes([byte])))) for byte in stream]
    assert delivered == [[]] * 6 + [[b"abc"]] + [[]] * 3 + [[b""]]


def test_oversized_frame_is_refused_at_its_header_after_earlier_frames():
    frames = FrameSplitter(3).split_frames(HEADER.pack(3) + b"abc" + HEADER.pack(4))
    assert next(frames) == b"abc"
    with pytest.raises(FrameError, match="4 bytes exceeds the limit of 3"):
        next(frames)


@pytest.mark.parametrize(
    "invalid_frame",
    [
        HEADER.pack(0),
        HEADER.pack(1) + b"\xc1",
        HEADER.pack(2**32 - 1),
        HEADER.pack(4) + b"\x92\xa1\xff\x00",
        encode_frames(Unexpected(b"")),
        encode_frames(Payload(7)),
        HEADER.pack(50_012) + b"\x93\xa7Payload\xc4\x00" + b"\x91" * 50_000 + b"\x00",
    ],
    ids=["empty", "invalid_code", "oversized", "invalid_utf8", "unknown_tag", "wrong_type", "deeply_nested"],
)
def test_invalid_frame_closes_the_connection_with_a_frame_error(invalid_frame):
    received = []

    async def receive_stream():
        closed = asyncio.get_running_loop().create_future()
        connection = Connection(
            msgspec.msgpack.Decoder(Payload), received.append, closed.set_result, max_frame_bytes=2**16
        )
        local_socket, remote_socket = socket.socketpair()
        with remote_socket:
            await attach_local_socket(local_socket, connection)
            remote_socket.sendall(encode_frames(Payload(b"a")) + invalid_frame + encode_frames(Payload(b"b")))
        return await closed

    assert isinstance(asyncio.run(receive_stream()), FrameError)
    assert received == [Payload(b"a")]


def test_short_messages_are_taken_together_with_the_next_one():
    messages = [Payload(b""), Payload(b"a"), Payload(bytes(100)), Payload(bytes(100)), Payload(b"b")]
    remaining = iter(messages)
    expected = [encode_frames(*group) for group in (messages[:3], messages[3:4], messages[4:], [])]
    assert [take_frames(remaining, 100, DEFAULT_ENCODER) for _ in expected] == expected


def test_trailing_fields_of_a_later_release_are_skipped():
    content = msgspec.msgpack.encode(["Payload", b"a", {"key": [[1], []]}, *range(20)])
    assert decode_message(msgspec.msgpack.Decoder(Payload), memoryview(content)) == Payload(b"a")
