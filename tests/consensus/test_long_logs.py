"""Neither a failover nor a restart takes longer with the length of the log or the number of blobs."""

from dataclasses import replace

import pytest

from gpsl.consensus.interface import ReportHealth
from gpsl.consensus.messages import Append
from gpsl.storage.blobs import get_blob_path, load_blob
from gpsl.storage.files import StorageError
from tests.simulations.consensus.cluster import SMALL_LIMITS
from tests.simulations.consensus.scenario import Scenario

LIMITS = replace(SMALL_LIMITS, max_unapplied_entries=4, stage_bytes=100)
FAILOVER_TIMEOUT = 2 / 0.4
CONTENTS = [bytes([number]) * 200 for number in range(8)]


@pytest.mark.parametrize("has_longest_log", [False, True])
def test_replaying_replica_leaves_the_leadership_to_a_current_one(has_longest_log):
    cluster = Scenario(3, limits=LIMITS)
    for number in range(10):
        cluster.commit(b"%d" % number)
    cluster.run_for(1)
    if has_longest_log:
        cluster.drop_messages(lambda *route: route[:2] == (0, 2) and isinstance(route[2], Append))
        cluster.commit(b"absent at replica 2")
    cluster.nodes[1].process.send_message(ReportHealth(True, applied_index=1))
    cluster.nodes[2].process.send_message(ReportHealth(True, applied_index=11))
    cluster.run_for(0.1)
    cluster.nodes[0].kill(resets_connections=True)
    cluster.wait_until(lambda: cluster.get_leader() is cluster.nodes[2], FAILOVER_TIMEOUT)
    assert len(cluster.checker.leader_names) == 2 + has_longest_log
    assert len(cluster.get_payloads(2)) == 10 + has_longest_log


def commit_blobs(cluster):
    digests = [digest for content in CONTENTS for digest in cluster.commit(content[:1], [content])]
    cluster.commit(b"last")
    cluster.run_for(3)
    return digests


def test_restart_reads_the_newest_large_blobs_and_then_each_other_one_once(monkeypatch):
    cluster = Scenario(3, limits=LIMITS)
    paths = list(map(get_blob_path, commit_blobs(cluster)))
    file_system, read_paths = cluster.nodes[1].file_system, []
    read_file = file_system.read

    def record_read(path, *arguments):
        read_paths.extend({path}.intersection(paths))
        return read_file(path, *arguments)

    monkeypatch.setattr(file_system, "read", record_read)
    cluster.restart(1)
    assert read_paths == paths[-2:]
    cluster.run_for((len(paths) - 2.5) * LIMITS.blob_verification_interval)  # Until the second cycle.
    assert sorted(read_paths) == sorted(paths)


def test_a_single_replica_verifies_every_blob_before_it_starts():
    cluster = Scenario(1, limits=LIMITS)
    path = get_blob_path(commit_blobs(cluster)[0])
    cluster.nodes[0].corrupt_file(path)
    with pytest.raises(StorageError, match=f"{path} is corrupt.*backup"):
        cluster.restart(0)


@pytest.mark.parametrize("stage_bytes", [100, 1000], ids=["large", "small"])
def test_each_blob_is_verified_again_and_again(stage_bytes):
    cluster = Scenario(3, limits=replace(LIMITS, stage_bytes=stage_bytes))
    digests = commit_blobs(cluster)
    cluster.check_disks()
    for node in [*cluster.nodes, *cluster.nodes]:
        for digest in digests:
            node.corrupt_file(get_blob_path(digest))
        cluster.run_for((len(digests) + 1) * LIMITS.blob_verification_interval)
        assert [load_blob(node.file_system, digest) for digest in digests] == CONTENTS


def test_the_verification_of_a_large_blob_delays_the_next_one(monkeypatch):
    cluster = Scenario(1, limits=replace(LIMITS, blob_verification_bytes=100))
    commit_blobs(cluster)
    evicted_paths = []
    monkeypatch.setattr(cluster.nodes[0].file_system, "evict_pages", evicted_paths.append)
    cluster.run_for(12 * LIMITS.blob_verification_interval)
    assert len(evicted_paths) == len(set(evicted_paths)) == 4


@pytest.mark.parametrize("replica_count", [1, 3])
def test_corrupt_old_blob_is_found_in_the_background(replica_count):
    cluster = Scenario(replica_count, limits=LIMITS)
    digest, node = commit_blobs(cluster)[0], cluster.nodes[-1]
    node.corrupt_file(get_blob_path(digest))
    if replica_count > 1:
        cluster.restart(node.replica_id)
    cluster.wait_for_convergence()
    assert node.has_corruption()
    cluster.run_for(len(CONTENTS) * LIMITS.blob_verification_interval)
    if replica_count == 1:
        assert f"{digest.hex()} is corrupt or missing; no other replica exists" in node.process.status.problem
    else:
        assert load_blob(node.file_system, digest) == CONTENTS[0]


def test_status_is_not_current_while_the_application_lags():
    cluster = Scenario(3, limits=LIMITS)
    cluster.commit(b"first")
    process = cluster.nodes[1].process
    process.can_send_output = lambda: False
    for number in range(10):
        cluster.commit(b"%d" % number)
    cluster.run_for(1)
    assert not process.status.is_current
    del process.can_send_output
    cluster.run_for(1)
    assert process.status.is_current
