"""Makes a delivered package's files win over the modules that a host has installed.

A file with a standard name wins only if the package imports it, since libraries need the standard module.
"""

import os
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType

from gpsl.errors import TaskRuleError
from gpsl.model.task_code import is_task_file, list_directory_imports, list_top_level_imports


class PackageFinder:
    """Python prefers a regular package on any entry of `sys.path` to a directory without `__init__.py`."""

    def __init__(self, directory: Path, task_module_name: str) -> None:
        self._directory = directory
        names = {path.name.removesuffix(".py") for path in directory.iterdir()} & sys.stdlib_module_names
        imported_names = list_top_level_imports(directory, task_module_name) if names else set()
        self._unused_standard_names = names and names - imported_names - list_directory_imports(directory)
        self._used_standard_names = names & imported_names

    def check_imported_modules(self, missing_name: str) -> None:
        missing_path = Path(*missing_name.split("."))
        names = [name for name in sorted(self._used_standard_names) if self._has_module(Path(name))]
        for name in names + list(missing_path.parts[:1] if self._has_module(missing_path) else ()):
            module = sys.modules.get(name)
            origin = getattr(module, "__file__", None) or next(iter(getattr(module, "__path__", ())), "")
            if module and not Path(origin).is_relative_to(self._directory):
                raise TaskRuleError(
                    f"the module {name!r} of Python or of a library hides the Task package's module of that "
                    "name; rename the latter"
                )

    def _has_module(self, path: Path) -> bool:
        return any((self._directory / f"{path}{suffix}").is_file() for suffix in (".py", "/__init__.py"))

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name in self._unused_standard_names:
            return PathFinder.find_spec(name, [entry for entry in sys.path if entry != str(self._directory)])
        location = self._directory.joinpath(*name.split("."))
        spec = PathFinder.find_spec(name, path)
        if spec is None and path is not None and location.with_suffix(".py").is_file():
            raise TaskRuleError(
                f"the installed module {name.partition('.')[0]!r} hides the Task package's module "
                f"{name!r}; add an __init__.py to the package's directory, or rename it"
            )
        if not (spec and spec.origin) or Path(spec.origin).is_relative_to(self._directory):
            return None
        entries = list(sys.path if path is None else path)
        if str(location.parent) not in entries or not any(location.rglob("*.py")):
            return None
        if PathFinder.find_spec(name, entries[: entries.index(str(location.parent))]):
            return None  # The Task has put another directory first.
        if not is_task_file(name, spec.origin, ""):
            return None  # A directory of scripts, such as `datasets`, must not hide a library.
        spec = ModuleSpec(name, None, is_package=True)
        spec.submodule_search_locations = [str(location)]
        return spec


def add_package_directory(directory: Path, start_directory: str, task_module_name: str) -> None:
    """Import from `directory` instead of `start_directory`, which may hold a formerly installed Task."""
    sys.path[:] = [
        str(directory),
        *(entry for entry in sys.path if not _is_start_entry(entry, start_directory)),
    ]
    finders = [finder for finder in sys.meta_path if not isinstance(finder, PackageFinder)]
    finders.insert(finders.index(PathFinder), PackageFinder(directory, task_module_name))
    sys.meta_path[:] = finders


def check_hidden_modules(missing_name: str = "") -> None:
    """Raise if an imported module hides one that the Task needs. The import of `missing_name` has failed."""
    for finder in sys.meta_path:
        if isinstance(finder, PackageFinder):
            finder.check_imported_modules(missing_name)


def has_package_directory() -> bool:
    return any(isinstance(finder, PackageFinder) for finder in sys.meta_path)


def _is_start_entry(entry: str, start_directory: str) -> bool:
    """An entry that the user has put on `PYTHONPATH`, or that holds libraries, stays."""
    is_requested = entry and entry in os.environ.get("PYTHONPATH", "").split(os.pathsep)
    is_start = entry in ("", start_directory)
    return is_start and not is_requested and not Path(start_directory, "gpsl", "__init__.py").exists()
