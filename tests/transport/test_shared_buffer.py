import contextlib
import gc
import hashlib
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from gpsl.transport.buffer_pool import BufferPool
from gpsl.transport.framing import HEADER, Message, encode_frames
from gpsl.transport.shared_buffer import MAX_INLINE_BYTES, Blob, BufferChannel, build_blob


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
    frame = encode_frames(
        Blobs([build_blob([content[:9], content[9:]]) for content in contents]), encoder=sender
    )
    assert len(frame) < 400
    blobs = decoder.decode(frame[HEADER.size :]).blobs
    assert [bytes(blob.content) for blob in blobs] == contents
    assert [blob.digest for blob in blobs] == [hashlib.sha256(content).digest() for content in contents]
    with pytest.raises(OSError, match="Bad file descriptor"):
        os.pwrite(blobs[0].content.descriptor, b"x", 0)

    assert count_blob_descriptors() > initial_count
    del blobs
    while count_blob_descriptors() > initial_count:
        time.sleep(0.01)


def test_one_frame_carries_more_buffers_than_the_socket_takes_messages():
    sender, other_end = BufferChannel.create_pair()
    decoder = BufferChannel(other_end.detach()).build_decoder(Blobs)
    blobs = [build_blob([bytes([index]) * (MAX_INLINE_BYTES + 1)]) for index in range(3)] * 100
    frames = [encode_frames(Blobs(items), encoder=sender) for items in (blobs, blobs[1:2])]
    first_bytes = [blob.content[0] for x in frames for blob in decoder.decode(x[HEADER.size :]).blobs]
    assert first_bytes == [0, 1, 2] * 100 + [1]


def test_pool_reuses_a_file_only_after_its_last_descriptor_is_closed():
    def allocate_buffer():
        (buffer,) = pool.allocate_buffers([100])
        return buffer, os.fstat(buffer.content.descriptor).st_ino

    def release_content(contents):
        path = f"/proc/self/fd/{contents.pop().descriptor}"
        while os.path.exists(path):
            time.sleep(0.01)

    pool, (sender, other_end) = BufferPool(1000), BufferChannel.create_pair()
    decoder = BufferChannel(other_end.detach()).build_decoder(Blobs)
    buffer, inode = allocate_buffer()
    buffer.view[:] = b"a" * 100
    frame, contents = encode_frames(Blobs([Blob(b"", buffer.content)]), encoder=sender), [buffer.content]
    del buffer
    release_content(contents)
    second, second_inode = allocate_buffer()  # Only the message in the socket refers to the first file.
    contents.append(decoder.decode(frame[HEADER.size :]).blobs[0].content)
    third, third_inode = allocate_buffer()
    second.view[:] = third.view[:] = b"b" * 100
    assert inode not in (second_inode, third_inode) and bytes(contents[0]) == b"a" * 100
    release_content(contents)
    assert allocate_buffer()[1] == inode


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
