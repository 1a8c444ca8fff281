"""The class of each committed row, from the labels in the clients' records."""

import numpy as np

from gpsl.audit.replay.epoch_replay import Array
from gpsl.ledger.layout import RowType

MAX_CLASSES = 2**15 - 1
NO_CLASS = -1


class RowLabels:
    """Holds class indices or multi-label vectors. Any other label clears `is_supported`.

    A masked label (a negative index, or -1 in a vector) and a row without a record belong to no class.
    """

    def __init__(self, label_type: RowType, row_count: int) -> None:
        self._type = label_type
        self.is_vector = label_type.shape not in ((), (1,)) or "int" not in label_type.dtype
        self.is_supported = len(label_type.shape) <= 1
        self.class_count = (label_type.shape or (1,))[0] if self.is_vector else 0
        self._row_count = row_count
        self.values: Array | None = None
        """For each row, its class index or the packed bits of its vector."""

    def add_labels(self, rows: Array, data: bytes) -> None:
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
            packed = np.packbits(is_positive.reshape(len(rows), -1), axis=1)
            if self.values is None:
                self.values = np.zeros((self._row_count, packed.shape[1]), np.uint8)
            self.values[rows] = packed
        else:
            self.class_count = max(self.class_count, int(labels.max()) + 1)
            self.is_supported = self.class_count <= MAX_CLASSES
            if self.values is None:
                self.values = np.full(self._row_count, NO_CLASS, np.int16)
            self.values[rows] = np.maximum(labels.astype(np.int64), NO_CLASS)
