"""Keeps other Task code or settings from giving a sealed window another weight gradient, so a second sum.

The leader compares the activations and their gradients with the seal. Only the client can see that its
backward pass has changed. So it stores a checksum of each window's result, which never leaves it.

Format 1 is `SLOT_COUNT` slots of `_SLOT`, by window index. An attempt's first write of a slot is not synced:
without its slot, a client repeats a window unless the leader reports a change of the code or the limits
since the seal.
"""

import contextlib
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
"""The format version, the result of `identify_pass`, a hash of the code, and the checksum."""
_WINDOW_ID_BYTES = 4


class SealedGradients:
    def __init__(self, state_directory: Path, run_id: bytes, code_key: object) -> None:
        self._path, self._run_id = state_directory / SEALED_GRADIENTS_FILE_NAME, run_id
        self._code_hash = hashlib.sha256(ascii(code_key).encode()).digest()[:8]

    def identify_pass(self, request: ForwardRequest, activation_gradients: Iterable[memoryview]) -> bytes:
        """Return the same value for the pass that has sealed a window as for its repetitions."""
        spec, checksum = request.spec, 0
        for part in activation_gradients:
            checksum = zlib.crc32(part, checksum)
        fields = self._run_id, spec.window, spec.sealed_attempt or spec.attempt
        window_id = hashlib.sha256(ascii(fields).encode()).digest()[:_WINDOW_ID_BYTES]
        return window_id + checksum.to_bytes(4, "little")

    def record_gradient(self, request: ForwardRequest, pass_id: bytes, gradient: memoryview) -> None:
        """Raise `DataError` if other code may have sealed the window with another `gradient`."""
        spec, checksum = request.spec, compute_checksum(split_bytes(gradient))
        offset = spec.window % SLOT_COUNT * _SLOT.size
        if spec.sealed_attempt:
            version, sealed_id, code_hash, sealed_checksum = _SLOT.unpack(self._read_slot(offset))
            if version == FORMAT_VERSION and sealed_id.startswith(pass_id[:_WINDOW_ID_BYTES]):
                # With other activation gradients, the leader does not read the sum.
                if sealed_id == pass_id and code_hash != self._code_hash and sealed_checksum != checksum:
                    raise DataError(
                        "a change of the Task's code or limits gives another weight gradient for a window "
                        "whose sum may have been read; undo the change, or run `gpsl run accept-loss`"
                    )
                return
            if spec.has_changed_task:
                raise DataError(
                    "the Task's code or limits have changed since a window's sum may have been read, and "
                    f"its state file {SEALED_GRADIENTS_FILE_NAME!r} lacks the checksum of that window's "
                    "weight gradient; restore the file, or run `gpsl run accept-loss`"
                )
            return  # A repetition may differ from the sealed pass, so it cannot replace a lost slot.
        try:
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
        except FileNotFoundError:  # The state directory was deleted. The next record restores it.
            return
        try:
            previous_window_id = os.pread(descriptor, _SLOT.size, offset)[1 : 1 + _WINDOW_ID_BYTES]
            os.pwrite(descriptor, _SLOT.pack(FORMAT_VERSION, pass_id, self._code_hash, checksum), offset)
            if previous_window_id == pass_id[:_WINDOW_ID_BYTES]:
                os.fdatasync(descriptor)  # With the outdated slot, the sealed pass would not be compared.
        finally:
            os.close(descriptor)

    def _read_slot(self, offset: int) -> bytes:
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            if len(slot := os.pread(file.fileno(), _SLOT.size, offset)) == _SLOT.size:
                return slot
        return bytes(_SLOT.size)
