"""Corruption, full disks, and bounds on memory and restart work."""

import errno
from dataclasses import replace
from itertools import count

import msgspec
import pytest

from gpsl.consensus.environment import Clock, PeriodicTimer
from gpsl.consensus.interface import VerifyBlob, VerifyEntry
from gpsl.consensus.log_segments import CorruptLogError, get_segment_path, list_segments, scan_log
from gpsl.consensus.messages import RepairReply, RepairRequest
from gpsl.storage.blobs import find_blob, get_blob_path, list_blobs, load_blob
from gpsl.storage.files import StorageError
from gpsl.storage.packs import get_pack_path, list_packs, read_packed_blob
from tests.simulations.consensus import planted_bugs
from tests.simulations.consensus.cluster import SMALL_LIMITS, locate_record
from tests.simulations.consensus.scenario import Scenario

UNPACKED_LIMITS = replace(SMALL_LIMITS, pack_count=0)
with_and_without_packs = pytest.mark.parametrize(
    "limits", [SMALL_LIMITS, UNPACKED_LIMITS], ids=["pack", "file"]
)


def find_blob_path(node, digest):
    pack_number, _ = find_blob(node.file_system, digest)
    return get_blob_path(digest) if pack_number is None else get_pack_path(pack_number)


def commit_states(cluster, state_count, state_bytes=100):
    """Commit entries that each replace the previous entry's blob. Return the payloads and the last digest."""
    payloads, digests = [b"%d" % number for number in range(state_count)], []
    for payload in payloads:
        digests = cluster.commit(payload, [payload.ljust(state_bytes)], digests)
    cluster.run_for(3)
    return payloads, digests[0]


@pytest.mark.parametrize("replica_id", [0, 1])
@pytest.mark.parametrize("segment_position", [0, 1, -1])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_corrupt_log_record_is_reported_and_repaired(replica_id, segment_position, restarts, caplog):
    cluster = Scenario(3)
    payloads, _ = commit_states(cluster, 40)
    node = cluster.nodes[replica_id]
    path = get_segment_path(list_segments(node.file_system)[segment_position])
    node.corrupt_file(path, offset=20)
    if restarts:
        cluster.restart(replica_id)
    cluster.check_disks()
    cluster.wait_for_payloads(payloads)
    assert f"{path} is corrupt" in caplog.text


@pytest.mark.parametrize("segment_position", [0, 1])
def test_a_missing_segment_is_repaired(segment_position):
    cluster = Scenario(3)
    commit_states(cluster, 40)
    file_system = cluster.nodes[1].file_system
    file_system.delete(get_segment_path(list_segments(file_system)[segment_position]))
    cluster.check_disks()


@pytest.mark.parametrize("damage", ["corrupt_file", "delete"])
@with_and_without_packs
def test_a_damaged_blob_is_reported_and_repaired(damage, limits, caplog):
    cluster = Scenario(3, limits=limits)
    (digest,) = cluster.commit(b"entry", [b"state"])
    cluster.run_for(3)
    cluster.nodes[1].kill()
    getattr(cluster.nodes[1].file_system, damage)(find_blob_path(cluster.nodes[1], digest))
    cluster.wait_for_payloads([b"entry"])
    assert load_blob(cluster.nodes[1].file_system, digest) == b"state"
    assert digest.hex() in caplog.text


@pytest.mark.parametrize("replica_id", [0, 1], ids=["leader", "follower"])
def test_a_corrupt_record_that_the_application_reports_is_repaired_at_once(replica_id):
    cluster = Scenario(3, limits=replace(SMALL_LIMITS, scrub_interval=10**6))
    commit_states(cluster, 40)
    node = cluster.nodes[replica_id]
    expected_entries = [entry for entry, _ in scan_log(node.file_system, 1, 40)]
    node.corrupt_file(get_segment_path(list_segments(node.file_system)[1]), offset=20)
    cluster.run_for(3)
    with pytest.raises(CorruptLogError) as error:
        list(scan_log(node.file_system, 1, 40))
    node.process.replica._maintenance_timer = PeriodicTimer(Clock(), 1)
    node.process.replica._maintenance_timer.poll_expiry()  # Its clock stands still, so it never repeats.
    node.process.send_message(VerifyEntry(error.value.index))
    cluster.run_for(1)
    assert [entry for entry, _ in scan_log(node.file_system, 1, 40)] == expected_entries


