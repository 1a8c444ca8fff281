from random import Random
from unittest.mock import Mock

import pytest

from gpsl.ledger.commands import ChangeSettings
from gpsl.protocol.client_messages import get_heartbeat_interval_s
from gpsl.replica.coordinator.membership.deferrals import FIRST_SESSION_HEARTBEATS, Deferrals
from gpsl.replica.coordinator.membership.timeouts import ClientTimers
from tests.audit.recorded_run import RecordedRun

TICK_S = 0.2


@pytest.mark.parametrize("seed", range(10))
def test_resumed_leader_defers_a_client_only_after_the_time_to_rejoin(seed):
    random, run = Random(seed), RecordedRun([4000, 40], batch_size=8)
    timeout_s = random.choice([12, 300, 7200])
    interval_s = get_heartbeat_interval_s(timeout_s)
    run.append(ChangeSettings({"departure_timeout_s": timeout_s, "deferral_timeout_s": 3 * interval_s}))
    changes, arbiter = Mock(), Mock(get_conflicting_clients=set)
    deferrals = Deferrals(run.state, changes, Mock(aborted_clients=set()), arbiter)
    pipeline, timers = Mock(windows={}, get_awaited_clients=lambda: {1}), ClientTimers(0.0)
    now = resumed_at = random.uniform(3, 40) * interval_s
    while not changes.submit_change.called and now < resumed_at + timeout_s:
        timers.advance_time(now := now + TICK_S, {1}, timeout_s)
        timers.find_timeouts({1}, timeout_s)
        deferrals.defer_silent_clients(pipeline, timers)
    assert now - resumed_at == pytest.approx(FIRST_SESSION_HEARTBEATS * interval_s, abs=3 * TICK_S)
