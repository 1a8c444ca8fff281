"""Refuses a run that 0.3.0 or an earlier release started, if this release would load other samples for it."""

import contextlib

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.fingerprints import compute_fingerprints
from gpsl.client.datasets.input_scale import draw_rows
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation

COMPARED_ROW_COUNT = 256
_UPGRADE_STEP = "finish the run with 0.4.0, or export it and start another with --initial-weights"
_MAX_UNMARKED_PROBE_BYTES = 8
"""0.4.0 appended a marker to the content probes of an epoch that repeated the first epoch's split."""


def check_former_split(source: DatasetSource, allocation: Allocation) -> None:
    """Raise if 0.3.0 committed `allocation` for another random split than the first epoch's."""
    is_former = (
        allocation.probe_magnitude is None and len(allocation.content_probes) <= _MAX_UNMARKED_PROBE_BYTES
    )
    if is_former and allocation.epoch and source.has_stored_split and not source.engine.has_independent_seeds:
        raise DataError(f"0.3.0 redrew the split that load_dataset stores in each epoch; {_UPGRADE_STEP}")


def check_former_call_order(source: DatasetSource) -> None:
    """Raise if loading the validation data first, as 0.3.0 did, changes the training samples."""
    if source.has_validation and not source.engine.has_independent_seeds:
        former, current = (_load_fingerprints(source, is_first) for is_first in (True, False))
        if _are_different(former, current) and not _are_different(current, _load_fingerprints(source, False)):
            raise DataError(
                f"its samples differ if load_validation_dataset is called first, as in 0.3.0; {_UPGRADE_STEP}"
            )


def _load_fingerprints(source: DatasetSource, is_validation_first: bool) -> dict[int, bytes]:
    """Return those of some training rows, from a new instance of the Task."""
    engine = ClientEngine(source.engine.settings, source.engine.device)
    other = DatasetSource(engine, source.context, source.client_index, on_load=source.on_load)
    with contextlib.suppress(Exception):  # Training reports the error.
        if is_validation_first:
            engine.loaded_clients.add(source.client_index)  # Otherwise `load_dataset` would precede it.
            other.load_validation_dataset()
        reader = RowReader(other.load_training_dataset(0), engine)
        rows = draw_rows(range(reader.row_count), COMPARED_ROW_COUNT)
        fingerprints = zip(rows, compute_fingerprints(reader, rows), strict=True)
        return {row: value.tobytes() for row, value in fingerprints if value.any()}
    return {}


def _are_different(first: dict[int, bytes], second: dict[int, bytes]) -> bool:
    return any(first[row] != second[row] for row in first.keys() & second.keys())
