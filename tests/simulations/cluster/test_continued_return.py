"""A departed client that reconnects to a finished run returns when the run continues."""

from dataclasses import replace

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings, TrainingSettings
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.unreadable_samples import NoFaultInjector


class ContinuationInjector(NoFaultInjector):
    def handle_proposal(self, payload):
        if getattr(commands.decode_record(payload).command, "window", None) == 0:
            self._scheduler.schedule(0.0, self._announce_departure, self._simulation.clients[0], 1000.0)

    def clear_faults(self):
        self._simulation.clients[0].start()
        self._scheduler.run_for(30.0)
        self._simulation.operator.submit_request(api.ContinueRun(request_id=b"0", learning_rate_factor=0.5))
        self._cluster.wait_until(lambda: self._simulation.history.run.continuation_count)


def test_connected_client_returns_after_a_continuation_at_another_rate():
    training = TrainingSettings(
        batch_size=4,
        checkpoint_interval_steps=4,
        early_stopping_metric="hash:min",
        early_stopping_evaluations=1,
    )
    scenario = replace(SCENARIO, runs=[RunSettings(training)], has_validation=True)
    assert run_scenario(1, scenario, ContinuationInjector).coverage["entries: ReadmitClient"] == 1
