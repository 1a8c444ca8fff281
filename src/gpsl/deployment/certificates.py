"""The cluster's certificate authority. All keys are ECDSA P-256; see journal/decisions/certificates.md."""

import secrets
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from gpsl.transport.tls import Identity, Role

CLOCK_SKEW_TOLERANCE = timedelta(days=1)
CA_VALIDITY = timedelta(days=3650)
CLIENT_VALIDITY = timedelta(days=730)


@dataclass(frozen=True)
class IssuedCertificate:
    identity: Identity
    expires_at: datetime
    certificate_pem: bytes
    key_pem: bytes


class CertificateAuthority:
    """Issues the certificates of one cluster."""

    def __init__(self, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> None:
        self._certificate = certificate
        self._key = key
        self._key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
        self.certificate_pem = certificate.public_bytes(serialization.Encoding.PEM)
        self.key_pem = _encode_key(key)

    @classmethod
    def generate(cls) -> Self:
        key = ec.generate_private_key(ec.SECP256R1())
        # With a unique name, a certificate of another cluster fails as "unknown CA", not "bad signature".
        name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"gpsl CA {secrets.token_hex(8)}")])
        key_usage = x509.KeyUsage(
            digital_signature=False,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            key_cert_sign=True,
            crl_sign=True,
            encipher_only=False,
            decipher_only=False,
        )
        certificate = (
            _start_certificate(name, name, key, datetime.now(UTC) + CA_VALIDITY)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(key_usage, critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
            .sign(key, hashes.SHA256())
        )
        return cls(certificate, key)

    @classmethod
    def from_pem(cls, certificate_pem: bytes, key_pem: bytes) -> Self:
        """Raise ValueError if either value is malformed or the key does not match the certificate."""
        certificate = x509.load_pem_x509_certificate(certificate_pem)
        key = serialization.load_pem_private_key(key_pem, password=None)
        if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != certificate.public_key():
            raise ValueError("the CA key does not match the CA certificate")
        return cls(certificate, key)

    def issue_certificate(
        self,
        role: Role,
        name: str,
        serial: int | None = None,
        expires_at: datetime | None = None,
    ) -> IssuedCertificate:
        """Return a new key and certificate. Only a replica's certificate can authenticate a TLS server."""
        validity = CLIENT_VALIDITY if role == "client" else CA_VALIDITY
        expires_at = min(expires_at or datetime.now(UTC) + validity, self._certificate.not_valid_after_utc)
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role),
                x509.NameAttribute(NameOID.USER_ID, name),  # A common name is limited to 64 bytes.
            ]
        )
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if role == "replica":
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        certificate = (
            _start_certificate(subject, self._certificate.subject, key, expires_at, serial)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(self._key_identifier, critical=False)
            .sign(self._key, hashes.SHA256())
        )
        return IssuedCertificate(
            Identity(role, name, certificate.serial_number),
            certificate.not_valid_after_utc,
            certificate.public_bytes(serialization.Encoding.PEM),
            _encode_key(key),
        )


def choose_client_expiry() -> datetime:
    """Return the expiry of a client certificate that is issued now. X.509 stores whole seconds."""
    return datetime.now(UTC).replace(microsecond=0) + CLIENT_VALIDITY


def generate_serial() -> int:
    return 1 + secrets.randbelow(2**63 - 1)


def _start_certificate(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    expires_at: datetime,
    serial: int | None = None,
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(serial or generate_serial())
        .not_valid_before(datetime.now(UTC) - CLOCK_SKEW_TOLERANCE)
        .not_valid_after(expires_at)
    )


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
