"""Remembers which samples a client's stored validation rows show, so that a recheck finds changed ones.

Rules:
- An upload is unchanged while its dataset has the same length, and each chunk the same checksum. An upload
  without checksums counts as changed. So does one whose patients have gained an image in a labels file.
- A recheck continues at the chunk at which the previous one has stopped, also in another process.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.client.datasets.sample_errors import find_host_error
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.datasets.sample_versions import hash_sample_versions
from gpsl.client.passes.inputs import hash_batch
from gpsl.client.state_file import StateFile, StateFileError
from gpsl.errors import GpslError
from gpsl.protocol.client_messages import ValidationRequest
from gpsl.sampling.draws import Array

FILE_NAME = "validation-checksums"
CURSOR_FILE_NAME = "validation-recheck"
KEPT_UPLOAD_COUNT = 2
"""The replicas keep the previous upload until the next one is complete."""

LoadedRows = tuple[Array, tuple[Any, torch.Tensor]]
"""Dataset indices, with their inputs and labels."""
LoadRows = Callable[[Array], LoadedRows | None]


class _UploadedChunk(NamedTuple):
    start: int
    stop: int
    omitted_rows: list[int]
    """The dataset indices that were unreadable or skipped."""
    checksum: bytes


class _Upload(NamedTuple):
    total_rows: int
    chunks: list[_UploadedChunk]
    patient_assignments: frozenset[int] = frozenset()
    """`hash_patient_assignments` before the upload's rows were selected."""


class UploadChecksums:
    def __init__(self, run_directory: Path, salt: bytes) -> None:
        self._file = StateFile(run_directory / FILE_NAME, dict[int, _Upload], is_synced=False)
        self._cursor_file = StateFile(run_directory / CURSOR_FILE_NAME, dict[int, int], is_synced=False)
        self._salt = salt
        self._open_chunks: dict[int, list[_UploadedChunk]] = {}
        """By the id of the upload in progress."""

    @functools.cached_property
    def _uploads(self) -> dict[int, _Upload]:
        """The complete ones, by id."""
        return _read_mapping(self._file)

    @functools.cached_property
    def _next_chunks(self) -> dict[int, int]:
        """By upload id, the index of the next chunk to recheck."""
        return _read_mapping(self._cursor_file)

    def begin_reply(self, request: ValidationRequest) -> None:
        """Only the request of an upload names no current epoch."""
        if request.first_row == 0 and request.split_context.epoch is None:
            self._open_chunks = {request.evaluation_id: []}

    def load_chunk(
        self, request: ValidationRequest, loader: SampleLoader, rows: Array, load_rows: LoadRows
    ) -> LoadedRows | None:
        """Return `load_rows(rows)`, and record its checksum if `request` is of an upload."""
        if (chunks := self._open_chunks.get(request.evaluation_id)) is None:
            return load_rows(rows)
        version = hash_sample_versions(loader.dataset, rows, self._salt)
        loaded = load_rows(rows)
        omitted_rows = (np.setdiff1d(rows, loaded[0]) if loaded else rows).tolist()
        checksum = version or self._hash_content(loader, omitted_rows, loaded)
        chunks.append(_UploadedChunk(int(rows[0]), int(rows[-1]) + 1, omitted_rows, checksum))
        return loaded

    def finish_reply(
        self, request: ValidationRequest, total_rows: int, patient_assignments: frozenset[int]
    ) -> None:
        upload_id = request.evaluation_id
        if request.first_row + request.max_rows >= total_rows and upload_id in self._open_chunks:
            self._uploads[upload_id] = _Upload(
                total_rows, self._open_chunks.pop(upload_id), patient_assignments
            )
            for old_id in list(self._uploads)[:-KEPT_UPLOAD_COUNT]:
                del self._uploads[old_id]
                self._next_chunks.pop(old_id, None)
            with contextlib.suppress(OSError):  # The next process then uploads the rows again.
                self._file.write_value(self._uploads)

    def has_other_patients(self, upload_id: int, patient_assignments: frozenset[int]) -> bool:
        """A removed row, or a file that has failed to load, has no assignment, which is no change."""
        upload = self._uploads.get(upload_id)
        return upload is not None and not patient_assignments <= upload.patient_assignments

    def compare_chunks(
        self, upload_id: int, loader: SampleLoader | None, load_rows: LoadRows
    ) -> Iterator[bool]:
        """Yield whether each further chunk of the upload is unchanged."""
        upload = self._uploads.get(upload_id)
        if upload is None or upload.total_rows != (loader.row_count if loader else 0):
            yield False
            return
        for index in range(self._next_chunks.get(upload_id, 0), len(upload.chunks)):
            assert loader
            is_unchanged = self._is_unchanged(upload.chunks[index], loader, load_rows)
            self._next_chunks[upload_id] = (index + is_unchanged) % len(upload.chunks)
            yield is_unchanged

    def save_cursors(self) -> None:
        with contextlib.suppress(OSError):  # The next process then repeats some chunks.
            self._cursor_file.write_value(self._next_chunks)

    def _is_unchanged(self, chunk: _UploadedChunk, loader: SampleLoader, load_rows: LoadRows) -> bool:
        """An error of the host counts as a change, or every later recheck would end at this chunk."""
        rows, omitted_rows = np.arange(chunk.start, chunk.stop), chunk.omitted_rows
        try:
            if not (checksum := hash_sample_versions(loader.dataset, rows, self._salt)):
                rows = np.setdiff1d(rows, omitted_rows).astype(np.int64)
                checksum = self._hash_content(loader, omitted_rows, load_rows(rows) if len(rows) else None)
        except GpslError as error:
            if find_host_error(error) is None:
                raise
            return False
        return checksum == chunk.checksum

    def _hash_content(
        self, loader: SampleLoader, omitted_rows: list[int], loaded: LoadedRows | None
    ) -> bytes:
        failures = [loader.check_row(row) is not None for row in omitted_rows]
        return hash_batch(failures, loaded[1] if loaded else None, self._salt)


def _read_mapping(file: StateFile[dict[int, Any]]) -> dict[int, Any]:
    """An unreadable file costs only another upload."""
    try:
        return file.read_value() or {}
    except StateFileError:
        return {}
