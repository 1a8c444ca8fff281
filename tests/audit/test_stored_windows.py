"""The audit of windows that were filled from the row store."""

import numpy as np
import pytest
from msgspec.structs import replace

from gpsl.client.records import RECORDS_FORMAT_VERSION, RecordsHeader
from gpsl.client.upload_records import ChunkState, UploadRecord
from gpsl.ledger import commands
from gpsl.sampling.ranks import CHECKSUM_MODULUS, compute_row_checksum
from gpsl.settings import WindowSchedule
from tests.audit.recorded_run import RecordedRun, compute_digest, encode_records, get_verdict
from tests.audit.test_promises import COUNTS, assert_violation, is_segmented  # noqa: F401

RECORD_ROWS = 37
FINAL_VERSION = 4


class StoredRun(RecordedRun):
    """Its windows from `FINAL_VERSION` on have no backward phase."""

    def __init__(self, sample_counts=COUNTS, is_stored=True, **settings):
        self.is_stored, self.read_indices, self.uploads = is_stored, lambda record: record.indices, {}
        super().__init__(sample_counts, 32, pipeline_depth=1, **settings)
        self.schedules = {FINAL_VERSION - 1: WindowSchedule(4, 2, trains_client=False)}

    def append(self, command):
        if isinstance(command, commands.CommitWindow) and self.is_stored and command.window >= FINAL_VERSION:
            command = replace(command, row_checksum=self._take_checksum(command.window))
        super().append(command)

    def upload_rows(self):
        """Let each client upload all rows of each epoch that has used one."""
        for client, allocation in sorted({(c, a.epoch): (c, a) for c, a in self.orders}.values(), key=str):
            order = self.get_order(client, replace(allocation, head_count=0))
            stream = allocation.epoch, allocation.digest, FINAL_VERSION, compute_digest(FINAL_VERSION)
            for rank in range(0, len(order), RECORD_ROWS):
                indices = order[rank : rank + RECORD_ROWS]
                labels = self.get_labels(client, indices).tobytes()
                record = UploadRecord(
                    *stream,
                    FINAL_VERSION + 1,
                    rank,
                    indices.tobytes(),
                    [],
                    labels,
                    ChunkState(rank, len(indices), (), b""),
                )
                self.uploads.setdefault(client, []).append(record)
        return self

    def write_files(self, directory):
        super().write_files(directory)
        for client, records in self.uploads.items():
            header = RecordsHeader(RECORDS_FORMAT_VERSION, self.names[client], self.training.batch_size)
            path = self.get_run_directory(directory, client) / "uploads-000000"
            path.write_bytes(encode_records([header, *records]))

    def _take_checksum(self, window):
        checksum = 0
        for client, records in self.records.items():
            if records and records[-1].window == window:
                offsets, indices = records[-1].offsets, self.read_indices(records.pop())
                offsets, indices = (np.frombuffer(data, "<u4") for data in (offsets, indices))
                checksum += compute_row_checksum(offsets, np.full(len(offsets), client), indices)
        return checksum % CHECKSUM_MODULUS


def build_run(**settings):
    return StoredRun(**settings).commit_windows().upload_rows()


def test_stored_rows_give_the_same_statistics_as_requested_ones(tmp_path):
    results = []
    for is_stored in (False, True):
        run = StoredRun(is_stored=is_stored, epochs=3).commit_windows(8)
        run.drop_samples(0, [1400])
        run.depart_client(6)
        run.commit_windows()
        results.append((run.upload_rows() if is_stored else run).audit(tmp_path))
    expected, actual = results
    assert actual.passed and any(entry.family == "class" for entry in actual.statistics)
    assert (actual.statistics, actual.epochs) == (expected.statistics, expected.epochs)


def test_store_that_returns_other_rows_breaks_p1(tmp_path):
    run = StoredRun()
    run.read_indices = lambda r: r.indices[:4] + r.indices[:-4] if r.window == 9 else r.indices
    assert_violation(
        run.commit_windows().upload_rows().audit(tmp_path), "P1", "window 9 used other stored rows"
    )


