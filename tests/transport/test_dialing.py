"""Name lookups, proxies, the bandwidth cap and listening, on loopback with a mock resolver."""

import asyncio
import contextlib
import socket
import threading
import time
from urllib.parse import quote

import pytest
import uvloop

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.deployment.provision import provision_cluster
from gpsl.errors import ConfigurationError
from gpsl.transport.bandwidth import BandwidthLimiter
from gpsl.transport.dialing import Connector
from gpsl.transport.listening import ALL_ADDRESSES, open_listeners
from gpsl.transport.tls import Credentials, build_client_context, build_server_context
from tests.transport.http_proxy import LOOPBACK, HttpProxy

HOST = "replica.test"
TIMEOUT_S = 30


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    directory = tmp_path_factory.mktemp("dialing") / "bundles"
    provision_cluster(directory, [ReplicaAddress(LOOPBACK)], ["North"], "module:Task", 400)
    return Credentials.from_directory(directory / "replicas" / "0")


class MockResolver:
    """Resolves `HOST` to the loopback ports in `ports`, once `is_answering` is set."""

    def __init__(self):
        self.ports = []
        self.is_answering = threading.Event()
        self.is_answering.set()

    def resolve_name(self, host, port, **_):
        ports = [port]
        if host != LOOPBACK:
            assert host == HOST
            self.is_answering.wait()
            if not (ports := self.ports):
                raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (LOOPBACK, port)) for port in ports]


@pytest.fixture
def resolver(monkeypatch):
    resolver = MockResolver()
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, port, *_, **__: resolver.resolve_name(host, port))
    yield resolver
    resolver.is_answering.set()


class EchoProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(data)


def run_with_echo_server(credentials, scenario):
    """Run `scenario(port, exchange_data)`."""

    async def exchange_data(connector, address, data=b"activations", timeout_s=TIMEOUT_S):
        reader = asyncio.StreamReader()
        protocol = asyncio.StreamReaderProtocol(reader, lambda _, writer: writers.append(writer))
        writers = []
        await connector.open_connection(address, protocol, build_client_context(credentials), timeout_s)
        writers[0].write(data)
        assert await reader.readexactly(len(data)) == data
        writers[0].transport.abort()

    async def serve():
        listener = socket.create_server((LOOPBACK, 0))
        port, context = listener.getsockname()[1], build_server_context(credentials)
        server = await asyncio.get_running_loop().create_server(EchoProtocol, sock=listener, ssl=context)
        with contextlib.closing(server):
            await asyncio.wait_for(scenario(port, exchange_data), TIMEOUT_S)

    uvloop.run(serve())


def test_the_timeout_starts_after_the_name_lookup(credentials, resolver):
    async def scenario(port, exchange_data):
        resolver.ports = [port]
        resolver.is_answering.clear()
        asyncio.get_running_loop().call_later(1.2, resolver.is_answering.set)
        await exchange_data(Connector(), (HOST, port), timeout_s=1)

    run_with_echo_server(credentials, scenario)


def test_a_known_name_connects_while_its_lookup_fails_or_hangs(credentials, resolver):
    async def scenario(port, exchange_data):
        connector = Connector()
        with pytest.raises(OSError, match=f"cannot resolve {HOST}"):
            await exchange_data(connector, (HOST, port))
        for resolver.ports in ([port], [], []):
            await exchange_data(connector, (HOST, port))
        resolver.is_answering.clear()
        await exchange_data(connector, (HOST, port))

    run_with_echo_server(credentials, scenario)


def test_a_name_that_moves_is_followed(credentials, resolver):
    async def scenario(port, exchange_data):
        connector = Connector()
        with socket.socket() as refusing_socket:
            refusing_socket.bind((LOOPBACK, 0))
            resolver.ports = [refusing_socket.getsockname()[1]]
            with pytest.raises(ConnectionRefusedError):
                await exchange_data(connector, (HOST, port))
            resolver.ports = [port]
            while True:
                with contextlib.suppress(ConnectionRefusedError):
                    return await exchange_data(connector, (HOST, port))

    run_with_echo_server(credentials, scenario)


