"""Reads a labels file only when it is complete, and applies its later changes to an existing dataset.

Rules:
- A file is being written for `MIN_FILE_AGE_S` after a change, or for `MIN_OPEN_FILE_AGE_S` while another
  process has it open for writing.
- The rows of a dataset keep their indices. A later table corrects their labels and removes or restores
  them, and its new rows wait for the next dataset.
- A missing or invalid file changes nothing. Neither does one that this process has written, because a Task
  may write several tables to one path.
- A dataset changes only at its first use after `allow_label_updates`, so consecutive loads are repeatable.
"""

import contextlib
import glob
import logging
import math
import os
import stat
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import torch

from gpsl.data.labels import LabelTable
from gpsl.errors import ConfigurationError
from gpsl.model.task_modules import TASK_MODULES

logger = logging.getLogger(__name__)

MIN_FILE_AGE_S = 2.0
MIN_OPEN_FILE_AGE_S = 30.0
"""A spreadsheet program keeps a complete file open."""
WRITE_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.25
MIN_UPDATE_INTERVAL_S = 1.0

_updates_allowed_at = -math.inf


class _FileVersion(NamedTuple):
    inode: int
    byte_count: int
    modified_at_ns: int


def allow_label_updates() -> float:
    """Let each `LabelsFile` look for a change of its file at its next use. Return since when."""
    global _updates_allowed_at
    if (now := time.monotonic()) >= _updates_allowed_at + MIN_UPDATE_INTERVAL_S:
        _updates_allowed_at = now
    return _updates_allowed_at


class LabelsFile:
    def __init__(self, path: Path, read_table: Callable[[], LabelTable]) -> None:
        self._path, self._read_table = path, read_table
        self._observed_version, self._observed_at = _read_version(path), time.monotonic()
        deadline = self._observed_at + WRITE_TIMEOUT_S
        while (table := self._read_complete_table()) is None:
            if time.monotonic() > deadline:
                raise ConfigurationError(
                    f"{path} is still being written; replace it by renaming a complete file"
                )
            time.sleep(POLL_INTERVAL_S)
        self.table = table
        """The first one. Later corrections are applied to its labels, unless the Task has modified it."""
        self.removed_paths: set[str] = set()
        self.change_count = 0
        """The number of later tables that have corrected, removed or restored a row."""
        self._paths, self._labels = list(table.paths), table.labels.clone()
        self._first_version = self._read_version = self._observed_version
        self._updated_at = _updates_allowed_at
        self._write_count = TASK_MODULES.get_write_count(path)
        self._last_error = ""

    def has_new_version(self) -> bool:
        return self._is_replaced(self._first_version)

    def is_table_modified(self) -> bool:
        return self.table.paths != self._paths or not torch.equal(self.table.labels, self._labels)

    def update_table(self) -> None:
        if self._updated_at == _updates_allowed_at:
            return
        self._updated_at = _updates_allowed_at
        if not self._is_replaced(self._read_version):
            return
        try:
            if table := self._read_complete_table():
                self._read_version = self._observed_version
                self._apply_table(table)
        except ConfigurationError as error:
            if not isinstance(error.__cause__, OSError):
                self._read_version = self._observed_version
            if str(error) != self._last_error:
                logger.warning("the epoch keeps its previous labels: %s", error)
            self._last_error = str(error)

    def _is_replaced(self, version: _FileVersion | None) -> bool:
        is_changed = _read_version(self._path) not in (None, version)
        return is_changed and TASK_MODULES.get_write_count(self._path) == self._write_count

    def _read_complete_table(self) -> LabelTable | None:
        """Return None if the file is being written."""
        if (version := _read_version(self._path)) != self._observed_version:
            self._observed_version, self._observed_at = version, time.monotonic()
        if version:  # Its modification time is in the future if a file server's clock is ahead.
            age_s = max(time.time() - version.modified_at_ns / 1e9, time.monotonic() - self._observed_at)
            if age_s < MIN_FILE_AGE_S or (age_s < MIN_OPEN_FILE_AGE_S and _has_other_writer(self._path)):
                return None
        table = self._read_table()
        return table if _read_version(self._path) == version else None

    def _apply_table(self, table: LabelTable) -> None:
        row_by_path = {path: row for row, path in enumerate(table.paths)}
        rows = torch.tensor([row_by_path.get(path, -1) for path in self._paths], dtype=torch.int64)
        is_listed, labels = rows >= 0, self._labels.clone()
        labels[is_listed] = table.labels[rows[is_listed]]
        removed_paths = set(self._paths) - row_by_path.keys()
        if removed_paths == self.removed_paths and torch.equal(labels, self._labels):
            return
        corrected_count = int((labels != self._labels).any(1).sum())
        logger.info(
            "%s has changed: %d rows have other labels, and %d are removed",
            self._path,
            corrected_count,
            len(removed_paths),
        )
        if not self.is_table_modified():
            self.table.labels.copy_(labels)
        self._labels, self.removed_paths = labels, removed_paths
        self.change_count += 1


def _read_version(path: Path) -> _FileVersion | None:
    try:
        status = path.stat()
    except (OSError, ValueError):
        return None
    return _FileVersion(status.st_ino, status.st_size, status.st_mtime_ns)


def _has_other_writer(path: Path) -> bool:
    """Only the processes that this user may inspect on this host are visible."""
    real_path, own_prefix = os.path.realpath(path), f"/proc/{os.getpid()}/"
    for link in glob.iglob("/proc/[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            is_open = os.readlink(link) == real_path and not link.startswith(own_prefix)
            if is_open and os.lstat(link).st_mode & stat.S_IWUSR:
                return True
    return False
