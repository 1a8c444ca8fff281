"""The labels CSV of an image directory, and the loss that matches its label policy.

Policy: 1 is positive and 0 is negative. A blank cell and -1 both mean unknown. They load as MASKED_LABEL,
which adds nothing to the loss or the metrics; the row's other classes still count.
"""

import contextlib
import functools
import posixpath
from collections.abc import Sequence
from pathlib import Path

import torch

from gpsl.data.csv_table import fold_column_name, read_csv_rows
from gpsl.errors import ConfigurationError
from gpsl.model.metrics import MASKED_LABEL

PATH_COLUMN = ("path", "file_path", "image_path", "file_name", "file", "image", "image_index")

_LABEL_BY_WORD = {"true": 1, "yes": 1, "false": 0, "no": 0} | dict.fromkeys(
    ("", "na", "n/a", "#n/a", "nan", "null"), MASKED_LABEL
)


def read_labels(
    csv_path: Path, image_dir: Path, class_names: Sequence[str], path_column: str | None = None
) -> tuple[list[str], torch.Tensor]:
    """Return the sorted image paths, relative to `image_dir`, and their int8 labels, one column per class."""
    if isinstance(class_names, str) or not class_names:
        raise ConfigurationError(f"class_names must be a non-empty list of column names, not {class_names!r}")
    if len(set(map(fold_column_name, class_names))) < len(class_names):
        raise ConfigurationError(f"class_names {list(class_names)!r} names one column twice")
    columns = [PATH_COLUMN if path_column is None else [path_column], *([name] for name in class_names)]
    directory_prefix = posixpath.join(image_dir.absolute(), "")
    row_by_path: dict[str, tuple[int, tuple[int, ...]]] = {}
    for line_number, (path_text, *label_texts) in read_csv_rows(csv_path, columns):
        try:
            path = _normalize_path(path_text, directory_prefix)
            row = line_number, tuple(map(_parse_label, label_texts, class_names))
            first_line_number, first_labels = row_by_path.setdefault(path, row)
            if first_labels != row[1]:
                raise ValueError(f"{path!r} is also on line {first_line_number}, with other labels")
        except ValueError as error:
            raise ConfigurationError(f"{csv_path}, line {line_number}: {error}") from error
    paths = sorted(row_by_path)
    labels = torch.tensor([row_by_path[path][1] for path in paths], dtype=torch.int8)
    return paths, labels.reshape(len(paths), len(class_names))


def compute_masked_bce_loss(logits: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
    """Return the mean binary cross-entropy over all entries, where a masked entry contributes zero.

    The divisor includes the masked entries, so a sample's weight does not depend on the rest of its batch.
    """
    is_known = (labels != MASKED_LABEL).to(logits.dtype)
    return torch.nn.functional.binary_cross_entropy_with_logits(logits, labels * is_known, weight=is_known)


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
