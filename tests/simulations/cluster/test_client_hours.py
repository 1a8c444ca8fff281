"""A client serves, and can time out, only within its own hours."""

import dataclasses

from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.simulations.cluster import run_checker
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_task_packages import (
    SETTINGS,
    build_scenario,
    get_first_commit_time,
    list_departures,
    run_without_faults,
)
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


def test_hours_that_never_overlap_pause_the_run(tmp_path, monkeypatch):
    require = run_checker.require
    monkeypatch.setattr(
        run_checker, "require", lambda value, text: require(value or "never overlap" in text, text)
    )

    def drop_client(simulation):
        simulation.operator.submit_request(api.DropClients(["1"]))
        simulation.clients[1].has_failed_permanently = True  # It never receives the chain.

    records = run_with_hours(tmp_path, ("00:00-06:00", "06:00-24:00"), (10.0, drop_client))
    errors = {record.command.error for record in records if isinstance(record.command, commands.PauseRun)}
    assert "never overlap: '0' has 00:00-06:00 in UTC; '1' has 06:00-24:00 in UTC" in max(errors)
