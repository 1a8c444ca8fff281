"""Searches a file for private keys, through every level of archives and compression.

The search fails closed: it raises for an archive that is damaged, encrypted, of a format without a reader
here, or beyond the limits. A format is recognized by its content, whatever the file's name.
"""

import bz2
import gzip
import io
import lzma
import re
import tarfile
import tempfile
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePosixPath
from typing import IO, Any

import zstandard

from gpsl.deployment.packages.archive import MAX_PACKAGE_BYTES, PackageError
from gpsl.transport.key_agreement import KEY_FILE_NAME

MAX_NESTING_DEPTH = 16
MAX_EXPANDED_BYTES = 2**34
MAX_MEMBER_COUNT = 1_000_000
"""This and `MAX_EXPANDED_BYTES` are totals over all files and levels of a package."""

_CHUNK_BYTES = 2**20
_MAX_BUFFERED_BYTES = 2**26
_COMPRESSED_CHUNK_BYTES = 2**10
"""Zstandard expands this to at most 32 MiB."""
_KEY_NAME_PATTERN = re.compile(
    rf"((.*-)?key\.pem|.*\.(key|p12|pfx)|{KEY_FILE_NAME})(\.(gz|bz2|xz|zst))?", re.IGNORECASE
)
_PEM_PRIVATE_KEY = re.compile(rb"-----BEGIN [A-Z0-9 ]{0,32}PRIVATE KEY")
_PEM_OVERLAP_BYTES = 64
_CONTROL_BYTE = re.compile(rb"[\x00-\x08\x0e-\x1f]")
_ZLIB_HEADER = re.compile(rb"\x78[\x01\x5e\x9c\xda]")
_ZSTANDARD_HEADER = re.compile(rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18")
_STREAM_OPENERS: dict[bytes, Callable[[IO[bytes]], Any]] = {
    rb"\x1f\x8b\x08": gzip.open,
    rb"BZh[1-9]1AY&SY": bz2.open,
    rb"\xfd7zXZ\x00|\x5d\x00\x00[^\x00]\x00\xff{8}": lzma.open,
}
_UNSUPPORTED_HEADERS = {
    "7z": rb"7z\xbc\xaf\x27\x1c",
    "RAR": rb"Rar!\x1a\x07",
    "LZ4": rb"\x04\x22\x4d\x18|\x02\x21\x4c\x18",
    "lzip": rb"LZIP\x01",
    "lzop": rb"\x89LZO\x00",
    "compress": rb"\x1f\x9d\x90",
    "Snappy": rb"\xff\x06\x00\x00sNaPpY",
    "Cabinet": rb"MSCF\x00{4}",
    "ar": rb"!<arch>\n",
    "RPM": rb"\xed\xab\xee\xdb",
    "cpio": rb"07070[127][0-9A-Fa-f]{70}",
    "SquashFS": rb"hsqs",
    "xar": rb"xar!\x00\x1c",
    "Git bundle": rb"# v[23] git bundle\n",
    "Git pack": rb"PACK\x00{3}[\x02\x03]",
}
_UNSUPPORTED_SUFFIXES = frozenset({".br", ".iso", ".dmg", ".cpio", ".lzma"})
"""These formats have no leading bytes that identify them."""
_READ_ERRORS = (
    *(OSError, EOFError, ValueError, RuntimeError, zlib.error, lzma.LZMAError, zstandard.ZstdError),
    *(tarfile.TarError, zipfile.BadZipFile),
)

_Members = Iterator[tuple[str, Iterable[bytes]]]
"""Each member's name and content. Compressed data has one member, without a name."""


class KeySearch:
    def __init__(self) -> None:
        self._expanded_bytes = 0
        self._member_count = 0

    def check_file(self, path: str, content: bytes) -> None:
        """Raise `PackageError` unless `content` is proven to hold no private key."""
        self._check_member([path], io.BytesIO(content))

    def _check_member(self, names: list[str], file: IO[bytes]) -> None:
        """`names` has one entry for each level, from the packed file down to `file`."""
        location = ", in its member ".join(filter(None, names))
        if _KEY_NAME_PATTERN.fullmatch(PurePosixPath(names[-1]).name) or _has_pem_key(file):
            raise PackageError(
                f"--task-dir: {location} contains a private key, which every clinic would receive; "
                "move it elsewhere"
            )
        try:
            for name, chunks in _iterate_members(names[-1], file):
                self._member_count += 1
                if len(names) > MAX_NESTING_DEPTH:
                    raise ValueError(f"it is nested more than {MAX_NESTING_DEPTH} levels deep")
                if self._member_count > MAX_MEMBER_COUNT:
                    raise ValueError(f"the package's archives have over {MAX_MEMBER_COUNT:,} members")
                with tempfile.SpooledTemporaryFile(_MAX_BUFFERED_BYTES) as member:
                    for chunk in chunks:
                        self._expanded_bytes += member.write(chunk)
                        if self._expanded_bytes > MAX_EXPANDED_BYTES:
                            raise ValueError(f"the package expands to over {MAX_EXPANDED_BYTES:,} bytes")
                    self._check_member([*names, name], member)
        except _READ_ERRORS as error:
            raise PackageError(
                f"--task-dir: {location} is an archive that cannot be searched for private keys ({error}); "
                "unpack it, or move it elsewhere"
            ) from error


def _has_pem_key(file: IO[bytes]) -> bool:
    file.seek(0)
    tail = b""
    for chunk in _iterate_chunks(file):
        if _PEM_PRIVATE_KEY.search(tail + chunk):
            return True
        tail = chunk[-_PEM_OVERLAP_BYTES:]
    return False


def _iterate_members(name: str, file: IO[bytes]) -> _Members:
    """Yield nothing if `file` is neither an archive nor compressed."""
    file.seek(0)
    header = file.read(tarfile.BLOCKSIZE)
    file.seek(0)
    for format_name, pattern in _UNSUPPORTED_HEADERS.items():
        if re.match(pattern, header):
            raise ValueError(f"gpsl has no reader for the {format_name} format")
    is_binary = _CONTROL_BYTE.search(header)
    if _is_tar_header(header):
        yield from _iterate_tar_members(file)
    elif opener := next((f for pattern, f in _STREAM_OPENERS.items() if re.match(pattern, header)), None):
        yield "", _iterate_chunks(opener(file))
    elif _ZSTANDARD_HEADER.match(header):
        yield "", _decompress_frames(file, zstandard.ZstdDecompressor().decompressobj)
    elif is_binary and _is_zlib_header(header):  # joblib writes these.
        yield "", _decompress_frames(file, zlib.decompressobj)
    elif is_binary and (suffix := PurePosixPath(name).suffix.lower()) in _UNSUPPORTED_SUFFIXES:
        raise ValueError(f"gpsl has no reader for {suffix} files")
    elif header.startswith((b"PK\x03\x04", b"PK\x07\x08")) or _has_zip_directory(file):
        yield from _iterate_zip_members(file)


def _iterate_zip_members(file: IO[bytes]) -> _Members:
    with zipfile.ZipFile(file) as archive:
        for member in archive.infolist():
            if member.compress_type == zipfile.ZIP_STORED:
                del member.CRC  # `torch.save` may omit the checksums, and these bytes need no decoding.
            with archive.open(member) as content:
                yield "" if member.is_dir() else member.filename, _iterate_chunks(content)
        if prefix_bytes := min((member.header_offset for member in archive.infolist()), default=0):
            file.seek(0)
            yield "", [file.read(min(prefix_bytes, MAX_PACKAGE_BYTES))]  # It may be another archive.


def _iterate_tar_members(file: IO[bytes]) -> _Members:
    with tarfile.open(fileobj=file, mode="r:") as archive:
        for member in archive:
            if content := member.isfile() and archive.extractfile(member):
                yield member.name, _iterate_chunks(content)
        file.seek(archive.offset)  # `tarfile` takes a damaged header for the end.
    if any(chunk.strip(b"\0") for chunk in _iterate_chunks(file)):
        raise ValueError("it has data after its last readable member")


def _is_tar_header(header: bytes) -> bool:
    try:
        tarfile.TarInfo.frombuf(header, "utf-8", "replace")
    except tarfile.HeaderError:
        return header[257:263] in (b"ustar\0", b"ustar ")
    return True


def _is_zlib_header(header: bytes) -> bool:
    """Two bytes also begin other data, so the first block must decode too."""
    try:
        return bool(_ZLIB_HEADER.match(header) and len(zlib.decompressobj().decompress(header)) >= 16)
    except zlib.error:
        return False


def _has_zip_directory(file: IO[bytes]) -> bool:
    """Return whether `file` ends with a zip archive, as a self-extracting one does."""
    try:
        return bool(zipfile.ZipFile(file).infolist())
    except _READ_ERRORS:
        return False


def _decompress_frames(file: IO[bytes], create_decompressor: Callable[[], Any]) -> Iterator[bytes]:
    """Unlike Zstandard's file interface, this raises for a truncated frame."""
    decompressor = create_decompressor()
    for chunk in _iterate_chunks(file, _COMPRESSED_CHUNK_BYTES):
        while chunk:
            decompressor = create_decompressor() if decompressor.eof else decompressor
            yield decompressor.decompress(chunk)
            chunk = decompressor.unused_data
    if not decompressor.eof:
        raise EOFError("it is truncated")


def _iterate_chunks(file: IO[bytes], chunk_bytes: int = _CHUNK_BYTES) -> Iterator[bytes]:
    while chunk := file.read(chunk_bytes):
        yield chunk
