"""Reads a labels file only when it is complete, and tracks its later changes.

Rules:
- Every load gets the present file, so it agrees with whatever else the Task reads. Only within
  `keep_valid_tables` does a load get the last valid table of an invalid file.
- Only the Task knows how it maps or filters labels. So a corrected or restored row only increases
  `correction_count`, and the client then repeats the Task's load.
- A corrected patient changes no dataset. It only changes `hash_current_patients` and `get_current_patients`.
- A row is removed only if a complete file lacks it. Its image is then unreadable in every dataset.
- A missing or invalid file changes nothing. Neither does one that this process has written, because a Task
  may write several tables to one path.
- A row is removed only at the first use after `allow_label_updates`, so consecutive loads are repeatable.
"""

import contextlib
import contextvars
import functools
import hashlib
import logging
import math
import time
import weakref
from collections.abc import Iterator, Sequence
from pathlib import Path

import torch

from gpsl.data.file_writes import MIN_OPEN_FILE_AGE_S, FileVersion, get_write_monitor, read_version
from gpsl.data.labels import LabelTable
from gpsl.data.patients import remove_placeholders
from gpsl.errors import ConfigurationError
from gpsl.model.task_modules import TASK_MODULES

logger = logging.getLogger(__name__)

MIN_TRUNCATED_FILE_AGE_S = 300.0
"""A file that was rewritten in place, and lacks its last row, is probably an unfinished export."""
MIN_UPDATE_INTERVAL_S = 1.0
MAX_SHARED_TABLE_COUNT = 4

_updates_allowed_at = -math.inf
_TRACKED_FILES: contextvars.ContextVar[list["LabelsFile"] | None] = contextvars.ContextVar(
    "tracked_labels_files", default=None
)
_KEPT_FILES: contextvars.ContextVar[tuple[Sequence["LabelsFile"], list[Exception]] | None] = (
    contextvars.ContextVar("kept_labels_files", default=None)
)
_last_updates: dict[str, tuple[LabelTable, FileVersion | None]] = {}
"""By `LabelsFile.key`, so that the open epochs share one read of a changed file."""
_used_files: "weakref.WeakSet[LabelsFile]" = weakref.WeakSet()
_table_update_count = 0


def allow_label_updates() -> None:
    """Let each `LabelsFile` look for a change of its file at its next use."""
    global _updates_allowed_at
    if (now := time.monotonic()) >= _updates_allowed_at + MIN_UPDATE_INTERVAL_S:
        _updates_allowed_at = now


@contextlib.contextmanager
def track_labels_files() -> Iterator[list["LabelsFile"]]:
    """Yield the files that the block opens."""
    files: list[LabelsFile] = []
    token = _TRACKED_FILES.set(files)
    try:
        yield files
    finally:
        _TRACKED_FILES.reset(token)


@contextlib.contextmanager
def keep_valid_tables(files: Sequence["LabelsFile"]) -> Iterator[list[Exception]]:
    """Let the block open an invalid one of `files` with its last valid table. Yield the omitted errors."""
    errors: list[Exception] = []
    token = _KEPT_FILES.set((files, errors))
    try:
        yield errors
    finally:
        _KEPT_FILES.reset(token)


def count_corrections(files: Sequence["LabelsFile"]) -> int:
    for file in files:
        file.update_table()
    return sum(file.correction_count for file in files)


def count_table_updates() -> int:
    """Update each file that this process has used. A forked process has the tables of one such count."""
    count_corrections(list(_used_files))
    return _table_update_count


def hash_loaded_patients(files: Sequence["LabelsFile"]) -> frozenset[bytes]:
    """Return a digest of the paths and the patients that a load has got from each file that names any."""
    return frozenset(file.loaded_patients_digest for file in files) - {b""}


def hash_current_patients(files: Sequence["LabelsFile"]) -> frozenset[bytes]:
    """Return `hash_loaded_patients` with the later corrections. An added or removed row is none."""
    for file in files:
        file.update_table()
    return frozenset(file.get_current_patients_digest() for file in files) - {b""}


