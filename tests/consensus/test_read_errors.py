"""A failed read deletes nothing, and a bad sector is repaired. Times are in election timeouts."""

import errno

import pytest

from gpsl.consensus.interface import OverrideRecovery
from gpsl.consensus.log_segments import get_segment_path, list_segments
from gpsl.storage.blobs import BLOB_DIRECTORY, load_blob
from gpsl.storage.files import StorageError
from gpsl.storage.packs import list_packs
from tests.consensus.test_disk_faults import commit_states, find_blob_path, with_and_without_packs
from tests.simulations.consensus.cluster import SMALL_LIMITS
from tests.simulations.consensus.scenario import Scenario

OUTAGE_DURATION = 30


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("prefix", ["", "blobs", "log", "checkpoint", "vote"])
@pytest.mark.parametrize("error_number", [errno.EIO, errno.ENOENT])
@pytest.mark.parametrize("restarts", [False, True])
def test_read_errors_on_every_replica_lose_nothing(replica_count, prefix, error_number, restarts):
    cluster = Scenario(replica_count)
    payloads, old_digest = commit_states(cluster, 3)
    (digest,) = cluster.commit(b"last", [b"state"], [old_digest])  # No record states its commit.
    for node in cluster.nodes:
        node.file_system.fail_reads(prefix, error_number)
        if restarts:
            cluster.restart(node.replica_id)
    cluster.run_for(OUTAGE_DURATION)
    for node in cluster.nodes:
        node.file_system.restore_reads()
    cluster.wait_for_payloads([*payloads, b"last"])
    cluster.check_disks()
    assert {load_blob(node.file_system, digest) for node in cluster.nodes} == {b"state"}


@with_and_without_packs
def test_an_unreadable_blob_stays_until_its_replacement_is_durable(limits):
    cluster = Scenario(3, limits=limits)
    _, digest = commit_states(cluster, 1)
    file_system = cluster.nodes[1].file_system
    file_system.fail_reads(BLOB_DIRECTORY)
    cluster.get_replica(1).log.blobs.read_blob(digest, lambda _: None)
    file_system.is_full = True
    cluster.run_for(OUTAGE_DURATION)
    file_system.restore_reads()
    assert load_blob(file_system, digest)


@pytest.mark.parametrize("position", [0, -1], ids=["old", "last"])
@pytest.mark.parametrize("restarts", [False, True])
def test_bad_sectors_in_the_logs_of_a_majority_are_repaired(position, restarts, caplog):
    cluster = Scenario(3)
    payloads, _ = commit_states(cluster, 40)
    for node, offset in zip(cluster.nodes[1:], (100, -1), strict=True):
        path = get_segment_path(list_segments(node.file_system)[position])
        node.corrupt_file(path, offset, is_unreadable=True)
        if restarts:
            cluster.restart(node.replica_id)
    cluster.commit(b"last")
    cluster.wait_for_payloads([*payloads, b"last"])
    cluster.check_disks()
    assert f"{path} is unreadable (Input/output error)" in caplog.text


@pytest.mark.parametrize("name", ["vote", "checkpoint", "blob"])
@pytest.mark.parametrize("restarted_ids", [[1], [0, 1, 2]])
def test_a_bad_sector_in_another_file_is_repaired(name, restarted_ids):
    cluster = Scenario(3)
    payloads, digest = commit_states(cluster, 3)
    node = cluster.nodes[1]
    node.corrupt_file(find_blob_path(node, digest) if name == "blob" else name, is_unreadable=True)
    for replica_id in restarted_ids:
        cluster.restart(replica_id)
    cluster.wait_for_payloads(payloads)
    cluster.check_disks()
    assert not node.has_corruption()


@pytest.mark.parametrize("name", ["log", "blob"])
def test_only_the_operator_discards_an_unreadable_entry_without_another_copy(name):
    cluster = Scenario(3)
    cluster.run_for(3)
    cluster.network.partition({0})
    (digest,) = cluster.propose(0, bytes(200), [b"state"])
    cluster.run_for(0.5)
    node = cluster.nodes[0]
    path = find_blob_path(node, digest) if name == "blob" else get_segment_path(1)
    node.corrupt_file(path, -1, is_unreadable=True)
    for replica_id in range(3):
        cluster.restart(replica_id)
    cluster.network.clear_faults()
    cluster.run_for(OUTAGE_DURATION)
    assert f"{path} is unreadable" in cluster.get_status(0).problem
    assert "override-recovery --replica 0" in cluster.get_status(0).problem
    node.process.send_message(OverrideRecovery())
    cluster.wait_for_payloads([])


@pytest.mark.parametrize("damage", ["corrupt_file", "delete"])
@pytest.mark.parametrize("position", [0, 1])
def test_a_single_replica_refuses_to_start_with_a_damaged_old_segment(damage, position):
    cluster = Scenario(1)
    commit_states(cluster, 40)
    file_system = cluster.nodes[0].file_system
    getattr(file_system, damage)(get_segment_path(list_segments(file_system)[position]))
    file_system.sync("log")
    with pytest.raises(StorageError, match=r"is corrupt or missing.*backup"):
        cluster.restart(0)


def test_a_slow_copy_of_an_idle_directory_has_every_blob():
    cluster = Scenario(1)
    payloads, digest = commit_states(cluster, 3)
    node = cluster.nodes[0]
    listed_names = node.file_system.list_directory(BLOB_DIRECTORY)
    cluster.run_for(3 * SMALL_LIMITS.pack_lifetime)
    backup = node.file_system.take_snapshot()
    backup[BLOB_DIRECTORY] = {
        name: file for name, file in backup[BLOB_DIRECTORY].items() if name in listed_names
    }
    node.replace_disk(backup)
    cluster.wait_for_payloads(payloads)
    cluster.run_for(3 * SMALL_LIMITS.pack_lifetime)
    cluster.commit(b"release", [], [digest])
    cluster.run_for(5)
    assert not list_packs(node.file_system)
