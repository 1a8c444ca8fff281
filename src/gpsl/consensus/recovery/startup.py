"""A replica until its directory is loaded: it retries disk errors, and fills its log's gaps from peers.

A gap is corruption or a torn write, and the disk alone cannot tell which (Alagappan et al., "Protocol-Aware
Recovery for Consensus-Based Storage", FAST 2018). The intact records behind it are discarded only if

- a leader's log shows that they are obsolete; or
- no peer can fill it, and no record proves that discarding them would lose a committed entry; or
- the operator has overridden recovery, and no reachable peer fills it.

Unreadable records may be intact, so they are read again. Only the operator discards them, or the answer of
a leader, whose log has every committed entry. An unreadable vote or checkpoint is rebuilt once the peers can
supply its term or commit index.

Meanwhile the replica serves its own intact records, and answers nothing else. So no other replica completes
recovery by polling, on a log that would end before those records.
"""

import logging
from collections.abc import Callable
from functools import partial

from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.environment import Application, Clock, Limits, Network, PeriodicTimer
from gpsl.consensus.interface import (
    ApplicationMessage,
    ConsensusStatus,
    HealthAcknowledgement,
    OverrideRecovery,
    ReportHealth,
)
from gpsl.consensus.log_segments import LogWriter
from gpsl.consensus.messages import Heartbeat, PeerMessage, RepairReply, RepairRequest, TermMessage
from gpsl.consensus.metadata import CommitMarker, UnreadableMetadataError
from gpsl.consensus.recovery.poll import DIVERGENCE_PROBLEM, UNREACHABLE_TIMEOUT
from gpsl.consensus.recovery.repair import RepairServer
from gpsl.consensus.recovery.stored_state import LogGap, StoredState, load_stored_state
from gpsl.consensus.replica import MAINTENANCE_INTERVAL, Replica
from gpsl.consensus.replica_set import ReplicaSet, select_latest_set
from gpsl.storage.files import FileSystem, StorageError

logger = logging.getLogger(__name__)

REQUEST_INTERVAL = 0.3


