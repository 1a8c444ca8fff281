"""Distinguishes histories whose entries have no term nonce, because release 0.3.0 or earlier wrote them.

While its last stable entry is such an entry, a replica's recovery messages have the checksum of its last
committed payload. A peer that has another payload at that position conflicts with it, and both remember that.
"""

import zlib

from gpsl.consensus.interface import Entry
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import (
    Append,
    LogPosition,
    LogReply,
    PeerMessage,
    RecoveryReply,
    RecoveryRequest,
    RepairReply,
    VoteReply,
    VoteRequest,
)


class ContentCheck:
    def __init__(self, log: ReplicatedLog, entry: Entry | None) -> None:
        self._log = log
        self._checksum = ((entry.term, entry.index, 0), zlib.crc32(entry.payload)) if entry else None
        self._read_checksums: dict[LogPosition, int] = {}
        self._compared_ids: set[int] = set()
        self._conflicts: dict[int, int] = {}
        """By peer, its recovery nonce. After a restart, it may have another directory."""

    def get_checksum(self) -> tuple[LogPosition, int] | None:
        has_no_nonce = self._checksum and not self._log.get_position(self._log.stable_index)[2]
        return self._checksum if has_no_nonce else None

    def has_conflict(self, peer_id: int) -> bool:
        return peer_id in self._conflicts

    def admit_message(self, peer_id: int, message: PeerMessage, recovery_nonce: int | None) -> bool:
        """Return False to drop the message. Call this for every message."""
        if isinstance(message, RecoveryRequest | RecoveryReply):
            if isinstance(message, RecoveryReply) and message.request_nonce != recovery_nonce:
                return True  # Recovery ignores it.
            if self._conflicts.get(peer_id) != message.nonce:
                self._conflicts.pop(peer_id, None)
            if not self._compare_payload(peer_id, message):
                return False
            if isinstance(message, RecoveryReply):
                self._compared_ids.add(peer_id)
                if message.has_other_content:
                    self._conflicts[peer_id] = message.nonce
        elif recovery_nonce is not None and isinstance(message, Append) and self.get_checksum():
            return peer_id in self._compared_ids and peer_id not in self._conflicts
        elif peer_id in self._conflicts:
            return not isinstance(message, VoteRequest | VoteReply | LogReply | RepairReply)
        return True

    def _compare_payload(self, peer_id: int, message: RecoveryRequest | RecoveryReply) -> bool:
        """Return False while the entry is being read. Recovery repeats its requests."""
        if message.payload_checksum is None or not self._log.has_position(message.payload_checksum[0]):
            return True
        position, checksum = message.payload_checksum
        if position not in self._read_checksums:
            if not (entries := self._log.poll_batch(position[1], position[1])):
                return self._log.corruption is not None  # Its repair may never end.
            self._read_checksums[position] = zlib.crc32(entries[0].payload)
        if self._read_checksums[position] != checksum:
            self._conflicts[peer_id] = message.nonce
        return True
