"""A trainer that hangs in the final evaluation of a stopped run does not hold the queue."""

import pytest

from gpsl.consensus.interface import LeadershipConfirmed
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.health.processes import MIN_OPERATION_DEADLINE_S
from gpsl.replica.messages.trainer_messages import TrainerHeartbeat
from gpsl.settings import RunSettings, TrainingSettings
from tests.consensus.replica_sets import build_set
from tests.replica.coordinator.test_operator_requests import Replica


@pytest.mark.parametrize(
    ("operation", "is_stopped", "is_released"),
    [
        ("FinishEvaluation", True, True),
        ("Prepare", True, True),
        ("FinishEvaluation", False, False),
        ("ServerStep", True, False),
    ],
)
def test_second_missed_deadline_fails_the_evaluation_of_a_stopped_run(operation, is_stopped, is_released):
    replica = Replica(has_validation=True)
    coordinator = replica.coordinator
    coordinator.replicas, coordinator._reachability.voter_ids = build_set("a"), (0,)
    coordinator._environment.get_wall_time = lambda: replica.now
    coordinator._environment.read_cpu_time = lambda _: replica.now
    replica.start_run()
    replica.finish_run()
    replica.send_request(api.StartRun(b"second", RunSettings(TrainingSettings(8)), is_queued=True))
    if is_stopped:
        replica.send_request(api.StopRun())
    prepared = coordinator.task.prepared
    for deadline_s in (MIN_OPERATION_DEADLINE_S, 2 * MIN_OPERATION_DEADLINE_S):
        assert replica.state.run.run_id == b"first"
        coordinator.handle_worker_restart()
        replica.commit_proposals()
        if operation != "Prepare":
            replica.send_trainer_reply(prepared)
        for _ in range(int(deadline_s + 5) * 2):
            replica.now += 0.5
            coordinator.handle_consensus_output(LeadershipConfirmed(0))
            replica.send_trainer_reply(TrainerHeartbeat(operation, 1, 0.1))
            coordinator.handle_tick()
    assert (replica.state.run.run_id == b"second") is is_released


def test_stopped_run_keeps_a_slow_evaluation_while_no_run_is_queued():
    replica = Replica(has_validation=True)
    replica.start_run()
    replica.finish_run()
    replica.send_request(api.StopRun())
    replica.commit_proposals()
    replica.coordinator._run_queue.handle_tick("FinishEvaluation")
    replica.commit_proposals()
    assert replica.state.run.evaluation is None
