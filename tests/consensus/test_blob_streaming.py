"""Which blobs travel to which follower, and when."""

from collections import Counter, defaultdict
from dataclasses import replace
from random import Random

import pytest

from gpsl.consensus.interface import Propose
from gpsl.consensus.messages import BlobChunk, VoteReply, VoteRequest
from gpsl.errors import GpslError
from gpsl.storage.blobs import BLOB_DIRECTORY, list_blobs, load_blob
from tests.simulations.consensus.applications import build_blobs
from tests.simulations.consensus.cluster import SMALL_LIMITS
from tests.simulations.consensus.scenario import Scenario

BLOB_BYTES = 1000
DIRECT_LIMITS = replace(
    SMALL_LIMITS, batch_bytes=100, chunk_bytes=100, stage_bytes=200, early_blob_lifetime=5
)
LIMITS = replace(DIRECT_LIMITS, relayed_sizes=range(500, 2000))


def build_state(seed, blob_count=4):
    random = Random(seed)
    return [random.randbytes(BLOB_BYTES) for _ in range(blob_count)]


class MeteredScenario(Scenario):
    """Counts each replica's received blob bytes, and can limit the rates of links and of a sender."""

    def __init__(self, replica_count, limits=LIMITS):
        super().__init__(replica_count, limits=limits)
        self.received_bytes = defaultdict(Counter)
        self.sent_bytes = Counter()
        self.rates = {}
        """In bytes per election timeout, by sender id or by pair of sender and receiver."""
        self.should_drop = lambda sender_id, receiver_id, message: False
        self._idle_times = defaultdict(float)
        self.drop_messages(self._meter_message)
        can_send_data = self.network.can_send_data
        self.network.can_send_data = lambda *link: (
            can_send_data(*link)
            and self.nodes[link[1]].process
            and self._idle_times[link] <= self.scheduler.now + 0.02
        )

    def _meter_message(self, sender_id, receiver_id, message):
        if self.should_drop(sender_id, receiver_id, message):
            return True
        if isinstance(message, BlobChunk):
            self.received_bytes[receiver_id][message.digest] += len(message.data)
            self.sent_bytes[sender_id] += len(message.data)
            times, link = self._idle_times, (sender_id, receiver_id)
            for key in filter(self.rates.get, (sender_id, link)):
                times[key] = max(times[key], self.scheduler.now) + len(message.data) / self.rates[key]
            times[link] = max(times[link], times[sender_id])
            self.scheduler.schedule_at(
                max(times[link], self.scheduler.now), self.nodes[sender_id].advance_replica
            )
        return False

    def measure_commit(self, *arguments):
        start_time = self.scheduler.now
        self.commit(*arguments)
        return self.scheduler.now - start_time

    def check_blobs(self, digests, contents):
        for node in self.nodes:
            assert [load_blob(node.file_system, digest) for digest in digests] == contents


@pytest.mark.parametrize("replica_count", [1, 3])
def test_early_blobs_are_on_every_disk_before_the_proposal_and_are_not_sent_again(replica_count):
    cluster, state = MeteredScenario(replica_count), build_state(0)
    cluster.nodes[0].process.application.replicate_blobs(state[:3])
    cluster.commit(b"unrelated")
    cluster.run_for(3)
    cluster.check_blobs([digest for digest, _ in build_blobs(state[:3])], state[:3])
    digests = cluster.commit(b"entry", state)
    cluster.run_for(2 * LIMITS.early_blob_lifetime)
    cluster.check_blobs(digests, state)
    assert [*cluster.received_bytes.values()] == [dict.fromkeys(digests, BLOB_BYTES)] * (replica_count - 1)


def test_abandoned_early_blobs_are_deleted_and_can_still_be_proposed():
    cluster, state = MeteredScenario(3), build_state(0)
    cluster.nodes[0].process.application.replicate_blobs(state)
    cluster.run_for(LIMITS.early_blob_lifetime + 3)
    assert not any(list_blobs(node.file_system) for node in cluster.nodes)
    digests = cluster.commit(b"entry", state)
    cluster.run_for(1)
    cluster.check_blobs(digests, state)


