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

import torch

from gpsl.data.csv_table import Column, fold_column_name, read_csv_header, read_csv_rows
from gpsl.data.findings import (
    NO_FINDING_KEYS,
    NORMAL_KEYS,
    UNKNOWN_WORDS,
    check_findings,
    parse_findings,
    parse_known_findings,
)
from gpsl.errors import ConfigurationError
from gpsl.model.metrics import MASKED_LABEL

logger = logging.getLogger(__name__)

PATH_COLUMN = ("path", "file_path", "image_path", "file_name", "file", "image", "image_index")
FINDINGS_COLUMN = ("finding_labels", "findings", "finding", "labels", "label")
IMAGE_SUFFIXES = (".dcm", ".dicom", ".png", ".jpg", ".jpeg")
MIN_POSITIVES_WITHOUT_NEGATIVES = 20
"""From this count, a file of only positive and blank cells is refused: its blanks may mean negative."""

_BLANK = -2
_LABEL_BY_WORD = (
    {"": _BLANK}
    | dict.fromkeys(("true", "t", "yes", "y", "positive"), 1)
    | dict.fromkeys(("false", "f", "no", "n", "negative"), 0)
    | dict.fromkeys(UNKNOWN_WORDS, MASKED_LABEL)
)


def read_labels(
    csv_path: Path,
    image_dir: Path,
    class_names: Sequence[str],
    path_column: str | None = None,
    blank_label: int | None = None,
) -> tuple[list[str], torch.Tensor]:
    """Return the sorted image paths, relative to `image_dir`, and their int8 labels, one column per class."""
    if isinstance(class_names, str) or not class_names:
        raise ConfigurationError(f"class_names must be a non-empty list of column names, not {class_names!r}")
    class_keys = list(map(fold_column_name, class_names))
    if len(set(class_keys)) < len(class_names):
        raise ConfigurationError(f"class_names {list(class_names)!r} names one column twice")
    if blank_label not in (None, 0, MASKED_LABEL):
        raise ConfigurationError(f"blank_label must be 0 (negative) or -1 (unknown), not {blank_label!r}")
    path_names = PATH_COLUMN if path_column is None else [path_column]
    is_image_path = functools.partial(_is_image_path, image_dir)
    findings_column = _select_findings_column(csv_path, path_names, frozenset(class_keys), is_image_path)
    is_list = findings_column is not None
    label_columns: list[Column] = [[findings_column]] if findings_column else [[name] for name in class_names]
    directory_prefix = posixpath.join(image_dir.absolute(), "")
    row_by_path: dict[str, tuple[int, tuple[int, ...]]] = {}
    finding_line_numbers: dict[str, int] = {}
    rows = read_csv_rows(csv_path, [path_names, *label_columns], is_image_path)
    for line_number, (path_text, *label_texts) in rows:
        try:
            path = _normalize_path(path_text, directory_prefix)
            if is_list:
                keys, is_unknown = parse_findings(label_texts[0], frozenset(class_keys))
                for key in keys:
                    finding_line_numbers.setdefault(key, line_number)
                other_label = MASKED_LABEL if is_unknown else 0 if label_texts[0] else _BLANK
                row = tuple(1 if key in keys else other_label for key in class_keys)
            else:
                row = tuple(map(_parse_label, label_texts, class_names))
            first_line_number, first_row = row_by_path.setdefault(path, (line_number, row))
            if first_row != row:
                if _replace_blanks(first_row, blank_label) != _replace_blanks(row, blank_label):
                    raise ValueError(f"{path!r} is also on line {first_line_number}, with other labels")
                row_by_path[path] = first_line_number, tuple(map(max, first_row, row))
        except ValueError as error:
            raise ConfigurationError(f"{csv_path}, line {line_number}: {error}") from error
    if is_list:
        check_findings(csv_path, class_names, finding_line_numbers)
    paths = sorted(row_by_path)
    labels = torch.tensor([row_by_path[path][1] for path in paths], dtype=torch.int8)
    return paths, _fill_blanks(
        csv_path, labels.reshape(len(paths), len(class_names)), class_names, blank_label
    )


def compute_masked_bce_loss(logits: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
    """Return the mean binary cross-entropy over all entries, where a masked entry contributes zero.

    The divisor includes the masked entries, so a sample's weight does not depend on the rest of its batch.
    """
    is_known = (labels != MASKED_LABEL).to(logits.dtype)
    return torch.nn.functional.binary_cross_entropy_with_logits(logits, labels * is_known, weight=is_known)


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
    csv_path: Path, path_names: Column, class_keys: frozenset[str], is_image_path: Callable[[str], bool]
) -> str | None:
    """Return the column that lists each image's findings, if the file has one and no column of a class.

    Of several candidates, one may hold a report's text or a number. Such a column lists no known finding.
    A later candidate that only distinguishes normal images does not contradict one that lists classes.
    """
    try:
        header = read_csv_header(csv_path, [path_names, FINDINGS_COLUMN])
    except ConfigurationError:
        return None
    name_by_key = {fold_column_name(name): name for name in header}
    if not class_keys.isdisjoint(name_by_key):
        return None
    names = [name_by_key[key] for key in map(fold_column_name, FINDINGS_COLUMN) if key in name_by_key]
    if len(names) == 1 or fold_column_name(FINDINGS_COLUMN[0]) in name_by_key:
        return names[0]
    findings_by_name: dict[str, list[frozenset[str]]] = {name: [] for name in names}
    for _, (_, *texts) in read_csv_rows(csv_path, [path_names, *([name] for name in names)], is_image_path):
        for name, text in zip(names, texts, strict=True):
            findings_by_name[name].append(parse_known_findings(text, class_keys))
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
