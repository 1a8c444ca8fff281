"""Starts child processes that never outlive their parent. This module is also their entry point.

A child runs `function(config, parent_socket)`. The config is a `msgspec.Struct`, which travels as MessagePack
in an unnamed file, and the socket is one end of a pair.
"""

import asyncio
import atexit
import contextlib
import ctypes
import gc
import importlib
import inspect
import logging
import os
import resource
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import typing
from collections.abc import Coroutine, Sequence
from pathlib import Path
from typing import IO, Any, NamedTuple, TypeVar

import msgspec
import uvloop

from gpsl.errors import GpslError
from gpsl.hash_seed import get_hash_seed_environment
from gpsl.logs import configure_logging, isolate_loggers
from gpsl.memory_files import create_memory_file
from gpsl.working_directory import get_start_directory, pin_start_directory

T = TypeVar("T")

EXIT_HANDLER_TIMEOUT_S = 2.0
_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_CHILD_ENVIRONMENT = {
    # Thread counts are run settings. Without this, each process starts one idle thread for each core.
    "OPENBLAS_NUM_THREADS": "1",
    # Threads spin through the gap between two kernels. The default of 300,000 starves a busy machine.
    "GOMP_SPINCOUNT": "10000",
    # Reuse the memory of large frames instead of mapping and faulting in new pages for each.
    "MALLOC_MMAP_THRESHOLD_": str(32 * 2**20),
    "MALLOC_TRIM_THRESHOLD_": str(128 * 2**20),
    # Larger ones get huge pages, which divides their page faults by 512.
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
}


class Child(NamedTuple):
    name: str
    process: subprocess.Popen[bytes]
    socket: socket.socket

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def start_child(
    name: str,
    function_name: str,
    config: msgspec.Struct,
    shared_descriptors: Sequence[int] = (),
    log_file: IO[bytes] | None = None,
    has_own_session: bool = False,
) -> Child:
    """Run `function_name`, which is `module:function`. With `log_file`, the child leads a process group.

    Linux's autogroup scheduler gives each session an equal share of the cores, whatever its process count.
    """
    parent_socket, child_socket = socket.socketpair()
    with child_socket, _open_unnamed_file() as config_file:
        config_file.write(msgspec.msgpack.encode(config))
        config_file.seek(0)
        process = subprocess.Popen(
            [
                sys.executable,
                "-P",
                "-m",
                __name__,
                name,
                function_name,
                str(child_socket.fileno()),
                str(os.getpid()),
            ],
            cwd=get_start_directory() if os.access(get_start_directory(), os.X_OK) else os.sep,
            stdin=config_file,
            stdout=log_file,
            stderr=log_file,
            pass_fds=[child_socket.fileno(), *shared_descriptors],
            env=_CHILD_ENVIRONMENT | dict(os.environ) | get_hash_seed_environment(),
            start_new_session=has_own_session,
            process_group=0 if log_file and not has_own_session else None,
        )
    return Child(name, process, parent_socket)


def _open_unnamed_file() -> IO[bytes]:
    """On Linux the file is in memory, so that a process also starts while the disk is full."""
    return open(create_memory_file("config"), "r+b") if sys.platform == "linux" else tempfile.TemporaryFile()


def adopt_orphans() -> None:
    """Become the parent of descendants whose own parent dies, so that `reap_process_group` covers them."""
    _set_process_option(_PR_SET_CHILD_SUBREAPER, 1)


