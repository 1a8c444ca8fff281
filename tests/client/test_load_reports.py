"""A client that is blocked by loading reports it without a session and without its event loop."""

import asyncio
import random
import time
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import msgspec
import pytest

from gpsl.client.connection import load_reporter, runner
from gpsl.client.connection.load_reporter import LoadReporter, LoadTimer
from gpsl.client.datasets import fingerprints, input_scale
from gpsl.protocol import client_messages as wire
from gpsl.protocol.validation_skips import describe_skips
from gpsl.replica.coordinator.membership.timeouts import MAX_LOAD_TIMEOUTS, MIN_LOAD_LIMIT_S, ClientTimers
from gpsl.settings import RunSettings
from tests.client.test_sample_identity import open_epoch, request_rows
from tests.client.test_slow_datasets import SlowSamples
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


def test_short_loads_are_reported_together_to_the_leader(monkeypatch):
    monkeypatch.setattr(load_reporter, "time", SimpleNamespace(monotonic=lambda: 0.0))
    reports = []
    reporter = build_reporter([SILENT, UNREACHABLE, FOLLOWER, LEADER], reports)
    started_at, timer = time.monotonic(), LoadTimer(loop := Mock())
    for _ in range(7):
        timer.add_load(reporter, 20, interval_s=60)
        loop.call_soon.call_args.args[0]()
    assert reports == [(LEADER, 60), (LEADER, 60)] and time.monotonic() - started_at < 60


def test_report_without_a_leader_uses_the_session_after_one_interval():
    reports = []
    build_reporter([SILENT, UNREACHABLE, FOLLOWER], reports).send_report(wire.DatasetLoaded(1), 0.01)
    assert reports == [(SESSION, 1)]


def test_runner_passes_its_workers_loads_to_the_reporter(monkeypatch):
    monkeypatch.setattr(runner, "ClientWorker", worker_class := Mock())
    client, announcement = MagicMock(), Mock(data_files=None)
    client._config.task_name = announcement.settings.training.task
    client._config.credentials.key_path.read_bytes.return_value = b"key"
    runner.ClientRunner.open_worker(client, announcement)
    worker_class.call_args.args[-2](40)
    client._resources.load_timer.add_load.assert_called_once_with(
        client._load_reporter, 40, client._timer.interval_s
    )


@pytest.mark.parametrize("is_continued", [False, True])
def test_pass_over_all_samples_is_reported_and_not_repeated(tmp_path, monkeypatch, is_continued):
    row_count = 2000

    def load_dataset(client):
        return SlowSamples(random.Random(len(allocations)).sample(range(row_count), row_count))

    for module in (fingerprints, input_scale):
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


class BlockedHost:
    """Two awaited clients on one blocked event loop, and their leader's timers, on `SlowSamples`' clock.

    Each report on connections of its own takes its whole timeout.
    """

    def __init__(self, monkeypatch, timeout_s):
        for module in (fingerprints, input_scale, load_reporter):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: SlowSamples.elapsed_s))
        self.timeout_s, self.timed_out_clients, self.report_count = timeout_s, set(), 0
        self._leader_time, self._timers = SlowSamples.elapsed_s, ClientTimers(SlowSamples.elapsed_s)
        self._load_timer, self._reporter = LoadTimer(Mock()), Mock(send_report=self._send_report)
        other = Mock(send_over_session=lambda report: self._receive_report(1, report))
        self._load_timer.reporters |= {self._reporter, other}

    def add_load(self, duration_s):
        self._load_timer.add_load(self._reporter, duration_s, wire.get_heartbeat_interval_s(self.timeout_s))

    def advance_leader(self):
        while self._leader_time < SlowSamples.elapsed_s:
            self._leader_time = min(self._leader_time + 0.2, SlowSamples.elapsed_s)
            self._timers.advance_time(self._leader_time, {0, 1}, self.timeout_s)
            self.timed_out_clients.update(self._timers.find_timeouts([0, 1], self.timeout_s))

    def _send_report(self, report, timeout_s):
        SlowSamples.elapsed_s += timeout_s
        self.report_count += 1
        self._receive_report(0, report)

    def _receive_report(self, client, report):
        self.advance_leader()
        self._timers.record_load(client, report.duration_s, self.timeout_s)


@pytest.mark.parametrize(("timeout_s", "row_count"), [(20, 192), (300, 512)])
def test_listing_of_inputs_times_out_no_client_of_the_process(tmp_path, monkeypatch, timeout_s, row_count):
    # The labels of `SlowSamples` are 0, and an unreported probe of 64 labels would take 12.8 s.
    monkeypatch.setattr(input_scale, "MIN_LABEL_PROBE_COUNT", 0)
    host = BlockedHost(monkeypatch, timeout_s)
    worker = start_worker(
        tmp_path,
        load_dataset=lambda _: SlowSamples(range(row_count)),
        load_validation_dataset=lambda _: SlowSamples(range(-row_count, 0)),
    )
    worker._source.on_load, worker._engine.departure_timeout_s = host.add_load, timeout_s
    inventory = worker.take_inventory(wire.InventoryRequest(1, 0, None, []))
    host.advance_leader()
    assert not describe_skips(inventory.split_summary, bytes(16))
    assert host.report_count > 12 and not host.timed_out_clients


def test_time_between_loads_is_reported_up_to_the_limit_and_reports_trigger_no_report(monkeypatch):
    host, started_at, load_count = BlockedHost(monkeypatch, 4), SlowSamples.elapsed_s, 0
    while not host.timed_out_clients and load_count < 10_000:
        SlowSamples.elapsed_s += 0.1
        host.add_load(0.01)
        load_count += 1
    assert SlowSamples.elapsed_s - started_at == pytest.approx(MIN_LOAD_LIMIT_S + host.timeout_s, abs=2)
    assert host.report_count <= load_count / 4
