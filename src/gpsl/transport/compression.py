"""Lossless compression of the frames between a client and a gateway. See journal/decisions/xray-bytes.md.

Rules:
- A payload is a MessagePack array, or a Zstandard frame that contains one. Their first bytes differ.
- A sender compresses while its `CpuBudget` lasts. That covers every frame on a link that is the limit, and
  bounds the cost on a link that is faster than the compressor.
- A gateway compresses only after its client has, so an unlimited simulated link costs neither side anything.
- A compressed payload states its size, which is checked against the frame limit before any allocation.
"""

import threading
import time

import msgspec
import zstandard

from gpsl.transport.framing import DEFAULT_ENCODER, LARGE_FRAME_BYTES, FrameError

MIN_PAYLOAD_BYTES = 2**10
MAX_PAYLOAD_BYTES = LARGE_FRAME_BYTES
"""A larger payload would block the event loop."""
MAX_SIZE_RATIO = 0.97
MAX_SAMPLED_SIZE_RATIO = 0.9
"""Dense float32 values save less, and each client's copy of the weights would use up a gateway's budget."""
MIN_SAMPLED_BYTES = 2**19
SAMPLE_COUNT, SAMPLE_BYTES = 16, 2**10
MAX_TIME_FRACTION = 0.2
"""Of one core, which compresses 2 to 4 Gbit/s."""
BURST_PERIOD_S = 10.0


class _Contexts(threading.local):
    """Zstandard's contexts are not thread-safe, and too large to keep for each connection."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(level=1)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def _compress_payload(payload: bytes | memoryview) -> bytes | None:
    """Return None if `payload` shrinks too little. A large one is judged by samples first."""
    if len(payload) >= MIN_SAMPLED_BYTES:
        starts = range(0, len(payload), len(payload) // SAMPLE_COUNT)
        samples = b"".join(payload[start : start + SAMPLE_BYTES] for start in starts)
        if len(_contexts.compressor.compress(samples)) > MAX_SAMPLED_SIZE_RATIO * len(samples):
            return None
    compressed = _contexts.compressor.compress(payload)
    return compressed if len(compressed) <= MAX_SIZE_RATIO * len(payload) else None


def measure_compressed_bytes(payload: bytes | memoryview) -> int:
    """Return the bytes that `payload` takes on a link that is the limit."""
    return len(_compress_payload(payload) or payload)


class CpuBudget:
    """A token bucket that limits compression to `MAX_TIME_FRACTION` of the elapsed time."""

    def __init__(self) -> None:
        self._empty_time = time.monotonic() - BURST_PERIOD_S

    def compress_payload(self, payload: memoryview) -> bytes | None:
        """Return None if the budget is exhausted, or `payload` is incompressible."""
        if (now := time.monotonic()) < self._empty_time:
            return None
        started_at = time.thread_time()
        compressed = _compress_payload(payload)
        charge_s = (time.thread_time() - started_at) / MAX_TIME_FRACTION
        self._empty_time = max(self._empty_time, now - BURST_PERIOD_S) + charge_s
        return compressed


class FrameCodec:
    """Compresses one connection's payloads. Without a `budget`, it only decompresses."""

    def __init__(self, budget: CpuBudget | None, follows_peer: bool = False) -> None:
        self._budget = budget
        self._is_enabled = not follows_peer

    def encode_into(self, message: msgspec.Struct, frames: bytearray, offset: int, /) -> None:
        DEFAULT_ENCODER.encode_into(message, frames, offset)
        payload_bytes = len(frames) - offset
        if self._budget and self._is_enabled and MIN_PAYLOAD_BYTES <= payload_bytes <= MAX_PAYLOAD_BYTES:
            compressed = self._budget.compress_payload(memoryview(frames)[offset:])
            if compressed:
                frames[offset:] = compressed

    def decompress_payload(self, payload: memoryview, max_frame_bytes: int) -> bytes | memoryview:
        """Return the MessagePack bytes of a received `payload`."""
        if payload[: len(zstandard.FRAME_HEADER)] != zstandard.FRAME_HEADER:
            return payload
        max_bytes = min(max_frame_bytes, MAX_PAYLOAD_BYTES)
        try:
            if not 0 < (content_bytes := zstandard.frame_content_size(payload)) <= max_bytes:
                raise FrameError(f"compressed frame states {content_bytes} bytes, not 1 to {max_bytes}")
            content = _contexts.decompressor.decompress(payload, allow_extra_data=False)
        except zstandard.ZstdError as error:
            raise FrameError(f"malformed compressed frame: {error}") from error
        self._is_enabled = True
        return content
