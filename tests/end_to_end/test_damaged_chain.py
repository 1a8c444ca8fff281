"""A running leader rebuilds its chain file."""

import os

import pytest

from gpsl.ledger.chain import LINK_BYTES, MAGIC
from tests.end_to_end.cluster import assert_same_result


def corrupt_last_link(path):
    with path.open("r+b") as file:
        file.seek(-LINK_BYTES, os.SEEK_END)
        file.write(b"\xff")


@pytest.fixture(scope="module")
def expected(shared_cluster):
    return shared_cluster.train()


@pytest.mark.parametrize(
    "damage_file",
    [corrupt_last_link, lambda path: (os.truncate(path, len(MAGIC)), path.unlink())],
    ids=["corrupt", "deleted"],
)
def test_damaged_chain_is_rebuilt_in_the_same_term(cluster, expected, damage_file):
    term = cluster.start_run(pause_step=10).term
    path = cluster.directory.get_replica_state(0) / "chains" / cluster.run_id.hex()
    content = path.read_bytes()
    damage_file(path)
    cluster.act_on_clients("kill", [0])
    cluster.act_on_clients("start", [0])
    cluster.resume_run()
    assert_same_result(cluster.finish_run(), expected)
    status = cluster.wait_until(lambda status: not status.problem)
    assert status.term == term and path.read_bytes().startswith(content)
