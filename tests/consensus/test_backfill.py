"""A follower that is far behind counts before it has the old log, and no entry loses its last copy."""

import dataclasses

import pytest

from gpsl.consensus.messages import BlobChunk, LogRequest
from gpsl.consensus.recovery.backfill import BACKFILL_PROBLEM
from tests.simulations.consensus import planted_bugs
from tests.simulations.consensus.checker import LivenessViolation
from tests.simulations.consensus.cluster import SMALL_LIMITS
from tests.simulations.consensus.scenario import Scenario

PAYLOADS = [b"%d" % index for index in range(60)]


def build_cluster(replica_count=3):
    """Replica 0 leads. The first entry's blob keeps its reference."""
    cluster = Scenario(replica_count, limits=dataclasses.replace(SMALL_LIMITS, min_skipped_entries=20))
    cluster.commit(PAYLOADS[0], [b"state"])
    return cluster


def commit_history(cluster):
    for payload in PAYLOADS[1:]:
        cluster.commit(payload)
    cluster.run_for(1)


def hold_backfill(cluster, min_index=0):
    cluster.drop_messages(lambda _, __, m: isinstance(m, LogRequest) and m.previous_index >= min_index)


def wipe_and_recover(cluster, replica_id):
    cluster.wipe_and_restart(replica_id)
    cluster.wait_until(lambda: cluster.nodes[replica_id].get_role() == "follower")


def finish_backfill(cluster, later_payloads=()):
    cluster.drop_messages(lambda *_: False)
    cluster.wait_for_payloads([*PAYLOADS, *later_payloads])
    cluster.check_disks()


@pytest.mark.parametrize("is_wiped", [True, False])
def test_failover_does_not_wait_for_the_old_log(is_wiped):
    cluster = build_cluster()
    hold_backfill(cluster)
    if not is_wiped:
        cluster.network.partition({1}, {0, 2})
    commit_history(cluster)
    if is_wiped:
        cluster.wipe_and_restart(1)
    cluster.network.blocked_links.clear()
    cluster.wait_until(lambda: cluster.get_status(1) and cluster.get_status(1).problem == BACKFILL_PROBLEM)
    cluster.run_for(0.5)
    cluster.checker.check_blobs(cluster.nodes[1].process, cluster.checker.get_referenced_blobs())
    cluster.nodes[0].kill(resets_connections=True)
    failed_at = cluster.scheduler.now
    cluster.commit(b"later")
    assert cluster.scheduler.now - failed_at < 1 and len(cluster.get_payloads(1)) <= 1
    finish_backfill(cluster, [b"later"])


def test_replica_that_wins_with_skipped_entries_hands_over():
    cluster = build_cluster()
    commit_history(cluster)
    hold_backfill(cluster)
    wipe_and_recover(cluster, 1)
    cluster.network.partition({2}, {0, 1})
    cluster.commit(b"only on 0 and 1")
    cluster.nodes[0].kill(resets_connections=True)
    cluster.network.blocked_links.clear()
    cluster.commit(b"later")
    assert cluster.get_leader().replica_id == 2
    finish_backfill(cluster, [b"only on 0 and 1", b"later"])


def test_backfill_continues_after_a_power_loss():
    cluster = build_cluster()
    commit_history(cluster)
    hold_backfill(cluster, 30)
    wipe_and_recover(cluster, 1)
    cluster.wait_until(lambda: cluster.get_replica(1).log.skipped_range.start > 30)
    cluster.restart(1)
    cluster.run_for(10)
    assert cluster.get_status(1).problem == BACKFILL_PROBLEM and len(cluster.get_payloads(1)) > 20
    finish_backfill(cluster)


def test_failover_does_not_wait_for_the_blobs_of_a_wiped_replica():
    cluster = build_cluster()
    cluster.drop_messages(lambda _, receiver_id, message: receiver_id == 1 and isinstance(message, BlobChunk))
    wipe_and_recover(cluster, 1)
    cluster.nodes[0].kill(resets_connections=True)
    cluster.commit(b"later")
    assert cluster.get_leader().replica_id == 2 and "fetching model states" in cluster.get_status(1).problem
    cluster.wait_for_payloads([PAYLOADS[0], b"later"])
    cluster.check_disks()


def test_second_replica_waits_for_the_blobs_that_the_first_still_lacks():
    cluster = build_cluster()
    cluster.drop_messages(lambda _, __, message: isinstance(message, BlobChunk))
    wipe_and_recover(cluster, 1)
    cluster.wipe_and_restart(2)
    cluster.run_for(20)
    assert cluster.get_status(2).role == "recovering"
    cluster.wait_for_payloads(PAYLOADS[:1])
    cluster.check_disks()


def test_replicas_do_not_change_while_the_quorum_lacks_the_old_log():
    cluster = build_cluster(5)
    commit_history(cluster)
    hold_backfill(cluster)
    for replica_id in (3, 4):
        wipe_and_recover(cluster, replica_id)
    cluster.request_change([cluster.nodes[replica_id].address for replica_id in (0, 3, 4)])
    cluster.run_for(20)
    assert cluster.replicas.voter_ids == (0, 1, 2, 3, 4)
    cluster.drop_messages(lambda *_: False)
    cluster.wait_until(lambda: cluster.replicas.voter_ids == (0, 3, 4))


def test_restored_disk_with_skipped_entries_fetches_them_unless_a_quorum_holds_them():
    cluster = build_cluster()
    commit_history(cluster)
    hold_backfill(cluster)
    wipe_and_recover(cluster, 1)
    snapshot = cluster.nodes[1].file_system.take_snapshot()
    finish_backfill(cluster)
    hold_backfill(cluster)
    wipe_and_recover(cluster, 2)
    cluster.nodes[1].replace_disk(snapshot)
    cluster.nodes[1].start()
    cluster.run_for(20)
    assert cluster.get_status(1).role == "recovering"
    finish_backfill(cluster)


def wipe_replicas_in_turn():
    """Each one recovers before the next loses its disk, but none completes a backfill."""
    cluster = build_cluster()
    commit_history(cluster)
    hold_backfill(cluster)
    for replica_id in (1, 2):
        wipe_and_recover(cluster, replica_id)
    assert cluster.get_replica(1).log.skipped_range
    cluster.wipe_and_restart(0)
    finish_backfill(cluster)


def test_second_replica_skips_nothing_while_the_first_lacks_the_entries():
    wipe_replicas_in_turn()


def test_skip_without_a_quorum_of_holders_would_lose_the_log(monkeypatch):
    planted_bugs.assume_other_holders(monkeypatch)
    with pytest.raises(LivenessViolation):
        wipe_replicas_in_turn()
