"""A client's record of the validation samples whose activations and labels it has sent.

The files `validated-NNNNNN` lie beside those of `gpsl.client.records`, with the same header and framing.
A record is on disk before its rows are sent. A process records each sample once in a run.
"""

from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np

from gpsl.client.datasets.sample_list import compute_list_digest, save_sample_ids
from gpsl.client.records import read_record_files
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import INDEX_DTYPE

VALIDATION_FILE_PREFIX = "validated"
COMPLETE_MARKER_NAME = "records-validation"
"""An empty file in a run's directory. Without it, 0.6.0 or earlier has served the run and recorded none."""


class ValidationRecord(msgspec.Struct, array_like=True, gc=False):
    list_digest: bytes
    """That of the saved list of the validation dataset's ids. Empty if it has no ids."""
    indices: bytes
    """The uint32 index of each sample in that list, or else in the validation dataset."""


class ValidationRecorder:
    def __init__(
        self, lists_directory: Path, salt: bytes, append_record: Callable[[ValidationRecord], None]
    ) -> None:
        self._lists_directory, self._salt, self._append_record = lists_directory, salt, append_record
        self._sample_ids: list[str] | None = None
        self._digest = b""
        self._indices_by_row: Array | None = None
        self._recorded_rows: set[int] = set()

    def record_samples(self, sample_ids: list[str] | None, rows: Array) -> None:
        """Record the dataset `rows` of a reply. `sample_ids` has the id of every row of the dataset."""
        if sample_ids is not self._sample_ids and sample_ids != self._sample_ids:
            self._save_list(sample_ids)
        new_rows = [row for row in rows.tolist() if row not in self._recorded_rows]
        if new_rows:
            indices = new_rows if self._indices_by_row is None else self._indices_by_row[new_rows]
            self._append_record(ValidationRecord(self._digest, np.array(indices, INDEX_DTYPE).tobytes()))
            self._recorded_rows.update(new_rows)

    def _save_list(self, sample_ids: list[str] | None) -> None:
        if sample_ids is None:
            self._digest, self._indices_by_row = b"", None
        else:
            index_by_id = {sample_id: index for index, sample_id in enumerate(sorted(set(sample_ids)))}
            self._digest = compute_list_digest(list(index_by_id), self._salt)
            save_sample_ids(self._lists_directory, self._digest, list(index_by_id), self._salt)
            self._indices_by_row = np.array([index_by_id[sample_id] for sample_id in sample_ids])
        self._sample_ids, self._recorded_rows = sample_ids, set()


def read_validation_records(run_directory: Path) -> Iterator[ValidationRecord]:
    for _, records in read_record_files(run_directory, VALIDATION_FILE_PREFIX, ValidationRecord):
        yield from records
