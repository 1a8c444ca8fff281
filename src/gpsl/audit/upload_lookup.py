"""Finds the uploads of one sample, and whether a step has used them, from a client's local files alone."""

import bisect
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from gpsl.client.upload_records import (
    ProgressRecord,
    UploadRecord,
    read_progress_records,
    read_upload_records,
)
from gpsl.ledger.commands import PositionRange
from gpsl.ledger.position_ranks import build_rank_mask
from gpsl.sampling.permutation import INDEX_DTYPE

FindIndex = Callable[[str, int, bytes], tuple[int | None, bool]]
"""Maps a run id, an epoch and a list digest to the sample's index, if any, and `is_dataset_index`."""


class SampleUpload(msgspec.Struct, frozen=True):
    """A row for a window without a backward phase. The client is not told which step uses it."""

    run_id: str
    epoch: int
    is_dataset_index: bool
    state: Literal["trained", "untrained", "withdrawn"]
    after_step: int = 0
    """The step count at the upload. No step up to it has used the row."""
    by_step: int | None = None
    """If `state` is "trained", a step up to this one has used it."""

    def __str__(self) -> str:
        outcomes = {
            "trained": f"was used in one of steps {self.after_step + 1} to {self.by_step}",
            "untrained": f"was not used up to step {self.after_step}, the last reported to this client; "
            "a later step may have used it",
            "withdrawn": "was withdrawn or dropped before its step",
        }
        return f"was uploaded in run {self.run_id}, epoch {self.epoch}, and {outcomes[self.state]}"


def find_uploads(run_directory: Path, find_index: FindIndex) -> Iterator[SampleUpload]:
    matches: dict[tuple[int, bytes], list[tuple[UploadRecord, int]]] = {}
    last_digests = {}
    for _, records in read_upload_records(run_directory):
        for record in records:
            last_digests[record.epoch] = record.list_digest
            index, _ = find_index(run_directory.name, record.epoch, record.list_digest)
            for row in np.flatnonzero(np.frombuffer(record.indices, INDEX_DTYPE) == index).tolist():
                matches.setdefault((record.epoch, record.list_digest), []).append((record, row))
    reports = read_progress_records(run_directory) if matches else []
    for (epoch, digest), uploads in sorted(matches.items()):
        if any(row not in record.unreadable_rows for record, row in uploads):
            _, is_dataset_index = find_index(run_directory.name, epoch, digest)
            withdrawn = SampleUpload(run_directory.name, epoch, is_dataset_index, "withdrawn")
            is_last_list = digest == last_digests[epoch] and not _is_list_replaced(epoch, digest, reports)
            yield _find_outcome(withdrawn, *uploads[-1], reports, is_last_list)


def _is_list_replaced(epoch: int, digest: bytes, reports: list[ProgressRecord]) -> bool:
    """Return whether `reports` show that `epoch` has ended up with another sample list than `digest`."""

    def collect_digests(parts: Iterable[PositionRange | None]) -> set[bytes]:
        return {part.allocation.digest for part in parts if part and part.allocation.epoch == epoch} - {b""}

    if not reports:
        return False
    last = reports[-1]
    replaced_digests = collect_digests(last.replaced_positions)
    digests = collect_digests([*(report.passed_positions for report in reports), *last.dropped_positions])
    return digest in replaced_digests or (last.epoch > epoch and bool(digests - replaced_digests - {digest}))


def _find_outcome(
    withdrawn: SampleUpload, record: UploadRecord, row: int, reports: list[ProgressRecord], is_last_list: bool
) -> SampleUpload:
    """Return `withdrawn`, or a copy with the actual state of `row` of the sample's last `record`."""

    def contains_row(report: ProgressRecord, positions: PositionRange | None) -> bool:
        if positions is None or positions.allocation.epoch != record.epoch:
            return False
        if positions.allocation.digest != record.list_digest:
            return not positions.allocation.digest  # The client was no member of the epoch.
        return bool(
            build_rank_mask(positions, report.order_seed, report.client_index)[record.first_rank + row]
        )

    def has_passed_row(report: ProgressRecord) -> bool:
        return (is_last_list and report.epoch > record.epoch) or any(
            contains_row(report, part) for part in (report.passed_positions, *report.replaced_positions)
        )

    is_dropped = reports and any(contains_row(reports[-1], part) for part in reports[-1].dropped_positions)
    if is_dropped or row in record.unreadable_rows:
        return withdrawn
    count = bisect.bisect_left(reports, True, key=has_passed_row)
    upload = msgspec.structs.replace(withdrawn, after_step=reports[count - 1].step if count else 0)
    if count < len(reports):
        return msgspec.structs.replace(upload, state="trained", by_step=reports[count].step)
    return msgspec.structs.replace(upload, state="untrained") if is_last_list else upload
