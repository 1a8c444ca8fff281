"""Leadership transfer and ReadIndex on the simulated cluster."""

from dataclasses import replace

import pytest

from gpsl.consensus.blobs.store import LANE_COUNT
from gpsl.consensus.interface import ConfirmLeadership, LeadershipConfirmed, ReportHealth, TransferLeadership
from gpsl.consensus.messages import Append
from tests.simulations.consensus.cluster import SMALL_LIMITS
from tests.simulations.consensus.scenario import Scenario

TAKEOVER_TIMEOUT = 15 / 0.4


def commit_continuously(cluster, duration):
    """Propose one entry at a time, as synchronous training does."""

    def is_delivered():
        return not leader or payload in cluster.get_payloads(leader.replica_id)

    deadline = cluster.scheduler.now + duration
    while cluster.scheduler.now < deadline:
        leader, payload = cluster.get_leader(), b"%f" % cluster.scheduler.now
        if leader:
            cluster.propose(leader.replica_id, payload)
        cluster.run_for(0.01)
        cluster.scheduler.run_until(is_delivered, 5)


def record_confirmations(cluster, replica_id):
    read_ids, application = [], cluster.nodes[replica_id].process.application
    handle_output = application.handle_output
    application.handle_output = lambda output: (
        read_ids.append(output.read_id) if isinstance(output, LeadershipConfirmed) else handle_output(output)
    )
    return read_ids


@pytest.mark.parametrize("replica_count", [3, 5])
def test_leader_with_a_slow_disk_is_replaced_once(replica_count):
    cluster = Scenario(replica_count)
    cluster.nodes[0].max_disk_delay = 2.5
    commit_continuously(cluster, TAKEOVER_TIMEOUT)
    assert cluster.get_leader().replica_id != 0
    commit_continuously(cluster, 2 * TAKEOVER_TIMEOUT)
    assert len(cluster.checker.leader_names) == 2


def test_equally_slow_disks_cause_no_election():
    cluster = Scenario(3)
    for node in cluster.nodes:
        node.max_disk_delay = 2.5
    commit_continuously(cluster, 10 * TAKEOVER_TIMEOUT)
    assert len(cluster.checker.leader_names) == 1


def test_leader_writes_large_blobs_in_order_in_a_few_lanes():
    cluster = Scenario(3, limits=replace(SMALL_LIMITS, stage_bytes=1000))
    cluster.nodes[0].max_disk_delay = 0.5
    digests = [cluster.propose(0, b"entry", [bytes([number]) * 1000])[0] for number in range(32)]
    cluster.wait_until(lambda: len(cluster.get_payloads(0)) == 32)
    written_digests = list(map(bytes.fromhex, cluster.nodes[0].file_system.list_directory("blobs")))
    for lane_digests in (digests[lane::LANE_COUNT] for lane in range(LANE_COUNT)):
        assert [digest for digest in written_digests if digest in lane_digests] == lane_digests


def test_hung_disks_of_a_majority_are_named_in_their_statuses():
    cluster = Scenario(3)
    for node in cluster.nodes[1:]:
        node.max_disk_delay = 10**9
    cluster.propose(0, b"never committed")
    cluster.run_for(TAKEOVER_TIMEOUT)
    assert ["may hang" in cluster.get_status(index).problem for index in range(3)] == [False, True, True]


def test_leader_with_a_problem_waits_for_a_ready_follower():
    cluster = Scenario(5)
    for node in cluster.nodes[1:]:
        node.process.send_message(ReportHealth(False))
    cluster.run_for(1)
    cluster.nodes[0].process.send_message(ReportHealth(True, "the trainer process has stopped"))
    cluster.run_for(TAKEOVER_TIMEOUT)
    assert cluster.get_leader() is cluster.nodes[0]
    cluster.nodes[3].process.send_message(ReportHealth(True))
    cluster.run_for(TAKEOVER_TIMEOUT)
    assert cluster.get_leader() is cluster.nodes[3]
    assert len(cluster.checker.leader_names) == 2


@pytest.mark.parametrize("delay", [0, 0.02, 0.04, 0.06, 0.08, 0.1, 0.2, 0.3])
@pytest.mark.parametrize("slow_id", [0, 1], ids=["leader", "successor"])
def test_only_ready_replica_leads_although_its_disk_is_slow(slow_id, delay):
    cluster = Scenario(3)
    cluster.run_for(delay)
    for replica_id in {0, 1, 2} - {slow_id}:
        raft = cluster.get_replica(replica_id).raft
        raft.is_application_ready, raft.application_problem = False, "it has another build"
    cluster.nodes[slow_id].draw_disk_delay = lambda: 3
    commit_continuously(cluster, 2 * TAKEOVER_TIMEOUT)
    assert cluster.get_leader() is cluster.nodes[slow_id]
    assert len(cluster.checker.leader_names) == 1 + slow_id


def test_transfer_waits_for_the_log_of_the_successor():
    cluster = Scenario(3)
    cluster.drop_messages(lambda _, receiver_id, message: receiver_id == 2 and isinstance(message, Append))
    cluster.commit(b"first")
    cluster.nodes[0].process.send_message(TransferLeadership(cluster.get_status(0).term, 2, "test"))
    cluster.propose(0, b"ignored")
    cluster.run_for(1)
    cluster.drop_messages(lambda *_: False)
    cluster.run_for(2)
    assert cluster.get_leader() is cluster.nodes[2]
    cluster.wait_for_payloads([b"first"])


def test_deposed_leader_confirms_no_read():
    cluster = Scenario(3)
    read_ids, process = record_confirmations(cluster, 0), cluster.nodes[0].process
    process.send_message(ConfirmLeadership(1))
    cluster.run_for(0.1)
    assert read_ids == [1]
    cluster.network.partition({0}, {1, 2})
    process.pause()
    cluster.wait_until(lambda: cluster.get_leader() is not cluster.nodes[0])
    cluster.commit(b"unknown to replica 0")
    process.resume()
    process.send_message(ConfirmLeadership(2))
    cluster.run_for(0.5)
    assert cluster.get_status(0).role == "leader"
    cluster.wait_for_payloads([b"unknown to replica 0"])
    assert read_ids == [1]
