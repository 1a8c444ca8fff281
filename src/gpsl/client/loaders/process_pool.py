"""Forked processes that call one function (Linux).

Rules:
- A process has the client's memory as of its fork, so a dataset is neither pickled nor loaded again.
- It shares no read offset, socket or pipe with the client, so it cannot disturb the client or a sibling.
- All processes take their requests from one queue. A reply is a memory file, so none waits for the client.
- A process finishes its request before it exits, because a dataset may be writing a cache of its own.
"""

import atexit
import contextlib
import fcntl
import gc
import os
import pickle
import select
import signal
import socket
import stat
import time
from collections.abc import Callable
from typing import Any

from gpsl.memory_files import create_memory_file
from gpsl.processes import exit_with_parent

MAX_REQUEST_BYTES = 2**16
EXIT_TIMEOUT_S = 90.0

_exit_deadlines: dict[int, float] = {}
"""For each process that has not been reaped, the time at which it is killed."""


class ProcessPool:
    def __init__(self, handle_request: Callable[[Any], bytes]) -> None:
        self._handle_request = handle_request
        self._socket, self._child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._socket.setblocking(False)
        self._child_socket.setblocking(True)  # A Task may have set a default timeout.
        self.process_ids: list[int] = []

    def add_process(self) -> None:
        parent_id = os.getpid()
        if process_id := os.fork():
            self.process_ids.append(process_id)
            _exit_deadlines[process_id] = float("inf")
            return
        try:
            exit_with_parent(parent_id)
            signal.signal(signal.SIGINT, signal.SIG_IGN)  # The client handles Ctrl-C.
            gc.freeze()  # A collection would copy every page that holds an object.
            _separate_descriptors(self._child_socket.fileno())
            while message := self._child_socket.recv(MAX_REQUEST_BYTES):
                request_id, request = pickle.loads(message)
                with open(create_memory_file("sample"), "wb") as file:
                    with contextlib.suppress(Exception):  # The reply is then empty.
                        file.write(self._handle_request(request))
                    file.flush()
                    socket.send_fds(self._child_socket, [b"%d" % request_id], [file.fileno()])
        finally:
            os._exit(0)

    def send_request(self, request_id: int, request: object) -> bool:
        """Return False if the queue has no space for `request`."""
        message = pickle.dumps((request_id, request))
        with contextlib.suppress(BlockingIOError):
            return len(message) <= MAX_REQUEST_BYTES and bool(self._socket.send(message))
        return False

    def receive_reply(self, timeout_s: float) -> tuple[int, bytes] | None:
        """Return a request's id and its reply. Raise `ChildProcessError` if a process has exited."""
        (poller := select.poll()).register(self._socket, select.POLLIN)
        if not poller.poll(1000 * timeout_s):
            if timeout_s and any(map(_reap_process, self.process_ids)):
                raise ChildProcessError("a loader process has exited")
            return None
        message, descriptors, _, _ = socket.recv_fds(self._socket, 32, 1)
        if not descriptors:
            raise ChildProcessError("a reply of a loader process is lost")
        with open(descriptors[0], "rb", buffering=0) as file:
            file.seek(0)
            return int(message), file.read()

    def close(self) -> None:
        self._socket.shutdown(socket.SHUT_RDWR)  # A process that the Task has forked may hold it too.
        self._socket.close()
        self._child_socket.close()
        for process_id in _exit_deadlines.keys() & self.process_ids:
            _exit_deadlines[process_id] = time.monotonic() + EXIT_TIMEOUT_S


def reap_processes(kills_all: bool = False) -> None:
    """Collect the processes that have exited, and kill those of a closed pool that have not in time."""
    for process_id, deadline in list(_exit_deadlines.items()):
        if not _reap_process(process_id) and (kills_all or time.monotonic() > deadline):
            os.kill(process_id, signal.SIGKILL)
            _reap_process(process_id, 0 if kills_all else os.WNOHANG)


def _reap_process(process_id: int, options: int = os.WNOHANG) -> bool:
    with contextlib.suppress(ChildProcessError):
        if process_id in _exit_deadlines and not os.waitpid(process_id, options)[0]:
            return False
    _exit_deadlines.pop(process_id, None)
    return True


def _separate_descriptors(kept_descriptor: int) -> None:
    """Open each readable file again, without its locks. Make each use of a socket or a pipe fail."""
    descriptors = set(map(int, os.listdir("/proc/self/fd"))) - {0, 1, 2, kept_descriptor}
    for descriptor in descriptors:
        try:
            mode, flags = os.fstat(descriptor).st_mode, fcntl.fcntl(descriptor, fcntl.F_GETFL)
        except OSError:  # It was that of the listing.
            continue
        if stat.S_ISCHR(mode) or flags & os.O_PATH:
            continue
        if not (stat.S_ISREG(mode) or stat.S_ISDIR(mode) or stat.S_ISBLK(mode)):
            replacement = os.open("/", os.O_PATH)
        elif flags & os.O_ACCMODE == os.O_WRONLY:  # The writers of a log must share its offset.
            continue
        else:
            replacement = os.open(f"/proc/self/fd/{descriptor}", flags & (os.O_ACCMODE | os.O_APPEND))
            os.lseek(replacement, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(replacement, descriptor, inheritable=False)
        os.close(replacement)


atexit.register(reap_processes, kills_all=True)
os.register_at_fork(after_in_child=_exit_deadlines.clear)
