"""Gives every process that runs a Task one hash seed, so that a set of strings has one order in all.

Python reads the seed only at its start.
"""

import contextlib
import os
import sys
from pathlib import Path

PROCESS_NAME_PATH = Path("/proc/self/comm")
_NAME_VARIABLE = "GPSL_PROCESS_NAME"


def get_hash_seed_environment() -> dict[str, str]:
    """A seed that the user has fixed stays, since a run in progress may depend on it."""
    seed = os.environ.get("PYTHONHASHSEED", "")
    return {"PYTHONHASHSEED": seed if seed.isdecimal() else "0"}


def restart_with_fixed_hash_seed() -> None:
    """Replace this program by `execve` unless it has the seed, or runs another command line than its own."""
    if (name := os.environ.pop(_NAME_VARIABLE, None)) is not None:
        with contextlib.suppress(OSError):
            PROCESS_NAME_PATH.write_bytes(os.fsencode(name))
        return
    arguments, variables = sys.argv[1:], get_hash_seed_environment()
    if variables.items() <= os.environ.items() or sys.orig_argv[-len(arguments) :] != arguments:
        return
    name = "gpsl"
    with contextlib.suppress(OSError):
        name = os.fsdecode(PROCESS_NAME_PATH.read_bytes().removesuffix(b"\n"))
    environment = {**os.environ, **variables, _NAME_VARIABLE: name}
    os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)
