import itertools
import struct
from unittest import mock

import msgspec
import numpy as np
import pytest
import zstandard

from gpsl.transport import compression
from gpsl.transport.compression import CpuBudget, FrameCodec, measure_compressed_bytes
from gpsl.transport.connection import Connection
from gpsl.transport.framing import HEADER, FrameError, Message, encode_frames

MAX_FRAME_BYTES = 2**20
SIX_BIT_CODES = np.random.default_rng(0).integers(64, size=80_000, dtype=np.uint8).tobytes()
RANDOM_BYTES = np.random.default_rng(0).bytes(80_000)


class Rows(Message):
    content: bytes


class Endpoint:
    def __init__(self, codec):
        self.messages, self.on_close, self.transport = [], mock.Mock(), mock.Mock()
        self.transport.is_closing.return_value = False
        self.connection = Connection(
            msgspec.msgpack.Decoder(Rows),
            self.messages.append,
            self.on_close,
            max_frame_bytes=MAX_FRAME_BYTES,
        )
        self.connection.set_codec(codec)
        self.connection.connection_made(self.transport)

    def send_content(self, content, receiver):
        """Return the bytes on the wire."""
        self.connection.send(Rows(content))
        frames = bytes(self.transport.write.call_args.args[0])
        receiver.connection.data_received(frames)
        assert receiver.messages.pop() == Rows(content)
        return len(frames)


@pytest.mark.parametrize(
    ("content", "size_ratio"), [(SIX_BIT_CODES, 6 / 8), (RANDOM_BYTES, 1)], ids=["codes", "masked"]
)
def test_payload_takes_its_entropy(content, size_ratio):
    sender, receiver = Endpoint(FrameCodec(CpuBudget())), Endpoint(FrameCodec(None))
    expected_bytes = pytest.approx(size_ratio * len(content), rel=0.01)
    assert sender.send_content(content, receiver) == expected_bytes
    assert measure_compressed_bytes(content) == expected_bytes
    assert sender.send_content(bytes(100), receiver) == len(encode_frames(Rows(bytes(100))))


def test_gateway_compresses_only_after_its_client():
    client, gateway = Endpoint(FrameCodec(CpuBudget())), Endpoint(FrameCodec(CpuBudget(), follows_peer=True))
    assert gateway.send_content(SIX_BIT_CODES, client) > len(SIX_BIT_CODES)
    assert client.send_content(SIX_BIT_CODES, gateway) == gateway.send_content(SIX_BIT_CODES, client)


@pytest.mark.parametrize(("interval_s", "expected_fraction"), [(0.6, 1.0), (0.125, 0.25)])
def test_budget_covers_a_slow_link_and_bounds_the_time_on_a_fast_one(
    monkeypatch, interval_s, expected_fraction
):
    """A payload arrives every `interval_s`, and takes 0.1 s to compress."""
    clocks = {"monotonic": itertools.count(0, interval_s), "thread_time": itertools.count(0, 0.1)}
    monkeypatch.setattr(compression, "time", mock.Mock(**{name: x.__next__ for name, x in clocks.items()}))
    budget = CpuBudget()
    results = [bool(budget.compress_payload(memoryview(bytes(2_000)))) for _ in range(5_000)]
    assert np.mean(results) == pytest.approx(expected_fraction, rel=0.03)


def test_large_payload_is_compressed_if_its_rows_are_sparse_but_not_if_they_are_dense():
    values = np.random.default_rng(0).standard_normal(compression.MIN_SAMPLED_BYTES, np.float32)
    assert measure_compressed_bytes(values.tobytes()) == values.nbytes
    assert measure_compressed_bytes(values.clip(min=0).tobytes()) < 0.7 * values.nbytes


def replace_stated_size(content_bytes, stated_bytes):
    """Return a frame whose header has a window of 8 MiB and an 8-byte content size."""
    frame = zstandard.compress(bytes(content_bytes))
    header = zstandard.FRAME_HEADER + b"\xc0\x68" + struct.pack("<Q", stated_bytes)
    return header + frame[zstandard.frame_header_size(frame) :]


VALID_PAYLOAD = zstandard.compress(msgspec.msgpack.encode(Rows(SIX_BIT_CODES)))
INVALID_PAYLOADS = {
    "above the frame limit": (zstandard.compress(bytes(MAX_FRAME_BYTES + 1)), "states 1048577 bytes"),
    "huge": (replace_stated_size(100, 2**60), f"states {2**60} bytes"),
    "understated": (replace_stated_size(2**22, 100), "malformed compressed"),
    "without a size": (zstandard.ZstdCompressor(write_content_size=False).compress(bytes(9)), "states -1"),
    "truncated": (VALID_PAYLOAD[:-1], "malformed compressed"),
    "only the magic number": (zstandard.FRAME_HEADER, "malformed compressed"),
    "two frames": (2 * VALID_PAYLOAD, "malformed compressed"),
    "nested": (zstandard.compress(VALID_PAYLOAD), "malformed frame"),
}


@pytest.mark.parametrize("name", INVALID_PAYLOADS)
def test_invalid_compressed_frame_closes_the_connection(name):
    (payload, expected_text), receiver = INVALID_PAYLOADS[name], Endpoint(FrameCodec(None))
    receiver.connection.data_received(HEADER.pack(len(payload)) + payload)
    receiver.transport.abort.assert_called_once()
    receiver.connection.connection_lost(None)
    (error,) = receiver.on_close.call_args.args
    assert isinstance(error, FrameError) and expected_text in str(error)


def test_payload_above_the_size_limit_is_neither_compressed_nor_decompressed():
    message, codec = Rows(bytes(compression.MAX_PAYLOAD_BYTES)), FrameCodec(CpuBudget())
    assert encode_frames(message, encoder=codec) == encode_frames(message)
    with pytest.raises(FrameError, match=f"not 1 to {compression.MAX_PAYLOAD_BYTES}"):
        codec.decompress_payload(memoryview(zstandard.compress(msgspec.msgpack.encode(message))), 2**32)
