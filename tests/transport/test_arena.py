import os
import signal
import subprocess
import sys

from gpsl.transport.arena import MIN_MAPPING_BYTES, Arena

WRITER = """
import sys, time
from gpsl.transport.arena import Arena
Arena(int(sys.argv[1])).view_bytes(int(sys.argv[2]), 2**20)[:] = 7
print(flush=True)
time.sleep(60)
"""


def count_allocated_bytes(arena):
    return os.fstat(arena.descriptor).st_blocks * 512


def test_arena_is_shared_sparse_and_has_no_name_to_leak():
    arena, offset = Arena.create(), 2 * MIN_MAPPING_BYTES
    early_view = arena.view_bytes(0, 8)
    command = [sys.executable, "-c", WRITER, str(arena.descriptor), str(offset)]
    with subprocess.Popen(command, pass_fds=[arena.descriptor], stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        writer.send_signal(signal.SIGKILL)
    assert (arena.view_bytes(offset, 2**20) == 7).all()
    assert 2**20 <= count_allocated_bytes(arena) <= 2**22
    assert os.fstat(arena.descriptor).st_nlink == 0

    arena.free_pages(offset, 2**22)
    assert count_allocated_bytes(arena) == 0
    early_view[:] = 1
    assert arena.view_bytes(0, 8).sum() == 8
