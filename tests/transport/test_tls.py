import asyncio
import contextlib
import random
import socket
import ssl
import threading
import tracemalloc
import weakref
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import msgspec
import pytest
import uvloop

from gpsl.deployment.certificates import CertificateAuthority
from gpsl.errors import ConfigurationError, GpslError
from gpsl.transport import tls_stream
from gpsl.transport.bandwidth import BandwidthLimiter
from gpsl.transport.connection import Connection
from gpsl.transport.dialing import Connector
from gpsl.transport.tls import Credentials, build_client_context, build_server_context, get_peer_identity

AUTHORITY = CertificateAuthority.generate()
FOREIGN_AUTHORITY = CertificateAuthority.generate()
EXPIRED = timedelta(hours=-1)


@pytest.fixture
def issue_credentials(tmp_path_factory):
    """Return a function that issues credentials which trust AUTHORITY, whoever signs them."""

    def issue(role, name, issuer=AUTHORITY, validity=None):
        issued = issuer.issue_certificate(role, name, expires_at=validity and datetime.now(UTC) + validity)
        credentials = Credentials.from_directory(tmp_path_factory.mktemp("credentials"))
        credentials.ca_path.write_bytes(AUTHORITY.certificate_pem)
        credentials.certificate_path.write_bytes(issued.certificate_pem)
        credentials.key_path.write_bytes(issued.key_pem)
        return credentials, issued.identity

    return issue


async def start_loop_server(build_protocol, context):
    return await asyncio.get_running_loop().create_server(build_protocol, "127.0.0.1", 0, ssl=context)


async def start_gateway_server(build_protocol, context):
    return await asyncio.get_running_loop().create_server(
        lambda: tls_stream.TlsServerStream(context, build_protocol()), "127.0.0.1", 0
    )


@pytest.fixture(params=[start_loop_server, start_gateway_server])
def start_server(request):
    return request.param


def run_handshake(start_server, server_credentials, client_context, run=uvloop.run):
    """Return the server's identity as the client sees it, and the identities that the server accepted."""
    accepted = []

    def accept_connection(reader, writer):
        accepted.append(get_peer_identity(writer.transport))
        writer.write(b"x")
        writer.close()

    def build_protocol():
        return asyncio.StreamReaderProtocol(asyncio.StreamReader(), accept_connection)

    async def connect():
        async with await start_server(build_protocol, build_server_context(server_credentials)) as server:
            port = server.sockets[0].getsockname()[1]
            reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=client_context)
            identity = get_peer_identity(writer.transport)
            with contextlib.suppress(OSError):  # In TLS 1.3 the server's refusal follows the handshake.
                await reader.read(1)
            writer.transport.abort()
            return identity

    return run(connect()), accepted


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
@pytest.mark.parametrize(
    ("role", "name"),
    [("client", "St. Mary's, Zürich"), ("client", "é" * 100), ("replica", "1"), ("operator", "operator")],
)
def test_both_sides_read_the_peer_identity(start_server, issue_credentials, role, name, run):
    server, server_identity = issue_credentials("replica", "0")
    client, client_identity = issue_credentials(role, name)
    assert run_handshake(start_server, server, build_client_context(client), run) == (
        server_identity,
        [client_identity],
    )


@pytest.mark.parametrize("options", [{"issuer": FOREIGN_AUTHORITY}, {"validity": EXPIRED}])
def test_server_refuses_foreign_and_expired_certificates(start_server, issue_credentials, options):
    server, _ = issue_credentials("replica", "0")
    client, _ = issue_credentials("client", "a", **options)
    assert run_handshake(start_server, server, build_client_context(client))[1] == []


