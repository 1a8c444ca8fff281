"""A client's masking key, from which it derives a secret with each neighbor by X25519 and HKDF.

The client generates the key for one run, and signs it with its certificate's key, so no bundle can remove a
mask. It keeps the key in its state directory until the next run, so that a restart changes no mask. The file
holds a digest of the run id and the client's name, and then the private key. If it is lost, the key is new.
"""

import contextlib
import functools
import hashlib
import hmac
import os
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.x509.oid import NameOID

from gpsl.errors import ConfigurationError
from gpsl.transport.signatures import Signer, has_valid_signature, load_issued_certificate
from gpsl.transport.tls import Credentials

KEY_FILE_NAME = "masking-key"
_DOMAIN = b"gpsl masking key 1"
_PROBE_KEY = X25519PrivateKey.from_private_bytes(bytes(32))


class MaskingKey(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    public_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    signature: Annotated[bytes, msgspec.Meta(max_length=72)]
    """Of `public_key` and the run id."""
    certificate: bytes = b""
    """In DER. A gateway adds that of the client's connection."""


class PairwiseKey(NamedTuple):
    secret: bytes
    is_first: bool
    """True for exactly one of the two clients."""


class KeyAgreement:
    def __init__(self, credentials: Credentials, state_directory: Path) -> None:
        self._signer = Signer(credentials)
        self._path = state_directory / KEY_FILE_NAME
        self._run_id: bytes
        self._private_key: X25519PrivateKey

    def begin_run(self, run_id: bytes) -> MaskingKey:
        self._run_id, self._private_key = run_id, self._load_private_key(run_id)
        public_key = self._private_key.public_key().public_bytes_raw()
        signature = self._signer.sign_content(_DOMAIN + public_key + run_id)
        return MaskingKey(public_key, signature)

    def derive_key(self, neighbor_key: MaskingKey) -> PairwiseKey:
        """The coordinator relays `neighbor_key`, and cannot substitute one of its own."""
        public_key = _verify_key(neighbor_key, self._run_id, self._signer.authority)
        shared_secret = self._private_key.exchange(public_key)
        own_key, other_key = self._private_key.public_key().public_bytes_raw(), neighbor_key.public_key
        info = _DOMAIN + b"".join(sorted([own_key, other_key]))
        return PairwiseKey(HKDF(hashes.SHA256(), 16, None, info).derive(shared_secret), own_key < other_key)

    def derive_own_secret(self, context: bytes) -> bytes:
        """Return a secret that no other client can derive, and that reveals nothing about the masking key."""
        return hmac.digest(self._private_key.private_bytes_raw(), _DOMAIN + context, "sha256")

    def _load_private_key(self, run_id: bytes) -> X25519PrivateKey:
        header = hashlib.sha256(_DOMAIN + self._signer.certificate.subject.public_bytes() + run_id).digest()
        with contextlib.suppress(OSError, ValueError):
            if (content := self._path.read_bytes()).startswith(header):
                return X25519PrivateKey.from_private_bytes(content.removeprefix(header))
        private_key = X25519PrivateKey.generate()
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with open(os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
            file.write(header + private_key.private_bytes_raw())
        return private_key


@functools.lru_cache(maxsize=2**14)
def _verify_key(key: MaskingKey, run_id: bytes, authority: x509.Certificate) -> X25519PublicKey:
    """The check takes longer than the key agreement, and the clients of one process share its result."""
    if not (certificate := load_issued_certificate(key.certificate, authority)):
        raise ConfigurationError("a masking neighbor's certificate is not from the cluster's CA")
    subject = certificate.subject
    roles = [role.value for role in subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)]
    if roles != ["client"]:
        raise ConfigurationError(f"a masking neighbor's certificate has the roles {roles}, expected 'client'")
    if not has_valid_signature(_DOMAIN + key.public_key + run_id, key.signature, certificate):
        raise ConfigurationError(
            f"the masking key of neighbor {subject.rfc4514_string()!r} is not signed by it for this run"
        )
    return X25519PublicKey.from_public_bytes(key.public_key)


def is_valid_masking_key(key: MaskingKey, run_id: bytes) -> bool:
    """Return whether a neighbor can derive a secret from `key`, whose certificate TLS has verified."""
    try:
        _PROBE_KEY.exchange(X25519PublicKey.from_public_bytes(key.public_key))
    except ValueError:  # A point of small order.
        return False
    certificate = x509.load_der_x509_certificate(key.certificate)
    return has_valid_signature(_DOMAIN + key.public_key + run_id, key.signature, certificate)