def test_partial_blob_of_a_former_leader_is_deleted():
    cluster = MeteredScenario(3, DIRECT_LIMITS)
    cluster.should_drop = lambda _, __, message: isinstance(message, BlobChunk) and message.offset >= 500
    cluster.nodes[0].process.application.replicate_blobs(build_state(0, 1))
    cluster.run_for(0.5)
    assert all(node.file_system.list_directory(BLOB_DIRECTORY) for node in cluster.nodes)
    cluster.network.partition({0}, {1, 2})
    cluster.run_for(60)
    assert not any(node.file_system.list_directory(BLOB_DIRECTORY) for node in cluster.nodes)


@pytest.mark.parametrize("has_content", [False, True])
def test_a_referenced_blob_is_neither_sent_nor_written_again(has_content):
    cluster, state = MeteredScenario(3), build_state(0)
    digests = cluster.commit(b"first", state)
    cluster.run_for(3)
    cluster.received_bytes.clear()
    files = [dict(node.file_system.directories[BLOB_DIRECTORY]) for node in cluster.nodes]
    propose = cluster.nodes[0].process.application.propose
    propose(b"second", state if has_content else (), digests, () if has_content else digests)
    cluster.run_for(5)
    assert [cluster.get_payloads(index) for index in range(3)] == [[b"first", b"second"]] * 3
    assert not cluster.received_bytes
    assert [node.file_system.directories[BLOB_DIRECTORY] for node in cluster.nodes] == files


def test_a_blob_without_content_or_reference_is_refused():
    cluster = MeteredScenario(1)
    with pytest.raises(GpslError, match="no content or reference"):
        cluster.get_replica(0).handle_application_message(
            Propose(cluster.get_status(0).term, b"entry", [(bytes(32), None)], [])
        )


def test_the_leader_does_not_read_its_own_blobs_back_for_a_slower_follower(monkeypatch):
    cluster, digests = MeteredScenario(3), []
    cluster.rates[0, 2] = 2000
    monkeypatch.setattr(cluster.get_replica(0).log.blobs, "read_blob", None)
    for number in range(3):
        digests = cluster.commit(b"%d" % number, build_state(number), digests)
    cluster.wait_until(lambda: b"2" in cluster.get_payloads(2))
    assert not cluster.get_replica(0).raft.leader._blobs


def test_a_lost_chunk_costs_only_its_blob():
    cluster, state = MeteredScenario(3, DIRECT_LIMITS), build_state(0)
    lost_chunks = []

    def drop_one_chunk(_, receiver_id, message):
        if isinstance(message, BlobChunk) and receiver_id == 1 and message.offset and not lost_chunks:
            lost_chunks.append(message)
            return True
        return False

    cluster.should_drop = drop_one_chunk
    cluster.nodes[2].kill()
    digests = cluster.commit(b"entry", state)
    assert [cluster.received_bytes[1][digest] for digest in digests] == [1900, 1000, 1000, 1000]


def test_a_new_leader_sends_only_the_blobs_that_a_follower_lacks():
    cluster, state = MeteredScenario(5, DIRECT_LIMITS), build_state(0)
    last_digest = build_blobs(state)[-1][0]
    cluster.should_drop = lambda sender_id, receiver_id, message: (
        sender_id == 0
        and receiver_id > 1
        and isinstance(message, BlobChunk)
        and message.digest == last_digest
    )
    digests = cluster.propose(0, b"entry", state)
    cluster.run_for(2)
    cluster.nodes[0].kill(resets_connections=True)
    cluster.received_bytes.clear()
    cluster.elect_leader(1)
    cluster.wait_until(lambda: all(cluster.get_payloads(index) for index in range(1, 5)))
    assert cluster.received_bytes == {index: {digests[-1]: BLOB_BYTES} for index in (2, 3, 4)}


