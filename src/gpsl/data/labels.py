"""The labels CSV of an image directory, and the loss that matches its label policy.

Policy: 1 is positive and 0 is negative. A blank cell and -1 both mean unknown. They load as MASKED_LABEL,
which adds nothing to the loss or the metrics; the row's other classes still count. The exception is the
class `No Finding`, which CheXpert and MIMIC-CXR write as 1 or blank: there, a blank is negative.
"""

import contextlib
import functools
import logging
import os
import posixpath
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import torch

from gpsl.data.csv_table import Column, fold_column_name, read_csv_header, read_csv_rows
from gpsl.data.findings import (
    NO_FINDING_KEYS,
    NORMAL_KEYS,
    UNKNOWN_WORDS,
    build_undeclared_error,
    fold_finding,
    parse_findings,
)
from gpsl.data.patients import PATIENT_COLUMN, PatientColumn, find_patient_column, parse_patient_cell
from gpsl.errors import ConfigurationError
from gpsl.model.metrics import MASKED_LABEL

logger = logging.getLogger(__name__)

PATH_COLUMN = ("path", "file_path", "image_path", "file_name", "file", "image", "image_index")
FINDINGS_COLUMN = ("finding_labels", "findings", "finding", "labels", "label")
IMAGE_SUFFIXES = (".dcm", ".dicom", ".png", ".jpg", ".jpeg")
MIN_POSITIVES_WITHOUT_NEGATIVES = 20
"""The count of positive cells from which a file without negative ones is refused: its blanks may mean
negative."""

_BLANK = -2
_LABEL_BY_WORD = (
    {"": _BLANK}
    | dict.fromkeys(("true", "t", "yes", "y", "positive"), 1)
    | dict.fromkeys(("false", "f", "no", "n", "negative"), 0)
    | dict.fromkeys(UNKNOWN_WORDS, MASKED_LABEL)
)


class LabelTable(NamedTuple):
    paths: list[str]
    """Sorted, and relative to the image directory."""
    labels: torch.Tensor
    """int8, with one column for each class."""
    patients: list[str | None] | None
    """The normalized cells, with any placeholders. None if the file has no patient column."""
    patient_column: PatientColumn
    last_path: str
    """That of the file's last row, or empty."""


class _Row(NamedTuple):
    line_number: int
    labels: tuple[int, ...]
    patient: str | None


