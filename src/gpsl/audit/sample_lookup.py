"""Finds the steps that used one sample, from a client's local files alone."""

import bisect
import functools
import itertools
import posixpath
import re
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np

from gpsl.audit.replay.epoch_replay import UINT32
from gpsl.audit.upload_lookup import SampleUpload, find_uploads
from gpsl.client.datasets.sample_list import is_digest_of_ids, read_sample_ids
from gpsl.client.records import (
    CHAIN_FILE_NAME,
    list_record_files,
    merge_revisions,
    read_invalidated_ranges,
    read_sample_records,
)
from gpsl.errors import GpslError
from gpsl.ledger.chain import ChainFile, find_attempt_starts, find_first_invalid_link
from gpsl.storage.records import RECORD_HEADER, iterate_records

MAX_SIMILAR_IDS = 5
_RUN_DIRECTORY_PATTERN = re.compile("([0-9a-f]{2})+")


class SampleUse(msgspec.Struct, frozen=True, order=True):
    run_id: str
    step: int
    epoch: int
    is_committed: bool
    """False if the client's chain does not reach the step, so that its outcome is unknown here."""
    is_dataset_index: bool
    """Whether the id was read as a dataset index, because the epoch's samples have no ids."""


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
    """For each file with a corrupt or torn record, the offset of that record."""
    uploads: list[SampleUpload]

    @property
    def is_trained(self) -> bool:
        return any(use.is_committed for use in self.uses) or any(u.state == "trained" for u in self.uploads)


def find_sample_uses(sample_id: str, lists_directory: Path, records_directory: Path) -> SampleLookup:
    listed_digests: set[bytes] = set()
    unsearched_epochs: set[tuple[str, int]] = set()
    similar_ids: set[str] = set()

    @functools.cache
    def find_index(run_id: str, epoch: int, digest: bytes) -> tuple[int | None, bool]:
        ids = read_sample_ids(lists_directory, digest)
        if ids is None:
            if re.fullmatch("[0-9]{1,10}", sample_id) and not is_digest_of_ids(digest):
                return int(sample_id), True
            unsearched_epochs.add((run_id, epoch))
        elif (index := bisect.bisect_left(ids, sample_id)) < len(ids) and ids[index] == sample_id:
            listed_digests.add(digest)
            return index, False
        else:
            similar_ids.update(itertools.islice(_find_similar_ids(sample_id, ids), MAX_SIMILAR_IDS))
        return None, False

    try:
        directories = [
            path for path in records_directory.iterdir() if _RUN_DIRECTORY_PATTERN.fullmatch(path.name)
        ]
        directories = [path for path in directories if list_record_files(path)]
        uses = {use for directory in directories for use in _search_run(directory, find_index)}
        paths = sorted(path for directory in directories for path in list_record_files(directory))
        uploads = [upload for path in sorted(directories) for upload in find_uploads(path, find_index)]
        damaged_files = {str(path): offset for path in paths if (offset := _find_damage(path)) is not None}
    except OSError as error:
        raise GpslError(f"cannot read {error.filename}: {error.strerror}") from error
    if not directories:
        raise GpslError(f"{records_directory} holds no records of a run; expected one client's records")
    suggestions = [] if listed_digests else sorted(similar_ids)[:MAX_SIMILAR_IDS]
    return SampleLookup(
        sample_id,
        sorted(uses),
        bool(listed_digests),
        sorted(unsearched_epochs),
        suggestions,
        damaged_files,
        uploads,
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
        lines.append(f"{path} was not searched from byte {offset:,} on: its record there is corrupt or torn")
    return "\n".join(lines)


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
    directory: Path, find_index: Callable[[str, int, bytes], tuple[int | None, bool]]
) -> Iterator[SampleUse]:
    link_count, attempt_starts = _read_history(directory)
    files = list(read_sample_records(directory))
    records = (record for _, file_records in files for record in file_records)
    for record in merge_revisions(records, read_invalidated_ranges(directory)):
        is_committed = record.window + 1 < link_count
        start_count = bisect.bisect_left(attempt_starts, (record.window + 2,))
        if is_committed and attempt_starts[start_count - 1][1] != record.attempt:
            continue
        offsets, indices = np.frombuffer(record.offsets, UINT32), np.frombuffer(record.indices, UINT32)
        stop = 0
        for epoch, digest, row_count in record.segments:
            start, stop = stop, stop + row_count
            index, is_dataset_index = find_index(directory.name, epoch, digest)
            if index is None:
                continue
            for offset in offsets[start:stop][indices[start:stop] == index].tolist():
                step = record.completed_steps + offset // files[0][0].batch_size + 1
                yield SampleUse(directory.name, step, epoch, is_committed, is_dataset_index)


def _read_history(directory: Path) -> tuple[int, tuple[tuple[int, int], ...]]:
    """Return the number of valid links in the client's history, and their `ChainPrefix.attempt_starts`."""
    if not (directory / CHAIN_FILE_NAME).exists():
        return 0, ()
    chain = ChainFile(directory / CHAIN_FILE_NAME)
    link_count = find_first_invalid_link(chain, bytes.fromhex(directory.name))
    return link_count, find_attempt_starts(chain, link_count)
