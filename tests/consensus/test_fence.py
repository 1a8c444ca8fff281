"""A replica's host is suspended, replaced and resumed. Times are in election timeouts."""

from functools import partial

import pytest

from gpsl.consensus.messages import Append, VoteReply
from tests.simulations.consensus import planted_bugs
from tests.simulations.consensus.scenario import Scenario


def replace_host(cluster, replica_id):
    cluster.nodes[replica_id].switch_host()
    cluster.wait_until(lambda: cluster.nodes[replica_id].get_role() in ("follower", "leader"))


def run_vote_of_a_replaced_host(replica_count, replaced_id):
    """The old host and the replicas that lack a committed entry are a majority."""
    cluster = Scenario(replica_count)
    lagging_ids = set(range(replica_count // 2 + 1, replica_count))
    replace_host(cluster, replaced_id)
    cluster.wait_for_convergence()
    cluster.network.partition(set(range(replica_count)) - lagging_ids)
    cluster.run_for(5)
    cluster.commit(b"committed")
    cluster.network.partition({replaced_id, *lagging_ids})
    cluster.nodes[replaced_id].switch_host()
    cluster.run_for(10)
    assert cluster.nodes[replaced_id].get_role() == "recovering", "it votes without what was committed"
    cluster.wait_for_payloads([b"committed"])


def run_restart_of_all_other_replicas():
    """Replicas 0 and 1 poll the old host. The new host then commits, and the old one returns again."""
    cluster = Scenario(3)
    replace_host(cluster, 2)
    for node in cluster.nodes[:2]:
        node.kill(loses_power=True)
    cluster.nodes[2].switch_host()
    cluster.start()
    cluster.wait_for_convergence()
    cluster.network.partition({0, 2})
    cluster.nodes[2].switch_host()
    cluster.run_for(10)
    if cluster.get_leader() in (cluster.nodes[0], cluster.nodes[2]):
        cluster.commit(b"committed")
    cluster.network.partition({1, 2})
    cluster.nodes[2].switch_host()
    cluster.run_for(10)
    cluster.network.clear_faults()
    cluster.wait_for_convergence()


def run_vote_before_the_fence_is_known():
    """Replica 4 has missed the rejoin of replica 2, and counts the old host's vote before that of replica 3.

    Replica 3 lacks the last entry, which only the new host and replicas 0 and 1 have.
    """
    cluster = Scenario(5)
    cluster.network.partition({0, 1, 2, 3})
    cluster.nodes[4].process.pause()
    replace_host(cluster, 2)
    # Replica 4 gets the rejoin entry as if from a message that was sent before any later incarnation.
    raft = cluster.get_replica(4).raft
    raft.admit_message, admit_message = lambda *_: True, raft.admit_message
    cluster.network.clear_faults()
    cluster.nodes[4].process.resume()
    cluster.run_for(2)
    cluster.drop_messages(lambda _, receiver_id, message: receiver_id > 2 and isinstance(message, Append))
    cluster.commit(b"committed")
    cluster.network.partition({2, 4})
    cluster.run_for(0.1)
    raft.admit_message = admit_message
    cluster.drop_messages(lambda sender_id, _, message: sender_id == 3 and not isinstance(message, VoteReply))
    cluster.nodes[2].switch_host()
    cluster.run_for(5)
    cluster.network.partition({3, 4})
    cluster.run_for(5)
    assert raft.term == 1, "it campaigns without what was committed"
    cluster.wait_for_payloads([b"committed"])


COUNTEREXAMPLES = [
    *(
        (partial(run_vote_of_a_replaced_host, count, replaced_id), planted_bugs.admit_earlier_incarnations)
        for count in (3, 5)
        for replaced_id in (0, 1)
    ),
    (run_restart_of_all_other_replicas, planted_bugs.keep_incarnations_in_memory),
    (run_vote_before_the_fence_is_known, planted_bugs.keep_votes_of_earlier_incarnations),
]


@pytest.mark.parametrize(("run_scenario", "plant_bug"), COUNTEREXAMPLES)
def test_only_a_weaker_fence_loses_a_committed_entry(run_scenario, plant_bug, monkeypatch):
    run_scenario()
    plant_bug(monkeypatch)
    with pytest.raises(AssertionError, match=r"(is|was) committed"):
        run_scenario()


def test_a_replica_recovers_while_the_disk_of_one_peer_is_full():
    cluster = Scenario(3)
    cluster.nodes[2].file_system.is_full = True
    cluster.wipe_and_restart(1)
    cluster.wait_until(lambda: cluster.nodes[1].get_role() == "follower")
    cluster.run_for(5)
    cluster.commit(b"entry")


def test_a_recovery_waits_until_a_quorum_has_stored_its_incarnation():
    cluster = Scenario(3)
    for node in cluster.nodes[1:]:
        node.file_system.is_full = True
    cluster.restart(0)
    cluster.run_for(10)
    assert cluster.get_status(0).role == "recovering"
    cluster.nodes[1].file_system.is_full = False
    cluster.commit(b"entry")
