"""Imports a Task so that the user's code that runs in this process is exactly its `TaskCode`.

Each file is read once, when the Task is imported. A later import in a method compiles those bytes, whatever
the file or its cached bytecode holds by then. The Task cannot load any other module of the user.
"""

import contextlib
import importlib
import inspect
import os
import sys
import traceback
import weakref
from collections.abc import Iterator
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, FrameType, ModuleType
from typing import Protocol

from gpsl.errors import TaskRuleError
from gpsl.model.task_code import SourceFile, TaskCode, is_task_file, read_task_code
from gpsl.model.task_data import DataFile, FileAccesses, describe_data_files
from gpsl.settings import split_task_name
from gpsl.source_code import UNCOMPARED_DIGEST, hash_file

_get_library_code = SourceFileLoader.get_code
_execute_library_module = SourceFileLoader.exec_module


class ImportObserver(Protocol):
    def enclose_import(self) -> contextlib.AbstractContextManager[None]: ...


class TaskModules:
    def __init__(self) -> None:
        self._module_name = ""
        """The module name of the Task which `import_module` has executed last."""
        self._files: dict[Path, SourceFile] = {}
        """The source files of the Task in `_module_name`."""
        self._executed_files: list[SourceFile] = []
        """The source files that the Task's import has run."""
        self._codes: dict[str, TaskCode] = {}
        """By the name of a Task's module, once its import has ended."""
        self._data_files: dict[str, dict[str, DataFile]] = {}
        """By the name of a Task's module, and then by the file's name."""
        self._accesses = FileAccesses()
        self._import_directories: set[Path] = set()
        """The entries of `sys.path` that may hold the user's modules."""
        self.import_observers = weakref.WeakSet[ImportObserver]()
        """They enclose each import of a Task's module that a method makes."""

    def has_recent_write(self, path: Path) -> bool:
        return self._accesses.has_recent_write(path)

    def get_write_count(self, path: Path) -> int:
        return self._accesses.get_write_count(path)

    def import_module(self, module_name: str) -> ModuleType:
        if module_name in sys.modules:
            return importlib.import_module(module_name)
        self._module_name, self._files, self._executed_files = module_name, {}, []
        self._codes.pop(module_name, None)
        self._import_directories = {Path(os.path.abspath(entry)) for entry in sys.path}
        # Unlike a finder in `sys.meta_path`, this also covers `importlib.util.spec_from_file_location`.
        SourceFileLoader.get_code = lambda loader, name: self._compile_module(loader, name)  # type: ignore[arg-type, assignment, method-assign]
        SourceFileLoader.exec_module = lambda loader, module: self._execute_module(loader, module)  # type: ignore[arg-type, assignment, method-assign]
        try:
            with self._accesses.record_accesses(module_name) as accesses:
                module = importlib.import_module(module_name)
        except BaseException:
            self._module_name, self._files = "", {}
            raise
        self._codes[module_name] = code = read_task_code(module_name, self._executed_files)
        self._files = {file.path: file for file in code.files}
        self._data_files[module_name] = describe_data_files(accesses, code.files)
        self._accesses.set_source_files(code.files)
        self._add_import_directories()
        return module

    @contextlib.contextmanager
    def record_data_files(self, task_name: str, is_server_only: bool = False) -> Iterator[None]:
        """Add the files that the Task reads in the block. Raise if one has changed since an earlier read."""
        with self._accesses.record_accesses(split_task_name(task_name)[0]) as accesses:
            yield
        if not accesses:
            return
        files = self.get_data_files(task_name)
        for name, file in describe_data_files(
            accesses, self.get_code(task_name).files, is_server_only
        ).items():
            earlier = files.get(name, file)
            if UNCOMPARED_DIGEST in (earlier.digest, file.digest):
                file = file._replace(digest=UNCOMPARED_DIGEST)
            elif earlier.digest != file.digest:
                raise TaskRuleError(
                    f"the Task's file {name} has changed since this process first read it; restore it, or "
                    "restart the process"
                )
            files[name] = file._replace(
                is_server_only=earlier.is_server_only and is_server_only,
                is_written=earlier.is_written or file.is_written,
            )

    def get_data_digests(self, task_name: str) -> dict[str, str]:
        """Return those of the files that the Task has not written, for comparisons with stored ones."""
        files = sorted(self.get_data_files(task_name).items())
        return {name: file.digest.hex() for name, file in files if file.digest != UNCOMPARED_DIGEST}

    def get_data_files(self, task_name: str) -> dict[str, DataFile]:
        return self._data_files.setdefault(split_task_name(task_name)[0], {})

    def get_code(self, task_name: str) -> TaskCode:
        """Return the code of the imported Task `module:Class`. After a plain import, it is read now."""
        module_name = split_task_name(task_name)[0]
        if module_name not in self._codes:
            self._codes[module_name] = read_task_code(module_name, [])
        return self._codes[module_name]

    def has_changed_files(self) -> bool:
        """Return whether a new process would import other code or data than `import_module` has."""
        if not self._module_name:
            return False
        data_files = self._data_files[self._module_name].values()
        if any(file.digest not in (UNCOMPARED_DIGEST, hash_file(file.path)) for file in data_files):
            return True
        importlib.invalidate_caches()
        try:
            files = [file._replace(source=file.path.read_bytes()) for file in self._executed_files]
        except OSError:
            return True
        return read_task_code(self._module_name, files).digest != self._codes[self._module_name].digest

    def _execute_module(self, loader: SourceFileLoader, module: ModuleType) -> None:
        with contextlib.ExitStack() as stack:
            for observer in (
                list(self.import_observers) if Path(loader.path).absolute() in self._files else ()
            ):
                stack.enter_context(observer.enclose_import())
            _execute_library_module(loader, module)

    def _compile_module(self, loader: SourceFileLoader, module_name: str) -> CodeType | None:
        path = Path(loader.path).absolute()
        if path not in self._files and self._is_imported_by_task(SourceFile(module_name, path, b"")):
            file = SourceFile(module_name, path, path.read_bytes())
            if self._module_name in self._codes:
                raise TaskRuleError(
                    f"the Task loads {file.name}, which no import statement names, so the hosts cannot "
                    f"compare that file; import it at the top level of {self._module_name}"
                )
            self._files[path] = file
            self._executed_files.append(file)
        if path in self._files:
            return loader.source_to_code(self._files[path].source, str(path))
        return _get_library_code(loader, module_name)

    def _is_imported_by_task(self, file: SourceFile) -> bool:
        """A library may import the user's module, as `pickle` does, or one that it has generated."""
        if not (self._module_name and is_task_file(file.module_name, str(file.path), self._module_name)):
            return False
        if f"{self._module_name}.".startswith(f"{file.module_name}."):
            return True
        frames = [
            frame
            for frame, _ in traceback.walk_stack(inspect.currentframe())
            if not str(frame.f_globals.get("__name__")).startswith(("importlib", __name__))
        ]
        index = next((i for i, f in enumerate(frames) if Path(f.f_code.co_filename) in self._files), None)
        if index is None:
            return False
        if index == 0 or file.root_directory in {known.root_directory for known in self._files.values()}:
            return True
        if file.path in self._accesses.written_modules or any(map(_is_module_body, frames[:index])):
            return False  # A library has generated it, or needs it for its own import.
        if self._module_name not in self._codes:
            self._add_import_directories()
        return Path(os.path.abspath(file.root_directory)) in self._import_directories

    def _add_import_directories(self) -> None:
        """Add the entries that the Task's import has added. A hidden one is a library's download cache."""
        for directory in (Path(os.path.abspath(entry)) for entry in sys.path):
            if not any(part.startswith(".") for part in directory.parts):
                self._import_directories.add(directory)


def _is_module_body(frame: FrameType) -> bool:
    return frame.f_code.co_name == "<module>" and not frame.f_code.co_filename.startswith("<")


TASK_MODULES = TaskModules()
