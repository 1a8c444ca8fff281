"""Finds each image's patient: in a column of the labels CSV, or else in its DICOM header or its path."""

import collections
import decimal
import functools
import logging
import posixpath
import re
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from gpsl.data.csv_table import fold_column_name
from gpsl.data.dicom_patients import read_dicom_patients
from gpsl.errors import ConfigurationError
from gpsl.model.sample_groups import Groups, normalize_group

logger = logging.getLogger(__name__)

PATIENT_COLUMN = ("patient_id", "subject_id", "patient", "mrn")
"""The preferred names."""
MIN_PLACEHOLDER_IMAGES = 50
"""A value on this many images, and on over half of a file's, is a placeholder."""
MIN_PLACEHOLDER_RATIO = 10
"""Between the images of a value that looks like no id, and those of the median patient."""
MIN_PATIENT_DIRECTORIES = 10
"""Fewer directories of images probably hold classes or exports."""

_PERSON = "(patient|patienten|pat|pt|subject|subj|participant|person)"
_IDENTIFIER = "(ids?|uid|uuid|identifier|number|nummer|num|no|nr|code|key|pseudonym|hash|mrn)"
_PATIENT_COLUMN = re.compile(
    rf"(anon(ymi[sz]ed|ymous)?|pseudo(nymi[sz]ed)?|deid|hashed|unique)?({_PERSON}{_IDENTIFIER}{{1,2}}|id{_PERSON}"
    r"|patients?|subject|participant|pid|empi|mrn|(medicalrecord|nhs)(number|no))(anon|hash(ed)?)?"
)
_PATIENT_IN_PATH = re.compile(
    rf"(?<![a-z0-9])((?:{_PERSON}|sub)[-_ ]?(?:id|no|nr)?[-_ ]?\d+|p\d{{6,}})(?![a-z0-9])", re.IGNORECASE
)
"""As in `patient00001/study1/view1.jpg`, `sub-01_ses-2.png` and `p10/p10000032/s50414267/1.jpg`."""
_AMBIGUOUS_COLUMNS = "subject", "participant"
"""These may instead hold a word, such as a body part."""
_SIMILAR_COLUMN = re.compile(
    r"patient|paciente|paziente|subject|participant|proband|pseudonym|mrn|^(case|record|hospital)(id|no|number)"
)
_ATTRIBUTE_COLUMN = re.compile(
    r"age|sex|gender|birth|dob|position|orientation|weight|height|size|race|ethnic|[a-z]patient$"
)
_PLACEHOLDER = re.compile(
    r"(anon|anonym|anonymous|anonymi[sz]ed|deidentified|redacted|removed|missing|unknown|unk|dummy|placeholder)"
    r"(patient|id)?|tbd|noid|not(available|applicable|known)|x{3,}|"
)
_DUMMY_VALUE = re.compile(r"\D+|0|-1|9{3,}|12345\d*")
_EXPONENT_NUMBER = re.compile(r"\d(?:[.,](\d+))?e\+(\d+)")
_MIN_ROUNDED_EXPONENT = 11
"""A spreadsheet abbreviates numbers from 12 digits. R writes smaller round numbers exactly, as `1e+05`."""


class PatientColumn(NamedTuple):
    csv_path: Path
    header: list[str]
    name: str | None
    """None if the file has no such column."""
    is_required: bool
    """Whether an unknown patient is an error."""
    line_numbers: list[int]


