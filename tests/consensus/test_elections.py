"""Elections and log replication, after the Raft paper and dissertation. Times are in election timeouts."""

from dataclasses import replace

import pytest

from gpsl.consensus.interface import Entry, Propose, ReportHealth
from gpsl.consensus.log_segments import LogWriter
from gpsl.consensus.messages import Append
from tests.simulations.consensus import planted_bugs
from tests.simulations.consensus.cluster import SMALL_LIMITS
from tests.simulations.consensus.scenario import Scenario


@pytest.mark.parametrize("replica_count", [1, 2, 3, 5])
def test_empty_replicas_elect_a_leader_and_commit_in_order(replica_count):
    cluster = Scenario(replica_count)
    payloads = [b"%d" % number for number in range(30)]
    for payload in payloads:
        cluster.propose(0, payload)
    cluster.wait_for_payloads(payloads)


def test_proposals_of_a_follower_or_of_another_term_are_ignored():
    cluster = Scenario(3)
    cluster.propose(1, b"follower")
    cluster.nodes[0].process.send_message(Propose(cluster.get_status(0).term + 1, b"other term", [], []))
    cluster.commit(b"valid")
    cluster.wait_for_payloads([b"valid"])


def test_a_leader_in_a_minority_commits_nothing_and_steps_down():
    cluster = Scenario(5)
    cluster.network.partition({0, 1}, {2, 3, 4})
    cluster.propose(0, b"minority", [b"blob"])
    cluster.run_for(2)
    assert cluster.get_status(0).role != "leader"
    cluster.commit(b"majority")
    cluster.wait_for_payloads([b"majority"])
    cluster.check_disks()


def test_a_leader_that_can_send_but_not_receive_is_replaced():
    cluster = Scenario(3)
    cluster.network.blocked_links = {(1, 0), (2, 0)}
    cluster.run_for(2.2)
    assert cluster.get_leader().replica_id != 0


@pytest.mark.parametrize("blocked_links", [{(0, 2), (2, 0), (1, 2), (2, 1)}, {(0, 2)}, {(0, 2), (2, 0)}])
def test_a_disconnected_follower_does_not_depose_the_leader(blocked_links):
    cluster = Scenario(3)
    status = cluster.get_status(0)
    cluster.network.blocked_links = blocked_links
    cluster.run_for(10)
    cluster.wait_for_payloads([])
    assert cluster.get_status(0) == status


def test_followers_that_were_both_paused_do_not_depose_the_leader():
    cluster = Scenario(3)
    status = cluster.get_status(0)
    for replica_id in (1, 2):
        cluster.get_replica(replica_id).tick(elapsed_timeouts=50)
    cluster.run_for(3)
    assert cluster.get_status(0) == status


def test_an_fsync_of_several_timeouts_neither_causes_nor_prevents_an_election():
    cluster = Scenario(3)
    status = cluster.get_status(0)
    for node in cluster.nodes:
        node.max_disk_delay = 5
    cluster.commit(b"first", [b"blob"])
    assert cluster.get_status(0) == status
    cluster.nodes[0].kill()
    cluster.commit(b"second")


@pytest.mark.parametrize("delays", [[0.7] * 5, [1.3] * 5, [5] * 5, [0, 0.3, 0.3, 3, 4], [0, 3, 3, 0.2, 5]])
def test_slow_disks_do_not_livelock_an_election(delays):
    cluster = Scenario(5)
    for node, delay in zip(cluster.nodes, delays, strict=True):
        node.draw_disk_delay = lambda delay=delay: delay
    term = cluster.get_status(0).term
    cluster.nodes[0].kill(resets_connections=True)
    cluster.wait_until(cluster.get_leader)
    assert cluster.get_leader().process.status.term <= term + (1 if len(set(delays)) == 1 else 6)


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize(("resets_connections", "max_duration"), [(False, 1.3), (True, 0.3)])
def test_failover_takes_one_term_and_bounded_simulated_time(replica_count, resets_connections, max_duration):
    cluster = Scenario(replica_count)
    term = cluster.get_status(0).term
    cluster.nodes[0].kill(resets_connections=resets_connections)
    cluster.run_for(max_duration)
    assert cluster.get_leader().process.status.term == term + 1