def signal_process_group(child: Child, signal_number: int) -> None:
    """Signal a child that leads a process group, and its descendants."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(child.process.pid, signal_number)


def reap_process_group(child: Child) -> None:
    """Wait until a killed child and its descendants are gone, with their locks and ports."""
    child.process.wait()
    with contextlib.suppress(ChildProcessError):
        while True:
            os.waitpid(-child.process.pid, 0)


def release_process_resources(kept_child_id: int | None = None) -> None:
    """Before `os._exit` or `execve`, run the exit handlers, and kill the descendants that a Task has left.

    The handlers delete its temporary directories and flush its logs.
    """

    def run_exit_handlers() -> None:
        atexit._run_exitfuncs()
        with contextlib.suppress(OSError, ValueError):
            sys.stdout.flush()

    thread = threading.Thread(target=run_exit_handlers, daemon=True)
    thread.start()
    thread.join(EXIT_HANDLER_TIMEOUT_S)
    for child_id in _list_children(os.getpid()):
        if child_id != kept_child_id:
            _kill_process_tree(child_id)
            with contextlib.suppress(ChildProcessError):
                os.waitpid(child_id, 0)


def _list_children(process_id: int) -> list[int]:
    child_ids: list[int] = []
    with contextlib.suppress(OSError):  # The process has exited, or the system is not Linux.
        for thread_directory in Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(OSError):
                child_ids += map(int, (thread_directory / "children").read_text().split())
    return child_ids


def _kill_process_tree(process_id: int) -> None:
    child_ids = _list_children(process_id)
    with contextlib.suppress(ProcessLookupError):
        os.kill(process_id, signal.SIGKILL)
    for child_id in child_ids:
        _kill_process_tree(child_id)


def read_cpu_time(process_id: int) -> float:
    """Return the CPU seconds that all threads of a process have used, or 0 if the system does not tell."""
    clock_id = ctypes.c_int()
    if sys.platform == "linux" and not ctypes.CDLL(None).clock_getcpuclockid(
        process_id, ctypes.byref(clock_id)
    ):
        with contextlib.suppress(OSError):  # The process has just exited.
            return time.clock_gettime(clock_id.value)
    return 0.0


def count_usable_cores() -> int:
    """Return the number of cores that this process may use, by affinity and by container quota."""
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    with contextlib.suppress(OSError, ValueError):
        quota, period = Path("/sys/fs/cgroup/cpu.max").read_text().split()
        return max(1, min(core_count, int(quota) // int(period)))
    return core_count


def raise_descriptor_limit() -> None:
    with contextlib.suppress(ValueError, OSError):
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def run_event_loop(main: Coroutine[Any, Any, T]) -> T:
    """Run `main` on uvloop. An exception in any callback is a bug, so it ends `main` and is raised."""
    errors: list[BaseException] = []

    async def supervise() -> T:
        task = asyncio.ensure_future(main)

        def handle_exception(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
            error = context.get("exception")
            # uvloop raises RuntimeError if a connection closes just as its handshake completes.
            is_transport_error = context["message"].startswith("Fatal error on SSL")
            if error is None or is_transport_error or isinstance(error, ConnectionError | ssl.SSLError):
                logging.getLogger("gpsl.processes").warning("%s: %r", context["message"], error)
            else:
                errors.append(error)
                task.cancel()

        asyncio.get_running_loop().set_exception_handler(handle_exception)
        return await task

    try:
        return uvloop.run(supervise())
    except asyncio.CancelledError:
        if errors:
            raise errors[0] from None
        raise


def _set_process_option(option: int, value: int) -> None:
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(option, value, 0, 0, 0)


def exit_with_parent(parent_id: int) -> None:
    _set_process_option(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_id:
        os._exit(0)


def _run_child(name: str, function_name: str, descriptor: str, parent_id: str) -> None:
    exit_with_parent(int(parent_id))
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C.
    raise_descriptor_limit()
    isolate_loggers()
    configure_logging(name)
    module_name, _, attribute = function_name.partition(":")
    gc.disable()  # Collections take a fifth of an import's time, and find almost nothing.
    function = getattr(importlib.import_module(module_name), attribute)
    gc.freeze()
    gc.enable()
    config = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=typing.get_type_hints(function)["config"])
    try:
        result = function(config, socket.socket(fileno=int(descriptor)))
        if inspect.iscoroutine(result):
            run_event_loop(result)
    except GpslError as error:
        logging.getLogger("gpsl").error("%s", error)
        sys.exit(1)


if __name__ == "__main__":
    with pin_start_directory():
        _run_child(*sys.argv[1:])