class ImagePatients:
    """The patients of a labels file's images. Only the first use of `patient_by_path` may read an image."""

    def __init__(
        self, directory: Path, paths: list[str], cells: Groups | None, column: PatientColumn
    ) -> None:
        self._directory, self._paths, self._cells, self._column = directory, list(paths), cells, column
        if cells is not None:
            self._check_cells(cells)

    def list_groups(self) -> Groups | None:
        """Return the groups for a split, in the order of `paths`."""
        return list(self.patient_by_path.values()) or None

    @functools.cached_property
    def patient_by_path(self) -> dict[str, str | None]:
        """Return an empty dictionary if there is no patient column, and no file or path names a patient."""
        cells = remove_placeholders(self._cells or [None] * len(self._paths))
        patient_by_path = dict(zip(self._paths, cells, strict=True))
        paths = [path for path, patient in patient_by_path.items() if patient is None]
        if any(dicom_values := read_dicom_patients(self._directory, paths)):
            # A placeholder is recognized by its share of all rows.
            other_paths = [path for path, patient in patient_by_path.items() if patient is not None]
            other_values = read_dicom_patients(self._directory, other_paths)
            dicom_patients = remove_placeholders([*dicom_values, *other_values])[: len(paths)]
            patient_by_path.update(zip(paths, dicom_patients, strict=True))
            if count := dicom_patients.count(None):
                logger.warning(
                    "%s; if one value is a real patient, pass each image's patient in split_dataset's groups",
                    _describe_unknown(f"{self._directory}: DICOM's PatientID", count, len(cells)),
                )
        if self._cells is None and not any(patient_by_path.values()):
            self._report_similar_column()
            return self._find_patients_in_paths()
        return patient_by_path

    def _find_patients_in_paths(self) -> dict[str, str | None]:
        matches = map(_PATIENT_IN_PATH.search, self._paths)
        patients = _remove_majority([match and normalize_group(match[1]) for match in matches])
        if any(patients):
            if count := patients.count(None):
                source = f"{self._column.csv_path}: the patient in the path"
                logger.warning("%s", _describe_unknown(source, count, len(patients)))
            return dict(zip(self._paths, patients, strict=True))
        if (
            MIN_PATIENT_DIRECTORIES
            <= (count := len(set(map(posixpath.dirname, self._paths))))
            < len(patients)
        ):
            logger.warning(
                "%s names no patients, but its images are in %d directories; if those are patients or "
                "studies, add a column 'patient_id', or they can be in both training and validation",
                self._column.csv_path,
                count,
            )
        return {}

    def _check_cells(self, cells: Groups) -> None:
        rounded = {cell for cell in set(cells) if cell and _is_rounded(cell)}
        if lines := self._list_lines([cell in rounded for cell in cells]):
            message = (
                f"{self._name_cell(min(lines))} has {len(lines)} patient ids that a spreadsheet has "
                f"rounded, such as {min(rounded).upper()}; export the original ids as text"
            )
            raise ConfigurationError(message)
        if self._column.is_required and (
            lines := self._list_lines([x is None for x in _remove_majority(cells)])
        ):
            message = _describe_unknown(self._name_cell(min(lines)), len(lines), len(cells))
            raise ConfigurationError(f"{message}; write each image's patient")
        if lines := self._list_lines([patient is None for patient in remove_placeholders(cells)]):
            logger.warning("%s", _describe_unknown(self._name_cell(min(lines)), len(lines), len(cells)))

    def _list_lines(self, mask: list[bool]) -> list[int]:
        return [
            line for line, is_selected in zip(self._column.line_numbers, mask, strict=True) if is_selected
        ]

    def _name_cell(self, line: int) -> str:
        return f"{self._column.csv_path}, line {line}: the column {self._column.name!r}"

    def _report_similar_column(self) -> None:
        for name in self._column.header:
            key = _remove_punctuation(name)
            if _SIMILAR_COLUMN.search(key) and not _ATTRIBUTE_COLUMN.search(key):
                logger.warning(
                    "%s: the column %r is ignored; if it identifies patients, rename it to 'patient_id', or "
                    "they can be in both training and validation",
                    self._column.csv_path,
                    name,
                )


def find_patient_column(header: Sequence[str], class_names: Sequence[str]) -> str | None:
    """Return the first name of `PATIENT_COLUMN` that `header` has, or else its first name of another form."""
    keys, class_keys = set(map(fold_column_name, header)), set(map(fold_column_name, class_names))
    names = [name for name in PATIENT_COLUMN if fold_column_name(name) in keys]
    names += [
        name
        for name in header
        if _PATIENT_COLUMN.fullmatch(_remove_punctuation(name)) and fold_column_name(name) not in class_keys
    ]
    return next(iter(names), None)


def parse_patient_cell(text: str, inferred_name: str | None) -> str | None:
    """`inferred_name` is the column's name, unless it is in `PATIENT_COLUMN` or the Task has selected it."""
    if inferred_name and inferred_name.casefold() in _AMBIGUOUS_COLUMNS and not re.search(r"\d", text):
        return None
    match = _EXPONENT_NUMBER.fullmatch(text)  # R writes `1.25e+08` exactly. A spreadsheet writes `E`.
    if match and float(match[2]) < _MIN_ROUNDED_EXPONENT and _is_rounded(text):
        text = format(decimal.Decimal(text.replace(",", ".")), "f")
    return normalize_group(text)


def _remove_punctuation(text: str) -> str:
    return re.sub(r"\W", "", fold_column_name(text))


def _is_rounded(cell: str) -> bool:
    if not (match := _EXPONENT_NUMBER.fullmatch(cell)):
        return False
    decimal_count, exponent = len(match[1] or ""), float(match[2])
    return decimal_count < exponent and (exponent >= _MIN_ROUNDED_EXPONENT or decimal_count > 1)


def _remove_majority(patients: Groups) -> Groups:
    for patient, count in collections.Counter(patients).most_common(1):
        if count >= MIN_PLACEHOLDER_IMAGES and 2 * count > len(patients):
            return [None if other == patient else other for other in patients]
    return list(patients)


def remove_placeholders(patients: Groups) -> Groups:
    """A placeholder's share of the file changes as the data grows, so its text decides wherever it can."""
    counts = collections.Counter(filter(None, patients))
    placeholders = {value for value in counts if _PLACEHOLDER.fullmatch(_remove_punctuation(value))}
    dummies = set(filter(_DUMMY_VALUE.fullmatch, counts))
    if len(counts) > 2 * len(dummies):  # Otherwise the patients are identified by such values, as by name.
        min_count = max(MIN_PLACEHOLDER_IMAGES, MIN_PLACEHOLDER_RATIO * statistics.median(counts.values()))
        placeholders |= {value for value in dummies if counts[value] >= min_count}
    return [None if patient in placeholders else patient for patient in _remove_majority(patients)]


def _describe_unknown(source: str, unknown_count: int, image_count: int) -> str:
    return (
        f"{source} is blank or a placeholder for {unknown_count} of {image_count} images, whose patients can "
        "be in both training and validation"
    )
