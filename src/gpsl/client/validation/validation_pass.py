"""Answers one run's validation requests from one client's validation dataset."""

import contextlib
import functools
import logging
import time
from collections.abc import Callable, Generator, Iterator

import numpy as np

from gpsl.client.datasets.dataset_layers import iterate_base_datasets
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.fingerprints import compute_signature
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.byte_parts import join_parts
from gpsl.client.passes.inputs import check_finite
from gpsl.client.validation.corrected_patients import hash_patient_assignments
from gpsl.client.validation.result_keys import ResultKeys
from gpsl.client.validation.sample_keys import describe_row
from gpsl.client.validation.split_store import SplitStore
from gpsl.client.validation.upload_checksums import LoadedRows, UploadChecksums
from gpsl.client.validation.validation_filter import ValidationFilter
from gpsl.data.labels_file import (
    LabelsFile,
    allow_label_updates,
    count_corrections,
    hash_current_patients,
    track_labels_files,
)
from gpsl.data.pixel_digests import PixelCollector
from gpsl.errors import DataError
from gpsl.ledger.layout import Layout
from gpsl.model.loading import convert_task_errors
from gpsl.model.tensors import encode_tensor
from gpsl.protocol import client_messages as wire
from gpsl.sampling.draws import Array

logger = logging.getLogger(__name__)


class ValidationPass:
    def __init__(
        self,
        source: DatasetSource,
        splits: SplitStore,
        salt: bytes | None,
        checksums: UploadChecksums,
        record_samples: Callable[[list[str] | None, Array], None],
    ) -> None:
        """Without a `salt`, the replies have no sample keys, so the replicas store none of their results."""
        self._salt, self._checksums = salt, checksums
        self._record_samples = record_samples
        self._keys: ResultKeys | None = None
        self._source, self._engine, self._splits = source, source.engine, splits
        self._filter: ValidationFilter | None = None
        self._signature: Array | None = None
        """The fingerprints of some rows, if the dataset has no ids."""
        self._ids: list[str] = []
        self._load_count = 0
        self._labels_files: list[LabelsFile] = []
        self._correction_count = 0
        """`count_corrections(_labels_files)` when the dataset was loaded."""
        self._cached_assignments: tuple[frozenset[bytes], frozenset[int]] | None = None
        """A result of `hash_current_patients`, and that of `hash_patient_assignments` at the same time."""
        self._upload_assignments: frozenset[int] = frozenset()
        """Those at the first request of the last upload."""

    def check_dataset(self) -> None:
        """Raise if it does not load. A loaded one is kept, so a repeated offer repeats no slow load."""
        _ = self._validation_loader

    def get_layout(self) -> Layout | None:
        """Return that of the validation rows. An evaluation uses it if no client has a training sample."""
        return self._validation_loader.layout if self._validation_loader else None

    def run_validation(self, request: wire.ValidationRequest) -> Generator[None, None, wire.ValidationReply]:
        if request.first_row == 0:
            allow_label_updates()
            self.__dict__.pop("_validation_loader", None)
            self._filter = None
        self._checksums.begin_reply(request)
        loader = self._validation_loader
        if loader and request.first_row == 0 and request.split_context.epoch is None:
            self._upload_assignments = self._hash_assignments(loader)
        total_rows = loader.row_count if loader else 0
        rows = np.arange(request.first_row, min(request.first_row + request.max_rows, total_rows))
        activation_parts, label_parts, key_parts, row_parts = [], [], [], []
        skipped_rows: list[int] = []
        skip_reason = ""
        if loader and not _exceeds_row_limit(loader, request.max_row_bytes):
            if self._filter is None or self._filter.step != request.split_context.step:
                self._filter = ValidationFilter(self._source, self._splits, loader, request.split_context)
            row_filter = self._filter
            load_rows = functools.partial(_load_untrained_rows, loader, row_filter, skipped_rows)
            with loader.prefetch_rows(row_filter.predict_rows(rows)):
                for start in range(0, len(rows), loader.chunk_size):
                    started_at = time.monotonic()
                    self._check_order(loader)
                    chunk_rows = rows[start : start + loader.chunk_size]
                    if batch := self._checksums.load_chunk(request, loader, chunk_rows, load_rows):
                        loaded_rows, (inputs, labels) = batch
                        if self._keys:  # The client model may change its inputs in place.
                            key_parts.append(self._keys.compute_keys(loaded_rows, inputs, labels))
                        with convert_task_errors("the client model's validation pass"):
                            activation_parts.append(self._engine.run_validation(request.weights, inputs))
                        if shape_error := loader.check_output_shape():
                            raise shape_error
                        label_parts.append(encode_tensor(loader.check_labels(labels)))
                        row_parts.append(loaded_rows)
                    if self._source.on_load:  # One request may take longer than `departure_timeout_s`.
                        self._source.on_load(time.monotonic() - started_at)
                    yield
            if skipped_rows:
                skip_reason = row_filter.skip_reason
                logger.warning(
                    "the evaluation of step %d skips %d validation samples that may have been trained on, "
                    "such as %s: %s",
                    row_filter.step,
                    len(skipped_rows),
                    describe_row(loader.dataset, min(skipped_rows)),
                    skip_reason,
                )
        if row_parts:
            self._record_samples(
                self._ids if len(self._ids) == total_rows else None, np.concatenate(row_parts)
            )
        self._checksums.finish_reply(request, total_rows, self._upload_assignments)
        return wire.ValidationReply(
            request.evaluation_id,
            request.first_row,
            total_rows,
            join_parts(activation_parts),
            join_parts(label_parts),
            layout=loader.layout if loader else None,
            had_samples=not total_rows and self._splits.has_listed_validation_samples(request.split_context),
            skipped_count=len(skipped_rows),
            skip_reason=skip_reason,
            has_dataset=loader is not None,
            sample_keys=b"".join(key_parts) if all(key_parts) else b"",
        )

    def compare_upload(self, upload_id: int) -> Iterator[bool]:
        """Yield whether each further chunk of an upload is unchanged. Raise `DataError` during an outage."""
        loader = self._validation_loader
        if loader and (
            count_corrections(self._labels_files) != self._correction_count
            or self._checksums.has_other_patients(upload_id, self._hash_assignments(loader))
        ):
            yield False  # The next upload loads the dataset again.
            return

        def load_rows(rows: Array) -> LoadedRows | None:
            assert loader
            self._check_order(loader)
            return _load_validation_rows(loader, rows)

        for is_unchanged in self._checksums.compare_chunks(upload_id, loader, load_rows):
            if not is_unchanged and loader and loader.has_outage():
                raise DataError("no sample of its validation dataset is readable")
            yield is_unchanged

    @functools.cached_property
    def _validation_loader(self) -> SampleLoader | None:
        if not self._source.has_validation:
            return None
        with convert_task_errors("load_validation_dataset"):
            with track_labels_files() as files:
                dataset = self._source.load_validation_dataset()
            if dataset is None:
                return None
            loader = SampleLoader(dataset, self._engine)
        self._source.track_reader(loader, is_validation=True)
        for base in iterate_base_datasets(dataset):  # `load_dataset` may have created it.
            if hasattr(type(base), "get_labels_file") and (file := base.get_labels_file()):
                files.append(file)
        files = files or self._source.labels_files  # A wrapper may hide those of a stored split.
        self._labels_files, self._correction_count = files, sum(file.correction_count for file in files)
        self._cached_assignments = None
        self._ids = self._list_ids(loader)
        self._signature = None if self._ids else compute_signature(loader)
        if self._salt is not None:
            self._keys = ResultKeys(self._source, dataset, self._salt)
        self._load_count = self._engine.load_count
        return loader

    def _hash_assignments(self, loader: SampleLoader) -> frozenset[int]:
        """Include the training files, which may first load after the validation dataset."""
        _, training_files = self._source.last_labeled_load or ((), [])
        digests = hash_current_patients(files := [*self._labels_files, *training_files])
        if not self._cached_assignments or self._cached_assignments[0] != digests:
            with convert_task_errors("comparing the validation and training datasets"):
                self._cached_assignments = digests, hash_patient_assignments(loader.dataset, files)
        return self._cached_assignments[1]

    def _check_order(self, loader: SampleLoader) -> None:
        """Raise if a `load_dataset` call during the evaluation has put other samples into its rows."""
        if self._load_count != self._engine.load_count:
            is_reordered = self._signature is not None and _has_other_samples(self._signature, loader)
            if is_reordered or self._list_ids(loader) != self._ids:
                raise DataError("load_dataset reordered the validation samples in place; shuffle a copy")
            self._load_count = self._engine.load_count

    def _list_ids(self, loader: SampleLoader) -> list[str]:
        with contextlib.suppress(Exception):  # The method need only support the training dataset.
            if (ids := self._source.get_sample_ids(loader.dataset)) is not None:
                return list(map(str, ids))
        return []


