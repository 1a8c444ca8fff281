"""The archive of a Task package.

Format 1 is `MAGIC`, one frame with a MessagePack list of `ArchiveMember`s, and the members' contents in that
order. It has no links, modes, times or compression. So equal files give an equal digest, and an extraction
writes fewer bytes than the archive has. A script or an ELF program is extracted as executable.
"""

import contextlib
import errno
import hashlib
import importlib.util
import itertools
import os
import re
import shutil
import stat
import struct
import sys
import tempfile
import unicodedata
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path, PurePosixPath
from typing import Annotated

import msgspec

from gpsl.errors import ConfigurationError
from gpsl.settings import ArchiveSegment, split_task_name
from gpsl.storage.owned_directory import create_owned_directory, delete_owned_directory
from gpsl.transport.framing import HEADER
from gpsl.working_directory import get_start_directory

MAGIC = b"gpsl task package 1\n"
MAX_PACKAGE_BYTES = 2**30
MAX_FILE_COUNT = 10_000
MAX_PATH_BYTES = 255
MAX_SEGMENTED_FILES = 64
MIN_SEGMENTED_BYTES = 2**16
TASK_DIRECTORY_NAME = "delivered-task"
"""Where a replica or a client extracts a package, in its state directory."""
_PROGRAM_HEADERS = b"#!", b"\x7fELF"
_UNSAFE_CHARACTER = re.compile(r"[\\\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")
"""Also line separators, and the marks with which a path would read differently in `gpsl package show`."""


class PackageError(ConfigurationError):
    """A package cannot be built, or must not run. The message names no client's data."""


class ExtractionError(PackageError):
    """This host cannot write the package's files now."""


class ArchiveMember(msgspec.Struct, frozen=True, array_like=True):
    path: str
    byte_count: Annotated[int, msgspec.Meta(ge=0)]


def encode_archive(files: Mapping[str, bytes]) -> bytes:
    """`files` maps each relative path to its content."""
    paths = sorted(files)
    _check_paths(paths)
    index = msgspec.msgpack.encode([ArchiveMember(path, len(files[path])) for path in paths])
    archive = b"".join([MAGIC, HEADER.pack(len(index)), index, *(files[path] for path in paths)])
    check_package_size(len(archive), len(paths))
    return archive


def decode_archive(archive: bytes | memoryview) -> dict[str, memoryview]:
    """Return the content of each file by its relative path, which cannot leave a target directory."""
    view, offset = memoryview(archive), len(MAGIC) + HEADER.size
    if view[: len(MAGIC)] != MAGIC:
        raise PackageError("the Task package has an unknown format; upgrade gpsl on this host")
    try:
        (index_bytes,) = HEADER.unpack_from(view, len(MAGIC))
        members = msgspec.msgpack.decode(view[offset : offset + index_bytes], type=list[ArchiveMember])
    except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise PackageError(f"the Task package has an invalid list of files: {error}") from error
    check_package_size(len(view), len(members))
    _check_paths([member.path for member in members])
    files, offset = {}, offset + index_bytes
    for member in members:
        files[member.path] = view[offset : offset + member.byte_count]
        offset += member.byte_count
    if offset != len(view):
        raise PackageError(f"the Task package has {len(view):,} bytes, but its files need {offset:,}")
    return files


def list_segments(archive: bytes | memoryview) -> tuple[ArchiveSegment, ...]:
    """Cut `archive` around its largest files, so that an edit changes few segments. A small one has none."""
    if len(view := memoryview(archive)) < MIN_SEGMENTED_BYTES:
        return ()
    sizes = [len(content) for content in decode_archive(view).values()]
    offsets = itertools.accumulate(sizes, initial=len(view) - sum(sizes))
    ranges = sorted(itertools.pairwise(offsets), key=lambda item: item[0] - item[1])[:MAX_SEGMENTED_FILES]
    cuts = sorted({0, len(view) - sum(sizes), len(view), *itertools.chain(*ranges)})
    return tuple(
        ArchiveSegment(end - start, hashlib.sha256(view[start:end]).digest()[:16])
        for start, end in itertools.pairwise(cuts)
    )


