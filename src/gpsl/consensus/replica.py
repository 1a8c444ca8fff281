"""One replica without I/O: Raft, the log, data transfer and delivery to the application.

The caller passes in events (`tick`, the `handle_*` methods, the executor's callbacks) and calls
`process_changes` after them, and whenever the network or the application can accept more data.
"""

import logging
from functools import partial
from random import Random

from gpsl.consensus.blobs.relay import HeldAppends
from gpsl.consensus.blobs.transfer import BlobReceiver, Outbox
from gpsl.consensus.commit_recorder import CommitRecorder
from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.environment import Application, Clock, Limits, Network, PeriodicTimer
from gpsl.consensus.interface import (
    MAX_PAYLOAD_BYTES,
    ApplicationMessage,
    Committed,
    ConfirmLeadership,
    ConsensusStatus,
    FromPeer,
    HealthAcknowledgement,
    LeadershipConfirmed,
    OverrideRecovery,
    Propose,
    ProposeReplicas,
    ReplicasChanged,
    ReplicateBlobs,
    ReportHealth,
    SendToPeer,
    Subscribe,
    TransferLeadership,
    VerifyBlob,
    VerifyEntry,
)
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import (
    Append,
    ApplicationPayload,
    BlobChunk,
    BlobRequest,
    BlobUnavailable,
    FencedMessage,
    LogPosition,
    LogReply,
    LogRequest,
    PeerMessage,
    RepairReply,
    RepairRequest,
    TermMessage,
)
from gpsl.consensus.metadata import store_metadata
from gpsl.consensus.raft.node import Raft
from gpsl.consensus.recovery.backfill import BACKFILL_PROBLEM, Backfill
from gpsl.consensus.recovery.content_check import ContentCheck
from gpsl.consensus.recovery.fence import Fence
from gpsl.consensus.recovery.poll import DIVERGENCE_PROBLEM
from gpsl.consensus.recovery.repair import RepairServer
from gpsl.consensus.recovery.stored_state import BACKUP_ADVICE, StoredState
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.errors import GpslError
from gpsl.storage.files import FileSystem, StorageError
from gpsl.transport.silence import ProcessWatchdog, SilenceTimer

logger = logging.getLogger(__name__)

MAINTENANCE_INTERVAL = 1.0
WRITE_STALL_TIMEOUT = 25.0
INCOMPLETE_ENTRY_TIMEOUT = 8.0
UNWRITTEN_ENTRY_TIMEOUT = 25.0
STALLED_TRANSFER_TIMEOUT = 25.0


