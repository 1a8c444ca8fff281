"""Reads the PatientID of DICOM files, once for each version of a file."""

import contextlib
import contextvars
import io
import os
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gpsl.data.image_files import PATH_ERROR_NUMBERS
from gpsl.model.sample_groups import Groups, normalize_group

THREAD_COUNT = 8
"""They overlap the latency of the storage."""
CHUNK_FILES = 64
HEADER_BYTE_COUNTS = 2**12, 2**16, 2**22
"""The lengths of the successive attempts. PatientID precedes all large elements of an ordinary file."""
_PATIENT_ID_TAG = 0x00100020
_OTHER_SUFFIXES = ".png", ".jpg", ".jpeg"
_OTHER_SIGNATURES = b"\x89PNG", b"\xff\xd8"

_cache: dict[str, tuple[tuple[int, int], str | None]] = {}
"""For each path, the file's size and modification time, and its patient."""
_incomplete_paths: set[str] = set()
"""The files whose cached version ends within the header, as an empty one does during a restore."""
_UNAVAILABLE_PATHS: contextvars.ContextVar[set[str] | None] = contextvars.ContextVar(
    "unavailable_dicom_paths", default=None
)
_PROGRESS_CALLBACK: contextvars.ContextVar[Callable[[], None] | None] = contextvars.ContextVar(
    "header_progress_callback", default=None
)


@contextlib.contextmanager
def track_header_reads(report_progress: Callable[[], None]) -> Iterator[None]:
    """Call `report_progress` in the block's thread after each `CHUNK_FILES` files."""
    token = _PROGRESS_CALLBACK.set(report_progress)
    try:
        yield
    finally:
        _PROGRESS_CALLBACK.reset(token)


@contextlib.contextmanager
def track_unavailable_paths() -> Iterator[set[str]]:
    """Yield the files that the block tries to read, and whose header this process has not obtained."""
    paths: set[str] = set()
    token = _UNAVAILABLE_PATHS.set(paths)
    try:
        yield paths
    finally:
        _UNAVAILABLE_PATHS.reset(token)


def read_dicom_patients(directory: Path, paths: Sequence[str]) -> Groups:
    """Raise OSError for an error of the host. A file that is gone or corrupt keeps its last known patient."""

    def read_chunk(chunk: Sequence[str]) -> Groups:
        return [
            None if path.lower().endswith(_OTHER_SUFFIXES) else _read_patient(os.path.join(directory, path))
            for path in chunk
        ]

    patients: Groups = []
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        chunks = (paths[start : start + CHUNK_FILES] for start in range(0, len(paths), CHUNK_FILES))
        for chunk_patients in executor.map(read_chunk, chunks):
            patients += chunk_patients
            if report_progress := _PROGRESS_CALLBACK.get():
                report_progress()
    if (unavailable_paths := _UNAVAILABLE_PATHS.get()) is not None:
        full_paths = (
            os.path.join(directory, path)
            for path, patient in zip(paths, patients, strict=True)
            if patient is None and not path.lower().endswith(_OTHER_SUFFIXES)
        )
        unavailable_paths.update(
            path for path in full_paths if path not in _cache or path in _incomplete_paths
        )
    return patients


def has_readable_patient(paths: Iterable[str]) -> bool:
    return any(map(_read_patient, paths))


def _read_patient(path: str) -> str | None:
    cached_version, patient = _cache.get(path, (None, None))
    try:
        status = os.stat(path)
        if (version := (status.st_size, status.st_mtime_ns)) != cached_version:
            patient = _parse_file(path) or patient
            _cache[path] = version, patient
    except OSError as error:
        if error.errno not in PATH_ERROR_NUMBERS:
            raise
    return patient


def _parse_file(path: str) -> str | None:
    with open(path, "rb") as file:
        _incomplete_paths.discard(path)
        header = b""
        for byte_count in HEADER_BYTE_COUNTS:
            header += file.read(byte_count - len(header))
            if header.startswith(_OTHER_SIGNATURES) and header[128:132] != b"DICM":
                return None
            with contextlib.suppress(Exception):  # pydicom raises many types for a truncated or corrupt file.
                patient, is_complete = _parse_header(header)
                if is_complete or (patient and len(header) < byte_count):
                    return patient
            if len(header) < byte_count:
                break
    _incomplete_paths.add(path)
    return None


def _parse_header(header: bytes) -> tuple[str | None, bool]:
    """Return the patient, and whether `header` continues after it. pydicom inflates only whole files."""
    from pydicom import filereader, uid

    if uid.DeflatedExplicitVRLittleEndian.encode() in header:
        filereader.read_preamble(stream := io.BytesIO(header), force=True)
        file_meta = filereader.read_dataset(stream, False, True, stop_when=lambda tag, *_: tag.group != 2)
        if file_meta.get("TransferSyntaxUID") == uid.DeflatedExplicitVRLittleEndian:
            header = zlib.decompressobj(-zlib.MAX_WBITS).decompress(stream.read(), 16 * len(header))
    stream = io.BytesIO(header)
    dataset = filereader.read_partial(stream, lambda tag, *_: tag > _PATIENT_ID_TAG, force=True)
    return normalize_group(dataset.get("PatientID")), stream.tell() < len(header) - 16
