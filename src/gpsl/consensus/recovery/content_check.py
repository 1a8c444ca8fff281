"""Distinguishes histories whose entries have no term nonce, because release 0.3.0 or earlier wrote them.

While its last stable entry is such an entry, a replica's recovery messages have checksums of its last
committed payload and of all payloads up to it, since those releases could merge two histories in one log.
A peer with other checksums at that position conflicts with it, and both remember that.
"""

import zlib
from functools import partial

from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import (
    Append,
    LogPosition,
    LogReply,
    PayloadChecksums,
    PeerMessage,
    RecoveryReply,
    RecoveryRequest,
    RepairReply,
    VoteReply,
    VoteRequest,
)
from gpsl.consensus.recovery.stored_state import compute_log_checksum
from gpsl.storage.files import FileSystem


class ContentCheck:
    def __init__(
        self, log: ReplicatedLog, checksums: PayloadChecksums | None, file_system: FileSystem, disk: DiskQueue
    ) -> None:
        self._log = log
        self._checksum = checksums
        self._file_system = file_system
        self._disk = disk
        self._log_checksums = {checksums.position: checksums.log_checksum} if checksums else {}
        self._scanned_positions = set(self._log_checksums)
        self._read_checksums: dict[LogPosition, int] = {}
        self._compared_ids: set[int] = set()
        self._conflicts: dict[int, int] = {}
        """By peer, its recovery nonce. After a restart, it may have another directory."""

    def get_checksum(self) -> PayloadChecksums | None:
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
        position, checksum, log_checksum = message.payload_checksum
        if position not in self._read_checksums:
            if not (entries := self._log.poll_batch(position[1], position[1])):
                return self._log.corruption is not None  # Its repair may never end.
            self._read_checksums[position] = zlib.crc32(entries[0].payload)
        has_conflict = self._read_checksums[position] != checksum
        if log_checksum is not None and not has_conflict:
            if position not in self._log_checksums:
                self._scan_log(position)
                return False
            has_conflict = self._log_checksums[position] not in (None, log_checksum)
        if has_conflict:
            self._conflicts[peer_id] = message.nonce
        return True

    def _scan_log(self, position: LogPosition) -> None:
        if position not in self._scanned_positions and position[1] <= self._log.durable_index:
            self._scanned_positions.add(position)
            job = partial(compute_log_checksum, self._file_system, position[1], position[0])
            self._disk.submit("checksum", job, partial(self._log_checksums.__setitem__, position))
