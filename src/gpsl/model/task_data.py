"""Records the data files that a Task reads from its own directories while it defines its model.

That is at its import, in its constructor and in its model builders. Such a file, like a label table, is as
much a part of the Task as its code. A file that the Task writes is a cache or a log, and is not compared.
"""

import collections
import contextlib
import hashlib
import inspect
import os
import re
import sys
import threading
import traceback
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import torch

from gpsl.model.object_kinds import is_installed_path
from gpsl.model.task_code import SourceFile, is_task_file
from gpsl.source_code import CACHED_DIGEST, UNCOMPARED_DIGEST, hash_file

RECENT_WRITE_COUNT = 64
_SOURCE_READERS = "importlib._bootstrap", "zipimport", "linecache", "tokenize", "gpsl.model.task_"
"""These modules read `.py` files to import or to display them."""
_GENERATED_NAME = re.compile(r"\..*|__pycache__|.*\.(egg|dist)-info")
_ANY_CONTENT = b"any content"
"""In the marker of an output, such as a history of metrics, which may change again at any time."""


class DataFile(NamedTuple):
    path: Path
    digest: bytes
    is_server_only: bool
    """Whether only `build_server_model` has read it, which no client calls."""
    is_written: bool = False
    """Whether this process has written it while it defined the model."""

    @property
    def shared_digest(self) -> bytes:
        return CACHED_DIGEST if self.digest == UNCOMPARED_DIGEST and not self.is_written else self.digest


class FileAccesses:
    """Observes `open` through an audit hook, which also sees the calls of libraries."""

    def __init__(self) -> None:
        self.written_modules: set[Path] = set()
        """The `.py` files that this process has generated."""
        self._accesses: dict[Path, bool] | None = None
        self._write_counts: dict[Path, int] = {}
        self._recent_writes: collections.deque[Path] = collections.deque(maxlen=RECENT_WRITE_COUNT)
        self._is_observing = False
        self._thread_id = 0
        self._task_module_name = ""
        self._source_paths: set[str] = set()
        self._own_directories: dict[Path, Path] = {}
        self._marked_outputs: set[Path] = set()

    def set_source_files(self, source_files: list[SourceFile]) -> None:
        """From now on, mark what their code writes outside `record_accesses`."""
        self._source_paths = {str(file.path) for file in source_files}
        self._own_directories = _list_own_directories(source_files)

    @contextlib.contextmanager
    def record_accesses(self, task_module_name: str) -> Iterator[dict[Path, bool]]:
        """Yield whether each file that this thread opens in the block was opened for writing."""
        self._start_observing()
        outer = self._accesses, self._thread_id, self._task_module_name
        accesses: dict[Path, bool] = {}
        self._accesses, self._thread_id = accesses, threading.get_ident()
        self._task_module_name = task_module_name
        try:
            yield accesses
        finally:
            self._accesses, self._thread_id, self._task_module_name = outer
            self._marked_outputs.clear()

    def get_write_count(self, path: Path) -> int:
        """Return how often this process has written or replaced `path` since the first call for it."""
        self._start_observing()
        return self._write_counts.setdefault(Path(os.path.abspath(path)), 0)

    def has_recent_write(self, path: Path) -> bool:
        """Return whether `path` is among the last `RECENT_WRITE_COUNT` files that this process wrote."""
        self._start_observing()
        return Path(os.path.abspath(path)) in self._recent_writes.copy()

    def _start_observing(self) -> None:
        if not self._is_observing:
            self._is_observing = True
            sys.addaudithook(self._handle_event)
            self._observe_saved_tensors()

    def _observe_saved_tensors(self) -> None:
        """`torch.save` opens its file in native code, while `torch.load` calls `open`."""
        open_writer = torch.serialization._open_zipfile_writer

        def open_observed_writer(name_or_buffer: Any) -> Any:
            self._add_access(name_or_buffer, True)
            return open_writer(name_or_buffer)

        torch.serialization._open_zipfile_writer = open_observed_writer

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open":
            self._add_access(arguments[0], bool(arguments[2] & (os.O_WRONLY | os.O_RDWR)))
        elif event == "os.rename":
            self._add_access(arguments[1], True)

    def _add_access(self, file: object, is_write: bool) -> None:
        accesses = self._accesses if self._thread_id == threading.get_ident() else None
        if (accesses is None and not is_write) or not isinstance(file, str | bytes | os.PathLike):
            return
        try:
            path = Path(os.path.abspath(os.fsdecode(file)))
        except OSError:  # The working directory was deleted, so the call fails too.
            return
        if is_write:
            self._recent_writes.append(path)
        if is_write and path in self._write_counts:
            self._write_counts[path] += 1
        if is_write and path.suffix == ".py":
            self.written_modules.add(path)
        if accesses is not None and path.suffix != ".pyc" and (is_write or self._is_task_read(path)):
            accesses[path] = is_write or accesses.get(path, False)
        elif accesses is None and path not in self._marked_outputs and "__pycache__" not in path.parts:
            self._mark_output(path)

    def _mark_output(self, path: Path) -> None:
        """The walk of the stack comes last, because a client writes its state files for every request."""
        if not (directory := _find_directory(path, self._own_directories)):
            return
        frames = traceback.walk_stack(inspect.currentframe())
        if any(frame.f_code.co_filename in self._source_paths for frame, _ in frames):
            self._marked_outputs.add(path)
            _write_marker(path, directory, _ANY_CONTENT)

    def _is_task_read(self, path: Path) -> bool:
        """Return False for the loading of source code, and for what a library reads at its own import."""
        frames = [
            (str(frame.f_globals.get("__name__")), frame.f_code)
            for frame, _ in traceback.walk_stack(inspect.currentframe())
        ]
        if sum(code is FileAccesses._is_task_read.__code__ for _, code in frames) > 1:
            return False  # `is_task_file` reads the metadata of a distribution.
        reader = next((name for name, _ in frames if name != __name__ and not name.startswith("pathlib")), "")
        if path.suffix in (".py", ".zip") and reader.startswith(_SOURCE_READERS):
            return False
        for name, code in frames:
            if code.co_name == "<module>" and name in sys.modules and name != "__main__":
                return is_task_file(name, code.co_filename, self._task_module_name)
        return True


