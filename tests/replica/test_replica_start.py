"""A replica starts despite an undecodable snapshot, and waits for a failing disk."""

import asyncio
import errno
from unittest.mock import AsyncMock, Mock

import pytest

from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.ledger.state import ClusterState
from gpsl.replica import process


@pytest.mark.parametrize("snapshot", [b"\x81\xa3run\x07", b"\xc1"], ids=["other type", "not MessagePack"])
def test_an_undecodable_snapshot_is_rebuilt(tmp_path, snapshot):
    files = ReplicaFiles(tmp_path)
    files.chains_directory.mkdir()
    files.save_snapshot(snapshot)
    assert files.load_state() == ClusterState()


@pytest.mark.parametrize("error_number", [errno.EROFS, errno.EIO])
def test_a_start_waits_for_a_failing_disk(tmp_path, monkeypatch, error_number):
    state, serve = ClusterState(), AsyncMock()
    monkeypatch.setattr(ReplicaFiles, "load_state", Mock(side_effect=[OSError(error_number, "error"), state]))
    monkeypatch.setattr(process, "_ReplicaProcess", lambda *_: Mock(serve=serve))
    asyncio.run(process.serve_replica(process.ReplicaConfig("bundle", str(tmp_path))))
    serve.assert_awaited_once_with(state)
