"""The hours of a client or of a run neither remove a client from an evaluation, nor hold a run for ever."""

import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator import evaluation
from gpsl.replica.coordinator.membership.client_hours import ClientHours
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster import queue_checker, run_checker
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.test_evaluation_runs import list_commands
from tests.simulations.cluster.test_frozen_runs import use_frozen_client_half  # noqa: F401
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker

TRAINING = TrainingSettings(batch_size=16, window_steps=1)


def run_with_events(runs, *events, **fields):
    """Each event is a time, and a function of the simulation."""

    class EventInjector(NoFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            for time, function in events:
                self._scheduler.schedule(time, function, simulation)

    fields = {"sample_counts": [40] * 4, "has_validation": True, "fault_duration": 60.0} | fields
    return run_scenario(1, dataclasses.replace(SCENARIO, runs=runs, **fields), EventInjector)


def delay_validation(monkeypatch, end_time):
    run_validation = HashWorker.run_validation

    def run_after_delay(worker, request):
        while worker._index == 3 and worker._client.simulation.cluster.scheduler.now < end_time:
            yield
        return (yield from run_validation(worker, request))

    monkeypatch.setattr(HashWorker, "run_validation", run_after_delay)


def test_final_evaluation_covers_a_client_whose_hours_end_before_its_reply(monkeypatch):
    monkeypatch.setattr(evaluation, "DISCONNECTED_TIMEOUT_S", 5.0)
    delay_validation(monkeypatch, 50.0)
    simulation = run_with_events(
        [RunSettings(TRAINING, ClusterSettings(departure_timeout_s=18.0))],
        client_hours=("", "", "", "00:00-00:00:15, 00:00:50-24:00"),
    )
    assert [r.missing_clients for r in list_commands(simulation, commands.RecordEvaluation)] == [[]]


def test_final_evaluation_times_out_a_client_whose_hours_lie_outside_those_of_the_run(monkeypatch):
    delay_validation(monkeypatch, 10**6)
    change = api.ChangeSettings({"training_hours": "00:00:20-24:00", "time_zone": "UTC"})
    monkeypatch.setattr(Simulation, "_is_result_delivered", lambda self: self.cluster.scheduler.now > 100)
    simulation = run_with_events(
        [RunSettings(TRAINING, ClusterSettings(departure_timeout_s=18.0))],
        (21.0, lambda simulation: simulation.operator.submit_request(change)),
        client_hours=("", "", "", "00:00-00:00:15"),
    )
    assert [r.missing_clients for r in list_commands(simulation, commands.RecordEvaluation)] == [[3]]


def test_stopped_run_releases_the_queue_outside_its_hours(monkeypatch):
    delay_validation(monkeypatch, 30.0)
    require = queue_checker.require  # A failed evaluation stores no samples.
    monkeypatch.setattr(
        queue_checker, "require", lambda value, text: require(value or "stopped," in text, text)
    )
    cluster = ClusterSettings(training_hours="00:00-00:00:20", time_zone="UTC")
    simulation = run_with_events(
        [RunSettings(TRAINING, cluster), RunSettings(replace(TRAINING, seed=1), ClusterSettings())],
        (25.0, lambda simulation: simulation.operator.submit_request(api.StopRun())),
        is_queued=True,
    )
    first, second = list_commands(simulation, commands.RecordEvaluation)
    assert "the run was stopped" in first.error and not (second.error or second.missing_clients)


@pytest.mark.parametrize("is_evaluation", [False, True])
def test_client_whose_hours_lie_outside_those_of_a_run_with_a_store_pauses_it(monkeypatch, is_evaluation):
    """This run starts before the leader knows the hours, and the next one is refused."""
    require, apply_hours, replies = run_checker.require, ClientHours.apply_hours, []
    monkeypatch.setattr(
        ClientHours, "apply_hours", lambda hours, leader, _: apply_hours(hours, leader, False)
    )
    monkeypatch.setattr(
        run_checker, "require", lambda value, text: require(value or "never overlap" in text, text)
    )
    cluster = ClusterSettings(departure_timeout_s=18.0, training_hours="00:00-06:00", time_zone="UTC")
    settings = RunSettings(replace(TRAINING, max_prefetch_bytes=2**22), cluster)
    settings = settings.disable_training() if is_evaluation else settings

    def drop_client(simulation):
        for request in (api.StartRun(b"next run", settings, is_queued=True), api.DropClients(["1"])):
            simulation.operator.submit_request(request, replies.append)

    with mock.patch.object(Simulation, "_is_result_delivered", return_value=True):
        simulation = run_with_events(
            [settings], (15.0, drop_client), client_hours=("00:00-01:00", "12:00-13:00")
        )
    message = "never overlap: '1' has 12:00-13:00 in UTC; the run has 00:00-06:00 in UTC"
    assert any(message in pause.error for pause in list_commands(simulation, commands.PauseRun))
    assert message in replies[0].detail and replies[1] == api.Done()
