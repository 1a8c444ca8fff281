"""Reads named columns from a CSV file as people and spreadsheets save it.

The separator is a comma, semicolon, tab or vertical bar. The header is the line that names every requested
column; lines above it, empty rows, rows of totals and other columns are ignored.
"""

import bz2
import contextlib
import csv
import gzip
import itertools
import lzma
import re
import unicodedata
import zlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from gpsl.errors import ConfigurationError

SEPARATORS = ",;\t|"
MAX_TITLE_LINES = 50
MAX_CELL_CHARACTERS = 2**24
TOTAL_PATTERN = re.compile(r"((grand |sub ?-?)?totals?|sum|summe|gesamt)\s*(\(.*\))?:?", re.IGNORECASE)

_OPEN_BY_SUFFIX: dict[str, Callable[..., IO[Any]]] = {".gz": gzip.open, ".bz2": bz2.open, ".xz": lzma.open}

csv.field_size_limit(max(csv.field_size_limit(), MAX_CELL_CHARACTERS))  # A column may hold whole reports.

Column = Sequence[str]
"""The accepted names of one column, in order of preference."""


@dataclass(frozen=True)
class _Header:
    line_number: int
    """Its last line, if a cell has a line break."""
    separator: str
    cells: list[str]
    indices: list[int | None]
    score: tuple[int, int]
    """The number of matched columns, then the negated sum of the matched names' positions in their Column."""


def fold_column_name(name: str) -> str:
    """Return a key that ignores letter case, spaces, underscores and hyphens."""
    return re.sub(r"[\s_-]+", "", unicodedata.normalize("NFKC", name).casefold())


def read_csv_rows(
    path: Path,
    columns: Sequence[Column],
    is_identifier: Callable[[str], bool] | None = None,
    sparse_columns: Sequence[Column] = (),
    allows_repeated_sparse: bool = False,
) -> Iterator[tuple[int, list[str]]]:
    """Yield the line number of each data row, and its stripped values in the order of `columns`.

    The first of `columns` identifies a row. `is_identifier` distinguishes that column's values from free
    text, to detect rows between two stray quotes. Without it, any line can be a row, so a value of several
    lines is an error. The values of `sparse_columns` follow, and are blank if a row ends before them.
    With `allows_repeated_sparse`, the header may repeat such a column, and its last occurrence is read.
    """
    with _open_text(path) as file:
        first_lines = list(itertools.islice(file, MAX_TITLE_LINES + 1))
        header = _find_header(path, first_lines, [*columns, *sparse_columns])
        lines = itertools.chain(first_lines[header.line_number :], file)
        yield from _read_data_rows(path, lines, header, is_identifier, len(columns), allows_repeated_sparse)


def read_csv_header(path: Path, columns: Sequence[Column]) -> list[str]:
    """Return all cells of the header that names `columns`."""
    with _open_text(path) as file:
        return _find_header(path, list(itertools.islice(file, MAX_TITLE_LINES + 1)), columns).cells


@contextlib.contextmanager
def _open_text(path: Path) -> Iterator[Iterator[str]]:
    """Yield the lines. Concatenated files have a byte order mark at the start of each."""
    open_file = _OPEN_BY_SUFFIX.get(path.suffix.lower(), open)
    try:
        with open_file(path, "rt", encoding="utf-8-sig", newline="") as file:
            yield (line.lstrip("\ufeff") for line in file)
    except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
        raise ConfigurationError(
            f"cannot read {path}: {getattr(error, 'strerror', None) or error}"
        ) from error
    except UnicodeDecodeError as error:
        raise ConfigurationError(
            f"{path} is not UTF-8 text ({error}); save it as 'CSV UTF-8' or, if it is compressed, give it "
            f"the suffix of its format ({', '.join(_OPEN_BY_SUFFIX)})"
        ) from error


def _find_header(path: Path, lines: list[str], columns: Sequence[Column]) -> _Header:
    candidates = [
        _match_header(path, number, line, columns) for number, line in enumerate(lines, 1) if line.strip()
    ]
    end_index = 0
    for index, line in enumerate(lines):
        if (
            index >= end_index
            and '"' in line
            and (wrapped := _match_wrapped_header(path, index, lines, columns))
        ):
            parts = [part for part in candidates if index < part.line_number <= wrapped.line_number]
            if all(part.score <= wrapped.score for part in parts):
                candidates = [*(other for other in candidates if other not in parts), wrapped]
                end_index = wrapped.line_number
    candidates.sort(key=lambda candidate: candidate.line_number)
    if not candidates:
        raise ConfigurationError(f"{path} is empty")
    header = max(candidates, key=lambda candidate: candidate.score)
    if None in header.indices:
        header = max(candidates, key=lambda candidate: candidate.score[0])  # A data row may match as many.
        missing = [column[0] for column, index in zip(columns, header.indices, strict=True) if index is None]
        raise ConfigurationError(
            f"{path} has no header row with the column {' and '.join(map(repr, missing))}; "
            f"line {header.line_number} has {', '.join(map(repr, header.cells))[:400]}"
        )
    for candidate in candidates:
        if candidate.score == header.score and candidate.cells != header.cells:
            raise ConfigurationError(
                f"{path}: lines {header.line_number} and {candidate.line_number} could both be the header; "
                "remove or change the one that is not"
            )
    return header


