"""The recovery rule, and counterexamples to weaker ones. Times are in election timeouts."""

import pytest

from gpsl.consensus.interface import OverrideRecovery
from gpsl.consensus.messages import Append, RecoveryRequest
from tests.simulations.consensus import planted_bugs
from tests.simulations.consensus.applications import BlobWorkload
from tests.simulations.consensus.scenario import Scenario


def run_wiped_and_lagging_replicas():
    cluster = Scenario(3)
    cluster.network.partition({0, 1})
    cluster.commit(b"committed", [b"blob"])
    cluster.network.partition({1, 2})
    cluster.wipe_and_restart(1)
    cluster.run_for(10)
    return cluster


def test_a_wiped_replica_and_a_lagging_one_never_form_a_majority():
    cluster = run_wiped_and_lagging_replicas()
    assert cluster.get_leader() is None
    assert len(cluster.checker.leader_names) == 1
    status = cluster.get_status(1)
    assert status.role == "recovering"
    assert "waiting for replica 0," in status.problem and status.unreachable_ids == (0,)
    assert "gpsl coordinator override-recovery --replica 1" in status.problem
    cluster.wait_for_payloads([b"committed"])


def run_vote_of_a_wiped_replica():
    """Replicas 3 and 4 lack a committed entry, and have a majority if wiped replica 2 votes."""
    cluster = Scenario(5)
    cluster.network.partition({0, 1, 2})
    cluster.commit(b"committed")
    cluster.network.partition({2, 3, 4})
    cluster.wipe_and_restart(2)
    cluster.run_for(5)
    cluster.network.clear_faults()
    cluster.wait_for_payloads([b"committed"])


def run_acknowledgement_before_a_wipe():
    """The leader counts replica 2's acknowledgement while replica 2 recovers without reaching the leader."""
    cluster = Scenario(5)
    cluster.network.partition({0, 2}, {1, 2, 3, 4})
    cluster.candidate_id = 0
    cluster.propose(0, b"committed")
    cluster.run_for(0.2)
    cluster.network.partition({1, 2, 3, 4})
    cluster.wipe_and_restart(2)
    cluster.run_for(0.6)
    cluster.network.partition({0, 1}, {2, 3, 4})
    cluster.wait_until(lambda: cluster.get_payloads(0) == [b"committed"])
    cluster.candidate_id = None
    cluster.run_for(5)
    cluster.wait_for_payloads([b"committed"])


def run_second_wipe_during_a_round():
    """Replica 2 polls replica 1 before it has the entry, and the leader after it has lost the entry."""
    cluster = Scenario(5)
    cluster.candidate_id = 0
    cluster.drop_messages(lambda _, receiver_id, message: isinstance(message, Append) and receiver_id != 2)
    cluster.propose(0, b"committed")
    cluster.run_for(0.2)
    cluster.network.partition({0, 1, 3, 4}, {1, 2, 3, 4})
    cluster.wipe_and_restart(2)
    cluster.run_for(0.3)
    cluster.drop_messages(
        lambda sender_id, receiver_id, message: (
            (isinstance(message, Append) and receiver_id != 1)
            or (isinstance(message, RecoveryRequest) and (sender_id, receiver_id) == (2, 1))
        )
    )
    cluster.wait_until(lambda: cluster.get_payloads(0) == [b"committed"])
    cluster.network.partition({0, 2, 3, 4})
    cluster.wipe_and_restart(0)
    cluster.candidate_id = None
    cluster.run_for(5)
    cluster.wait_for_payloads([b"committed"])


COUNTEREXAMPLES = [
    (run_vote_of_a_wiped_replica, planted_bugs.vote_before_recovery),
    (run_wiped_and_lagging_replicas, planted_bugs.skip_recovery),
    (run_acknowledgement_before_a_wipe, planted_bugs.recover_from_all_peers_but_one),
    (run_second_wipe_during_a_round, planted_bugs.recover_after_one_round),
]


@pytest.mark.parametrize(("run_scenario", "plant_bug"), COUNTEREXAMPLES)
def test_only_the_weaker_rule_loses_a_committed_entry(run_scenario, plant_bug, monkeypatch):
    run_scenario()
    plant_bug(monkeypatch)
    with pytest.raises(AssertionError, match=r"(is|was) committed"):
        run_scenario()


def test_five_replicas_recover_a_wiped_one_while_another_is_dead():
    cluster = Scenario(5)
    cluster.commit(b"first", [b"blob"])
    cluster.nodes[4].kill()
    cluster.wipe_and_restart(3)
    cluster.wait_until(lambda: cluster.get_status(3) and cluster.get_status(3).role == "follower")
    cluster.nodes[0].kill()
    cluster.commit(b"second")
    cluster.wait_for_payloads([b"first", b"second"])


def test_three_replicas_with_a_dead_one_need_the_override():
    cluster = Scenario(3)
    cluster.nodes[2].kill()
    cluster.commit(b"first", [b"blob"])
    cluster.wipe_and_restart(1)
    cluster.run_for(10)
    assert (cluster.get_status(1).role, cluster.get_leader()) == ("recovering", None)
    cluster.nodes[1].process.send_message(OverrideRecovery())
    cluster.commit(b"second")
    cluster.wait_for_payloads([b"first", b"second"])


def test_an_old_disk_recovers_from_a_follower_after_all_replicas_restart():
    cluster = Scenario(3)
    snapshot = cluster.nodes[0].file_system.take_snapshot()
    cluster.network.partition({0, 1})
    digests = cluster.commit(b"first", [b"old state"])
    cluster.commit(b"second", [b"new state"], digests)
    cluster.nodes[0].replace_disk(snapshot)
    cluster.restart(1)
    cluster.restart(2)
    cluster.wait_for_payloads([b"first", b"second"])
    cluster.check_disks()


def test_a_wiped_replica_with_a_slow_disk_recovers_while_blobs_are_replaced():
    cluster = Scenario(3, build_application=lambda process: BlobWorkload(process, mean_interval=0.02))
    cluster.run_for(5)
    status, entry_count = cluster.get_status(0), len(cluster.checker.committed_entries)
    cluster.nodes[2].max_disk_delay = 0.2
    cluster.wipe_and_restart(2)
    cluster.wait_until(lambda: cluster.nodes[2].get_role() == "follower")
    assert cluster.get_status(0) == status
    assert len(cluster.checker.committed_entries) > entry_count + 100


def test_a_replica_whose_committed_entries_an_override_lost_says_so():
    cluster = Scenario(3)
    cluster.network.partition({0, 1})
    cluster.commit(b"lost")
    cluster.run_for(2)
    cluster.nodes[0].kill()
    cluster.network.clear_faults()
    cluster.wipe_and_restart(1)
    cluster.nodes[1].process.send_message(OverrideRecovery())
    cluster.checker.discard_history(1)
    cluster.commit(b"new")
    cluster.checker.check_output = lambda process, output: None
    cluster.nodes[0].start()
    cluster.run_for(5)
    assert cluster.get_status(0).role == "recovering"
    assert "move its directory" in cluster.get_status(0).problem
