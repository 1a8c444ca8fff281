from datetime import UTC, datetime, timedelta

import pytest

from gpsl.deployment.operator import RequestFailedError
from gpsl.ledger import commands
from tests.end_to_end.cluster import CLIENT_COUNT, assert_same_result

DEPARTURE_TIMEOUT_S = 2


def test_run_pauses_outside_its_hours_without_timeouts_and_keeps_its_result(cluster):
    expected = cluster.train({"is_random": True})
    end = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=4)
    start = end + timedelta(seconds=4 * DEPARTURE_TIMEOUT_S)
    settings = {"training_hours": f"{start:%X}-{end:%X}", "time_zone": "UTC"}
    cluster.start_run({"is_random": True}, 10, settings | {"departure_timeout_s": DEPARTURE_TIMEOUT_S})
    cluster.wait_until(lambda status: status.leader.resumes_at == start)
    cluster.resume_run()
    assert cluster.wait_until(lambda status: True).run.phase == "off_hours"
    with cluster.freeze_clients(range(CLIENT_COUNT)[-1:]):
        cluster.sleep((start - datetime.now(UTC)).total_seconds() - DEPARTURE_TIMEOUT_S)
    result = cluster.finish_run()
    assert_same_result(result, expected)
    assert not result.list_departures()
    assert not any(
        end.timestamp() + 1 < c.requested_at < start.timestamp()
        for c in result.list_commands(commands.CommitWindow)
    )


def test_hours_without_a_time_zone_are_refused(cluster):
    with pytest.raises(RequestFailedError, match="time_zone"):
        cluster.start_run(cluster={"training_hours": "19:00-06:00"})
    cluster.run_id = None
