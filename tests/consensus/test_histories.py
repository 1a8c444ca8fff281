"""A replica with another history never joins or leads. Times are in election timeouts."""

import pytest
from msgspec.structs import replace

from gpsl.consensus import replica_set
from gpsl.consensus.interface import OverrideRecovery, Subscribe
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.log_segments import LogWriter
from gpsl.storage.files import StorageError
from tests.consensus.replica_sets import build_addresses, build_set, complete_change
from tests.consensus.test_replica_changes import ChangingScenario
from tests.simulations.consensus.histories import (
    back_up_cluster,
    expect_exclusion,
    omit_term_nonces,
    restore_cluster,
    run_history_seed,
)
from tests.simulations.consensus.scenario import Scenario


def commit_payloads(cluster, name, count):
    payloads = [b"%s %d" % (name, number) for number in range(count)]
    for payload in payloads:
        cluster.commit(payload, [payload])
    cluster.run_for(3)
    return payloads


def discard_history(discarded_count):
    """Return the cluster, in which the stopped replica 2 has the discarded history, and the payloads."""
    cluster = Scenario(3)
    backup = back_up_cluster(cluster)
    restore_cluster(cluster, backup)
    commit_payloads(cluster, b"discarded", discarded_count)
    snapshot, term = cluster.nodes[2].file_system.take_snapshot(), cluster.get_status(2).term
    restore_cluster(cluster, backup)
    payloads = commit_payloads(cluster, b"kept", 5)
    assert cluster.get_status(2).term == term
    cluster.nodes[2].replace_disk(snapshot)
    expect_exclusion(cluster, cluster.nodes[2:])
    return cluster, payloads


def test_random_faults_admit_no_other_history():
    for seed in range(10):
        run_history_seed(seed)


@pytest.mark.parametrize("discarded_count", [1, 5, 20])
def test_a_discarded_history_of_the_same_term_stays_out_and_blocks_no_restart(discarded_count):
    cluster, payloads = discard_history(discarded_count)
    for replica_ids in ([2], [0], [1], [0, 1, 2]):
        for replica_id in replica_ids:
            cluster.restart(replica_id)
        cluster.run_for(5)
        assert "move its directory" in cluster.get_status(2).problem
        assert cluster.get_payloads(cluster.get_leader().replica_id) == payloads
    assert len(cluster.get_payloads(2)) == discarded_count


@pytest.mark.parametrize("discarded_count", [1, 5, 20])
def test_a_discarded_history_without_term_nonces_stays_out(discarded_count):
    with omit_term_nonces():
        cluster, payloads = discard_history(discarded_count)
    for replica_id in range(3):
        cluster.restart(replica_id)
    cluster.run_for(5)
    assert cluster.get_status(2).has_diverged
    assert cluster.get_payloads(cluster.get_leader().replica_id) == payloads


def test_an_empty_replica_does_not_copy_an_excluded_history():
    cluster, payloads = discard_history(20)
    cluster.start()
    cluster.run_for(5)
    cluster.wipe_and_restart(1)
    cluster.run_for(10)
    assert cluster.get_payloads(1) == payloads


def test_a_gap_in_another_history_discards_none_of_its_committed_records(monkeypatch):
    monkeypatch.setattr(ReplicatedLog, "write_checkpoint", lambda self: None)
    cluster, _ = discard_history(10)
    node = cluster.nodes[2]
    node.corrupt_record(4)
    entries = node.list_intact_entries()
    cluster.start()
    cluster.run_for(10)
    assert cluster.get_status(2).has_diverged
    assert node.list_intact_entries() == entries


@pytest.mark.parametrize("was_leader", [False, True])
@pytest.mark.parametrize("election_count", [1, 2])
def test_a_replica_that_was_paused_during_an_override_stays_out(was_leader, election_count):
    cluster = Scenario(3)
    entry_count = len(cluster.checker.committed_entries)
    cluster.nodes[0].kill()
    for _ in range(election_count):
        cluster.network.partition()
        cluster.run_for(3)
        cluster.network.blocked_links.clear()
        cluster.elect_leader(2 if was_leader else 1)
    commit_payloads(cluster, b"lost", 10)
    cluster.nodes[2].process.pause()
    cluster.network.partition({0, 1})
    cluster.nodes[1].replace_disk()
    cluster.run_for(1)
    cluster.checker.discard_history(entry_count)
    cluster.checker.check_election = lambda process, term: None
    cluster.start()
    for node in cluster.nodes[:2]:
        node.process.send_message(OverrideRecovery())
    paused_process, cluster.nodes[2].get_role = cluster.nodes[2].process, lambda: None
    payloads = commit_payloads(cluster, b"kept", 5)
    del cluster.nodes[2].get_role
    cluster.network.clear_faults()
    paused_process.resume()
    cluster.propose(2, b"stale")
    cluster.run_for(15)
    assert cluster.get_status(2).has_diverged
    assert b"stale" not in cluster.get_payloads(2)
    cluster.wipe_and_restart(2)
    cluster.wait_for_payloads(payloads)


