import time
from datetime import UTC, datetime, timedelta

import pytest

from gpsl.deployment.operator import RequestFailedError
from gpsl.ledger import commands
from tests.end_to_end.cluster import CLIENT_COUNT, assert_same_result

DEPARTURE_TIMEOUT_S = 3
OFF_DURATION = timedelta(hours=6)


@pytest.mark.slow
def test_run_waits_for_its_hours_without_timeouts_and_keeps_its_result(cluster):
    """tests/simulations/cluster/test_liveness.py covers hours that end in the middle of a window."""
    expected = cluster.train({"is_random": True})
    end = datetime.now(UTC).replace(microsecond=0)
    start = end + OFF_DURATION
    settings = {"training_hours": f"{start:%X}-{end:%X}", "time_zone": "UTC"}
    cluster.clock.allow_timeouts(no_contact=range(CLIENT_COUNT))
    cluster.start_run({"is_random": True}, cluster=settings | {"departure_timeout_s": DEPARTURE_TIMEOUT_S})
    status = cluster.wait_until(lambda status: True)
    assert (status.run.phase, status.leader.resumes_at) == ("off_hours", start)
    with cluster.freeze_clients(range(CLIENT_COUNT)[-1:]):
        cluster.sleep(3 * DEPARTURE_TIMEOUT_S)
        run = cluster.wait_until(lambda status: True).run
        assert (run.phase, run.committed_steps, run.departures) == ("off_hours", 0, [])
    cluster.clock.allow_timeouts()
    started_at = time.time() + DEPARTURE_TIMEOUT_S  # The replicas' wall clock then reaches `start`.
    cluster.clock.set_wall_offset(start.timestamp() - started_at)
    result = cluster.finish_run()
    assert_same_result(result, expected)
    assert not result.list_departures()
    assert result.list_commands(commands.CommitWindow)[0].requested_at > started_at - 1


def test_hours_without_a_time_zone_are_refused(cluster):
    with pytest.raises(RequestFailedError, match="time_zone"):
        cluster.start_run(cluster={"training_hours": "19:00-06:00"})
    cluster.run_id = None
