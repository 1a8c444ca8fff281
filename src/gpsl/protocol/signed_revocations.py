"""Committed revocations with a replica's signature, so that an untrusted client can store and return them."""

import functools

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from gpsl.ledger.commands import Revocation
from gpsl.transport.tls import Credentials

MAX_SIGNED_REVOCATIONS = 2**14
"""This many fit in a `Hello`."""

_DOMAIN = b"gpsl revocations 1"
_SIGNATURE_ALGORITHM = ec.ECDSA(hashes.SHA256())


class SignedRevocations(msgspec.Struct, frozen=True):
    revocations: tuple[Revocation, ...]
    """In the ledger's order."""
    certificate: bytes
    """The replica's, in DER."""
    signature: bytes


class RevocationSigner:
    """Signs with one replica's key, and verifies the signatures of every replica with the same CA."""

    def __init__(self, credentials: Credentials) -> None:
        self._authority = x509.load_pem_x509_certificate(credentials.ca_path.read_bytes())
        certificate = x509.load_pem_x509_certificate(credentials.certificate_path.read_bytes())
        self._certificate = certificate.public_bytes(serialization.Encoding.DER)
        key = serialization.load_pem_private_key(credentials.key_path.read_bytes(), password=None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        self._key = key

    def sign_revocations(self, revocations: tuple[Revocation, ...]) -> SignedRevocations:
        signature = self._key.sign(_encode_content(revocations), _SIGNATURE_ALGORITHM)
        return SignedRevocations(revocations, self._certificate, signature)

    def find_signing_replica(self, signed: SignedRevocations) -> int | None:
        """Return the replica's id, or None if the certificate or the signature of `signed` is invalid."""
        return _find_signing_replica(signed, self._authority)


@functools.lru_cache(maxsize=64)
def _find_signing_replica(signed: SignedRevocations, authority: x509.Certificate) -> int | None:
    try:
        certificate = x509.load_der_x509_certificate(signed.certificate)
        certificate.verify_directly_issued_by(authority)
        key = certificate.public_key()
        assert isinstance(key, ec.EllipticCurvePublicKey)
        key.verify(signed.signature, _encode_content(signed.revocations), _SIGNATURE_ALGORITHM)
        (role,) = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
        (name,) = certificate.subject.get_attributes_for_oid(NameOID.USER_ID)
    except (ValueError, TypeError, InvalidSignature, x509.InvalidVersion):
        return None
    return int(name.value) if role.value == "replica" else None


def _encode_content(revocations: tuple[Revocation, ...]) -> bytes:
    return _DOMAIN + msgspec.msgpack.encode(revocations)
