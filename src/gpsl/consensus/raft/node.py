"""Raft's terms, elections and follower rules, without I/O. Times are in election timeouts.

- A vote, and a candidate's request for votes, leaves only after the vote is durable.
- A replica starts an election only after a majority grants its pre-vote. A replica that has recently heard
  from a leader refuses pre-votes (leader stickiness).
- A replica that has voted waits for the others to store their votes: twice as long as its own write took,
  and longer after each election without a winner.
- A leader steps down when it has not heard from a majority (check-quorum), cannot write to its disk or has
  lost a blob. It transfers its leadership when its disk is slow or its application has a problem.
- A follower acknowledges only durable entries, and an uncommitted one only with its blobs. The leader counts
  the acknowledgement only if the follower has recovered (see `recovery`). While the replicas change, it must
  also hold every entry and referenced blob. Otherwise an earlier quorum has them (see `recovery.backfill`).
- Only the latest process of each replica counts (see `recovery.fence`).
- Every majority is a quorum of the last set of replicas in the log (see `replica_set`).
- A vote or an acknowledgement counts only for a replica that has the sender's last committed entry. Within
  one history Raft implies this. It keeps a replica with another history (see `recovery`) from leading.
"""

import logging
from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from gpsl.consensus.blobs.transfer import Outbox
from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.environment import Clock
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.messages import (
    Append,
    AppendRejection,
    AppendReply,
    FencedMessage,
    Heartbeat,
    LogReply,
    RecoveryReply,
    RecoveryRequest,
    Resignation,
    TermMessage,
    VoteReply,
    VoteRequest,
)
from gpsl.consensus.metadata import Vote
from gpsl.consensus.raft.leader import CHECK_QUORUM_TIMEOUT, Leader
from gpsl.consensus.recovery.content_check import ContentCheck
from gpsl.consensus.recovery.fence import Fence
from gpsl.consensus.recovery.poll import Recovery

logger = logging.getLogger(__name__)

STICKINESS_TIMEOUT = 0.8
CAMPAIGN_STAGGER = 0.1
CAMPAIGN_RETRY_RANGE = (0.25, 0.6)
UNREADY_CAMPAIGN_DELAY = 1.0
DEFERRED_CAMPAIGN_DELAY = 0.75
"""Leaves a follower with a higher election priority the time for a second pre-vote."""
SUCCESSOR_HEAD_START = 1.0
MAX_VOTE_TIMEOUT = 16.0
"""The longest wait for other replicas to store their votes."""


