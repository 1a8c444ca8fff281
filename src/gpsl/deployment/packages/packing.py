"""Packs the directory of `gpsl run start --task-dir`.

Hidden files, bytecode, virtual environments, bundles and clients' state directories are omitted. A link, a
special file or any other private key is an error.
"""

import contextlib
import io
import re
import stat
import tarfile
import zipfile
import zlib
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from gpsl.deployment.bundle import BUNDLE_FILE_NAME
from gpsl.deployment.packages.archive import PackageError, check_package_size, encode_archive
from gpsl.settings import split_task_name
from gpsl.transport.key_agreement import KEY_FILE_NAME

_OMITTED_DIRECTORY_MARKERS = BUNDLE_FILE_NAME, KEY_FILE_NAME, "pyvenv.cfg"
_KEY_NAME_PATTERN = re.compile(
    rf"((.*-)?key\.pem|.*\.(key|p12|pfx)|{KEY_FILE_NAME})(\.(gz|bz2|xz|zst))?", re.IGNORECASE
)
_PEM_PRIVATE_KEY = re.compile(rb"-----BEGIN [A-Z0-9 ]{0,32}PRIVATE KEY")


class PackedDirectory(NamedTuple):
    archive: bytes
    file_count: int
    omitted_directories: list[str]
    """The bundles, state directories and virtual environments."""


def pack_directory(directory: Path, task_name: str) -> PackedDirectory:
    """`directory` must contain the module of the Task `task_name`."""
    try:
        paths, omitted_directories = _list_files(directory)
        files = {path.relative_to(directory).as_posix(): _read_file(path) for path in paths}
    except OSError as error:
        raise PackageError(f"--task-dir: cannot read {error.filename}: {error.strerror}") from error
    module_path = split_task_name(task_name)[0].replace(".", "/")
    if files.keys().isdisjoint((f"{module_path}.py", f"{module_path}/__init__.py")):
        raise PackageError(
            f"--task-dir {directory} has no {module_path}.py for training.task = {task_name!r}"
        )
    return PackedDirectory(encode_archive(files), len(files), omitted_directories)


def _list_files(root: Path) -> tuple[list[Path], list[str]]:
    """Return the files to pack, and the omitted directories. No content is read before the size check."""
    files, omitted_directories, directories, byte_count = [], [], [root], 0
    for directory in directories:
        if any((directory / marker).exists() for marker in _OMITTED_DIRECTORY_MARKERS):
            if directory == root:
                raise PackageError(
                    f"--task-dir {root} is a bundle, a state directory or a virtual environment"
                )
            omitted_directories.append(directory.relative_to(root).as_posix())
            continue
        for path in sorted(directory.iterdir()):
            if path.name.startswith(".") or path.name == "__pycache__" or path.suffix == ".pyc":
                continue
            if stat.S_ISDIR((status := path.lstat()).st_mode):
                directories.append(path)
            elif stat.S_ISREG(status.st_mode):
                files.append(path)
                byte_count += status.st_size
                check_package_size(byte_count, len(files))
            else:
                raise PackageError(f"--task-dir: {path} is a link or a special file; replace it with a copy")
    return files, omitted_directories


def _read_file(path: Path) -> bytes:
    content = path.read_bytes()
    names = (PurePosixPath(name).name for name in (path.name, *_list_archived_names(content)))
    if any(map(_KEY_NAME_PATTERN.fullmatch, names)) or _PEM_PRIVATE_KEY.search(content):
        raise PackageError(
            f"--task-dir: {path} contains a private key, which every clinic would receive; move it elsewhere"
        )
    return content


def _list_archived_names(content: bytes) -> list[str]:
    """Return the members of a tar or zip file, which is how a bundle is usually sent to its host."""
    with (
        contextlib.suppress(tarfile.TarError, EOFError, OSError, zlib.error),
        tarfile.open(fileobj=io.BytesIO(content)) as tar_file,
    ):
        return tar_file.getnames()
    with contextlib.suppress(zipfile.BadZipFile, NotImplementedError, ValueError):
        return zipfile.ZipFile(io.BytesIO(content)).namelist()
    return []