@pytest.mark.parametrize("replica_id", [0, 1], ids=["leader", "follower"])
@with_and_without_packs
def test_a_corrupt_blob_that_the_application_reports_is_repaired(replica_id, limits):
    cluster = Scenario(3, limits=limits)
    (digest,) = cluster.commit(b"entry", [b"state"])
    cluster.run_for(1)
    node = cluster.nodes[replica_id]
    node.corrupt_file(find_blob_path(node, digest), offset=-1)
    node.process.send_message(VerifyBlob(digest))
    node.process.send_message(VerifyBlob(bytes(32)))
    cluster.run_for(3)
    assert load_blob(node.file_system, digest) == b"state"


@with_and_without_packs
def test_an_uncommitted_entry_whose_only_blob_is_corrupt_does_not_block_recovery(limits):
    cluster = Scenario(3, limits=limits)
    cluster.nodes[1].kill()
    cluster.nodes[2].kill()
    (digest,) = cluster.propose(0, b"uncommitted", [b"state"])
    cluster.run_for(3)
    cluster.nodes[0].corrupt_file(find_blob_path(cluster.nodes[0], digest))
    cluster.wait_for_payloads([])


@pytest.mark.parametrize("damaged_file", ["blob", "log"])
@with_and_without_packs
def test_a_single_replica_refuses_to_start_without_its_committed_data(damaged_file, limits):
    cluster = Scenario(1, limits=limits)
    _, digest = commit_states(cluster, 3)
    path = find_blob_path(cluster.nodes[0], digest) if damaged_file == "blob" else get_segment_path(1)
    cluster.nodes[0].corrupt_file(path, offset=-1 if damaged_file == "blob" else None)
    with pytest.raises(StorageError, match=f"{path} is corrupt.*backup"):
        cluster.restart(0)


@pytest.mark.parametrize("damage", ["record", "truncation", "blob"])
@pytest.mark.parametrize("first_count", [1, 3], ids=["single from the start", "single after a change"])
def test_a_single_replica_never_takes_a_delivered_entry_for_a_torn_write(damage, first_count):
    cluster = Scenario(first_count)
    node = cluster.nodes[0]
    cluster.request_change([node.address])
    cluster.wait_until(lambda: len(cluster.replicas.addresses) == 1)
    cluster.run_for(3)
    cluster.get_replica(0).log.write_checkpoint = lambda: None
    (digest,) = cluster.propose(0, b"entry", [b"state"])
    assert cluster.scheduler.run_until(lambda: cluster.get_payloads(0), interval=0.0001)
    node.kill(loses_power=True)
    path, start, _ = locate_record(node.file_system, len(cluster.checker.committed_entries))
    if damage == "record":
        node.corrupt_file(path, -1)
    elif damage == "truncation":
        node.file_system.truncate(path, start)
    else:
        node.corrupt_file(find_blob_path(node, digest), -1)
    snapshot = node.file_system.take_snapshot()
    with pytest.raises(StorageError, match=r"is corrupt.*backup"):
        node.start()
    assert node.file_system.read(path) == snapshot["log"][path.removeprefix("log/")].content


def test_a_leader_with_a_full_disk_reports_it_and_steps_down():
    cluster = Scenario(3)
    cluster.nodes[0].file_system.is_full = True
    cluster.propose(0, b"first", [b"state"])
    cluster.run_for(3)
    assert cluster.get_leader().replica_id != 0
    assert "No space left on device" in cluster.get_status(0).problem
    cluster.commit(b"second")
    cluster.nodes[0].file_system.is_full = False
    cluster.wait_for_payloads([b"first", b"second"])
    cluster.check_disks()


