"""Finds the steps and evaluations that used one sample, from a client's local files alone.

The lookup denies a use only as far as its evidence reaches. It names each gap, and the last known step.
"""

import bisect
import functools
import itertools
import posixpath
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from gpsl.audit.replay.epoch_replay import UINT32
from gpsl.audit.upload_lookup import FindIndex, SampleUpload, find_uploads
from gpsl.client.chain_files import read_chain_heads
from gpsl.client.connection.chain import HEAD_NAME
from gpsl.client.datasets.sample_list import SAMPLE_LISTS_DIRECTORY_NAME, is_digest_of_ids, read_sample_ids
from gpsl.client.record_index import RecordIndex
from gpsl.client.records import (
    CHAIN_FILE_NAME,
    FIRST_NUMBER_AFTER_LOSS,
    LOST_RECORDS_NAME,
    RECORDS_DIRECTORY_NAME,
    RUN_DIRECTORY_PATTERN,
    list_record_files,
    merge_revisions,
    read_invalidated_ranges,
    read_previous_run_ids,
    read_required_run_ids,
    read_sample_records,
    read_used_windows,
)
from gpsl.client.upload_records import PROGRESS_FILE_PREFIX
from gpsl.client.validation_records import (
    COMPLETE_MARKER_NAME,
    VALIDATION_FILE_PREFIX,
    read_validation_records,
)
from gpsl.errors import GpslError
from gpsl.ledger.chain import (
    LINK_BYTES,
    ChainError,
    ChainFile,
    encode_header,
    find_attempt_starts,
    find_first_invalid_link,
)
from gpsl.storage.records import RECORD_HEADER, iterate_records

MAX_SIMILAR_IDS = 5
INCOMPLETE_EXIT_CODE = 3


class SampleUse(msgspec.Struct, frozen=True, order=True):
    run_id: str
    step: int
    epoch: int
    is_committed: bool
    """False if the client's chain does not reach the step, so that its outcome is unknown here."""
    is_dataset_index: bool
    """Whether the id was read as a dataset index, because the epoch's samples have no ids."""


class ValidationUse(msgspec.Struct, frozen=True, order=True):
    """The client has sent the sample's activations and label to an evaluation."""

    run_id: str
    is_dataset_index: bool
    """Whether the id was read as an index of the validation dataset, because that has no ids."""


class SampleLookup(msgspec.Struct, frozen=True):
    sample_id: str
    uses: list[SampleUse]
    is_listed: bool
    """Whether the id is in a sample list that the records refer to."""
    unsearched_epochs: list[tuple[str, int]]
    """Run id and epoch, where no sample list is saved and the id is not a dataset index."""
    similar_ids: list[str]
    """If the id is in no list, some listed ids that may be another spelling of its path."""
    damaged_files: dict[str, int]
    """For each file with a corrupt, torn or lost record or link, the offset of the first."""
    uploads: list[SampleUpload]
    missing_files: list[str] = []
    """The files and run directories that the remaining records imply."""
    incomplete_runs: list[str] = []
    """The run directories that lack records after a state loss, or after a restore from a backup."""
    validation_uses: list[ValidationUse] = []
    unsearched_validation_runs: dict[str, str] = {}
    """By run id, why the records do not show whether the sample was sent for validation."""
    omitted_runs: list[str] = []
    """The runs that the client has served, and that a selection of its records lacks."""
    is_restored: bool = False
    """Whether the state directory is a copy with which the client has not connected yet."""
    last_steps: dict[str, int] = {}
    """By the id of each run that no later one names, the last commit that the client saw."""

    @property
    def is_trained(self) -> bool:
        return any(use.is_committed for use in self.uses) or any(u.state == "trained" for u in self.uploads)

    @property
    def has_lost_evidence(self) -> bool:
        gaps = self.unsearched_epochs, self.damaged_files, self.missing_files, self.incomplete_runs
        return any(gaps) or self.is_restored or any(upload.state == "unknown" for upload in self.uploads)

    def get_exit_code(self) -> int:
        """Return 0 if a step has used the sample, and 1 if none has, unless the answer may lack a use.

        A loss that the client has recorded is permanent, so it does not fail every later proof of a use.
        """
        if self.is_trained and not replace(self, incomplete_runs=[]).has_lost_evidence:
            return 0
        if self.has_lost_evidence:
            return INCOMPLETE_EXIT_CODE
        return INCOMPLETE_EXIT_CODE if self.omitted_runs or self.unsearched_validation_runs else 1


