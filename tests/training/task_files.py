"""Writes a Task's files, and imports them as a new process would."""

import contextlib
import importlib
import sys


def write_files(directory, sources):
    for name, source in sources.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(source.encode())
    importlib.invalidate_caches()


def unload_modules(directory):
    for name, module in list(sys.modules.items()):
        if f"{directory}/" in repr(getattr(module, "__dict__", {}).get("__spec__")):
            del sys.modules[name]


@contextlib.contextmanager
def install_files(directory, sources):
    """Make `sources`, which are by relative path, importable in the block."""
    write_files(directory, sources)
    sys.path.insert(0, str(directory))
    try:
        yield
    finally:
        sys.path.remove(str(directory))
        unload_modules(directory)
