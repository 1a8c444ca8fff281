"""Keeps an idle TCP connection from repeating its slow start, without privileges.

By default, Linux resets the congestion window to 10 segments after about 0.3 s without data, and each later
message pays a round trip for every doubling. BBR is exempt. See journal/decisions/slow-start.md.
"""

import contextlib
import socket
import sys
from pathlib import Path

_SYSCTL_PATH = Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle")
_BBR = b"bbr"


def has_slow_start_after_idle(stream: socket.socket) -> bool:
    """Return whether the kernel resets the congestion window of `stream`. False if that is unknown."""
    with contextlib.suppress(OSError):
        if sys.platform == "linux":
            algorithm = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, len(_BBR))
            return algorithm != _BBR and int(_SYSCTL_PATH.read_bytes()) != 0
    return False


def avoid_slow_start_after_idle(stream: socket.socket) -> None:
    """Select BBR if the window would be reset. Call this after connecting, which applies a route's choice."""
    if has_slow_start_after_idle(stream):
        with contextlib.suppress(OSError):  # The kernel lacks the module, or the administrator forbids it.
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, _BBR)


def can_avoid_slow_start_after_idle() -> bool:
    with socket.socket() as stream:
        avoid_slow_start_after_idle(stream)
        return not has_slow_start_after_idle(stream)