class Raft:
    def __init__(
        self,
        replica_id: int,
        vote: Vote,
        store_vote: Callable[[Vote], None],
        log: ReplicatedLog,
        content_check: ContentCheck,
        disk: DiskQueue,
        network: Fence,
        outboxes: dict[int, Outbox],
        clock: Clock,
        random: Random,
    ) -> None:
        self.replica_id = replica_id
        self._store_vote = store_vote
        self._log = log
        self._content_check = content_check
        self._disk = disk
        self._network = network
        self._outboxes = outboxes
        self._clock = clock
        self._random = random
        self.recovery: Recovery | None = None
        self.leader: Leader | None = None
        self.leader_id: int | None = None
        self.term_leader_id: int | None = None
        self._conflict_time: float | None = None
        """The time since which this term's leader lacks an entry that is committed here."""
        self.is_application_ready = False
        self.election_priority = 0
        self._defers_campaign = False
        self.application_problem = ""
        self.released_version: int | None = None
        # A follower acknowledges entries without waiting for its vote file, so the log's term can be higher.
        self.term = max(vote.term, log.get_last_position()[0])
        self._voted_id: int | None = None
        self._durable_vote = vote
        self._is_vote_write_pending = False
        self._held_messages: dict[tuple[int, type, bool], VoteRequest | VoteReply] = {}
        self._votes: set[int] = set()
        self._pre_votes: set[int] = set()
        self._leader_contact_time = 0.0
        self._campaign_deadline = 0.0
        self._vote_backoff = 0.0
        self._successor_id: int | None = None
        self._match_index = 0
        self._stream_id = 0
        self._read_id = 0
        self._last_reply: AppendReply | None = None
        self.start_recovery()

    def start_recovery(self) -> None:
        """Act as a newly started replica, whose log may lack entries that it has acknowledged."""
        self._nonce = self._random.getrandbits(63)
        self._network.begin_incarnation(self._nonce)
        self._held_messages.clear()  # They are votes of the previous incarnation.
        self.recovery = Recovery(
            self.replica_id,
            self._outboxes.keys(),
            self._nonce,
            self._log,
            self._content_check,
            self._network,
            self._clock,
        )
        self._enter_term(self.term)

    @property
    def has_diverged(self) -> bool:
        return self.recovery is not None and (self._conflict_time is not None or self.recovery.has_diverged())

    def is_candidate(self) -> bool:
        return bool(self._votes or self._pre_votes)

    def tick(self) -> None:
        if self.leader is not None:
            if reason := self.leader.find_reason_to_resign(self.application_problem):
                self._resign(reason)
            else:
                self.leader.advance_change(self.released_version)
                self.leader.send_heartbeats()
                self.leader.watch_transfers()
            return
        if self._clock.now > self._leader_contact_time + 1:
            self.leader_id = None
        delay = 0 if self.is_application_ready else UNREADY_CAMPAIGN_DELAY
        if self.recovery is not None:
            self.recovery.send_requests(self.term)
        elif self._clock.now >= self._campaign_deadline + delay and self._can_campaign():
            self._start_pre_vote()

    def admit_message(self, peer_id: int, message: FencedMessage) -> bool:
        """Apply the incarnations in `message`. Return False to drop it."""
        for replica_id in self._network.merge_incarnations(message):
            if replica_id == self.replica_id:
                self._supersede_other_process()
            else:
                self._discard_votes(replica_id)
        return self._network.admit_message(peer_id, message)

    def handle_message(self, peer_id: int, message: TermMessage) -> None:
        if message.term > self.term:
            self._enter_term(message.term)
        match message:
            case AppendReply() if self.leader is not None and message.term == self.term:
                self.leader.handle_reply(peer_id, message)
            case AppendRejection() if self.leader is not None and message.term == self.term:
                self.leader.handle_rejection(peer_id, message)
            case Heartbeat() | Append() if message.term < self.term:
                self._network.send_control(peer_id, AppendRejection(self.term, 0, 0))
            case Heartbeat() | Append() if self.term_leader_id not in (None, peer_id):
                logger.error(
                    "replicas %s and %d lead term %d of two histories",
                    self.term_leader_id,
                    peer_id,
                    self.term,
                )
                self._enter_term(self.term + 1)
            case Heartbeat():
                self._handle_heartbeat(peer_id, message)
            case Append():
                self._handle_append(peer_id, message)
            case VoteRequest():
                self._handle_vote_request(peer_id, message)
            case VoteReply() if message.is_granted and message.term == self.term:
                if self._log.has_position(message.commit_position):
                    self._count_vote(peer_id, message.is_pre_vote)
            case Resignation() if message.term == self.term:
                self._successor_id = message.successor_id
                self.suspect_leader(peer_id, message.successor_id)
            case RecoveryRequest():
                self._handle_recovery_request(peer_id, message)
            case RecoveryReply() if self.recovery is not None:
                self.recovery.handle_reply(peer_id, message)
            case LogReply() if self.recovery is not None and self.leader_id is None:
                self._match_index = self._stream_id = 0
                self.recovery.handle_entries(message)

    def suspect_leader(self, peer_id: int, successor_id: int | None = None) -> None:
        """Campaign soon if `peer_id` is the leader. If it is healthy, the others refuse the pre-vote."""
        if peer_id == self.leader_id:
            self._campaign_deadline = self._clock.now + self._get_campaign_delay(peer_id, successor_id)
            self.leader_id = None

    def handle_chunk(self, peer_id: int) -> None:
        """A state that arrives from the leader may delay its heartbeats, and shows that it works."""
        if peer_id == self.leader_id:
            self._follow_leader(peer_id)

    def discard_unwritten_entries(self) -> None:
        """This replica has acknowledged none of them."""
        self._log.truncate_after(max(self._log.durable_index, self._log.commit_index))
        self._match_index = min(self._match_index, self._log.last_index)

    def process_changes(self) -> None:
        """Act on the state changes since the last call."""
        if self.term != self._durable_vote.term or self._voted_id != self._durable_vote.candidate_id:
            self._write_vote()
        elif self._held_messages:
            for (peer_id, _, _), message in self._held_messages.items():
                self._network.send_control(peer_id, message)
            self._held_messages.clear()
        if self.recovery is not None:
            self._advance_recovery(self.recovery)
        if self.leader is None:
            if self.leader_id is not None:
                self._acknowledge_entries(self.leader_id)
        elif not self._disk.is_writable():
            self._resign(self._disk.describe_problem())
        elif self._log.blobs.missing:
            self._resign("a referenced blob is corrupt or missing")
        else:
            self.leader.replicate_entries()

    # Terms and votes

    def _enter_term(self, term: int) -> None:
        self._stop_leading()
        self.term = term
        self._voted_id = None if self.recovery is None else self.replica_id
        self._votes = set()
        self._pre_votes = set()
        self._match_index = self._stream_id = self._read_id = 0
        self.term_leader_id = self._conflict_time = self._successor_id = None

    def _is_vote_durable(self) -> bool:
        return self._durable_vote == Vote(self.term, self._voted_id)

    def _write_vote(self) -> None:
        if self._is_vote_write_pending:
            return
        vote, start_time = Vote(self.term, self._voted_id), self._clock.now

        def finish_write(_: None) -> None:
            self._is_vote_write_pending = False
            self._durable_vote = vote
            if self.recovery is None:
                # An election's timeout starts after the fsync, however slow that is.
                deadline = self._get_retry_deadline()
                if vote.candidate_id is not None and self.leader_id is None:
                    write_time = 2 * (self._clock.now - start_time)  # A voter may store the term first.
                    deadline += min(write_time + self._vote_backoff, MAX_VOTE_TIMEOUT)
                    self._vote_backoff = min(2 * self._vote_backoff + CAMPAIGN_STAGGER, MAX_VOTE_TIMEOUT)
                self._campaign_deadline = max(self._campaign_deadline, deadline)
                if vote == Vote(self.term, self.replica_id):
                    self._count_vote(self.replica_id, is_pre_vote=False)

        self._is_vote_write_pending = True
        self._disk.submit("vote", lambda: self._store_vote(vote), finish_write)

    def _send_when_vote_is_durable(self, peer_id: int, message: VoteRequest | VoteReply) -> None:
        self._held_messages[peer_id, type(message), message.is_pre_vote] = message

    # Elections

    def _get_stagger(self, leader_id: int) -> float:
        """Followers campaign in the order of their ids after the leader's, which avoids split votes."""
        own_order = self.replica_id <= leader_id, self.replica_id
        rank = sum((i <= leader_id, i) < own_order for i in self._outboxes if self._log.replicas.is_voter(i))
        return CAMPAIGN_STAGGER * (rank + self._random.uniform(0.1, 0.4))

    def _get_campaign_delay(self, leader_id: int, successor_id: int | None) -> float:
        if successor_id == self.replica_id:
            return CAMPAIGN_STAGGER / 2  # The others must receive the resignation before the pre-vote.
        if successor_id is not None:
            return self._get_stagger(leader_id) + SUCCESSOR_HEAD_START
        return self._get_stagger(leader_id) + (DEFERRED_CAMPAIGN_DELAY if self._defers_campaign else 0)

    def _get_retry_deadline(self) -> float:
        return self._clock.now + self._random.uniform(*CAMPAIGN_RETRY_RANGE)

    def _can_campaign(self) -> bool:
        log = self._log
        is_log_complete = log.durable_index == log.last_index and not log.blobs.missing
        return (
            is_log_complete and self._is_vote_durable() and self._disk.is_writable() and self._is_eligible()
        )

    def _is_eligible(self) -> bool:
        """Return whether this replica may campaign.

        Until its removal commits, a replica may have the only log that can win an election.
        """
        log = self._log
        is_leaving = log.replicas.phase == "leaving" and self.replica_id in log.replicas.addresses
        return log.replicas.is_voter(self.replica_id) or (
            is_leaving and log.commit_index < log.replicas_index
        )

    def _can_vote(self) -> bool:
        return self.recovery is None

    def _start_pre_vote(self) -> None:
        self._campaign_deadline = self._get_retry_deadline()
        self.leader_id = None
        self._pre_votes.add(self.replica_id)
        self._request_votes(is_pre_vote=True)
        self._count_vote(self.replica_id, is_pre_vote=True)

    def _request_votes(self, is_pre_vote: bool) -> None:
        request = VoteRequest(self.term, is_pre_vote, self._log.get_last_position())
        for peer_id in self._outboxes:
            self._send_when_vote_is_durable(peer_id, request)

    def _handle_vote_request(self, peer_id: int, request: VoteRequest) -> None:
        last_position = self._log.get_last_position()
        is_granted = self._can_vote() and request.term == self.term and request.last_position >= last_position
        if request.is_pre_vote:
            is_recent = self._clock.now < self._leader_contact_time + STICKINESS_TIMEOUT
            is_granted &= self.leader is None and not (self.leader_id is not None and is_recent)
            if is_granted and (request.last_position, -peer_id) > (last_position, -self.replica_id):
                self._pre_votes = set()
            if is_granted and peer_id == self._successor_id:  # It is silent until its own vote is durable.
                self._campaign_deadline, self._successor_id = self._clock.now + MAX_VOTE_TIMEOUT, None
        else:
            is_granted &= self._voted_id in (None, peer_id)
            if is_granted:
                self._voted_id = peer_id
                self._pre_votes = set()
                self._campaign_deadline = self._get_retry_deadline() + 0.5
        commit_position = self._log.get_position(self._log.commit_index)
        reply = VoteReply(self.term, request.is_pre_vote, is_granted, commit_position)
        self._send_when_vote_is_durable(peer_id, reply)

    def _discard_votes(self, peer_id: int) -> None:
        self._votes.discard(peer_id)
        self._pre_votes.discard(peer_id)

    def _count_vote(self, voter_id: int, is_pre_vote: bool) -> None:
        votes = self._pre_votes if is_pre_vote else self._votes
        if not votes:
            return
        votes.add(voter_id)
        if self.replica_id not in votes or not self._log.replicas.is_quorum(votes):
            return
        if is_pre_vote:
            self._enter_term(self.term + 1)
            self._voted_id = self.replica_id
            self._votes = {self.replica_id}
            self._request_votes(is_pre_vote=False)
        else:
            logger.info("replica %d leads term %d", self.replica_id, self.term)
            self._votes, self._pre_votes = set(), set()
            self.leader_id = self.term_leader_id = self.replica_id
            self._vote_backoff = 0.0
            self.leader = Leader(
                self.replica_id,
                (self.term, self._nonce),
                self._log,
                self._network,
                self._outboxes,
                self._clock,
            )
            self.leader.send_heartbeats()

    def _resign(self, reason: str) -> None:
        logger.warning("replica %d stops leading term %d: %s", self.replica_id, self.term, reason)
        transfer = self.leader.transfer if self.leader else None
        self._stop_leading()
        if transfer:
            self._campaign_deadline += 2 * SUCCESSOR_HEAD_START
            self._successor_id = transfer.successor_id
        for peer_id in self._outboxes:
            self._network.send_control(peer_id, Resignation(self.term, self._successor_id))

    def _stop_leading(self) -> None:
        if self.leader is not None:
            self._campaign_deadline = self._get_retry_deadline()
            for outbox in self._outboxes.values():
                outbox.clear_items()
        self.leader = self.leader_id = None

    # Following

    def _follow_leader(self, leader_id: int) -> None:
        self.leader_id = self.term_leader_id = leader_id
        self._vote_backoff = 0.0
        self._votes, self._pre_votes = set(), set()
        self._leader_contact_time = self._clock.now
        self._campaign_deadline = self._clock.now + 1 + self._get_campaign_delay(leader_id, None)

    def _handle_heartbeat(self, leader_id: int, heartbeat: Heartbeat) -> None:
        # A leader of the minority's history steps down sooner.
        min_time = self._clock.now - 2 * CHECK_QUORUM_TIMEOUT
        if self.recovery is None and self._conflict_time is not None and self._conflict_time < min_time:
            self.start_recovery()
        self._defers_campaign = heartbeat.defers_campaign
        self._follow_leader(leader_id)
        self._log.commit_through(min(heartbeat.commit_index, self._match_index))
        if self.recovery is not None and heartbeat.rejoin is not None and heartbeat.rejoin[0] == self._nonce:
            self.recovery.rejoin_position = self.recovery.rejoin_position or heartbeat.rejoin[1]
            self.recovery.has_other_holders |= heartbeat.has_other_holders
        self._read_id = max(self._read_id, heartbeat.read_id)
        self._last_reply = None

    def _handle_append(self, leader_id: int, append: Append) -> None:
        # An entry postpones no campaign: it can arrive long after its leader has resigned or died.
        log, previous_index = self._log, append.previous_position[1]
        self.term_leader_id = leader_id
        if not self._disk.is_writable():
            return
        if log.conflicts_with_commit(append.previous_position, append.entries):
            self._conflict_time = self._conflict_time or self._clock.now
            return
        lacking_blobs: dict[bytes, None] = {}
        if append.summary and max(previous_index, self._match_index) < log.commit_index:
            retry_index = log.commit_index  # Only a match there shows that both logs have one history.
        elif log.has_position(append.previous_position):
            retry_index = log.merge_entries(previous_index, append.entries, append.commit_index)
            if summary := append.summary:
                retry_index = log.merge_summary(max(previous_index, self._match_index), summary)
            self._match_index = max(self._match_index, retry_index)
            self._stream_id = max(self._stream_id, append.stream_id)
            if retry_index == (summary.index if summary else previous_index + len(append.entries)):
                return
            for entry in append.entries[retry_index - previous_index :]:
                lacking_blobs.update((blob, None) for blob in entry.added_blobs if blob not in log.blobs)
        elif previous_index > log.last_index:
            retry_index = log.last_index
        else:
            retry_index = max(log.commit_index, self._match_index)
        rejection = AppendRejection(self.term, append.stream_id, retry_index, tuple(lacking_blobs))
        self._network.send_control(leader_id, rejection)

    def _acknowledge_entries(self, leader_id: int) -> None:
        durable_index = min(self._match_index, self._log.durable_index)
        reply = AppendReply(
            self.term,
            self._stream_id,
            self._log.find_complete_index(durable_index),
            None if self.recovery is None else self._nonce,
            self._log.is_complete,
            self._disk.is_writable(),
            self.is_application_ready,
            self._read_id,
            election_priority=self.election_priority,
        )
        if reply != self._last_reply:
            self._last_reply = reply
            commit_position = self._log.get_position(self._log.commit_index)
            self._network.send_control(leader_id, replace(reply, commit_position=commit_position))

    # Recovery

    def _supersede_other_process(self) -> None:
        """Another process of this replica has a later incarnation, and may have voted or acknowledged."""
        previous = self.recovery
        self.start_recovery()
        assert self.recovery is not None
        if previous is None:
            logger.error(
                "another process has run as replica %d, so this one recovers again; "
                "run only one process with this bundle",
                self.replica_id,
            )
        else:
            self.recovery.is_overridden = previous.is_overridden
            self.recovery.is_excluded = previous.is_excluded

    def _handle_recovery_request(self, peer_id: int, request: RecoveryRequest) -> None:
        if self.leader is not None:
            self.leader.handle_restart(peer_id, request.nonce)
        log = self._log
        reply = RecoveryReply(
            self.term,
            request.nonce,
            request.round_number,
            self._nonce,
            log.get_position(log.durable_index),
            log.get_position(log.stable_index),
            log.has_position(request.stable_position),
            self.recovery is not None and self.recovery.is_excluded,
            self._content_check.get_checksum(),
            self._content_check.has_conflict(peer_id),
            self._network.is_durable(peer_id),
        )
        self._network.send_control(peer_id, reply)

    def _advance_recovery(self, recovery: Recovery) -> None:
        is_complete = (
            recovery.is_log_recovered() and not recovery.is_waiting_for_copies() and not self.has_diverged
        )
        is_fenced = self._network.is_durable(self.replica_id) and recovery.is_incarnation_replicated()
        if is_complete and is_fenced and self._is_vote_durable():
            logger.info(
                "replica %d recovered at term %d, index %d", self.replica_id, self.term, self._log.last_index
            )
            self.recovery = None
            if self.leader_id is None:
                self._campaign_deadline = self._clock.now + CAMPAIGN_STAGGER + self._get_stagger(-1)
        elif self.leader_id is None:
            recovery.request_entries(self.term)
