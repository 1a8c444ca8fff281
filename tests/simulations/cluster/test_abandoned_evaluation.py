"""A trainer learns that an evaluation has ended, also if its replica has lost the leadership."""

from dataclasses import replace

import msgspec

from gpsl.replica.coordinator.core import Coordinator
from gpsl.replica.messages.trainer_messages import BeginEvaluation, EndEvaluation
from gpsl.settings import RunSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.replica import ReplicaApplication
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401


def test_trainer_holds_rows_only_during_an_evaluation(monkeypatch):
    holds_rows = {}
    send_to_trainer, process_changes = ReplicaApplication.send_to_trainer, Coordinator.process_changes

    def record_request(environment, request):
        if isinstance(request, BeginEvaluation | EndEvaluation):
            holds_rows[environment] = isinstance(request, BeginEvaluation)
        send_to_trainer(environment, request)

    def check_changes(coordinator):
        process_changes(coordinator)
        is_evaluating = bool(
            coordinator.leadership.run_leader and coordinator.leadership.run_leader.evaluation
        )
        assert holds_rows.get(coordinator._environment, False) == is_evaluating

    monkeypatch.setattr(ReplicaApplication, "send_to_trainer", record_request)
    monkeypatch.setattr(Coordinator, "process_changes", check_changes)
    scenario = draw_scenario(1)
    runs = [
        RunSettings(msgspec.structs.replace(run.training, checkpoint_interval_steps=3), run.cluster)
        for run in scenario.runs
    ]
    run_scenario(1, replace(scenario, runs=runs, has_validation=True), ClusterFaultInjector)
    assert holds_rows
