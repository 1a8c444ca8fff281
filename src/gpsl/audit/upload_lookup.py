"""Finds whether a step has used one sample in the windows without a backward phase, from a client's files.

The leader's `ProgressRecord`s decide: a sample was used if its position has passed, and is neither dropped
nor void. Upload records cannot, because a rank may be uploaded again after its slot has committed.
"""

import bisect
import functools
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from gpsl.client.upload_records import ProgressRecord, read_progress_records, read_upload_records
from gpsl.ledger.commands import Allocation, PositionRange
from gpsl.sampling.permutation import INDEX_DTYPE, build_sample_order

FindIndex = Callable[[str, int, bytes], tuple[int | None, bool]]
"""Maps a run id, an epoch and a list digest to the sample's index, if any, and `is_dataset_index`."""


class SampleUpload(msgspec.Struct, frozen=True):
    """A row for a window without a backward phase. The client is not told which step uses it."""

    run_id: str
    epoch: int
    is_dataset_index: bool
    state: Literal["trained", "untrained", "withdrawn", "unknown"]
    after_step: int = 0
    """The step count at the upload. No step up to it has used the row."""
    by_step: int | None = None
    """If `state` is "trained", a step up to this one has used it."""
    is_recorded: bool = True
    """False if only the leader's reports show the use, because the client's record is lost."""
    is_unreadable: bool = False
    """Whether the last upload had no row for it. A step may have used an earlier upload."""

    def __str__(self) -> str:
        outcomes = {
            "trained": f"was used in one of steps {self.after_step + 1} to {self.by_step}",
            "untrained": f"was not used up to step {self.after_step}, the last reported to this client; "
            f"a later step may have used it{' before its row was withdrawn' * self.is_unreadable}",
            "withdrawn": "was withdrawn or dropped before its step",
            "unknown": "its use is unknown, because the client's progress records do not show it",
        }
        origin = "uploaded" if self.is_recorded else "listed"
        return f"was {origin} in run {self.run_id}, epoch {self.epoch}, and {outcomes[self.state]}"


def find_uploads(run_directory: Path, find_index: FindIndex, has_all_reports: bool) -> Iterator[SampleUpload]:
    """Without `has_all_reports`, the progress files are damaged, so they can only prove a use."""
    run_id, reports = run_directory.name, read_progress_records(run_directory)
    readabilities: dict[tuple[int, bytes], list[bool]] = {}
    """By epoch and list digest, whether the sample was readable at each of its uploads."""
    last_digests = {}
    for _, records in read_upload_records(run_directory):
        for record in records:
            last_digests[record.epoch] = record.list_digest
            index, _ = find_index(run_id, record.epoch, record.list_digest)
            for row in np.flatnonzero(np.frombuffer(record.indices, INDEX_DTYPE) == index).tolist():
                key = record.epoch, record.list_digest
                readabilities.setdefault(key, []).append(row not in record.unreadable_rows)
    parts = (part for report in reports for part in (report.passed_positions, *report.replaced_positions))
    allocations = {(part.allocation.epoch, part.allocation.digest): part.allocation for part in parts if part}
    first_lists = {p.allocation.epoch: p for report in reports[-1:] for p in report.replaced_positions[::-1]}
    """By reopened epoch, the positions that the previous epoch's last step has borrowed."""
    first_keys = {(epoch, part.allocation.digest) for epoch, part in first_lists.items()}
    borrowing_epochs = set()
    outcomes: list[tuple[SampleUpload, bytes]] = []
    keys = readabilities.keys() | allocations.keys()
    for epoch, digest in sorted(keys, key=lambda key: (key[0], key not in first_keys, key[1])):
        index, is_dataset_index = find_index(run_id, epoch, digest)
        uploads = readabilities.get((epoch, digest), [])
        if index is None or not (uploads or index < allocations[epoch, digest].sample_count):
            continue
        history = _SampleProgress(reports, epoch, digest, index, last_digests.get(epoch, digest))
        upload = SampleUpload(
            run_id, epoch, is_dataset_index, "unknown", 0, None, bool(uploads), uploads[-1:] == [False]
        )
        upload = history.find_outcome(upload, set(uploads))
        if upload.state == "trained" and (epoch, digest) in first_keys:
            borrowing_epochs.add(epoch)
        elif epoch in borrowing_epochs and history.is_before(first_lists[epoch].stop, not is_dataset_index):
            continue  # The later list only repeats the borrowed samples at its first positions.
        if upload.state != "trained" and not has_all_reports:
            upload = msgspec.structs.replace(upload, state="unknown", after_step=0)
        if upload.state == "trained" or True in uploads:
            outcomes.append((upload, digest))
    trained_epochs = {upload.epoch for upload, _ in outcomes if upload.state == "trained"}
    for upload, digest in outcomes:
        # An epoch uses a sample once. Only an index of the latest list can still name another sample.
        can_follow_use = upload.is_dataset_index and digest == last_digests.get(upload.epoch)
        if upload.state != "untrained" or upload.epoch not in trained_epochs or can_follow_use:
            yield upload


