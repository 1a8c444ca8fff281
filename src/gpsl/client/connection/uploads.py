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
        """For each upload, its window, bytes per part, and remaining parts."""
        self._row_replies: dict[int, deque[tuple[wire.RowReply, int]]] = {}
        """The held ones of each request, with their window. A grant of any of them releases the oldest."""

    def add_reply(self, parts: Sequence[wire.ClientMessage]) -> Sequence[wire.ClientMessage]:
        """Return the messages to send now."""
        byte_count = sum(map(wire.count_payload_bytes, parts))
        if byte_count <= MAX_UNPACED_BYTES or not isinstance(reply := parts[0], wire.PacedReply):
            return parts
        # An evaluation goes first, because it would time out behind a full pipeline.
        window = 0 if isinstance(reply, wire.ValidationReply) else reply.request_key.window
        return [self._add_offer(window, parts, byte_count)]

    def add_row_reply(self, reply: wire.RowReply, window: int) -> wire.ClientMessage:
        """Return the message to send now. A small `reply` must not overtake a held one of its request."""
        byte_count = wire.count_payload_bytes(reply)
        if byte_count <= MAX_UNPACED_BYTES and reply.request_id not in self._row_replies:
            return reply
        self._row_replies.setdefault(reply.request_id, deque()).append((reply, window))
        return self._add_offer(window, [reply], byte_count)

    def take_part(self, grant: wire.UploadGrant) -> wire.ClientMessage | None:
        """Return None if the upload was cancelled while the grant was in transit."""
        if (upload := self._uploads.get(grant.upload_id)) is None:
            return None
        parts = upload[2]
        if len(parts) == 1:
            del self._uploads[grant.upload_id]
        if isinstance(part := parts.popleft(), wire.RowReply):
            part, _ = self._row_replies[part.request_id].popleft()
            if not self._row_replies[part.request_id]:
                del self._row_replies[part.request_id]
        return part

    def cancel_uploads(self, keeps_session: bool) -> Sequence[wire.ClientMessage]:
        """Return the messages to send now. `keeps_session` offers the replies of no attempt again."""
        uploads, row_replies, self._uploads, self._row_replies = self._uploads, self._row_replies, {}, {}
        messages: list[wire.ClientMessage] = [wire.CancelUploads()] if uploads else []
        if keeps_session:
            for _, _, parts in uploads.values():
                if isinstance(parts[0], wire.ValidationReply):
                    messages += self.add_reply(parts)
            messages += itertools.starmap(self.add_row_reply, itertools.chain(*row_replies.values()))
        return messages

    def count_bytes_before(self, window: float) -> int:
        """Return the held bytes that go before those of `window`, which is infinite for validation."""
        uploads = self._uploads.values()
        return sum(size * len(parts) for index, size, parts in uploads if index < window < math.inf)

    def _add_offer(
        self, window: int, parts: Sequence[wire.ClientMessage], byte_count: int
    ) -> wire.UploadOffer:
        offer = wire.UploadOffer(next(self._upload_ids), window, len(parts), byte_count // len(parts))
        self._uploads[offer.upload_id] = window, offer.part_bytes, deque(parts)
        return offer
