"""Holds the fingerprints of a dataset's rows, from which an inventory derives all that it needs of them.

Each computed chunk is appended to a file, so that an interrupted pass continues where it stopped.
Format 1 is a sequence of `gpsl.storage.records`. A payload is `_HEADER`, and each readable row's `_ENTRY`.
"""

import contextlib
import functools
import logging
import math
import struct
from collections.abc import Callable
from pathlib import Path

import numpy as np

from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_keys import UNREADABLE_KEY, compute_row_keys, iterate_chunks
from gpsl.client.datasets.sample_loader import MAX_CHUNK_ROWS
from gpsl.client.datasets.sample_search import compute_fingerprints, draw_rows, retry_load
from gpsl.sampling.draws import Array
from gpsl.storage.records import RECORD_HEADER, encode_record, iterate_records

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
COMPARED_ROW_COUNT = 24
_HEADER = struct.Struct("<B?")
"""The format version, and whether the inputs are random."""
_ENTRY = np.dtype([("row", "<u4"), ("keys", "<u8", 2)])


class RandomInputsError(Exception):
    """The dataset's inputs depend on the random state."""


class RowFingerprints:
    def __init__(
        self, reader: RowReader, path: Path | None = None, on_save: Callable[[], None] = lambda: None
    ) -> None:
        """Call `check_rows` before the first use, if the file `path` may exist."""
        self.reader, self._path, self._on_save = reader, path, on_save
        self._keys = np.zeros((reader.row_count, 2), "<u8")
        """The hashes of each row's input and label, or `UNREADABLE_KEY`."""
        self._is_loaded = np.zeros(reader.row_count, bool)
        self._is_random = False
        if path:
            with contextlib.suppress(OSError):
                self._read_file(path)

    @property
    def missing_count(self) -> int:
        return len(self._is_loaded) - int(np.count_nonzero(self._is_loaded))

    def check_rows(self) -> bool:
        """Discard all rows, and return False, if the last one or one of a random sample has changed."""
        known_rows = np.flatnonzero(self._keys[:, 0] != UNREADABLE_KEY)
        selection = draw_rows(range(len(known_rows)), COMPARED_ROW_COUNT)
        rows = sorted({*known_rows[selection].tolist(), *known_rows[-1:].tolist()})
        current = retry_load(self.reader, lambda: compute_fingerprints(self.reader, rows))
        if current == self.get_fingerprints(rows):
            return True
        logger.info("the dataset has changed since its samples were hashed, so they are hashed again")
        self._keys[:], self._is_loaded[:], self._is_random = UNREADABLE_KEY, False, False
        if self._path:
            self._path.unlink(missing_ok=True)
        return False

    def compute_input_keys(self, timeout_s: float = math.inf, allows_random: bool = True) -> Array:
        """Load the missing rows, and return the hash of each row's input.

        Raise `SlowDatasetError` if that would exceed `timeout_s`, or `RandomInputsError`.
        """
        missing_rows = np.flatnonzero(~self._is_loaded)
        for indices in iterate_chunks(len(missing_rows), timeout_s, MAX_CHUNK_ROWS):
            if self._is_random and not allows_random:
                break
            rows = missing_rows[indices]
            load_chunk = functools.partial(compute_row_keys, self.reader, rows, self._is_random)
            self._keys[rows], self._is_random = retry_load(self.reader, load_chunk)
            self._is_loaded[rows] = True
            self._save_rows(rows[self._keys[rows, 0] != UNREADABLE_KEY])
        if self._is_random and not allows_random:
            raise RandomInputsError
        return self._keys[:, 0].copy()

    def get_fingerprints(self, rows: list[int]) -> dict[int, bytes]:
        """Return `compute_fingerprints` of those `rows` that have been loaded."""
        rows = [row for row in rows if 0 <= row < len(self._keys)]
        keys = self._keys[rows]
        values, is_readable = keys.view("V16")[:, 0].tolist(), (keys[:, 0] != UNREADABLE_KEY).tolist()
        return {row: value for row, value, is_kept in zip(rows, values, is_readable, strict=True) if is_kept}

    def _save_rows(self, rows: Array) -> None:
        """The file is not synced, and may fail: without it, the rows are loaded again."""
        if self._path and len(rows):
            entries = np.empty(len(rows), _ENTRY)
            entries["row"], entries["keys"] = rows, self._keys[rows]
            with contextlib.suppress(OSError):
                self._path.parent.mkdir(parents=True, exist_ok=True)
                with self._path.open("ab") as file:
                    file.write(
                        encode_record(_HEADER.pack(FORMAT_VERSION, self._is_random) + entries.tobytes())
                    )
                self._on_save()

    def _read_file(self, path: Path) -> None:
        """Truncate the file at its first damaged record, or that of another format."""
        intact_bytes = 0
        with path.open("r+b") as file:
            for payload in iterate_records(file.read()):
                if payload[0] != FORMAT_VERSION:
                    break
                entries = np.frombuffer(payload, _ENTRY, offset=_HEADER.size)
                entries = entries[entries["row"] < len(self._keys)]
                self._keys[entries["row"]], self._is_loaded[entries["row"]] = entries["keys"], True
                self._is_random |= _HEADER.unpack_from(payload)[1]
                intact_bytes += RECORD_HEADER.size + len(payload)
            file.truncate(intact_bytes)
