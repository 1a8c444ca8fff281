import threading
from pathlib import Path

import msgspec
import psutil

from gpsl.consensus.process import DISK_THREAD_COUNT, _run_disk_threads
from gpsl.processes import start_child

READ_BYTES = 8 * 2**20


class EmptyConfig(msgspec.Struct):
    pass


def report_retained_bytes(config: EmptyConfig, parent_socket):
    """Let every disk thread in turn allocate and free READ_BYTES."""
    barrier, lock = threading.Barrier(DISK_THREAD_COUNT + 1), threading.Lock()

    def read_segment():
        with lock:
            b"x".ljust(READ_BYTES)
        barrier.wait()

    with _run_disk_threads() as start_job:
        initial_bytes = psutil.Process().memory_info().rss
        for _ in range(DISK_THREAD_COUNT):
            start_job(read_segment)
        barrier.wait()
        parent_socket.sendall(str(psutil.Process().memory_info().rss - initial_bytes).encode())


def test_disk_threads_reuse_each_others_memory(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    child = start_child("consensus", f"{__name__}:report_retained_bytes", EmptyConfig())
    with child.socket:
        retained_bytes = int(child.socket.recv(64))
    child.kill()
    assert retained_bytes < 3 * READ_BYTES
