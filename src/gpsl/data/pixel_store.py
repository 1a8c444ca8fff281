"""Keeps the decoded, resized pixels of `ImageDataset`s on a clinic's disk: `gpsl client --pixel-cache-dir`.

Rules:
- A *section* is a directory for one labels file, one image size and one version of the decoders. It has one
  entry for each listed image.
- An entry holds the key of its file's version, a checksum, the image's id and the pixels. Any other
  content is a miss.
- The store only saves time. Its errors fail no load, and it syncs nothing.
- A full store admits nothing, because an epoch reads every image once, and an eviction would gain no hit.
- `gpsl.data.pixel_sweeper` deletes the entries of withdrawn images.
"""

import contextlib
import fcntl
import functools
import hashlib
import logging
import os
import shutil
import time
import zlib
from collections.abc import Callable, Iterator
from importlib import metadata
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from gpsl.data.pixel_cache import read_file_key
from gpsl.data.pixel_digests import ImageSize
from gpsl.errors import ConfigurationError
from gpsl.processes import start_child

logger = logging.getLogger(__name__)

SECTION_PREFIX, SOURCE_FILE_NAME = "pixels-v1-", "source.json"
KEY_BYTES, CHECKSUM_BYTES, MAX_HEADER_BYTES = 32, 4, 4096
MAX_RESERVE_BYTES, RESERVE_FRACTION = 10 * 2**30, 0.1
"""The smaller of both stays free on the store's file system."""
USE_MARK_INTERVAL_S = 60.0
_DECODER_MODULES = "image_decoding", "dicom_decoding", "dicom_frames", "reduced_decoding"
_DECODER_PACKAGES = "imagecodecs", "numpy", "pillow", "pydicom"


class LabelsSource(msgspec.Struct, frozen=True):
    """The arguments of `read_labels` that decide which images a labels file lists."""

    labels_path: bytes
    image_directory: bytes
    class_names: list[str]
    path_column: str | None
    other_findings: list[str]


