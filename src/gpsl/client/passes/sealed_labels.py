"""The labels with which a window was sealed. Its repetition uses them, so that it gives the same sum."""

import math
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np

from gpsl.client.records import SAMPLE_FILE_PREFIX, SampleRecord, merge_revisions
from gpsl.protocol.client_messages import ForwardRequest, WindowSpec
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.storage.records import read_payloads_after

MIN_READ_BYTES = 2**14


class SealedLabels:
    """Restores the recorded labels of a sealed window.

    Without a record the current labels stay, and the leader detects a difference.
    """

    def __init__(self, run_directory: Path) -> None:
        self._run_directory = run_directory
        self._records: dict[int, list[SampleRecord]] = {}
        """The sample records of the uncommitted windows, by window, oldest first."""
        self._min_loaded_version = math.inf
        """`_records` has the stored records of the windows with this weights version or a later one."""

    def add_record(self, record: SampleRecord) -> None:
        while self._records and (oldest_window := next(iter(self._records))) < record.link_count - 1:
            del self._records[oldest_window]
        self._records.setdefault(record.window, []).append(record)

    def restore_labels(
        self, request: ForwardRequest, labels: memoryview, samples: Iterable[tuple[int, Array]]
    ) -> memoryview:
        """`labels` and the result cover the rows of `request` from its `first_row` on.

        So do `samples`, as pairs of epoch and indices. In an unsealed window, a row may get another sample.
        """
        spec = request.spec
        is_sealed = spec.sealed_attempt and not request.revision  # Only an unsealed window's rows change.
        record = self._find_record(spec) if is_sealed else None
        if not (record and record.labels and labels):
            return labels
        offsets = np.frombuffer(request.offsets, INDEX_DTYPE)[request.first_row :]
        sealed_offsets = np.frombuffer(record.offsets, INDEX_DTYPE)
        rows = np.frombuffer(labels, np.uint8).reshape(len(offsets), -1).copy()
        sealed_rows = np.frombuffer(record.labels, np.uint8).reshape(len(sealed_offsets), -1)
        if rows.shape[1] == sealed_rows.shape[1]:
            epochs = (epoch for epoch, _, row_count in record.segments for _ in range(row_count))
            sealed_indices = np.frombuffer(record.indices, INDEX_DTYPE).tolist()
            sealed_labels = dict(zip(zip(epochs, sealed_indices, strict=True), sealed_rows, strict=True))
            keys = ((epoch, index) for epoch, indices in samples for index in indices.tolist())
            for row, key in zip(rows, keys, strict=True):
                row[:] = sealed_labels.get(key, row)
        return rows.reshape(-1).data

    def _find_record(self, spec: WindowSpec) -> SampleRecord | None:
        records = [r for r in self._records.get(spec.window, ()) if r.attempt == spec.sealed_attempt]
        if records or spec.weights_version >= self._min_loaded_version:
            # The leader keeps the first reply to each revision.
            return next(iter(merge_revisions(reversed(records), ())), None)
        self._records = {}
        for record in _read_records_since(self._run_directory, spec.weights_version):
            self.add_record(record)
        self._min_loaded_version = spec.weights_version
        return self._find_record(spec)


def _read_records_since(run_directory: Path, version: int) -> list[SampleRecord]:
    """Return the last records, oldest first: at least those written after the commit of `version`."""
    decoder, records = msgspec.msgpack.Decoder(SampleRecord), list[SampleRecord]()
    for path in sorted(run_directory.glob(f"{SAMPLE_FILE_PREFIX}-*"), reverse=True):
        later_records, start, byte_count = records, path.stat().st_size, MIN_READ_BYTES
        while start > 1:  # The header is at offset 0.
            start, byte_count = max(start - byte_count, 1), 2 * byte_count
            records = [*map(decoder.decode, read_payloads_after(path, start)), *later_records]
            if records and records[0].link_count <= version:
                return records
    return records
