"""Gives every process that runs a Task one hash seed, so that a set of strings has one order in all.

Python reads the seed only at its start.
"""

import contextlib
import os
import sys
from pathlib import Path

HASH_SEED_ENVIRONMENT = {"PYTHONHASHSEED": "0"}
PROCESS_NAME_PATH = Path("/proc/self/comm")
_NAME_VARIABLE = "GPSL_PROCESS_NAME"


def restart_with_fixed_hash_seed() -> None:
    """Replace this program by `execve` unless it has the seed, or runs another command line than its own."""
    if (name := os.environ.pop(_NAME_VARIABLE, None)) is not None:
        with contextlib.suppress(OSError):
            PROCESS_NAME_PATH.write_bytes(os.fsencode(name))
        return
    arguments = sys.argv[1:]
    if HASH_SEED_ENVIRONMENT.items() <= os.environ.items() or sys.orig_argv[-len(arguments) :] != arguments:
        return
    name = "gpsl"
    with contextlib.suppress(OSError):
        name = os.fsdecode(PROCESS_NAME_PATH.read_bytes().removesuffix(b"\n"))
    environment = {**os.environ, **HASH_SEED_ENVIRONMENT, _NAME_VARIABLE: name}
    os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)