def test_a_replica_without_a_committed_entry_is_not_elected():
    cluster = Scenario(3)
    cluster.network.partition({0, 2})
    cluster.commit(b"committed")
    cluster.network.partition({1, 2})
    cluster.candidate_id = 1
    cluster.run_for(10)
    assert cluster.get_leader() is None
    cluster.wait_for_payloads([b"committed"])


def test_figure_7_logs_converge_to_the_most_up_to_date_one():
    logs = ["1114455666", "111445566", "1114", "11144556666", "111445566677", "1114444", "11122233333"]
    cluster = Scenario(len(logs), leader_id=None)
    for node, terms in zip(cluster.nodes, logs, strict=True):
        entries = [Entry(int(term), index, term.encode()) for index, term in enumerate(terms, 1)]
        LogWriter(node.file_system).append(entries, commit_index=0)
    cluster.wait_for_payloads([term.encode() for term in "111445566677"])
    cluster.check_disks()


def run_figure_8():
    cluster = Scenario(5, limits=replace(SMALL_LIMITS, batch_entries=1))
    # (a) Replica 0 replicates entry 2 to replica 1 only.
    cluster.network.partition({0, 1}, {2, 3, 4})
    cluster.propose(0, b"overwritten")
    # (b) Replica 4 wins the next term, and appends its own entry 2 to its log only.
    cluster.drop_messages(lambda sender_id, _, message: sender_id == 4 and isinstance(message, Append))
    cluster.elect_leader(4)
    # (c) Replica 0 wins again, and replicates its old entry 2, but not its new entry 3, to a majority.
    cluster.network.partition({0, 1, 2})
    cluster.drop_messages(
        lambda _, __, message: (
            (isinstance(message, Append) and any(entry.index > 2 for entry in message.entries))
            or getattr(message, "commit_index", 0) > 1  # A voter that knew of a commit would prevent (d).
        )
    )
    cluster.wait_until(lambda: cluster.get_replica(0).raft.leader is None)
    cluster.elect_leader(0)
    cluster.run_for(1)
    assert [cluster.get_replica(replica_id).log.durable_index for replica_id in range(3)] == [3, 2, 2]
    # (d) Replica 4 wins again, and overwrites entry 2.
    cluster.drop_messages(lambda *_: False)
    cluster.network.partition({2, 3, 4})
    cluster.elect_leader(4)
    cluster.run_for(1)
    cluster.wait_for_payloads([])


def test_figure_8_an_entry_of_an_earlier_term_does_not_commit_by_counting():
    run_figure_8()


def test_figure_8_detects_a_commit_by_counting(monkeypatch):
    planted_bugs.commit_entries_of_earlier_terms(monkeypatch)
    with pytest.raises(AssertionError, match="committed"):
        run_figure_8()


@pytest.mark.parametrize("resets_connections", [False, True])
@pytest.mark.parametrize(("replica_count", "preferred_id"), [(3, 1), (3, 2), (5, 1), (5, 3), (5, 4)])
def test_the_follower_with_the_highest_election_priority_wins(
    replica_count, preferred_id, resets_connections
):
    cluster = Scenario(replica_count)
    cluster.network.max_delay = 0.08
    for node in cluster.nodes:
        priority = 2 if node.replica_id in (0, preferred_id) else node.replica_id % 2
        node.process.send_message(ReportHealth(True, election_priority=priority))
    cluster.run_for(1)
    cluster.nodes[0].kill(resets_connections=resets_connections)
    cluster.wait_until(cluster.get_leader, 2.5)
    assert cluster.get_leader().replica_id == preferred_id


def test_another_follower_wins_if_the_preferred_one_lacks_an_entry():
    cluster = Scenario(3)
    cluster.nodes[2].process.send_message(ReportHealth(True, election_priority=1))
    cluster.drop_messages(lambda *route: route[:2] == (0, 2) and isinstance(route[2], Append))
    cluster.commit(b"absent at replica 2")
    cluster.run_for(1)
    cluster.nodes[0].kill(resets_connections=True)
    cluster.wait_until(cluster.get_leader, 1.5)
    assert cluster.get_leader().replica_id == 1
