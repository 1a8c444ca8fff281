"""Holds the parts of a client's large replies until the gateway grants them (`gpsl.gateway.pacing`)."""

import itertools
from collections import deque
from collections.abc import Sequence

from gpsl.protocol import client_messages as wire

MAX_UNPACED_BYTES = 2**15
"""A reply of this size costs the leader less than its offer and grant would."""


class UploadQueue:
    def __init__(self) -> None:
        self._upload_ids = itertools.count()
        self._uploads: dict[int, tuple[int, int, deque[wire.ClientMessage]]] = {}
        """Each one's window, bytes per part, and remaining parts."""

    def add_reply(self, window: int, parts: Sequence[wire.ClientMessage]) -> Sequence[wire.ClientMessage]:
        """Return the messages to send now."""
        byte_count = sum(map(wire.count_payload_bytes, parts))
        if byte_count <= MAX_UNPACED_BYTES:
            return parts
        offer = wire.UploadOffer(next(self._upload_ids), window, len(parts), byte_count // len(parts))
        self._uploads[offer.upload_id] = window, offer.part_bytes, deque(parts)
        return [offer]

    def take_part(self, grant: wire.UploadGrant) -> wire.ClientMessage | None:
        """Return None if the upload was cancelled while the grant was in transit."""
        if (upload := self._uploads.get(grant.upload_id)) is None:
            return None
        parts = upload[2]
        if len(parts) == 1:
            del self._uploads[grant.upload_id]
        return parts.popleft()

    def cancel_uploads(self) -> bool:
        """Return whether there were any."""
        uploads, self._uploads = self._uploads, {}
        return bool(uploads)

    def count_bytes_before(self, window: float) -> int:
        """Return the held bytes of the windows before `window`."""
        return sum(size * len(parts) for index, size, parts in self._uploads.values() if index < window)
