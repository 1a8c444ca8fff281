"""Tunnels through an HTTP proxy with CONNECT (RFC 9110, section 9.3.6). TLS stays end to end."""

import asyncio
import base64
import ipaddress
import os
import re
import socket
from typing import NamedTuple
from urllib.parse import unquote_to_bytes, urlsplit
from urllib.request import getproxies_environment

import h11

from gpsl.errors import ConfigurationError

RESPONSE_CHUNK_BYTES = 4096


class Proxy(NamedTuple):
    address: tuple[str, int]
    credentials: bytes | None
    """`user:password`."""

    def __str__(self) -> str:
        return "the proxy {}:{} in HTTPS_PROXY".format(*self.address)


def is_proxy_bypassed(host: str, port: int) -> bool:
    """Return whether `NO_PROXY` matches. `urllib` ignores IPv6 pairs, wildcards and address ranges."""
    entries = getproxies_environment().get("no", "").replace(",", " ").lower().split()
    return any(_match_entry(entry, host.lower().rstrip("."), port) for entry in entries)


def _match_entry(entry: str, host: str, port: int) -> bool:
    if pair := re.fullmatch(r"(\[.*\]|[^:]*):([0-9]{1,5})", entry):
        return int(pair[2]) == port and _match_entry(pair[1], host, port)
    try:
        return ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip("[]"), strict=False)
    except ValueError:
        return entry == "*" or f".{host}".endswith(f".{entry.lstrip('*').strip('.')}")


def load_proxy() -> Proxy | None:
    """Return the proxy in `HTTPS_PROXY`."""
    if not (url := getproxies_environment().get("https")):
        return None
    try:
        parts = urlsplit(url if "://" in url else f"http://{url}")
        # An unescaped `/`, `?` or `#` in the credentials would make a part of them the address.
        if parts.scheme == "http" and parts.hostname and parts.netloc.count("@") == url.count("@"):
            credentials = unquote_to_bytes(os.fsencode(f"{parts.username}:{parts.password or ''}"))
            return Proxy((parts.hostname, parts.port or 80), credentials if parts.username else None)
    except ValueError:
        pass
    # The value may contain a password, so it is not repeated.
    raise ConfigurationError(
        "HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT, with percent-encoded credentials"
    )


async def request_tunnel(stream: socket.socket, proxy: Proxy, host: str, port: int) -> None:
    """Ask the proxy at the other end of `stream` to connect it to `host`. Raise `OSError` if it does not."""
    loop, exchange = asyncio.get_running_loop(), h11.Connection(h11.CLIENT)
    target = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    headers = [("Host", target)]
    if proxy.credentials:
        token = base64.b64encode(proxy.credentials).decode()
        headers.append(("Proxy-Authorization", f"Basic {token}"))
    await loop.sock_sendall(
        stream, exchange.send(h11.Request(method="CONNECT", target=target, headers=headers))
    )
    try:
        while not isinstance(response := exchange.next_event(), h11.Response):
            if response is h11.NEED_DATA:
                exchange.receive_data(await loop.sock_recv(stream, RESPONSE_CHUNK_BYTES))
    except h11.RemoteProtocolError as error:
        raise OSError(f"{proxy} sent no HTTP response: {error}") from error
    if not 200 <= response.status_code < 300:
        reason = response.reason.decode(errors="replace")
        raise OSError(f"{proxy} refuses CONNECT {target}: {response.status_code} {reason}")