class _SampleProgress:
    """What `reports` say of the sample with `index` in one epoch's sample list."""

    def __init__(
        self, reports: list[ProgressRecord], epoch: int, digest: bytes, index: int, last_digest: bytes
    ) -> None:
        """`last_digest` is that of the epoch's last upload."""
        self._reports, self._epoch, self._digest, self._index = reports, epoch, digest, index
        self._last_digest = last_digest
        self._positions: list[tuple[Allocation, int]] = []

    def find_outcome(self, unknown: SampleUpload, readabilities: set[bool]) -> SampleUpload:
        """Return `unknown`, or a copy with the sample's state."""
        reports, replace = self._reports, msgspec.structs.replace
        if reports and self._is_dropped(reports[-1]):
            return replace(unknown, state="withdrawn")
        count = bisect.bisect_left(reports, True, key=self._has_passed)
        after_step = reports[count - 1].step if count else 0
        if count == len(reports):
            state: Literal["withdrawn", "untrained"] = "withdrawn" if self._is_list_replaced else "untrained"
            return replace(unknown, state=state, after_step=after_step)
        if all(report.void_positions is None for report in reports[count:]) and readabilities != {True}:
            return unknown  # It may have been unreadable at its slot.
        return replace(unknown, state="trained", after_step=after_step, by_step=reports[count].step)

    def is_before(self, stop: int, default: bool) -> bool:
        """Return whether the sample's position is below `stop`, or `default` if no report has its list."""
        parts = (
            part for report in self._reports for part in (report.passed_positions, *report.replaced_positions)
        )
        positions = {
            self._find_position(p.allocation) for p in (*parts, *self._reports[-1].dropped_positions) if p
        } - {-1}
        return max(positions) < stop if positions else default

    @functools.cached_property
    def _is_list_replaced(self) -> bool:
        """Whether the reports show that the epoch has ended up with another sample list."""
        if not self._reports:
            return False
        last = self._reports[-1]
        replaced_digests = self._collect_digests(last.replaced_positions)
        digests = self._collect_digests(
            [*(report.passed_positions for report in self._reports), *last.dropped_positions]
        )
        has_other_list = bool(digests - replaced_digests - {self._digest}) or (
            self._digest != self._last_digest and self._digest not in digests
        )
        return self._digest in replaced_digests or (last.epoch > self._epoch and has_other_list)

    def _collect_digests(self, parts: Iterable[PositionRange | None]) -> set[bytes]:
        return {p.allocation.digest for p in parts if p and p.allocation.epoch == self._epoch} - {b""}

    def _is_dropped(self, last: ProgressRecord) -> bool:
        void_sets = next((r.void_positions for r in self._reports[::-1] if r.void_positions is not None), [])
        return any(map(self._is_in_range, last.dropped_positions)) or any(
            self._find_position(entry.allocation) in np.frombuffer(entry.positions, INDEX_DTYPE).tolist()
            for entry in void_sets
        )

    def _has_passed(self, report: ProgressRecord) -> bool:
        return (report.epoch > self._epoch and not self._is_list_replaced) or any(
            map(self._is_in_range, (report.passed_positions, *report.replaced_positions))
        )

    def _is_in_range(self, positions: PositionRange | None) -> bool:
        if positions is None or positions.allocation.epoch != self._epoch:
            return False
        is_absent = not positions.allocation.digest  # The client was no member of the epoch.
        return is_absent or positions.start <= self._find_position(positions.allocation) < positions.stop

    def _find_position(self, allocation: Allocation) -> int:
        """Return -1 for another epoch or sample list."""
        if (allocation.epoch, allocation.digest) != (self._epoch, self._digest):
            return -1
        for known, position in self._positions:
            if known == allocation:
                return position
        report = self._reports[0]
        keys = allocation.sample_count, report.order_seed, allocation.epoch, report.client_index
        order = build_sample_order(*keys, allocation.head_count, allocation.excluded, allocation.head_indices)
        self._positions.append((allocation, position := int(np.flatnonzero(order == self._index)[0])))
        return position