class PixelStore(msgspec.Struct, frozen=True):
    directory: str
    max_bytes: int

    def count_spare_disk_bytes(self) -> int:
        usage = shutil.disk_usage(self.directory)
        return usage.free - min(MAX_RESERVE_BYTES, int(RESERVE_FRACTION * usage.total))

    def add_used_bytes(self, byte_count: int, must_fit: bool = False) -> int | None:
        """Return the total that all processes share, or None if `byte_count` was refused."""
        with open(os.open(Path(self.directory, "used-bytes"), os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            total = max(0, int.from_bytes(file.read(8)) + byte_count)
            if must_fit and (total > self.max_bytes or byte_count > self.count_spare_disk_bytes()):
                return None
            os.pwrite(file.fileno(), total.to_bytes(8), 0)
        return total


_store: PixelStore | None = None


@contextlib.contextmanager
def start_pixel_store(directory: Path, max_bytes: int, has_sweeper: bool = True) -> Iterator[PixelStore]:
    """Let the `ImageDataset`s that the block creates use a store in `directory`."""
    global _store
    store = PixelStore(str(directory), max_bytes)
    try:
        directory.mkdir(0o700, parents=True, exist_ok=True)
        store.add_used_bytes(0)
    except OSError as error:
        raise ConfigurationError(f"cannot use --pixel-cache-dir {directory}: {error.strerror}") from error
    with contextlib.ExitStack() as stack:
        if has_sweeper:
            sweeper = start_child("pixel-sweeper", "gpsl.data.pixel_sweeper:serve_sweeper", store)
            stack.callback(sweeper.kill)
            sweeper.socket.close()
        _store = store
        try:
            yield store
        finally:
            _store = None


def has_pixel_store() -> bool:
    return _store is not None


def open_section(source: LabelsSource, size: ImageSize, sample_ids: list[str]) -> "Section | None":
    return Section(_store, source, size, frozenset(sample_ids)) if _store else None


class Section:
    def __init__(
        self, store: PixelStore, source: LabelsSource, size: ImageSize, listed_ids: frozenset[str]
    ) -> None:
        self._store, self._source, self._size, self._listed_ids = store, source, size, listed_ids
        identity = source.labels_path, source.image_directory, size, _hash_decoders()
        name = SECTION_PREFIX + hashlib.sha256(ascii(identity).encode()).hexdigest()[:32]
        self._directory, self._next_mark_at = Path(store.directory, name), 0.0

    def load_pixels(
        self, sample_id: str, image_path: Path, size: ImageSize, decode: Callable[[], NDArray[np.float32]]
    ) -> NDArray[np.float32]:
        """A path that the Task has rewritten is not stored, as the sweeper would miss its withdrawal."""
        listed_path = Path(os.fsdecode(self._source.image_directory), sample_id)
        if sample_id not in self._listed_ids or (image_path, size) != (listed_path, self._size):
            return decode()
        if (key := read_file_key(image_path)) is None:
            self.delete_entry(sample_id)
            return decode()
        path, pixel_bytes = self._directory / _get_entry_name(sample_id), 4 * size[0] * size[1]
        with _log_store_errors():
            self._mark_use()
        with contextlib.suppress(OSError):
            entry = memoryview(path.read_bytes())
            if entry[:-pixel_bytes] == self._build_header(key, sample_id, entry[-pixel_bytes:]):
                return np.frombuffer(entry[-pixel_bytes:], np.float32).reshape(size[:2]).copy()
        self.delete_entry(sample_id)
        pixels = decode()
        if read_file_key(image_path) == key:
            content = pixels.tobytes()
            with _log_store_errors():
                self._write_entry(path, self._build_header(key, sample_id, content) + content)
        return pixels

    def delete_entry(self, sample_id: str) -> None:
        with _log_store_errors(), contextlib.suppress(FileNotFoundError):
            byte_count = (path := self._directory / _get_entry_name(sample_id)).stat().st_size
            path.unlink()
            self._store.add_used_bytes(-byte_count)

    def _build_header(self, key: bytes, sample_id: str, content: Any) -> bytes:
        checksum = zlib.crc32(content, zlib.crc32(self._directory.name.encode() + key))
        return key + checksum.to_bytes(CHECKSUM_BYTES) + os.fsencode(sample_id) + b"\0"

    def _write_entry(self, path: Path, entry: bytes) -> None:
        if self._store.add_used_bytes(len(entry), must_fit=True) is not None:
            _replace_file(path, entry)

    def _mark_use(self) -> None:
        """The source file's modification time is that of the section's last use."""
        if (now := time.monotonic()) >= self._next_mark_at:
            self._next_mark_at = now + USE_MARK_INTERVAL_S
            self._directory.mkdir(0o700, parents=True, exist_ok=True)
            _replace_file(self._directory / SOURCE_FILE_NAME, msgspec.json.encode(self._source))


def _get_entry_name(sample_id: str) -> str:
    return hashlib.sha256(os.fsencode(sample_id)).hexdigest()[:32]


def read_entry_header(path: str) -> tuple[bytes, str]:
    """Return the key and the image's id. Those of a damaged entry match no file."""
    with open(path, "rb", buffering=0) as file:
        header = file.read(MAX_HEADER_BYTES)
    return header[:KEY_BYTES], os.fsdecode(header[KEY_BYTES + CHECKSUM_BYTES :].partition(b"\0")[0])


def _replace_file(path: Path, content: bytes) -> None:
    """The sweeper deletes a temporary file that an error has left."""
    temporary_path = path.with_name(f"{os.getpid()}.tmp")
    with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(content)
    with contextlib.suppress(FileNotFoundError):
        temporary_path.replace(path)


@contextlib.contextmanager
def _log_store_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        _log_once(error.strerror)


@functools.cache
def _log_once(cause: str | None) -> None:
    logger.warning("cannot write to --pixel-cache-dir, so images are decoded again: %s", cause)


@functools.cache
def _hash_decoders() -> str:
    sources = (Path(__file__).with_name(f"{name}.py").read_bytes() for name in _DECODER_MODULES)
    return hashlib.sha256(
        b"".join(sources) + " ".join(map(metadata.version, _DECODER_PACKAGES)).encode()
    ).hexdigest()
