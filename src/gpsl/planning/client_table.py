"""Reads each client's sample count and bandwidth from the CSV file that `gpsl init` takes."""

import re
import unicodedata
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from gpsl.data.csv_table import Column, read_csv_header, read_csv_rows
from gpsl.deployment.cluster_file import NAME_COLUMN, read_client_names
from gpsl.errors import ConfigurationError

SAMPLES_COLUMN = ("samples", "sample_count", "images", "image_count", "size")
UPLINK_NAMES = ("uplink", "upload", "bandwidth")
DOWNLINK_NAMES = ("downlink", "download")
"""Like `UPLINK_NAMES`, in order of preference."""

_HEADER_SUFFIX = (
    r"(?:speed|rate|bandwidth)?"
    r"(?:(?:in)?([kmg])(?!(?-i:Bps))(?:bits?(?:(?:/|per)?s(?:ec(?:ond)?)?)?|bps|(?-i:b)/s))?"
)
_HEADER_RATE_UNIT = re.compile(r"bit|byte|bps|b/?s", re.IGNORECASE)
_BANDWIDTH_UNIT = re.compile(r"\s*([kKmMgG])(?:b/s|bps|(?i:bit(?:/s)?))$")  # "MB/s" would be bytes.
_MBIT_S_BY_PREFIX = {"k": 1e-3, "m": 1.0, "g": 1e3}
_GROUP_SEPARATORS = r"\s_'\N{RIGHT SINGLE QUOTATION MARK}"

_Cell = tuple[int, str]
"""A line number and a value."""


class ClientTable(NamedTuple):
    names: list[str]
    sample_counts: list[int]
    uplinks_mbit_s: list[float | None]
    downlinks_mbit_s: list[float | None]
    """Like `uplinks_mbit_s`, None for an empty cell or an absent column."""


def read_client_table(path: Path) -> ClientTable:
    names = read_client_names(path)

    def read_cells(column: Column) -> list[_Cell]:
        return [(line_number, text) for line_number, (_, text) in read_csv_rows(path, [NAME_COLUMN, column])]

    def read_bandwidths(column_names: Sequence[str]) -> list[float | None]:
        if not (column := _find_bandwidth_column(path, column_names)):
            return [None] * len(names)
        title, unit_prefix = column
        return _parse_bandwidths(path, read_cells([title]), unit_prefix)

    sample_counts = _parse_counts(path, read_cells(SAMPLES_COLUMN))
    return ClientTable(names, sample_counts, read_bandwidths(UPLINK_NAMES), read_bandwidths(DOWNLINK_NAMES))


def _find_bandwidth_column(path: Path, column_names: Sequence[str]) -> tuple[str, str] | None:
    """Return the column's title and the prefix of its unit. Of two with one name, that with a unit counts."""
    keys = {
        title: re.sub(r"[^\w/]|_", "", unicodedata.normalize("NFKC", title))
        for title in read_csv_header(path, [NAME_COLUMN, SAMPLES_COLUMN])
    }
    pattern = re.compile(f"({'|'.join(UPLINK_NAMES + DOWNLINK_NAMES)}){_HEADER_SUFFIX}", re.IGNORECASE)
    matches = {title: match for title, key in keys.items() if (match := pattern.fullmatch(key))}
    for name in column_names:
        titles = [title for title, match in matches.items() if match[1].lower() == name]
        titles = [title for title in titles if matches[title][2]] or titles
        if len(titles) > 1:
            raise ConfigurationError(f"{path} has both {titles[0]!r} and {titles[1]!r}; remove one column")
        if titles:
            return titles[0], matches[titles[0]][2] or "m"
        for title, key in keys.items():
            if title not in matches and name in key.lower() and _HEADER_RATE_UNIT.search(key):
                raise ConfigurationError(
                    f"{path}: the column {title[:40]!r} has an unknown name or unit; "
                    f"name it {name!r}, with kbit/s, Mbit/s or Gbit/s"
                )
    return None


def _parse_counts(path: Path, cells: list[_Cell]) -> list[int]:
    """A count has no fraction, so `12.000` is 12,000 unless the column shows that `.` is its decimal mark."""
    counts = []
    for (line_number, text), values in zip(cells, _list_readings([text for _, text in cells]), strict=True):
        if not values or not max(values).is_integer():
            raise ConfigurationError(f"{path}, line {line_number}: {text[:40]!r} is not a sample count")
        counts.append(int(max(values)))
    return counts


def _parse_bandwidths(path: Path, cells: list[_Cell], default_prefix: str) -> list[float | None]:
    bandwidths: list[float | None] = []
    readings = _list_readings([_BANDWIDTH_UNIT.sub("", text) for _, text in cells])
    for (line_number, text), values in zip(cells, readings, strict=True):
        context = f"{path}, line {line_number}: the bandwidth {text[:40]!r}"
        if len(values) > 1:
            raise ConfigurationError(
                f"{context} could be {min(values):g} or {max(values):g}; "
                "write it without a thousands separator and with at most two decimals"
            )
        if text and not any(values):
            raise ConfigurationError(
                f"{context} must be a positive number, of Mbit/s or with kbit/s or Gbit/s"
            )
        unit = _BANDWIDTH_UNIT.search(text)
        prefix = unit[1] if unit else default_prefix
        bandwidths.append(max(values) * _MBIT_S_BY_PREFIX[prefix.lower()] if text else None)
    return bandwidths


def _list_readings(texts: Sequence[str]) -> list[set[float]]:
    """Return each text's values under the decimal marks that fit the most of `texts`."""
    columns = [[_parse_number(text, *marks) for text in texts] for marks in (".,", ",.")]
    min_failure_count = min(column.count(None) for column in columns)
    columns = [column for column in columns if column.count(None) == min_failure_count]
    return [{value for value in values if value is not None} for values in zip(*columns, strict=True)]


def _parse_number(text: str, decimal_mark: str, group_mark: str) -> float | None:
    separator = f"[{group_mark}{_GROUP_SEPARATORS}]"
    integer = rf"\d{{1,20}}|[1-9]\d{{0,2}}({separator}\d{{2,3}}){{0,5}}{separator}\d{{3}}"
    if not re.fullmatch(rf"\+?({integer}|(?=[{decimal_mark}]))([{decimal_mark}]\d+)?([eE][+-]?\d\d?)?", text):
        return None
    return float(re.sub(separator, "", text).replace(decimal_mark, "."))