def _has_other_samples(signature: Array, loader: SampleLoader) -> bool:
    """Return whether most inputs have changed, and a label too, which a normalization would keep."""
    current = compute_signature(loader)
    is_changed = (current != signature)[current.any(axis=1) & signature.any(axis=1)]
    return bool(2 * is_changed[:, 0].sum() > len(is_changed) and is_changed.all(axis=1).any())


def _load_untrained_rows(
    loader: SampleLoader, row_filter: ValidationFilter, skipped_rows: list[int], rows: Array
) -> LoadedRows | None:
    """Like `_load_validation_rows`, but move the rows that may have been trained on to `skipped_rows`."""
    rows, excluded_rows = row_filter.partition_rows(rows)
    skipped_rows += excluded_rows.tolist()
    if not len(rows):
        return None
    with PixelCollector(row_filter.trained_sizes) as digests:
        batch = _load_validation_rows(loader, rows)
    if digests and not row_filter.can_identify_copies:
        skipped_rows += rows.tolist()
        return None
    if row_filter.trained_images.keys().isdisjoint(digests):
        return batch
    skipped_rows += (copies := row_filter.find_copies(rows)).tolist()
    return _load_validation_rows(loader, np.setdiff1d(rows, copies)) if len(copies) < len(rows) else None


def _load_validation_rows(loader: SampleLoader, rows: Array) -> LoadedRows | None:
    """Return the readable `rows`, or None if there are none."""
    with contextlib.suppress(Exception):
        return rows, check_finite(loader.load_checked_rows(rows, "validation", int(rows[0])))
    loader.raise_if_modified()
    rows = np.delete(rows, list(loader.find_unreadable_rows(rows)))
    while len(rows) and (failure := loader.find_failed_augmentation(rows, "validation", int(rows[0]))):
        rows = np.delete(rows, failure[0])
    with convert_task_errors("loading validation samples"):
        return (rows, loader.load_rows(rows, "validation", int(rows[0]))) if len(rows) else None


def _exceeds_row_limit(loader: SampleLoader, max_row_bytes: int | None) -> bool:
    if loader.layout is None or max_row_bytes is None:
        return False
    return loader.layout.activation.row_bytes + loader.layout.label.row_bytes > max_row_bytes
