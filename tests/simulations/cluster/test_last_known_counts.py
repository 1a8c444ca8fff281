"""A client that departs before its first epoch of a run counts with the size that it last reported."""

from dataclasses import replace

import pytest

from gpsl.ledger import commands
from gpsl.settings import RunSettings, TrainingSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401


@pytest.mark.parametrize(
    ("run_count", "has_answered"), [(2, False), (1, True)], ids=["earlier run", "discarded round"]
)
@pytest.mark.parametrize("return_epoch", [0, 1])
def test_status_counts_a_client_that_departs_before_the_first_epoch(run_count, has_answered, return_epoch):
    """It returns with fewer samples, which is a loss only if it has reported more in this run."""

    class DepartureInjector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active = False

        def handle_proposal(self, payload):
            command, clients = commands.decode_record(payload).command, self._simulation.clients
            if isinstance(command, commands.StartRun) and command.run_id == b"run %d" % (run_count - 1):
                self._pause_client(clients[0], 25.0)
                self._scheduler.schedule(20.0 * has_answered, self._announce_departure, clients[2], 1000.0)
            elif (
                isinstance(command, commands.OpenEpoch)
                and command.epoch == return_epoch
                and not clients[2].process
            ):
                clients[2].sample_count = 8
                self._scheduler.schedule(0.0, clients[2].start)
                self._pause_client(clients[0], 25.0)

    settings = RunSettings(TrainingSettings(batch_size=4, epochs=2, automatic_schedule=True))
    runs = [RunSettings(TrainingSettings(batch_size=4, max_steps=1, automatic_schedule=True)), settings][
        -run_count:
    ]
    simulation = run_scenario(
        1, replace(SCENARIO, sample_counts=[120, 120, 20], runs=runs), DepartureInjector
    )
    status = simulation.cluster.get_leader().process.application.coordinator.get_status().run
    assert [(loss.dropped_samples, loss.unknown_client_count) for loss in status.epoch_losses] == [
        (20 if return_epoch else 12 * has_answered, 0),
        (12 * has_answered, 0),
    ]
    assert not simulation.coverage["entries: AcceptLoss"]
