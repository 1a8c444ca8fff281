"""Reads a file only while no other process is writing it.

Rules:
- A file is being written for `MIN_FILE_AGE_S` after another process has changed it, or for
  `MIN_OPEN_FILE_AGE_S` while that has it open for writing, unless it has only appended lines.
- No writer blocks the reads indefinitely. A read that has waited `WRITE_TIMEOUT_S` proceeds if lines were
  only appended, or if the reads have failed for `MAX_WRITE_DURATION_S`.
"""

import contextlib
import functools
import glob
import math
import os
import stat
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from gpsl.errors import ConfigurationError
from gpsl.model.task_modules import TASK_MODULES

MIN_FILE_AGE_S = 2.0
MIN_OPEN_FILE_AGE_S = 30.0
"""A spreadsheet program keeps a complete file open."""
WRITE_TIMEOUT_S = 5.0
MAX_WRITE_DURATION_S = 60.0
POLL_INTERVAL_S = 0.25
MAX_MONITOR_COUNT = 1024

_Result = TypeVar("_Result")


class FileVersion(NamedTuple):
    inode: int
    byte_count: int
    modified_at_ns: int


class WriteMonitor:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._version, self._changed_at = read_version(path), time.monotonic()
        if self._version:  # The modification time is in the future if a file server's clock is ahead.
            self._changed_at -= max(0.0, time.time() - self._version.modified_at_ns / 1e9)
        self._last_read_version: FileVersion | None = None
        self._blocked_at = math.inf
        self._write_count = TASK_MODULES.get_write_count(path) - TASK_MODULES.has_recent_write(path)
        """The number of this process's writes before the last read. Its later ones are complete."""

    def measure_age_s(self) -> float:
        """Count from the first observation of a change, because a file server's clock may be behind.

        A file that was renamed to the path is older by the time from its last write to that rename.
        """
        if (version := read_version(self._path)) != self._version:
            former, self._version, self._changed_at = self._version, version, time.monotonic()
            if version and not (former and former.inode == version.inode):
                with contextlib.suppress(OSError):
                    status = self._path.stat()
                    self._changed_at -= max(0.0, status.st_ctime - status.st_mtime)
        return math.inf if version is None else time.monotonic() - self._changed_at

    def try_read(self, read: Callable[[], _Result]) -> tuple[_Result, FileVersion | None] | None:
        """Return None if the file is being written."""
        age_s = self.measure_age_s()
        is_own_write = TASK_MODULES.get_write_count(self._path) != self._write_count
        if self._version != self._last_read_version and not is_own_write:
            if age_s < MIN_FILE_AGE_S:
                return None
            if (
                age_s < MIN_OPEN_FILE_AGE_S
                and not self._has_appended_lines()
                and _has_other_writer(self._path)
            ):
                return None
        result = read()
        return self._finish_read(result) if read_version(self._path) == self._version else None

    def wait_for_read(self, read: Callable[[], _Result]) -> tuple[_Result, FileVersion | None]:
        started_at = time.monotonic()
        while (result := self.try_read(read)) is None:
            if (now := time.monotonic()) >= started_at + WRITE_TIMEOUT_S:
                self._blocked_at = min(self._blocked_at, started_at)
                if self._has_appended_lines() or now >= self._blocked_at + MAX_WRITE_DURATION_S:
                    return self._finish_read(read())
                raise ConfigurationError(
                    f"{self._path} is still being written; replace it by renaming a complete file"
                )
            time.sleep(POLL_INTERVAL_S)
        return result

    def _finish_read(self, result: _Result) -> tuple[_Result, FileVersion | None]:
        self._last_read_version, self._blocked_at = self._version, math.inf
        self._write_count = TASK_MODULES.get_write_count(self._path)
        return result, self._version

    def _has_appended_lines(self) -> bool:
        """Return whether the file has grown since the last read, and ends with a complete line."""
        current, former = self._version, self._last_read_version
        if current and former and current.inode == former.inode and current.byte_count > former.byte_count:
            with contextlib.suppress(OSError), self._path.open("rb") as file:
                file.seek(-1, os.SEEK_END)
                return file.read(1) == b"\n"
        return False


@functools.lru_cache(MAX_MONITOR_COUNT)
def get_write_monitor(path: Path) -> WriteMonitor:
    """A monitor outlives a failed load, so that the retries do not restart its timeouts."""
    return WriteMonitor(path)


def read_version(path: Path) -> FileVersion | None:
    try:
        status = path.stat()
    except (OSError, ValueError):
        return None
    return FileVersion(status.st_ino, status.st_size, status.st_mtime_ns)


def _has_other_writer(path: Path) -> bool:
    """Only the processes that this user may inspect on this host are visible."""
    real_path, own_prefix = os.path.realpath(path), f"/proc/{os.getpid()}/"
    for link in glob.iglob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            is_open = os.readlink(link) == real_path and not link.startswith(own_prefix)
            if is_open and os.lstat(link).st_mode & stat.S_IWUSR:
                return True
    return False
