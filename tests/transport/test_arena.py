import os
import signal
import subprocess
import sys

import pytest

from gpsl.transport.arena import MIN_MAPPING_BYTES, Arena
from gpsl.transport.shared_buffer import build_blob

LIMITED_USER = """
import resource, sys
from gpsl.transport.arena import Arena
resource.setrlimit(getattr(resource, sys.argv[1]), (2**35, 2**35))
arena = Arena.create()
arena.view_bytes(2**33, 1)[0] = 7
print(arena.view_bytes(2**33, 1)[0])
arena.view_bytes(2**35, 1)
"""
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


@pytest.mark.parametrize(("name", "option"), [("RLIMIT_AS", "-v"), ("RLIMIT_FSIZE", "-f")])
def test_arena_works_up_to_a_resource_limit(name, option):
    result = subprocess.run([sys.executable, "-c", LIMITED_USER, name], capture_output=True, text=True)
    assert result.stdout == "7\n" and f"raise `ulimit {option}`" in result.stderr


def test_memory_files_need_no_function_of_the_os_module(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    arena = Arena.create()
    assert not arena.view_bytes(0, 8).any() and not os.get_inheritable(arena.descriptor)
    assert memoryview(build_blob([bytes(2**21)]).content) == bytes(2**21)
