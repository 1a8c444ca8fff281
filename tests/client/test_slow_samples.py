"""A client keeps serving although its samples load slowly, and drops none because of an I/O error."""

import asyncio
import contextlib
import errno
import random
import time
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import torch

from gpsl.client.connection.runner import ComputeResources
from gpsl.client.datasets.interruption import HoursEndedError
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.validation.split_listing import list_split
from gpsl.data import labels_file
from gpsl.errors import DataError
from gpsl.protocol import client_messages as wire
from tests.client.test_load_reports import BlockedHost
from tests.client.test_sample_identity import NumberedSamples, open_epoch, request_rows
from tests.client.test_slow_datasets import SlowSamples
from tests.client.test_worker import start_worker


class RandomSlowSamples(SlowSamples):
    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        return inputs + random.random(), label


def connect_host(worker, host):
    async def create_resources():
        return ComputeResources(torch.device("cpu"))

    resources = asyncio.run(create_resources())
    resources.load_timer = host._load_timer
    resources.get_heartbeat_interval_s = lambda: wire.get_heartbeat_interval_s(host.timeout_s)
    host._load_timer.reporters = {host._reporter: None, **dict.fromkeys(host._load_timer.reporters)}.keys()
    worker._engine.on_progress, worker._engine.departure_timeout_s = (
        resources._report_progress,
        host.timeout_s,
    )
    worker._source.on_load = host.add_load


def test_checks_and_chunks_that_outlast_the_timeout_are_reported_and_change_no_bit(tmp_path, monkeypatch):
    def run_requests(directory, host=None):
        worker = start_worker(
            directory,
            load_dataset=lambda _: RandomSlowSamples(range(32)),
            load_validation_dataset=lambda _: None,
        )
        worker._engine.training = msgspec.structs.replace(worker._engine.training, client_chunk_size=32)
        if host:
            connect_host(worker, host)
        return request_rows(worker, open_epoch(worker, 0), range(32)).activations

    expected, host = run_requests(tmp_path / "first"), BlockedHost(monkeypatch, 6)
    host._reporter.send_report = lambda report, _: (random.random(), host._receive_report(0, report))
    assert run_requests(tmp_path / "second", host) == expected
    host.advance_leader()
    assert not host.timed_out_clients and host._reporter.send_over_session.called


class FailingSamples(NumberedSamples):
    failing_rows = ()

    def __getitem__(self, index):
        if index in self.failing_rows:
            raise OSError(errno.EIO, "Input/output error")
        return super().__getitem__(index)


@pytest.fixture
def clock(monkeypatch):
    """`time.monotonic` is ahead by `clock.now` seconds. The teardown restores a global deadline."""
    monkeypatch.setattr(labels_file, "_updates_allowed_at", labels_file._updates_allowed_at)
    clock, monotonic = SimpleNamespace(now=0.0), time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: monotonic() + clock.now)
    return clock


def retry_request(clock, request):
    """Return None if `request` fails for an hour."""
    while clock.now < 3600:
        with contextlib.suppress(DataError):
            return request()
        clock.now += 50
    return None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every I/O error counts as an outage")
@pytest.mark.parametrize("has_validation", [False, True])
def test_bad_sector_blocks_no_inventory(tmp_path, clock, has_validation):
    dataset, validation = FailingSamples(range(100)), NumberedSamples(range(100, 120))
    dataset.failing_rows = [41]
    worker = start_worker(
        tmp_path,
        load_dataset=lambda _: dataset,
        load_validation_dataset=lambda _: validation if has_validation else None,
    )
    assert retry_request(clock, lambda: open_epoch(worker, 0))


def test_io_error_omits_no_sample_from_the_listed_training_data(tmp_path, clock):
    dataset, source = FailingSamples(range(100)), start_worker(tmp_path)._source
    dataset.failing_rows = [41]
    assert (
        retry_request(clock, lambda: list_split(source, source.open_training_reader(dataset), None)) is None
    )
    dataset.failing_rows = ()
    assert len(list_split(source, source.open_training_reader(dataset), None).training.keys) == 100


@pytest.mark.parametrize("duration_s", [200, 1000])
def test_io_error_hides_no_copy_of_a_training_sample_from_validation(tmp_path, clock, duration_s):
    dataset, validation = FailingSamples(range(100)), NumberedSamples([41, *range(100, 120)])
    dataset.failing_rows = [41]
    worker = start_worker(
        tmp_path, load_dataset=lambda _: dataset, load_validation_dataset=lambda _: validation
    )
    readers = worker._source.open_training_reader(dataset), worker._source.open_validation_reader()
    while clock.now < duration_s:
        with pytest.raises(DataError):
            list_split(worker._source, *readers)
        clock.now += 50
    dataset.failing_rows = ()
    assert list_split(worker._source, *readers).is_overlapping.nonzero()[0].tolist() == [0]


@pytest.mark.parametrize(
    ("earlier_rows", "earlier_duration_s", "gap_s"),
    [(range(100), 1000, 0), (range(100), 1, 1000), ([41], 1, 1000)],
)
def test_earlier_io_error_does_not_count_for_a_later_one(
    tmp_path, clock, earlier_rows, earlier_duration_s, gap_s
):
    dataset = FailingSamples(range(100))
    reader, rows = RowReader(dataset, start_worker(tmp_path)._engine), np.array([41])
    dataset.failing_rows = earlier_rows
    while clock.now < earlier_duration_s:
        assert get_load_error_type(reader, rows) is OSError
        clock.now += 50
    clock.now += gap_s
    dataset.failing_rows, deadline = [41], clock.now + reader.engine.departure_timeout_s
    while clock.now < deadline - 50:
        assert get_load_error_type(reader, rows) is OSError
        clock.now += 50


def get_load_error_type(reader, rows):
    with pytest.raises(OSError) as caught:
        reader.load_rows(rows, "probe")
    return caught.type


def test_outage_of_all_samples_drops_none_however_long(tmp_path, clock):
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    dataset = FailingSamples(range(100))
    allocation = open_epoch(worker, 0)
    dataset.failing_rows = range(100)
    assert retry_request(clock, lambda: request_rows(worker, allocation, range(10))) is None
    dataset.failing_rows = ()
    assert isinstance(request_rows(worker, allocation, range(100)), wire.ForwardReply)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the Task's call cannot be interrupted")
def test_load_dataset_stops_with_the_hours(tmp_path):
    def load_dataset(_):
        read_times.extend(range(20))
        return NumberedSamples(range(20))

    worker, read_times = start_worker(tmp_path, load_dataset=load_dataset), []
    worker._source.interruptions._is_within_hours = lambda: len(read_times) < 10
    with pytest.raises(HoursEndedError):
        open_epoch(worker, 0)
    assert len(read_times) == 10
