"""Keeps the activations of one evaluation, in case its metrics need a single forward pass.

Activations can be inverted to images. So their file has no name, and its content is encrypted with a key
that exists only in this process. See journal/decisions/validation-output-check.md.
"""

import contextlib
import os
import tempfile

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

MAX_MEMORY_BYTES = 2**26
"""More activations than this go to a temporary file."""
_NONCE_BYTES = 12

Extent = range | bytes
"""The byte range of rows in the file, or the rows themselves if they must stay in memory."""


class ActivationStore:
    """Most evaluations never read it. So a failed write discards the content, and does not raise."""

    def __init__(self, max_bytes: int, reserved_disk_bytes: int) -> None:
        """The file leaves `reserved_disk_bytes` free, because the log may be on the same file system."""
        self._max_bytes, self._reserved_disk_bytes = max_bytes, reserved_disk_bytes
        self._file = tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES)  # noqa: SIM115
        self._cipher = AESGCM(AESGCM.generate_key(128))
        self._byte_count = 0
        self.discard_reason = ""
        """Why the content is gone, or empty if it is complete."""

    def append_rows(self, rows: memoryview, allows_disk: bool = True) -> Extent:
        """Return the argument for `read_rows`."""
        self._byte_count += rows.nbytes
        if self._byte_count > self._max_bytes:
            self.discard_rows(f"they exceed training.max_in_flight_bytes = {self._max_bytes}")
        if not self.discard_reason:
            try:
                return self._write_rows(rows) if allows_disk else bytes(rows)
            except OSError as error:
                self.discard_rows(f"the leader's temporary directory (TMPDIR) cannot hold them: {error}")
        return range(0)

    def read_rows(self, extent: Extent) -> memoryview:
        if isinstance(extent, bytes):
            return memoryview(extent)
        self._file.seek(extent.start)
        nonce = extent.start.to_bytes(_NONCE_BYTES)
        return memoryview(self._cipher.decrypt(nonce, self._file.read(len(extent)), None))

    def discard_rows(self, reason: str) -> None:
        self.discard_reason = self.discard_reason or reason
        with contextlib.suppress(OSError):  # On a full disk, the flush fails, but the descriptor is closed.
            self._file.close()

    def _write_rows(self, rows: memoryview) -> range:
        offset = self._file.seek(0, os.SEEK_END)
        content = self._cipher.encrypt(offset.to_bytes(_NONCE_BYTES), rows, None)
        if offset + len(content) > MAX_MEMORY_BYTES:
            status = os.statvfs(tempfile.gettempdir())
            required_bytes = self._reserved_disk_bytes + MAX_MEMORY_BYTES + len(content)
            if status.f_bavail * status.f_frsize < required_bytes:
                raise OSError(f"fewer than {required_bytes} bytes are free")
        self._file.write(content)
        self._file.flush()
        return range(offset, offset + len(content))
