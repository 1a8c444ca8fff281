"""Pairwise masks, which hide each client's weight gradient and cancel in the window's sum.

A window's participants form a ring in client order, and each shares a key with its nearest neighbors. One
of a pair adds the key's stream to its words, and the other subtracts it. Every participant must answer
before a window commits, so no pairwise mask is ever recovered. One participant adds a further mask, whose key
it sends once the window is sealed. docs/guides/privacy-officer.md states the threat model.
"""

import bisect
import hashlib
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from gpsl.protocol.client_messages import WindowSpec
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.sampling.draws import Array
from gpsl.transport.key_agreement import KeyAgreement, MaskingKey

NEIGHBORS_PER_SIDE = 2
"""The ring stays connected without any 3 of its clients, so 3 colluding ones reveal only the others' sum."""
_CHUNK_BYTES = 2**18
_ZEROS = memoryview(bytes(_CHUNK_BYTES))


def find_neighbors(participants: Sequence[int], client: int) -> list[int]:
    """Return the clients that share a mask with `client`. `participants` is sorted."""
    index = bisect.bisect_left(participants, client)
    offsets = range(-NEIGHBORS_PER_SIDE, NEIGHBORS_PER_SIDE + 1)
    return sorted({participants[(index + offset) % len(participants)] for offset in offsets} - {client})


def encode_mask_context(
    run_id: bytes, spec: WindowSpec, gradient_format: GradientFormat, training_pass: int
) -> bytes:
    """Return the bytes from which a window's masks are derived.

    The list of values is fixed for a protocol version. A field that only some clients know would give them
    other masks, which would not cancel.
    """
    numbers = (
        spec.attempt,
        spec.window,
        spec.completed_steps,
        spec.weights_version,
        spec.sealed_attempt,
        training_pass,
        gradient_format.word_bytes,
        gradient_format.step_count,
    )
    tensors = gradient_format.tensor_sizes, gradient_format.exponents
    return msgspec.msgpack.encode((run_id, spec.weights_digest, numbers, tensors))


class GradientMasker:
    """One client's keys, and the masks that it derives from them."""

    def __init__(self, agreement: KeyAgreement) -> None:
        self.own_key: MaskingKey
        self._agreement = agreement
        self._ciphers: dict[MaskingKey, tuple[AESGCM, bool]] = {}

    def begin_run(self, run_id: bytes) -> None:
        self._ciphers.clear()
        self.own_key = self._agreement.begin_run(run_id)

    def add_masks(self, words: Array, neighbor_keys: Iterable[MaskingKey], context: bytes) -> None:
        """Mask `words` in place. `context` names the run, the attempt and the window, so no mask repeats."""
        _apply_streams(words, list(map(self._get_cipher, neighbor_keys)), context)
        words[-1:] -= words.sum(dtype=words.dtype)  # It follows from the masked words, so it reveals nothing.

    def derive_sum_key(self, training_pass: int, window: int) -> bytes:
        return self._agreement.derive_own_secret(b"sum key %d/%d" % (training_pass, window))

    def _get_cipher(self, neighbor_key: MaskingKey) -> tuple[AESGCM, bool]:
        if neighbor_key not in self._ciphers:
            key = self._agreement.derive_key(neighbor_key)
            self._ciphers[neighbor_key] = AESGCM(key.secret), key.is_first
        return self._ciphers[neighbor_key]


def add_sum_mask(words: Array, sum_key: bytes) -> None:
    _apply_streams(words, [(AESGCM(sum_key), True)], b"")


def remove_sum_mask(words: Array, sum_key: bytes) -> None:
    _apply_streams(words, [(AESGCM(sum_key), False)], b"")


def _apply_streams(words: Array, ciphers: list[tuple[AESGCM, bool]], context: bytes) -> None:
    chunk_length = _CHUNK_BYTES // words.itemsize
    for start in range(0, len(words), chunk_length):
        chunk = words[start : start + chunk_length]
        nonce = hashlib.sha256(start.to_bytes(8) + context).digest()[:12]
        for cipher, is_added in ciphers:
            # This is AES-CTR's key stream and an unused tag, without a new cipher object for each nonce.
            mask = np.frombuffer(cipher.encrypt(nonce, _ZEROS[: chunk.nbytes], None), words.dtype, len(chunk))
            (np.add if is_added else np.subtract)(chunk, mask, out=chunk)
