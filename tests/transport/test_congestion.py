import socket
from unittest.mock import Mock

import pytest

from gpsl.transport import congestion


@pytest.mark.parametrize(
    ("sysctl", "algorithm", "is_changed"),
    [("1\n", b"cub", True), ("0\n", b"cub", False), ("1\n", b"bbr", False), (None, b"cub", False)],
)
@pytest.mark.parametrize("error", [None, PermissionError])
def test_bbr_is_requested_only_if_the_window_would_be_reset(
    tmp_path, monkeypatch, sysctl, algorithm, is_changed, error
):
    monkeypatch.setattr(congestion, "_SYSCTL_PATH", tmp_path / "sysctl")
    if sysctl:
        (tmp_path / "sysctl").write_text(sysctl)
    stream = Mock(getsockopt=Mock(return_value=algorithm), setsockopt=Mock(side_effect=error))
    congestion.avoid_slow_start_after_idle(stream)
    actual = [call.args for call in stream.setsockopt.call_args_list]
    assert actual == [(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")] * is_changed
