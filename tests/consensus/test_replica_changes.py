"""Changes of the replicas, step by step."""

import pytest

from gpsl.consensus.interface import ReportHealth
from gpsl.consensus.messages import Append, RepairReply, RepairRequest, VoteRequest
from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.errors import ConfigurationError
from tests.consensus.replica_sets import build_addresses, build_set, complete_change
from tests.simulations.consensus import planted_bugs
from tests.simulations.consensus.checker import SafetyViolation
from tests.simulations.consensus.scenario import Scenario


class ChangingScenario(Scenario):
    def begin_change(self, *replica_ids):
        """Return once the change has committed. The added replicas have a bundle, but do not run."""
        addresses = [ReplicaAddress(f"host-{replica_id}") for replica_id in replica_ids]

        def request_change():
            self.request_change(addresses)
            return self.replicas.has_target(addresses)

        self.wait_until(request_change)
        assert self.replicas.target_ids == replica_ids
        self.add_nodes()

    def finish_change(self):
        self.start()
        self.wait_until(lambda: self.replicas.phase == "stable")
        self.wait_for_convergence()


def has_phase(message, phase):
    return isinstance(message, Append) and any(
        e.replicas and e.replicas.phase == phase for e in message.entries
    )


def test_ids_follow_the_addresses_and_are_never_reused():
    replicas = complete_change(build_set("abc"), "CxA")
    assert replicas.voter_ids == (2, 3, 0)
    assert complete_change(replicas, "abc").voter_ids == (0, 4, 2)
    assert replicas.plan_change(build_addresses("cXa")) is None


@pytest.mark.parametrize(
    "hosts",
    [["a", "abc"], ["a", "ab"], ["ab", "a", "ac"], ["ab", "abcd", "abcde"], ["abc", "abcde", "abcdefg"]],
)
def test_an_earlier_set_must_not_become_a_minority(hosts):
    replicas = build_set(hosts[0])
    for target in hosts[1:-1]:
        replicas = complete_change(replicas, target)
    with pytest.raises(ConfigurationError, match="could form a second cluster"):
        complete_change(replicas, hosts[-1])
    assert 0 not in complete_change(replicas, hosts[-1].replace("a", "x")).voter_ids


def test_a_shrink_with_an_empty_replica_loses_no_entry_that_only_removed_replicas_hold():
    cluster = ChangingScenario(5, leader_id=2)
    cluster.begin_change(0, 1, 5)
    for replica_id in (0, 1):
        cluster.nodes[replica_id].kill()
        cluster.nodes[replica_id].bundle_replicas = cluster.replicas
    cluster.commit(b"only on 2, 3 and 4", [b"state"])
    cluster.nodes[2].retire()
    cluster.network.partition({0, 1, 5}, {3, 4})
    cluster.start()
    cluster.run_for(20)
    assert [cluster.get_status(replica_id).role for replica_id in (0, 1, 5)] == ["recovering"] * 3
    cluster.nodes[2].is_retired = False
    cluster.nodes[2].replace_disk()
    cluster.network.clear_faults()
    cluster.finish_change()
    assert [cluster.get_payloads(replica_id) for replica_id in (0, 1, 5)] == [[b"only on 2, 3 and 4"]] * 3
    cluster.check_disks()


def test_replicas_that_never_start_block_neither_commits_nor_a_restart_nor_the_undo():
    cluster = ChangingScenario(3)
    cluster.begin_change(0, 3, 4, 5, 6)
    for replica_id in range(3):
        cluster.restart(replica_id)
    cluster.commit(b"entry")
    assert cluster.replicas.phase == "learning"
    cluster.begin_change(0, 1, 2)
    cluster.finish_change()
    assert list(cluster.replicas.addresses) == [0, 1, 2]


def test_an_added_replica_votes_only_once_its_application_is_ready_for_the_current_state():
    cluster = ChangingScenario(1)
    cluster.commit(b"entry")
    cluster.begin_change(1)
    cluster.start()
    process = cluster.nodes[1].process
    process.send_message(ReportHealth(True, applied_index=0))
    cluster.run_for(2.5)
    assert (cluster.get_status(1).role, cluster.replicas.phase) == ("follower", "learning")
    process.send_message(ReportHealth(True, applied_index=process.delivered_index))
    cluster.finish_change()


def test_a_dead_replica_is_replaced_without_an_election():
    cluster = ChangingScenario(3)
    cluster.commit(b"entry", [b"state"])
    cluster.nodes[2].retire()
    cluster.begin_change(0, 1, 3)
    cluster.finish_change()
    assert len(cluster.checker.leader_names) == 1
    cluster.check_disks()


def test_a_shrink_waits_until_the_remaining_replicas_can_commit():
    cluster = ChangingScenario(5)
    for replica_id in (1, 2):
        cluster.nodes[replica_id].kill()
    cluster.begin_change(0, 1, 2)
    cluster.run_for(10)
    cluster.commit(b"entry")
    assert cluster.replicas.phase == "learning"
    cluster.finish_change()


