"""Tunnels through an HTTP proxy with CONNECT (RFC 9110, section 9.3.6). TLS stays end to end."""

import asyncio
import base64
import socket
from typing import NamedTuple
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies_environment, proxy_bypass

import h11

from gpsl.errors import ConfigurationError

RESPONSE_CHUNK_BYTES = 4096


class Proxy(NamedTuple):
    address: tuple[str, int]
    credentials: str | None
    """`user:password`."""


def is_proxy_bypassed(host: str, port: int) -> bool:
    """Return whether `NO_PROXY` matches."""
    return bool(proxy_bypass(f"{host}:{port}"))


def load_proxy() -> Proxy | None:
    """Return the proxy in `HTTPS_PROXY`."""
    if not (url := getproxies_environment().get("https")):
        return None
    try:
        parts = urlsplit(url if "://" in url else f"http://{url}")
        if parts.scheme == "http" and parts.hostname:
            credentials = parts.username and unquote(f"{parts.username}:{parts.password or ''}")
            return Proxy((parts.hostname, parts.port or 80), credentials)
    except ValueError:
        pass
    # The value may contain a password, so it is not repeated.
    raise ConfigurationError("HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT")


async def request_tunnel(stream: socket.socket, proxy: Proxy, host: str, port: int) -> None:
    """Ask the proxy at the other end of `stream` to connect it to `host`. Raise `OSError` if it does not."""
    loop, exchange = asyncio.get_running_loop(), h11.Connection(h11.CLIENT)
    target = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    headers = [("Host", target)]
    if proxy.credentials:
        token = base64.b64encode(proxy.credentials.encode()).decode()
        headers.append(("Proxy-Authorization", f"Basic {token}"))
    name = "the proxy {}:{} in HTTPS_PROXY".format(*proxy.address)
    await loop.sock_sendall(
        stream, exchange.send(h11.Request(method="CONNECT", target=target, headers=headers))
    )
    try:
        while not isinstance(response := exchange.next_event(), h11.Response):
            if response is h11.NEED_DATA:
                exchange.receive_data(await loop.sock_recv(stream, RESPONSE_CHUNK_BYTES))
    except h11.RemoteProtocolError as error:
        raise OSError(f"{name} sent no HTTP response: {error}") from error
    if not 200 <= response.status_code < 300:
        reason = response.reason.decode(errors="replace")
        raise OSError(f"{name} refuses CONNECT {target}: {response.status_code} {reason}")
