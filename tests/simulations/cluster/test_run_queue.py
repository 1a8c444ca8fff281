"""Queued and deleted runs under random faults. `QueueChecker` has the invariants."""

import dataclasses
import hashlib

import pytest
from msgspec.structs import replace

from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.task_preparation import TaskPreparation
from tests.simulations.cluster import model
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.run_checker import digest_values
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_task_packages import ARCHIVE, add_package
from tests.simulations.consensus.checker import SafetyViolation


class DeletingInjector(ClusterFaultInjector):
    """Queues and deletes another run, repeats both requests, and deletes the first run after its end."""

    def __init__(self, simulation):
        super().__init__(simulation)
        self._scheduler.schedule(0.1, self._cancel_run)
        self._scheduler.schedule(1.0, self._delete_first_run)

    def _cancel_run(self):
        scenario, weights = self._scenario, model.encode_values(1, 2)
        start = api.StartRun(b"cancelled", scenario.runs[0], weights, None, False, scenario.archive, True)
        for request in [start, start, api.DeleteRun(start.run_id, True)] * 2:
            self._simulation.operator.submit_request(request)

    def _delete_first_run(self):
        run = self._simulation.history.runs.get(b"run 0")
        if run and (run.is_finished or run is not self._simulation.history.run):
            self._simulation.operator.submit_request(api.DeleteRun(run.run_id))
        self._scheduler.schedule(self._random.uniform(0.1, 6.0), self._delete_first_run)


def draw_queue_scenario(seed, directory):
    scenario = draw_scenario(seed)
    first = scenario.runs[0]
    runs = [
        replace(first, training=replace(first.training, seed=seed + 7 * n, max_steps=6)) for n in range(3)
    ]
    fields = {"has_validation": seed % 3 > 0, "has_trials": seed % 4 == 3, "fault_duration": 25.0}
    scenario = dataclasses.replace(scenario, runs=runs, is_queued=True, **fields)
    return add_package(scenario, directory) if seed % 2 else scenario


def delete_all_runs(simulation):
    for run_id in reversed(simulation.history.runs):
        simulation.operator.submit_request(api.DeleteRun(run_id))
    simulation.cluster.scheduler.run_until(lambda: simulation.operator.is_idle, 60.0, interval=0.25)


@pytest.mark.parametrize("seed", [1, 2, *(pytest.param(s, marks=pytest.mark.slow) for s in range(3, 12))])
def test_queued_runs_start_in_order_and_a_deletion_releases_exactly_their_blobs(tmp_path, seed):
    simulation = run_scenario(seed, draw_queue_scenario(seed, tmp_path), DeletingInjector)
    history = simulation.history
    assert [run_id for run_id in history.runs if run_id.startswith(b"run")] == [b"run 0", b"run 1", b"run 2"]
    assert simulation.coverage["entries: QueueRun"] == 3 and b"cancelled" in history.queue.deleted_ids
    delete_all_runs(simulation)
    last_run_blobs = {digest_values(weight) for weight, _ in history.run.reference.states}
    last_run_blobs.add(hashlib.sha256(ARCHIVE).digest())
    assert (+history.queue.reference_counts).keys() <= last_run_blobs
    assert history.queue.reference_counts[hashlib.sha256(ARCHIVE).digest()] == seed % 2


def test_checker_notices_a_start_before_the_final_evaluation(tmp_path, monkeypatch):
    monkeypatch.setattr(TaskPreparation, "may_owe_evaluation", lambda *_: False)
    monkeypatch.setattr("gpsl.replica.coordinator.run_queue.START_DELAY_S", 0.0)
    with pytest.raises(SafetyViolation, match="cancels the final evaluation"):
        run_scenario(2, draw_queue_scenario(2, tmp_path), ClusterFaultInjector)
