"""Makes a delivered package's files win over the modules that a host has installed."""

import os
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType

from gpsl.errors import TaskRuleError
from gpsl.model.task_code import is_task_file


class PackageFinder:
    """Python prefers a regular package on any entry of `sys.path` to a directory without `__init__.py`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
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


def add_package_directory(directory: Path, start_directory: str) -> None:
    """Import from `directory` instead of `start_directory`, which may hold a formerly installed Task."""
    sys.path[:] = [
        str(directory),
        *(entry for entry in sys.path if not _is_start_entry(entry, start_directory)),
    ]
    finders = [finder for finder in sys.meta_path if not isinstance(finder, PackageFinder)]
    finders.insert(finders.index(PathFinder), PackageFinder(directory))
    sys.meta_path[:] = finders


def has_package_directory() -> bool:
    return any(isinstance(finder, PackageFinder) for finder in sys.meta_path)


def _is_start_entry(entry: str, start_directory: str) -> bool:
    """An entry that the user has put on `PYTHONPATH`, or that holds libraries, stays."""
    is_requested = entry and entry in os.environ.get("PYTHONPATH", "").split(os.pathsep)
    is_start = entry in ("", start_directory)
    return is_start and not is_requested and not Path(start_directory, "gpsl", "__init__.py").exists()
