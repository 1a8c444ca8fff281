"""Certificates and pairwise keys that follow from the identities alone, so that a seed replays exactly."""

import hashlib

from gpsl.transport.key_agreement import MaskingKey, PairwiseKey


def encode_certificate(identity):
    return repr(identity).encode()


class HashKeyAgreement:
    """Like `KeyAgreement`, it has one key for each run and disk, and a signature for each process."""

    def __init__(self, client, process_id):
        self._owner = client.name, client.disk_number
        self._signature = b"%d" % process_id

    def begin_run(self, run_id):
        self._public_key = hashlib.sha256(repr((self._owner, run_id)).encode()).digest()
        return MaskingKey(self._public_key, self._signature)

    def derive_key(self, neighbor_key):
        secret = hashlib.sha256(b"".join(sorted([self._public_key, neighbor_key.public_key]))).digest()
        return PairwiseKey(secret, self._public_key < neighbor_key.public_key)

    def derive_own_secret(self, context):
        return hashlib.sha256(self._public_key + context).digest()
