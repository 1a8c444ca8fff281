"""Finds the samples of the windows that were filled from the row store.

A client records which sample it has uploaded for each rank, and the ledger implies the rank of each row. The
commit's `row_checksum` covers the samples that the leader actually read from the store, so it shows whether
the trainer got those rows.
"""

import bisect
import functools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gpsl.audit.checks.sample_decoding import ClientSamples
from gpsl.audit.replay.epoch_replay import UINT32, Array
from gpsl.audit.replay.history import History
from gpsl.audit.replay.rank_replay import replay_ranks, replay_row_checksum
from gpsl.audit.replay.segments import Segment
from gpsl.audit.result import Findings
from gpsl.client.upload_records import UploadRecord
from gpsl.ledger.chain import WEIGHTS_DIGEST_SLICE
from gpsl.ledger.commands import Allocation

_NO_INDEX = 2**32 - 1


class UploadedSamples(NamedTuple):
    """A client's stored rows in one segment that have an upload record."""

    rows: Array
    epochs: Array
    indices: Array
    labels: Array
    """One row of bytes for each. It has no columns if a record lacks its labels."""
    file_numbers: Array


class UploadDecoder:
    def __init__(self, history: History, segment: Segment) -> None:
        assert history.schedule and history.initialization
        self._history, self._segment = history, segment
        self._label_bytes = history.initialization.layout.label.row_bytes
        self._trained_steps = history.schedule.trained_steps
        """Two weights versions give the same rows if the client layers have not trained between them."""
        versions = history.schedule.weights_versions[segment.windows.start : segment.windows.stop]
        self._window_trained_steps = np.array([self._trained_steps[version] for version in versions])
        self._window_rows = (
            history.window_steps[segment.windows.start : segment.windows.stop + 1] * history.batch_size
        )
        self._row_indices = np.full(len(segment.rows), _NO_INDEX, UINT32)
        self._row_positions = segment.row_positions
        self._has_same_weights = functools.cache(functools.partial(_has_same_weights, history))

    def decode_records(
        self, client: int, files: list[list[UploadRecord]], findings: Findings
    ) -> UploadedSamples | None:
        """Return None if the client has no record of any of its stored rows."""
        parts = []
        for allocation, trained_steps, rows in self._group_rows(client):
            records = [
                (number, record)
                for number, file in enumerate(files)
                for record in file
                if (record.epoch, record.list_digest) == (allocation.epoch, allocation.digest)
                and 0 <= record.weights_version < len(self._trained_steps)
                and self._has_same_weights(record.weights_version, trained_steps)
            ]
            if records and (part := self._look_up_rows(client, allocation, rows, records, findings)):
                parts.append(part)
        if len({part.labels.shape[1] for part in parts}) > 1:
            parts = [part._replace(labels=part.labels[:, :0]) for part in parts]
        return UploadedSamples(*map(np.concatenate, zip(*parts, strict=True))) if parts else None

    def add_samples(self, samples: ClientSamples, uploaded: UploadedSamples) -> ClientSamples:
        """Return one client's `samples` with its `uploaded` ones, and keep those for `check_checksums`."""
        self._row_indices[uploaded.rows - self._segment.rows.start] = uploaded.indices
        rows = np.concatenate([samples.rows, uploaded.rows])
        order, labels = np.argsort(rows, kind="stable"), samples.labels + uploaded.labels.tobytes()
        if len(labels) == len(rows) * self._label_bytes:
            labels = np.frombuffer(labels, np.uint8).reshape(-1, self._label_bytes)[order].tobytes()
        return samples._replace(
            rows=rows[order],
            epochs=np.concatenate([samples.epochs, uploaded.epochs])[order],
            indices=np.concatenate([samples.indices, uploaded.indices])[order],
            labels=labels,
        )

    def check_checksums(self, findings: Findings) -> None:
        """Check each stored window for whose rows `add_samples` has had all records."""
        segment, schedule = self._segment, self._history.schedule
        assert schedule
        for offset in np.flatnonzero(segment.commits["is_stored"]).tolist():
            rows, window = (
                slice(*self._window_rows[offset : offset + 2] - segment.rows.start),
                segment.windows[offset],
            )
            indices = self._row_indices[rows]
            first_offset = int(segment.commits["first_checksum_offset"][offset])
            checksum = replay_row_checksum(segment.row_clients[rows], indices, first_offset)
            if schedule.trains_client[window]:
                findings.add_violation("P1", f"window {window} has a backward phase, but used stored rows")
            elif _NO_INDEX not in indices and checksum != int(segment.commits["row_checksum"][offset]):
                findings.add_violation(
                    "P1", f"window {window} used other stored rows than its clients uploaded for its slots"
                )

    def _group_rows(self, client: int) -> Iterator[tuple[Allocation, int, Array]]:
        """Yield the client's stored rows, grouped by their allocation and `_trained_steps`."""
        rows = self._segment.get_client_rows(client)
        windows = np.searchsorted(self._window_rows, rows, "right") - 1
        is_stored = self._segment.commits["is_stored"][windows]
        rows, trained_steps = rows[is_stored], self._window_trained_steps[windows[is_stored]]
        stop = len(rows)
        for epoch in reversed(self._history.epochs):
            parts = [(epoch.allocations[client], epoch.first_row)]
            if epoch.head_allocations[client] not in (None, epoch.allocations[client]):  # It was reopened.
                head_stop = epoch.first_row + int(epoch.borrowed.sum())
                parts = [
                    (epoch.allocations[client], head_stop),
                    (epoch.head_allocations[client], epoch.first_row),
                ]
            for allocation, first_row in parts:
                part = slice(int(np.searchsorted(rows, first_row)), stop)
                for step_count in np.unique(trained_steps[part]).tolist() if allocation else ():
                    assert allocation
                    yield allocation, step_count, rows[part][trained_steps[part] == step_count]
                stop = part.start

    def _look_up_rows(
        self,
        client: int,
        allocation: Allocation,
        rows: Array,
        records: list[tuple[int, UploadRecord]],
        findings: Findings,
    ) -> UploadedSamples | None:
        """Take each of `rows` from the last of `records` that has a readable sample at its rank."""
        name = self._history.client_names[client]
        if not all(_is_well_formed(record, allocation.sample_count) for _, record in records):
            findings.add_violation(
                "P2", f"in epoch {allocation.epoch}, client {name!r} uploaded invalid ranks"
            )
            return None
        positions = self._row_positions[rows - self._segment.rows.start]
        row_ranks = replay_ranks(
            allocation, self._history.settings.training.get_order_seed(), client, positions
        )
        min_rank, max_rank = int(row_ranks.min()), int(row_ranks.max())
        records = [
            (number, record)
            for number, record in records
            if min_rank - len(record.indices) // UINT32.itemsize < record.first_rank <= max_rank
        ]
        if not records:
            return None
        lengths = np.array([len(record.indices) // UINT32.itemsize for _, record in records])
        starts = np.cumsum(lengths) - lengths
        ranks = np.arange(lengths.sum()) + np.repeat([r.first_rank for _, r in records] - starts, lengths)
        indices = np.frombuffer(b"".join([record.indices for _, record in records]), UINT32)
        # The next arrays begin at `first_rank`, so that their size is that of the segment, not of the epoch.
        first_rank = int(ranks.min(initial=min_rank))
        ranks, row_ranks = ranks - first_rank, row_ranks - first_rank
        index_by_rank = np.zeros(int(ranks.max(initial=max_rank - first_rank)) + 1, UINT32)
        index_by_rank[ranks] = indices
        if (is_different := index_by_rank[ranks] != indices).any():
            findings.add_violation(
                "P1",
                f"client {name!r} uploaded two different samples for rank "
                f"{first_rank + ranks[is_different][0]} of epoch {allocation.epoch}",
            )
        unreadable = [
            start + row
            for start, (_, record) in zip(starts.tolist(), records, strict=True)
            for row in record.unreadable_rows
        ]
        file_numbers = np.delete(np.repeat([number for number, _ in records], lengths), unreadable)
        upload_by_rank = np.full(len(index_by_rank), -1)
        np.maximum.at(upload_by_rank, np.delete(ranks, unreadable), np.arange(len(file_numbers)))
        is_uploaded = upload_by_rank[row_ranks] >= 0
        rows, row_ranks = rows[is_uploaded], row_ranks[is_uploaded]
        labels = np.frombuffer(b"".join([record.labels for _, record in records]), np.uint8)
        label_bytes = self._label_bytes * (len(labels) == len(file_numbers) * self._label_bytes)
        label_rows = labels[: len(file_numbers) * label_bytes].reshape(len(file_numbers), label_bytes)
        uploads = upload_by_rank[row_ranks]
        return UploadedSamples(
            rows,
            np.full(len(rows), allocation.epoch),
            index_by_rank[row_ranks],
            label_rows[uploads],
            file_numbers[uploads],
        )


def _has_same_weights(history: History, version: int, trained_steps: int) -> bool:
    """Return whether `version` has the weights after `trained_steps`. An update may leave them unchanged."""
    assert history.schedule
    steps = history.schedule.trained_steps
    links = (history.chain.read_links(v, 1) for v in (version, bisect.bisect_left(steps, trained_steps)))
    return steps[version] == trained_steps or len({link[WEIGHTS_DIGEST_SLICE] for link in links}) == 1


def _is_well_formed(record: UploadRecord, sample_count: int) -> bool:
    row_count, excess_bytes = divmod(len(record.indices), UINT32.itemsize)
    return (
        not excess_bytes
        and 0 <= record.first_rank <= sample_count - row_count
        and all(0 <= row < row_count for row in record.unreadable_rows)
    )
