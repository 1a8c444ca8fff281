"""A worker withdraws the uploaded rows of changed samples, and tells trained rows from uploaded ones."""

import errno
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace
from torch.utils.data import ConcatDataset, Subset

from gpsl.audit.sample_lookup import find_sample_uses, format_lookup
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.client.prefetch import recheck
from gpsl.ledger.commands import Allocation, PositionRange, PositionSet
from gpsl.protocol import client_messages as wire
from gpsl.protocol.stored_rows import RowProgress, RowsInvalidated, StoredRanks
from tests.cli.image_task import load_images, write_clinic, write_labels
from tests.client.test_row_uploads import (
    CHUNK_SIZE,
    SAMPLE_COUNT,
    ChangingSamples,
    list_indices,
    list_labels,
    start_uploader,
    upload_ranks,
)
from tests.client.test_sample_identity import NumberedSamples, open_epoch
from tests.client.test_worker import WEIGHTS, decodings, finish_job, get_split_context, start_worker  # noqa: F401


@pytest.fixture(autouse=True)
def remove_time_limit(monkeypatch):
    monkeypatch.setattr(recheck, "TIME_FRACTION", 1e6)


def upload_epoch(worker, epoch=0, previous=None):
    allocation = open_epoch(worker, epoch, previous)
    (part,) = upload_ranks(worker, allocation, range(allocation.sample_count))
    return allocation, list(part.indices.cast("I"))


def list_changed_ranges(worker, allocation, first_rank=0):
    stored = StoredRanks(allocation, [(first_rank, allocation.sample_count)], first_rank)
    reports = filter(None, worker.find_changed_rows([stored]))
    return [bounds for report in reports for bounds in report.ranges]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("name", "value"), [("errors", FileNotFoundError()), ("numbers", 777), ("scales", 2)]
)
def test_changed_sample_is_reported_until_its_rows_are_invalidated(tmp_path, name, value, is_restarted):
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation, indices = upload_epoch(worker)
    worker = start_uploader(tmp_path, dataset) if is_restarted else worker
    assert list_changed_ranges(worker, allocation) == []
    getattr(dataset, name)[indices[42]] = value
    assert list_changed_ranges(worker, allocation, first_rank=48) == []
    assert list_changed_ranges(worker, allocation) == list_changed_ranges(worker, allocation) == [(40, 48)]
    worker.handle_invalidation(RowsInvalidated(0, [(40, 48)]))
    upload_ranks(worker, allocation, range(40, 48))
    assert list_changed_ranges(worker, allocation) == []


def test_changed_sample_is_reported_although_the_leader_does_not_hold_its_row(tmp_path):
    allocation, indices = upload_epoch(start_uploader(tmp_path, dataset := ChangingSamples()))
    dataset.numbers[indices[3]], dataset.numbers[indices[42]] = 776, 777
    reports = start_uploader(tmp_path, dataset).find_changed_rows([StoredRanks(allocation, [], 42)])
    assert [report.ranges for report in reports if report] == [[(40, 48)]]


def test_renewed_key_withdraws_only_the_changed_rows(tmp_path):
    allocation, indices = upload_epoch(start_uploader(tmp_path, dataset := ChangingSamples()))
    worker = start_worker(tmp_path, epochs=3, salt=b"renewed", load_dataset=lambda _: dataset)
    worker._engine.training = replace(worker._engine.training, client_chunk_size=CHUNK_SIZE)
    dataset.numbers[indices[42]] = 777
    assert list_changed_ranges(worker, allocation) == [(40, 48)]


def test_rows_of_every_lost_sample_list_are_withdrawn_before_the_departure(tmp_path):
    worker = start_uploader(tmp_path, NumberedSamples(range(40)))
    allocations = [upload_epoch(worker, epoch)[0] for epoch in range(2)]
    stored_ranks, reports = [StoredRanks(allocation, [(0, 40)], 0) for allocation in allocations], []
    with pytest.raises(SampleListChangedError):
        for report in start_uploader(tmp_path, NumberedSamples(range(50, 90))).find_changed_rows(
            stored_ranks
        ):
            reports.append((report.epoch, report.ranges))
    assert reports == [(0, [(0, 40)]), (1, [(0, 40)])]


def test_restored_sample_is_reported(tmp_path):
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    dataset.errors[list_indices(worker)[99]] = FileNotFoundError()
    allocation, _ = upload_epoch(worker)
    dataset.errors.clear()
    assert list_changed_ranges(worker, allocation) == [(96, 100)]


def test_second_upload_does_not_hide_a_change_from_the_copies_of_the_first(tmp_path):
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation, indices = upload_epoch(worker)
    dataset.numbers[indices[0]] = 777
    assert list_labels(upload_ranks(worker, allocation, range(1))) == [777]
    assert list_changed_ranges(worker, allocation) == [(0, CHUNK_SIZE)]