def look_up_sample(sample_id: str, state_directory: Path, records_directory: Path | None) -> SampleLookup:
    """Like `find_sample_uses`, but also compare the records with the client's index of them.

    A `records_directory` that the client does not write to is a selection, which may omit whole runs.
    """
    index = RecordIndex(state_directory)
    try:
        sizes_by_run, origin = (
            index.read_sizes(),
            index.read_origin(),
        )  # A running client indexes a record last.
    except OSError as error:
        raise GpslError(f"cannot read {error.filename}: {error.strerror}") from error
    own_directory = state_directory / RECORDS_DIRECTORY_NAME
    if origin and not own_directory.exists():
        own_directory = Path(origin.records_directory)
    directory = records_directory or own_directory
    lookup = find_sample_uses(sample_id, state_directory / SAMPLE_LISTS_DIRECTORY_NAME, directory)
    missing_paths, damaged_files = set(map(Path, lookup.missing_files)), dict[str, int]()
    for run_id, sizes in sizes_by_run.items():
        if not (run_directory := directory / run_id).exists():
            missing_paths.add(run_directory)
            continue
        for name, expected_size in sizes.items():
            # After a merge of records, the file may have a suffix.
            size = max((path.stat().st_size for path in run_directory.glob(f"{name}*")), default=None)
            if size is None:
                missing_paths.add(run_directory / name)
            elif size < expected_size:
                damaged_files[str(run_directory / name)] = size
    own_directories = own_directory.resolve(), origin and Path(origin.records_directory)
    is_selection = directory.resolve() not in own_directories
    omitted_paths = {path for path in missing_paths if is_selection and path.parent == directory}
    incomplete_runs = {path.parent.name for path in missing_paths.union(map(Path, damaged_files))}
    return replace(
        lookup,
        uploads=[
            replace(upload, state="unknown", after_step=0)
            if upload.run_id in incomplete_runs and upload.state != "trained"
            else upload
            for upload in lookup.uploads
        ],
        damaged_files=damaged_files | lookup.damaged_files,
        missing_files=sorted(map(str, missing_paths - omitted_paths)),
        omitted_runs=sorted(path.name for path in omitted_paths),
        is_restored=index.is_copy(),
    )


def find_sample_uses(sample_id: str, lists_directory: Path, records_directory: Path) -> SampleLookup:
    listed_digests: set[bytes] = set()
    unsearched_epochs: set[tuple[str, int]] = set()
    similar_ids: set[str] = set()

    def find_index(run_id: str, epoch: int, digest: bytes) -> tuple[int | None, bool]:
        index, is_dataset_index = find_list_index(digest)
        if is_dataset_index is None:
            unsearched_epochs.add((run_id, epoch))
        return index, bool(is_dataset_index)

    @functools.cache
    def find_list_index(digest: bytes) -> tuple[int | None, bool | None]:
        """Return the sample's index, if any, and `is_dataset_index`, which is None if the list is unknown."""
        ids = read_sample_ids(lists_directory, digest) if digest else None
        if ids is None:
            is_index = re.fullmatch("[0-9]{1,10}", sample_id) and not is_digest_of_ids(digest)
            return (int(sample_id), True) if is_index else (None, None)
        if (index := bisect.bisect_left(ids, sample_id)) < len(ids) and ids[index] == sample_id:
            listed_digests.add(digest)
            return index, False
        similar_ids.update(itertools.islice(_find_similar_ids(sample_id, ids), MAX_SIMILAR_IDS))
        return None, False

    uses: set[SampleUse] = set()
    uploads: list[SampleUpload] = []
    damaged_files: dict[str, int] = {}
    missing_files: list[str] = []
    incomplete_runs: list[str] = []
    validation_uses: set[ValidationUse] = set()
    unsearched_validation_runs: dict[str, str] = {}
    try:
        paths = sorted(records_directory.iterdir())
        directories = [path for path in paths if RUN_DIRECTORY_PATTERN.fullmatch(path.name)]
        if not any(map(_list_evidence_files, directories)):
            raise GpslError(f"{records_directory} holds no records of a run; expected one client's records")
        for directory in directories:
            damaged_files |= _find_damaged_files(directory)
            missing_files += map(str, _find_missing_files(directory))
            uses.update(_search_run(directory, find_index, damaged_files, incomplete_runs))
            prefix = str(directory / PROGRESS_FILE_PREFIX)
            has_all_reports = not any(path.startswith(prefix) for path in (*damaged_files, *missing_files))
            used_epochs = {use.epoch for use in uses if use.is_committed and use.run_id == directory.name}
            run_uploads = find_uploads(directory, find_index, has_all_reports)
            uploads += [upload for upload in run_uploads if upload.epoch not in used_epochs]
            if (directory / CHAIN_FILE_NAME).exists() and not (directory / COMPLETE_MARKER_NAME).exists():
                unsearched_validation_runs[directory.name] = "releases before 0.7.0 did not record that"
            for record in read_validation_records(directory):
                index, is_dataset_index = find_list_index(record.list_digest)
                if is_dataset_index is None:
                    reason = (
                        "its sample list is not saved" if record.list_digest else "its samples have no ids"
                    )
                    unsearched_validation_runs[directory.name] = reason
                elif index is not None and index in np.frombuffer(record.indices, UINT32):
                    validation_uses.add(ValidationUse(directory.name, is_dataset_index))
        earlier_run_ids = {run_id for path in directories for run_id in read_previous_run_ids(path)}
        earlier_run_ids.update(run_id for path in directories for run_id in read_required_run_ids(path))
    except OSError as error:
        raise GpslError(f"cannot read {error.filename}: {error.strerror}") from error
    last_steps = {head.run_id.hex(): head.step_count for head in read_chain_heads(records_directory)}
    suggestions = [] if listed_digests else sorted(similar_ids)[:MAX_SIMILAR_IDS]
    return SampleLookup(
        sample_id,
        sorted(uses),
        bool(listed_digests),
        sorted(unsearched_epochs),
        suggestions,
        damaged_files,
        uploads,
        missing_files,
        incomplete_runs,
        sorted(validation_uses),
        unsearched_validation_runs,
        last_steps={run_id: step for run_id, step in last_steps.items() if run_id not in earlier_run_ids},
    )