def describe_data_files(
    accesses: dict[Path, bool], source_files: list[SourceFile], is_server_only: bool = False
) -> dict[str, DataFile]:
    """Return the accessed files of the directories of `source_files`, by a name that all hosts share."""
    prefixes, data_files = _list_own_directories(source_files), {}
    for path, is_written in accesses.items():
        if not (directory := _find_directory(path, prefixes)):
            continue
        name = prefixes[directory] / path.relative_to(directory)
        is_library_file = is_installed_path(str(path)) and not is_installed_path(f"{directory}/")
        is_source = any(name == Path(file.name) for file in source_files)
        if is_source or is_library_file or any(map(_GENERATED_NAME.fullmatch, name.parts)):
            continue
        if digest := _compute_digest(path, is_written, directory):
            data_files[ascii(str(name))[1:-1]] = DataFile(path, digest, is_server_only, is_written)
    return data_files


def _compute_digest(path: Path, is_written: bool, directory: Path) -> bytes:
    """A marker among the bytecode lets later processes recognize written content as the Task's own."""
    digest = hash_file(path)
    if is_written and digest:
        _write_marker(path, directory, digest)
    with contextlib.suppress(OSError):
        is_written = is_written or _get_marker_path(path, directory).read_bytes() in (digest, _ANY_CONTENT)
    return UNCOMPARED_DIGEST if is_written else digest


def _get_marker_path(path: Path, directory: Path) -> Path:
    name_digest = hashlib.sha256(bytes(path.relative_to(directory))).hexdigest()
    return directory / "__pycache__" / f"{name_digest}.written-by-task"


def _write_marker(path: Path, directory: Path, content: bytes) -> None:
    with contextlib.suppress(OSError):
        (marker_path := _get_marker_path(path, directory)).parent.mkdir(exist_ok=True)
        marker_path.write_bytes(content)


def _find_directory(path: Path, directories: Iterable[Path]) -> Path | None:
    """Return the outermost of `directories` that contains `path`."""
    parents = (parent for parent in directories if path.parts[:-1][: len(parent.parts)] == parent.parts)
    return min(parents, key=lambda parent: len(parent.parts), default=None)


def find_own_file(name: str, source_files: list[SourceFile]) -> Path | None:
    """Return the path of the data file `name` in the directories of `source_files`, if it exists."""
    if any(_GENERATED_NAME.fullmatch(part) for part in Path(name).parts) or os.path.isabs(name):
        return None
    directories = _list_own_directories(source_files).items()
    paths = (
        path / Path(name).relative_to(prefix)
        for path, prefix in directories
        if Path(name).is_relative_to(prefix)
    )
    return next(filter(os.path.isfile, paths), None)


def _list_own_directories(source_files: Iterable[SourceFile]) -> dict[Path, Path]:
    """Map each directory to its path below the entry of `sys.path`. Libraries share an installed entry."""
    prefixes = {}
    for file in source_files:
        root, package = Path(file.root_directory), Path(file.name.partition("/")[0])
        directories = {root / package: package} if "/" in file.name else {}
        if root != root.parent and not is_installed_path(file.root_directory):
            directories[root] = Path()
        for directory, prefix in directories.items():
            prefixes[directory] = prefixes[directory.resolve()] = prefix
    return prefixes
