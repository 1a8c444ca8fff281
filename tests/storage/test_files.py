import hashlib
import os
from random import Random

import pytest

from gpsl.consensus.metadata import Vote, load_metadata, store_metadata
from gpsl.storage.blobs import BlobError, get_blob_path, read_blob, store_blob, store_packed_blobs
from gpsl.storage.files import LocalFileSystem, StorageError, replace_file, write_file_atomically
from gpsl.storage.packs import get_pack_path
from gpsl.storage.records import encode_record
from tests.simulations.consensus.file_system import SimulatedCrash, SimulatedFileSystem


def test_an_atomic_write_replaces_longer_content_and_leaves_no_other_file(tmp_path):
    write_file_atomically(tmp_path / "file", b"long content")
    write_file_atomically(tmp_path / "file", b"short")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"file": b"short"}


@pytest.mark.parametrize(("gid_offset", "expected_mode"), [(0, 0o640), (1, 0o600)])
def test_an_atomic_write_gives_another_group_no_access(tmp_path, monkeypatch, gid_offset, expected_mode):
    (path := tmp_path / "file").touch(0o640)
    previous = path.stat()
    monkeypatch.setattr("os.getegid", lambda: previous.st_gid + gid_offset)
    write_file_atomically(path, b"weights")
    assert path.stat().st_mode & 0o777 == expected_mode & previous.st_mode


def test_an_atomic_write_keeps_a_file_private(tmp_path):
    (tmp_path / "file").touch(0o600)
    write_file_atomically(tmp_path / "file", b"weights")
    assert (tmp_path / "file").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(("mode", "expected_mode"), [(0o640, 0o600), (0o604, 0o600), (0o664, 0o644)])
def test_an_atomic_write_by_another_group_adds_no_permission(tmp_path, monkeypatch, mode, expected_mode):
    path = tmp_path / "file"
    path.touch()
    path.chmod(mode)
    tmp_path.chmod(0o700)  # Clears an inherited set-group-ID bit.
    monkeypatch.setattr(os, "getegid", lambda: path.stat().st_gid + 1)
    previous_umask = os.umask(0)
    try:
        write_file_atomically(path, b"weights")
    finally:
        os.umask(previous_umask)
    assert path.stat().st_mode & 0o777 == expected_mode


@pytest.mark.parametrize("operation_count", range(5))
def test_a_power_loss_during_an_atomic_write_leaves_one_whole_version(operation_count):
    for seed in range(20):
        file_system = SimulatedFileSystem(Random(seed))
        replace_file(file_system, "file", b"old" * 100)
        file_system.operations_before_crash = operation_count
        with pytest.raises(SimulatedCrash):
            replace_file(file_system, "file", b"new" * 200)
        file_system.lose_power()
        assert file_system.read("file") in (b"old" * 100, b"new" * 200)


def test_a_blob_is_verified_when_written_and_when_read(tmp_path):
    (tmp_path / "blobs").mkdir()
    file_system, digest = LocalFileSystem(tmp_path), hashlib.sha256(b"content").digest()
    with pytest.raises(BlobError, match="another SHA-256 digest"):
        store_blob(file_system, digest, [b"other"])
    with pytest.raises(BlobError, match=f"{digest.hex()} is missing"):
        read_blob(tmp_path, digest)
    (tmp_path / get_blob_path(digest)).write_bytes(b"longer, corrupt content")
    with pytest.raises(BlobError, match=f"{digest.hex()} is corrupt"):
        read_blob(tmp_path, digest)
    store_blob(file_system, digest, [b"con", memoryview(b"tent")])
    assert read_blob(tmp_path, digest) == b"content"


def test_a_packed_blob_is_verified_and_is_found_while_it_moves_to_its_own_file(tmp_path, monkeypatch):
    (tmp_path / "blobs").mkdir()
    file_system, path = LocalFileSystem(tmp_path), tmp_path / get_pack_path(3)
    first, second = (hashlib.sha256(content).digest() for content in (b"first", b"second"))
    with pytest.raises(BlobError, match="another SHA-256 digest"):
        store_packed_blobs(file_system, 3, {first: [b"other"]}, previous_bytes=None)
    store_packed_blobs(
        file_system, 3, {first: [b"fir", memoryview(b"st")], second: [b"second"]}, previous_bytes=None
    )
    assert [read_blob(tmp_path, digest) for digest in (first, second)] == [b"first", b"second"]
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(BlobError, match=f"{second.hex()} in blobs/pack-3 is corrupt"):
        read_blob(tmp_path, second)

    def move_blob_and_list_pack(*_):
        store_blob(file_system, first, [b"first"])
        store_packed_blobs(file_system, 3, {second: [b"second"]}, previous_bytes=0)
        return [path.name]

    with monkeypatch.context() as context:
        context.setattr(LocalFileSystem, "list_directory", move_blob_and_list_pack)
        assert read_blob(tmp_path, first) == b"first"
    assert read_blob(tmp_path, second) == b"second"
    path.write_bytes(encode_record(b"\x09"))
    with pytest.raises(StorageError, match="pack-3 has format version 9, expected 1"):
        read_blob(tmp_path, second)


def test_corrupt_metadata_is_reported_and_an_unknown_version_is_refused(tmp_path, caplog):
    file_system = LocalFileSystem(tmp_path)
    store_metadata(file_system, Vote(3, 1))
    assert load_metadata(file_system, Vote) == Vote(3, 1)
    (tmp_path / "vote").write_bytes(b"invalid")
    assert load_metadata(file_system, Vote) == Vote()
    assert "'vote' is corrupt" in caplog.text
    (tmp_path / "vote").write_bytes(encode_record(b"\x09"))
    with pytest.raises(StorageError, match="format version 9"):
        load_metadata(file_system, Vote)


@pytest.mark.parametrize("operation", ["sync", "rename"])
def test_a_failed_atomic_write_leaves_only_the_previous_file(tmp_path, monkeypatch, operation):
    def raise_disk_error(*_):
        raise OSError("disk error")

    (tmp_path / "file").write_bytes(b"previous")
    monkeypatch.setattr(LocalFileSystem, operation, raise_disk_error)
    with pytest.raises(OSError, match="disk error"):
        write_file_atomically(tmp_path / "file", b"weights")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"file": b"previous"}