@with_and_without_packs
def test_a_power_loss_at_each_file_operation_loses_no_committed_entry(limits):
    for operation_count in count():
        cluster = Scenario(1, limits=limits)
        node = cluster.nodes[0]
        node.crash_and_restart = lambda node=node: node.kill(loses_power=True)
        node.file_system.operations_before_crash = operation_count
        digests = []
        for number in range(4):
            if node.process is not None:
                digests = cluster.propose(0, b"%d" % number, [b"state %d" % number], digests)
                cluster.run_for(0.8)
        if node.process is not None:
            break
        cluster.start()
        cluster.wait_for_convergence()
        cluster.commit(b"after the restart")
        cluster.check_disks()
    assert operation_count > 30


@with_and_without_packs
def test_memory_and_blobs_stay_bounded_with_a_dead_follower(limits):
    cluster = Scenario(3, limits=limits)
    cluster.nodes[2].kill()
    sent_bytes = []
    cluster.drop_messages(
        lambda _, receiver_id, message: (
            receiver_id == 2 and sent_bytes.append(len(getattr(message, "data", b"")))
        )
    )
    payloads, digest = commit_states(cluster, 100, state_bytes=50_000)
    assert sum(sent_bytes) <= SMALL_LIMITS.in_flight_bytes + 50_000
    assert len(cluster.get_replica(0).log._entries) <= SMALL_LIMITS.cache_entries
    if limits.pack_count:
        cluster.run_for(limits.pack_lifetime + 1)
    file_system = cluster.nodes[0].file_system
    assert list_blobs(file_system) == [digest]
    assert all(read_packed_blob(file_system, number, digest) for number in list_packs(file_system))
    assert len(list_packs(file_system)) <= 1
    cluster.wait_for_payloads(payloads)
    cluster.check_disks()
    cluster.commit(b"release", [], [digest])
    cluster.run_for(limits.pack_lifetime + 1)
    assert not any(list_blobs(node.file_system) or list_packs(node.file_system) for node in cluster.nodes)


def test_a_restart_without_peers_reads_each_old_segment_once(monkeypatch):
    cluster = Scenario(1)
    commit_states(cluster, 100)
    file_system, paths = cluster.nodes[0].file_system, []
    read = file_system.read
    monkeypatch.setattr(file_system, "read", lambda path, *size: paths.append(path) or read(path, *size))
    cluster.restart(0)
    old_paths = list(map(get_segment_path, list_segments(file_system)[:-1]))
    assert len(old_paths) > 4 and [path for path in paths if path in old_paths] == old_paths


def test_a_restart_with_peers_reads_only_the_last_segment(monkeypatch):
    cluster = Scenario(3)
    commit_states(cluster, 100)
    file_system, paths = cluster.nodes[0].file_system, []
    read = file_system.read
    monkeypatch.setattr(file_system, "read", lambda path, *size: paths.append(path) or read(path, *size))
    cluster.restart(0)
    segments = list_segments(file_system)
    assert len(segments) > 5
    assert {path for path in paths if path.startswith("log/")} == {get_segment_path(segments[-1])}


def test_a_leader_whose_disk_hangs_steps_down():
    cluster = Scenario(3)
    cluster.nodes[0].max_disk_delay = 10**9
    cluster.propose(0, b"first")
    cluster.wait_until(lambda: cluster.get_leader() not in (None, cluster.nodes[0]))
    cluster.commit(b"second")


@with_and_without_packs
def test_a_released_blob_is_kept_until_a_checkpoint_covers_the_release(limits, monkeypatch):
    def restart_without_checkpoint():
        cluster = Scenario(1, limits=limits)
        _, digest = commit_states(cluster, 1)
        cluster.commit(b"release", [], [digest])
        cluster.nodes[0].file_system.is_full = True
        cluster.run_for(limits.pack_lifetime + 3)
        cluster.nodes[0].kill()
        cluster.nodes[0].file_system.delete("commit")  # It would cover the release too.
        cluster.nodes[0].file_system.is_full = False
        cluster.wait_for_payloads([b"0", b"release"])

    restart_without_checkpoint()
    planted_bugs.collect_blobs_before_checkpoint(monkeypatch)
    with pytest.raises(StorageError, match="is missing"):
        restart_without_checkpoint()


