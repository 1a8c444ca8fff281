"""Derives a key that only two clients know from their certificates, by ECDH on P-256 and HKDF."""

import functools
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.x509.oid import NameOID

from gpsl.errors import ConfigurationError
from gpsl.transport.tls import Credentials


class PairwiseKey(NamedTuple):
    secret: bytes
    is_first: bool
    """True for exactly one of the two clients."""


class KeyAgreement:
    def __init__(self, credentials: Credentials) -> None:
        self._authority = x509.load_pem_x509_certificate(credentials.ca_path.read_bytes())
        certificate = x509.load_pem_x509_certificate(credentials.certificate_path.read_bytes())
        self.certificate = certificate.public_bytes(serialization.Encoding.DER)
        private_key = serialization.load_pem_private_key(credentials.key_path.read_bytes(), password=None)
        assert isinstance(private_key, ec.EllipticCurvePrivateKey)
        self._private_key = private_key

    def derive_key(self, peer_certificate: bytes) -> PairwiseKey:
        """The coordinator relays `peer_certificate`, in DER, and cannot substitute one of its own."""
        public_key = _verify_client_key(peer_certificate, self._authority)
        info = b"gpsl gradient mask" + b"".join(sorted([self.certificate, peer_certificate]))
        secret = HKDF(hashes.SHA256(), 16, None, info).derive(
            self._private_key.exchange(ec.ECDH(), public_key)
        )
        return PairwiseKey(secret, self.certificate < peer_certificate)


@functools.cache
def _verify_client_key(certificate_der: bytes, authority: x509.Certificate) -> ec.EllipticCurvePublicKey:
    """The check takes longer than the key agreement, and the clients of one process share its result."""
    try:
        certificate = x509.load_der_x509_certificate(certificate_der)
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature) as error:
        raise ConfigurationError("a masking neighbor's certificate is not from the cluster's CA") from error
    roles = [
        role.value for role in certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    ]
    public_key = certificate.public_key()
    if roles != ["client"] or not isinstance(public_key, ec.EllipticCurvePublicKey):
        raise ConfigurationError(f"a masking neighbor's certificate has the roles {roles}, expected 'client'")
    return public_key
