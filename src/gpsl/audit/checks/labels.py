"""The class of each committed row, from the labels in the clients' records."""

import numpy as np

from gpsl.audit.replay.epoch_replay import Array
from gpsl.audit.spill import SpillArray
from gpsl.client.records import MAX_RECORDED_LABEL_BYTES
from gpsl.ledger.layout import RowType

MAX_CLASSES = 2**15 - 1
NO_CLASS = -1


class RowLabels:
    """Holds class indices or multi-label vectors. Any other label clears `is_supported`.

    A masked label (a negative index, or -1 in a vector) and a row without a record belong to no class.
    """

    def __init__(self, label_type: RowType) -> None:
        self._type = label_type
        self.is_vector = label_type.shape not in ((), (1,)) or "int" not in label_type.dtype
        self.is_supported = len(label_type.shape) <= 1 and label_type.row_bytes <= MAX_RECORDED_LABEL_BYTES
        self.class_count = (label_type.shape or (1,))[0] if self.is_vector else 0
        self.values = SpillArray(
            (np.uint8, (-(-max(1, self.class_count) // 8),)) if self.is_vector else np.int16
        )
        """For each row of the finished segments, its class index or the packed bits of its vector."""
        self._no_class = 0 if self.is_vector else NO_CLASS
        self._segment_values = self.values[:0]

    def begin_segment(self, row_count: int) -> None:
        self._segment_values = np.empty(row_count * self.is_supported, self.values.dtype)
        self._segment_values.fill(self._no_class)

    def finish_segment(self) -> None:
        if self.is_supported:
            self.values.append_items(self._segment_values)
        self._segment_values = self.values[:0]

    def remove_clients(self, is_removed: Array, row_clients: SpillArray) -> None:
        """Clear the labels of the rows whose client `is_removed`."""
        previous, self.values = self.values, SpillArray(self.values.dtype)
        for chunk in map(np.copy, previous.iterate_chunks()):
            chunk[is_removed[row_clients[len(self.values) : len(self.values) + len(chunk)]]] = self._no_class
            self.values.append_items(chunk)

    def add_labels(self, rows: Array, data: bytes) -> None:
        """`rows` count from the first row of the segment."""
        self.is_supported &= len(data) == len(rows) * self._type.row_bytes
        if not self.is_supported or len(rows) == 0:
            return
        labels: Array
        if self._type.dtype == "bfloat16":
            labels = (np.frombuffer(data, "<u2").astype("<u4") << 16).view("<f4")
        else:
            labels = np.frombuffer(data, self._type.dtype)
        if self.is_vector:
            is_positive = labels == 1
            self.is_supported = bool((is_positive | (labels == 0) | (labels == -1)).all())
            self._segment_values[rows] = np.packbits(is_positive.reshape(len(rows), -1), axis=1)
        else:
            self.class_count = max(self.class_count, int(labels.max()) + 1)
            self.is_supported = self.class_count <= MAX_CLASSES
            self._segment_values[rows] = np.maximum(labels.astype(np.int64), NO_CLASS)
