"""A client whose state directory is lost after a run's end, and whose data has grown, continues that run."""

from dataclasses import replace

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings, TrainingSettings
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.unreadable_samples import NoFaultInjector

SAMPLE_COUNTS = [6, 6, 6, 7]
"""The last step borrows from the next epoch, which the continuation opens again."""


class StateLossInjector(NoFaultInjector):
    def handle_proposal(self, payload):
        pass

    def clear_faults(self):
        simulation = self._simulation
        self._cluster.wait_until(lambda: simulation.history.run and simulation.history.run.is_finished)
        for client in simulation.clients:
            client.kill(True)
            client.chains.clear()
            client.disk_number += 1
            client.saved_sample_counts.clear()
            client.sample_count += 1
            client.start()
        simulation.operator.submit_request(api.ContinueRun(request_id=b"0", epochs=2))
        self._cluster.wait_until(lambda: simulation.history.run.continuation_count)


@pytest.mark.parametrize("seed", range(3))
def test_continuation_uses_the_appended_samples_of_clients_without_their_sample_lists(seed):
    scenario = replace(
        SCENARIO, sample_counts=SAMPLE_COUNTS, runs=[RunSettings(TrainingSettings(batch_size=4))]
    )
    entries = run_scenario(seed, scenario, StateLossInjector).cluster.checker.committed_entries
    ledger = [commands.decode_record(entry.payload).command for entry in entries if entry.payload]
    assert not any(isinstance(command, commands.DepartClients) for command in ledger)
    openings = [c for c in ledger if isinstance(c, commands.OpenEpoch | commands.ReopenEpoch)][1:3]
    assert isinstance(openings[1], commands.ReopenEpoch)
    assert [[allocation.sample_count for allocation in opening.allocations] for opening in openings] == [
        SAMPLE_COUNTS,
        [count + 1 for count in SAMPLE_COUNTS],
    ]
