"""Checks by content that an open epoch keeps its order while the Task's dataset methods run again."""

import contextlib
import copy
import functools
from collections.abc import Callable, Iterator, Mapping, Sequence, Sized

from torch.utils.data import ConcatDataset, Subset

from gpsl.client.row_mapping import copy_wrappers, record_order
from gpsl.client.row_reader import RowReader
from gpsl.client.sample_search import (
    MAX_SEARCHED_ROWS,
    compute_fingerprints,
    draw_rows,
    has_moved_rows,
    has_same_labels,
)
from gpsl.errors import DataError

PROBE_COUNT = 16
"""For every `MAX_SEARCHED_ROWS` rows, so that a search after a shuffle finds about as many."""

MAX_PROBE_COUNT = 1024
MAX_PROBED_PARTS = 64


@contextlib.contextmanager
def preserve_orders(pending_rows: Mapping[RowReader, Sequence[int]]) -> Iterator[None]:
    """If the block reorders a reader's dataset, remap its rows, or else make its `check_order` raise.

    `pending_rows` has, for each reader, rows that a step is known to need. They are probed too.
    """
    with contextlib.ExitStack() as stack:
        for reader, rows in pending_rows.items():
            reader.complete_order_check()
            if not reader.order_error:
                stack.enter_context(_preserve_order(reader, rows))
        yield


@contextlib.contextmanager
def _preserve_order(reader: RowReader, pending_rows: Sequence[int]) -> Iterator[None]:
    reader.dataset = copy_wrappers(reader.dataset)
    probes = compute_fingerprints(reader, _list_probe_rows(reader, pending_rows), reader.probe_timeout_s)
    build_view = record_order(reader.dataset)
    try:
        yield
    finally:
        reader.pending_order_check = functools.partial(_find_order_error, reader, build_view, probes)
        with contextlib.suppress(DataError):  # The next use of `reader` reports the outage.
            reader.complete_order_check()


def _find_order_error(
    reader: RowReader, build_view: Callable[[], object], probes: dict[int, bytes]
) -> str | None:
    if _restore_order(reader, build_view(), probes):
        return None
    return (
        "load_dataset or load_validation_dataset reordered the data of an open epoch in place; "
        "shuffle a copy, or return a Subset with shuffled indices"
    )


def _list_probe_rows(reader: RowReader, pending_rows: Sequence[int] = ()) -> list[int]:
    """Return evenly spaced rows, `pending_rows` and the last rows of parts, the most important first."""
    stride = min(reader.row_count, MAX_SEARCHED_ROWS) // PROBE_COUNT + 1
    stride = max(stride, reader.row_count // MAX_PROBE_COUNT + 1)
    ends = reader.dataset.cumulative_sizes if type(reader.dataset) is ConcatDataset else [reader.row_count]
    rows = draw_rows(range(0, reader.row_count, stride), MAX_PROBE_COUNT)
    parts = draw_rows(range(len(ends)), MAX_PROBED_PARTS)
    rows[PROBE_COUNT:PROBE_COUNT] = [*pending_rows, *(ends[part] - 1 for part in parts)]
    return [row for row in dict.fromkeys(rows) if row >= 0]


def _restore_order(reader: RowReader, view: object, probes: dict[int, bytes]) -> bool:
    """Switch `reader` to `view` if that reproduces `probes`. Return False if the order is lost."""
    current = compute_fingerprints(reader, list(probes))
    if _reproduces_probes(current, probes):  # A permuted column need not determine the order.
        return True
    reader.is_shared |= not current.items() <= probes.items()
    base = copy.copy(reader)  # It shares the generators, whose paths determine the augmentations.
    if view is not reader.dataset:
        base.dataset = view
        if _reproduces_probes(remapped := compute_fingerprints(base, list(probes)), probes):
            reader.dataset, reader.is_shuffled_in_place = view, True
            return True
        if has_same_labels(probes, current):
            return True
        if remapped.items() < probes.items() or current.items() < probes.items():
            raise DataError("samples became unreadable during the check of an open epoch's order")
        return False
    while type(base.dataset) is Subset and isinstance(base.dataset.dataset, Sized):
        base.row_count, base.dataset = len(base.dataset.dataset), base.dataset.dataset
    return not has_moved_rows(probes, current, base)


def _reproduces_probes(fingerprints: dict[int, bytes], probes: dict[int, bytes]) -> bool:
    """Up to half of the probed samples may have become unreadable."""
    return fingerprints.items() <= probes.items() and 2 * len(fingerprints) >= len(probes)
