"""Keeps each run's `SplitHistory` in a client's state directory, in agreement with the ledger.

An inventory adds a generation, and reports its `SplitSummary`. Each later request has the last summary that
has committed, which selects the history. If no stored history has it, the state is lost or out of date, and
the history begins anew from that summary. A run from initial weights begins with the histories of their
`Lineage`. Format 2 is `_RunFile` in MessagePack. Format 1 lacks the fields from `source_names` on.
"""

import contextlib
import hashlib
import logging
import math
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec.structs import replace
from torch.utils.data import Dataset

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.fingerprints import (
    SlowDatasetError,
    compute_fingerprints,
    get_pass_timeout_s,
    iterate_chunks,
)
from gpsl.client.datasets.key_sets import find_members
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.records import read_invalidated_ranges, read_previous_run_ids
from gpsl.client.state_file import StateFile, StateFileError
from gpsl.client.validation.former_splits import FORMER_SPLITS_DIRECTORY_NAME, FormerSplit, read_former_split
from gpsl.client.validation.lineage import Lineage, RunOrigin, find_lineage
from gpsl.client.validation.moved_images import add_moved_keys
from gpsl.client.validation.sample_keys import INPUT_FORMAT, list_sample_ids
from gpsl.client.validation.split_history import SplitHistory
from gpsl.client.validation.split_listing import (
    ID_KINDS,
    KeyKind,
    SplitListing,
    list_split,
)
from gpsl.client.validation.split_summary import SplitSummary
from gpsl.client.validation.trained_images import TRAINED_IMAGES_DIRECTORY_NAME, TrainedImages
from gpsl.data.pixel_digests import ImageSize, PixelCollector
from gpsl.errors import DataError
from gpsl.model.loading import convert_task_errors
from gpsl.protocol.client_messages import SplitContext
from gpsl.protocol.validation_skips import describe_skips
from gpsl.sampling.draws import Array

logger = logging.getLogger(__name__)

SPLIT_HISTORIES_DIRECTORY_NAME = "split-histories"
_PIXEL_PROBE_ROWS = 4


class _Version(msgspec.Struct, frozen=True):
    history: SplitHistory
    summary_digests: tuple[bytes, ...] = ()
    """Of each inventory in `history`."""
    lost_summary: SplitSummary | None = None
    """The one from which `history` began anew. The validation data may have been unavailable at that time."""

    @property
    def has_inherited(self) -> bool:
        return self.lost_summary.has_inherited if self.lost_summary else self.history.has_past


class _RunFile(msgspec.Struct, frozen=True):
    format_version: Literal[1, 2] = 2
    versions: tuple[_Version, ...] = ()
    """The split's versions with and without the last inventory, which may not commit."""
    epoch: int = 0
    is_split_random: bool = False
    """The flag of `DatasetSource`, which a process cannot determine while validation fails."""
    copied_keys: frozenset[int] = frozenset()
    """Of validation images whose pixels were trained on. Summaries omit them, since pixels can be lost."""
    is_evaluation: bool = False
    """Whether the run only validates, so that no weights have learned from its training samples."""
    source_names: frozenset[str] | None = None
    """See `RunOrigin`."""
    ledger_summary: bytes = b""
    """The run's last committed summary, if a later run has found that no version has it."""
    list_digest: bytes = b""
    """Of the sample list of the last inventory, until an allocation shows that it has committed."""
    earlier_run_keys: frozenset[int] | None = None
    """The validation keys that earlier runs may have trained. None if `versions` have all their samples."""
    has_images_file: bool = False
    """Whether `TrainedImages` has created the run's file, so that its absence is a loss."""


