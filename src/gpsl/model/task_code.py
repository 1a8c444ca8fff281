"""Finds the source files that make up a Task's code, and hashes them.

They are the Task's module and the user's modules that it imports, directly or not. The search reads the
import statements and runs none, so every host finds the same files, whichever methods it calls.
"""

import ast
import contextlib
import functools
import hashlib
import importlib.metadata
import importlib.util
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from typing import Any, NamedTuple

from gpsl.model.object_kinds import is_installed_path
from gpsl.source_code import remove_comment_tokens, remove_comments

_LIBRARIES = frozenset({"gpsl", "numpy", "pandas", "scipy", "torch", "torchvision"})
"""The packages that are never the user's code, even if they are built from a checkout."""
_PUBLICATION_FIELD = re.compile(r"^(License\b|Classifier: License|Home-page|Project-URL)(?!: UNKNOWN)", re.M)
_PRIVATE_FIELD = re.compile(r"^(Requires-Dist: gpsl(?![\w.-])|Classifier: Private ::)", re.MULTILINE)
_TOP_LEVEL_NAME = re.compile(r"^\w+(?=/|\.py,)", re.MULTILINE)


class SourceFile(NamedTuple):
    module_name: str
    path: Path
    source: bytes

    @property
    def name(self) -> str:
        """The path below the entry of `sys.path`, such as `models/head.py`. It is equal on all hosts."""
        part_count = self.module_name.count(".") + 1 + (self.path.stem == "__init__")
        return "/".join(self.path.parts[-part_count:])

    @property
    def root_directory(self) -> str:
        return str(self.path).removesuffix(self.name)


@dataclass(frozen=True)
class TaskCode:
    files: list[SourceFile]
    """In sorted order."""
    former_digest: str
    """What release 0.4.0 stored as the `digest` of this code."""

    @functools.cached_property
    def digest(self) -> str:
        """Empty without a file."""
        return _hash_modules((file.module_name, remove_comments(file.source)) for file in self.files)

    @functools.cached_property
    def file_digests(self) -> dict[str, bytes]:
        """By `SourceFile.name`, which two files that are loaded by their paths may share."""
        digests: dict[str, bytes] = {}
        for name, code in sorted((file.name, remove_comments(file.source)) for file in self.files):
            digests[name] = hashlib.sha256(digests.get(name, b"") + code).digest()
        return digests

    def has_digest(self, stored_digest: str) -> bool:
        """An empty `stored_digest`, as before release 0.4.0, matches any code."""
        return stored_digest in ("", self.digest, self.former_digest)

    def contains_text(self, text: bytes) -> bool:
        return any(text in remove_comments(file.source) for file in self.files)


def read_task_code(task_module_name: str, executed_files: list[SourceFile]) -> TaskCode:
    """Add all files that an import statement names to `executed_files`, which the Task's import has run."""
    files, visited_names = list(executed_files), {file.module_name for file in executed_files}

    def add_module(name: str) -> None:
        if name and name not in visited_names:
            visited_names.add(name)
            add_module(name.rpartition(".")[0])
            if (spec := _find_spec(name)) and is_task_file(name, spec.origin or "", task_module_name):
                files.extend(filter(None, [_read_source_file(name, spec)]))

    add_module(task_module_name)
    for file in files:
        for name in _list_imported_names(file):
            add_module(name)
    return TaskCode(sorted(set(files)), _compute_former_digest(task_module_name, executed_files))


def list_top_level_imports(directory: Path, task_module_name: str) -> set[str]:
    """Return the top-level names that the Task imports, if `directory` supplies all modules that it has."""
    names = [task_module_name]
    for name in names:
        imported_names = [name.rpartition(".")[0]]
        location = directory.joinpath(*name.split("."))
        for path in (Path(f"{location}.py"), location / "__init__.py"):
            with contextlib.suppress(OSError, ValueError):
                imported_names += _list_imported_names(SourceFile(name, path, path.read_bytes()))
        names += [item for item in dict.fromkeys(imported_names) if item and item not in names]
    return set(map(_get_package, names))


def list_directory_imports(directory: Path) -> set[str]:
    """Return the top-level names that any file in `directory` imports, other than its own."""
    return {
        package
        for path in directory.rglob("*.py")
        if path.is_file()
        for package in map(_get_package, _list_imported_names(SourceFile("file", path, path.read_bytes())))
        if package != path.relative_to(directory).parts[0].removesuffix(".py")
    }