def _match_header(path: Path, line_number: int, line: str, columns: Sequence[Column]) -> _Header:
    """Return `line` as a header, with the separator that matches best and then gives the most cells."""
    candidates = []
    for separator in SEPARATORS:
        try:
            cells = [
                cell.strip() for cell in next(csv.reader([line], delimiter=separator, skipinitialspace=True))
            ]
        except csv.Error as error:
            raise ConfigurationError(f"{path}, line {line_number}: invalid CSV: {error}") from error
        index_by_key = {fold_column_name(cell): index for index, cell in enumerate(cells)}
        indices: list[int | None] = []
        ranks = []
        for column in columns:
            keys = [fold_column_name(name) for name in column]
            key = next((key for key in keys if key in index_by_key), None)
            indices.append(None if key is None else index_by_key[key])
            if key is not None:
                ranks.append(keys.index(key))
        candidates.append(_Header(line_number, separator, cells, indices, (len(ranks), -sum(ranks))))
    return max(candidates, key=lambda candidate: (candidate.score, len(candidate.cells)))


def _match_wrapped_header(
    path: Path, index: int, lines: list[str], columns: Sequence[Column]
) -> _Header | None:
    """Return the row that begins at `lines[index]`, if it has line breaks only within quoted cells."""
    headers = []
    for separator in SEPARATORS:
        reader = csv.reader(lines[index:], delimiter=separator, skipinitialspace=True, strict=True)
        with contextlib.suppress(csv.Error):
            if next(reader) and reader.line_num > 1:
                text = " ".join("".join(lines[index : index + reader.line_num]).splitlines())
                if (
                    header := _match_header(path, index + reader.line_num, text, columns)
                ).separator == separator:
                    headers.append(header)
    return max(headers, key=lambda header: header.score, default=None)


def _build_length_error(path: Path, line_number: int, cell_count: int, header: _Header) -> ConfigurationError:
    return ConfigurationError(
        f"{path}, line {line_number}: the row has {cell_count} values and the header has "
        f"{len(header.cells)}; put a value that contains {header.separator!r} in double quotes, "
        "and remove rows that are not data"
    )


def _has_merged_rows(
    lines: list[str], cells: list[str], header: _Header, is_identifier: Callable[[str], bool] | None
) -> bool:
    """Return whether `lines`, which parse as the one row `cells`, may be several rows if quotes are text."""
    if is_identifier is None:
        return True
    rows = [[cell.strip() for cell in line.split(header.separator)] for line in lines if line.strip()]
    index = header.indices[0] or 0
    identifiers = (row[index].strip('"') for row in rows if len(row) >= max(len(cells), index + 1))
    return any(text not in cells and is_identifier(text) for text in identifiers)


def _is_repeated_header(cells: list[str], header: _Header) -> bool:
    """Concatenated files repeat the header."""
    is_similar = cells[0][:1] == header.cells[0][:1]
    return is_similar and [" ".join(cell.splitlines()) for cell in cells] == header.cells


def _read_data_rows(
    path: Path,
    lines: Iterator[str],
    header: _Header,
    is_identifier: Callable[[str], bool] | None,
    required_count: int,
    allows_repeated_sparse: bool,
) -> Iterator[tuple[int, list[str]]]:
    indices = [index for index in header.indices if index is not None]
    keys = [fold_column_name(cell) for cell in header.cells]
    for index in indices[:required_count] if allows_repeated_sparse else indices:
        if keys.count(keys[index]) > 1:
            raise ConfigurationError(
                f"{path}, line {header.line_number}: the column {header.cells[index]!r} appears twice"
            )
    min_cell_count, max_cell_count = max(indices[:required_count]) + 1, len(header.cells)
    lines, raw_lines = itertools.tee(lines)
    reader = csv.reader(lines, delimiter=header.separator, skipinitialspace=True, strict=True)
    next_line_number = header.line_number + 1
    line_by_cell_count: dict[int, int] = {}
    try:
        for row in reader:
            line_number, next_line_number = next_line_number, header.line_number + reader.line_num + 1
            cells = [cell.strip() for cell in row]
            row_lines = list(itertools.islice(raw_lines, next_line_number - line_number))
            if len(row_lines) > 1 and _has_merged_rows(row_lines, cells, header, is_identifier):
                raise ConfigurationError(
                    f"{path}, line {line_number}: a quoted value continues to line {next_line_number - 1} "
                    "and may contain other rows; remove the stray double quotes or, if it is one "
                    "value, its line breaks"
                )
            if not any(cells) or _is_repeated_header(cells, header):
                continue
            identifier = cells[indices[0]] if indices[0] < len(cells) else ""
            if TOTAL_PATTERN.fullmatch(identifier or next(filter(None, cells))):
                continue
            if len(cells) < min_cell_count or any(cells[max_cell_count:]):
                raise _build_length_error(path, line_number, len(cells), header)
            line_by_cell_count.setdefault(len(cells), line_number)
            # Surplus blank cells are trailing separators only if every row has as many.
            if len(line_by_cell_count) > 1 and (cell_count := max(line_by_cell_count)) > max_cell_count:
                raise _build_length_error(path, line_by_cell_count[cell_count], cell_count, header)
            yield line_number, [cells[index] if index < len(cells) else "" for index in indices]
    except csv.Error as error:
        raise ConfigurationError(f"{path}, line {next_line_number}: invalid CSV: {error}") from error