def test_the_second_address_is_used_if_the_first_drops_connection_requests(credentials, resolver):
    async def scenario(port, exchange_data):
        # Linux drops a SYN while the accept queue is full.
        with (
            socket.create_server((LOOPBACK, 0), backlog=0) as listener,
            socket.create_connection(listener.getsockname()),
        ):
            resolver.ports = [listener.getsockname()[1], port]
            await exchange_data(Connector(), (HOST, port))

    run_with_echo_server(credentials, scenario)


def test_the_second_address_is_used_after_the_first_accepts_and_stays_silent(credentials, resolver):
    async def scenario(port, exchange_data):
        connector = Connector()
        with socket.create_server((LOOPBACK, 0)) as listener:
            resolver.ports = [listener.getsockname()[1], port]
            with pytest.raises(TimeoutError):
                await exchange_data(connector, (HOST, port), timeout_s=0.1)
            await exchange_data(connector, (HOST, port))

    run_with_echo_server(credentials, scenario)


def test_a_proxy_resolves_the_name_and_sees_only_ciphertext(credentials, resolver, monkeypatch):
    async def scenario(port, exchange_data):
        with HttpProxy("clinic:p@ss") as proxy:
            monkeypatch.setenv("HTTPS_PROXY", proxy.url)
            with pytest.raises(OSError, match=f"HTTPS_PROXY refuses CONNECT {HOST}:{port}: 407"):
                await exchange_data(Connector(uses_proxy=True), (HOST, port))
            monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("http://", f"clinic:{quote('p@ss')}@"))
            await exchange_data(Connector(uses_proxy=True), (HOST, port), b"activations")
            assert proxy.relayed_data and b"activations" not in proxy.relayed_data
            await exchange_data(Connector(), (LOOPBACK, port))
            monkeypatch.setenv("NO_PROXY", "localhost, .test")
            resolver.ports = [port]
            await exchange_data(Connector(uses_proxy=True), (HOST, port))
            assert proxy.targets == [f"{HOST}:{port}"]

    run_with_echo_server(credentials, scenario)


def test_a_foreign_certificate_behind_a_proxy_names_the_proxy(credentials, tmp_path, monkeypatch):
    provision_cluster(tmp_path / "other", [ReplicaAddress(LOOPBACK)], ["North"], "module:Task", 400)
    context = build_client_context(Credentials.from_directory(tmp_path / "other" / "replicas" / "0"))

    async def scenario(port, exchange_data):
        with (
            HttpProxy() as proxy,
            pytest.raises(OSError, match=r"HTTPS_PROXY failed .* proxy intercepts TLS"),
        ):
            monkeypatch.setenv("HTTPS_PROXY", proxy.url)
            connector = Connector(uses_proxy=True)
            await connector.open_connection((LOOPBACK, port), asyncio.Protocol(), context, TIMEOUT_S)

    run_with_echo_server(credentials, scenario)


@pytest.mark.parametrize("url", ["socks5://user:secret@127.0.0.1:1", "http://user:secret@127.0.0.1:port"])
def test_an_unusable_proxy_setting_is_named_without_its_password(url, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", url)
    with pytest.raises(ConfigurationError, match="HTTPS_PROXY must have the form") as error:
        Connector(uses_proxy=True).select_proxy(("replica.test", 7400))
    assert "secret" not in str(error.value)


def test_connections_share_the_bandwidth_cap(credentials):
    async def scenario(port, exchange_data):
        connector, started_at = Connector(limiter=BandwidthLimiter(16)), time.monotonic()
        await asyncio.gather(*(exchange_data(connector, (LOOPBACK, port), bytes(300_000)) for _ in range(4)))
        assert time.monotonic() - started_at > 0.5  # 0.6 s of traffic, less one burst.

    run_with_echo_server(credentials, scenario)


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the machine has no IPv6")
def test_the_default_host_serves_ipv4_and_ipv6():
    with socket.socket() as reservation, contextlib.ExitStack() as stack:
        reservation.bind((LOOPBACK, 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port = reservation.getsockname()[1]
        for listener in open_listeners(ALL_ADDRESSES, port):
            stack.enter_context(listener)
        for host in (LOOPBACK, "::1"):
            socket.create_connection((host, port)).close()
        with pytest.raises(ConfigurationError, match=f"cannot listen on ::1:{port}: Address already in use"):
            open_listeners("::1", port)