def read_labels(
    csv_path: Path,
    image_dir: Path,
    class_names: Sequence[str],
    path_column: str | None = None,
    blank_label: int | None = None,
    other_findings: Sequence[str] = (),
    patient_column: str | None = None,
) -> LabelTable:
    """Read `csv_path`. The other arguments are those of `ImageDataset`."""
    if isinstance(class_names, str) or not class_names:
        raise ConfigurationError(f"class_names must be a non-empty list of column names, not {class_names!r}")
    class_keys = list(map(fold_finding, class_names))
    if len(set(map(fold_column_name, class_names))) < len(class_names):
        raise ConfigurationError(f"class_names {list(class_names)!r} names one column twice")
    if blank_label not in (None, 0, MASKED_LABEL):
        raise ConfigurationError(f"blank_label must be 0 (negative) or -1 (unknown), not {blank_label!r}")
    if isinstance(other_findings, str) or not all(isinstance(name, str) for name in other_findings):
        raise ConfigurationError(f"other_findings must be a list of names, not {other_findings!r}")
    declared_keys = frozenset(class_keys), frozenset(map(fold_finding, other_findings))
    path_names = PATH_COLUMN if path_column is None else [path_column]
    is_image_path = functools.partial(_is_image_path, image_dir)
    findings_column = _select_findings_column(csv_path, path_names, class_names, is_image_path)
    is_list = findings_column is not None
    label_columns: list[Column] = [[findings_column]] if findings_column else [[name] for name in class_names]
    directory_prefix = posixpath.join(image_dir.absolute(), "")
    columns = [path_names, *label_columns]
    header = read_csv_header(csv_path, columns)
    patient_name = patient_column or find_patient_column(header, class_names)
    inferred_name = None if patient_column or patient_name in PATIENT_COLUMN else patient_name
    row_by_path: dict[str, _Row] = {}
    line_by_undeclared_name: dict[str, int] = {}
    sparse_columns = [[patient_name]] if patient_name else []
    rows = read_csv_rows(
        csv_path, columns, is_image_path, sparse_columns, allows_repeated_sparse=bool(inferred_name)
    )
    for line_number, (path_text, *texts) in rows:
        try:
            path = _normalize_path(path_text, directory_prefix)
            patient = parse_patient_cell(texts.pop(), inferred_name) if patient_name else None
            if is_list:
                findings = parse_findings(texts[0], *declared_keys)
                for name in sorted(findings.undeclared_names):
                    line_by_undeclared_name.setdefault(name, line_number)
                other_label = MASKED_LABEL if findings.is_unknown else 0 if texts[0] else _BLANK
                values = tuple(1 if key in findings.keys else other_label for key in class_keys)
            else:
                values = tuple(map(_parse_label, texts, class_names))
            row = _Row(line_number, values, patient)
            if path in row_by_path:
                row = _merge_rows(path, row_by_path[path], row, blank_label, bool(inferred_name))
            row_by_path[path] = row
        except ValueError as error:
            raise ConfigurationError(f"{csv_path}, line {line_number}: {error}") from error
    if line_by_undeclared_name:
        raise build_undeclared_error(csv_path, line_by_undeclared_name)
    paths = sorted(row_by_path)
    sorted_rows = [row_by_path[path] for path in paths]
    labels = torch.tensor([row.labels for row in sorted_rows], dtype=torch.int8).reshape(-1, len(class_names))
    for name, has_positive in zip(class_names, (labels == 1).any(0), strict=True):
        if is_list and not has_positive:
            logger.warning("%s: no list of findings names %r, so it has no positive", csv_path, name)
    patients = [row.patient for row in sorted_rows] if patient_name else None
    line_numbers = [row.line_number for row in sorted_rows] if patient_name else []
    column = PatientColumn(csv_path, header, patient_name, bool(patient_column), line_numbers)
    labels = _fill_blanks(csv_path, labels, class_names, blank_label)
    return LabelTable(paths, labels, patients, column, next(reversed(row_by_path), ""))