def test_client_without_records_reports_all_stored_rows(tmp_path):
    allocation, _ = upload_epoch(start_uploader(tmp_path, ChangingSamples()))
    shutil.rmtree(tmp_path / "records")
    assert list_changed_ranges(start_uploader(tmp_path, ChangingSamples()), allocation, 20) == [(16, 100)]


@pytest.mark.parametrize("error", [FileNotFoundError(), OSError(errno.EIO, "")])
def test_outage_withdraws_no_row(tmp_path, error):
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation, _ = upload_epoch(worker)
    dataset.errors = dict.fromkeys(range(SAMPLE_COUNT), error)
    assert list_changed_ranges(worker, allocation) == []


class VersionedSamples(ChangingSamples):
    def get_sample_versions(self, indices):
        for error in filter(None, map(self.errors.get, indices)):
            raise error
        return repr([self.numbers[index] for index in indices]).encode()


@pytest.mark.parametrize("dataset_type", [ChangingSamples, VersionedSamples])
@pytest.mark.parametrize("error", [FileNotFoundError(), KeyError(), OSError(errno.EIO, "")])
def test_error_counts_as_a_change_and_hides_no_other(tmp_path, dataset_type, error):
    worker = start_uploader(tmp_path, dataset := dataset_type())
    allocation, indices = upload_epoch(worker)
    dataset.numbers[indices[3]], dataset.errors[indices[42]], dataset.numbers[indices[99]] = 776, error, 777
    assert list_changed_ranges(worker, allocation) == [(0, 8), (40, 48), (96, 100)]


def test_sample_without_a_version_is_uploaded_as_unreadable_until_it_is_restored(tmp_path):
    worker = start_uploader(tmp_path, dataset := VersionedSamples())
    dataset.errors[list_indices(worker)[42]] = FileNotFoundError()
    allocation = open_epoch(worker, 0, None)
    assert [part.unreadable_rows for part in upload_ranks(worker, allocation, range(100))] == [[42]]
    assert list_changed_ranges(worker, allocation) == []
    dataset.errors.clear()
    assert list_changed_ranges(worker, allocation) == [(40, 48)]


@pytest.mark.parametrize("is_transient", [False, True])
def test_unreadable_records_withdraw_the_rows_that_only_a_follower_holds(tmp_path, monkeypatch, is_transient):
    def list_ranges():
        return [
            report.ranges for report in worker.find_changed_rows([StoredRanks(allocation, [], 0)]) if report
        ]

    allocation, indices = upload_epoch(start_uploader(tmp_path, dataset := ChangingSamples()))
    worker, dataset.numbers[indices[42]] = start_uploader(tmp_path, dataset), 777
    read_records = mock.Mock(wraps=recheck.read_upload_records, side_effect=OSError(errno.EIO, ""))
    monkeypatch.setattr(recheck, "read_upload_records", read_records)
    assert list_ranges() == [[(0, SAMPLE_COUNT)]]
    if is_transient:
        read_records.side_effect = None
    else:
        worker.handle_invalidation(RowsInvalidated(0, [(0, SAMPLE_COUNT)]))
    assert list_ranges() == [[(40, 48)]] * is_transient