def test_stored_rows_in_a_window_with_a_backward_phase_break_p1(tmp_path):
    run = StoredRun()
    run.schedules = {}
    assert_violation(run.commit_windows().upload_rows().audit(tmp_path), "P1", "has a backward phase")


def test_sample_at_two_ranks_breaks_p2(tmp_path):
    run = StoredRun()
    order = run.get_order(0, run.state.epoch.allocations[0])
    order[1400] = order[3]
    assert_violation(run.commit_windows().upload_rows().audit(tmp_path), "P2", "repeated 1 samples")


@pytest.mark.parametrize(
    ("changes", "promise", "text"),
    [
        ({"indices": bytes(4 * RECORD_ROWS)}, "P1", "two different samples for rank"),
        ({"first_rank": COUNTS[0]}, "P2", "invalid ranks"),
        ({"unreadable_rows": [RECORD_ROWS]}, "P2", "invalid ranks"),
        ({"link_count": FINAL_VERSION}, "P3", "before its commit"),
        ({"weights_version": 999, "link_count": 1000}, "P3", "before its commit"),
        ({"epoch": 7, "weights_digest": bytes(32)}, "P3", "other weights than the committed ones"),
    ],
)
def test_further_wrong_upload_breaks_a_promise(tmp_path, changes, promise, text):
    run = build_run()
    run.uploads[0].insert(0, replace(run.uploads[0][20], **changes))
    assert_violation(run.audit(tmp_path), promise, text)


@pytest.mark.parametrize(
    "changes",
    [
        {"indices": b"", "labels": b""},
        {"unreadable_rows": [5]},
        {"epoch": 1},
        {"list_digest": bytes(32)},
        {"weights_version": FINAL_VERSION - 1, "weights_digest": compute_digest(FINAL_VERSION - 1)},
    ],
)
def test_row_without_a_matching_upload_is_unverified(tmp_path, changes):
    run = build_run()
    run.uploads[0][20] = replace(run.uploads[0][20], **changes)
    result = run.audit(tmp_path)
    assert not result.passed and result.unverified_clients == ["clinic-0"]


def test_repeated_upload_with_later_weights_passes(tmp_path):
    run = build_run()
    later_weights = {"weights_version": 9, "weights_digest": compute_digest(9), "link_count": 10}
    run.uploads[0] += [replace(record, **later_weights) for record in run.uploads[0][::3]]
    assert run.audit(tmp_path).passed


def test_upload_before_an_update_that_changes_no_weight_passes(tmp_path, monkeypatch):
    def merge_versions(*values):
        return compute_digest(FINAL_VERSION) if values == (FINAL_VERSION - 1,) else compute_digest(*values)

    monkeypatch.setattr("tests.audit.recorded_run.compute_digest", merge_versions)
    run = build_run()
    run.uploads[0][20] = replace(run.uploads[0][20], weights_version=FINAL_VERSION - 1)
    assert run.audit(tmp_path).passed


def test_labels_that_follow_the_ranks_leave_p5_unverified(tmp_path):
    run = build_run(sample_counts=[20_000, 3_000])
    for record in run.uploads[0]:
        record.labels = np.full(len(record.indices) // 4, record.first_rank // 1000 % 2).tobytes()
    assert run.audit(tmp_path).status == "unverified"


def test_ranks_that_are_sorted_by_class_break_p5(tmp_path):
    run = StoredRun([20_000, 3_000], get_labels=lambda _, indices: indices.astype("<i8") // 1000 % 2)
    run.get_order = lambda client, allocation: run.orders.setdefault(
        (client, allocation), np.arange(allocation.sample_count, dtype="<u4")
    )
    run.commit_windows().upload_rows()
    assert get_verdict(run.audit(tmp_path), "P5").status == "failed"
