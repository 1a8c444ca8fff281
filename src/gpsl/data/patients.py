"""The column of a labels CSV that names each image's patient."""

import collections
import logging
from collections.abc import Sequence
from pathlib import Path

from gpsl.data.csv_table import fold_column_name
from gpsl.errors import ConfigurationError

logger = logging.getLogger(__name__)

PATIENT_COLUMN = ("patient_id", "subject_id", "patient", "mrn")
MIN_PLACEHOLDER_IMAGES = 50
"""A value on this many images, and on over half of a file's, is a placeholder such as `ANONYMOUS`."""


def find_patient_column(header: Sequence[str]) -> str | None:
    """Return the first name of `PATIENT_COLUMN` that `header` has."""
    keys = set(map(fold_column_name, header))
    return next((name for name in PATIENT_COLUMN if fold_column_name(name) in keys), None)


def validate_patients(
    csv_path: Path, column: str, patients: list[str | None], line_numbers: Sequence[int], is_required: bool
) -> list[str | None]:
    """Return `patients` with None for a placeholder. With `is_required`, an unknown patient is an error."""
    for patient, count in collections.Counter(patients).most_common(1):
        if count >= MIN_PLACEHOLDER_IMAGES and 2 * count > len(patients):
            patients = [None if other == patient else other for other in patients]
    if lines := [line for line, patient in zip(line_numbers, patients, strict=True) if patient is None]:
        message = (
            f"{csv_path}, line {min(lines)}: the column {column!r} is blank or a placeholder for "
            f"{len(lines)} of {len(patients)} images, whose patients can be in both training and validation"
        )
        if is_required:
            raise ConfigurationError(f"{message}; write each image's patient")
        logger.warning("%s", message)
    return patients
