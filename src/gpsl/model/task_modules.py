"""Tracks a Task's modules, so that a process that serves many runs has its new code."""

import hashlib
import importlib
import linecache
import sys
import time
from pathlib import Path
from types import ModuleType

from gpsl.model.hidden_state import clear_source_cache
from gpsl.model.object_kinds import is_installed_module
from gpsl.source_code import remove_comments


class TaskModules:
    """Covers the Task's own package and all modules that are not installed, unless imported before."""

    def __init__(self) -> None:
        self._module_name = ""
        self._earlier_names: set[str] = set()
        self._imported_at = 0.0
        self._sources: dict[str, bytes] = {}
        """Of the modules that the import itself has loaded. A method may import others later."""

    def import_module(self, module_name: str) -> ModuleType:
        if module_name == self._module_name or module_name in sys.modules:
            return importlib.import_module(module_name)
        self.unload_modules()
        self._module_name, self._earlier_names, self._imported_at = module_name, set(sys.modules), time.time()
        try:
            module = importlib.import_module(module_name)
        except BaseException:
            self.unload_modules()
            raise
        self._sources = {name: _read_source(path) for name, path in self._find_paths().items()}
        return module

    def compute_digest(self, module_name: str) -> str:
        """Return a digest of the imported code, or an empty string if the module is not tracked."""
        if module_name != self._module_name or not self._sources:
            return ""
        codes = [(name, remove_comments(source)) for name, source in sorted(self._sources.items())]
        return hashlib.sha256(repr(codes).encode()).hexdigest()[:12]

    def get_sources(self, module_name: str) -> dict[str, bytes]:
        """Return the imported content of each file that the digest covers, by absolute path."""
        paths = self._find_paths() if module_name == self._module_name else {}
        return {str(paths[name].absolute()): self._sources[name] for name in self._sources if name in paths}

    def contains_text(self, text: bytes) -> bool:
        return any(text in source and text in remove_comments(source) for source in self._sources.values())

    def unload_changed_modules(self) -> bool:
        """Unload all modules if the file of one has changed since the import, and return whether one has."""
        has_changed = any(self._has_changed(name, path) for name, path in self._find_paths().items())
        if has_changed:
            self.unload_modules()
        return has_changed

    def unload_modules(self) -> None:
        for name in self._find_paths():
            del sys.modules[name]
            parent, _, attribute = name.rpartition(".")
            if parent in sys.modules:  # `from parent import attribute` would find it there.
                vars(sys.modules[parent]).pop(attribute, None)
        self._module_name, self._sources = "", {}
        importlib.invalidate_caches()
        linecache.checkcache()
        clear_source_cache()

    def _has_changed(self, name: str, path: Path) -> bool:
        if name in self._sources:
            return _read_source(path) != self._sources[name]
        return path.is_file() and path.stat().st_ctime >= self._imported_at

    def _find_paths(self) -> dict[str, Path]:
        paths = {}
        for name in sys.modules.keys() - self._earlier_names if self._module_name else ():
            package = name.partition(".")[0]
            origin = getattr(getattr(sys.modules[name], "__dict__", {}).get("__spec__"), "origin", None) or ""
            is_own = package == self._module_name.partition(".")[0]
            if package != "gpsl" and origin.endswith(".py") and (is_own or _is_local_module(name)):
                paths[name] = Path(origin)
        return paths


def _is_local_module(name: str) -> bool:
    """Libraries import generated files from temporary directories, as private modules or submodules."""
    return not (
        name.startswith("_") or is_installed_module(name) or is_installed_module(name.partition(".")[0])
    )


def _read_source(path: Path) -> bytes:
    try:
        return path.read_bytes().replace(b"\r\n", b"\n")
    except (FileNotFoundError, NotADirectoryError):
        return b""


TASK_MODULES = TaskModules()
