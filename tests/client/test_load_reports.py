"""A client that is blocked by loading reports it without a session and without its event loop."""

import asyncio
import random
import time
from unittest.mock import MagicMock, Mock

import msgspec
import pytest

from gpsl.client import content_probes, runner, sample_keys, sample_search
from gpsl.client.load_reporter import LoadReporter
from gpsl.coordinator.timeouts import MAX_LOAD_TIMEOUTS
from gpsl.protocol import client_messages as wire
from gpsl.settings import RunSettings
from tests.client.test_order_probes import SlowSamples
from tests.client.test_sample_identity import open_epoch, request_rows
from tests.client.test_worker import start_worker

LEADER, FOLLOWER, UNREACHABLE, SILENT, SESSION = range(5)


def build_reporter(replicas, reports):
    async def connect(replica, address, on_event):
        def send(message):
            if isinstance(message, wire.DatasetLoaded):
                reports.append((replica, message.duration_s))
            elif replica == LEADER:
                on_event(wire.Announcement(1, bytes(16), RunSettings(), 0, 1))

        if replica == UNREACHABLE:
            raise ConnectionRefusedError
        if replica == SILENT:
            await asyncio.Event().wait()
        return Mock(send=send, close=lambda: on_event(None))

    return LoadReporter(
        connect,
        lambda: [(replica, ("host", 1)) for replica in replicas],
        lambda report: reports.append((SESSION, report.duration_s)),
    )


def test_short_loads_are_reported_together_to_the_leader():
    reports = []
    reporter = build_reporter([SILENT, UNREACHABLE, FOLLOWER, LEADER], reports)
    started_at = time.monotonic()
    for _ in range(7):
        reporter.add_load(20, interval_s=60)
    assert reports == [(LEADER, 60), (LEADER, 60)] and time.monotonic() - started_at < 60


def test_report_without_a_leader_uses_the_session_after_one_interval():
    reports = []
    build_reporter([SILENT, UNREACHABLE, FOLLOWER], reports).add_load(1, interval_s=0.01)
    assert reports == [(SESSION, 1)]


def test_runner_passes_its_workers_loads_to_the_reporter(monkeypatch):
    monkeypatch.setattr(runner, "ClientWorker", worker_class := Mock())
    client, announcement = MagicMock(), Mock()
    client._config.task_name = announcement.settings.training.task
    client._config.credentials.key_path.read_bytes.return_value = b"key"
    runner.ClientRunner.open_worker(client, announcement)
    worker_class.call_args.args[-1](40)
    client._load_reporter.add_load.assert_called_once_with(40, client._timer.interval_s)


@pytest.mark.parametrize(
    ("is_continued", "row_count"),
    [
        (False, 4000),
        (True, 4000),
        pytest.param(
            False,
            10_000,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="over 6 timeouts"),
        ),
    ],
)
def test_search_for_boundary_samples_is_reported_and_not_repeated(
    tmp_path, monkeypatch, is_continued, row_count
):
    def load_dataset(client):
        return SlowSamples(random.Random(len(allocations)).sample(range(row_count), row_count))

    for module in (content_probes, sample_keys, sample_search):
        monkeypatch.setattr(module, "time", Mock(monotonic=lambda: SlowSamples.elapsed_s))
    allocations, durations = [], []
    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    worker._source.on_load = durations.append
    worker._engine.training = msgspec.structs.replace(worker._engine.training, batch_size=row_count // 2)
    allocations.append(open_epoch(worker, 2 if is_continued else 1, head_count=100 * is_continued))
    if is_continued:
        request_rows(worker, allocations[0], range(100), is_head=True)
    timeout_s, inventories = worker._engine.departure_timeout_s, []
    for is_repeated in (False, True):
        started_at, durations[:] = SlowSamples.elapsed_s, []
        inventories.append(worker.take_inventory(wire.InventoryRequest(1, 2, allocations[0], [*range(100)])))
        elapsed_s = SlowSamples.elapsed_s - started_at
        assert (elapsed_s < timeout_s) == is_repeated
        assert elapsed_s - min(sum(durations), MAX_LOAD_TIMEOUTS * timeout_s) < timeout_s
    assert inventories[0] == inventories[1]
