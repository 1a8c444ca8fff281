"""`gpsl replicas accept-build` says if the replica has loaded nothing new."""

from unittest import mock

import pytest

from gpsl.cli import replicas
from gpsl.errors import GpslError


@pytest.mark.parametrize("build", ["old", "new"])
def test_unchanged_build_is_reported(monkeypatch, capsys, build):
    status = mock.Mock(build=build, run=mock.Mock(build="old"), is_loading_task=False)
    operator = mock.AsyncMock(get_statuses=mock.AsyncMock(return_value={0: status}))
    monkeypatch.setattr(replicas, "load_operator", lambda *_: operator)
    replicas.accept_build(0, None)
    assert ("already had this build" in capsys.readouterr().err) == (build == "old")


def test_starting_replica_is_retried_until_the_timeout(monkeypatch):
    statuses = [mock.Mock(build=build, is_loading_task=False) for build in (None, "new")]
    get_statuses = mock.AsyncMock(side_effect=[{0: status} for status in ("refused", "refused", *statuses)])
    monkeypatch.setattr(replicas, "load_operator", lambda *_: mock.AsyncMock(get_statuses=get_statuses))
    monkeypatch.setattr(replicas, "call_leader", call_leader := mock.Mock())
    with pytest.raises(GpslError, match="replica 0: refused"):
        replicas.accept_build(0, None, timeout_s=0)
    replicas.accept_build(0, None)
    assert call_leader.call_args.args[1].build == "new"
