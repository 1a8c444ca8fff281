"""A worker's answers to row requests, without a cluster."""

import contextlib
import errno

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from gpsl.client.datasets.sample_loader import SampleModifiedError
from gpsl.client.prefetch import row_uploader
from gpsl.client.records import find_other_served_run
from gpsl.client.upload_records import read_upload_records
from gpsl.errors import DataError
from gpsl.protocol import client_messages as wire
from gpsl.sampling import build_sample_order
from tests.client.test_sample_identity import NumberedSamples, open_epoch, request_rows
from tests.client.test_worker import WEIGHTS, start_worker

SAMPLE_COUNT = 100
CHUNK_SIZE = 8


class ChangingSamples(NumberedSamples):
    """Randomly augmented samples, which can fail or be scaled."""

    stores_samples = False

    def __init__(self, has_ids=True):
        super().__init__(range(SAMPLE_COUNT))
        self.sample_ids = [f"{number:03}.png" for number in self.numbers] if has_ids else None
        self.errors, self.scales, self.load_count = {}, {}, 0

    def __getitem__(self, index):
        self.load_count += 1
        if index in self.errors:
            raise self.errors[index]
        inputs, label = super().__getitem__(index)
        return (inputs + 0.01 * torch.randn_like(inputs)) * self.scales.get(index, 1), label


def start_uploader(directory, dataset):
    worker = start_worker(directory, epochs=3, load_dataset=lambda _: dataset)
    worker._engine.training = replace(worker._engine.training, client_chunk_size=CHUNK_SIZE)
    return worker


def list_indices(worker, epoch=0):
    return build_sample_order(SAMPLE_COUNT, worker._engine.training.get_order_seed(), epoch, 0).tolist()


def upload_ranks(worker, allocation, ranks, part_rows=1000, **fields):
    """Return the messages that answer a request for the range `ranks`."""
    request = wire.RowRequest(1, 0, bytes(32), WEIGHTS, allocation, ranks.start, len(ranks), part_rows, 0)
    computation, parts = worker.upload_rows(replace(request, **fields), 1), []
    while True:
        try:
            parts += filter(None, [next(computation)])
        except StopIteration as result:
            return [*parts, result.value]


def join_field(parts, name):
    return b"".join(getattr(part, name) for part in parts)


def list_labels(parts):
    return np.frombuffer(join_field(parts, "labels"), np.int64).tolist()


def test_rows_do_not_depend_on_the_requests_or_on_a_restart(tmp_path):
    worker = start_uploader(tmp_path, ChangingSamples())
    allocation = open_epoch(worker, 0)
    (expected,) = upload_ranks(worker, allocation, range(SAMPLE_COUNT))
    assert list_labels([expected]) == list(expected.indices.cast("I")) == list_indices(worker)
    worker, allocation = start_uploader(tmp_path, ChangingSamples()), replace(allocation, head_count=3)
    last, first, second = (
        upload_ranks(worker, allocation, ranks, part_rows, window=part_rows)
        for ranks, part_rows in [(range(37, SAMPLE_COUNT), 19), (range(1), 5), (range(1, 37), 3)]
    )
    assert [part.first_rank for part in last] == [37, 56, 75, 94]
    assert join_field([*first, *second, *last], "activations") == expected.activations


def test_next_epoch_has_other_augmentations_and_changes_no_row_of_the_current_one(tmp_path):
    worker = start_uploader(tmp_path, ChangingSamples())
    current = open_epoch(worker, 0)
    (expected,) = upload_ranks(worker, current, range(SAMPLE_COUNT))
    (later,) = upload_ranks(worker, open_epoch(worker, 1, current), range(SAMPLE_COUNT))
    assert list_labels([later]) == list_indices(worker, 1)
    rows = np.frombuffer(join_field([expected, later], "activations"), np.uint8).reshape(2 * SAMPLE_COUNT, -1)
    assert len(np.unique(rows, axis=0)) == len(rows)
    assert upload_ranks(worker, current, range(SAMPLE_COUNT)) == [expected]


def test_consecutive_requests_load_each_sample_once(tmp_path, monkeypatch):
    monkeypatch.setattr(row_uploader, "MIN_RETENTION_S", 1e6)
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation = open_epoch(worker, 0)
    upload_ranks(worker, allocation, range(CHUNK_SIZE))
    dataset.load_count = 0
    for rank in range(CHUNK_SIZE, SAMPLE_COUNT):
        upload_ranks(worker, allocation, range(rank, rank + 1))
    assert dataset.load_count == SAMPLE_COUNT - CHUNK_SIZE


@pytest.mark.parametrize(("rank", "retention_s"), [(0, 1e6), (1, 0.0)])
def test_repeated_or_expired_row_is_loaded_again(tmp_path, monkeypatch, rank, retention_s):
    monkeypatch.setattr(row_uploader, "MIN_RETENTION_S", retention_s)
    monkeypatch.setattr(row_uploader, "RETENTION_FACTOR", 0)
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation = open_epoch(worker, 0)
    upload_ranks(worker, allocation, range(1))
    dataset.errors[list_indices(worker)[rank]] = FileNotFoundError()
    assert upload_ranks(worker, allocation, range(rank, rank + 1))[0].unreadable_rows == [0]


