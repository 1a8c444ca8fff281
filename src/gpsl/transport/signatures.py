"""Signatures with a bundle's key, for data that an untrusted host relays or stores."""

from typing import cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from gpsl.transport.tls import Credentials, Identity, Role

_ALGORITHM = ec.ECDSA(hashes.SHA256())


class Signer:
    def __init__(self, credentials: Credentials) -> None:
        self.authority = x509.load_pem_x509_certificate(credentials.ca_path.read_bytes())
        self.certificate = x509.load_pem_x509_certificate(credentials.certificate_path.read_bytes())
        key = serialization.load_pem_private_key(credentials.key_path.read_bytes(), password=None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        self._key = key

    def sign_content(self, content: bytes) -> bytes:
        return self._key.sign(content, _ALGORITHM)


def load_issued_certificate(der: bytes, authority: x509.Certificate) -> x509.Certificate | None:
    """Return None unless `der` is a certificate that `authority` has issued."""
    try:
        certificate = x509.load_der_x509_certificate(der)
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature, x509.InvalidVersion):
        return None
    return certificate


def has_valid_signature(content: bytes, signature: bytes, certificate: x509.Certificate) -> bool:
    if not isinstance(key := certificate.public_key(), ec.EllipticCurvePublicKey):
        return False
    try:
        key.verify(signature, content, _ALGORITHM)
    except InvalidSignature:
        return False
    return True


def find_signer(content: bytes, signature: bytes, der: bytes, authority: x509.Certificate) -> Identity | None:
    """Return the subject of the certificate `der`, if `authority` issued it and it has signed `content`."""
    certificate = load_issued_certificate(der, authority)
    if not (certificate and has_valid_signature(content, signature, certificate)):
        return None
    (role,) = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    (name,) = certificate.subject.get_attributes_for_oid(NameOID.USER_ID)
    return Identity(cast(Role, role.value), str(name.value), certificate.serial_number)
