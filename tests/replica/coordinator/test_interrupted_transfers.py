"""A transfer may take any time, but one that every session begins again times out."""

from unittest.mock import MagicMock

import pytest

from gpsl.replica.coordinator.evaluation import Evaluation
from gpsl.replica.coordinator.membership.timeouts import ClientTimers
from gpsl.replica.coordinator.session_events import handle_session_event
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.transport.key_agreement import MaskingKey
from tests.replica.coordinator.test_evaluation import finish_evaluation, send_reply
from tests.replica.coordinator.test_pipeline import Leader

CLIENT, TIMEOUT_S, SESSION_S = 1, 300, 200


@pytest.mark.parametrize(("session_count", "has_timed_out"), [(1, False), (3, False), (4, True)])
def test_upload_counts_as_progress_in_three_sessions(session_count, has_timed_out):
    environment, timers = Leader(depth=1), ClientTimers(0.0)
    run = environment.run
    evaluation = Evaluation(7, run, run.latest_checkpoint, environment, environment.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(environment.weights)))
    send_reply(evaluation, 0)
    leader = MagicMock(evaluation=evaluation, pipeline=None)
    leader.membership.timers, leader.membership.problems = timers, {}
    leader.proposer.committed.final_progress = {}
    for second in range(10 * TIMEOUT_S):
        environment.now = float(second)
        if second % SESSION_S == 0 and second < session_count * SESSION_S:
            handle_session_event(leader, 0, local.SessionOpened(CLIENT, MaskingKey(bytes(32), b"")))
        timers.advance_time(environment.now, [CLIENT], TIMEOUT_S)
        handle_session_event(leader, 0, local.Contact([CLIENT], [CLIENT], 1.0))
    assert bool(timers.find_timeouts([CLIENT], TIMEOUT_S)) is has_timed_out
    assert (finish_evaluation(environment, evaluation) is not None) is has_timed_out
