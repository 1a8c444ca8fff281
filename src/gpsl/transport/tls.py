"""Mutual TLS 1.3 contexts, and the identity that a peer's certificate states.

A certificate's subject holds the role in `organizationalUnitName` and the name in `userId`. Host names are
not checked: every certificate comes from the cluster's own CA, and the caller checks the `Identity`.
"""

import asyncio
import ssl
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Literal, Self, get_args

from gpsl.errors import ConfigurationError, GpslError

Role = Literal["replica", "client", "operator", "worker"]


@dataclass(frozen=True)
class Identity:
    """The subject and serial number of a certificate. A replica's name is its id as text."""

    role: Role
    name: str
    serial: int


@dataclass(frozen=True)
class Credentials:
    """The PEM files with which one node authenticates itself and its peers."""

    ca_path: Path
    certificate_path: Path
    key_path: Path

    @classmethod
    def from_directory(cls, bundle_dir: Path) -> Self:
        return cls(bundle_dir / "ca.pem", bundle_dir / "certificate.pem", bundle_dir / "key.pem")


def build_server_context(credentials: Credentials) -> ssl.SSLContext:
    """Return a context that accepts only peers with a valid certificate from the cluster's CA."""
    context = _build_context(ssl.PROTOCOL_TLS_SERVER, credentials)
    context.num_tickets = 0  # A resumed session would skip certificate verification.
    return context


def build_client_context(credentials: Credentials) -> ssl.SSLContext:
    """Return a context that connects only to replicas: no other certificate permits `serverAuth`."""
    return _build_context(ssl.PROTOCOL_TLS_CLIENT, credentials)


def get_peer_identity(transport: asyncio.BaseTransport) -> Identity:
    """Return the identity in the verified certificate of the peer of `transport`."""
    if (identity := read_identity(transport.get_extra_info("peercert"))).role == "worker":
        raise GpslError("a worker's certificate is valid only on the worker port")
    return identity


def read_identity(certificate: Any) -> Identity:
    """`certificate` is a result of `getpeercert`."""
    if not certificate:
        raise GpslError("the peer presented no verified TLS certificate")
    subject = {key: value for attributes in certificate["subject"] for key, value in attributes}
    role, name = subject.get("organizationalUnitName", ""), subject.get("userId", "")
    if role not in get_args(Role) or not name:
        raise GpslError(f"the peer's certificate has no gpsl role and name; its subject is {subject!r}")
    return Identity(role, name, int(certificate["serialNumber"], 16))


def get_peer_expiry(transport: asyncio.BaseTransport) -> datetime:
    """Return when the certificate that `get_peer_identity` has accepted expires."""
    not_after = transport.get_extra_info("peercert")["notAfter"]
    return datetime.fromtimestamp(ssl.cert_time_to_seconds(not_after), UTC)


def get_peer_certificate(transport: asyncio.BaseTransport) -> bytes:
    """Return the certificate that `get_peer_identity` has accepted, in DER."""
    certificate: bytes = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
    return certificate


def _build_context(protocol: int, credentials: Credentials) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    try:
        context.load_cert_chain(credentials.certificate_path, credentials.key_path)
        context.load_verify_locations(credentials.ca_path)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load the certificate {credentials.certificate_path}, its key {credentials.key_path} "
            f"and the CA certificate {credentials.ca_path}: {error}"
        ) from error
    return context
