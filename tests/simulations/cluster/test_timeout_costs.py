"""How many departure timeouts a client that cannot serve costs."""

from dataclasses import replace

import pytest

from gpsl.errors import TaskError
from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster import simulation as simulation_module
from tests.simulations.cluster import worker
from tests.simulations.cluster.client import ClientProcess
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.consensus.checker import LivenessViolation


def list_departures(simulation):
    entries = simulation.cluster.checker.committed_entries
    records = [commands.decode_record(entry.payload) for entry in entries if entry.payload]
    return [departure for record in records for departure in getattr(record.command, "departures", ())]


def run_with_initial_fault(inject_fault, epochs=1):
    """Call `inject_fault` for client 0 before the run starts."""

    class InitialFaultInjector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active = False

        def clear_faults(self):
            inject_fault(self, self._simulation.clients[0])

    cluster = ClusterSettings(departure_timeout_s=3.0, max_drop_fraction=0.5)
    runs = [RunSettings(TrainingSettings(batch_size=4, epochs=epochs, automatic_schedule=True), cluster)]
    scenario = replace(
        SCENARIO, sample_counts=[12] * 4, runs=runs, max_return_fraction=100.0, fault_duration=0.0
    )
    return run_scenario(1, scenario, InitialFaultInjector)


@pytest.mark.parametrize(("defect", "detail"), [("NaN gradient", "NaN"), ("wrong shape", "wrong shape")])
def test_invalid_replies_cost_one_timeout_in_an_epoch(defect, detail):
    def add_defect(_, client):
        client.defect, client.disturbed_until = defect, float("inf")

    (departure,) = list_departures(run_with_initial_fault(add_defect))
    assert detail in departure.detail and not departure.may_return


def test_client_that_announces_its_departure_before_it_can_join_departs_after_joining():
    def announce_departure_with_full_disk(faults, client):
        client.is_disk_full = True
        faults._cluster.wait_until(lambda: client.process.protocol.leader is not None)
        faults._announce_departure(client, 2.0)
        faults._fill_client_disk(client, 0.5)

    simulation = run_with_initial_fault(announce_departure_with_full_disk)
    assert [departure.reason for departure in list_departures(simulation)] == ["announced"]


def test_liveness_deadline_excludes_a_raised_timeout_but_not_a_loop_of_departures(monkeypatch):
    def fail_and_raise_timeout(faults, client):
        client.defect, client.disturbed_until, client.has_failed_permanently = "exception", float("inf"), True
        faults._cluster.wait_until(lambda: client.simulation.history.run)
        client.simulation.operator.submit_request(api.ChangeSettings({"departure_timeout_s": 25.0}))

    monkeypatch.setattr(simulation_module, "LIVENESS_TIMEOUT", 40.0)
    simulation = run_with_initial_fault(fail_and_raise_timeout, epochs=2)
    assert len(list_departures(simulation)) == 2
    assert commands.decode_record(simulation.history.run.link_entries[-1].payload).time > 60.0
    monkeypatch.setattr(Membership, "_may_return", lambda *_: True)
    with pytest.raises(LivenessViolation):
        run_with_initial_fault(fail_and_raise_timeout, epochs=2)


def run_with_repeated_hangs(begins_hang, ends_hang, **training_fields):
    """Client 2 hangs from each command that matches `begins_hang`, until one that matches `ends_hang`."""

    class HangInjector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active = False

        def clear_faults(self):
            pass

        def handle_proposal(self, payload):
            command, client = commands.decode_record(payload).command, self._simulation.clients[2]
            if begins_hang(command):
                client.defect, client.disturbed_until = "hang", float("inf")
            elif ends_hang(command):
                client.defect = None

    cluster = ClusterSettings(departure_timeout_s=3.0, max_drop_fraction=0.5)
    runs = [RunSettings(TrainingSettings(batch_size=16, max_steps=140, **training_fields), cluster)]
    scenario = replace(
        SCENARIO, sample_counts=[800] * 4, runs=runs, has_validation=True, max_return_fraction=100.0
    )
    departures = list_departures(run_scenario(1, scenario, HangInjector))
    return [(departure.reason, departure.may_return) for departure in departures]


def test_client_returns_after_each_timeout_if_it_has_trained_in_between():
    departures = run_with_repeated_hangs(
        lambda command: isinstance(command, commands.CommitWindow) and command.window in (2, 15, 30),
        lambda command: isinstance(command, commands.DepartClients),
    )
    assert departures == [("no_progress", True)] * 3


def test_client_that_returns_without_training_costs_two_timeouts_in_an_epoch():
    departures = run_with_repeated_hangs(
        lambda command: isinstance(command, commands.CommitWindow) and command.window == 2, lambda _: False
    )
    assert departures == [("no_progress", True), ("no_progress", False)]


@pytest.mark.parametrize(
    ("error", "expected_returns"), [(FileNotFoundError(), [True, False]), (TaskError("defect"), [False])]
)
def test_client_that_never_validates_costs_at_most_two_timeouts_in_an_epoch(
    monkeypatch, error, expected_returns
):
    """The client trains between the evaluations, and may return once if its error is an outage."""
    run_validation = worker.HashWorker.run_validation

    def fail_validation(self, request):
        if self._index == 2:
            self._client.disturbed_until = float("inf")
            raise error
        return (yield from run_validation(self, request))

    monkeypatch.setattr(worker.HashWorker, "run_validation", fail_validation)
    departures = run_with_repeated_hangs(
        lambda _: False,
        lambda _: False,
        checkpoint_interval_steps=10,
        early_stopping_metric="hash:min",
        early_stopping_evaluations=100,
    )
    assert [may_return for _, may_return in departures] == expected_returns


@pytest.mark.parametrize(
    ("is_blocked_by_pass", "expected_returns"), [(True, [True, False]), (False, [True] * 4)]
)
def test_silent_client_stops_returning_only_if_its_own_pass_blocks_it(
    monkeypatch, is_blocked_by_pass, expected_returns
):
    """Client 2 is silent for 4.5 s from its first forward pass after each of 4 returns."""
    run_forward, pause_times = worker.HashWorker.run_forward, []

    def pause_in_forward(self, job):
        if self._index == 2 and len(pause_times) < 4:
            process = self._client.process
            pause_times.append(process.get_time())
            process.paused_until, self._client.disturbed_until = pause_times[-1] + 4.5, float("inf")
            while True:
                yield  # Its departure cancels the pass.
        return (yield from run_forward(self, job))

    monkeypatch.setattr(worker.HashWorker, "run_forward", pause_in_forward)
    if is_blocked_by_pass:
        monkeypatch.setattr(
            ClientProcess, "get_time", lambda self: max(self._scheduler.now, self.paused_until)
        )
    departures = run_with_repeated_hangs(lambda _: False, lambda _: False)
    assert departures == [("no_contact", may_return) for may_return in expected_returns]
