"""With early stopping, only a departure removes a client from an evaluation. `RunChecker` checks each one."""

import math
from dataclasses import replace

import msgspec
import pytest

from gpsl.errors import DataError
from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.evaluation import Evaluation
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.worker import HashWorker
from tests.simulations.consensus.checker import SafetyViolation

EARLY_STOPPING = {"early_stopping_metric": "hash:min", "early_stopping_evaluations": 1000}
TIMEOUT_S = 60


def run_with_outage(clients, duration_s):
    """Kill `clients`, which no window needs. Return the commands, and the status after 50 s."""
    statuses = []

    class OutageInjector:
        def __init__(self, simulation):
            self._simulation = simulation

        def handle_proposal(self, payload):
            command, cluster = commands.decode_record(payload).command, self._simulation.cluster
            if isinstance(command, commands.CommitWindow) and command.window == 0:
                coordinator = cluster.get_leader().process.application.coordinator
                cluster.scheduler.schedule(50, lambda: statuses.append(coordinator.get_status().leader))
                for client in (self._simulation.clients[index] for index in clients):
                    client.mark_disturbed(duration_s)
                    cluster.scheduler.schedule(0.0, client.kill, True)
                    cluster.scheduler.schedule(duration_s, client.start)

        def clear_faults(self):
            pass

    training = TrainingSettings(batch_size=4, checkpoint_interval_steps=4, window_steps=1, **EARLY_STOPPING)
    settings = RunSettings(training, ClusterSettings(departure_timeout_s=TIMEOUT_S))
    scenario = replace(SCENARIO, sample_counts=[24, 24, 0, 0], runs=[settings], has_validation=True)
    entries = run_scenario(1, scenario, OutageInjector).cluster.checker.committed_entries
    return [commands.decode_record(entry.payload).command for entry in entries if entry.payload], statuses[0]


@pytest.mark.parametrize(
    ("clients", "duration_s", "expected_missing_clients"),
    [([3], 55, []), ([3], 75, [3]), ([2, 3], 75, [])],
    ids=["shorter than the timeout", "departure", "drop guard"],
)
def test_evaluation_waits_for_a_client_like_a_window(clients, duration_s, expected_missing_clients):
    ledger, status = run_with_outage(clients, duration_s)
    evaluation = next(command for command in ledger if isinstance(command, commands.RecordEvaluation))
    departures = [d for c in ledger if isinstance(c, commands.DepartClients) for d in c.departures]
    assert evaluation.missing_clients == [d.client for d in departures] == expected_missing_clients
    assert [int(awaited.client) for awaited in status.awaited] == clients and status.is_evaluating


@pytest.mark.parametrize("seed", range(1, 5))
def test_evaluations_omit_only_departed_clients_under_random_faults(seed):
    scenario = draw_scenario(seed)
    runs = [
        RunSettings(
            msgspec.structs.replace(run.training, checkpoint_interval_steps=3, **EARLY_STOPPING), run.cluster
        )
        for run in scenario.runs
    ]
    simulation = run_scenario(seed, replace(scenario, runs=runs, has_validation=True), ClusterFaultInjector)
    assert simulation.coverage["entries: RecordEvaluation"]


def run_without_validation_set(monkeypatch, seed):
    class InactiveInjector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active = False
            simulation.clients[1].mark_disturbed(math.inf)

    def check_dataset(worker):
        if worker._index == 1:
            raise DataError("no validation file")

    def run_checked_validation(worker, request):
        check_dataset(worker)
        return (yield from run_validation(worker, request))

    def accept_loss(simulation, status):
        if status.leader and status.leader.guarded_loss:
            simulation.operator.submit_request(api.AcceptLoss(status.leader.guarded_loss))

    run_validation = HashWorker.run_validation
    monkeypatch.setattr(HashWorker, "check_validation_dataset", check_dataset)
    monkeypatch.setattr(HashWorker, "run_validation", run_checked_validation)
    monkeypatch.setattr(Simulation, "_handle_status", accept_loss)
    training = TrainingSettings(4, epochs=3, checkpoint_interval_steps=4, window_steps=1, **EARLY_STOPPING)
    settings = RunSettings(training, ClusterSettings(departure_timeout_s=3.0))
    scenario = replace(SCENARIO, sample_counts=[24, 24, 0, 0], runs=[settings], has_validation=True)
    return run_scenario(seed, scenario, InactiveInjector).coverage


@pytest.mark.parametrize("seed", range(1, 4))
def test_missing_validation_set_needs_one_acceptance(monkeypatch, seed):
    coverage = run_without_validation_set(monkeypatch, seed)
    assert coverage["departures: accepted"] == 1 and coverage["returns at an epoch"]


def test_checker_detects_an_accepted_client_that_is_omitted_without_a_failure(monkeypatch):
    def omit_accepted_clients(evaluation, *arguments):
        initialize(evaluation, *arguments)
        for client in evaluation._run.accepted_validation_failures & evaluation._next_rows.keys():
            evaluation._emptied_clients.add(client)
            del evaluation._next_rows[client]

    initialize = Evaluation.__init__
    monkeypatch.setattr(Evaluation, "__init__", omit_accepted_clients)
    with pytest.raises(SafetyViolation, match="P6"):
        run_without_validation_set(monkeypatch, 1)
