"""A client serves, and can time out, only within its own hours."""

import dataclasses
from collections import Counter

import pytest
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.prefetch.horizons import divide_capacity
from tests.simulations.cluster import run_checker
from tests.simulations.cluster.row_store import BLOCK_ROWS, build_store_scenario, use_small_frozen_store
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_task_packages import (
    SETTINGS,
    build_scenario,
    get_first_commit_time,
    list_departures,
    run_without_faults,
)
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker


def run_with_hours(directory, client_hours, *events):
    settings = replace(SETTINGS, training=replace(SETTINGS.training, epochs=4, max_steps=50))
    scenario = dataclasses.replace(
        build_scenario(directory, settings), client_hours=client_hours, max_client_delay=0.2
    )
    return run_without_faults(scenario, *events)


def test_client_is_outside_its_hours_for_many_timeouts_through_a_failover_without_a_departure(
    tmp_path, monkeypatch
):
    run_forward, pass_times = HashWorker.run_forward, []

    def record_pass(worker, job):
        if worker._index == 0:
            pass_times.append(worker._client.simulation.cluster.scheduler.now)
        return run_forward(worker, job)

    monkeypatch.setattr(HashWorker, "run_forward", record_pass)
    failover = 25.0, lambda simulation: simulation.cluster.get_leader().crash_and_restart()
    records = run_with_hours(tmp_path, ("00:00:10-00:00:14, 00:00:40-24:00",), failover)
    assert not list_departures(records)
    assert 10 < min(pass_times) < 14 and max(pass_times) > 40
    assert not [time for time in pass_times if 14.5 < time < 40]


def test_timeout_accumulates_over_periods_that_are_shorter_than_it(tmp_path):
    def expect_timeouts(names):
        def check_status(simulation):
            assert simulation._status.leader.timed_out_clients == names

        return check_status

    hours = "00:00:10-00:00:12, 00:00:20-00:00:22, 00:00:40-24:00"
    records = run_with_hours(
        tmp_path,
        (hours,),
        (8.0, lambda simulation: simulation.clients[0].kill(resets_connections=True)),
        (18.0, expect_timeouts([])),
        (28.0, expect_timeouts(["0"])),
        (30.0, lambda simulation: simulation.clients[0].start()),
    )
    assert get_first_commit_time(records) > 40


def test_hours_count_after_all_replicas_restart_while_the_host_is_off(tmp_path):
    def restart_replicas(simulation):
        simulation.clients[0].kill(resets_connections=True)
        for node in simulation.cluster.nodes:
            node.crash_and_restart()

    def expect_no_timeout(simulation):
        assert simulation._status.leader.timed_out_clients == []
        assert "outside its policy's training_hours" in simulation._status.leader.client_problems["0"]
        simulation.clients[0].start()

    records = run_with_hours(
        tmp_path, ("00:00:40-24:00",), (6.0, restart_replicas), (35.0, expect_no_timeout)
    )
    assert get_first_commit_time(records) > 40 and not list_departures(records)


def test_hours_that_never_overlap_pause_the_run_and_are_then_refused(tmp_path, monkeypatch):
    """This run starts before the leader knows the hours."""
    require, replies = run_checker.require, []
    monkeypatch.setattr(
        run_checker, "require", lambda value, text: require(value or "never overlap" in text, text)
    )

    def drop_client(simulation):
        other_hours = {"training_hours": "12:00-13:00", "time_zone": "UTC"}
        for request in (
            api.StartRun(b"next run", SETTINGS, is_queued=True),
            api.ResumeRun(),
            api.PauseRun(5),
            api.DropClients(["1"]),
            api.ResumeRun(),
            api.ChangeSettings(other_hours),
        ):
            simulation.operator.submit_request(request, replies.append)
        simulation.clients[1].has_failed_permanently = True  # It never receives the chain.

    records = run_with_hours(tmp_path, ("00:00-06:00", "06:00-24:00"), (10.0, drop_client))
    message = "never overlap: '0' has 00:00-06:00 in UTC; '1' has 06:00-24:00 in UTC"
    (error,) = (
        r.command.error for r in records if isinstance(r.command, commands.PauseRun) and r.command.error
    )
    assert message in error and all(message in reply.detail for reply in replies[:3])
    assert replies[3:5] == [api.Done()] * 2
    assert "'0' has 00:00-06:00 in UTC; the run has 12:00-13:00 in UTC" in replies[5].detail


def test_client_with_hours_gets_more_of_a_small_store():
    """Client 0 stops uploading, so the others fill the store."""
    row_counts = Counter()

    class StallingInjector(NoFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            simulation.clients[0].defect = "hang"
            self._scheduler.schedule(20.0, self._count_stored_rows)

        def _count_stored_rows(self):
            store = self._cluster.get_leader().process.application.coordinator.store
            for key, stream in store.streams.items():
                intervals = stream.stored.list_intervals(0, stream.block_count)
                row_counts[key.client] += sum(stop - start for start, stop in intervals) * BLOCK_ROWS
            assert store.count_free_bytes() >= 0
            client = self._simulation.clients[0]
            client.kill(resets_connections=True)
            client.defect = None
            client.start()

    scenario = dataclasses.replace(
        build_store_scenario(0, max_prefetch_bytes=6000, departure_timeout_s=60.0),
        sample_counts=[200] * 5,
        client_hours=("", "00:00-23:00"),
        has_validation=False,
        fault_duration=30.0,
    )
    with use_small_frozen_store(memory_bytes=0):
        run_scenario(0, scenario, StallingInjector)
    assert row_counts[1] > 3 * max(row_counts[client] for client in (2, 3, 4)) > 0


@pytest.mark.parametrize(
    ("hours_share", "remaining_rows", "expected"),
    [
        (0.2, 10**6, (500, 3000)),
        (0.25, 1600, (800, 1600)),
        (0.2, 900, (1000, 1000)),
        (1, 10**6, (1000, 1000)),
    ],
)
def test_horizons_fill_the_store_and_end_with_the_run(hours_share, remaining_rows, expected):
    assert divide_capacity(1000, hours_share, remaining_rows) == pytest.approx(expected, abs=1)