def open_labels_file(path: Path, read_table: "functools.partial[LabelTable]") -> "LabelsFile":
    try:
        file = LabelsFile(path, read_table, *get_write_monitor(path).wait_for_read(read_table))
    except ConfigurationError as error:
        kept_files, errors = _KEPT_FILES.get() or ((), [])
        former = next((file for file in kept_files if file.key == repr(read_table.args)), None)
        if former is None or isinstance(error.__cause__, OSError):  # A missing file may be an outage.
            raise
        errors.append(error)
        file = LabelsFile(path, read_table, former.applied_table, former.applied_version)
    if (files := _TRACKED_FILES.get()) is not None:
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
        self.key = repr(read_table.args)
        """Equal for the same file and the same columns."""
        self.correction_count = 0
        """The number of later tables that have corrected a label or restored a row."""
        self._current_labels = table.labels
        self._current_patients = table.patients or [None] * len(table.paths)
        self._corrected_patients_digest: bytes | None = None
        self._removed_paths: set[str] = set()
        self._removed_suffixes: set[str] = set()
        self._first_version = self._read_version = self.applied_version = version
        self.applied_table = table
        """The last valid table whose changes have taken effect."""
        self._pending_table: LabelTable | None = None
        self._pending_until = 0.0
        self._pending_removals: set[str] = set()
        self._updated_at = _updates_allowed_at
        self._write_count = TASK_MODULES.get_write_count(path)
        self._last_error = ""

    @functools.cached_property
    def loaded_patients_digest(self) -> bytes:
        return _hash_patients(self._table.paths, self._table.patients or [])

    def get_current_patients_digest(self) -> bytes:
        digest = self._corrected_patients_digest
        return self.loaded_patients_digest if digest is None else digest

    def get_current_patients(self) -> dict[str, str]:
        """Return the last known patient of each path of the first table that has one."""
        patients = zip(self._table.paths, remove_placeholders(self._current_patients), strict=True)
        return {path: patient for path, patient in patients if patient}

    def get_corrected_patients(self) -> dict[str, str]:
        """Return the entries of `get_current_patients` that differ from the first table."""
        self.update_table()
        if self._corrected_patients_digest is None:
            return {}
        loaded = dict(zip(self._table.paths, self._table.patients or [], strict=False))
        return {
            path: patient
            for path, patient in self.get_current_patients().items()
            if patient != loaded.get(path)
        }

    def get_patient_corrections(self) -> dict[tuple[str, str | None], str]:
        """Return `get_corrected_patients` by the path and its patient in the first table."""
        if not (corrected := self.get_corrected_patients()):
            return {}
        loaded = dict(zip(self._table.paths, remove_placeholders(self._table.patients or []), strict=False))
        return {(path, loaded.get(path)): patient for path, patient in corrected.items()}

    def copy_table(self) -> LabelTable:
        """Return the first table. The Task may modify the result."""
        return self._table._replace(paths=list(self._table.paths), labels=self._table.labels.clone())

    def has_new_version(self) -> bool:
        return self._is_replaced(self._first_version)

    def is_removed(self, path: str) -> bool:
        """The Task may have added leading directories to `path`, or removed some."""
        _used_files.add(self)
        self.update_table()
        if not self._removed_paths or path in self._path_set:
            return path in self._removed_paths
        suffixes = _list_suffixes(path)
        if path not in self._removed_suffixes and self._removed_paths.isdisjoint(suffixes):
            return False
        kept_paths = self._path_set - self._removed_paths
        return kept_paths.isdisjoint(suffixes) and not any(kept.endswith(f"/{path}") for kept in kept_paths)

    def update_table(self) -> None:
        if self._updated_at == _updates_allowed_at:
            return
        self._updated_at = _updates_allowed_at
        self._read_new_version()
        self._apply_pending_table()

    def observe_rewrite(self) -> None:
        """Start the wait for a changed file now, so that it has ended by an idle client's next request."""
        get_write_monitor(self._path).measure_age_s()
        current, former = read_version(self._path), self._read_version
        if current and former and current.inode == former.inode:  # Later appends would hide its time.
            self._read_new_version()

    def _read_new_version(self) -> None:
        if self._is_replaced(self._read_version):
            self._pending_table, version = None, read_version(self._path)
            try:
                if result := self._try_read_table(version):
                    self._set_pending_table(*result)
            except ConfigurationError as error:
                if not isinstance(error.__cause__, OSError):
                    self._read_version = version
                if str(error) != self._last_error:
                    logger.warning("the epoch keeps its previous labels: %s", error)
                self._last_error = str(error)

    @functools.cached_property
    def _path_set(self) -> set[str]:
        return set(self._table.paths)

    def _try_read_table(self, version: FileVersion | None) -> tuple[LabelTable, FileVersion | None] | None:
        result = _last_updates.pop(self.key, None)
        if not result or result[1] != version:
            result = get_write_monitor(self._path).try_read(self._read_table)
        if result:
            _last_updates[self.key] = result
            for key in list(_last_updates)[:-MAX_SHARED_TABLE_COUNT]:
                del _last_updates[key]
        return result

    def _is_rewritten_by_task(self) -> bool:
        return TASK_MODULES.get_write_count(self._path) != self._write_count

    def _is_replaced(self, version: FileVersion | None) -> bool:
        return read_version(self._path) not in (None, version) and not self._is_rewritten_by_task()

    def _set_pending_table(self, table: LabelTable, version: FileVersion | None) -> None:
        """A removal waits if the file was rewritten in place, because the writer may be invisible.

        A later version that lacks the same rows, after an append or an export, does not restart the wait.
        """
        applied, paths = self.applied_version, set(table.paths)
        is_in_place = version and applied and version.inode == applied.inode
        removals = self._path_set - self._removed_paths - paths if is_in_place else set()
        if not removals:
            self._pending_until = 0.0
        elif removals != self._pending_removals:
            min_age_s = (
                MIN_OPEN_FILE_AGE_S if self.applied_table.last_path in paths else MIN_TRUNCATED_FILE_AGE_S
            )
            self._pending_until = time.monotonic() + min_age_s - get_write_monitor(self._path).measure_age_s()
        self._pending_table, self._read_version, self._pending_removals = table, version, removals

    def _apply_pending_table(self) -> None:
        global _table_update_count
        table = self._pending_table
        if not table or time.monotonic() < self._pending_until:
            return
        self._pending_table, self.applied_version = None, self._read_version
        self.applied_table, self._pending_removals = table, set()
        row_by_path = {path: row for row, path in enumerate(table.paths)}
        rows = torch.tensor([row_by_path.get(path, -1) for path in self._table.paths], dtype=torch.int64)
        is_listed, labels = rows >= 0, self._current_labels.clone()
        labels[is_listed] = table.labels[rows[is_listed]]
        self._update_patients(table, rows.tolist())
        removed_paths = self._path_set - row_by_path.keys()
        corrected_count = int((labels != self._current_labels).any(1).sum())
        if corrected_count or removed_paths != self._removed_paths:
            _table_update_count += 1
            logger.info(
                "%s has changed: %d rows have other labels, and %d are removed",
                self._path,
                corrected_count,
                len(removed_paths),
            )
        self.correction_count += bool(corrected_count or self._removed_paths - removed_paths)
        self._current_labels, self._removed_paths = labels, removed_paths
        self._removed_suffixes = {suffix for path in removed_paths for suffix in _list_suffixes(path)}

    def _update_patients(self, table: LabelTable, rows: list[int]) -> None:
        """`rows` has the row in `table` of each path of the first table, or -1 if it is removed."""
        cells = table.patients or [None] * len(table.paths)
        patients = [
            cells[row] if row >= 0 else former
            for row, former in zip(rows, self._current_patients, strict=True)
        ]
        if patients != self._current_patients:
            self._current_patients = patients
            self._corrected_patients_digest = _hash_patients(self._table.paths, patients)


def _hash_patients(paths: list[str], patients: Sequence[str | None]) -> bytes:
    return hashlib.sha256(ascii((paths, patients)).encode()).digest() if any(patients) else b""


def _list_suffixes(path: str) -> list[str]:
    parts = str(path).split("/")
    return ["/".join(parts[start:]) for start in range(len(parts))]
