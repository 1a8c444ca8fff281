"""The rows of one window without a backward phase, on their way from the row store into its span.

Rules:
- The span is filled once the store holds every row, in parts that the gateways copy in parallel.
- After any change to the window's rows, or a loss in the store, the whole span is filled again. That waits
  for the earlier parts, which could otherwise overwrite it.
- A window with a row that is marked as unreadable is incomplete, and awaits the drop of that sample.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from gpsl.ledger.commands import Allocation
from gpsl.replica.coordinator.prefetch.streams import Stream
from gpsl.replica.coordinator.prefetch.weights import RowWeights
from gpsl.replica.messages.row_blocks import BlockFormat
from gpsl.replica.messages.store_messages import FillRows, RowsFilled
from gpsl.replica.messages.window_buffer import WindowSpan
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.ranks import CHECKSUM_MODULUS, convert_positions_to_ranks

MAX_FILL_BYTES = 2**21
"""Of the blocks of one part, which take a gateway's event loop about 2 ms."""


class BlockRun(NamedTuple):
    """Consecutive blocks that each hold a row of the window."""

    stream: Stream
    start: int
    stop: int


class FillPart(NamedTuple):
    runs: list[BlockRun]
    rows: memoryview
    """As in `FillRows`."""


class StoredRows:
    def __init__(self) -> None:
        self.weights: RowWeights
        """Set with the first plan."""
        self.missing_clients: set[int] = set()
        """The clients whose rows the store lacks, or that have an unreadable row."""
        self.unreadable_offsets: dict[int, list[int]] = {}
        """By client. Set when the span has been filled."""
        self.checksum = 0
        self._parts: list[FillPart] = []
        self._runs: dict[int, list[BlockRun]] = {}
        self._is_requested = False
        self._pending_parts: dict[int, FillPart] = {}
        """By fill id. They are of an obsolete plan unless `_is_requested`."""
        self._marked_offsets: list[int] = []

    @property
    def has_plan(self) -> bool:
        return bool(self._parts)

    @property
    def is_filled(self) -> bool:
        return self._is_requested and not self._pending_parts

    @property
    def is_ready_to_fill(self) -> bool:
        return self.has_plan and not (self._is_requested or self._pending_parts or self.missing_clients)

    def discard_plan(self) -> None:
        self._parts, self._runs, self._is_requested, self._marked_offsets = [], {}, False, []
        self.missing_clients, self.unreadable_offsets, self.checksum = set(), {}, 0

    def set_plan(self, parts: list[FillPart]) -> None:
        self._parts, self._runs = parts, defaultdict(list)
        for part in parts:
            for run in part.runs:
                stream, start, stop = run
                self._runs[stream.key.client].append(run)
                if not stream.stored.contains_interval(start, stop):
                    self.missing_clients.add(stream.key.client)

    def list_runs(self, client: int) -> list[BlockRun]:
        return self._runs.get(client, [])

    def has_rows_in_transit(self, client: int) -> bool:
        """Return whether a transfer or a deletion is under way for each block that `client` lacks."""
        return (
            client in self.missing_clients
            and not self._is_requested
            and all(stream.reserved.contains_interval(*blocks) for stream, *blocks in self._runs[client])
        )

    def check_client(self, client: int) -> None:
        """Call this when the store has gained blocks of `client`."""
        if (
            client in self.missing_clients
            and not self._is_requested
            and all(
                stream.stored.contains_interval(start, stop) for stream, start, stop in self._runs[client]
            )
        ):
            self.missing_clients.remove(client)

    def build_commands(self, span: WindowSpan, first_row: int, fill_ids: Iterator[int]) -> list[FillRows]:
        assert self.is_ready_to_fill
        self._is_requested = True
        self._pending_parts = {next(fill_ids): part for part in self._parts}
        return [
            FillRows(
                fill_id, span, [run.stream.get_range(run.start, run.stop) for run in runs], rows, first_row
            )
            for fill_id, (runs, rows) in self._pending_parts.items()
        ]

    def add_result(self, result: RowsFilled, clients: Array) -> list[Stream] | None:
        """Return the streams that `result` reports as damaged, or None if it is not for the current plan."""
        part = self._pending_parts.pop(result.fill_id, None)
        if part is None or not self._is_requested:
            return None
        if result.damaged_sources:
            self.discard_plan()
            return [part.runs[index].stream for index in result.damaged_sources]
        self.checksum = (self.checksum + result.checksum) % CHECKSUM_MODULUS
        self._marked_offsets += result.unreadable_offsets
        if self.is_filled:
            for offset in sorted(self._marked_offsets):
                self.unreadable_offsets.setdefault(int(clients[offset]), []).append(offset)
            self.missing_clients = set(self.unreadable_offsets)
        return []


class EpochRows(NamedTuple):
    """The consecutive rows of a window that belong to one epoch."""

    allocations: list[Allocation | None]
    first_offset: int
    clients: Array
    positions: Array


def plan_fill(
    rows: EpochRows,
    head_ranks: Mapping[int, Sequence[int]],
    block_format: BlockFormat,
    open_stream: Callable[[int], Stream],
) -> list[FillPart]:
    """Divide `rows` into parts. `head_ranks` must cover each of their clients that has a head."""
    order = np.argsort(rows.clients, kind="stable")
    clients, ranks = rows.clients[order].astype(np.int64), rows.positions[order].astype(np.int64)
    for client, head in head_ranks.items():
        start, stop = clients.searchsorted((client, client + 1))
        ranks[start:stop] = convert_positions_to_ranks(ranks[start:stop], head)
    rank_order = np.argsort(clients << 32 | ranks, kind="stable")
    offsets = order[rank_order] + rows.first_offset
    blocks, block_offsets = np.divmod(ranks[rank_order], block_format.row_count)

    block_steps = np.diff(clients << 32 | blocks, prepend=-2)
    first_rows = np.flatnonzero(block_steps)  # Of each distinct block.
    part_blocks = max(1, MAX_FILL_BYTES // block_format.stored_bytes)
    starts_run = block_steps[first_rows] != 1
    starts_run[::part_blocks] = True
    first_blocks = np.flatnonzero(starts_run)  # Of each run, as an index into `first_rows`.
    row_indices = (np.cumsum(block_steps != 0) - 1) % part_blocks * block_format.row_count + block_offsets
    table = np.array([row_indices, offsets, clients], INDEX_DTYPE)
    parts = [
        FillPart([], memoryview(part.tobytes()))
        for part in np.split(table, first_rows[part_blocks::part_blocks], axis=1)
    ]
    run_rows, lengths = first_rows[first_blocks], np.diff(first_blocks, append=len(first_rows))
    columns = first_blocks // part_blocks, clients[run_rows], blocks[run_rows], lengths
    for part_index, client, start, length in zip(*(column.tolist() for column in columns), strict=True):
        parts[part_index].runs.append(BlockRun(open_stream(client), start, start + length))
    return parts
