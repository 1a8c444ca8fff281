"""Lost majorities, corrupt files and full disks on real processes."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile

import pytest

from gpsl.consensus.log_segments import read_entries
from gpsl.consensus.metadata import LogSummary, read_metadata
from gpsl.ledger.chain import ChainFile
from gpsl.protocol import operator_messages as api
from gpsl.storage.blobs import find_blob, get_blob_path, read_blob
from gpsl.storage.files import LocalFileSystem, StorageError
from tests.end_to_end.cluster import CLIENT_COUNT, Cluster, assert_same_result
from tests.end_to_end.command import wait_until

TASK = {"is_random": True, "optimizer": "adamw", "scheduler": "cosine"}
OBSERVATION_S = 3


@pytest.fixture(scope="module")
def expected(shared_cluster):
    return shared_cluster.train(TASK, epochs=2)


@pytest.fixture
def replicated(tmp_path):
    with Cluster(tmp_path, replica_count=3, round_trip_ms=20) as cluster:
        yield cluster


def get_roles(cluster):
    """Return the leader's id and the two followers' ids."""
    leader = cluster.wait_until(lambda status: True).replica_id
    return leader, *(replica for replica in range(3) if replica != leader)


def wait_for_replica(cluster, replica, predicate):
    def get_matching_status():
        status = cluster.get_statuses()[replica]
        return not isinstance(status, str) and predicate(status) and status

    return cluster.poll_until(get_matching_status)


def wait_for_catch_up(cluster, step):
    for replica in range(cluster.processes.replica_count):
        wait_for_replica(
            cluster, replica, lambda s: s.role != "recovering" and s.run and s.run.committed_steps >= step
        )


def wait_for_checkpoints(cluster):
    """Wait until each replica's checkpoint covers the entries that the leader has applied."""
    index = cluster.wait_until(lambda status: True).applied_index
    file_systems = [
        LocalFileSystem(cluster.directory.get_replica_state(replica) / "consensus") for replica in range(3)
    ]
    cluster.poll_until(
        lambda: all(read_metadata(files, LogSummary)[0].index >= index for files in file_systems)
    )


def get_client_link_counts(cluster):
    paths = sorted(cluster.directory.records.glob(f"*/{cluster.run_id.hex()}/chain"))
    assert len(paths) == CLIENT_COUNT
    return [ChainFile(path).get_link_count() for path in paths]


def read_log(cluster, replica):
    return (cluster.directory.logs / f"replica-{replica}.log").read_text()


def scan_replica_log(cluster, replica, last_index):
    """Return the entries up to `last_index`. Raise on a corrupt record."""
    return list(read_entries(cluster.directory.get_replica_state(replica) / "consensus", 1, last_index))


