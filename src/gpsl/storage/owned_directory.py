"""A directory that gpsl deletes recursively, inside one that a user has named.

A marker file beside it proves that gpsl has created it. The marker is written before the directory, and
deleted after it, so that a crash leaves no directory of gpsl without one.
"""

import contextlib
import errno
import shutil
from pathlib import Path

from gpsl.storage.files import write_file_atomically


def create_owned_directory(directory: Path) -> None:
    """Leave `directory` empty. Raise `FileExistsError` if it exists, and gpsl has not created it."""
    delete_owned_directory(directory)
    if directory.exists() or directory.is_symlink():
        detail = f"gpsl has not created {directory.name!r} in the state directory; move that elsewhere"
        raise FileExistsError(errno.EEXIST, detail, str(directory))
    directory.parent.mkdir(parents=True, exist_ok=True)
    write_file_atomically(_get_marker_path(directory), b"")
    directory.mkdir()


def delete_owned_directory(directory: Path) -> None:
    """Delete `directory` only if `create_owned_directory` has created it."""
    if (marker_path := _get_marker_path(directory)).exists():
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(directory)
        marker_path.unlink()


def _get_marker_path(directory: Path) -> Path:
    return directory.with_name(f"{directory.name}.created-by-gpsl")
