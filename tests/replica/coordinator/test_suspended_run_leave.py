"""A leave and a return during an evaluation count for the continuation of the training run."""

from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.schedule.memory import TensorSizes
from gpsl.settings import RunSettings
from tests.replica.coordinator.test_operator_requests import Replica
from tests.simulations.cluster.model import FINGERPRINT


def test_leave_and_return_reach_the_suspended_run():
    replica = Replica()
    replica.start_run()
    replica.finish_run()
    settings = RunSettings(is_evaluation=True)
    replica.coordinator.leadership.end_run_leadership()
    replica.commit_commands(commands.StartRun(b"next", settings, bytes(32), None, suspends_training_run=True))
    replica.send_trainer_reply(trainer.Prepared(b"next", FINGERPRINT, TensorSizes(0, 4, 4, 8), True))
    membership = replica.coordinator.leadership.run_leader.membership
    membership.handle_leave(1, wire.Leave("announced"))
    replica.commit_proposals()
    assert replica.state.suspended_run.leaving_clients == {1}
    membership.presence.handle_session_opened(1)
    replica.commit_proposals()
    assert not replica.state.suspended_run.leaving_clients
