import contextlib
import gc
import hashlib
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from gpsl.transport import shared_buffer
from gpsl.transport.framing import Message
from gpsl.transport.shared_buffer import MAX_INLINE_BYTES, Blob, BlobBuilder, BufferChannel, build_blob


class Blobs(Message):
    blobs: list[Blob]


def count_blob_descriptors():
    descriptor_count = 0
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # A release thread has just closed it.
            descriptor_count += "gpsl-blob" in os.readlink(path)
    return descriptor_count


def test_large_values_travel_beside_the_frame_and_are_freed_with_their_last_reference():
    initial_count = count_blob_descriptors()
    contents = [os.urandom(size) for size in (MAX_INLINE_BYTES + 1, 0, 100, 2 * MAX_INLINE_BYTES)]
    sender, other_end = BufferChannel.create_pair()
    decoder = BufferChannel(other_end.detach()).build_decoder(Blobs)
    frame = sender.encoder.encode(Blobs([build_blob([content[:9], content[9:]]) for content in contents]))
    assert len(frame) < 400
    blobs = decoder.decode(frame).blobs
    assert [bytes(blob.content) for blob in blobs] == contents
    assert [blob.digest for blob in blobs] == [hashlib.sha256(content).digest() for content in contents]
    with pytest.raises(OSError, match="Bad file descriptor"):
        os.pwrite(blobs[0].content.descriptor, b"x", 0)

    assert count_blob_descriptors() > initial_count
    del blobs
    while count_blob_descriptors() > initial_count:
        time.sleep(0.01)


def test_growing_prefixes_are_readable_before_the_blob_is_finished(monkeypatch):
    monkeypatch.setattr(shared_buffer, "MIN_PREFIX_STEP_BYTES", MAX_INLINE_BYTES)
    parts, prefixes, builder = [b"header", os.urandom(2 * MAX_INLINE_BYTES + 5)], [], BlobBuilder()
    builder.begin_blob(parts, lambda *prefix: prefixes.append(prefix))
    blob, expected = builder.finish_blob([b"suffix"]), b"".join([*parts, b"suffix"])
    assert (blob.digest, bytes(blob.content)) == (hashlib.sha256(expected).digest(), expected)
    lengths = [6 + MAX_INLINE_BYTES, 6 + 2 * MAX_INLINE_BYTES, len(expected) - 6]
    assert [content[:length] for content, length in prefixes] == [expected[:length] for length in lengths]


def test_buffer_in_one_garbage_cycle_with_its_view_is_freed_without_an_error(monkeypatch):
    class Holder:
        def __del__(self):
            """Delay the collection, so that the release thread runs while the view exists."""
            deadline = time.monotonic() + 5
            while os.path.exists(self.descriptor_path) and time.monotonic() < deadline:
                time.sleep(0.01)

    errors = []
    monkeypatch.setattr(sys, "unraisablehook", errors.append)
    gc.collect()
    initial_count = count_blob_descriptors()
    buffer = build_blob([bytes(MAX_INLINE_BYTES + 1)]).content
    holder = Holder()
    holder.cycle, holder.view = holder, memoryview(buffer)
    holder.descriptor_path = f"/proc/self/fd/{buffer.descriptor}"
    del buffer, holder
    gc.collect()
    assert not errors
    while count_blob_descriptors() > initial_count:
        time.sleep(0.01)


def test_process_that_holds_a_shared_buffer_exits():
    program = """
from gpsl.transport.shared_buffer import MAX_INLINE_BYTES, BlobBuilder
builder = BlobBuilder()
builder.add_part(bytes(MAX_INLINE_BYTES + 1))
blob = builder.finish_blob()
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