@pytest.mark.parametrize("subscribes_late", [False, True])
def test_a_lost_entry_whose_commit_only_the_snapshot_records_is_detected(subscribes_late):
    cluster = Scenario(3)
    backup = back_up_cluster(cluster)
    cluster.get_replica(0).log.write_checkpoint = lambda: None
    cluster.commit(b"lost")
    node, entry = cluster.nodes[0], cluster.checker.committed_entries[-1]
    directory, subscription = node.file_system.take_snapshot(), Subscribe(entry.index, entry.term_id)
    restore_cluster(cluster, backup)
    commit_payloads(cluster, b"kept", 3)
    node.replace_disk(directory)
    cluster.checker.check_output = lambda process, output: None
    node.start()
    if subscribes_late:
        cluster.run_for(5)
        with pytest.raises(StorageError, match="snapshot contains log entry"):
            node.process.replica.handle_application_message(subscription)
    else:
        node.process.send_message(subscription)
        cluster.run_for(5)
        assert cluster.get_status(0).has_diverged


def test_a_former_single_replica_does_not_prevent_abandoning_a_change(monkeypatch):
    with monkeypatch.context() as context:
        context.setattr(replica_set, "_check_growth", lambda *_: None)
        replicas = complete_change(build_set("a"), "ab")
    assert complete_change(replicas.plan_change(build_addresses("xby")), "ab").voter_ids == (0, 1)


def test_a_former_single_replica_on_an_empty_disk_recovers_from_the_added_one(monkeypatch):
    """Release 0.3.0 accepted this change."""
    monkeypatch.setattr(replica_set, "_check_growth", lambda *_: None)
    cluster = ChangingScenario(1)
    cluster.begin_change(0, 1)
    cluster.finish_change()
    payloads = commit_payloads(cluster, b"entry", 30)
    for _ in range(5):
        cluster.nodes[0].replace_disk()
        cluster.run_for(3)
        cluster.wait_for_payloads(payloads)


def test_the_only_voter_does_not_recover_with_a_corrupt_record():
    cluster = ChangingScenario(1)
    commit_payloads(cluster, b"entry", 3)
    cluster.drop_messages(lambda *_: True)
    cluster.begin_change(1, 2, 3)
    cluster.run_for(5)
    cluster.nodes[0].kill()
    cluster.nodes[0].corrupt_record(2)
    cluster.nodes[0].start()
    cluster.run_for(10)
    status = cluster.get_status(0)
    assert status.role == "recovering" and "names no other voter" in status.problem


@pytest.mark.parametrize("starts_late", [False, True])
def test_a_log_in_which_an_earlier_release_merged_two_histories_stays_out(starts_late):
    with omit_term_nonces():
        cluster = Scenario(3)
        payloads = commit_payloads(cluster, b"kept", 20)
        cluster.nodes[2].kill()
        payloads += commit_payloads(cluster, b"later", 2)
    for node in cluster.nodes[:2]:
        node.kill()
    node = cluster.nodes[2]
    entry = node.list_intact_entries()[3]
    node.corrupt_record(entry.index)
    lost_entry = replace(entry, payload=bytes(entry.payload).replace(b"kept", b"lost"))
    LogWriter(node.file_system).repair([lost_entry], entry.index)
    assert lost_entry in node.list_intact_entries() and lost_entry != entry
    expect_exclusion(cluster, [node])
    cluster.checker.check_conflicts = lambda process: None  # It compares positions, which are equal here.
    for other in cluster.nodes[:2]:
        other.start()
        if starts_late:
            other.process.send_message(OverrideRecovery())
    cluster.run_for(10 * starts_late)
    node.start()
    cluster.run_for(10)
    assert cluster.get_status(2).has_diverged
    assert cluster.get_payloads(cluster.get_leader().replica_id) == payloads
