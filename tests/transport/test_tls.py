import asyncio
import contextlib
import ssl
from datetime import timedelta

import pytest
import uvloop

from gpsl.deployment.certificates import CertificateAuthority
from gpsl.errors import ConfigurationError, GpslError
from gpsl.transport.tls import Credentials, build_client_context, build_server_context, get_peer_identity

AUTHORITY = CertificateAuthority.generate()
FOREIGN_AUTHORITY = CertificateAuthority.generate()
EXPIRED = timedelta(hours=-1)


@pytest.fixture
def issue_credentials(tmp_path_factory):
    """Return a function that issues credentials which trust AUTHORITY, whoever signs them."""

    def issue(role, name, issuer=AUTHORITY, validity=None):
        issued = issuer.issue_certificate(role, name, validity)
        credentials = Credentials.from_directory(tmp_path_factory.mktemp("credentials"))
        credentials.ca_path.write_bytes(AUTHORITY.certificate_pem)
        credentials.certificate_path.write_bytes(issued.certificate_pem)
        credentials.key_path.write_bytes(issued.key_pem)
        return credentials, issued.identity

    return issue


def run_handshake(server_credentials, client_context, run=uvloop.run):
    """Return the server's identity as the client sees it, and the identities that the server accepted."""
    accepted = []

    def accept_connection(reader, writer):
        accepted.append(get_peer_identity(writer.transport))
        writer.write(b"x")
        writer.close()

    async def connect():
        context = build_server_context(server_credentials)
        async with await asyncio.start_server(accept_connection, "127.0.0.1", 0, ssl=context) as server:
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
def test_both_sides_read_the_peer_identity(issue_credentials, role, name, run):
    server, server_identity = issue_credentials("replica", "0")
    client, client_identity = issue_credentials(role, name)
    assert run_handshake(server, build_client_context(client), run) == (server_identity, [client_identity])


@pytest.mark.parametrize("options", [{"issuer": FOREIGN_AUTHORITY}, {"validity": EXPIRED}])
def test_server_refuses_foreign_and_expired_certificates(issue_credentials, options):
    server, _ = issue_credentials("replica", "0")
    client, _ = issue_credentials("client", "a", **options)
    assert run_handshake(server, build_client_context(client))[1] == []


def test_server_refuses_a_client_without_certificate(issue_credentials):
    server, _ = issue_credentials("replica", "0")
    context = ssl.create_default_context(cafile=server.ca_path)
    context.check_hostname = False
    assert run_handshake(server, context)[1] == []


@pytest.mark.parametrize(
    ("role", "options", "message"),
    [
        ("replica", {"issuer": FOREIGN_AUTHORITY}, "issuer"),
        ("replica", {"validity": EXPIRED}, "expired"),
        ("client", {}, "purpose"),
        ("operator", {}, "purpose"),
    ],
)
def test_client_connects_only_to_a_valid_replica(issue_credentials, role, options, message):
    server, _ = issue_credentials(role, "0", **options)
    client, _ = issue_credentials("client", "a")
    with pytest.raises(ssl.SSLCertVerificationError, match=message):
        run_handshake(server, build_client_context(client))


def test_mismatched_key_is_a_configuration_error(issue_credentials):
    first, _ = issue_credentials("client", "a")
    second, _ = issue_credentials("client", "b")
    with pytest.raises(ConfigurationError, match="KEY_VALUES_MISMATCH"):
        build_client_context(Credentials(first.ca_path, first.certificate_path, second.key_path))


def test_transport_without_tls_has_no_identity():
    with pytest.raises(GpslError, match="no verified TLS certificate"):
        get_peer_identity(asyncio.BaseTransport())