@pytest.mark.parametrize("receiver_index", [0, 1], ids=["server", "client"])
def test_an_incomplete_record_on_a_slow_link_is_no_silence(issue_credentials, receiver_index, monkeypatch):
    clock, limiter = SimpleNamespace(now=0.0), BandwidthLimiter(0.08)
    monkeypatch.setattr("gpsl.transport.connection.time", SimpleNamespace(monotonic=lambda: clock.now))
    record, chunk_sizes, is_released = bytes(16_000), [], threading.Event()

    def hold_second_half(byte_count):
        chunk_sizes.append(byte_count)
        if sum(chunk_sizes) > len(record) / 2:
            is_released.wait()

    async def send_record():
        ends = [Connection(msgspec.msgpack.Decoder(), messages.append, lambda _: None) for _ in range(2)]
        server_context = build_server_context(issue_credentials("replica", "0")[0])
        client_context = build_client_context(issue_credentials("client", "a")[0])
        async with await start_gateway_server(lambda: ends[0], server_context) as server:
            connector = Connector(limiter=limiter)
            await connector.open_connection(server.sockets[0].getsockname(), ends[1], client_context, 30)
            while not ends[0].is_open:
                await asyncio.sleep(0.01)
            receiver, clock.now = ends[receiver_index], 100.0
            received_bytes = receiver.received_bytes
            (limiter._upload, limiter._download)[receiver_index].take_bytes = hold_second_half
            ends[1 - receiver_index].send(record)
            async with asyncio.timeout(60):
                while receiver.received_bytes == received_bytes:
                    await asyncio.sleep(0.01)
                assert not messages and receiver.get_silence_s() == 0
                is_released.set()
                while not messages:
                    await asyncio.sleep(0.01)
            assert messages == [record]
            for end in ends:
                end.abort()

    messages = []
    uvloop.run(send_record())


def test_server_refuses_a_client_without_certificate(start_server, issue_credentials):
    server, _ = issue_credentials("replica", "0")
    context = ssl.create_default_context(cafile=server.ca_path)
    context.check_hostname = False
    assert run_handshake(start_server, server, context)[1] == []


@pytest.mark.parametrize(
    ("role", "options", "message"),
    [
        ("replica", {"issuer": FOREIGN_AUTHORITY}, "issuer"),
        ("replica", {"validity": EXPIRED}, "expired"),
        ("client", {}, "purpose"),
        ("operator", {}, "purpose"),
    ],
)
def test_client_connects_only_to_a_valid_replica(start_server, issue_credentials, role, options, message):
    server, _ = issue_credentials(role, "0", **options)
    client, _ = issue_credentials("client", "a")
    with pytest.raises(ssl.SSLCertVerificationError, match=message):
        run_handshake(start_server, server, build_client_context(client))


def test_mismatched_key_is_a_configuration_error(issue_credentials):
    first, _ = issue_credentials("client", "a")
    second, _ = issue_credentials("client", "b")
    with pytest.raises(ConfigurationError, match="KEY_VALUES_MISMATCH"):
        build_client_context(Credentials(first.ca_path, first.certificate_path, second.key_path))


def test_transport_without_tls_has_no_identity():
    with pytest.raises(GpslError, match="no verified TLS certificate"):
        get_peer_identity(asyncio.BaseTransport())


class EchoProtocol(asyncio.Protocol):
    def __init__(self):
        self.is_lost = asyncio.Event()

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(data)

    def connection_lost(self, exc):
        self.is_lost.set()


@pytest.fixture
def run_with_echo_server(issue_credentials):
    """Return a function that runs `scenario(connect, protocols)`. `connect` returns a blocking socket."""
    server_context = build_server_context(issue_credentials("replica", "0")[0])
    client_context = build_client_context(issue_credentials("client", "a")[0])

    async def serve(scenario):
        protocols = []

        def build_protocol():
            protocols.append(EchoProtocol())
            return protocols[-1]

        def connect(uses_tls=True):
            connection = socket.create_connection(server.sockets[0].getsockname(), timeout=30)
            return stack.enter_context(client_context.wrap_socket(connection) if uses_tls else connection)

        async with await start_gateway_server(build_protocol, server_context) as server:
            with contextlib.ExitStack() as stack:
                await asyncio.wait_for(scenario(connect, protocols), 60)

    return lambda scenario: uvloop.run(serve(scenario))


