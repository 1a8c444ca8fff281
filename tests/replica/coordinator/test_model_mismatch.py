"""A leader whose Task builds another client model than the run's neither trains nor evaluates it."""

from gpsl.protocol import operator_messages as api
from tests.replica.coordinator.test_operator_requests import Replica


def test_run_with_another_layer_order_is_neither_trained_nor_evaluated():
    replica = Replica(has_validation=True)
    replica.start_run()
    replica.send_request(api.PauseRun())
    replica.coordinator.task.prepared.fingerprint = b"another order"
    replica.send_request(api.ResumeRun())
    assert "different client model" in replica.state.run.error
    replica.finish_run()
    replica.commit_proposals()
    assert "different client model" in replica.state.run.evaluation.error
