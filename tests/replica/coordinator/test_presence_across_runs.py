"""What a leader knows about absent clients outlasts a failed trial, and the end of the hours."""

from datetime import UTC, datetime
from unittest.mock import Mock

from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.replica.coordinator.membership.drop_guard import GuardedLoss
from tests.replica.coordinator.test_operator_requests import Replica


def test_successor_of_a_failed_trial_does_not_await_a_client_that_has_left():
    replica = Replica()
    replica.start_run()
    coordinator, prepared = replica.coordinator, replica.coordinator.task.prepared
    coordinator.leadership.run_leader.membership.handle_leave(1, wire.Leave("announced"))
    replica.commit_proposals()
    coordinator.leadership.call_run_leader(
        lambda leader: leader.proposer.propose(plan_successor(leader.run, ""))
    )
    replica.commit_proposals()
    prepared.run_id = replica.state.run.run_id
    replica.send_trainer_reply(prepared)
    assert coordinator.leadership.run_leader.membership.presence.offline_clients == {1}


def test_hold_lasts_through_the_off_hours_until_its_client_is_back():
    replica = Replica()
    replica.start_run()
    leader = replica.coordinator.leadership.run_leader
    for now in range(0, 400, 2):
        leader.membership.timers.record_progress(1)
        leader.membership.check_timeouts(now, {0})
    leader.membership.suspend_timeouts(400)
    assert leader.membership.guarded_loss and leader.membership.guarded_clients == [0]
    leader.sessions.open_session(0, 0)
    leader.membership.suspend_timeouts(401)
    assert leader.membership.guarded_loss is None


def test_hold_of_an_opening_is_shown_outside_the_hours():
    replica = Replica()
    replica.start_run()
    leader = replica.coordinator.leadership.run_leader
    leader.opener.guarded_loss = GuardedLoss("a shorter list", missing_sample_counts={0: 90})
    for start in (datetime(2100, 1, 1, tzinfo=UTC), None):
        leader._hours = Mock(find_next_start=lambda _, start=start: start)
        leader._apply_training_hours()
        loss = replica.coordinator.get_status().leader.guarded_loss
        assert (loss and loss.missing_sample_counts) == (start and {"North": 90})
