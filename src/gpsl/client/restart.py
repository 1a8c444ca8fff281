"""Replaces a deployed client's program by `execve`, so that each run's Task gets a new interpreter.

The client keeps its process id, its log and its lock. It gets its original arguments, environment and working
directory, whatever the Task has changed. This module does not import torch.
"""

import contextlib
import os
import signal
import sys
from typing import NoReturn

import msgspec

from gpsl.errors import GpslError
from gpsl.hash_seed import PROCESS_NAME_PATH
from gpsl.processes import release_process_resources
from gpsl.working_directory import get_start_directory

STOP_SIGNALS = signal.SIGTERM, signal.SIGINT
_STATE_VARIABLE = "GPSL_CLIENT_RESTART_STATE"


class RestartState(msgspec.Struct):
    """What the new program inherits."""

    lock_descriptor: int
    """Holds the lock of the state directory."""
    session_process_id: int
    """`Join.process_id`. With another one, the leader could take the client for a second host."""
    reporter_id: int | None
    """The child process that keeps contact with the leader until the new program does."""
    process_name: bytes = b""


def resume_after_restart() -> RestartState | None:
    """Return None at the first start. The caller must already handle `STOP_SIGNALS`."""
    if (text := os.environ.pop(_STATE_VARIABLE, None)) is None:
        return None
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
    state = msgspec.json.decode(text, type=RestartState)
    os.set_inheritable(state.lock_descriptor, False)
    with contextlib.suppress(OSError):
        PROCESS_NAME_PATH.write_bytes(state.process_name)
    return state


def restart_process(environment: dict[str, str], state: RestartState) -> NoReturn:
    """A stop signal that arrives during `execve` stays pending until `resume_after_restart`."""
    release_process_resources(kept_child_id=state.reporter_id)
    with contextlib.suppress(OSError):
        state.process_name = PROCESS_NAME_PATH.read_bytes().removesuffix(b"\n")
    os.set_inheritable(state.lock_descriptor, True)
    environment = environment | {_STATE_VARIABLE: msgspec.json.encode(state).decode()}
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        os.chdir(get_start_directory())
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)
    except OSError as error:
        raise GpslError(f"the client cannot restart itself: {error}") from error
