import hashlib
from random import Random

import pytest

from gpsl.consensus.recovery.stored_state import load_stored_state
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.storage.blobs import BLOB_DIRECTORY, BlobError, load_blob
from gpsl.storage.files import WRITEBACK_BYTES, LocalFileSystem
from gpsl.storage.staged_blob import StagedBlob
from tests.simulations.consensus.file_system import SimulatedFileSystem

CHUNKS = [b"a" * 100, b"b" * 100, b"c" * 100]
CONTENT = b"".join(CHUNKS)
DIGEST = hashlib.sha256(CONTENT).digest()


def stage_leading_chunks(file_system):
    """Return a blob of which two chunks were written before the last one arrived."""
    chunks = CHUNKS[:2]
    staged = StagedBlob(file_system, 0, chunks)
    staged.hash_new_chunks()
    staged.write_new_chunks()
    chunks.append(CHUNKS[2])
    return staged


def test_stored_blob_survives_a_power_loss():
    for seed in range(20):
        file_system = SimulatedFileSystem(Random(seed))
        staged = stage_leading_chunks(file_system)
        assert file_system.read(f"{BLOB_DIRECTORY}/staged-0") == CONTENT[:200]
        staged.store_blob(DIGEST)
        staged.write_new_chunks()
        file_system.lose_power()
        assert file_system.list_directory(BLOB_DIRECTORY) == [DIGEST.hex()]
        assert load_blob(file_system, DIGEST) == CONTENT


def test_full_disk_keeps_no_partial_file_and_a_retry_writes_the_whole_blob():
    file_system = SimulatedFileSystem(Random(0))
    staged = stage_leading_chunks(file_system)
    file_system.is_full = True
    staged.write_new_chunks()
    assert not file_system.list_directory(BLOB_DIRECTORY)
    with pytest.raises(OSError, match="No space"):
        staged.store_blob(DIGEST)
    assert not file_system.list_directory(BLOB_DIRECTORY)
    file_system.is_full = False
    staged.store_blob(DIGEST)
    assert load_blob(file_system, DIGEST) == CONTENT


def test_content_of_another_digest_gets_no_name():
    file_system = SimulatedFileSystem(Random(0))
    with pytest.raises(BlobError, match="another SHA-256 digest"):
        stage_leading_chunks(file_system).store_blob(hashlib.sha256(b"other").digest())
    assert not file_system.list_directory(BLOB_DIRECTORY)


def test_incomplete_blob_is_deleted_when_it_is_discarded_or_the_replica_starts():
    file_system = SimulatedFileSystem(Random(0))
    staged = stage_leading_chunks(file_system)
    staged.discard_blob()
    staged.write_new_chunks()
    assert not file_system.list_directory(BLOB_DIRECTORY)
    stage_leading_chunks(file_system)
    load_stored_state(file_system, 0, ReplicaSet.from_addresses([ReplicaAddress(host) for host in "abc"]))
    assert not file_system.list_directory(BLOB_DIRECTORY)


def test_chunk_of_several_writeback_parts_is_stored_whole(tmp_path):
    (tmp_path / BLOB_DIRECTORY).mkdir()
    file_system, content = LocalFileSystem(tmp_path), Random(0).randbytes(2 * WRITEBACK_BYTES + 5)
    digest = hashlib.sha256(content).digest()
    StagedBlob(file_system, 0, [content[:3], memoryview(content)[3:]]).store_blob(digest)
    assert load_blob(file_system, digest) == content
