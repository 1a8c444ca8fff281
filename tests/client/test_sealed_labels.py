"""A repetition of a sealed window has the labels of the attempt that sealed it."""

import numpy as np
import pytest

from gpsl.client.passes.sealed_labels import SealedLabels
from gpsl.client.records import RecordWriter, SampleRecord
from gpsl.ledger.layout import RowType
from gpsl.protocol import client_messages as wire
from gpsl.storage.records import read_payloads_after

WINDOW = 3


def encode_indices(*indices):
    return np.array(indices, "<u4").tobytes()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("sealed_attempt", "expected"), [(0, b"new"), (1, b"abs"), (2, b"cdw"), (7, b"new")])
def test_labels_are_those_of_the_sealed_attempt(tmp_path, is_restarted, sealed_attempt, expected):
    writer, sealed_labels = RecordWriter(tmp_path, "client", 8), SealedLabels(tmp_path)
    for attempt, offsets, labels in [(1, (2, 5), b"ab"), (1, (0,), b"s"), (2, (2, 5), b"cd")]:
        rows, segments = encode_indices(*offsets), [(0, b"", len(offsets))]
        record = SampleRecord(
            attempt, WINDOW, 3, 0, b"", 2, segments, rows, rows, RowType("uint8", ()), labels
        )
        record.is_substitution = labels == b"s"
        writer.append_record(record)
        sealed_labels.add_record(record)
    if is_restarted:
        sealed_labels = SealedLabels(tmp_path)
    spec, rows = (
        wire.WindowSpec(9, WINDOW, 3, 0, b"", True, sealed_attempt),
        memoryview(encode_indices(2, 5, 0)),
    )
    request = wire.ForwardRequest(spec, memoryview(b""), None, None, rows, rows, substitute_count=1)
    assert sealed_labels.restore_labels(request, memoryview(b"new"), [(0, np.array([2, 5, 0]))]) == expected
    other_samples = [(0, np.array([7, 8])), (1, np.array([0]))]
    assert sealed_labels.restore_labels(request, memoryview(b"new"), other_samples) == b"new"
    request.revision = 1
    assert sealed_labels.restore_labels(request, memoryview(b"new"), [(0, np.array([2, 5, 0]))]) == b"new"


@pytest.mark.parametrize("depth", [1, 700])
def test_restarted_client_reads_only_the_last_records_of_a_long_run(tmp_path, monkeypatch, depth):
    rows, window_count, read_counts = encode_indices(0), 20_000, []
    for windows in (range(window_count - 100), range(window_count - 100, window_count)):
        records = (
            SampleRecord(
                1, w, w, v, b"", v + 1, [(0, b"", 1)], rows, rows, RowType("int32", ()), encode_indices(w)
            )
            for w in windows
            for v in [max(w + 1 - depth, 0)]
        )
        RecordWriter(tmp_path, "client", 8, is_synced=False).append_record(*records)
    (tmp_path / "samples-000002").write_bytes(b"torn")

    def count_payloads(*arguments):
        read_counts.append(len(payloads := read_payloads_after(*arguments)))
        return payloads

    monkeypatch.setattr("gpsl.client.passes.sealed_labels.read_payloads_after", count_payloads)
    sealed_labels = SealedLabels(tmp_path)
    for window in (window_count - 1, window_count - depth):
        spec = wire.WindowSpec(2, window, window, window + 1 - depth, b"", True, 1)
        request = wire.ForwardRequest(spec, memoryview(b""), None, None, rows, rows)
        labels = sealed_labels.restore_labels(request, memoryview(b"none"), [(0, np.array([0]))])
        assert labels == encode_indices(window)
    assert sum(read_counts) < 1000 + 10 * depth
