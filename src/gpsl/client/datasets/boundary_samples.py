"""Finds the samples of a boundary step again in a dataset without ids, whose order may have changed.

The step's tail must stay out of its head. The head of a run's last step must stay out of the continued run,
perhaps months later, so its fingerprints are stored. Format 1 is `_Head` in MessagePack.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec

from gpsl.client.datasets.content_probes import is_other_content, probe_content
from gpsl.client.datasets.order_proofs import decode_proof
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_list import SampleList
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.datasets.sample_search import (
    MAX_SEARCHED_ROWS,
    compute_fingerprints,
    compute_signature,
    find_samples,
    iterate_nearby_rows,
)
from gpsl.client.state_file import StateFile
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation

BORROWED_SAMPLES_DIRECTORY_NAME = "borrowed-samples"
_LAST_PROBES = slice(-3, None)
"""An insertion shifts only the samples after it."""


class SamplesReorderedError(DataError):
    def __init__(self) -> None:
        super().__init__(
            "its samples have no ids and have changed their order, so it cannot identify those that the "
            "run's last step borrowed; restore the order, and append new samples at the end"
        )


class _Head(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    epoch: int
    rows: list[int]
    fingerprints: dict[int, bytes]


class BorrowedSamples:
    def __init__(self, state_directory: Path, run_id: bytes, is_synced: bool) -> None:
        path = state_directory / BORROWED_SAMPLES_DIRECTORY_NAME / run_id.hex()
        self._file = StateFile(path, _Head, is_synced)

    def save_fingerprints(self, epoch: int, head: list[int], reader: RowReader) -> None:
        """The signature's samples show a changed order even if those of `head` were removed."""
        fingerprints = compute_signature(reader).fingerprints | compute_fingerprints(reader, head)
        self._file.write_value(_Head(1, epoch, head, fingerprints))

    def find_rows(
        self,
        allocation: Allocation,
        head: list[int],
        loader: SampleLoader,
        has_same_inputs: Callable[[], bool],
    ) -> list[int]:
        """Return the rows in `loader` of the samples that had the rows `head` in `allocation`."""
        saved, former_count, row_count = self._file.read_value(), allocation.sample_count, loader.row_count
        found_rows: dict[int, int] = {}
        if saved and saved.epoch == allocation.epoch and set(head) <= set(saved.rows):
            max_rows = MAX_SEARCHED_ROWS + 2 * len(head) * abs(row_count - former_count)
            nearby_rows = iterate_nearby_rows(saved.fingerprints, former_count, row_count, max_rows)
            found_rows = find_samples(saved.fingerprints, loader, nearby_rows)
            if any(former_row != row for former_row, row in found_rows.items()):
                if max_rows < row_count and 2 * len(found_rows) < len(saved.fingerprints):
                    raise SamplesReorderedError
                return [found_rows[row] for row in head if row in found_rows]  # The others were removed.
        elif decode_proof(allocation) and not has_same_inputs():
            raise SamplesReorderedError
        if 2 * len(found_rows) < len(head):  # The ledger's probes tolerate a new normalization.
            current = probe_content(loader, SampleList.from_dataset(former_count, None)).values
            committed = allocation.content_probes[: len(current)]  # 0.4.0 may have appended a marker.
            if any(is_other_content(committed[part], current[part]) for part in (slice(None), _LAST_PROBES)):
                raise SamplesReorderedError
        return [row for row in head if row < row_count]


def complete_tail_rows(tail: list[int], found_rows: dict[int, int], row_count: int) -> list[int]:
    """Return the rows that the head must avoid, one for each row `tail` of the previous epoch.

    `found_rows` maps those samples that are candidates for the head. The head cannot repeat any other, so
    such a sample keeps its former row, which preserves the number of excluded rows.
    """
    rows = dict.fromkeys([*found_rows.values(), *(row for row in tail if row not in found_rows), *tail])
    return [row for row in list(rows)[: len(tail)] if row < row_count]


def map_tail_rows(tail: list[int], found_rows: dict[int, int], row_count: int) -> list[int | None]:
    """Like `complete_tail_rows`, but return a distinct row, or None, for each row of `tail` in order."""
    taken_rows = set(found_rows.values())
    free_rows = (row for row in tail if row in found_rows and row not in taken_rows)
    rows = (
        found_rows[row] if row in found_rows else next(free_rows) if row in taken_rows else row
        for row in tail
    )
    return [row if row < row_count else None for row in rows]
