"""Small blobs in packs: their cost, reuse and expiry, and directories from before packs existed."""

import hashlib
from dataclasses import replace
from functools import partial
from itertools import count
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest

from gpsl.consensus import metadata
from gpsl.consensus.blobs.store import BlobStore
from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.recovery.stored_state import load_stored_state
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.storage.blobs import find_blob, list_blobs, load_blob
from gpsl.storage.packs import MAX_PACK_BLOBS, list_packs
from tests.simulations.consensus import planted_bugs
from tests.simulations.consensus.cluster import SMALL_LIMITS
from tests.simulations.consensus.file_system import SimulatedFileSystem
from tests.simulations.consensus.scenario import Scenario

VERSION_1_DIRECTORY = Path(__file__).parent / "metadata_version_1"
"""Written by commit d3a1315: a single replica, killed with two entries after its checkpoint."""


def test_a_commit_syncs_one_pack_and_the_log(monkeypatch):
    cluster = Scenario(3)
    digests = []
    for number in range(40):
        digests = cluster.commit(b"%d" % number, [b"state %d" % number], digests)
        cluster.run_for(0.2)
    cluster.run_for(3)
    file_system, synced_paths = cluster.nodes[1].file_system, []
    pack_numbers = list_packs(file_system)
    assert 0 < len(pack_numbers) < 20
    sync = file_system.sync
    monkeypatch.setattr(file_system, "sync", lambda path: synced_paths.append(path) or sync(path))
    cluster.commit(b"last", [b"weights", b"state"], digests)
    cluster.run_for(0.05)
    blob_paths = [path for path in synced_paths if path.startswith("blobs")]
    assert blob_paths in [[f"blobs/pack-{number}"] for number in pack_numbers]


@pytest.mark.parametrize("pack_count", [1, 8])
def test_blobs_beyond_the_pack_limits_are_stored_and_every_pack_expires(pack_count):
    cluster = Scenario(1, limits=replace(SMALL_LIMITS, pack_bytes=1000, pack_count=pack_count))
    contents = [bytes(1001), bytes(1000), *(b"%d" % number for number in range(2 * MAX_PACK_BLOBS + 1))]
    digests = cluster.commit(b"entry", contents)
    file_system = cluster.nodes[0].file_system
    assert len(list_packs(file_system)) == min(pack_count, 4)
    assert digests[0] in list_blobs(file_system)
    cluster.restart(0)
    assert [load_blob(file_system, digest) for digest in digests] == contents
    cluster.check_disks()
    assert [find_blob(file_system, digest) for digest in digests] == [(None, content) for content in contents]


def test_a_power_loss_at_each_operation_of_a_pack_expiry_loses_no_blob():
    for operation_count in count():
        cluster = Scenario(1)
        digests = cluster.commit(b"entry", [b"weights", b"state"])
        cluster.run_for(3)
        node = cluster.nodes[0]
        node.crash_and_restart = lambda node=node: node.kill(loses_power=True)
        node.file_system.operations_before_crash = operation_count
        cluster.run_for(2 * SMALL_LIMITS.pack_lifetime)
        if node.process is not None:
            break
        cluster.wait_for_payloads([b"entry"])
        cluster.check_disks()
        assert [load_blob(node.file_system, digest) for digest in digests] == [b"weights", b"state"]
    assert operation_count == 8  # Four for each blob. The pack stays.


def test_a_power_loss_at_each_operation_of_a_pack_deletion_loses_no_blob():
    """A pack is deleted once its blobs are released. The next pack expires in the same sweep."""
    interrupted_paths = []

    def delete_file(delete, path):
        interrupted_paths.append(path)
        delete(path)  # A power loss raises an exception.
        interrupted_paths.pop()

    for operation_count in count():
        cluster = Scenario(1)
        released_digests = cluster.commit(b"first", [b"old weights", b"old state"])
        digests = cluster.commit(b"second", [b"weights", b"state"], released_digests)
        node = cluster.nodes[0]
        assert sorted(list_packs(node.file_system)) == [0, 1]
        node.file_system.delete = partial(delete_file, node.file_system.delete)
        node.crash_and_restart = lambda node=node: node.kill(loses_power=True)
        node.file_system.operations_before_crash = operation_count
        cluster.run_for(3 + 2 * SMALL_LIMITS.pack_lifetime)
        has_crashed, node.file_system.operations_before_crash = node.process is None, None
        cluster.wait_for_payloads([b"first", b"second"])
        cluster.check_disks()
        assert [load_blob(node.file_system, digest) for digest in digests] == [b"weights", b"state"]
        assert 0 not in list_packs(node.file_system)
        if not has_crashed:
            break
    assert "blobs/pack-0" in interrupted_paths


@pytest.mark.parametrize("seed", range(12))
def test_no_file_keeps_the_bytes_of_a_released_blob(seed):
    """Also while further commits reuse the packs, and while other blobs of the same pack stay."""
    cluster, random = Scenario(3), Random(seed)
    contents, release_times = {}, {}
    for number in range(40):
        released_digests = [digest for digest in contents if digest not in release_times]
        released_digests = [digest for digest in released_digests if random.random() < 0.25]
        added_contents = [random.randbytes(random.choice([16, 400])) for _ in range(random.randint(1, 3))]
        digests = cluster.commit(b"%d" % number, added_contents, released_digests)
        contents |= zip(digests, added_contents, strict=True)
        release_times |= dict.fromkeys(released_digests, cluster.scheduler.now)
        if random.random() < 0.05:
            cluster.restart(2)
        cluster.run_for(random.choice([0.1, 2, 12]))
        min_time = cluster.scheduler.now - 3 * SMALL_LIMITS.pack_lifetime
        erased_contents = [contents[digest] for digest, time in release_times.items() if time < min_time]
        for node in cluster.nodes:
            for name, file in node.file_system.directories["blobs"].items():
                assert not any(content[-8:] in file.content for content in erased_contents), name
    cluster.check_disks()