@pytest.mark.parametrize("is_restarted", [False, True])
def test_rechecks_without_time_take_turns_over_all_chunks_and_epochs(tmp_path, monkeypatch, is_restarted):
    monkeypatch.setattr(recheck, "TIME_FRACTION", 0.0)
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    first, _ = upload_epoch(worker)
    stored = [StoredRanks(a, [(0, SAMPLE_COUNT)], 0) for a in (first, upload_epoch(worker, 1, first)[0])]
    dataset.numbers[list_indices(worker)[-1]] = 777
    reported_epochs = []
    for _ in range(2 * -(-SAMPLE_COUNT // CHUNK_SIZE)):
        worker = start_uploader(tmp_path, dataset) if is_restarted else worker
        for report in filter(None, worker.find_changed_rows(stored)):
            reported_epochs.append(report.epoch)
            worker.handle_invalidation(RowsInvalidated(report.epoch, report.ranges))
            upload_ranks(worker, stored[report.epoch].allocation, range(*report.ranges[0]))
    assert list(dict.fromkeys(reported_epochs) if is_restarted else reported_epochs) == [0, 1]


def test_dataset_without_ids_may_grow_while_its_earlier_epochs_are_stored(tmp_path):
    def start_growing_worker():
        return start_worker(tmp_path, epochs=4, load_dataset=lambda _: NumberedSamples(range(sample_count)))

    sample_count, worker = 20, start_growing_worker()
    first = later = upload_epoch(worker)[0]
    sample_count = 30
    for epoch in range(1, 4):
        later, _ = upload_epoch(worker, epoch, later)
    assert list_changed_ranges(worker, first) == []
    assert list_changed_ranges(start_growing_worker(), first) == []


@pytest.mark.parametrize("change", ["file", "image", "label", "row"])
def test_changed_image_is_found_without_decoding_the_others(tmp_path, decodings, change):  # noqa: F811
    def load_dataset(_):
        images = load_images(tmp_path, "labels.csv")
        return ConcatDataset([Subset(images, range(3)), Subset(images, range(3, len(images)))])

    rows = write_clinic(tmp_path, 12, 6, seed=0)
    allocation, indices = upload_epoch(start_worker(tmp_path, load_dataset=load_dataset))
    path = tmp_path / rows[7][0]
    if change == "file":
        path.unlink()
    elif change == "image":
        path.write_bytes((tmp_path / rows[0][0]).read_bytes() + bytes(999))
    else:
        corrected = [[rows[7][0], 1 - int(rows[7][1]), *rows[7][2:]]] * (change == "label")
        write_labels(tmp_path / "labels.csv", [*rows[:7], *corrected, *rows[8:]])
    worker, start = start_worker(tmp_path, load_dataset=load_dataset), indices.index(7) // 2 * 2
    worker.check_allocation(allocation)
    decodings.clear()
    assert list_changed_ranges(worker, allocation) == [(start, start + 2)]
    assert len(decodings) == 1  # It rules out an outage.


def test_validation_skips_the_copy_of_an_uploaded_image_only_after_its_step(tmp_path):
    rows = write_clinic(tmp_path, 12, 6, seed=0)
    worker = start_worker(tmp_path)
    allocation, indices = upload_epoch(worker)
    copy_path = tmp_path / load_images(tmp_path, "validation.csv").sample_ids[0]
    shutil.copy(tmp_path / rows[indices[6]][0], copy_path)

    def count_skipped_rows(epoch, position):
        positions = PositionRange(allocation, 0, position)
        context = replace(get_split_context(worker), epoch=epoch, passed_positions=positions)
        request = wire.ValidationRequest(1, 0, WEIGHTS, 0, 100, split_context=context)
        return finish_job(worker.run_validation(request)).skipped_count

    assert [count_skipped_rows(*state) for state in [(0, 6), (0, 7), (1, 0), (None, 0)]] == [0, 1, 1, 1]


def test_lookup_tells_an_uploaded_sample_from_a_trained_one(tmp_path):
    def look_up_rank(rank):
        return find_sample_uses(f"{indices[rank]:03}.png", tmp_path / "sample-lists", tmp_path / "records")

    def list_states(rank):
        return [(upload.state, upload.after_step, upload.by_step) for upload in look_up_rank(rank).uploads]

    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation, indices = upload_epoch(worker)
    assert list_states(30) == [("untrained", 0, None)]
    for step, position in [(5, 30), (9, 31)]:
        worker.record_progress(RowProgress(step, 0, PositionRange(allocation, 0, position), [], []))
    assert [*list_states(30), *list_states(31)] == [("trained", 5, 9), ("untrained", 9, None)]
    assert "epoch 0, and was used in one of steps 6 to 9\n" in format_lookup(look_up_rank(30))
    upload_epoch(worker, 1, allocation)
    dataset.errors[indices[40]] = FileNotFoundError()
    upload_ranks(worker, allocation, range(40, 41))
    dropped = [PositionRange(allocation, 50, 100), PositionRange(Allocation(1, 0, b""), 0, 0)]
    void = PositionSet(allocation, (40).to_bytes(4, "little"))
    worker.record_progress(RowProgress(20, 2, None, dropped, [], [], [void]))
    withdrawn = "withdrawn", 0, None
    assert list_states(49) == [("trained", 9, 20), withdrawn]
    assert list_states(40) == list_states(50) == [withdrawn, withdrawn]


@pytest.mark.parametrize("is_continued", [False, True])
def test_lookup_follows_an_epoch_that_has_another_sample_list_than_the_upload(tmp_path, is_continued):
    """The client uploads nothing of the other list. Before a continuation, a step has used one sample."""
    allocation, indices = upload_epoch(worker := start_uploader(tmp_path, ChangingSamples()))
    dropped = PositionRange(replace(allocation, digest=bytes(32)), 0, SAMPLE_COUNT)
    worker.record_progress(
        RowProgress(20, 1, None, [dropped], [], [PositionRange(allocation, 0, 1)] * is_continued)
    )
    lookups = (
        find_sample_uses(f"{index:03}.png", tmp_path / "sample-lists", tmp_path / "records")
        for index in indices[:2]
    )
    states = [upload.state for lookup in lookups for upload in lookup.uploads]
    assert states == ["trained" if is_continued else "withdrawn", "withdrawn"]