class Startup:
    """Takes the same events as a `Replica`, until it has called `start_replica`."""

    def __init__(
        self,
        replica_id: int,
        bundle_replicas: ReplicaSet,
        file_system: FileSystem,
        disk: DiskQueue,
        network: Network,
        application: Application,
        limits: Limits,
        start_replica: Callable[[StoredState], Replica],
    ) -> None:
        self._replica_id = replica_id
        self._bundle_replicas = bundle_replicas
        self._committed_replicas = bundle_replicas
        self._sender_ids: set[int] = set()
        """The senders of the received messages, which may belong to a replica set in the gap."""
        self._file_system = file_system
        self._network = network
        self._application = application
        self._start_replica = start_replica
        self._disk = disk
        self._limits = limits
        self._server = RepairServer(file_system, self._disk, network, limits)
        self._clock = Clock()
        self._retry_timer = PeriodicTimer(self._clock, MAINTENANCE_INTERVAL)
        self._request_timer = PeriodicTimer(self._clock, REQUEST_INTERVAL)
        self._gap: LogGap | None = None
        self._gap_time = 0.0
        self._is_loading = self._is_retry_due = False
        self._metadata_error: UnreadableMetadataError | None = None
        self._loaded_ids: set[int] = set()
        """The peers that have loaded their directories."""
        self._has_leader = False
        self._replies: dict[int, RepairReply] = {}
        self._messages: dict[type, ApplicationMessage] = {}
        self._problem = ""
        self._load_after(lambda: None)

    def tick(self, elapsed_timeouts: float) -> None:
        self._clock.add_elapsed_time(elapsed_timeouts)
        if self._retry_timer.poll_expiry():
            self._disk.retry_failed_jobs()
            self._is_retry_due = True
        if self._gap is not None and not self._is_loading and self._request_timer.poll_expiry():
            for peer_id in sorted({*self._gap.replicas.addresses, *self._sender_ids} - {self._replica_id}):
                self._network.send_control(peer_id, _build_request(self._gap))

    def handle_peer_message(self, peer_id: int, message: PeerMessage) -> None:
        if self._committed_replicas.is_removed(peer_id):
            return
        self._sender_ids.add(peer_id)
        gap = self._gap
        if isinstance(message, TermMessage):
            self._loaded_ids.add(peer_id)
            self._has_leader |= isinstance(message, Heartbeat)
        elif isinstance(message, RepairRequest) and gap:  # Before the load, `peer_id` may have been removed.
            self._server.handle_request(peer_id, message, self._committed_replicas)
        elif isinstance(message, RepairReply) and gap and message.request == _build_request(gap):
            self._replies[peer_id] = message
            self._update_replicas(gap, message.replicas)
            if message.entries and not self._is_loading:
                logger.warning(
                    "repairing log record %d with the copy of replica %d", gap.error.index, peer_id
                )
                commit_index = max(gap.commit_index, message.commit_index)
                self._load_after(partial(LogWriter(self._file_system).repair, message.entries, commit_index))

    def handle_disconnect(self, peer_id: int) -> None:
        """Requests are repeated anyway."""

    def handle_application_message(self, message: ApplicationMessage) -> None:
        self._messages[type(message)] = message
        if isinstance(message, ReportHealth):
            self._application.send_output(HealthAcknowledgement())

    def process_changes(self) -> None:
        if not self._is_loading:
            self._continue_loading()
        if (problem := self._describe_problem()) != self._problem:
            self._problem = problem
            status = ConsensusStatus("recovering", 0, None, problem, problem == DIVERGENCE_PROBLEM)
            status.gap_commit_index = self._gap.commit_index if self._gap else 0
            peer_ids = (self._gap.replicas if self._gap else self._committed_replicas).get_polled_ids()
            status.unreachable_ids = tuple(sorted(peer_ids - {self._replica_id, *self._sender_ids}))
            self._application.send_output(status)

    def _continue_loading(self) -> None:
        if (gap := self._gap) is not None and (reason := self._find_reason_to_discard(gap)):
            logger.warning("discarding the log from record %d on: %s", gap.first_index, reason)
            self._gap = None
            self._load_after(partial(_discard_records, self._file_system, gap, self._is_overridden()))
        elif self._metadata_error and self._can_rebuild_metadata():
            logger.warning("%s; rebuilding it", self._metadata_error)
            self._load_after(partial(self._file_system.delete, self._metadata_error.file_name))
        elif self._is_retry_due and (self._metadata_error or (gap and gap.unreadable_term is not None)):
            self._load_after(lambda: None)

    def _load_after(self, change_log: Callable[[], object]) -> None:
        self._is_loading = True
        self._disk.submit("log", change_log, on_corruption=lambda _: None)  # The load finds it again.
        job = partial(
            load_stored_state, self._file_system, self._replica_id, self._bundle_replicas, self._limits
        )
        self._disk.submit("log", job, self._finish_load, self._finish_load)

    def _finish_load(self, outcome: StoredState | LogGap | StorageError) -> None:
        previous_gap, previous_error = self._gap, self._metadata_error
        self._gap = self._metadata_error = None
        self._is_loading = self._is_retry_due = False
        if isinstance(outcome, UnreadableMetadataError):
            if previous_error is None:
                logger.error("%s; reading it again", outcome)
                self._gap_time = self._clock.now
            self._metadata_error = outcome
        elif isinstance(outcome, StorageError):
            raise outcome
        elif isinstance(outcome, LogGap):
            if previous_gap is None or _build_request(previous_gap) != _build_request(outcome):
                logger.warning("%s; requesting it from the other replicas", outcome.error)
                self._gap_time, self._replies = self._clock.now, {}
                self._request_timer = PeriodicTimer(self._clock, REQUEST_INTERVAL)
            self._gap = outcome
            self._update_replicas(outcome, outcome.committed_replicas)
        else:
            replica = self._start_replica(outcome)
            for message in self._messages.values():
                replica.handle_application_message(message)

    def _update_replicas(self, gap: LogGap, committed: ReplicaSet | None) -> None:
        self._committed_replicas = select_latest_set(self._committed_replicas, committed)
        gap.replicas = select_latest_set(self._committed_replicas, gap.replicas)
        self._network.set_replicas(self._committed_replicas, gap.replicas)

    def _is_overridden(self) -> bool:
        return OverrideRecovery in self._messages

    def _has_waited(self) -> bool:
        return self._clock.now > self._gap_time + UNREACHABLE_TIMEOUT

    def _can_rebuild_metadata(self) -> bool:
        peer_ids = self._committed_replicas.get_polled_ids() - {self._replica_id}
        are_peers_loaded = self._has_leader or (bool(peer_ids) and self._loaded_ids >= peer_ids)
        return self._has_waited() and (are_peers_loaded or self._is_overridden())

    def _find_reason_to_discard(self, gap: LogGap) -> str | None:
        if self._is_overridden() and self._has_waited():
            return "the operator overrides recovery"
        if gap.commit_index > gap.last_index:
            return None
        for reply in self._replies.values():
            if reply.leader_term is not None and reply.leader_term >= (gap.unreadable_term or 0):
                if reply.outcome == "obsolete":
                    return "the leader's log does not have the records behind it"
                if reply.outcome == "matches" and gap.is_at_end and self._has_waited():
                    return "it cannot be overwritten, and the leader has every committed entry"
        outcomes = [reply.outcome for reply in self._replies.values()]
        is_lost = gap.commit_index >= gap.first_index and "differs" not in outcomes
        may_have_copy = gap.unreadable_term is not None or "matches" in outcomes or self._list_silent_ids(gap)
        return None if is_lost or may_have_copy else "no other replica has the records behind it"

    def _list_silent_ids(self, gap: LogGap) -> list[int]:
        answered_ids = [peer_id for peer_id, reply in self._replies.items() if reply.outcome != "unreadable"]
        return sorted(gap.replicas.get_polled_ids() - {self._replica_id, *answered_ids})

    def _describe_problem(self) -> str:
        if self._metadata_error:
            return (
                f"{self._metadata_error} and is read again. Repair the disk, start the other replicas, or "
                f"run `gpsl coordinator override-recovery --replica {self._replica_id}` to rebuild it"
            )
        if self._gap is None or not self._has_waited() or not self._disk.is_writable():
            return self._disk.describe_problem()
        outcomes = [reply.outcome for reply in self._replies.values()]
        if "obsolete" in outcomes and self._gap.commit_index > self._gap.last_index:
            return DIVERGENCE_PROBLEM
        if "matches" in outcomes:
            cause = "writing another replica's copy fails. Free space or repair the disk"
        elif silent_names := [f"replica {peer_id}" for peer_id in self._list_silent_ids(self._gap)]:
            cause = f"waiting for the copy of {' or '.join(silent_names)}. Start it"
        elif self._gap.unreadable_term is not None:
            cause = "it may be committed, and is read again. Repair the disk"
        else:
            cause = "it is committed, and no other replica has an intact copy. Restore one from a backup"
        return (
            f"{self._gap.error}: {cause}, or run `gpsl coordinator override-recovery --replica "
            f"{self._replica_id}`, which discards the log from there on and can lose committed entries"
        )


def _discard_records(file_system: FileSystem, gap: LogGap, is_overridden: bool) -> None:
    if is_overridden:
        file_system.delete(CommitMarker.file_name)
        file_system.sync("")
    LogWriter(file_system).truncate(gap.first_index)


def _build_request(gap: LogGap) -> RepairRequest:
    return RepairRequest(gap.error.index, gap.last_index, gap.later_terms, gap.error.byte_count)
