"""Copies stored rows into the spans of windows. Nothing is written after a span's release."""

from collections.abc import Callable, Collection

import numpy as np

from gpsl.replica.gateway.store.blocks import BlockStorage
from gpsl.replica.messages.row_blocks import get_block_format
from gpsl.replica.messages.store_messages import FillRows, RowsFilled, StoreEvent
from gpsl.replica.messages.window_buffer import WindowBuffer
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.ranks import compute_row_checksum
from gpsl.transport.arena import SharedMemory


class WindowFiller:
    def __init__(
        self, emit: Callable[[StoreEvent], None], storage: BlockStorage, arena: SharedMemory
    ) -> None:
        self._emit = emit
        self._storage = storage
        self._arena = arena
        self._pending_fills: dict[int, FillRows] = {}

    def fill_rows(self, command: FillRows) -> None:
        self._pending_fills[command.fill_id] = command
        self._storage.read_blocks(command.sources, lambda blocks: self._write_rows(command.fill_id, blocks))

    def release_spans(self, offsets: Collection[int]) -> None:
        fills = self._pending_fills.values()
        self._pending_fills = {fill.fill_id: fill for fill in fills if fill.span.offset not in offsets}

    def _write_rows(self, fill_id: int, blocks: list[bytes]) -> None:
        if (command := self._pending_fills.pop(fill_id, None)) is None:
            return
        if not all(blocks):
            sources = np.repeat(range(len(command.sources)), [s.stop - s.start for s in command.sources])
            damaged_sources = set(sources[[not block for block in blocks]].tolist())
            self._emit(RowsFilled(fill_id, 0, [], sorted(damaged_sources)))
            return
        row_indices, offsets, clients = np.frombuffer(command.rows, INDEX_DTYPE).reshape(3, -1)
        row_dtype = get_block_format(command.span.shape.layout).row_dtype
        row_bytes = np.frombuffer(b"".join(blocks), np.uint8).reshape(-1, row_dtype.itemsize)
        if len(row_indices) < len(row_bytes):  # They are ascending and distinct.
            row_bytes = row_bytes.take(row_indices, axis=0)
        rows = row_bytes.reshape(-1).view(row_dtype)
        buffer = WindowBuffer(self._arena, command.span)
        buffer.write_activations(offsets, rows["activations"])
        buffer.labels[offsets] = rows["labels"]
        checksum = compute_row_checksum(offsets + np.uint64(command.first_row), clients, rows["index"])
        self._emit(RowsFilled(fill_id, checksum, offsets[~rows["is_readable"]].tolist(), []))