def extract_archive(archive: bytes | memoryview, directory: Path) -> None:
    """Write the files of `archive` to `directory`, which must be empty."""
    for path, content in decode_archive(archive).items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(content)
        if bytes(content[:4]).startswith(_PROGRAM_HEADERS):
            (directory / path).chmod((directory / path).stat().st_mode | stat.S_IXUSR)


def install_archive(archive: bytes | memoryview, directory: Path, task_name: str) -> None:
    """Extract a verified `archive` to `directory`, the new working directory and first import path."""
    try:
        create_owned_directory(directory := directory.absolute())
        if len(archive) > shutil.disk_usage(directory).free:  # A retry must not fill the disk of the log.
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        extract_archive(archive, directory)
    except OSError as error:
        with contextlib.suppress(OSError):
            delete_owned_directory(directory)
        is_permanent = error.errno in (errno.EEXIST, errno.ENAMETOOLONG)
        error_type = PackageError if is_permanent else ExtractionError
        raise error_type(f"cannot extract the Task package: {error.strerror}") from error
    import_from_directory(directory, task_name)


def import_from_directory(directory: Path, task_name: str) -> None:
    """Make the absolute `directory`, which holds a package, the working directory and first import path."""
    from gpsl.model.package_imports import add_package_directory  # It imports PyTorch.

    add_package_directory(directory, get_start_directory(), split_task_name(task_name)[0])
    os.chdir(directory)
    importlib.invalidate_caches()
    name = split_task_name(task_name)[0].partition(".")[0]
    spec = importlib.util.find_spec(name)
    origin = spec and (spec.origin or next(iter(spec.submodule_search_locations or ()), None))
    if not (origin and Path(origin).is_relative_to(directory)):
        raise PackageError(f"an installed module hides the Task package's module {name!r}; rename the latter")


@contextlib.contextmanager
def install_temporarily(archive: bytes | memoryview, task_name: str) -> Iterator[None]:
    """Within the block, the Task is imported from a copy of the archive's files, as on every other host."""
    import_paths, finders = list(sys.path), list(sys.meta_path)
    with tempfile.TemporaryDirectory(prefix="gpsl-task-") as directory, contextlib.chdir(os.curdir):
        try:
            install_archive(archive, Path(directory, "task"), task_name)
            yield
        finally:
            sys.path[:], sys.meta_path[:] = import_paths, finders


def check_package_size(byte_count: int, file_count: int = 0) -> None:
    if byte_count > MAX_PACKAGE_BYTES:
        raise PackageError(f"the Task package exceeds the limit of {MAX_PACKAGE_BYTES:,} bytes")
    if file_count > MAX_FILE_COUNT:
        raise PackageError(f"the Task package exceeds the limit of {MAX_FILE_COUNT:,} files")


def _check_paths(paths: Collection[str]) -> None:
    """Two paths must also differ on a file system that ignores case."""
    folded_paths: dict[PurePosixPath, str] = {}
    for path in paths:
        if match := _UNSAFE_CHARACTER.search(path):
            raise PackageError(f"the Task package's path {path!r} has the character {match[0]!r}; rename it")
        if {"", ".", ".."}.intersection(path.split("/")):
            raise PackageError(f"the Task package has the unsafe path {path!r}")
        if len(path.encode()) > MAX_PATH_BYTES:
            raise PackageError(f"the Task package's path {path[:80]!r}... exceeds {MAX_PATH_BYTES} bytes")
        folded_path = PurePosixPath(unicodedata.normalize("NFC", path).casefold())
        if folded_path in folded_paths:
            raise PackageError(
                f"the Task package's paths {folded_paths[folded_path]!r} and {path!r} conflict"
            )
        folded_paths[folded_path] = path
    for folded_path, path in folded_paths.items():
        if parent := next(filter(None, map(folded_paths.get, folded_path.parents)), None):
            raise PackageError(f"the Task package's paths {parent!r} and {path!r} conflict")