def exchange_bytes(connection, byte_count):
    data = random.Random(byte_count).randbytes(byte_count)
    connection.sendall(data)
    with connection.makefile("rb") as reader:
        assert reader.read(byte_count) == data
    return connection


def test_connection_keeps_no_memory_after_a_burst(run_with_echo_server):
    async def scenario(connect, protocols):
        tracemalloc.start()
        try:
            for byte_count in (1, 2**14 - 1, 2**14, 2**14 + 1, 600_001):
                await asyncio.to_thread(exchange_bytes, await asyncio.to_thread(connect), byte_count)
            assert tracemalloc.get_traced_memory()[0] < len(protocols) * 2**16
        finally:
            tracemalloc.stop()

    run_with_echo_server(scenario)


def test_openssl_buffers_hold_at_most_one_record(run_with_echo_server):
    class MeasuredBuffer:
        def __init__(self, buffer, sizes):
            self.buffer, self.sizes = buffer, sizes

        def __getattr__(self, name):
            self.sizes.append(self.buffer.pending)
            return getattr(self.buffer, name)

        def write(self, data):
            self.sizes.append(self.buffer.pending + len(data))
            return self.buffer.write(data)

    async def scenario(connect, protocols):
        connection, sizes = await asyncio.to_thread(lambda: exchange_bytes(connect(), 1)), []
        stream = protocols[0].transport
        stream._incoming = MeasuredBuffer(stream._incoming, sizes)
        stream._outgoing = MeasuredBuffer(stream._outgoing, sizes)
        await asyncio.to_thread(exchange_bytes, connection, 2**20)
        assert max(sizes) == tls_stream.MAX_RECORD_BYTES

    run_with_echo_server(scenario)


def send_invalid_record(connection):
    socket.socket.sendall(connection, b"\x17\x03\x03\x00\x20" + bytes(32))


@pytest.mark.parametrize("end_connection", [ssl.SSLSocket.unwrap, ssl.SSLSocket.close, send_invalid_record])
def test_ended_connection_is_reported_and_frees_its_tls_state(run_with_echo_server, end_connection):
    async def scenario(connect, protocols):
        connection = await asyncio.to_thread(lambda: exchange_bytes(connect(), 1))
        tls_state = weakref.ref(protocols[0].transport.get_extra_info("ssl_object"))
        await asyncio.to_thread(end_connection, connection)
        await protocols[0].is_lost.wait()
        assert tls_state() is None

    run_with_echo_server(scenario)


def test_peer_that_still_sends_receives_the_last_bytes(run_with_echo_server):
    def read_after_sending(connection):
        connection.sendall(bytes(2**22))
        assert (connection.recv(16), connection.recv(16)) == (b"refused", b"")

    async def scenario(connect, protocols):
        connection = await asyncio.to_thread(lambda: exchange_bytes(connect(), 1))
        protocols[0].transport.write(b"refused")
        protocols[0].transport.close()
        await asyncio.to_thread(read_after_sending, connection)

    run_with_echo_server(scenario)


def test_silent_peer_is_disconnected_before_its_handshake_and_after_close(run_with_echo_server, monkeypatch):
    async def scenario(connect, protocols):
        await asyncio.to_thread(lambda: exchange_bytes(connect(), 1))
        monkeypatch.setattr(tls_stream, "HANDSHAKE_TIMEOUT_S", 0.01)
        monkeypatch.setattr(tls_stream, "SHUTDOWN_TIMEOUT_S", 0.01)
        protocols[0].transport.close()
        await protocols[0].is_lost.wait()
        assert await asyncio.to_thread(lambda: connect(uses_tls=False).recv(1)) == b""

    run_with_echo_server(scenario)
