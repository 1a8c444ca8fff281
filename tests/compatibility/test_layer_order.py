"""Release 0.2.0 registered a layer first if `forward` read its dtype before the other layers ran."""

from gpsl.protocol import operator_messages as api
from tests.replica.coordinator.test_operator_requests import Replica


def test_run_with_another_layer_order_is_neither_trained_nor_evaluated():
    replica = Replica(has_validation=True)
    replica.start_run()
    replica.send_request(api.PauseRun())
    replica.coordinator.task.prepared.fingerprint = b"another order"
    replica.send_request(api.ResumeRun())
    assert "gpsl 0.2.0" in replica.state.run.error and "--initial-weights" in replica.state.run.error
    replica.finish_run()
    replica.commit_proposals()
    assert "different client model" in replica.state.run.evaluation.error
