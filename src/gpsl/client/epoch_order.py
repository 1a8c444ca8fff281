"""Checks by content that an open epoch keeps its order while the Task's dataset methods run again."""

import contextlib
import copy
import functools
from collections.abc import Callable, Iterator, Mapping, Sequence, Sized
from typing import Any

from torch.utils.data import ConcatDataset, Subset

from gpsl.client.dataset_source import DatasetSource
from gpsl.client.row_mapping import copy_wrappers, record_order
from gpsl.client.row_reader import RowReader
from gpsl.client.sample_list import SampleList
from gpsl.client.sample_loader import MIN_ROWS_FOR_OUTAGE, raise_if_host_error
from gpsl.client.sample_search import (
    MAX_SEARCHED_ROWS,
    compute_fingerprints,
    draw_rows,
    has_moved_rows,
    has_same_labels,
)
from gpsl.client.transform_state import collect_settings, has_changed_setting
from gpsl.errors import DataError

PROBE_COUNT = 16
"""For every `MAX_SEARCHED_ROWS` rows, so that a search after a shuffle finds about as many."""

MAX_PROBE_COUNT = 1024
MAX_PROBED_PARTS = 64
_OUTAGE_MESSAGE = "samples became unreadable during the check of an open epoch's order"


def record_initial_order(reader: RowReader, samples: SampleList, source: DatasetSource) -> None:
    """Record a new dataset's order, because its samples may be unreadable before the next call."""
    reader.initial_probes = compute_fingerprints(reader, _list_probe_rows(reader)[:PROBE_COUNT])
    source.open_readers.add(reader)
    if samples.ids is not None:
        dataset = copy_wrappers(reader.dataset)
        reader.build_id_view = functools.partial(_build_id_view, source, dataset, samples)
        reader.hash_ids = functools.partial(_hash_ids, source, dataset)


def _hash_ids(source: DatasetSource, dataset: Any) -> int | None:
    try:
        return None if (ids := source.get_sample_ids(dataset)) is None else hash(tuple(map(str, ids)))
    except Exception as error:  # The probes decide.
        raise_if_host_error(error)
        return None


def _build_id_view(source: DatasetSource, dataset: Any, samples: SampleList) -> Any:
    try:
        if (ids := source.get_sample_ids(dataset)) is None:
            return None
        rows = samples.map_rows(ids)
    except Exception as error:  # A sample was removed, or the ids are unreadable. The search decides.
        raise_if_host_error(error)
        return None
    return dataset if rows == list(range(len(rows))) else copy_wrappers(Subset(dataset, rows))


@contextlib.contextmanager
def preserve_orders(pending_rows: Mapping[RowReader, Sequence[int]]) -> Iterator[None]:
    """If the block reorders a reader's dataset, remap its rows, or else make its `check_order` raise.

    `pending_rows` has, for each reader, rows that a step is known to need. They are probed too.
    """
    with contextlib.ExitStack() as stack:
        for reader, rows in pending_rows.items():
            with contextlib.suppress(DataError):  # A check that stays pending covers this block too.
                reader.complete_order_check()
            if not (reader.order_error or reader.pending_order_check):
                stack.enter_context(_preserve_order(reader, rows))
        yield


@contextlib.contextmanager
def _preserve_order(reader: RowReader, pending_rows: Sequence[int]) -> Iterator[None]:
    reader.dataset = copy_wrappers(reader.dataset)
    probes = compute_fingerprints(reader, _list_probe_rows(reader, pending_rows), reader.probe_timeout_s)
    initial = reader.initial_probes
    # Simulated clients share a Task, so another client's call may have changed the transform already.
    reader.is_shared |= any(probes.get(row, initial[row]) != initial[row] for row in initial)
    if 2 * len(initial.keys() & probes.keys()) < len(initial):  # An outage.
        probes = initial | probes
    build_view, ids_hash = record_order(reader.dataset), reader.hash_ids()
    dataset, settings = reader.dataset, collect_settings(reader.dataset)
    reader.has_new_setting = False
    try:
        yield
    finally:
        reader.pending_order_check = functools.partial(
            _find_order_error, reader, build_view, probes, ids_hash
        )
        with contextlib.suppress(DataError):  # The next use of `reader` reports the outage.
            reader.complete_order_check()
        # A dataset method may read samples too. The repeated probes can restore what a transform then stores.
        reader.is_shared |= reader.has_new_setting and has_changed_setting(dataset, settings)


def _find_order_error(
    reader: RowReader, build_view: Callable[[], object], probes: dict[int, bytes], ids_hash: int | None
) -> str | None:
    view = build_view()
    has_new_ids = ids_hash is not None and reader.hash_ids() not in (None, ids_hash)
    if (has_new_ids and _follow_ids(reader, view, probes)) or _restore_order(reader, view, probes):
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


def _follow_ids(reader: RowReader, column_view: object, probes: dict[int, bytes]) -> bool:
    """Undo a change of the ids' order that moves no probed sample. Return False for any other change."""
    if column_view is reader.dataset:  # The ids may belong to a later dataset.
        return False
    view = reader.build_id_view()
    base, current = copy.copy(reader), compute_fingerprints(reader, list(probes))
    base.dataset = column_view if view is None else view
    if 2 * len(current) < len(probes) or base.dataset is reader.dataset:
        return False
    if compute_fingerprints(base, list(probes)) != current:
        return False
    reader.dataset = base.dataset
    reader.is_shared |= not current.items() <= probes.items()
    return True


def _restore_order(reader: RowReader, view: object, probes: dict[int, bytes]) -> bool:
    """Switch `reader` to `view` if that reproduces `probes`. Return False if the order is lost."""
    current = compute_fingerprints(reader, list(probes))
    if _reproduces_probes(current, probes):  # A permuted column need not determine the order.
        return True
    if not current and len(probes) >= MIN_ROWS_FOR_OUTAGE:
        raise DataError(_OUTAGE_MESSAGE)
    is_changed = not current.items() <= probes.items()
    reader.is_shared |= is_changed
    base = copy.copy(reader)  # It shares the generators, whose paths determine the augmentations.
    id_view = None
    if view is reader.dataset and is_changed and not has_same_labels(probes, current):
        id_view = reader.build_id_view()
    if id_view is not None and id_view is not view:
        base.dataset = id_view
        view = view if compute_fingerprints(base, list(probes)) == current else id_view
    base.dataset = view
    if view is not reader.dataset:
        if _reproduces_probes(remapped := compute_fingerprints(base, list(probes)), probes):
            reader.dataset, reader.is_shuffled_in_place = view, True
            return True
        if has_same_labels(probes, current):
            return True
        if remapped.items() < probes.items() or current.items() < probes.items():
            raise DataError(_OUTAGE_MESSAGE)
        return False
    while type(base.dataset) is Subset and isinstance(base.dataset.dataset, Sized):
        base.row_count, base.dataset = len(base.dataset.dataset), base.dataset.dataset
    return not has_moved_rows(probes, current, base, has_same_ids=id_view is not None)


def _reproduces_probes(fingerprints: dict[int, bytes], probes: dict[int, bytes]) -> bool:
    """Up to half of the probed samples may have become unreadable."""
    return fingerprints.items() <= probes.items() and 2 * len(fingerprints) >= len(probes)
