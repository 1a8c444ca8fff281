"""Holds the parts of large replies until the gateway grants them (`gpsl.replica.gateway.pacing`)."""

import itertools
import math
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

    def add_reply(self, parts: Sequence[wire.ClientMessage]) -> Sequence[wire.ClientMessage]:
        """Return the messages to send now."""
        byte_count = sum(map(wire.count_payload_bytes, parts))
        if byte_count <= MAX_UNPACED_BYTES or not isinstance(reply := parts[0], wire.PacedReply):
            return parts
        # An evaluation goes first, because it would time out behind a full pipeline.
        window = 0 if isinstance(reply, wire.ValidationReply) else reply.request_key.window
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

    def cancel_uploads(self, keeps_validation: bool) -> Sequence[wire.ClientMessage]:
        """Return the messages to send now."""
        uploads, self._uploads = self._uploads, {}
        messages: list[wire.ClientMessage] = [wire.CancelUploads()] if uploads else []
        for _, _, parts in uploads.values():
            if keeps_validation and isinstance(parts[0], wire.ValidationReply):
                messages += self.add_reply(parts)
        return messages

    def count_bytes_before(self, window: float) -> int:
        """Return the held bytes that go before those of `window`, which is infinite for validation."""
        uploads = self._uploads.values()
        return sum(size * len(parts) for index, size, parts in uploads if index < window < math.inf)
