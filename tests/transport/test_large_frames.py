from random import Random

import pytest

from gpsl.transport import framing
from gpsl.transport.framing import HEADER


@pytest.mark.parametrize("max_read_bytes", [1, 7, 100, 5000])
def test_large_and_small_frames_survive_any_split(max_read_bytes, monkeypatch):
    monkeypatch.setattr(framing, "LARGE_FRAME_BYTES", 50)
    random = Random(max_read_bytes)
    payloads = [random.randbytes(random.choice([0, 10, 51, 400])) for _ in range(60)]
    stream = b"".join(HEADER.pack(len(payload)) + payload for payload in payloads)
    splitter, frames = framing.FrameSplitter(1000), []
    while stream:
        byte_count = random.randint(1, max_read_bytes)
        frames += splitter.split_frames(stream[:byte_count])
        stream = stream[byte_count:]
    assert frames == payloads
