"""A run continues after an evaluation, with the batches and weights of an uninterrupted run."""

import dataclasses
import hashlib

import pytest
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.deployment.packages import sign_settings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.run_checker import digest_values
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.test_evaluation_runs import FIELDS, list_commands
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_run_queue import delete_all_runs
from tests.simulations.cluster.test_task_packages import ARCHIVE, add_package

FIRST_ID = b"run 0"


class InjectorWithoutStops(ClusterFaultInjector):
    def _stop_run(self, *_):
        """A stopped run cannot continue."""


@pytest.mark.parametrize(
    "seed", [1, 2, 7026, 7066, *(pytest.param(s, marks=pytest.mark.slow) for s in range(3, 13))]
)
def test_run_continues_after_an_evaluation_under_random_faults(tmp_path, monkeypatch, seed):
    scenario = draw_scenario(seed)
    first = replace(scenario.runs[0], training=replace(scenario.runs[0].training, max_steps=6, epochs=4))
    fields = {"is_queued": True, "fault_duration": 40.0, "continuation_count": 1, **FIELDS}
    scenario = dataclasses.replace(scenario, runs=[first, first.disable_training()], **fields)
    scenario = add_package(scenario, tmp_path)
    row = scenario.runs[0].package.row
    scenario.runs[1] = sign_settings(tmp_path, scenario.runs[1], ARCHIVE, row, signed_at_ms=2)
    package = sign_settings(tmp_path, first, ARCHIVE, row, signed_at_ms=3).package
    handle_status, are_runs_finished = Simulation._handle_status, Simulation._are_runs_finished

    def is_reopened(simulation):
        return simulation.coverage["entries: ReopenRun"]

    def continue_first_run(simulation, status):
        if is_reopened(simulation) or not ((run := simulation.history.run) and run.is_finished):
            handle_status(simulation, status)
        elif run.run_id != FIRST_ID:
            request = api.ContinueRun(b"2:0", 5, 11, package=package, run_id=FIRST_ID.hex())
            simulation.operator.submit_request(request)

    monkeypatch.setattr(Simulation, "_handle_status", continue_first_run)
    monkeypatch.setattr(Simulation, "_are_runs_finished", lambda s: is_reopened(s) and are_runs_finished(s))
    simulation = run_scenario(seed, scenario, InjectorWithoutStops)
    history, all_commands = simulation.history, list_commands(simulation, commands.Command)
    (reopening,) = list_commands(simulation, commands.ReopenRun)
    assert any(isinstance(c, commands.CommitWindow) for c in all_commands[all_commands.index(reopening) :])
    assert list(history.runs) == [b"run 1", FIRST_ID]
    delete_all_runs(simulation)
    last_run_blobs = {digest_values(weight) for weight, _ in history.run.reference.states}
    assert (+history.queue.reference_counts).keys() <= {*last_run_blobs, hashlib.sha256(ARCHIVE).digest()}
