"""Corruption on every replica at once, and gaps in a log at start. Times are in election timeouts."""

from dataclasses import replace

import pytest

from gpsl.consensus.interface import Entry, OverrideRecovery
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.log_segments import LogWriter, _encode_entry, scan_intact_records
from gpsl.storage.blobs import get_blob_path, load_blob
from tests.simulations.consensus.cluster import SMALL_LIMITS, locate_record
from tests.simulations.consensus.file_system import SimulatedFileSystem
from tests.simulations.consensus.scenario import Scenario

PAYLOADS = [b"%d" % number for number in range(12)]


@pytest.fixture
def without_checkpoints(monkeypatch):
    monkeypatch.setattr(ReplicatedLog, "write_checkpoint", lambda self: None)


def commit_and_cut_power(replica_count=3):
    """Return the cluster and the index of its last entry."""
    cluster = Scenario(replica_count)
    for payload in PAYLOADS:
        cluster.commit(payload)
    cluster.run_for(3)
    for node in cluster.nodes:
        node.kill(loses_power=True)
    return cluster, len(cluster.checker.committed_entries)


def corrupt_record(node, index, offset=-1):
    path, start, end = locate_record(node.file_system, index)
    node.corrupt_file(path, range(start, end)[offset])


@pytest.mark.parametrize("offset", [0, 3, 5, 8, -1], ids=["length", "length-high", "crc", "version", "entry"])
@pytest.mark.parametrize("distances", [(9, 6, 3), (2, 1, 0)], ids=["scattered", "last"])
@pytest.mark.parametrize("has_checkpoint", [True, False])
def test_another_corrupt_record_on_each_replica_loses_nothing(offset, distances, has_checkpoint, request):
    if not has_checkpoint:
        request.getfixturevalue("without_checkpoints")
    cluster, last_index = commit_and_cut_power()
    for node, distance in zip(cluster.nodes, distances, strict=True):
        corrupt_record(node, last_index - distance, offset)
    cluster.wait_for_payloads(PAYLOADS)
    cluster.commit(b"after the repair")
    cluster.check_disks()


def test_one_intact_copy_of_each_record_is_enough(without_checkpoints):
    cluster, last_index = commit_and_cut_power()
    for index in range(last_index - 9, last_index):
        for node in cluster.nodes:
            if index % 3 != node.replica_id:
                corrupt_record(node, index)
    cluster.wait_for_payloads(PAYLOADS)
    cluster.check_disks()


def test_a_gap_that_begins_before_the_checkpoint_is_filled(request):
    cluster, checkpoint_index = commit_and_cut_power()
    request.getfixturevalue("without_checkpoints")
    cluster.wait_for_payloads(PAYLOADS)
    cluster.commit(b"after the checkpoint")
    cluster.run_for(1)
    cluster.nodes[0].kill()
    for index in (checkpoint_index, checkpoint_index + 1):
        corrupt_record(cluster.nodes[0], index)
    cluster.wait_for_payloads([*PAYLOADS, b"after the checkpoint"])
    cluster.check_disks()


def test_a_replica_keeps_its_intact_records_while_its_peers_are_down(without_checkpoints):
    cluster, last_index = commit_and_cut_power()
    node = cluster.nodes[0]
    corrupt_record(node, last_index - 5)
    for _ in range(2):
        cluster.restart(0)
        cluster.run_for(20)
    assert len(node.list_intact_entries()) == last_index - 1
    assert "waiting for the copy of replica 1 or replica 2" in cluster.get_status(0).problem
    cluster.wait_for_payloads(PAYLOADS)


def test_a_committed_record_without_any_copy_is_reported_until_an_override(without_checkpoints):
    cluster, last_index = commit_and_cut_power()
    for node in cluster.nodes:
        corrupt_record(node, last_index - 5)
    cluster.start()
    cluster.run_for(20)
    del cluster.checker.committed_entries[last_index - 6 :]
    for node in cluster.nodes:
        assert "no other replica has an intact copy" in node.process.status.problem
        assert len(node.list_intact_entries()) == last_index - 1
        node.process.send_message(OverrideRecovery())
    cluster.wait_for_payloads(PAYLOADS[:-6])


@pytest.mark.parametrize("has_leader", [True, False])
def test_uncommitted_records_behind_a_torn_one_are_discarded(has_leader):
    """With a leader, the dead replica 4 need not answer."""
    cluster = Scenario(5)
    cluster.network.partition({1, 2, 3, 4})
    for payload in PAYLOADS[:3]:
        cluster.propose(0, payload)
    cluster.run_for(0.5)
    last_index = cluster.get_replica(0).log.last_index
    for node in [cluster.nodes[0], cluster.nodes[4]] if has_leader else cluster.nodes:
        node.kill(loses_power=True)
    corrupt_record(cluster.nodes[0], last_index - 1)
    cluster.run_for(5)
    cluster.network.clear_faults()
    cluster.nodes[0].start() if has_leader else cluster.start()
    cluster.wait_until(lambda: cluster.nodes[0].get_role() in ("follower", "leader"))
    cluster.wait_for_payloads([] if has_leader else PAYLOADS[:1])


def test_another_corrupt_blob_of_the_last_entry_on_each_replica_loses_nothing(without_checkpoints):
    cluster = Scenario(3, limits=replace(SMALL_LIMITS, pack_count=0))
    contents = [b"state 0", b"state 1", b"state 2"]
    digests = cluster.commit(b"entry", contents)
    cluster.run_for(1)
    for node, digest in zip(cluster.nodes, digests, strict=True):
        node.kill(loses_power=True)
        node.corrupt_file(get_blob_path(digest))
    cluster.nodes[0].start()
    cluster.run_for(20)
    cluster.wait_for_payloads([b"entry"])
    for node in cluster.nodes:
        assert [load_blob(node.file_system, digest) for digest in digests] == contents


def test_a_record_inside_a_corrupt_payload_is_not_taken_for_the_next_one():
    file_system = SimulatedFileSystem(None)
    embedded_record = _encode_entry(Entry(1, 2, b"embedded"), 0)
    entries = [Entry(1, 1, embedded_record), Entry(1, 2, b"real")]
    LogWriter(file_system).append(entries, 0)
    path, _, end = locate_record(file_system, 1)
    file_system.corrupt_file(path, end - 1)
    assert [entry for entry, _ in scan_intact_records(file_system, 1)] == entries[1:]
