"""Finds the image behind a row of any dataset that wraps an `ImageDataset`, without decoding it."""

import contextlib
import contextvars
from typing import Any, NamedTuple


class SampleSource(NamedTuple):
    file_key: str
    """`LabelsFile.key`."""
    path: str
    dataset: Any = None
    """The `ImageDataset`, unless the row has been removed."""


class _SourceFound(BaseException):
    """Ends the load. It is no `Exception`, since a wrapper may substitute another sample after one."""


_TRACED_SOURCES: contextvars.ContextVar[list[SampleSource] | None] = contextvars.ContextVar(
    "traced_sources", default=None
)


def report_source(file_key: str, path: str, dataset: Any = None) -> None:
    """End the load of a sample if `trace_row` has started it."""
    if (sources := _TRACED_SOURCES.get()) == []:
        sources.append(SampleSource(file_key, str(path), dataset))
        raise _SourceFound


def trace_row(dataset: Any, row: int) -> SampleSource | None:
    """Return the first image that `dataset[row]` loads, or None if it loads none, as with a cache."""
    sources: list[SampleSource] = []
    token = _TRACED_SOURCES.set(sources)
    try:
        with contextlib.suppress(Exception):
            dataset[row]
    except _SourceFound:
        return sources[0]
    finally:
        _TRACED_SOURCES.reset(token)
    return None