def test_an_empty_disk_with_the_first_bundle_finds_replicas_that_the_bundle_does_not_name():
    cluster = ChangingScenario(3, leader_id=1)
    cluster.commit(b"entry", [b"state"])
    cluster.begin_change(0, 3, 4)
    cluster.finish_change()
    for replica_id in (1, 2):
        cluster.nodes[replica_id].retire()
    cluster.wipe_and_restart(0)
    for replica_id in (3, 4):
        cluster.restart(replica_id)
    cluster.wait_for_convergence()
    assert cluster.get_payloads(0) == [b"entry"]


def test_a_removed_replica_says_so_and_is_ignored():
    cluster = ChangingScenario(3)
    cluster.begin_change(1, 2)
    cluster.finish_change()
    assert "removed from the cluster" in cluster.get_status(0).problem
    leader = cluster.get_leader()
    status = leader.process.status
    leader.receive_message(0, VoteRequest(status.term + 5, False, (status.term + 4, 1000, 0)))
    cluster.run_for(1)
    assert leader.process.status == status


def test_a_starting_replica_serves_no_record_to_a_removed_one():
    cluster = ChangingScenario(3)
    cluster.begin_change(1, 2)
    cluster.finish_change()
    messages = []
    cluster.drop_messages(lambda _, receiver_id, message: receiver_id == 0 and messages.append(message))
    cluster.nodes[1].file_system.fail_reads("checkpoint")
    cluster.restart(1)
    cluster.nodes[1].receive_message(
        0, RepairRequest(1, 9, [cluster.checker.committed_entries[0].term_id], 0)
    )
    cluster.run_for(1)
    assert not any(isinstance(message, RepairReply) for message in messages)


def test_a_leaving_replica_with_the_only_complete_log_wins_and_hands_over():
    cluster = ChangingScenario(1)
    cluster.drop_messages(lambda _, __, message: has_phase(message, "leaving"))
    cluster.begin_change(1, 2, 3)
    cluster.start()
    cluster.wait_until(lambda: cluster.get_replica(0).log.replicas.phase == "leaving")
    cluster.run_for(0.5)
    cluster.restart(0)
    cluster.drop_messages(lambda *_: False)
    cluster.finish_change()
    assert cluster.get_leader().replica_id != 0


def test_a_gap_in_the_log_waits_for_no_removed_replica():
    cluster = ChangingScenario(5)
    cluster.network.partition({0}, {1, 2, 3, 4})
    for payload in (b"torn", b"intact"):
        cluster.propose(0, payload)
    cluster.run_for(0.5)
    last_index = cluster.get_replica(0).log.last_index
    cluster.nodes[0].kill()
    cluster.nodes[0].corrupt_record(last_index - 1)
    cluster.begin_change(0, 1, 2)
    cluster.wait_until(lambda: cluster.replicas.phase == "stable")
    cluster.run_for(2)
    for replica_id in (3, 4):
        cluster.nodes[replica_id].retire()
    for replica_id in (1, 2):
        cluster.restart(replica_id)
    cluster.network.clear_faults()
    cluster.finish_change()
    cluster.check_disks()


def lose_a_disk_after_growth():
    """Replicas 1 and 2 lack an entry, and are all the peers that the bundle of replica 0 names."""
    cluster = ChangingScenario(3)
    cluster.begin_change(*range(5))
    cluster.finish_change()
    cluster.network.partition({0, 3, 4}, {1, 2})
    cluster.commit(b"entry")
    cluster.network.partition({0, 1, 2}, {3, 4})
    cluster.wipe_and_restart(0)
    cluster.run_for(10)
    cluster.wait_for_payloads([b"entry"])


def test_recovery_polls_the_set_in_the_fetched_log(monkeypatch):
    lose_a_disk_after_growth()
    planted_bugs.poll_the_set_of_the_start(monkeypatch)
    with pytest.raises(SafetyViolation, match="was committed"):
        lose_a_disk_after_growth()


def recover_after_a_vote_for_an_added_replica():
    """Return the term in which replica 1 voted for replica 3, and its term after the loss of its disk."""
    cluster = ChangingScenario(3)

    def should_drop(sender_id, receiver_id, message):
        has_newer_term = getattr(message, "term", 0) > term
        is_hidden = has_newer_term and {sender_id, receiver_id} != {1, 3}
        return is_hidden or (has_phase(message, "joint") and receiver_id != 3)

    term = cluster.get_status(0).term
    cluster.drop_messages(should_drop)
    cluster.begin_change(1, 2, 3)
    cluster.start()
    cluster.wait_until(lambda: cluster.get_replica(3).log.replicas.phase == "joint")
    cluster.candidate_id = 3
    cluster.restart(0)
    cluster.network.blocked_links = {(0, 3), (3, 0)}
    cluster.wait_until(lambda: cluster.get_status(1).term > term)
    vote_term = cluster.get_status(1).term
    cluster.network.partition({0, 1, 2})
    cluster.wipe_and_restart(1)
    cluster.run_for(5)
    cluster.network.clear_faults()
    cluster.wait_until(lambda: cluster.get_status(1).role != "recovering")
    return vote_term, cluster.get_status(1).term


def test_recovery_finds_a_vote_for_an_added_replica(monkeypatch):
    vote_term, recovered_term = recover_after_a_vote_for_an_added_replica()
    assert recovered_term >= vote_term
    planted_bugs.poll_only_the_old_voters(monkeypatch)
    vote_term, recovered_term = recover_after_a_vote_for_an_added_replica()
    assert recovered_term < vote_term
