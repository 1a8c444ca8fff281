"""Reads a labels file only when it is complete, and tracks its later changes.

Rules:
- A dataset's labels never change, because only the Task knows how it maps or filters them. A correction
  increases `correction_count`, and the client then repeats the Task's load within `track_labels_files`.
- A repeated load gets the rows of the first one with their current labels, so it splits them as before.
- That is unsafe if the load has read a table or a sample itself, or if the file has other rows and the Task
  wraps the dataset. Such a load gets no corrections, and a repetition reads the present file.
  The reads of any thread count. Those of native code are invisible, so the import of such a reader counts.
- A row is removed only if a complete file lacks it. Its image is then unreadable in every dataset.
- A missing or invalid file changes nothing. Neither does one that this process has written, because a Task
  may write several tables to one path.
- A row is removed only at the first use after `allow_label_updates`, so consecutive loads are repeatable.
"""

import contextlib
import contextvars
import functools
import itertools
import logging
import math
import os
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import torch

from gpsl.data.file_writes import MIN_OPEN_FILE_AGE_S, FileVersion, get_write_monitor, read_version
from gpsl.data.labels import LabelTable
from gpsl.errors import ConfigurationError
from gpsl.model.task_modules import TASK_MODULES

logger = logging.getLogger(__name__)

MIN_TRUNCATED_FILE_AGE_S = 300.0
"""A file that was rewritten in place, and lacks its last row, is probably an unfinished export."""
MIN_UPDATE_INTERVAL_S = 1.0

_updates_allowed_at = -math.inf
_TRACKED_FILES: contextvars.ContextVar[tuple[Sequence["LabelsFile"], list["LabelsFile"]] | None] = (
    contextvars.ContextVar("tracked_labels_files", default=None)
)
_IS_OWN_READ = contextvars.ContextVar("is_own_read", default=False)
_running_loads: tuple[set[str], ...] = ()
"""The tables that any thread has opened during each running load."""
_NATIVE_READERS = ("polars", "duckdb", "datatable", "pyarrow.csv", "pyarrow.parquet", "pyarrow.dataset")
_TABLE_SUFFIXES = (".csv", ".tsv", ".txt", ".json", ".xlsx", ".parquet", ".npy", ".npz", ".pkl", ".pt")


def allow_label_updates() -> None:
    """Let each `LabelsFile` look for a change of its file at its next use."""
    global _updates_allowed_at
    if (now := time.monotonic()) >= _updates_allowed_at + MIN_UPDATE_INTERVAL_S:
        _updates_allowed_at = now


@contextlib.contextmanager
def track_labels_files(former_files: Sequence["LabelsFile"] = ()) -> Iterator[list["LabelsFile"]]:
    """Yield the files that the block opens. It gets the rows of `former_files`, an earlier block's result."""
    global _running_loads
    files: list[LabelsFile] = []
    opened_tables: set[str] = set()
    _observe_opened_tables()
    token = _TRACKED_FILES.set((former_files, files))
    _running_loads += (opened_tables,)
    try:
        yield files
    finally:
        _TRACKED_FILES.reset(token)
        _running_loads = tuple(tables for tables in _running_loads if tables is not opened_tables)
        has_native_reader = any(name in sys.modules for name in _NATIVE_READERS)
        for file in files:
            file.has_task_table |= bool(opened_tables) or has_native_reader


@functools.cache
def _observe_opened_tables() -> None:
    def handle_event(event: str, arguments: tuple[object, ...]) -> None:
        if event == "open" and _running_loads and not _IS_OWN_READ.get():
            path = os.fsdecode(arguments[0]) if isinstance(arguments[0], str | bytes | os.PathLike) else ""
            if path.lower().endswith(_TABLE_SUFFIXES):
                for tables in _running_loads:
                    tables.add(path)

    sys.addaudithook(handle_event)


def count_corrections(files: Sequence["LabelsFile"]) -> int:
    for file in files:
        file.update_table()
    return sum(file.correction_count for file in files)


def open_labels_file(path: Path, read_table: "functools.partial[LabelTable]") -> "LabelsFile":
    former_files, files = _TRACKED_FILES.get() or ((), [])
    token = _IS_OWN_READ.set(True)
    try:
        table, version = get_write_monitor(path).wait_for_read(read_table)
    finally:
        _IS_OWN_READ.reset(token)
    file = former_files[len(files)] if len(files) < len(former_files) else None
    if not (file and file.repeat_read(read_table, table, version)):
        file = LabelsFile(path, read_table, table, version)
    files.append(file)
    return file


