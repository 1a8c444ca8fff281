"""Certificates and pairwise keys that follow from the identities alone, so that a seed replays exactly."""

import hashlib

from gpsl.transport.key_agreement import PairwiseKey


def encode_certificate(identity):
    return repr(identity).encode()


def derive_key(identity, peer_certificate):
    certificate = encode_certificate(identity)
    secret = hashlib.sha256(b"".join(sorted([certificate, peer_certificate]))).digest()
    return PairwiseKey(secret, certificate < peer_certificate)
