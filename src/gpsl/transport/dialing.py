"""Opens the TLS connections of replicas, clients and operators."""

import asyncio
import contextlib
import copy
import ipaddress
import socket
import ssl
import sys
import threading
from concurrent.futures import Future

from aiohappyeyeballs import AddrInfoType, start_connection

from gpsl.transport.bandwidth import BandwidthLimiter
from gpsl.transport.congestion import avoid_slow_start_after_idle
from gpsl.transport.connection import report_partial_record
from gpsl.transport.proxy import Proxy, is_proxy_bypassed, load_proxy, request_tunnel

Address = tuple[str, int]

HAPPY_EYEBALLS_DELAY_S = 0.25
"""The time after which the next address of a name is tried as well (RFC 8305)."""
KEEPALIVE_INTERVAL_S = 3
"""A host that lost power answers a TCP keepalive with a reset, which also ends a handshake that it cut."""
KEEPALIVE_COUNT = 40
"""Outlasts the protocols' own timeouts, which decide when a silent connection ends."""


class Connector:
    """Keeps the last addresses of each name, so a slow or failed lookup delays only the first connection."""

    def __init__(self, uses_proxy: bool = False, limiter: BandwidthLimiter | None = None) -> None:
        """With `uses_proxy`, the environment variables `HTTPS_PROXY` and `NO_PROXY` apply."""
        self._uses_proxy = uses_proxy
        self._limiter = limiter
        self._lookups: dict[Address, Future[list[AddrInfoType]]] = {}
        self._known_addresses: dict[Address, list[AddrInfoType]] = {}
        self._failure_counts: dict[Address, int] = {}

    def copy_without_limiter(self) -> "Connector":
        """The copy shares the known addresses."""
        connector = copy.copy(self)
        connector._limiter = None
        return connector

    async def open_connection(
        self, address: Address, protocol: asyncio.Protocol, context: ssl.SSLContext, timeout_s: float
    ) -> None:
        """Connect `protocol`, or raise `OSError`. `timeout_s` starts after the name lookup."""
        proxy = self.select_proxy(address)
        candidates = await self._resolve_address(proxy.address if proxy else address)
        # An address may accept connections and then not serve, so another one goes first after a failure.
        shift = self._failure_counts.get(address, 0) % len(candidates)
        try:
            async with asyncio.timeout(timeout_s):
                stream = await _connect_socket(candidates[shift:] + candidates[:shift])
                try:
                    if proxy:
                        await request_tunnel(stream, proxy, *address)
                except BaseException:
                    stream.close()
                    raise
                if self._limiter:
                    stream = self._limiter.relay_socket(stream, lambda: report_partial_record(protocol))
                await asyncio.get_running_loop().create_connection(
                    lambda: protocol, sock=stream, ssl=context, server_hostname=address[0]
                )
        except OSError as error:
            self._failure_counts[address] = shift + 1
            if proxy and isinstance(error, ssl.SSLError):
                raise OSError(
                    f"TLS through {proxy} failed ({getattr(error, 'verify_message', error)}); either the "
                    f"proxy intercepts TLS and must exempt {address[0]}, or the bundle is of another cluster"
                ) from error
            raise

    def select_proxy(self, address: Address) -> Proxy | None:
        """Raise `ConfigurationError` for an invalid `HTTPS_PROXY`, unless `NO_PROXY` exempts `address`."""
        return load_proxy() if self._uses_proxy and not is_proxy_bypassed(*address) else None

    def is_waiting_for_lookup(self) -> bool:
        return any(
            not lookup.done() and name not in self._known_addresses for name, lookup in self._lookups.items()
        )

    async def _resolve_address(self, address: Address) -> list[AddrInfoType]:
        with contextlib.suppress(ValueError):
            ipaddress.ip_address(address[0])
            return list(socket.getaddrinfo(*address, type=socket.SOCK_STREAM))
        lookup = self._lookups.get(address)
        if lookup is None or lookup.done():
            lookup = self._lookups[address] = Future()
            lookup.set_running_or_notify_cancel()  # Other connections wait for it too.
            # The event loop's resolver runs only two lookups at a time, and delays the process's exit.
            threading.Thread(target=self._run_lookup, args=(address, lookup), daemon=True).start()
        return self._known_addresses.get(address) or await asyncio.wrap_future(lookup)

    def _run_lookup(self, address: Address, lookup: Future[list[AddrInfoType]]) -> None:
        try:
            self._known_addresses[address] = list(socket.getaddrinfo(*address, type=socket.SOCK_STREAM))
        except (OSError, UnicodeError) as error:
            lookup.set_exception(OSError(f"cannot resolve {address[0]}: {error}"))
        else:
            lookup.set_result(self._known_addresses[address])


async def _connect_socket(candidates: list[AddrInfoType]) -> socket.socket:
    try:
        stream = await start_connection(candidates, happy_eyeballs_delay=HAPPY_EYEBALLS_DELAY_S)
    except RuntimeError as error:  # uvloop raises it for some socket errors.
        raise OSError(str(error)) from error
    configure_stream(stream)
    return stream


def configure_stream(stream: socket.socket) -> None:
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    avoid_slow_start_after_idle(stream)
    if sys.platform == "linux":
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_S)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_S)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_COUNT)
