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