def test_a_new_leader_is_ready_before_its_follower_has_the_last_committed_state():
    cluster = MeteredScenario(3, DIRECT_LIMITS)
    cluster.should_drop = lambda _, receiver_id, message: receiver_id == 2 and isinstance(message, BlobChunk)
    cluster.drop_messages(lambda *route: route[:2] == (0, 2) or cluster._meter_message(*route))
    digests = cluster.commit(b"first", build_state(0))
    cluster.run_for(0.5)
    cluster.nodes[0].kill(resets_connections=True)
    cluster.wait_until(lambda: cluster.get_leader() is cluster.nodes[1], 2)
    cluster.nodes[1].process.application.propose(b"second", [], digests, digests)
    cluster.run_for(5)
    assert cluster.get_payloads(1) == [b"first"], "an entry needs a quorum with its own blobs"
    cluster.should_drop = lambda *_: False
    cluster.wait_for_payloads([b"first", b"second"])


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_slow_follower_skips_superseded_states_and_keeps_completing_others(is_wiped):
    cluster, digests = MeteredScenario(3), []
    cluster.rates[0, 2] = cluster.rates[1, 2] = 750
    if is_wiped:
        cluster.wipe_and_restart(2)
    for number in range(60):
        digests = cluster.commit(b"%d" % number, build_state(number), digests)
        cluster.run_for(0.2)
    assert cluster.get_status(2).role == "follower"
    assert len(cluster.get_payloads(2)) > 30
    assert len(cluster.received_bytes[2]) < len(cluster.received_bytes[1]) / 4
    cluster.wait_until(lambda: len(cluster.get_payloads(2)) == 60, 3 * 4 * BLOB_BYTES / 750)
    cluster.check_disks()


@pytest.mark.parametrize("replica_count", [3, 5])
def test_a_state_crosses_each_replicas_link_once(replica_count):
    cluster, state_bytes = MeteredScenario(replica_count), 40 * BLOB_BYTES
    cluster.rates = dict.fromkeys(range(replica_count), 4000)
    assert cluster.measure_commit(b"entry", build_state(0, 40)) < 1.2 * state_bytes / 4000
    cluster.run_for(1.5)
    assert all(cluster.get_payloads(index) for index in range(replica_count))
    assert cluster.sent_bytes[0] == max(cluster.sent_bytes.values()) == state_bytes
    assert {counts.total() for counts in cluster.received_bytes.values()} == {state_bytes}


@pytest.mark.parametrize(
    "slow_links",
    [[(0, 1)], [(0, 2)], [(1, 2)], [(1, 2), (2, 1)], [(0, 2), (1, 2), (2, 1)]],
    ids=str,
)
def test_slow_links_cost_less_than_a_second_copy(slow_links):
    cluster = MeteredScenario(3)
    cluster.rates = {0: 4000} | dict.fromkeys(slow_links, 100)
    assert cluster.measure_commit(b"entry", build_state(0, 40)) < 2.5 * 40 * BLOB_BYTES / 4000
    cluster.rates = {}
    cluster.wait_for_payloads([b"entry"])


@pytest.mark.parametrize("replica_count", [3, 5])
def test_the_death_of_a_relay_costs_only_the_blobs_that_it_had(replica_count):
    cluster = MeteredScenario(replica_count)
    cluster.rates = dict.fromkeys(range(replica_count), 4000)
    cluster.scheduler.schedule(4, cluster.nodes[1].kill)
    assert cluster.measure_commit(b"entry", build_state(0, 40)) < 1.8 * 40 * BLOB_BYTES / 4000
    assert len(cluster.checker.leader_names) == 1


def test_a_follower_does_not_keep_blobs_for_a_dead_one():
    cluster = MeteredScenario(3)
    can_send_data = cluster.network.can_send_data
    cluster.network.can_send_data = lambda *link: link != (1, 2) and can_send_data(*link)
    cluster.commit(b"entry", build_state(0))
    assert cluster.get_replica(1)._outboxes[2].items
    cluster.run_for(60)
    assert not cluster.get_replica(1)._outboxes[2].items


