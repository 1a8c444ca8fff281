"""The runs of `gpsl evaluate`. The checkers compare each client's metric with that of the given weights."""

import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from gpsl.client.policy import ClientPolicy
from gpsl.errors import TaskError
from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_task_packages import SETTINGS, build_scenario
from tests.simulations.cluster.trainer import HashTrainer
from tests.simulations.cluster.worker import HashWorker

FIELDS = {"has_validation": True, "initial_state": (11, 12)}


class FaultlessInjector(ClusterFaultInjector):
    def __init__(self, simulation):
        super().__init__(simulation)
        self._is_active = False


def list_commands(simulation, command_type):
    entries = simulation.cluster.checker.committed_entries
    decoded = (commands.decode_record(entry.payload).command for entry in entries if entry.payload)
    return [command for command in decoded if isinstance(command, command_type)]


@pytest.mark.parametrize("seed", [0, 1, *(pytest.param(s, marks=pytest.mark.slow) for s in range(2, 12))])
def test_evaluations_commit_no_step_under_random_faults(seed):
    scenario = draw_scenario(seed)
    training = replace(scenario.runs[0], training=replace(scenario.runs[0].training, max_steps=4))
    runs = [training.disable_training(), training, training.disable_training()]
    scenario = dataclasses.replace(scenario, runs=runs, is_queued=True, fault_duration=25.0, **FIELDS)
    simulation = run_scenario(seed, scenario, ClusterFaultInjector)
    evaluations = [run for run in simulation.history.runs.values() if run.is_evaluation]
    assert [run.reference.step_count for run in evaluations] == [0, 0]
    assert sum(run.evaluated_step == 0 for run in evaluations) >= 2 - len(
        list_commands(simulation, commands.StopRun)
    )


def test_evaluation_covers_every_client_after_a_failover_and_an_outage(tmp_path, monkeypatch):
    run_validation, faults = HashWorker.run_validation, ["leader", "client"]

    def inject_fault(worker, request):
        if faults and worker._index == 3:
            simulation = worker._client.simulation
            if faults.pop() == "client":
                worker._client.mark_disturbed(2.0)
                worker._client.defect = "exception"
                simulation.cluster.scheduler.schedule(1.0, setattr, worker._client, "defect", None)
            else:
                simulation.cluster.scheduler.schedule(0.0, simulation.cluster.get_leader().crash_and_restart)
        return run_validation(worker, request)

    monkeypatch.setattr(HashWorker, "run_validation", inject_fault)
    scenario = dataclasses.replace(build_scenario(tmp_path, SETTINGS.disable_training()), **FIELDS)
    (result,) = list_commands(run_scenario(1, scenario, FaultlessInjector), commands.RecordEvaluation)
    assert not faults and [client.sample_count for client in result.clients] == [1, 2, 3]


def test_evaluation_covers_clients_whose_hours_never_overlap(tmp_path):
    hours = "00:00:10-00:00:15, 00:00:40-00:00:45", "00:00:20-00:00:25, 00:00:50-00:00:55"
    scenario = build_scenario(tmp_path, SETTINGS.disable_training())
    scenario = dataclasses.replace(scenario, client_hours=("", "", *hours), **FIELDS)
    with mock.patch.object(Simulation, "_is_result_delivered", return_value=True):  # Client 2 is off by then.
        (result,) = list_commands(run_scenario(1, scenario, FaultlessInjector), commands.RecordEvaluation)
    assert [client.sample_count for client in result.clients] == [1, 2, 3]


def test_evaluation_omits_a_refusing_client_only_on_the_operators_order(tmp_path):
    class AcceptingInjector(FaultlessInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._scheduler.schedule(15.0, self._accept_loss)

        def _accept_loss(self):
            simulation = self._simulation
            assert not list_commands(simulation, commands.RecordEvaluation)
            simulation.operator.submit_request(api.AcceptLoss(simulation._status.leader.guarded_loss))
            simulation.clients[3].has_failed_permanently = True  # It never receives the chain.

    scenario = build_scenario(tmp_path, SETTINGS.disable_training(), last_policy=ClientPolicy("signed", 1))
    simulation = run_scenario(1, dataclasses.replace(scenario, **FIELDS), AcceptingInjector)
    (result,) = list_commands(simulation, commands.RecordEvaluation)
    assert result.missing_clients == [3] and result.sample_count == 3


def test_results_omit_a_client_that_forbids_storage_and_a_stricter_policy_deletes_them(tmp_path):
    def set_policy(client, allows_row_storage):
        client.allows_row_storage = allows_row_storage
        client.kill(resets_connections=True)
        client.start()
        simulation.cluster.scheduler.run_for(5.0)
        simulation.history.check_new_entries()
        return [simulation.history.queue.reference_counts[result.samples_digest] for result in results]

    class PolicyInjector(FaultlessInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            simulation.clients[1].allows_row_storage = False

    scenario = build_scenario(tmp_path, replace(SETTINGS.disable_training(), is_evaluation=False))
    runs = [scenario.runs[0], scenario.runs[0].disable_training()]
    simulation = run_scenario(
        1, dataclasses.replace(scenario, runs=runs, is_queued=True, **FIELDS), PolicyInjector
    )
    results = list_commands(simulation, commands.RecordEvaluation)
    assert set_policy(simulation.clients[0], False) == [1, 1]  # It has no validation sample.
    assert set_policy(simulation.clients[3], False) == [0, 0]
    state = simulation.cluster.get_leader().process.application.coordinator.state
    for run in (*state.past_runs, state.run):
        assert "client '3' forbade row storage" in run.evaluation.samples_problem


def test_results_omit_a_client_that_forbids_storage_after_its_reply(tmp_path, monkeypatch):
    """Client 3 delays the result. The queue's checker compares the stored keys with the policies."""
    run_validation, handle_request, clients = HashWorker.run_validation, HashTrainer.handle_request, {}

    def delay_last_client(worker, request):
        clients[worker._index] = worker._client
        if worker._index == 3 and not worker._client.simulation.coverage["entries: RecordPolicy"]:
            raise TaskError("the validation pass is delayed")
        return (yield from run_validation(worker, request))

    def change_policy_after_reply(trainer, request):
        if getattr(request, "sample_keys", b"") and request.client == 1:
            clients[1].allows_row_storage = False
            clients[1].kill(resets_connections=True)
            clients[1].start()
        handle_request(trainer, request)

    monkeypatch.setattr(HashWorker, "run_validation", delay_last_client)
    monkeypatch.setattr(HashTrainer, "handle_request", change_policy_after_reply)
    settings = replace(SETTINGS, cluster=replace(SETTINGS.cluster, departure_timeout_s=20.0))
    scenario = dataclasses.replace(build_scenario(tmp_path, settings.disable_training()), **FIELDS)
    (result,) = list_commands(run_scenario(1, scenario, FaultlessInjector), commands.RecordEvaluation)
    assert result.samples_digest and not result.missing_clients


def test_evaluation_needs_no_training_sample(tmp_path):
    scenario = build_scenario(tmp_path, SETTINGS.disable_training())
    scenario = dataclasses.replace(scenario, sample_counts=[0] * 4, **FIELDS)
    (result,) = list_commands(run_scenario(1, scenario, FaultlessInjector), commands.RecordEvaluation)
    assert [client.sample_count for client in result.clients] == [1, 2, 3]
