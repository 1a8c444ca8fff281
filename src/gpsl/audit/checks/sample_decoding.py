"""Turns one client's records into the samples of its committed windows, and checks their form."""

import itertools
import operator
from typing import NamedTuple

import numpy as np

from gpsl.audit.checks.record_scanner import ScannedFile
from gpsl.audit.replay.epoch_replay import UINT32, Array
from gpsl.audit.replay.history import History
from gpsl.audit.replay.segments import Segment
from gpsl.audit.result import Findings
from gpsl.client.records import SampleRecord, merge_revisions


class ClientSamples(NamedTuple):
    """One client's committed samples of one segment, in the order of its records."""

    rows: Array
    epochs: Array
    indices: Array
    labels: bytes
    windows: Array
    """The committed windows of which the client has a record."""
    restart_rows: dict[int, int]
    """The first row after the windows of each file but the last, by file number. Labels may change there."""


class SampleDecoder:
    def __init__(self, history: History, segment: Segment) -> None:
        self._history, self._segment = history, segment
        self._attempts = dict(zip(segment.windows, segment.commits["attempt"].tolist(), strict=True))
        self._revisable_windows = set(itertools.compress(segment.windows, segment.commits["is_revisable"]))
        self._epoch_rows = np.array([epoch.first_row for epoch in history.epochs], np.int64)

    def decode_records(
        self, client: int, files: list[ScannedFile[SampleRecord]], findings: Findings
    ) -> ClientSamples | None:
        records = [record for file in files for record in file.records]
        committed = self._select_committed_records(self._history.client_names[client], records, findings)
        invalidated_ranges = self._history.invalidated_ranges.get(client, [])
        if invalidated_ranges or any(record.revision or record.is_substitution for record in committed):
            merged = merge_revisions(committed, invalidated_ranges)
        else:
            merged = sorted(committed, key=operator.attrgetter("window"))
        if windows := self._find_unfinished_windows(files):
            merged = [r for r in merged if r.window not in windows or self._has_committed_rows(client, r)]
        return self._decode_samples(client, merged, self._find_restart_rows(files), findings)

    def _find_unfinished_windows(self, files: list[ScannedFile[SampleRecord]]) -> set[int]:
        """Return the windows whose last revision a copy or a backup of `files` may lack."""
        return self._revisable_windows and self._revisable_windows.intersection(
            record.window
            for index, records in files
            for record in records
            if record.window + 1 >= index.last_link_count
        )

    def _has_committed_rows(self, client: int, record: SampleRecord) -> bool:
        history, segment = self._history, self._segment
        start, stop = history.window_steps[record.window : record.window + 2] * history.batch_size
        offsets = np.flatnonzero(segment.row_clients[start - segment.rows.start :][: stop - start] == client)
        return np.array_equal(np.frombuffer(record.offsets, UINT32), offsets)

    def _find_restart_rows(self, files: list[ScannedFile[SampleRecord]]) -> dict[int, int]:
        last_windows = (
            max((r.window for r in file.records if self._attempts.get(r.window) == r.attempt), default=-1)
            for file in files[:-1]
        )
        return {
            number: int(self._history.window_steps[window + 1]) * self._history.batch_size
            for number, window in enumerate(last_windows)
            if window >= 0
        }

    def _select_committed_records(
        self, name: str, records: list[SampleRecord], findings: Findings
    ) -> list[SampleRecord]:
        distinct: dict[tuple[int, int, bool], SampleRecord] = {}
        for record in records:
            if self._attempts.get(record.window) == record.attempt:
                first = distinct.setdefault((record.window, record.revision, record.is_substitution), record)
                if first is not record and (first.offsets, first.indices) != (record.offsets, record.indices):
                    findings.add_violation(
                        "P1",
                        f"client {name!r} loaded two different sets of samples for window {record.window}",
                    )
        return list(distinct.values())

    def _decode_samples(
        self, client: int, records: list[SampleRecord], restart_rows: dict[int, int], findings: Findings
    ) -> ClientSamples | None:
        history, name = self._history, self._history.client_names[client]
        windows = np.array([record.window for record in records], np.int64)
        if (np.array([record.completed_steps for record in records]) != history.window_steps[windows]).any():
            findings.add_violation("P3", f"client {name!r} saw a window start at an uncommitted step")
        byte_counts = [len(record.offsets) for record in records]
        segments = [segment for record in records for segment in record.segments]
        segment_lengths = [segment[2] for segment in segments]
        if (
            byte_counts != [len(record.indices) for record in records]
            or sum(byte_counts) != sum(segment_lengths) * UINT32.itemsize
        ):
            findings.add_violation("P1", f"client {name!r} did not load one sample for each slot")
            return None
        row_windows = np.repeat(windows, np.array(byte_counts, np.int64) // UINT32.itemsize)
        offsets = np.frombuffer(b"".join([record.offsets for record in records]), UINT32)
        rows = history.window_steps[row_windows] * history.batch_size + offsets
        if (is_outside := rows >= history.window_steps[row_windows + 1] * history.batch_size).any():
            findings.add_violation(
                "P1", f"client {name!r} loaded a sample beyond the end of window {row_windows[is_outside][0]}"
            )
            return None
        epochs = np.searchsorted(self._epoch_rows, rows, side="right") - 1
        if (
            np.repeat([segment[0] for segment in segments], np.array(segment_lengths, np.int64)) != epochs
        ).any():
            findings.add_violation("P2", f"client {name!r} counted a sample against the wrong epoch")
            return None
        for epoch, digest in {segment[:2] for segment in segments if segment[2]}:
            replay = history.epochs[epoch]
            allocations = [replay.allocations[client]]
            if (
                replay.head_allocations is not replay.allocations
                and replay.first_row in self._segment.rows
                and sum(s[2] for s in segments if s[:2] == (epoch, digest)) <= replay.borrowed[client]
            ):
                allocations.append(replay.head_allocations[client])
            if not any(allocation and allocation.digest == digest for allocation in allocations):
                findings.add_violation(
                    "P2", f"in epoch {epoch}, client {name!r} used a sample list that it did not commit"
                )
        indices = np.frombuffer(b"".join([record.indices for record in records]), UINT32)
        return ClientSamples(
            rows, epochs, indices, b"".join([record.labels for record in records]), windows, restart_rows
        )
