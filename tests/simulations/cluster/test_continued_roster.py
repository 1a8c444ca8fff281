"""Roster changes between a run's end and its continuation apply to the added epoch."""

from dataclasses import replace
from unittest import mock

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings, TrainingSettings
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401


class RosterInjector:
    """Client 3 is revoked for the first epoch, and client 0 for the second."""

    def __init__(self, simulation):
        self._simulation = simulation
        simulation.operator.submit_request(api.RevokeClient("3"))

    def handle_proposal(self, payload):
        pass

    def clear_faults(self):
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


class DepartureInjector(RosterInjector):
    """Client 3 is revoked only after the first epoch has opened, so it departs."""

    def __init__(self, simulation):
        self._simulation = simulation

    def handle_proposal(self, payload):
        if (
            isinstance(command := commands.decode_record(payload).command, commands.OpenEpoch)
            and not command.epoch
        ):
            self._simulation.operator.submit_request(api.RevokeClient("3"))


def test_event_log_has_the_return_and_the_loss_of_the_added_epoch():
    scenario = replace(SCENARIO, sample_counts=[30, 60, 60, 20], runs=[RunSettings(TrainingSettings(4))])
    with mock.patch("gpsl.replica.coordinator.core.event_logger") as event_logger:
        simulation = run_scenario(1, scenario, DepartureInjector)
    loss = simulation.cluster.get_leader().process.application.coordinator.state.run.get_epoch_losses()[1]
    events = {call.args[1] for call in event_logger.warning.call_args_list}
    assert [event for event in events if "opens without" in event] == [
        f"epoch 1 opens without {loss.dropped_samples} samples that clients had reported"
    ]
    assert sum(event.startswith("client '3' returned") for event in events) == 1
