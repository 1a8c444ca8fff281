"""Keeps other Task code or settings from giving a sealed window another weight gradient, so a second sum.

The leader compares the activations and their gradients with the seal. Only the client can see that its
backward pass has changed. So it stores a checksum of each window's result, which never leaves it.

Format 1 is `SLOT_COUNT` slots of `_SLOT`, by window index. The file is not synced, because a restart of the
process changes the code. A lost slot is not compared.
"""

import hashlib
import os
import struct
import zlib
from collections.abc import Iterable
from pathlib import Path

from gpsl.errors import DataError
from gpsl.protocol.checksum import compute_checksum, split_bytes
from gpsl.protocol.client_messages import ForwardRequest

SEALED_GRADIENTS_FILE_NAME = "sealed-gradients"
FORMAT_VERSION = 1
SLOT_COUNT = 4096
_SLOT = struct.Struct("<B8s8s16s")
"""The format version, a hash of the pass and its activation gradients, one of the code, and the checksum."""


class SealedGradients:
    def __init__(self, state_directory: Path, run_id: bytes, code_key: object) -> None:
        self._path, self._run_id = state_directory / SEALED_GRADIENTS_FILE_NAME, run_id
        self._code_hash = hashlib.sha256(ascii(code_key).encode()).digest()[:8]

    def identify_pass(self, request: ForwardRequest, activation_gradients: Iterable[memoryview]) -> bytes:
        """Return the same value for the pass that has sealed a window as for its repetitions."""
        spec, checksum = request.spec, 0
        for part in activation_gradients:
            checksum = zlib.crc32(part, checksum)
        fields = self._run_id, spec.window, spec.sealed_attempt or spec.attempt, checksum
        return hashlib.sha256(ascii(fields).encode()).digest()[:8]

    def record_gradient(self, request: ForwardRequest, pass_id: bytes, gradient: memoryview) -> None:
        """Raise `DataError` if other code has sealed the window with another `gradient`."""
        checksum, offset = (
            compute_checksum(split_bytes(gradient)),
            request.spec.window % SLOT_COUNT * _SLOT.size,
        )
        try:
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
        except FileNotFoundError:  # The state directory was deleted. The next record restores it.
            return
        try:
            if request.spec.sealed_attempt:
                slot = os.pread(descriptor, _SLOT.size, offset).ljust(_SLOT.size, b"\0")
                version, sealed_id, code_hash, sealed_checksum = _SLOT.unpack(slot)
                is_other_code = (version, sealed_id) == (
                    FORMAT_VERSION,
                    pass_id,
                ) and code_hash != self._code_hash
                if is_other_code and sealed_checksum != checksum:
                    raise DataError(
                        "a change of the Task's code or limits gives another weight gradient for a window "
                        "whose sum may have been read; undo the change, or run `gpsl run accept-loss`"
                    )
            os.pwrite(descriptor, _SLOT.pack(FORMAT_VERSION, pass_id, self._code_hash, checksum), offset)
        finally:
            os.close(descriptor)