def test_unreadable_samples_are_omitted_and_recorded(tmp_path):
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation, indices = open_epoch(worker, 0), list_indices(worker)
    dataset.errors[indices[2]], dataset.scales[indices[11]] = ValueError("patient-17"), torch.nan
    parts = upload_ranks(worker, allocation, range(20), 10)
    assert [(p.unreadable_rows, p.detail) for p in parts] == [([2], "ValueError"), ([1], "NaN or infinity")]
    assert list_labels(parts) == [index for rank, index in enumerate(indices[:20]) if rank not in (2, 11)]
    ((_, records),) = read_upload_records(tmp_path / "records" / bytes(16).hex())
    assert [(r.first_rank, r.unreadable_rows) for r in records] == [(0, [2]), (8, []), (10, [1]), (16, [])]
    assert all(join_field(records, name) == join_field(parts, name) for name in ("indices", "labels"))
    assert find_other_served_run(tmp_path / "records", b"other") == bytes(16).hex()
    single_rows = [upload_ranks(worker, allocation, range(rank, rank + 1))[0] for rank in range(19, -1, -1)]
    assert join_field(single_rows[::-1], "activations") == join_field(parts, "activations")


def test_burst_ends_the_request_until_the_leader_accepts_it(tmp_path):
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation = open_epoch(worker, 0)
    dataset.errors = dict.fromkeys(range(40, 60), FileNotFoundError())
    *parts, failure = upload_ranks(worker, allocation, range(SAMPLE_COUNT), 1)
    assert failure.burst_size and failure.burst_ranges == [(40, 60)]
    assert not any(part.unreadable_rows for part in parts)
    parts = upload_ranks(worker, allocation, range(SAMPLE_COUNT), accepts_bursts=True)
    assert sorted(list_labels(parts)) == [*range(40), *range(60, SAMPLE_COUNT)]


def test_outage_that_ends_during_the_probes_is_not_underestimated(tmp_path):
    class ExpiringErrors(dict):
        def __contains__(self, index):
            return dataset.load_count < self.end_load_count and super().__contains__(index)

    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation = open_epoch(worker, 0)
    dataset.errors, dataset.load_count = dict.fromkeys(range(40, SAMPLE_COUNT), FileNotFoundError()), 0
    expected_size = upload_ranks(worker, allocation, range(SAMPLE_COUNT), 1)[-1].burst_size
    dataset.errors = ExpiringErrors(dataset.errors)
    for end_load_count in range(0, dataset.load_count, 4):
        dataset.load_count, dataset.errors.end_load_count = 0, end_load_count
        with contextlib.suppress(DataError, OSError):  # The client retries the request.
            reply = upload_ranks(worker, allocation, range(SAMPLE_COUNT), 1)[-1]
            assert getattr(reply, "burst_size", expected_size) == expected_size


@pytest.mark.parametrize(
    ("errors", "message"),
    [
        ({5: OSError(errno.EIO, "")}, "its host cannot load samples"),
        (dict.fromkeys(range(SAMPLE_COUNT), FileNotFoundError()), "no sample of its dataset is readable"),
    ],
)
def test_outage_marks_no_sample(tmp_path, errors, message):
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation = open_epoch(worker, 0)
    upload_ranks(worker, allocation, range(CHUNK_SIZE))
    dataset.errors = errors
    with pytest.raises(DataError, match=message):
        upload_ranks(worker, allocation, range(SAMPLE_COUNT), accepts_bursts=True)


def test_chunk_with_an_outlier_is_not_sent(tmp_path):
    worker = start_uploader(tmp_path, dataset := ChangingSamples())
    allocation = open_epoch(worker, 0)
    dataset.scales[list_indices(worker)[CHUNK_SIZE]] = 500
    part, failure = upload_ranks(worker, replace(allocation, max_input_magnitude=10), range(20), CHUNK_SIZE)
    assert part.first_rank == 0 and (failure.outlier.magnitude, failure.outlier.limit) == (1000, 10)
    assert len(list_labels(upload_ranks(worker, allocation, range(20)))) == 20


def test_in_place_augmentation_is_refused(tmp_path):
    class ErasedSamples(list):
        def __getitem__(self, index):
            inputs = super().__getitem__(index)
            return inputs.add_(1) if index == 50 else inputs, index

    worker = start_uploader(tmp_path, ErasedSamples(inputs for inputs, _ in NumberedSamples(range(100))))
    with pytest.raises(SampleModifiedError):
        upload_ranks(worker, open_epoch(worker, 0), range(100))


@pytest.mark.parametrize("has_backward_phase", [False, True])
def test_moved_sample_without_an_id_is_not_uploaded_again(tmp_path, has_backward_phase):
    """The first rows leave before the epoch's head is drawn, or before the client layers finish."""
    worker = start_uploader(tmp_path, dataset := ChangingSamples(has_ids=False))
    allocation, indices, numbers = open_epoch(worker, 0), list_indices(worker), dataset.numbers
    (request_rows if has_backward_phase else upload_ranks)(worker, allocation, range(CHUNK_SIZE))
    later = allocation
    for epoch in range(1, 5):
        upload_ranks(worker, later := open_epoch(worker, epoch, later), range(1))
    expected = upload_ranks(worker, allocation, range(50, 51))[0].labels
    numbers[indices[0]], numbers[indices[50]] = numbers[indices[50]], numbers[indices[0]]
    (part,) = upload_ranks(
        start_uploader(tmp_path, dataset), replace(allocation, excluded=(7,)), range(50, 51)
    )
    assert part.labels == expected


@pytest.mark.parametrize(("ranks", "part_rows"), [(range(99, 101), 1), (range(0), 1), (range(5), 0)])
def test_invalid_request_is_refused(tmp_path, ranks, part_rows):
    worker = start_uploader(tmp_path, ChangingSamples())
    with pytest.raises(DataError, match="the leader requests ranks"):
        upload_ranks(worker, open_epoch(worker, 0), ranks, part_rows)