def _read_source_file(module_name: str, spec: ModuleSpec) -> SourceFile | None:
    """Return None if the file cannot be read. The loader of `spec` also reads from a zip archive."""
    loader: Any = spec.loader
    path = Path(spec.origin or "")
    try:
        source = loader.get_data(str(path)) if hasattr(loader, "get_data") else path.read_bytes()
    except OSError:
        return None
    return SourceFile(module_name, path, source)


def is_task_file(module_name: str, path: str, task_module_name: str) -> bool:
    """Return whether the module at `path` is the user's source, as opposed to a library's."""
    package, task_package = _get_package(module_name), _get_package(task_module_name)
    if package in _LIBRARIES or package == "__main__" or not path.endswith(".py"):
        return False
    directory = SourceFile(module_name, Path(path), b"").root_directory
    is_own = _classify_packages(directory, task_package).get(package, not is_installed_path(path))
    return is_own or package == task_package


@functools.cache
def _classify_packages(directory: str, task_package: str) -> dict[str, bool]:
    """Return, for each top-level module that is installed in `directory`, whether it is the user's.

    The user's distribution contains the Task, requires gpsl, was installed from a project's directory, or is
    unpublished: it has a `Private ::` classifier, or declares neither a license nor a URL.
    """
    is_own_by_package: dict[str, bool] = {}
    for distribution in importlib.metadata.distributions(path=[directory]):
        record, metadata, origin, installer = (
            distribution.read_text(name) or ""
            for name in ("RECORD", "METADATA", "direct_url.json", "INSTALLER")
        )
        packages = set(_TOP_LEVEL_NAME.findall(record))
        is_local = '"dir_info"' in origin and installer.strip() != "conda"  # That names its build directory.
        fields = metadata.partition("\n\n")[0]
        is_private = _PRIVATE_FIELD.search(fields) or not _PUBLICATION_FIELD.search(fields)
        is_own = bool(is_local or is_private or task_package in packages)
        is_own_by_package |= {name: is_own or is_own_by_package.get(name, False) for name in packages}
    return is_own_by_package


def _find_spec(module_name: str) -> ModuleSpec | None:
    """Unlike `importlib.util.find_spec`, this imports no parent package."""
    parent_name, _, name = module_name.rpartition(".")
    if parent_name:
        locations = (parent := _find_spec(parent_name)) and parent.submodule_search_locations
        return PathFinder.find_spec(name, list(locations)) if locations else None
    with contextlib.suppress(ImportError, ValueError):
        return importlib.util.find_spec(name)
    return None


@functools.lru_cache(1024)
def _list_imported_names(file: SourceFile) -> list[str]:
    """Return the absolute names that may be modules. A block that runs only in a script is omitted."""
    try:
        statements = ast.parse(file.source).body
    except (SyntaxError, ValueError):  # The import reports it.
        return []
    package = file.module_name if file.path.stem == "__init__" else file.module_name.rpartition(".")[0]
    names = []
    for statement in statements:
        if not (isinstance(statement, ast.If) and ast.unparse(statement.test) == "__name__ == '__main__'"):
            for name in _iterate_imported_names(statement):
                with contextlib.suppress(ImportError):
                    names.append(importlib.util.resolve_name(name, package))
    return names


def _iterate_imported_names(statement: ast.stmt) -> Iterator[str]:
    for node in ast.walk(statement):
        match node:
            case ast.Import():
                yield from (alias.name for alias in node.names)
            case ast.ImportFrom():
                prefix = "." * node.level + (f"{node.module}." if node.module else "")
                yield from (prefix + alias.name for alias in node.names)
            case ast.Call(args=[ast.Constant(value=str(name)), *_]):
                if ast.unparse(node.func).endswith(("import_module", "__import__")):
                    yield name


def _compute_former_digest(task_module_name: str, executed_files: list[SourceFile]) -> str:
    return _hash_modules(
        (file.module_name, remove_comment_tokens(file.source.replace(b"\r\n", b"\n")))
        for file in executed_files
        if _get_package(file.module_name) == _get_package(task_module_name)
        or not (file.module_name.startswith("_") or is_installed_path(str(file.path)))
    )


def _hash_modules(modules: Iterable[tuple[str, bytes]]) -> str:
    codes = sorted(set(modules))
    return hashlib.sha256(repr(codes).encode()).hexdigest()[:12] if codes else ""


def _get_package(module_name: str) -> str:
    return module_name.partition(".")[0]
