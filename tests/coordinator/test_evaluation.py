"""How long an evaluation waits for a client."""

import pytest

from gpsl.coordinator.evaluation import DISCONNECTED_TIMEOUT_S, Evaluation
from gpsl.protocol import trainer_messages as trainer
from tests.coordinator.test_pipeline import CLIENTS, Leader


@pytest.mark.parametrize("is_connected", [False, True])
def test_connected_client_gets_the_departure_timeout_for_its_reply(is_connected):
    leader = Leader(depth=1)
    leader.send_to_gateway = lambda gateway, command: None
    sessions = leader.sessions
    if is_connected:
        sessions.open_session(CLIENTS[1], 0)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    timeout_s = leader.run.settings.cluster.departure_timeout_s if is_connected else DISCONNECTED_TIMEOUT_S
    for leader.now, is_finished in ((timeout_s - 1, False), (timeout_s + 1, True)):
        evaluation.check_completion()
        assert (trainer.FinishEvaluation(7, 0, list(CLIENTS)) in leader.trainer_requests) is is_finished
