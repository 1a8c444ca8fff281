"""Packs the directory of `gpsl run start --task-dir`.

Hidden files, bytecode, virtual environments, bundles, clients' state directories and the example data are
omitted. A link, a special file or any other private key is an error.
"""

import contextlib
import os
import re
import stat
from pathlib import Path
from typing import NamedTuple

from gpsl.deployment.bundle import BUNDLE_FILE_NAME
from gpsl.deployment.packages.archive import PackageError, check_package_size, encode_archive
from gpsl.deployment.packages.key_search import KeySearch
from gpsl.settings import split_task_name
from gpsl.transport.key_agreement import KEY_FILE_NAME

_OMITTED_DIRECTORY_MARKERS = BUNDLE_FILE_NAME, KEY_FILE_NAME, "pyvenv.cfg"
_IMAGE_HEADER = re.compile(
    rb"\x89PNG|\xff\xd8\xff|II\*\0|MM\0\*|\0{3}\x0cjP|RIFF.{4}WEBP|BM.{4}\0{4}"
    rb"|.{128}DICM|[\x02\x08]\0[\0\x01\x05\x08]\0(UL|OB|CS)",
    re.DOTALL,
)

_FileId = tuple[int, int]
"""The device and the inode, which are equal for every path of a file."""


class PackedDirectory(NamedTuple):
    archive: bytes
    file_count: int
    omitted_directories: list[str]
    """The bundles, state directories and virtual environments."""
    example_paths: list[str]
    """The omitted files and directories of `--example-data`."""
    empty_directories: list[str]
    """Those without a packed file, which an archive cannot hold."""


def pack_directory(
    directory: Path, task_name: str, example_data: Path | None = None, is_delivered: bool = True
) -> PackedDirectory:
    """`directory` must contain the module of the Task `task_name`.

    Without `is_delivered`, the archive is only compared with a run's, so it is not searched for keys.
    """
    try:
        paths, omitted_directories, example_paths, directories = _list_files(
            directory, _list_example_files(example_data, directory) if example_data else set()
        )
        files = {path.relative_to(directory).as_posix(): path.read_bytes() for path in paths}
    except OSError as error:
        raise PackageError(f"--task-dir: cannot read {error.filename}: {error.strerror}") from error
    module_path = split_task_name(task_name)[0].replace(".", "/")
    if files.keys().isdisjoint((f"{module_path}.py", f"{module_path}/__init__.py")):
        raise PackageError(
            f"--task-dir {directory} has no {module_path}.py for training.task = {task_name!r}"
        )
    if example_data and directory.resolve().is_relative_to(example_data.resolve()):
        for path in (path for path, content in files.items() if _IMAGE_HEADER.match(content)):
            raise PackageError(
                f"--task-dir: the image {directory / path} is within --example-data, which is never "
                "delivered; give the example data a directory of its own"
            )
    key_search = KeySearch()
    for path, content in files.items() if is_delivered else ():
        key_search.check_file(str(directory / path), content)
    skipped_paths = (directory / name for name in (*omitted_directories, *example_paths))
    used_directories = {parent for path in (*paths, *skipped_paths) for parent in (path, *path.parents)}
    empty_directories = [
        path.relative_to(directory).as_posix() for path in directories if path not in used_directories
    ]
    return PackedDirectory(
        encode_archive(files), len(files), omitted_directories, example_paths, empty_directories
    )


def _list_files(root: Path, example_ids: set[_FileId]) -> tuple[list[Path], list[str], list[str], list[Path]]:
    """Return the files to pack, both kinds of omitted paths, and the directories. It reads no file."""
    files, omitted_directories, example_paths, directories, byte_count = [], [], [], [root], 0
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
            if _get_file_id(status := path.lstat()) in example_ids:
                example_paths.append(path.relative_to(root).as_posix())
            elif stat.S_ISDIR(status.st_mode):
                directories.append(path)
            elif stat.S_ISREG(status.st_mode):
                files.append(path)
                byte_count += status.st_size
                check_package_size(byte_count, len(files))
            else:
                raise PackageError(f"--task-dir: {path} is a link or a special file; replace it with a copy")
    return files, omitted_directories, example_paths, directories


def _list_example_files(directory: Path, task_directory: Path) -> set[_FileId]:
    """Return all that `directory` leads to, also by links, but not by way of `task_directory`."""
    if directory.is_dir() and directory.samefile(task_directory):
        raise PackageError(
            f"--task-dir {task_directory} is also --example-data, which is never delivered; "
            "give the example data a directory of its own"
        )
    file_ids, paths = {_get_file_id(task_directory.stat())}, [directory]
    for path in paths:
        with contextlib.suppress(OSError):  # The Task cannot read it either.
            if (file_id := _get_file_id(status := path.stat())) not in file_ids:
                file_ids.add(file_id)
                paths += path.iterdir() if stat.S_ISDIR(status.st_mode) else ()
    return file_ids


def _get_file_id(status: os.stat_result) -> _FileId:
    return status.st_dev, status.st_ino