def format_lookup(lookup: SampleLookup) -> str:
    lines = []
    for use in lookup.uses:
        subject = "dataset index" if use.is_dataset_index else "sample"
        outcome = "was used" if use.is_committed else "was loaded, but this client has not seen the commit,"
        lines.append(
            f"{subject} {lookup.sample_id!r} {outcome} "
            f"in run {use.run_id}, epoch {use.epoch}, step {use.step}"
        )
    for upload in lookup.uploads:
        lines.append(
            f"{'dataset index' if upload.is_dataset_index else 'sample'} {lookup.sample_id!r} {upload}"
        )
    for validation in lookup.validation_uses:
        subject = "validation dataset index" if validation.is_dataset_index else "sample"
        lines.append(
            f"{subject} {lookup.sample_id!r} was sent for validation in run {validation.run_id}: "
            "its activations and its label have left this client"
        )
    if lookup.similar_ids:
        lines.append(
            f"{lookup.sample_id!r} is not a sample id of this client; "
            f"did you mean {' or '.join(map(repr, lookup.similar_ids))}?"
        )
    elif not lines:
        listing = "it is in a sample list" if lookup.is_listed else "no saved sample list has that id"
        lines.append(f"this client has no record of a step with sample {lookup.sample_id!r}; {listing}")
    for run_id, epoch in lookup.unsearched_epochs:
        lines.append(
            f"run {run_id}, epoch {epoch} was not searched: no sample list is saved for it. "
            "If the Task has no sample ids, pass a dataset index."
        )
    for path, offset in lookup.damaged_files.items():
        lines.append(f"{path} was not searched from byte {offset:,} on: its record there is corrupt or lost")
    lines += [f"{path} was not searched: it is missing" for path in lookup.missing_files]
    lines += [f"{path} lacks records, as after a state loss or a restore" for path in lookup.incomplete_runs]
    lines += [f"run {run_id} was not searched: these records omit it" for run_id in lookup.omitted_runs]
    lines += [
        f"the validation of run {run_id} was not searched: {reason}"
        for run_id, reason in lookup.unsearched_validation_runs.items()
    ]
    if lookup.is_restored:
        lines.append(
            "the state directory is a copy, and may lack later records; "
            "start the client with it, and repeat the lookup once it has connected"
        )
    if not (lookup.is_trained or lookup.similar_ids):
        lines += [f"the records end at step {step} of run {run}" for run, step in lookup.last_steps.items()]
    if lookup.has_lost_evidence and lookup.is_trained:
        lines.append("the sample may have further uses, because these records are incomplete")
    elif not lookup.is_trained and (lookup.has_lost_evidence or lookup.omitted_runs):
        lines.append("the sample's use is unknown, because these records are incomplete")
    return "\n".join(lines)


def _list_evidence_files(directory: Path) -> list[Path]:
    prefixes = PROGRESS_FILE_PREFIX, VALIDATION_FILE_PREFIX
    paths = (path for prefix in prefixes for path in directory.glob(f"{prefix}-*"))
    return [*list_record_files(directory), *sorted(paths)]


