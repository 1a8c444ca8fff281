"""A multi-label dataset for a directory of DICOM, PNG or JPEG files."""

import copy
import functools
import importlib
import os
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import torch
from torch.utils.data import Dataset

from gpsl.data import image_files
from gpsl.data.image_files import UnreadableImageError
from gpsl.data.labels import read_labels
from gpsl.data.labels_file import LabelsFile, open_labels_file
from gpsl.data.patients import ImagePatients
from gpsl.data.pixel_cache import load_cached_pixels
from gpsl.data.pixel_digests import ImageSize, report_cached_pixels, report_pixels
from gpsl.data.pixel_store import LabelsSource, Section, open_section
from gpsl.errors import ConfigurationError


class ImageDataset(Dataset[tuple[torch.Tensor, torch.Tensor]]):
    """The `(image, labels)` pairs that the CSV file `directory / labels_file` lists.

    An image is float32 with shape (1, height, width) and values from 0 (black) to 1 (white), before
    `transform`. Labels are float32 in the order of `class_names`: 1, 0, or -1 for unknown.

    Construction reads only the CSV file. Indexing raises UnreadableImageError for a missing or corrupt image.
    In a client, so does an image whose row is removed from that file later (`gpsl.data.labels_file`).
    """

    sample_ids: list[str]
    """Each image's path relative to `directory`, sorted, so that the order of the CSV rows is irrelevant."""

    labels: torch.Tensor
    """The labels of all samples, as int8 with shape (samples, classes)."""

    reports_pixels = True
    """The client compares them, and takes `directory` as a part of each id."""

    reduced_decoding = False
    """Off by default, because the pixels then differ from those of a copy in another format. Turn it on for
    large JPEG 2000 or JPEG files, which decode up to 25 times as fast. See journal/decisions/clinic-rate.md.
    """

    _labels_file: LabelsFile | None = None
    _patients: ImagePatients | None = None
    _section: Section | None = None

    def __init__(
        self,
        directory: Path | str | None,
        class_names: Sequence[str],
        *,
        labels_file: Path | str = "labels.csv",
        path_column: str | None = None,
        blank_label: int | None = None,
        other_findings: Sequence[str] = (),
        patient_column: str | None = None,
        image_size: int | tuple[int, int] = 224,
        reduced_decoding: bool = False,
        transform: Callable[[torch.Tensor], torch.Tensor] | None = None,
    ) -> None:
        self.height, self.width = _parse_image_size(image_size)
        if directory is None:
            raise ConfigurationError(
                "ImageDataset has no directory; pass --data-dir to set `client.data_dir`"
            )
        self.directory = Path(directory).absolute()
        self.reduced_decoding, self.transform = reduced_decoding, transform
        read_table = functools.partial(
            read_labels,
            self.directory / labels_file,
            self.directory,
            copy.copy(class_names),
            path_column,
            blank_label,
            other_findings,
            patient_column,
        )
        self._labels_file = open_labels_file(self.directory / labels_file, read_table)
        self.sample_ids, self.labels, cells, column, _ = self._labels_file.copy_table()
        self._patients = ImagePatients(self.directory, self.sample_ids, cells, column)
        self.class_names = list(class_names)
        paths = os.fsencode(self.directory / labels_file), os.fsencode(self.directory)
        source = LabelsSource(*paths, list(class_names), path_column, list(other_findings))
        self._section = open_section(source, self._get_size(), self.sample_ids)

    @functools.cached_property
    def sample_groups(self) -> list[str | None] | None:
        """Return each image's patient, or None where it is unknown. The result is None without a source.

        Without a patient column, the first use reads the header of each DICOM file.
        """
        return self._patients.list_groups() if self._patients else None

    def list_patients(self) -> list[str | None] | None:
        """Return the patient of each of the present `sample_ids`, which a Task may have filtered."""
        patient_by_path = self._patients.patient_by_path if self._patients else {}
        return list(map(patient_by_path.get, self.sample_ids)) if patient_by_path else None

    @property
    def stores_samples(self) -> bool:
        """Return whether the dataset may hold its samples.

        Each load decodes a new tensor, which a transform may change. A subclass may cache it.
        """
        return type(self).__getitem__ is not ImageDataset.__getitem__

    def __len__(self) -> int:
        return len(self.sample_ids)

    def __getitem__(self, index: int) -> tuple[torch.Tensor, torch.Tensor]:
        sample_id, path, size = self.sample_ids[index], self._get_path(index), self._get_size()
        if self._is_removed(index):
            if self._section:
                self._section.delete_entry(sample_id)
            raise UnreadableImageError(f"the labels file no longer lists {path}")
        decode_at_size = functools.partial(image_files.load_image, path)
        load_pixels = functools.partial(decode_at_size, *size)
        if self._section:
            load_pixels = functools.partial(self._section.load_pixels, sample_id, path, size, load_pixels)
        pixels = load_cached_pixels(path, size, load_pixels)
        report_pixels(pixels, size, decode_at_size, str(path) if self.stores_samples else None)
        image = torch.from_numpy(pixels).unsqueeze(0)
        return image if self.transform is None else self.transform(image), self.labels[index].float()

    def report_cached_images(self, indices: Iterable[int]) -> None:
        """Report the pixels of `indices`, which a subclass has returned without decoding them again."""
        if self.stores_samples and len(self) == len(self.sample_ids):
            for path in map(self._get_path, indices):
                report_cached_pixels(
                    str(path), self._get_size(), functools.partial(image_files.load_image, path)
                )

    def get_sample_versions(self, indices: Iterable[int]) -> bytes:
        """Return a value that changes with the labels or the file of any of `indices`. It decodes nothing."""
        return ascii(
            [(self._read_file_version(index), self.labels[index].tolist()) for index in indices]
        ).encode()

    def get_labels_file(self) -> LabelsFile | None:
        return self._labels_file

    def _is_removed(self, index: int) -> bool:
        return bool(self._labels_file and self._labels_file.is_removed(self.sample_ids[index]))

    def _read_file_version(self, index: int) -> tuple[int, int, int] | None:
        if self._is_removed(index):
            return None
        try:
            status = self._get_path(index).stat()
        except (OSError, ValueError):
            return None
        return status.st_size, status.st_mtime_ns, status.st_mode

    def _get_path(self, index: int) -> Path:
        return self.directory / self.sample_ids[index]

    def _get_size(self) -> ImageSize:
        return (self.height, self.width, 1) if self.reduced_decoding else (self.height, self.width)


def load_image(
    path: Path | str,
    *,
    image_size: int | tuple[int, int] = 224,
    reduced_decoding: bool = False,
    transform: Callable[[torch.Tensor], torch.Tensor] | None = None,
) -> torch.Tensor:
    """Return the input that an `ImageDataset` with the same arguments has for `path`, bit for bit."""
    pixels = image_files.load_image(Path(path), *_parse_image_size(image_size), reduced_decoding)
    image = torch.from_numpy(pixels).unsqueeze(0)
    return image if transform is None else transform(image)


def _parse_image_size(image_size: int | tuple[int, int]) -> tuple[int, int]:
    importlib.import_module("gpsl.data.image_decoding")  # The import names a missing `images` extra.
    height, width = (image_size, image_size) if isinstance(image_size, int) else image_size
    if min(height, width) < 1:
        raise ConfigurationError(f"image_size must be positive, not {image_size!r}")
    return height, width
