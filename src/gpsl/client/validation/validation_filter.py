"""Selects the rows of a validation dataset that the weights of one evaluation were not trained on."""

import functools

import numpy as np

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.fingerprints import RowHasher
from gpsl.client.datasets.manifest import UNREADABLE_KEY
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.validation.corrected_patients import find_rows_of_trained_patients
from gpsl.client.validation.sample_keys import (
    find_base,
    is_held_out,
    list_group_keys,
    list_sample_ids,
)
from gpsl.client.validation.split_history import SplitHistory
from gpsl.client.validation.split_listing import BASE_KINDS, ID_KINDS
from gpsl.client.validation.split_store import SplitStore
from gpsl.data.pixel_digests import ImageSize, PixelCollector
from gpsl.ledger.position_ranks import build_rank_mask
from gpsl.model.loading import convert_task_errors
from gpsl.protocol.client_messages import SplitContext
from gpsl.protocol.validation_skips import ERROR_HINT, SKIP_REASONS
from gpsl.sampling.draws import Array

_SKIP_REASON = (
    "they have the id, the index, the group or the content of a training sample, or appeared after a "
    f"training sample may have been removed; if they are other samples, {ERROR_HINT}"
)
_LOST_DIGESTS_REASON = (
    "they may be copies of trained images, whose digests are missing after a state loss, a corrupt file or "
    "an upgrade and cannot be recomputed now; restore any removed training images and continue training, "
    "which restores the digests within an epoch"
)


class ValidationFilter:
    def __init__(
        self, source: DatasetSource, store: SplitStore, loader: SampleLoader, context: SplitContext
    ) -> None:
        self.step = context.step
        self._source, self._store, self._loader, self._context = source, store, loader, context
        self._hasher, self._is_history_current = RowHasher(loader), False
        self._call_count = source.call_count
        self._history: SplitHistory | None = None
        self._id_keys: Array | None = None
        self._trained_patient_rows: Array = np.zeros(0, np.int64)
        is_declared = is_held_out(loader.dataset)
        if not is_declared or find_base(loader.dataset)[0] is not loader.dataset:
            history = store.find_history(context)
            kind = history and history.kind
            is_applicable = kind in BASE_KINDS or (kind == "declaration") == is_declared
            self._set_history(history if kind and is_applicable else None)
        elif store.has_lost_history(context):  # The digests of the trained images are lost with it.
            self._set_history(None)
        with convert_task_errors("comparing the validation and training datasets"):
            self.can_identify_copies = store.restore_lost_images(context)

    @property
    def skip_reason(self) -> str:
        problem = self._history.problem if self._history else None
        if problem:
            return SKIP_REASONS[problem]
        return _SKIP_REASON if self.can_identify_copies else _LOST_DIGESTS_REASON

    @functools.cached_property
    def trained_images(self) -> dict[int, ImageSize]:
        return self._store.trained_images.read_images(
            self.step, self._store.list_source_runs(self._context), self._has_used_rank
        )

    @functools.cached_property
    def trained_sizes(self) -> set[ImageSize]:
        return set(self.trained_images.values())

    def predict_rows(self, rows: Array) -> Array:
        """Return those of `rows` that are worth prefetching."""
        return rows if self._id_keys is None else self.partition_rows(rows)[0]

    def partition_rows(self, rows: Array) -> tuple[Array, Array]:
        """Return the admitted and the skipped ones of `rows`. The others are unreadable."""
        if self._history is None:
            return rows, rows[:0]
        if self._history.problem:
            return rows[:0], rows
        if self._call_count != self._source.call_count:  # The call may have reordered the dataset.
            self._set_history(self._history)
        keys = self._hasher.hash_rows(rows)[:, 0] if self._id_keys is None else self._id_keys[rows]
        is_admitted, is_readable = self._history.find_admitted(keys, self.step), keys != UNREADABLE_KEY
        if not (self._is_history_current or self._history.has_listed(keys[is_readable & ~is_admitted])):
            self._set_history(None)
            return self.partition_rows(rows)
        is_admitted &= ~np.isin(rows, self._trained_patient_rows)
        self._loader.find_unreadable_rows(rows[~is_readable])  # It logs them, and raises in an outage.
        return rows[is_admitted], rows[is_readable & ~is_admitted]

    def find_copies(self, rows: Array) -> Array:
        """Return those of `rows` that load the pixels of a trained image."""
        copies = rows[list(map(self._has_trained_image, rows))]
        if self._id_keys is not None:
            self._store.record_copies(self._id_keys[copies].tolist())
        return copies

    def _has_used_rank(self, epoch: int, start_rank: int, stop_rank: int) -> bool:
        """Return whether a step may have used one of these ranks. An early upload alone must skip nothing."""
        if epoch != self._context.epoch:
            return self._context.epoch is None or epoch < self._context.epoch
        return bool(self._is_rank_passed[start_rank:stop_rank].any())

    @functools.cached_property
    def _is_rank_passed(self) -> Array:
        positions, seed = self._context.passed_positions, self._source.engine.training.get_order_seed()
        return build_rank_mask(positions, seed, self._source.client_index) if positions else np.zeros(0, bool)

    def _has_trained_image(self, row: int) -> bool:
        with PixelCollector(self.trained_sizes) as digests:
            self._loader.check_row(row)
        return any(digest in self.trained_images for digest in digests)

    def _set_history(self, history: SplitHistory | None) -> None:
        """Without a `history`, list both datasets as they are now."""
        is_current = history is None
        with convert_task_errors("comparing the validation and training datasets"):
            history = history or self._store.build_current_history(self._loader, self._context)
            dataset = self._loader.dataset
            has_ids = history.kind in ID_KINDS
            ids = list_sample_ids(self._source, dataset, history.kind == "base_ids") if has_ids else None
            has_other_groups = ids and not history.has_listed_groups(ids.keys, list_group_keys(dataset))
            if ids:
                self._trained_patient_rows = find_rows_of_trained_patients(
                    self._source, history, dataset, self.step
                )
            del dataset  # The next listing may have to release it.
        if has_other_groups and not (is_current or self._is_history_current):
            return self._set_history(None)
        self._history = None if history.kind == "declaration" else history
        self._id_keys = ids.keys if ids else None
        self._is_history_current |= is_current
        self._call_count = self._source.call_count
