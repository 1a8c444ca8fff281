"""The depth changes while the commits of several windows are pending."""

from dataclasses import replace

from gpsl.ledger import commands
from gpsl.settings import RunSettings, TrainingSettings
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401


class CommitDelayInjector:
    def __init__(self, simulation):
        self._cluster = simulation.cluster

    def handle_proposal(self, payload):
        if isinstance(commands.decode_record(payload).command, commands.CommitWindow):
            outputs = self._cluster.get_leader().process.application.consensus_outputs
            outputs.hold_for(self._cluster.random.random())

    def clear_faults(self):
        pass


def test_delayed_commits_change_no_result():
    for seed in range(1, 12, 2):  # An odd seed has random schedules.
        training = TrainingSettings(batch_size=1, seed=seed, window_steps=1, pipeline_depth=4)
        run_scenario(seed, replace(SCENARIO, runs=[RunSettings(training)]), CommitDelayInjector)
