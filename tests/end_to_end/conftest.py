import pytest

from gpsl.protocol import operator_messages as api
from tests.end_to_end.cluster import CLIENT_COUNT, Cluster


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), replica_count=1, has_clock=True) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    """One replica and its clients. The processes are shared, because each costs seconds to start."""
    yield shared_cluster
    if shared_cluster.run_id:
        shared_cluster.call_leader(api.StopRun())
    shared_cluster.act_on_clients("start", range(CLIENT_COUNT))
    shared_cluster.clock.reset_state()