def _find_damaged_files(directory: Path) -> dict[str, int]:
    offsets = {str(path): _find_damage(path) for path in _list_evidence_files(directory)}
    return {path: offset for path, offset in offsets.items() if offset is not None}


def _find_missing_files(directory: Path) -> list[Path]:
    """A client numbers each kind of file from 0, and names its previous run in a marker file."""
    paths = _list_evidence_files(directory)
    expected = {directory.parent / run_id for run_id in read_required_run_ids(directory)}
    expected.update([directory / CHAIN_FILE_NAME] if paths else ())
    for path in paths:
        prefix, _, number = path.name.partition("-")
        if re.fullmatch("[0-9]{6}", number) and int(number) not in (0, FIRST_NUMBER_AFTER_LOSS):
            expected.add(directory / f"{prefix}-{int(number) - 1:06d}")
    return sorted(path for path in expected if not path.exists())


def _find_damage(path: Path) -> int | None:
    content = path.read_bytes()
    offset = sum(RECORD_HEADER.size + len(payload) for payload in iterate_records(content))
    return offset if offset < len(content) or not content else None


def _find_similar_ids(sample_id: str, ids: list[str]) -> Iterator[str]:
    """Yield the `ids` that are a suffix of the path `sample_id`, or have it as one, in any letter case."""
    path = "/" + posixpath.normpath(sample_id.replace("\\", "/")).casefold()
    for listed_id in ids:
        listed_path = "/" + listed_id.casefold()
        if listed_path.endswith(path) or path.endswith(listed_path):
            yield listed_id


def _search_run(
    directory: Path, find_index: FindIndex, damaged_files: dict[str, int], incomplete_runs: list[str]
) -> Iterator[SampleUse]:
    """Add a chain file with an invalid or lost link to `damaged_files`, and `directory` to `incomplete_runs`
    if it has lost records."""
    used_windows = read_used_windows(directory)  # A running client marks a window after it has recorded it.
    files = list(read_sample_records(directory))  # A running client writes each link before its records.
    records = [record for _, file_records in files for record in file_records]
    path, has_head = directory / CHAIN_FILE_NAME, (directory / HEAD_NAME).exists()
    link_count, attempt_starts, damage_offset = _read_history(directory)
    is_truncated = not has_head and any(record.link_count > link_count for record in records)
    if damage_offset is None and is_truncated and path.exists():
        damage_offset = path.stat().st_size
    if damage_offset is not None:
        damaged_files[str(path)] = damage_offset
    row_counts: Counter[int] = Counter()
    for record in merge_revisions(records, read_invalidated_ranges(directory)):
        is_committed = record.window + 1 < link_count
        start_count = bisect.bisect_left(attempt_starts, (record.window + 2,))
        if is_committed and attempt_starts[start_count - 1][1] != record.attempt:
            continue
        offsets, indices = np.frombuffer(record.offsets, UINT32), np.frombuffer(record.indices, UINT32)
        row_counts[record.window] += len(indices)
        stop = 0
        for epoch, digest, row_count in record.segments:
            start, stop = stop, stop + row_count
            index, is_dataset_index = find_index(directory.name, epoch, digest)
            if index is None:
                continue
            for offset in offsets[start:stop][indices[start:stop] == index].tolist():
                step = record.completed_steps + offset // files[0][0].batch_size + 1
                yield SampleUse(directory.name, step, epoch, is_committed, is_dataset_index)
    lacks_rows = any(
        sum(count for window, count in row_counts.items() if window <= last_window) < expected_count
        for (last_window, _), expected_count in used_windows.items()
    )
    lacks_windows = used_windows.keys() - {(record.window, record.attempt) for record in records}
    if lacks_rows or lacks_windows or (directory / LOST_RECORDS_NAME).exists():
        incomplete_runs.append(str(directory))


def _read_history(directory: Path) -> tuple[int, tuple[tuple[int, int], ...], int | None]:
    """Return the count and the `attempt_starts` of the client's valid links, and the offset of any damage."""
    if not (path := directory / CHAIN_FILE_NAME).exists():
        return 0, (), None
    try:
        chain = ChainFile(path)
    except ChainError:
        return 0, (), 0
    link_count = find_first_invalid_link(chain, bytes.fromhex(directory.name))
    offset = len(encode_header(chain.prefix)) + (link_count - chain.prefix.link_count) * LINK_BYTES
    return (
        link_count,
        find_attempt_starts(chain, link_count),
        offset if offset < path.stat().st_size else None,
    )
