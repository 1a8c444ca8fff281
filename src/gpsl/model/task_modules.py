"""Imports a Task so that the user's code that runs in this process is exactly its `TaskCode`.

Each file is read once, when the Task is imported. A later import in a method compiles those bytes, whatever
the file or its cached bytecode holds by then. The Task cannot load any other module of the user.
"""

import importlib
import inspect
import sys
import traceback
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType

from gpsl.errors import TaskRuleError
from gpsl.model.task_code import SourceFile, TaskCode, is_task_file, read_task_code
from gpsl.settings import split_task_name

_get_library_code = SourceFileLoader.get_code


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

    def import_module(self, module_name: str) -> ModuleType:
        if module_name in sys.modules:
            return importlib.import_module(module_name)
        self._module_name, self._files, self._executed_files = module_name, {}, []
        self._codes.pop(module_name, None)
        # Unlike a finder in `sys.meta_path`, this also covers `importlib.util.spec_from_file_location`.
        SourceFileLoader.get_code = lambda loader, name: self._compile_module(loader, name)  # type: ignore[arg-type, assignment, method-assign]
        try:
            module = importlib.import_module(module_name)
        except BaseException:
            self._module_name, self._files = "", {}
            raise
        self._codes[module_name] = code = read_task_code(module_name, self._executed_files)
        self._files = {file.path: file for file in code.files}
        return module

    def get_code(self, task_name: str) -> TaskCode:
        """Return the code of the imported Task `module:Class`. After a plain import, it is read now."""
        module_name = split_task_name(task_name)[0]
        if module_name not in self._codes:
            self._codes[module_name] = read_task_code(module_name, [])
        return self._codes[module_name]

    def has_changed_files(self) -> bool:
        """Return whether a new process would import other code than `import_module` has."""
        if not self._module_name:
            return False
        importlib.invalidate_caches()
        try:
            files = [file._replace(source=file.path.read_bytes()) for file in self._executed_files]
        except OSError:
            return True
        return read_task_code(self._module_name, files).digest != self._codes[self._module_name].digest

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
        callers = [
            self._files.get(Path(frame.f_code.co_filename))
            for frame, _ in traceback.walk_stack(inspect.currentframe())
            if not str(frame.f_globals.get("__name__")).startswith(("importlib", __name__))
        ]
        directories = {known_file.root_directory for known_file in self._files.values()}
        return any(callers if file.root_directory in directories else callers[:1])


TASK_MODULES = TaskModules()
