"""`gpsl run set` changes a run in progress, on real processes."""

import pytest

from gpsl.audit.run import format_audit
from gpsl.errors import ConfigurationError
from gpsl.settings import check_cluster_changes, parse_overrides
from tests.cli.harness import run_gpsl


@pytest.mark.parametrize(
    ("assignments", "expected_message"),
    [
        (["cluster.replicas=5"], "can change only cluster.departure_timeout_s"),
        (["departure_timeout_s=5"], "can change only"),
        (["cluster=5"], "can change only"),
        (["cluster.max_drop_fraction=1", "training.seed=2"], "can change only"),
        (["cluster.max_drop_fraction=5%"], "cluster.max_drop_fraction"),
        (["cluster.departure_timeout_s=nan"], "cluster.departure_timeout_s"),
    ],
)
def test_invalid_change_is_refused(assignments, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        check_cluster_changes(parse_overrides(assignments))


@pytest.mark.slow
def test_shorter_timeout_and_wider_drop_guard_depart_only_the_dead_client(cluster):
    def change_setting(assignment):
        run_gpsl("run", "set", assignment, "--bundle", cluster.directory.bundles / "operator")

    cluster.start_run(pause_step=4)
    cluster.act_on_clients("kill", [1])
    try:
        cluster.resume_run()
        change_setting("cluster.departure_timeout_s=6")
        assert cluster.wait_for_block().leader.timed_out_clients == ["1"]
        change_setting("cluster.max_drop_fraction=0.2")
        result = cluster.finish_run()
    finally:
        cluster.act_on_clients("start", [1])
    assert [departure.client for departure in result.list_departures()] == [1]
    assert "an operator set cluster.max_drop_fraction = 0.2" in format_audit(result.audit)