def corrupt_file(path, fraction=0.5):
    """Invert one byte. A running replica may have collected the file, if it is an unreferenced blob."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        offset = file.seek(int(file.seek(0, os.SEEK_END) * fraction))
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0xFF]))


def list_replica_files(cluster, replica, pattern):
    paths = sorted(cluster.directory.get_replica_state(replica).glob(pattern))
    assert paths
    return paths


@pytest.mark.slow
def test_minority_commits_nothing_and_releases_no_weights(expected, replicated):
    cluster, processes = replicated, replicated.processes
    cluster.start_run(TASK, pause_step=20, epochs=2)
    wait_for_catch_up(cluster, 20)
    leader, *followers = get_roles(cluster)
    with cluster.freeze_clients([0]):  # Windows 10 and 11 are in flight when the majority stops.
        cluster.resume_run()
        cluster.wait_until(lambda status: status.leader.awaited_count == 1)
        for follower in followers:
            processes.signal_replica(follower, signal.SIGSTOP)
    cluster.sleep(OBSERVATION_S)
    assert wait_for_replica(cluster, leader, lambda s: s.role != "leader").run.committed_steps == 20
    assert max(get_client_link_counts(cluster)) == 11
    for follower in followers:
        processes.signal_replica(follower, signal.SIGCONT)
    assert_same_result(cluster.finish_run(), expected)


@pytest.mark.slow
def test_wiped_replica_and_lagging_replica_never_form_a_majority(expected, replicated):
    cluster, processes = replicated, replicated.processes
    cluster.start_run(TASK, pause_step=10, epochs=2)
    wait_for_catch_up(cluster, 10)
    leader, wiped, lagging = get_roles(cluster)
    processes.signal_replica(lagging, signal.SIGSTOP)
    cluster.resume_run(40)
    processes.signal_replica(leader, signal.SIGSTOP)
    processes.kill_replica(wiped)
    shutil.rmtree(cluster.directory.get_replica_state(wiped))
    processes.start_replica(wiped)
    processes.signal_replica(lagging, signal.SIGCONT)
    assert str(leader) in wait_for_replica(cluster, wiped, lambda status: status.problem).problem
    cluster.sleep(OBSERVATION_S)
    statuses = cluster.get_statuses()
    assert statuses[wiped].role == "recovering"
    assert statuses[lagging].role != "leader"
    processes.signal_replica(leader, signal.SIGCONT)
    cluster.resume_run()
    assert_same_result(cluster.finish_run(), expected)
    wait_for_catch_up(cluster, 101)


@pytest.mark.slow
@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "running"])
@pytest.mark.parametrize("pattern", ["consensus/log/*", "consensus/blobs/*", "chains/*", "snapshot"])
def test_corrupt_file_of_the_leader_costs_time_only(expected, replicated, pattern, is_restarted):
    cluster, processes = replicated, replicated.processes
    cluster.start_run(TASK, pause_step=40, epochs=2)
    wait_for_catch_up(cluster, 40)
    leader, *_ = get_roles(cluster)
    cluster.poll_until(lambda: (cluster.directory.get_replica_state(leader) / "snapshot").exists())
    if is_restarted:
        processes.kill_replica(leader)
    # A pack may hold the blobs of several windows, and only the last window's state is still read.
    fractions = [eighth / 8 for eighth in range(1, 8)] if "blobs" in pattern else [0.5]
    for path in list_replica_files(cluster, leader, pattern):
        for fraction in fractions:
            corrupt_file(path, fraction)
    if is_restarted:
        processes.start_replica(leader)
        wait_for_catch_up(cluster, 40)
    cluster.resume_run()
    assert_same_result(cluster.finish_run(), expected)
    wait_for_catch_up(cluster, 101)
    if pattern.startswith("consensus"):
        assert "corrupt" in read_log(cluster, leader)


@pytest.mark.slow
@pytest.mark.parametrize("is_training", [False, True], ids=["paused", "training"])
def test_wiped_follower_catches_up_from_a_leader_with_a_corrupt_log_record(expected, replicated, is_training):
    cluster, processes = replicated, replicated.processes
    cluster.start_run(TASK, pause_step=40, epochs=2)
    wait_for_catch_up(cluster, 40)
    wait_for_checkpoints(cluster)  # A restart then skips the old records.
    for action in (processes.kill_replica, processes.start_replica):  # This empties the entry caches.
        for replica in range(3):
            action(replica)
    wait_for_catch_up(cluster, 40)
    leader, wiped, _ = get_roles(cluster)
    (segment,) = list_replica_files(cluster, leader, "consensus/log/*")
    intact_entries = scan_replica_log(cluster, leader, 20)  # Each of the 20 windows has an entry.
    corrupt_file(segment, 0.3)
    if is_training:
        cluster.call_leader(api.ResumeRun())
    processes.kill_replica(wiped)
    shutil.rmtree(cluster.directory.get_replica_state(wiped))
    processes.start_replica(wiped)
    wait_for_catch_up(cluster, 40)
    if not is_training:
        cluster.resume_run()
    assert_same_result(cluster.finish_run(), expected)
    wait_for_catch_up(cluster, 101)
    assert "corrupt" in read_log(cluster, leader)
    for replica in range(3):
        assert scan_replica_log(cluster, replica, 20) == intact_entries


@pytest.mark.slow
def test_corrupt_log_record_and_blobs_are_named_and_fetched_again(expected, replicated):
    cluster, processes = replicated, replicated.processes
    cluster.start_run(TASK, pause_step=40, epochs=2)
    wait_for_catch_up(cluster, 40)
    leader, *_ = get_roles(cluster)
    processes.kill_replica(leader)
    (segment,) = list_replica_files(cluster, leader, "consensus/log/*")
    corrupt_file(segment, 0.9)
    for path in list_replica_files(cluster, leader, "consensus/blobs/*"):
        corrupt_file(path)
    processes.start_replica(leader)
    wait_for_catch_up(cluster, 40)
    assert segment.name in read_log(cluster, leader)
    assert "blob blobs/" in read_log(cluster, leader)
    new_leader, *followers = get_roles(cluster)
    processes.kill_replica(next(r for r in (new_leader, *followers) if r != leader))
    cluster.resume_run()  # The majority now includes the repaired replica.
    assert_same_result(cluster.finish_run(), expected)


@pytest.mark.slow
def test_corrupt_data_that_only_an_operator_reads_is_repaired(replicated):
    cluster = replicated
    cluster.start_run(TASK, pause_step=40, epochs=2, checkpoint_interval_steps=10)
    wait_for_catch_up(cluster, 40)
    leader, *_ = get_roles(cluster)
    digest = cluster.call_leader(api.ListRuns(), api.RunList).runs[-1].checkpoints[0].state_digest
    directory = cluster.directory.get_replica_state(leader) / "consensus"
    cluster.poll_until(lambda: find_blob(LocalFileSystem(directory), digest)[0] is None)
    requests = {api.LedgerPage: api.ReadLedger(1), api.Blob: api.ReadBlob(digest)}

    def read_local_copies():
        with contextlib.suppress(StorageError):
            return scan_replica_log(cluster, leader, 20), read_blob(directory, digest)

    expected_entries, expected_blob = read_local_copies()
    corrupt_file(list_replica_files(cluster, leader, "consensus/log/*")[0], 0.3)
    corrupt_file(directory / get_blob_path(digest))
    for path in directory.glob("blobs/pack-*"):  # The blob's former pack still has a copy.
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as pack:
            pack_content = pack.read()
            pack.seek(0)
            pack.write(pack_content.replace(expected_blob, bytes(len(expected_blob))))
    page, blob = (cluster.call_leader(request, reply_type) for reply_type, request in requests.items())
    assert (page.entries[:20], blob.content) == (expected_entries, expected_blob)
    assert cluster.poll_until(read_local_copies) == (expected_entries, expected_blob)


@pytest.mark.parametrize("fraction", [pytest.param(0, marks=pytest.mark.slow), 0.5], ids=["header", "link"])
def test_corrupt_chain_of_a_client_is_rebuilt(expected, cluster, fraction):
    cluster.start_run(TASK, pause_step=40, epochs=2)
    cluster.act_on_clients("kill", [0])
    corrupt_file(cluster.directory.records / "0" / cluster.run_id.hex() / "chain", fraction)
    cluster.act_on_clients("start", [0])
    cluster.resume_run()
    status = cluster.wait_until(lambda s: s.leader.client_problems or s.run.phase == "finished")
    assert not status.leader.client_problems
    assert_same_result(cluster.finish_run(), expected)


@contextlib.contextmanager
def mount_small_disk(directory):
    directory.mkdir(parents=True)
    command = ["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", directory]
    if not shutil.which("mount") or subprocess.run(command, capture_output=True).returncode:
        pytest.skip("mounting a tmpfs is not permitted")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@contextlib.contextmanager
def fill_disk(directory):
    """Existing files stay open, so that collecting a blob frees no space."""
    with contextlib.ExitStack() as stack:
        for path in directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                stack.enter_context(path.open("rb"))
        filler = stack.enter_context(tempfile.TemporaryFile(buffering=0, dir=directory))
        with pytest.raises(OSError, match="No space left"):
            while True:
                filler.write(bytes(4096))
        yield


@pytest.mark.slow
def test_full_disk_of_a_client_and_of_the_only_replica_is_named_and_costs_time_only(expected, tmp_path):
    client_disk, replica_disk = tmp_path / "records" / "0", tmp_path / "replicas" / "0"
    with mount_small_disk(client_disk), mount_small_disk(replica_disk), Cluster(tmp_path, 1) as cluster:
        cluster.start_run(TASK, pause_step=4, epochs=2, cluster={"departure_timeout_s": 24})
        with fill_disk(client_disk):
            cluster.resume_run()
            status = cluster.wait_until(lambda status: status.leader.client_problems)
            assert "No space left" in status.leader.client_problems["0"]
            cluster.call_leader(api.PauseRun(70))
        cluster.wait_for_pause()
        with cluster.freeze_clients([0]):
            cluster.resume_run()
            with fill_disk(replica_disk):
                cluster.act_on_clients("unfreeze", [0])
                status = wait_for_replica(cluster, 0, lambda status: "No space left" in status.problem)
                assert status.run.committed_steps < 101
                cluster.act_on_clients("freeze", [0])
        assert_same_result(cluster.finish_run(), expected)


@pytest.mark.slow
@pytest.mark.parametrize("role_index", [0, 1], ids=["leader", "follower"])
def test_majority_continues_while_one_replica_has_a_full_disk(expected, tmp_path, role_index):
    with contextlib.ExitStack() as stack:
        for replica in range(3):
            stack.enter_context(mount_small_disk(tmp_path / "replicas" / str(replica)))
        cluster = stack.enter_context(Cluster(tmp_path, replica_count=3, round_trip_ms=20))
        cluster.start_run(TASK, pause_step=10, epochs=2)
        wait_for_catch_up(cluster, 10)
        replica = get_roles(cluster)[role_index]
        with fill_disk(cluster.directory.get_replica_state(replica)):
            cluster.resume_run()
            assert_same_result(cluster.finish_run(), expected)
            wait_for_replica(cluster, replica, lambda status: "No space left" in status.problem)
        wait_for_catch_up(cluster, 101)


@pytest.mark.slow
def test_replica_that_restarts_on_a_full_disk_names_it_and_recovers_later(expected, tmp_path):
    disk = tmp_path / "replicas" / "0"
    with mount_small_disk(disk), Cluster(tmp_path, replica_count=3, round_trip_ms=20) as cluster:
        cluster.start_run(TASK, pause_step=10, epochs=2)
        wait_for_catch_up(cluster, 10)
        cluster.processes.kill_replica(0)
        with fill_disk(disk):
            cluster.resume_run()
            assert_same_result(cluster.finish_run(), expected)
            cluster.processes.start_replica(0)
            wait_until(lambda: "No space left" in read_log(cluster, 0))  # The replica may wait or exit.
            cluster.sleep(OBSERVATION_S)
        wait_for_catch_up(cluster, 101)
        assert "Traceback" not in read_log(cluster, 0)


@pytest.mark.slow
@pytest.mark.parametrize("pattern", ["consensus/log/*", "consensus/blobs/*"])
def test_only_replica_does_not_start_without_its_committed_data(tmp_path, pattern):
    with Cluster(tmp_path, replica_count=1) as cluster:
        cluster.start_run(TASK, pause_step=40, epochs=2)
        cluster.processes.kill_replica(0)
        for path in list_replica_files(cluster, 0, pattern):
            corrupt_file(path)
        contents = [path.read_bytes() for path in list_replica_files(cluster, 0, "consensus/log/*")]
        log_length = len(read_log(cluster, 0))
        cluster.processes.start_replica(0)
        wait_until(lambda: re.search("from a backup|leader in term", read_log(cluster, 0)[log_length:]))
        assert "from a backup" in read_log(cluster, 0)
        assert [path.read_bytes() for path in list_replica_files(cluster, 0, "consensus/log/*")] == contents
