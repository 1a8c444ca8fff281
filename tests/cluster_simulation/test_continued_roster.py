"""Roster changes between a run's end and its continuation apply to the added epoch."""

from dataclasses import replace

import pytest

from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings, TrainingSettings
from tests.cluster_simulation.simulation import run_scenario
from tests.cluster_simulation.test_liveness import SCENARIO, disable_logging  # noqa: F401


class RosterInjector:
    """Client 3 is revoked for the first epoch, and client 0 for the second."""

    def __init__(self, simulation):
        self._simulation = simulation
        simulation.operator.submit_request(api.RevokeClient("3"))

    def handle_proposal(self, payload):
        pass

    def heal(self):
        simulation = self._simulation
        assert simulation.history.run.is_finished
        simulation.register_client(simulation.clients[3])
        for request in (api.RevokeClient("0"), api.ContinueRun(b"0", epochs=2)):
            simulation.operator.submit_request(request)
        simulation.cluster.wait_until(lambda: simulation.history.run.continuation_count)


@pytest.mark.parametrize(
    ("batch_size", "expected_steps"), [(4, 18), (5, 14)], ids=["borrowed head", "no head"]
)
def test_added_epoch_has_the_current_roster(batch_size, expected_steps):
    settings = RunSettings(TrainingSettings(batch_size=batch_size, window_steps=2, pipeline_depth=2))
    scenario = replace(SCENARIO, sample_counts=[10, 10, 10, 20], runs=[settings])
    run = (
        run_scenario(1, scenario, RosterInjector)
        .cluster.get_leader()
        .process.application.coordinator.state.run
    )
    assert run.step_count == run.total_steps == expected_steps
    assert run.get_epoch_counts().used.tolist()[1:] == [10, 10, 20]
    assert [(d.client, d.reason) for d in run.departures.values()] == [(0, "revoked")]