class LabelsFile:
    def __init__(
        self,
        path: Path,
        read_table: "functools.partial[LabelTable]",
        table: LabelTable,
        version: FileVersion | None,
    ) -> None:
        self._path, self._read_table, self._table = path, read_table, table
        self.correction_count = 0
        """The number of later tables that have corrected a label."""
        self._accepted_labels, self._takes_corrections = table.labels, True
        self.has_task_table = False
        """Whether the load has also opened a table itself, such as this file, or has read a sample."""
        self.needs_same_rows = False
        """Whether the Task's own class supplies the samples, and may pair them with other files by row."""
        self._removed_paths: set[str] = set()
        self._removed_suffixes: set[str] = set()
        self._first_version = self._read_version = self._applied_version = version
        self._last_path = table.last_path
        self._pending_table: LabelTable | None = None
        self._pending_until = 0.0
        self._updated_at = _updates_allowed_at
        self._write_count = TASK_MODULES.get_write_count(path)
        self._last_error = ""

    def copy_table(self) -> LabelTable:
        """Return the first table's rows with their current labels. The Task may modify the result."""
        return self._table._replace(paths=list(self._table.paths), labels=self._table.labels.clone())

    def list_corrected_paths(self) -> set[str]:
        """Return the paths whose labels differ from those of the last accepted load."""
        is_corrected = (self._table.labels != self._accepted_labels).any(1)
        return set(itertools.compress(self._table.paths, is_corrected.tolist()))

    def end_correction(self, is_accepted: bool) -> None:
        """After a rejected load, every repetition gets the labels of the last accepted one."""
        if is_accepted:
            self._accepted_labels = self._table.labels
        else:
            self._table, self._takes_corrections = self._table._replace(labels=self._accepted_labels), False

    def has_new_version(self) -> bool:
        return self._is_replaced(self._first_version)

    def is_removed(self, path: str) -> bool:
        """The Task may have added leading directories to `path`, or removed some."""
        self.has_task_table |= bool(_running_loads)
        self.update_table()
        if not self._removed_paths or path in self._path_set:
            return path in self._removed_paths
        suffixes = _list_suffixes(path)
        if path not in self._removed_suffixes and self._removed_paths.isdisjoint(suffixes):
            return False
        kept_paths = self._path_set - self._removed_paths
        return kept_paths.isdisjoint(suffixes) and not any(kept.endswith(f"/{path}") for kept in kept_paths)

    def repeat_read(
        self, read_table: "functools.partial[LabelTable]", table: LabelTable, version: FileVersion | None
    ) -> bool:
        """Take `table` as an update, unless it has other arguments or this process has written it."""
        if repr(read_table.args) != repr(self._read_table.args) or self._is_rewritten_by_task():
            return False
        if self._would_shift_rows(table):
            return False
        if version != self._read_version:
            self._set_pending_table(table, version)
        self._apply_pending_table()
        return True

    def update_table(self) -> None:
        if self._updated_at == _updates_allowed_at:
            return
        self._updated_at = _updates_allowed_at
        if self._is_replaced(self._read_version):
            self._pending_table, version = None, read_version(self._path)
            try:
                if result := get_write_monitor(self._path).try_read(self._read_table):
                    self._set_pending_table(*result)
            except ConfigurationError as error:
                if not isinstance(error.__cause__, OSError):
                    self._read_version = version
                if str(error) != self._last_error:
                    logger.warning("the epoch keeps its previous labels: %s", error)
                self._last_error = str(error)
        self._apply_pending_table()

    @functools.cached_property
    def _path_set(self) -> set[str]:
        return set(self._table.paths)

    def _would_shift_rows(self, table: LabelTable) -> bool:
        has_other_rows = table.paths != self._table.paths
        if self.has_task_table:
            return has_other_rows or not torch.equal(table.labels, self._table.labels)
        return self.needs_same_rows and has_other_rows

    def _is_rewritten_by_task(self) -> bool:
        return TASK_MODULES.get_write_count(self._path) != self._write_count

    def _is_replaced(self, version: FileVersion | None) -> bool:
        return read_version(self._path) not in (None, version) and not self._is_rewritten_by_task()

    def _set_pending_table(self, table: LabelTable, version: FileVersion | None) -> None:
        """A removal waits if the file was rewritten in place, because the writer may be invisible."""
        self._pending_table, self._read_version, self._pending_until = table, version, 0.0
        paths, applied = set(table.paths), self._applied_version
        is_in_place = version and applied and version.inode == applied.inode
        if is_in_place and not self._path_set - self._removed_paths <= paths:
            min_age_s = MIN_OPEN_FILE_AGE_S if self._last_path in paths else MIN_TRUNCATED_FILE_AGE_S
            self._pending_until = time.monotonic() + min_age_s - get_write_monitor(self._path).measure_age_s()

    def _apply_pending_table(self) -> None:
        table = self._pending_table
        if not table or time.monotonic() < self._pending_until:
            return
        self._pending_table, self._applied_version = None, self._read_version
        self._last_path = table.last_path
        row_by_path = {path: row for row, path in enumerate(table.paths)}
        rows = torch.tensor([row_by_path.get(path, -1) for path in self._table.paths], dtype=torch.int64)
        is_listed, labels = rows >= 0, self._table.labels.clone()
        if self._takes_corrections and not self._would_shift_rows(table):
            labels[is_listed] = table.labels[rows[is_listed]]
        removed_paths = self._path_set - row_by_path.keys()
        corrected_count = int((labels != self._table.labels).any(1).sum())
        if corrected_count or removed_paths != self._removed_paths:
            logger.info(
                "%s has changed: %d rows have other labels, and %d are removed",
                self._path,
                corrected_count,
                len(removed_paths),
            )
        self._table, self._removed_paths = self._table._replace(labels=labels), removed_paths
        self._removed_suffixes = {suffix for path in removed_paths for suffix in _list_suffixes(path)}
        self.correction_count += bool(corrected_count)


def _list_suffixes(path: str) -> list[str]:
    parts = str(path).split("/")
    return ["/".join(parts[start:]) for start in range(len(parts))]
