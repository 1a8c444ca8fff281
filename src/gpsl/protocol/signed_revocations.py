"""Committed revocations with a replica's signature, so that an untrusted client can store and return them."""

import functools

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import serialization

from gpsl.ledger.commands import Revocation
from gpsl.transport.signatures import Signer, find_signer

MAX_SIGNED_REVOCATIONS = 2**14
"""This many fit in a `Hello`."""

_DOMAIN = b"gpsl revocations 1"


class SignedRevocations(msgspec.Struct, frozen=True):
    revocations: tuple[Revocation, ...]
    """In the ledger's order."""
    certificate: bytes
    """The replica's, in DER."""
    signature: bytes


class RevocationSigner(Signer):
    """Signs with one replica's key, and verifies the signatures of every replica with the same CA."""

    def sign_revocations(self, revocations: tuple[Revocation, ...]) -> SignedRevocations:
        signature = self.sign_content(_encode_content(revocations))
        return SignedRevocations(
            revocations, self.certificate.public_bytes(serialization.Encoding.DER), signature
        )

    def find_signing_replica(self, signed: SignedRevocations) -> int | None:
        """Return the replica's id, or None if the certificate or the signature of `signed` is invalid."""
        return _find_signing_replica(signed, self.authority)


@functools.lru_cache(maxsize=64)
def _find_signing_replica(signed: SignedRevocations, authority: x509.Certificate) -> int | None:
    signer = find_signer(_encode_content(signed.revocations), signed.signature, signed.certificate, authority)
    return int(signer.name) if signer and signer.role == "replica" else None


def _encode_content(revocations: tuple[Revocation, ...]) -> bytes:
    return _DOMAIN + msgspec.msgpack.encode(revocations)
