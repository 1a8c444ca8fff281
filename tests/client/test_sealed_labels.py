"""A repetition of a sealed window has the labels of the attempt that sealed it."""

import numpy as np
import pytest

from gpsl.client.passes.sealed_labels import SealedLabels
from gpsl.client.records import RecordWriter, SampleRecord
from gpsl.ledger.layout import RowType
from gpsl.protocol import client_messages as wire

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