def test_a_pack_that_cannot_be_erased_is_deleted():
    cluster = Scenario(1)
    released_digest, digest = cluster.commit(b"entry", [b"released", b"kept"])
    cluster.check_disks()
    file_system = cluster.nodes[0].file_system
    file_system.add_bad_sector("blobs/pack-0", -1)
    cluster.commit(b"release", [], [released_digest])
    cluster.run_for(5)
    assert (list_packs(file_system), load_blob(file_system, digest)) == ([], b"kept")


def test_a_full_disk_only_postpones_a_pack_expiry():
    cluster = Scenario(1)
    (digest,) = cluster.commit(b"entry", [b"state"])
    cluster.run_for(3)
    file_system = cluster.nodes[0].file_system
    file_system.is_full = True
    cluster.run_for(2 * SMALL_LIMITS.pack_lifetime)
    assert (cluster.get_status(0).role, find_blob(file_system, digest)) == ("leader", (0, b"state"))
    file_system.is_full = False
    cluster.check_disks()


def test_a_pack_is_not_reused_before_a_read_that_waits_behind_its_expiry():
    jobs, contents = [], []
    executor = SimpleNamespace(submit=lambda job, on_done: jobs.append((job, on_done)))
    file_system = SimulatedFileSystem(Random(0))
    state = load_stored_state(file_system, 0, ReplicaSet.from_addresses([ReplicaAddress("a")]))
    store = BlobStore(file_system, DiskQueue(executor), state, replace(SMALL_LIMITS, pack_lifetime=0))

    def run_newest_job():
        job, on_done = jobs.pop()
        on_done(job())

    def write_blob(content):
        store.write_blob(hashlib.sha256(content).digest(), [content], 1)
        store.write_packs()
        run_newest_job()

    write_blob(b"first")
    store.expire_packs(0)
    store.read_blob(hashlib.sha256(b"first").digest(), contents.append)
    run_newest_job()  # The copy to the blob's own file. The read of the pack starts only now.
    write_blob(b"second")
    run_newest_job()
    assert contents == [[b"first"]]


def test_a_restart_keeps_packs_until_a_checkpoint_covers_their_release(monkeypatch):
    def is_released_blob_overwritten():
        cluster = Scenario(1)
        with monkeypatch.context() as context:
            context.setattr("gpsl.consensus.log.ReplicatedLog.write_checkpoint", lambda self: None)
            (digest,) = cluster.commit(b"add", [b"released"])
            cluster.commit(b"release", [], [digest])
            cluster.commit(b"records the commit index")
            cluster.restart(0)
            cluster.commit(b"after the restart", [b"another blob"])
        return b"released" not in cluster.nodes[0].file_system.read("blobs/pack-0")

    assert not is_released_blob_overwritten()
    planted_bugs.reuse_packs_after_restart(monkeypatch)
    assert is_released_blob_overwritten()


def test_a_directory_of_metadata_version_1_opens_whole_and_is_upgraded():
    cluster = Scenario(1, leader_id=None)
    file_system = cluster.nodes[0].file_system
    for path in VERSION_1_DIRECTORY.rglob("*"):
        if path.is_file():
            file_system.write(str(path.relative_to(VERSION_1_DIRECTORY)), 0, [path.read_bytes()])
    file_system.restore_snapshot(file_system.take_snapshot())
    payloads = [b"initial", b"0", b"1", b"2", b"3"]
    cluster.wait_for_payloads(payloads)
    assert cluster.get_status(0).term == 2
    for content in (b"initial weights", b"state 3"):
        assert load_blob(file_system, hashlib.sha256(content).digest()) == content
    cluster.commit(b"4", [b"state 4"], [hashlib.sha256(b"state 3").digest()])
    cluster.restart(0)
    cluster.wait_for_payloads([*payloads, b"4"])
    cluster.check_disks()
    assert [file_system.read(name)[8] for name in ("vote", "checkpoint")] == [5, 5]


def test_a_power_loss_after_a_kill_at_each_file_operation_loses_no_blob():
    """The first restart accepts a pack that is only in the page cache, so it must sync it."""
    for operation_count in range(8):
        for delay in range(12):
            cluster = Scenario(1)
            cluster.random.seed(delay)
            node = cluster.nodes[0]
            node.crash_and_restart = node.kill
            node.file_system.operations_before_crash = operation_count
            (digest,) = cluster.propose(0, b"entry", [bytes(range(200))])
            cluster.run_for(0.1)
            node.file_system.operations_before_crash = None
            node.kill()
            node.start()
            cluster.wait_for_convergence()
            if payloads := cluster.get_payloads(0):
                cluster.restart(0)
                cluster.wait_for_payloads(payloads)
                assert load_blob(node.file_system, digest) == bytes(range(200))


def test_no_pack_is_acknowledged_under_metadata_version_1(monkeypatch):
    with monkeypatch.context() as context:
        context.setattr(metadata, "METADATA_VERSION", 1)
        cluster = Scenario(3)
        cluster.restart(1)
        cluster.run_for(5)
    cluster.restart(1)  # The upgrade of a follower, within one term.
    cluster.wait_for_convergence()
    cluster.nodes[2].kill()
    (digest,) = cluster.commit(b"entry", [b"state"])
    file_system = cluster.nodes[1].file_system
    assert find_blob(file_system, digest)[0] is not None
    assert metadata.METADATA_VERSION in [file_system.read(name)[8] for name in ("vote", "checkpoint")]