class Replica:
    def __init__(
        self,
        replica_id: int,
        state: StoredState,
        file_system: FileSystem,
        disk: DiskQueue,
        network: Network,
        application: Application,
        random: Random,
        limits: Limits,
    ) -> None:
        self._network = network = Fence(replica_id, state.incarnations, file_system, disk, network)
        self._application = application
        self.clock = Clock()
        self._disk = disk
        self.log = ReplicatedLog(file_system, self._disk, state, limits)
        self._outboxes: dict[int, Outbox] = {}
        """For each peer: the replicas of the log's sets, and later ones that have sent a message."""
        self._replica_sets: tuple[ReplicaSet, ReplicaSet] | None = None
        self._reported_version = 0
        self._receiver = BlobReceiver(network, self.log, self._outboxes, self.clock)
        self._held_appends = HeldAppends(self.log, self.clock)
        self._repair_server = RepairServer(file_system, disk, network, limits)
        self._content_check = ContentCheck(self.log, state.payload_checksums, file_system, disk)
        self._backfill = Backfill(self.log, self._outboxes.keys(), network, self.clock)
        recorded_index = max(state.checkpoint_index, state.marker_index)
        self._commit_recorder = CommitRecorder(replica_id, recorded_index, file_system, disk)
        store_vote = partial(store_metadata, file_system)
        self.raft = Raft(
            replica_id,
            state.vote,
            store_vote,
            self.log,
            self._content_check,
            self._disk,
            self._network,
            self._outboxes,
            self.clock,
            random,
        )
        self._maintenance_timer = PeriodicTimer(self.clock, MAINTENANCE_INTERVAL)
        self._scrub_timer = PeriodicTimer(self.clock, limits.scrub_interval)
        self._blob_timer = PeriodicTimer(self.clock, limits.blob_verification_interval)
        self._transfer_timer = PeriodicTimer(self.clock, STALLED_TRANSFER_TIMEOUT)
        self._complete_log_time = self._writable_time = 0.0
        self._log_requests: dict[int, int] = {}
        self._is_repair_requested = self._has_skipped_entries = False
        self._delivered_index: int | None = None
        self._applied_position: LogPosition | None = None
        """The applied position from `Subscribe`, until the log contains it."""
        self._status: ConsensusStatus | None = None
        self._health = ReportHealth(is_ready=True)
        self._recovered_index = 0
        self._watchdog = ProcessWatchdog("coordinator")
        self._write_stall = SilenceTimer()
        self._update_peers()

    @property
    def committed_replicas(self) -> ReplicaSet:
        return self.log.get_replicas(self.log.commit_index)

    def tick(self, elapsed_timeouts: float) -> None:
        """Advance time by a fraction of the election timeout, at least once per heartbeat interval."""
        self.clock.add_elapsed_time(elapsed_timeouts)
        if bool(self.log.skipped_range) != self._has_skipped_entries:
            self._has_skipped_entries = bool(self.log.skipped_range)
            self._update_health()
        self.raft.tick()
        self.log.blobs.write_packs()  # No log write follows a requested blob.
        self._receiver.request_missing_blobs(self.raft.term_leader_id)
        if self._maintenance_timer.poll_expiry():
            self._run_maintenance()
        if self._scrub_timer.poll_expiry():
            self.log.scrub_batch()
        if self._blob_timer.poll_expiry():
            self.log.blobs.verify_next_blobs()
        if self._transfer_timer.poll_expiry():
            self._receiver.discard_stalled_blobs()
            for outbox in self._outboxes.values():
                outbox.clear_stalled_items()

    def watch_application(self, cpu_time: float, elapsed_s: float) -> bool:
        """Return whether to kill the application's process. Call this several times a second.

        That restarts this replica too, which then needs its peers for recovery, so they must be connected.
        """
        if self._watchdog.message_count:
            self._watchdog.update_timers(cpu_time, elapsed_s)
            self._update_health()
        peer_ids = self.log.replicas.get_polled_ids() - {self.raft.replica_id}
        return self._watchdog.is_hung and all(map(self._network.can_send_data, peer_ids))

    def handle_peer_message(self, peer_id: int, message: PeerMessage) -> None:
        if isinstance(message, Append) and (message.relayed_blobs or self._held_appends.items):
            self._held_appends.items.append((peer_id, message, self.clock.now))
        else:
            self._dispatch_message(peer_id, message)

    def _dispatch_message(self, peer_id: int, message: PeerMessage) -> None:
        if peer_id not in self._outboxes:
            if self.committed_replicas.is_removed(peer_id):
                return
            self._add_peer(peer_id)
        if isinstance(message, FencedMessage) and not self.raft.admit_message(peer_id, message):
            return
        recovery_nonce = self.raft.recovery.nonce if self.raft.recovery else None
        if not self._content_check.admit_message(peer_id, message, recovery_nonce):
            return
        if isinstance(message, BlobChunk):
            if message.total_bytes >= self.log.limits.relayed_sizes.start:
                self.raft.handle_chunk(peer_id)
            if self._disk.is_writable():
                self._receiver.handle_chunk(peer_id, message)
            else:
                self._receiver.discard_partial_blob(peer_id)
        elif isinstance(message, BlobRequest):
            self._outboxes[peer_id].handle_blob_request(message)
        elif isinstance(message, BlobUnavailable):
            self._receiver.handle_unavailable(peer_id, message)
        elif isinstance(message, RepairRequest):
            self._serve_repair(peer_id, message)
        elif isinstance(message, RepairReply):
            self.log.repair_records(message.entries)
        elif isinstance(message, ApplicationPayload):
            if self._delivered_index is not None and self._application.can_send_output():
                self._application.send_output(FromPeer(peer_id, message.payload))
        elif isinstance(message, TermMessage):
            if isinstance(message, LogReply) and self._backfill.handle_reply(message):
                return
            self.raft.handle_message(peer_id, message)
            if isinstance(message, LogRequest) and LogReply not in map(type, self._outboxes[peer_id].items):
                self._log_requests[peer_id] = message.previous_index

    def handle_disconnect(self, peer_id: int) -> None:
        """A connection from `peer_id` has closed."""
        self._receiver.discard_partial_blob(peer_id)
        self.raft.suspect_leader(peer_id)

    def handle_application_message(self, message: ApplicationMessage) -> None:
        leader = self.raft.leader
        match message:
            case Propose() if (size := len(message.payload)) > MAX_PAYLOAD_BYTES:
                raise GpslError(f"a log entry of {size} bytes exceeds the limit of {MAX_PAYLOAD_BYTES} bytes")
            case Propose() if leader is not None and message.term == leader.term and leader.transfer is None:
                leader.append_entry(message.payload, message.added_blobs, message.released_blobs)
            case ReplicateBlobs() if leader is not None and message.term == leader.term:
                for digest, content in message.blobs:
                    leader.add_blob(digest, content, None)
            case TransferLeadership() if leader is not None and message.term == leader.term:
                leader.begin_transfer(message.successor_id, message.reason)
            case ProposeReplicas() if leader is not None:
                leader.append_replicas(message.replicas)
            case ConfirmLeadership() if leader is not None:
                leader.begin_read(message.read_id)
            case SendToPeer():
                self._network.send_control(message.peer_id, ApplicationPayload(message.payload))
            case Subscribe():
                self._delivered_index = message.applied_index
                if term_id := message.applied_term:
                    self._applied_position = term_id[0], message.applied_index, term_id[1]
                    self._commit_applied_entries()
                self._status, self._reported_version = None, 0
                self._update_health()
            case ReportHealth():
                self._watchdog.message_count += 1
                self._health = message
                self._update_health()
                self._application.send_output(HealthAcknowledgement())
            case VerifyEntry():
                self.log.verify_batch(message.index)
            case VerifyBlob():
                self.log.blobs.read_blob(message.digest, lambda _: None)
            case OverrideRecovery() if self.raft.recovery is not None:
                logger.warning("the operator overrides recovery: unreachable replicas are not polled")
                self.raft.recovery.is_overridden = True

    def process_changes(self) -> None:
        if self._held_appends.items:
            for item in self._held_appends.take_ready_items(self.raft.term, self._receiver.relay_duration):
                self._dispatch_message(*item)
        self._update_peers()
        if self.raft.recovery is not None:
            self._recovered_index = self.log.last_index
        # The first call updates the durable index; the second applies a new commit index.
        self.log.flush_entries()
        self.raft.process_changes()
        self.log.flush_entries()
        self._deliver_entries()
        if self.log.corruption is not None and not self._is_repair_requested:
            self._request_repair()  # Maintenance repeats the request.
        if self.log.skipped_range:
            self._backfill.process_changes(self.raft.term, self.raft.leader_id)
        if self._log_requests:
            self._serve_log_requests()
        for outbox in self._outboxes.values():
            if outbox.items:
                outbox.send_items()
        if (
            self._delivered_index is not None
            and (replicas := self.committed_replicas).version > self._reported_version
        ):
            self._reported_version = replicas.version
            self._application.send_output(ReplicasChanged(replicas))
        if self._delivered_index is not None and (status := self.get_status()) != self._status:
            self._status = status
            self._application.send_output(status)
        if (leader := self.raft.leader) and (
            read_id := leader.take_confirmed_read(self._delivered_index or 0)
        ):
            self._application.send_output(LeadershipConfirmed(read_id))

    def get_status(self) -> ConsensusStatus:
        raft, problem = self.raft, self._describe_problem()
        is_replaying = self._is_replaying(self._delivered_index)
        if raft.leader is not None:
            if (self._delivered_index or 0) >= raft.leader.first_index:
                return ConsensusStatus("leader", raft.term, raft.leader_id, problem)
            return ConsensusStatus("candidate", raft.term, None, problem, is_replaying=is_replaying)
        if raft.recovery is not None:
            status = ConsensusStatus("recovering", raft.term, raft.leader_id, problem, raft.has_diverged)
            status.unreachable_ids = tuple(raft.recovery.list_awaited_ids())
            return status
        if raft.is_candidate():
            return ConsensusStatus("candidate", raft.term, raft.leader_id, problem, is_replaying=is_replaying)
        return ConsensusStatus("follower", raft.term, raft.leader_id, problem, is_replaying=is_replaying)

    def _update_peers(self) -> None:
        committed, latest = replica_sets = self.committed_replicas, self.log.replicas
        if replica_sets == self._replica_sets:
            return
        self._replica_sets = replica_sets
        self._network.set_replicas(committed, latest)
        for peer_id in list(filter(committed.is_removed, self._outboxes)):
            del self._outboxes[peer_id]
            self._log_requests.pop(peer_id, None)
            self._receiver.remove_peer(peer_id)
        for peer_id in sorted(
            {*committed.addresses, *latest.addresses} - {self.raft.replica_id, *self._outboxes}
        ):
            self._add_peer(peer_id)
        if self.raft.leader is not None:
            self.raft.leader.update_followers()

    def _add_peer(self, peer_id: int) -> None:
        self._outboxes[peer_id] = Outbox(peer_id, self._network, self.log)
        self._receiver.add_peer(peer_id)
        if self.raft.leader is not None:
            self.raft.leader.update_followers()

    def _update_health(self) -> None:
        silence_problem = self._watchdog.describe_problem()
        if silence_problem and silence_problem != self.raft.application_problem:
            logger.error("%s", silence_problem)
        self.raft.application_problem = silence_problem or self._health.problem or self._describe_replay()
        self.raft.election_priority = self._health.election_priority
        self.raft.released_version = self._health.released_version
        self.raft.is_application_ready = (
            self._health.is_ready and not self.raft.application_problem and self._is_health_current()
        )

    def _describe_replay(self) -> str:
        """A replaying replica campaigns late. If only its log can win, it then transfers its leadership."""
        return "it is still replaying the log" if self._is_replaying(self._health.applied_index) else ""

    def _is_replaying(self, index: int | None) -> bool:
        min_index = self.log.commit_index - self.log.limits.max_unapplied_entries
        return bool(self.log.skipped_range) or (index is not None and index < min_index)

    def _is_health_current(self) -> bool:
        """A replica that a change adds must have applied that change, and so every entry before it."""
        log, applied_index = self.log, self._health.applied_index
        if applied_index is None or self.raft.replica_id in log.replicas.voter_ids:
            return True
        return self.raft.recovery is None and applied_index >= min(self._recovered_index, log.last_index)

    def _describe_problem(self) -> str:
        replica_id, replicas = self.raft.replica_id, self.committed_replicas
        if self.raft.has_diverged:
            return DIVERGENCE_PROBLEM
        if replica_id not in replicas.target_ids and not replicas.is_voter(replica_id):
            return "removed from the cluster; stop it once `gpsl status` no longer lists it"
        if not self._disk.is_writable():
            return self._disk.describe_problem()
        if read_problem := self._describe_unreadable_blob():
            return read_problem
        if self.raft.recovery is not None:
            return self.raft.recovery.describe_problem()
        if self.log.corruption is not None:
            return f"{self.log.corruption}; requesting it from the other replicas"
        if self.log.blobs.missing and not self._outboxes:
            return f"blob {next(iter(self.log.blobs.missing)).hex()} is corrupt or missing; {BACKUP_ADVICE}"
        if self.log.blobs.missing:
            return "fetching model states from the other replicas, to catch up or to replace corrupt copies"
        if self.log.skipped_range:
            return BACKFILL_PROBLEM
        if self._write_stall.duration >= WRITE_STALL_TIMEOUT:
            return f"the disk has not finished writing entry {self.log.durable_index + 1}; it may hang"
        if replica_id not in replicas.target_ids:
            return "a change of the replicas will remove it; keep it running until then"
        if replica_id not in replicas.voter_ids:
            return "it votes once every added replica has caught up and could lead"
        return ""

    def _describe_unreadable_blob(self) -> str:
        blobs = self.log.blobs
        for digest in filter(blobs.describe_read_error, blobs.missing):
            problem = f"{blobs.describe_read_error(digest)}; reading it again, and requesting another copy"
            if digest in blobs.reference_counts:
                return problem
            return (
                f"{problem}. If there is none, repair the disk, or run `gpsl coordinator override-recovery "
                f"--replica {self.raft.replica_id}`, which discards its entry and can lose committed entries"
            )
        return ""

    def _commit_applied_entries(self) -> None:
        """Mark the entries that the application has applied as committed.

        No other history may replace an entry that the application's snapshot contains.
        """
        if (position := self._applied_position) is None:
            return
        if self.log.has_position(position):
            self.log.commit_through(position[1])
            self._applied_position = None
        elif self.raft.recovery is None or self.log.stable_index >= position[1]:
            raise StorageError(
                f"the snapshot contains log entry {position[1]}, which has been discarded; start the replica "
                "again, so that it rebuilds its state from the log"
            )

    def _deliver_entries(self) -> None:
        self._commit_applied_entries()
        index, stable_index = self._delivered_index, self.log.stable_index
        if self.committed_replicas.voter_ids == (self.raft.replica_id,):
            self._commit_recorder.record_index(stable_index)
            stable_index = self._commit_recorder.durable_index
        while index is not None and index < stable_index and self._application.can_send_output():
            if (entries := self.log.poll_batch(index + 1, stable_index)) is None:
                return
            index = self._delivered_index = entries[-1].index
            self._application.send_output(Committed(entries))

    def _serve_log_requests(self) -> None:
        log = self.log
        for peer_id, requested_index in list(self._log_requests.items()):
            index = min(requested_index, log.last_index)
            entries = log.poll_batch(index + 1, log.last_index) if index < log.last_index else []
            if entries is not None:
                del self._log_requests[peer_id]
                outbox = self._outboxes[peer_id]
                for entry in entries:
                    for digest in entry.added_blobs if entry.index > log.commit_index else ():
                        outbox.push_blob(digest, entry.index)
                position, last_position = log.get_position(index), log.get_last_position()
                outbox.items.append(
                    LogReply(self.raft.term, position, entries, log.commit_index, last_position)
                )

    def _serve_repair(self, peer_id: int, request: RepairRequest) -> None:
        leader_term = None if self.raft.leader is None else self.raft.term
        is_current_leader = leader_term is not None and leader_term >= request.later_terms[-1][0]
        terms = self.log.list_terms(request.first_index, self.log.last_index)
        if is_current_leader and set(terms).isdisjoint(request.later_terms):
            self._network.send_control(peer_id, RepairReply(request, "obsolete", [], 0, None, leader_term))
        else:
            self._repair_server.handle_request(peer_id, request, self.committed_replicas, leader_term)

    def _run_maintenance(self) -> None:
        log = self.log
        self._discard_unwritten_entries()
        self._disk.retry_failed_jobs()
        log.retry_failed_read()
        log.blobs.retry_failed_reads()
        is_writing = log.durable_index < log.last_index
        self._write_stall.update_counter((log.durable_index, is_writing), is_writing * MAINTENANCE_INTERVAL)
        log.blobs.collect_garbage(log.checkpoint_index)
        log.blobs.expire_packs(log.checkpoint_index)
        log.write_checkpoint()
        self._discard_incomplete_entries()
        self._request_repair()

    def _request_repair(self) -> None:
        corruption = self.log.corruption
        self._is_repair_requested = corruption is not None
        if corruption is not None:
            terms = self.log.list_terms(corruption.index, corruption.index + corruption.byte_count)
            request = RepairRequest(corruption.index, self.log.stable_index, terms, corruption.byte_count)
            for peer_id in self._outboxes:
                self._network.send_control(peer_id, request)

    def _discard_unwritten_entries(self) -> None:
        """Uncommitted blobs may fill the disk, and only further commits release the older ones."""
        if self._disk.is_writable():
            self._writable_time = self.clock.now
        elif self.clock.now > self._writable_time + UNWRITTEN_ENTRY_TIMEOUT:
            self.raft.discard_unwritten_entries()
            self.log.blobs.cancel_unneeded_writes()

    def _discard_incomplete_entries(self) -> None:
        """An uncommitted entry may have had the only copy of a torn or corrupt blob, and block recoveries."""
        entry = self.log.find_incomplete_entry()
        if entry is None:
            self._complete_log_time = self.clock.now
        elif self.clock.now > self._complete_log_time + INCOMPLETE_ENTRY_TIMEOUT:
            if (recovery := self.raft.recovery) is None:
                self.raft.start_recovery()
            elif any(
                blob not in self.log.blobs
                and (recovery.is_overridden or not self.log.blobs.describe_read_error(blob))
                and self._receiver.lacking_peers.get(blob, set()) >= recovery.get_required_ids()
                for blob in entry.added_blobs
            ):
                logger.warning("discarding the log from entry %d on: no replica has its blob", entry.index)
                self.raft.start_recovery()
                self.log.truncate_after(entry.index - 1)