def test_a_follower_with_a_hung_disk_holds_a_bounded_number_of_blobs():
    cluster, digests = MeteredScenario(3, replace(LIMITS, unwritten_bytes=3 * BLOB_BYTES)), []
    cluster.nodes[2].draw_disk_delay = lambda: 1000
    for number in range(5):
        digests = cluster.commit(b"%d" % number, build_state(number, 10), digests)
    assert cluster.received_bytes[2].total() < (3 + 2 + 1) * BLOB_BYTES, (
        "the limit, and a blob of each sender"
    )


@pytest.mark.parametrize("replica_count", [3, 5])
def test_content_that_does_not_match_its_digest_is_never_committed(replica_count):
    cluster = MeteredScenario(replica_count)
    term = cluster.get_status(0).term
    blobs = [(build_blobs([b"other"])[0][0], build_state(0)[0])]
    cluster.nodes[0].process.send_message(Propose(term, b"corrupt", blobs, []))
    cluster.wait_until(lambda: cluster.get_leader() and cluster.get_leader().process.status.term > term, 100)
    cluster.commit(b"intact", build_state(1))
    cluster.wait_for_payloads([b"intact"])


def test_a_restarted_replica_does_not_delay_the_commit_of_a_state():
    cluster = MeteredScenario(3)
    cluster.nodes[2].kill()
    digests = cluster.commit(b"first", build_state(0, 40))
    cluster.run_for(2)
    cluster.rates = dict.fromkeys(range(3), 4000)
    cluster.scheduler.schedule(2, cluster.nodes[2].start)
    cluster.sent_bytes.clear()
    cluster.commit(b"second", build_state(1, 40), digests)
    assert cluster.sent_bytes[0] < 41 * BLOB_BYTES
    cluster.wait_until(lambda: cluster.get_status(2).role == "follower", 1)
    cluster.wait_for_payloads([b"first", b"second"])


def test_a_restarted_replica_gets_the_state_that_a_hung_follower_cannot_commit():
    cluster = MeteredScenario(3, replace(LIMITS, unwritten_bytes=3 * BLOB_BYTES))
    cluster.nodes[2].kill()
    cluster.run_for(2)
    cluster.rates[0], cluster.nodes[1].draw_disk_delay = 4000, lambda: 1000
    cluster.scheduler.schedule(0.5, cluster.nodes[2].start)
    cluster.commit(b"entry", build_state(0, 20))


@pytest.mark.parametrize("delays_chunks", [False, True])
def test_heartbeats_that_a_state_delays_cause_no_election(delays_chunks):
    cluster = MeteredScenario(3)
    if delays_chunks:
        cluster.nodes[2].kill()
    cluster.rates[0] = 4000
    cluster.propose(0, b"entry", build_state(0, 40))
    cluster.run_for(2)
    cluster.should_drop = lambda _, __, message: (
        delays_chunks or not isinstance(message, BlobChunk | VoteRequest | VoteReply)
    )
    cluster.run_for(3)
    cluster.should_drop = lambda *_: False
    cluster.wait_until(lambda: cluster.get_payloads(0))
    assert len(cluster.checker.leader_names) == 1


def test_a_new_leader_sends_its_first_state_once_although_a_follower_lacks_the_previous_one():
    cluster = MeteredScenario(5)
    cluster.should_drop = lambda _, receiver_id, message: receiver_id == 4 and isinstance(message, BlobChunk)
    digests = cluster.commit(b"first", build_state(0))
    cluster.run_for(3)
    cluster.nodes[0].kill(resets_connections=True)
    cluster.should_drop = lambda *route: isinstance(route[2], BlobChunk) and route[2].digest in digests
    cluster.wait_until(cluster.get_leader)
    cluster.run_for(0.5)
    cluster.sent_bytes.clear()
    cluster.commit(b"second", build_state(1, 20), digests)
    cluster.wait_until(lambda: b"second" in cluster.get_payloads(4))
    assert cluster.sent_bytes[cluster.get_leader().replica_id] == 20 * BLOB_BYTES
