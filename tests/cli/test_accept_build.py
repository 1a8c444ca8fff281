"""`gpsl replicas accept-build` says if the replica has loaded nothing new."""

from unittest import mock

import pytest

from gpsl.cli import replicas


@pytest.mark.parametrize("build", ["old", "new"])
def test_unchanged_build_is_reported(monkeypatch, capsys, build):
    status = mock.Mock(build=build, run=mock.Mock(build="old"), is_loading_task=False)
    operator = mock.AsyncMock(get_statuses=mock.AsyncMock(return_value={0: status}))
    monkeypatch.setattr(replicas, "load_operator", lambda *_: operator)
    replicas.accept_build(0, None)
    assert ("already had this build" in capsys.readouterr().err) == (build == "old")
