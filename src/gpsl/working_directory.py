"""Working directories as paths. A Task may call `os.chdir`, and an update may replace the directory.

The start directory is the working directory in which a command was started. The Task is imported from it,
and every child process starts in it.
"""

import contextlib
import os
from collections.abc import Iterator

from gpsl.errors import ConfigurationError

_start_directory: str | None = None


def get_start_directory() -> str:
    """Outside of `pin_start_directory`, return the present working directory."""
    try:
        return _start_directory or os.getcwd()
    except FileNotFoundError:
        raise ConfigurationError("the working directory was deleted; change to an existing one") from None


@contextlib.contextmanager
def pin_start_directory() -> Iterator[None]:
    """Make the present working directory the start directory, for the duration of the block."""
    global _start_directory
    previous, _start_directory = _start_directory, get_start_directory()
    try:
        yield
    finally:
        _start_directory = previous


class WorkingDirectory:
    """A reusable context. Each block starts at the path at which the previous block has ended."""

    def __init__(self, path: str | None = None) -> None:
        self.path = path or get_start_directory()
        self._is_entered = False

    def __enter__(self) -> None:
        try:
            os.chdir(self.path)
            self._is_entered = True
        except OSError:  # A Task that uses no relative path continues without the directory.
            self._is_entered = False

    def __exit__(self, *_: object) -> None:
        if self._is_entered:
            with contextlib.suppress(FileNotFoundError):
                self.path = os.getcwd()


class RestoringDirectory(WorkingDirectory):
    """Starts at the present working directory, and restores the caller's after each block."""

    def __init__(self) -> None:
        super().__init__()
        with contextlib.suppress(FileNotFoundError):
            self.path = os.getcwd()

    def __enter__(self) -> None:
        self._caller_path = RestoringDirectory().path
        super().__enter__()

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        with contextlib.suppress(OSError):
            os.chdir(self._caller_path)