class SplitStore:
    def __init__(
        self, source: DatasetSource, state_directory: Path, run_directory: Path, salt: bytes, is_synced: bool
    ) -> None:
        """`run_directory` holds the run's records, and has its id as its name."""
        self._source, self._state_directory = source, state_directory
        self._run_name, self._salt, self._is_synced = run_directory.name, salt, is_synced
        self._run_id, self._records_directory = bytes.fromhex(self._run_name), run_directory.parent
        self.trained_images = TrainedImages(
            state_directory,
            self._run_id,
            lambda: read_invalidated_ranges(run_directory) if run_directory.exists() else (),
            is_synced,
        )
        self._cached_keys: tuple[int, int, Array] | None = None
        """The `id` of a training dataset, the `call_count` of `source` at its listing, and its rows' keys."""
        with contextlib.suppress(StateFileError):  # `load_training_dataset` reports it.
            if self._read_file().has_images_file:
                self.trained_images.expect_file()

    def load_training_dataset(self, epoch: int) -> Dataset[Any]:
        if not self._source.is_split_random:
            stored = self._read_file()
            former = None if stored.versions else self._read_former_split(self._run_name)
            self._source.is_split_random = stored.is_split_random or bool(former and former.is_random)
        return self._source.load_training_dataset(epoch)

    def list_split(self, training: RowReader, fingerprints: Array | None = None) -> SplitListing:
        """Load the validation dataset too. If it fails, only an evaluation reports that."""
        source = self._source
        kind = self._find_previous_kind(next(iter(self._read_file().versions), None), training)
        with contextlib.suppress(Exception):
            if source.has_validation:
                return list_split(source, training, source.open_validation_reader(), kind, fingerprints)
        with convert_task_errors("get_sample_ids"):
            try:
                return list_split(source, training, None, kind, fingerprints)
            except DataError as error:  # The host cannot load samples, which the leader may see.
                data_error = error
        raise data_error

    def record_inventory(
        self, listing: SplitListing, epoch: int, list_digest: bytes, context: SplitContext
    ) -> bytes:
        """Return the summary for the ledger."""
        with contextlib.suppress(StateFileError):  # Only a run from initial weights needs that file.
            self._save_lost_summary(context)
        stored = self._read_file()
        stored = replace(
            stored,
            copied_keys=add_moved_keys(stored.copied_keys, listing),
            earlier_run_keys=stored.earlier_run_keys and add_moved_keys(stored.earlier_run_keys, listing),
        )
        base = self._find_version(context) or self._begin_version(context, listing)
        is_first_listing = listing.validation_reader and not base.history.kind
        if is_first_listing and not base.history.has_only_grown(listing.training):
            stored = replace(
                stored, copied_keys=stored.copied_keys | self._find_source_copies(listing, context)
            )
        history = self._add_listing(base, listing, context.step).history
        is_random, is_evaluation = self._source.is_split_random, self._source.engine.settings.is_evaluation
        step = 0 if is_evaluation else math.inf
        fields = SplitSummary.from_history(
            self._run_id, history, listing, self._salt, stored.copied_keys, step
        )
        if (earlier_keys := self._find_earlier_run_keys(stored, base, listing, context)) is not None:
            fields = replace(fields, has_other_training=True)
            if history.find_admitted(np.fromiter(earlier_keys, np.uint64), step).any():
                omitted_keys = stored.copied_keys | earlier_keys
                other = SplitSummary.from_history(
                    self._run_id, history, listing, self._salt, omitted_keys, step
                )
                fields = replace(fields, all_runs_buckets=other.buckets)
        summary = msgspec.msgpack.encode(
            replace(fields, has_sources=context.has_initial_weights, has_inherited=base.has_inherited)
        )
        digests = (*base.summary_digests, _hash_summary(summary))
        versions = replace(base, history=history, summary_digests=digests), base
        sources = self.list_source_runs(context)
        has_images = stored.has_images_file or bool((listing.training.formats > INPUT_FORMAT).any())
        if has_images and not stored.has_images_file:
            self.trained_images.create_file()
        stored = _RunFile(2, versions, epoch, is_random, stored.copied_keys, is_evaluation, sources)
        stored = replace(stored, earlier_run_keys=earlier_keys, has_images_file=has_images)
        self._write_file(replace(stored, list_digest=list_digest))
        if description := describe_skips(summary, self._run_id):
            logger.warning("from epoch %d, this client %s", epoch, description)
        return summary

    def record_allocation(self, epoch: int, list_digest: bytes) -> None:
        """Keep a committed inventory, which an export may have trained on and a restored ledger may lack."""
        stored = self._read_file()
        if stored.versions and (stored.epoch, stored.list_digest) == (epoch, list_digest):
            self._write_file(replace(stored, versions=stored.versions[:1], list_digest=b""))

    def record_reload(self, listing: SplitListing) -> None:
        """Record the listing of a reloaded epoch.

        Without ids, an epoch that is loaded again may have other samples than at its inventory.
        """
        stored = self._read_file()
        versions = tuple(
            self._add_listing(version, listing, version.history.steps[-1])
            for version in stored.versions
            if version.summary_digests
        )
        self._write_file(replace(stored, versions=versions))

    def record_copies(self, keys: list[int]) -> None:
        stored = self._read_file()
        if not stored.copied_keys.issuperset(keys):
            self._write_file(replace(stored, copied_keys=stored.copied_keys.union(keys)))

    def list_source_runs(self, context: SplitContext) -> frozenset[str]:
        """Return the runs that may have trained the initial weights."""
        if not context.has_initial_weights:
            return frozenset()
        source_names = self._read_file().source_names
        return self._find_lineage(context).run_names if source_names is None else source_names

    def find_history(self, context: SplitContext) -> SplitHistory | None:
        version = self._find_version(context)
        return version.history if version else None

    def build_current_history(self, validation: RowReader, context: SplitContext) -> SplitHistory:
        """Extend the history by the data as it is now, without storing that: no step trains on it."""
        training, stored = self._open_training_reader(), self._find_version(context)
        kind = self._find_previous_kind(stored, training)
        with self._source.interruptions.allow_interruption(
            self._source.engine.last_loaded_epoch or 0, "evaluation"
        ):
            listing = list_split(self._source, training, validation, kind)
        version = stored or self._begin_version(context, listing)
        step = context.step if stored else -1  # Without a history, the present data counts as trained.
        return self._add_listing(version, listing, step).history

    def has_lost_history(self, context: SplitContext) -> bool:
        """Return whether this run has had an inventory, and no stored history has the last one."""
        summary = self._decode_summary(context)
        return not self._find_version(context) and bool(
            (summary and summary.run_id == self._run_id) or self._read_former_split(self._run_name)
        )

    def restore_lost_images(self, context: SplitContext) -> bool:
        """Decode the training images whose digests are lost. Return whether copies can now be identified."""
        if gap_ids := self.trained_images.find_gaps(self.list_source_runs(context)):
            training, history = self._open_training_reader(), self.find_history(context)
            keys = self._list_row_keys(training.dataset).tolist()
            if not keys or (history and not _has_only_grown(history, self.list_split(training))):
                return False  # The gaps may have had the digests of the removed samples.
            self.trained_images.replace_gaps(gap_ids, keys)
        if not self.trained_images.lost_keys:
            return True
        return self._decode_lost_images(self._open_training_reader())

    def record_loaded_rows(self, dataset: Dataset[Any], rows: Array, digests: dict[int, ImageSize]) -> None:
        """Restore the lost ones among `rows` of the training `dataset`, which have just loaded `digests`."""
        if self.trained_images.lost_keys:
            self.trained_images.add_restored_images(digests, self._list_row_keys(dataset)[rows].tolist())
        if not self.trained_images.lost_keys:
            self._cached_keys = None

    def has_listed_validation_samples(self, context: SplitContext) -> bool:
        summary, former = self._decode_summary(context), self._read_former_split(self._run_name)
        return bool(
            any(version.history.kind for version in self._read_file().versions)
            or (summary and summary.run_id == self._run_id and summary.buckets)
            or (former and former.has_validation_samples)
        )

    def _decode_summary(self, context: SplitContext) -> SplitSummary | None:
        """A malformed summary counts as one of this run that admits no sample."""
        try:
            return msgspec.msgpack.decode(context.summary, type=SplitSummary) if context.summary else None
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            return SplitSummary(1, self._run_id, 0, 0, None, context.step)

    def _find_version(self, context: SplitContext, run_name: str = "") -> _Version | None:
        """A request may wait for so long that its summary is no longer the last one of any version."""
        digest, versions = _hash_summary(context.summary), self._read_file(run_name).versions
        matches = [version for version in versions if digest in version.summary_digests]
        return min(matches, key=lambda version: version.summary_digests[-1] != digest, default=None)

    def _begin_version(self, context: SplitContext, listing: SplitListing) -> _Version:
        summary, versions = self._decode_summary(context), self._read_file().versions
        if versions and versions[-1].summary_digests and not (summary and summary.run_id == self._run_id):
            return versions[-1]  # A restored ledger has lost all inventories of this run.
        lineage = Lineage()
        if context.has_initial_weights:
            self._save_lost_summary(context)
            lineage = self._find_lineage(context)
        self.trained_images.inherit_lost_keys(lineage.run_names)
        if version := self._restore_version(self._run_name, context, listing, lineage):
            return version
        histories, exported_id = [], self._source.engine.settings.weights_run_id
        for name in () if listing.is_held_out else sorted(lineage.history_names):
            stored = self._read_file(name)
            last_context = replace(context, summary=stored.ledger_summary or context.summary)
            if version := (
                self._find_version(last_context, name)
                or self._restore_version(name, last_context, listing, lineage)
                or next(iter(stored.versions), None)
            ):
                histories.append(self._add_past_admissions(name, version, listing))
                lost = version.lost_summary
                if lost and lost.has_other_training and lost.run_id != exported_id:
                    keys = lost.restrict_to_all_runs().find_admitted_keys(listing, self._salt)
                    histories.append(SplitHistory.from_unknown_past(None).add_past_admissions(keys))
        return _Version(SplitHistory.from_earlier_runs(histories, listing))

    def _find_source_copies(self, listing: SplitListing, context: SplitContext) -> frozenset[int]:
        """Return the validation keys of `listing` that are `copied_keys` of a source run."""
        keys: set[int] = set()
        for name in self.list_source_runs(context):
            with contextlib.suppress(StateFileError), self._source.report_duration():
                keys |= self._read_file(name).copied_keys
        return add_moved_keys(frozenset(keys), listing).intersection(listing.validation.keys.tolist())

    def _find_earlier_run_keys(
        self, stored: _RunFile, base: _Version, listing: SplitListing, context: SplitContext
    ) -> frozenset[int] | None:
        """Return `_RunFile.earlier_run_keys`. After a state loss, only the last run's summary is available.

        The earlier histories are read until the first inventory commits, and one with validation samples.
        If they have other training samples, they are read again for each new validation sample or group.
        """
        keys, lost, known_keys = listing.validation.keys, base.lost_summary, stored.earlier_run_keys
        if known_keys is None:
            is_current = bool(base.summary_digests and (base.history.kind or not len(keys)))
        else:
            has_groups = base.history.has_listed_groups(keys, listing.validation_groups)
            is_current = has_groups and base.history.has_listed(keys)
        if stored.versions and is_current:
            return known_keys
        if lost and lost.has_other_training:
            admitted_keys = lost.restrict_to_all_runs().find_admitted_keys(listing, self._salt)
            return frozenset(keys[~find_members(keys, admitted_keys)].tolist()).union(known_keys or ())
        if self._source.engine.settings.is_evaluation or (context.has_initial_weights and base.has_inherited):
            return known_keys
        masks, digests = [], set()
        for path in (self._state_directory / SPLIT_HISTORIES_DIRECTORY_NAME).glob("*"):
            if path.name.isalnum() and path.name != self._run_name:
                with contextlib.suppress(StateFileError), self._source.report_duration():
                    other = self._read_file(path.name)
                    for version in () if other.is_evaluation else other.versions[:1]:
                        history = version.history.follow_moved_images(listing)
                        digest = hashlib.sha256(
                            history.encoded_trained
                        ).digest()  # Most runs have equal data.
                        if digest not in digests and not history.has_only_grown(listing.training):
                            masks.append(~history.find_admissible(listing))
                        digests.add(digest)
        return (
            frozenset(keys[np.any(masks, axis=0)].tolist()).union(known_keys or ()) if masks else known_keys
        )

    def _save_lost_summary(self, context: SplitContext) -> None:
        """Keep that of an earlier run whose history is lost, because this run's summary replaces it."""
        summary = self._decode_summary(context)
        if summary and summary.run_id != self._run_id:
            stored = self._read_file(name := summary.run_id.hex())
            if stored.ledger_summary != context.summary and not self._find_version(context, name):
                sources = stored.source_names if summary.has_sources else frozenset()
                if sources is None:  # A backup may have restored the files of the runs before it.
                    sources = find_lineage(self._read_origins(), "").run_names - {name}
                self._open_file(name).write_value(
                    replace(stored, format_version=2, source_names=sources, ledger_summary=context.summary)
                )

    def _find_lineage(self, context: SplitContext) -> Lineage:
        exported_name = self._source.engine.settings.weights_run_id.hex()
        return find_lineage(self._read_origins(), exported_name, context.has_export_sources)

    def _read_origins(self) -> dict[str, RunOrigin]:
        directories = (
            SPLIT_HISTORIES_DIRECTORY_NAME,
            FORMER_SPLITS_DIRECTORY_NAME,
            TRAINED_IMAGES_DIRECTORY_NAME,
        )
        paths = (path for name in directories for path in (self._state_directory / name).glob("*"))
        names = {path.name for path in paths if path.name.isalnum()}  # Not the temporary files.
        return {
            name: _build_origin(self._read_file(name), read_previous_run_ids(self._records_directory / name))
            for name in names - {self._run_name}
        }

    def _find_previous_kind(self, version: _Version | None, training: RowReader) -> KeyKind | None:
        """An evaluation without training samples compares by the keys of the runs that had some."""
        if version and version.history.kind:
            return version.history.kind
        if not self._source.engine.settings.is_evaluation or training.row_count:
            return None
        files = map(self._read_file, sorted(self._find_lineage(SplitContext()).history_names))
        kinds = (version.history.kind for file in files for version in file.versions)
        return next((kind for kind in kinds if kind not in (None, "declaration")), None)

    def _restore_version(
        self, run_name: str, context: SplitContext, listing: SplitListing, lineage: Lineage
    ) -> _Version | None:
        """Begin a run's history from the ledger's summary, or from the file of an earlier release."""
        summary = self._decode_summary(context)
        if summary and summary.run_id.hex() == run_name:
            if summary.run_id not in (self._run_id, self._source.engine.settings.weights_run_id):
                summary = summary.restrict_to_all_runs()
            training = listing.training if summary.has_training_keys(listing) else None
            digests = (_hash_summary(context.summary),)
            version = _Version(SplitHistory.from_unknown_past(training), digests, summary)
        elif run_name != self._run_name and self._read_file(run_name).versions:
            return None
        elif former := self._read_former_split(run_name):
            training = listing.training if former.has_only_grown(self._source, listing) else None
            version = _Version(SplitHistory.from_unknown_past(training))
        else:
            return None
        self._record_lost_images(listing, lineage)
        return version

    def _add_listing(self, version: _Version, listing: SplitListing, step: int) -> _Version:
        history = self._add_past_admissions(self._run_name, version, listing)
        return replace(version, history=history.add_listing(listing, step))

    def _add_past_admissions(self, run_name: str, version: _Version, listing: SplitListing) -> SplitHistory:
        """The result has the keys that its images have in `listing`."""
        history = version.history.follow_moved_images(listing)
        if version.lost_summary:
            keys = version.lost_summary.find_admitted_keys(listing, self._salt)
        elif former := self._read_former_split(run_name):
            keys = former.find_admitted_keys(self._source, listing)
        else:
            return history
        return history.add_past_admissions(keys)

    def _record_lost_images(self, listing: SplitListing, lineage: Lineage) -> None:
        reader = listing.training_reader
        if not (ids := list_sample_ids(self._source, reader.dataset, False)):
            return
        with PixelCollector() as digests:  # A Task's own ids have no formats.
            compute_fingerprints(reader, range(min(reader.row_count, _PIXEL_PROBE_ROWS)))
        if digests or (ids.formats > INPUT_FORMAT).any():
            keys = ids.keys
            if listing.kind in ID_KINDS:  # A wrong labels file may list validation images, and never commit.
                keys = keys[~np.isin(listing.training.keys, listing.validation.keys)]
            self.trained_images.add_lost_keys(keys.tolist(), lineage.run_names)
            if listing.validation_reader:
                self._decode_lost_images(reader)

    def _decode_lost_images(self, reader: RowReader) -> bool:
        """Return False if that exceeds the pass timeout, or half of all rows fail, as in a storage outage."""
        lost_keys = np.fromiter(self.trained_images.lost_keys, np.uint64)
        lost_rows, failed_count = np.isin(self._list_row_keys(reader.dataset), lost_keys).nonzero()[0], 0
        try:
            for indices in iterate_chunks(len(lost_rows), get_pass_timeout_s(reader)):
                with PixelCollector() as digests:
                    rows = lost_rows[indices][compute_fingerprints(reader, lost_rows[indices]).any(axis=1)]
                self.record_loaded_rows(reader.dataset, rows, digests)
                failed_count += len(indices) - len(rows)
        except SlowDatasetError:
            return False
        return 2 * failed_count < reader.row_count

    def _list_row_keys(self, dataset: Any) -> Array:
        cached = self._cached_keys
        if not cached or cached[0] != id(dataset) or cached[1] != self._source.call_count:
            ids = list_sample_ids(self._source, dataset, False)
            keys = ids.keys if ids else np.zeros(len(dataset), np.uint64)
            cached = self._cached_keys = id(dataset), self._source.call_count, keys
        return cached[2]

    def _open_training_reader(self) -> RowReader:
        epoch = self._source.engine.last_loaded_epoch
        dataset = self.load_training_dataset(self._read_file().epoch if epoch is None else epoch)
        return self._source.open_training_reader(dataset)

    def _read_former_split(self, run_name: str) -> FormerSplit | None:
        return read_former_split(self._state_directory, run_name, self._is_synced)

    def _read_file(self, run_name: str = "") -> _RunFile:
        return self._open_file(run_name or self._run_name).read_value() or _RunFile()

    def _write_file(self, value: _RunFile) -> None:
        self._open_file(self._run_name).write_value(value)

    def _open_file(self, run_name: str) -> StateFile[_RunFile]:
        path = self._state_directory / SPLIT_HISTORIES_DIRECTORY_NAME / run_name
        return StateFile(path, _RunFile, self._is_synced)


def _build_origin(stored: _RunFile, previous_names: list[str]) -> RunOrigin:
    version = next(iter(stored.versions), None)
    if stored.ledger_summary:
        has_inherited = msgspec.msgpack.decode(stored.ledger_summary, type=SplitSummary).has_inherited
    elif version:  # Format 1 does not tell random weights from a declaration on a `Subset`.
        is_undeclared = stored.source_names is None and version.history.kind != "declaration"
        has_inherited = version.has_inherited or is_undeclared
    else:
        has_inherited = False
    has_history = bool(version or stored.ledger_summary)
    return RunOrigin(
        stored.is_evaluation, has_history, stored.source_names, has_inherited, frozenset(previous_names)
    )


def _has_only_grown(history: SplitHistory, listing: SplitListing) -> bool:
    return history.follow_moved_images(listing).has_only_grown(listing.training)


def _hash_summary(summary: bytes) -> bytes:
    return hashlib.sha256(summary).digest()[:16]
