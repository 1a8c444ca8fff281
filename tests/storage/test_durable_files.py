"""What a power loss would keep: each test records the state of every file and directory at its last sync."""

import os
from pathlib import Path

import pytest

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.deployment.bundle import read_bundle_file
from gpsl.deployment.provision import (
    issue_client_bundle,
    issue_replica_bundle,
    provision_cluster,
    reissue_cluster,
)
from gpsl.ledger.chain import ChainFile, encode_link


def read_content(path):
    return sorted(os.listdir(path)) if path.is_dir() else path.read_bytes()


@pytest.fixture
def find_unsynced_paths(tmp_path, monkeypatch):
    synced_contents = {}

    def record_sync(descriptor):
        synced_contents[os.fstat(descriptor).st_ino] = read_content(Path(f"/proc/self/fd/{descriptor}"))

    monkeypatch.setattr(os, "fsync", record_sync)
    monkeypatch.setattr(os, "fdatasync", record_sync)
    return lambda: [
        path
        for path in (tmp_path, *tmp_path.rglob("*"))
        if synced_contents.get(path.stat().st_ino) != read_content(path)
    ]


def test_provisioning_commands_sync_everything_that_they_write(tmp_path, find_unsynced_paths):
    bundles = tmp_path / "new" / "parents" / "bundles"
    provision_cluster(bundles, [ReplicaAddress("127.0.0.1")], ["North"], "module:Task", 400)
    assert find_unsynced_paths() == []
    client = issue_client_bundle(bundles / "operator", "South", bundles / "clients" / "South")
    assert find_unsynced_paths() == []
    replicas = read_bundle_file(bundles / "operator").get_replicas()
    issue_replica_bundle(bundles / "operator", 0, replicas, [client], tmp_path / "replica")
    assert find_unsynced_paths() == []
    reissue_cluster(tmp_path / "reissued", read_bundle_file(bundles / "operator"), [client], [client])
    assert find_unsynced_paths() == []


def test_a_synced_chain_is_durable_after_each_write(tmp_path, find_unsynced_paths):
    chain = ChainFile(tmp_path / "chain", is_writable=True, is_synced=True)
    assert find_unsynced_paths() == []
    chain.write_links(0, encode_link(b"run", 0, 0, bytes(32), bytes(32)))
    assert find_unsynced_paths() == []