def test_a_corrupt_record_is_repaired_from_a_replica_that_does_not_know_its_commit():
    """That replica may be unable to learn of the commit until the record is readable."""
    cluster = Scenario(3)
    cluster.nodes[2].kill()
    leader_log, follower_log = cluster.get_replica(0).log, cluster.get_replica(1).log
    index = leader_log.last_index + 1
    cluster.drop_messages(
        lambda _, __, message: (
            leader_log.commit_index >= index and not isinstance(message, RepairRequest | RepairReply)
        )
    )
    cluster.commit(b"entry")
    file_system = cluster.nodes[0].file_system
    path = get_segment_path(list_segments(file_system)[-1])
    cluster.nodes[0].corrupt_file(path, len(file_system.read(path)) - 1)
    cluster.wait_until(lambda: leader_log.corruption)
    cluster.wait_until(lambda: leader_log.corruption is None)
    assert follower_log.commit_index < index
    assert [entry.payload for entry, _ in scan_log(file_system, index, index)] == [b"entry"]


def test_a_corrupt_record_is_not_replaced_by_an_entry_of_another_term():
    cluster = Scenario(3)
    cluster.commit(b"entry")
    cluster.network.partition({0}, {1, 2})
    log, file_system = cluster.get_replica(0).log, cluster.nodes[0].file_system
    ((entry, _),) = scan_log(file_system, log.stable_index, log.stable_index)
    path = get_segment_path(list_segments(file_system)[-1])
    cluster.nodes[0].corrupt_file(path, len(file_system.read(path)) - 1)
    cluster.wait_until(lambda: log.corruption)
    log.repair_records([msgspec.structs.replace(entry, term=entry.term - 1, payload=b"stale")])
    cluster.run_for(2)
    assert log.corruption is not None
    cluster.network.clear_faults()
    cluster.wait_until(lambda: log.corruption is None)
    assert next(scan_log(file_system, entry.index, entry.index))[0] == entry


def count_leader_blobs_beside_a_stalled_follower(stall_follower):
    cluster = Scenario(3, limits=replace(SMALL_LIMITS, pack_bytes=0))
    digests = cluster.commit(b"first", [bytes(1000)])
    cluster.wipe_and_restart(1)
    stall_follower(cluster.nodes[1])
    for index in range(1, 41):
        digests = cluster.commit(b"%d" % index, [bytes([index]) * 1000], digests)
    cluster.run_for(3)
    assert cluster.get_status(1).role == "recovering"
    return len(list_blobs(cluster.nodes[0].file_system))


def test_a_leader_retains_no_blob_for_a_follower_with_a_full_disk():
    def fill_disk(node):
        node.file_system.is_full = True

    assert count_leader_blobs_beside_a_stalled_follower(fill_disk) == 1


def test_a_leader_retains_no_blob_for_a_follower_with_a_hung_disk():
    def hang_disk(node):
        node.draw_disk_delay = lambda: 1000

    assert count_leader_blobs_beside_a_stalled_follower(hang_disk) == 1


@pytest.mark.parametrize("replica_count", [1, 3])
def test_uncommitted_blobs_that_fill_every_disk_do_not_stop_the_cluster(replica_count):
    def limit_capacity(file_system):
        def write_within_capacity(path, offset, chunks):
            if path.startswith("blobs") and sum(map(len, chunks)) > file_system.get_free_bytes():
                raise OSError(errno.ENOSPC, "No space left on device")
            write(path, offset, chunks)

        write, file_system.write, file_system.capacity_bytes = file_system.write, write_within_capacity, 3500

    cluster = Scenario(replica_count, limits=replace(SMALL_LIMITS, stage_bytes=1000))
    _, digest = commit_states(cluster, 1, state_bytes=1000)
    for node in cluster.nodes:
        limit_capacity(node.file_system)
    for number in range(8):
        (digest,) = cluster.propose(0, b"state", [bytes([number]) * 1000], [digest])
    cluster.run_for(3)
    assert all("No space left" in node.process.status.problem for node in cluster.nodes)
    cluster.commit(b"last")
    cluster.wait_for_convergence()
