"""Serves intact log records to a replica whose own copies are corrupt.

Two logs that each hold an entry of term t are prefixes of the log of that term's leader up to those entries,
so they are equal up to the lower of the two indices. A request therefore names the terms of the records
behind the corruption, and an entry is served only if it, or a later intact record, has one of those terms.
Terms are compared together with their nonces.
"""

from functools import partial

from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.environment import Limits, Network
from gpsl.consensus.interface import Entry
from gpsl.consensus.log_segments import CorruptLogError, scan_records
from gpsl.consensus.messages import RepairReply, RepairRequest
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.storage.files import FileSystem
from gpsl.storage.records import RECORD_HEADER


class RepairServer:
    """Reads from the disk alone, so it also serves while this replica's own log has a gap."""

    def __init__(self, file_system: FileSystem, disk: DiskQueue, network: Network, limits: Limits) -> None:
        self._file_system = file_system
        self._limits = limits
        self._disk = disk
        self._network = network
        self._waiting_ids: set[int] = set()

    def handle_request(
        self,
        peer_id: int,
        request: RepairRequest,
        committed_replicas: ReplicaSet,
        leader_term: int | None = None,
    ) -> None:
        def send_reply(reply: RepairReply) -> None:
            self._waiting_ids.remove(peer_id)
            reply.replicas, reply.leader_term = committed_replicas, leader_term
            if self._network.can_send_data(peer_id):
                self._network.send_data(peer_id, reply)

        if peer_id not in self._waiting_ids:
            self._waiting_ids.add(peer_id)
            # The key orders the read with the writes, so that it sees a single log.
            self._disk.submit(
                "log", partial(_read_reply, self._file_system, self._limits, request), send_reply
            )


def _read_reply(file_system: FileSystem, limits: Limits, request: RepairRequest) -> RepairReply:
    try:
        return _find_entries(file_system, limits, request)
    except OSError:  # A retry in the disk queue would block every append.
        return RepairReply(request, "unreadable", [], 0)


def _find_entries(file_system: FileSystem, limits: Limits, request: RepairRequest) -> RepairReply:
    entries: list[Entry] = []
    byte_count = matching_count = commit_index = 0
    has_read_error = False
    for record in scan_records(file_system, request.first_index):
        if isinstance(record, CorruptLogError):
            has_read_error |= bool(record.read_error)
            continue
        entry, record_commit_index = record
        is_consecutive = entry.index == request.first_index + len(entries)
        has_capacity = len(entries) < limits.batch_entries and byte_count < limits.batch_bytes
        has_capacity |= byte_count + len(entries) * RECORD_HEADER.size < request.min_bytes
        is_included = is_consecutive and has_capacity and entry.index <= request.last_index
        if is_included:
            entries.append(entry)
            byte_count += len(entry.payload)
        if entry.term_id in request.later_terms:
            matching_count, commit_index = len(entries), record_commit_index
        if not entries or entry.term > request.later_terms[-1][0] or (matching_count and not is_included):
            break
    if matching_count:
        return RepairReply(request, "matches", entries[:matching_count], commit_index)
    if has_read_error:
        return RepairReply(request, "unreadable", [], 0)
    return RepairReply(request, "differs" if entries else "missing", [], 0)
