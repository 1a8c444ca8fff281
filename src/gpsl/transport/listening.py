"""Opens a replica's listening sockets."""

import errno
import socket

from gpsl.errors import ConfigurationError

ALL_ADDRESSES = "::"
"""The host that stands for every IPv6 and IPv4 address."""
LISTEN_BACKLOG = 4096


def open_listeners(host: str, port: int, reuses_port: bool = False) -> list[socket.socket]:
    """Return a socket for each address of `host` that this machine has.

    The kernel balances the connections among all sockets that one port has with `reuses_port`.
    """
    listeners, unavailable_errors = [], []
    try:
        name = None if host == ALL_ADDRESSES else host
        results = socket.getaddrinfo(name, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        for family, _, _, _, address in dict.fromkeys(results):
            try:
                listeners.append(
                    socket.create_server(
                        address, family=family, backlog=LISTEN_BACKLOG, reuse_port=reuses_port
                    )
                )
            except OSError as error:
                if error.errno not in (errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL):
                    raise
                unavailable_errors.append(error)
        if not listeners:
            raise unavailable_errors[0]
    except OSError as error:
        for listener in listeners:
            listener.close()
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    return listeners