def compute_masked_bce_loss(logits: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
    """Return the mean binary cross-entropy over all entries, where a masked entry contributes zero.

    The divisor includes the masked entries, so a sample's weight does not depend on the rest of its batch.
    """
    is_known = (labels != MASKED_LABEL).to(logits.dtype)
    return torch.nn.functional.binary_cross_entropy_with_logits(logits, labels * is_known, weight=is_known)


def _merge_rows(
    path: str, first: _Row, second: _Row, blank_label: int | None, is_patient_inferred: bool
) -> _Row:
    """Return one row for an image that is listed twice, or raise ValueError if the rows disagree."""
    if _replace_blanks(first.labels, blank_label) != _replace_blanks(second.labels, blank_label):
        raise ValueError(f"{path!r} is also on line {first.line_number}, with other labels")
    patients = set(filter(None, (first.patient, second.patient)))
    if len(patients) > 1 and not is_patient_inferred:
        raise ValueError(f"{path!r} is also on line {first.line_number}, with another patient")
    labels = tuple(map(max, first.labels, second.labels))
    return _Row(first.line_number, labels, min(patients, default=None))


def _replace_blanks(labels: tuple[int, ...], blank_label: int | None) -> list[int]:
    replacement = MASKED_LABEL if blank_label is None else blank_label
    return [replacement if label == _BLANK else label for label in labels]


def _fill_blanks(
    csv_path: Path, labels: torch.Tensor, class_names: Sequence[str], blank_label: int | None
) -> torch.Tensor:
    """Replace the blank cells of `labels` in place, and return it."""
    if blank_label is not None:
        return labels.masked_fill_(labels == _BLANK, blank_label)
    has_no_negative = (labels == _BLANK).any(0) & (labels == 1).any(0) & ~(labels == 0).any(0)
    positive_count, has_negative = 0, (labels == 0).any()
    for name, column, is_affected in zip(class_names, labels.T, has_no_negative, strict=True):
        if fold_column_name(name) in NO_FINDING_KEYS and not (column == 0).any():
            logger.info("%s: the blank cells of %r are negative, as in CheXpert", csv_path, name)
            column.masked_fill_(column == _BLANK, 0)
        elif is_affected:
            positive_count += int((column == 1).sum())
            logger.warning(
                "%s: %r has no negative; if a blank means negative, pass blank_label=0", csv_path, name
            )
    if positive_count >= MIN_POSITIVES_WITHOUT_NEGATIVES and not has_negative:
        raise ConfigurationError(
            f"{csv_path} has positive and blank cells, but no negative; write 0 for a negative, or pass "
            "ImageDataset blank_label=0 if a blank means negative, or blank_label=-1 if it means unknown"
        )
    return labels.masked_fill_(labels == _BLANK, MASKED_LABEL)


def _select_findings_column(
    csv_path: Path, path_names: Column, class_names: Sequence[str], is_image_path: Callable[[str], bool]
) -> str | None:
    """Return the column that lists each image's findings, if the file has one and no column of a class.

    Of several candidates, one may hold a report's text or a number. Such a column lists no known finding.
    A later candidate that only distinguishes normal images does not contradict one that lists classes.
    """
    try:
        header = read_csv_header(csv_path, [path_names, FINDINGS_COLUMN])
    except ConfigurationError:
        return None
    with contextlib.suppress(ConfigurationError, StopIteration):
        _, (first_path, _) = next(read_csv_rows(csv_path, [path_names, FINDINGS_COLUMN], is_image_path))
        if fold_column_name(first_path) in map(fold_column_name, path_names):
            return None  # That was a title above the header.
    name_by_key = {fold_column_name(name): name for name in header}
    if any(fold_column_name(name) in name_by_key for name in class_names):
        return None
    class_keys = frozenset(map(fold_finding, class_names))
    names = [name_by_key[key] for key in map(fold_column_name, FINDINGS_COLUMN) if key in name_by_key]
    if len(names) == 1 or fold_column_name(FINDINGS_COLUMN[0]) in name_by_key:
        return names[0]
    findings_by_name: dict[str, list[frozenset[str]]] = {name: [] for name in names}
    for _, (_, *texts) in read_csv_rows(csv_path, [path_names, *([name] for name in names)], is_image_path):
        for name, text in zip(names, texts, strict=True):
            findings_by_name[name].append(parse_findings(text, class_keys, frozenset()).keys)
    first, *others = [name for name in names if any(findings_by_name[name])] or names
    class_columns = [name for name in names if any(keys - NORMAL_KEYS for keys in findings_by_name[name])]
    for other in class_columns if first in class_columns else others:
        if findings_by_name[other] != findings_by_name[first]:
            raise ConfigurationError(
                f"{csv_path}: the columns {first!r} and {other!r} list different findings; rename the one "
                f"with the labels to {FINDINGS_COLUMN[0]!r}"
            )
    return first


def _is_image_path(image_dir: Path, text: str) -> bool:
    """Return whether `text` has an image's suffix, or names a file: DICOM files often have no suffix."""
    return text.lower().endswith(IMAGE_SUFFIXES) or os.path.isfile(image_dir / text.replace("\\", "/"))


def _normalize_path(text: str, directory_prefix: str) -> str:
    """Return `text` relative to the image directory. Symbolic links are not resolved: no file is accessed."""
    path = posixpath.normpath(text.replace("\\", "/")).removeprefix(directory_prefix)
    if path == "." or "\0" in path:
        raise ValueError(f"the image path {text!r} names no file")
    if path == ".." or path.startswith(("/", "../")) or path[1:3] == ":/":
        raise ValueError(
            f"the image path {text!r} is outside {directory_prefix}; write it relative to that directory"
        )
    return path


@functools.lru_cache(maxsize=4096)
def _parse_label(text: str, class_name: str) -> int:
    if text.lower() in _LABEL_BY_WORD:
        return _LABEL_BY_WORD[text.lower()]
    with contextlib.suppress(ValueError):
        value = float(text.replace(",", ".").replace("\N{MINUS SIGN}", "-"))
        if value in (1, 0, MASKED_LABEL):
            return int(value)
    raise ValueError(f"the column {class_name!r} has the value {text!r}; expected 1, 0, -1 or a blank cell")
