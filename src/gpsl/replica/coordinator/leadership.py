"""Owns the leader's objects: a `Proposer` for the term, and a `RunLeader` for the run."""

import logging
from collections.abc import Callable

from gpsl.consensus import interface as consensus
from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.prefetch.copier import RowCopier
from gpsl.replica.coordinator.prefetch.store import RowStore
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.storage.blobs import BlobError

logger = logging.getLogger(__name__)

READ_RETRY_INTERVAL_S = 2.0
"""The delay before the next `RunLeader` starts after an unreadable blob."""


class Leadership:
    def __init__(
        self,
        state: ClusterState,
        environment: Environment,
        spans: Spans,
        store: RowStore,
        copier: RowCopier,
        on_run_leader_ended: Callable[[], None],
    ) -> None:
        self.client_profiles: dict[int, local.ClientProfile] = {}
        """By client. Followers collect them too, so that they outlast a failover."""
        self.proposer: Proposer | None = None
        self.run_leader: RunLeader | None = None
        self._state = state
        self._environment = environment
        self._spans = spans
        self._store = store
        self._copier = copier
        self._on_run_leader_ended = on_run_leader_ended
        self._read_retry_time: float | None = None
        self._offline_clients: set[int] = set()
        """Those that this leader has seen leave an abandoned run. Its successor does not await them."""

    @property
    def latest_state(self) -> ClusterState:
        """The proposed state on the leader, and the committed state on a follower."""
        return self.proposer.proposed if self.proposer else self._state

    def begin_term(self, term: int) -> Proposer:
        self.proposer = Proposer(term, self._state, self._environment, self._state.applied_term_nonce)
        return self.proposer

    def end_term(self) -> None:
        self.proposer, self._offline_clients = None, set()
        self.end_run_leadership()

    def begin_run_leadership(self, prepared: trainer.Prepared) -> bool:
        """Return False, and do nothing, within `READ_RETRY_INTERVAL_S` of an unreadable blob."""
        assert self.proposer
        if self._read_retry_time is None:
            self.run_leader = RunLeader(
                self.proposer, prepared, self._environment, self._spans, self._store, self._copier
            )
            self.run_leader.membership.presence.offline_clients |= self._offline_clients
            self._offline_clients = set()
        return self.run_leader is not None

    def handle_tick(self) -> None:
        if self._read_retry_time is not None and self._environment.get_time() >= self._read_retry_time:
            self._read_retry_time = None

    def handle_worker_restart(self, copier: RowCopier) -> None:
        self.run_leader, self._copier = None, copier

    def call_run_leader(self, handle_event: Callable[[RunLeader], None]) -> None:
        """Any event may make the `RunLeader` abandon its run, after which it must propose nothing."""
        leader, proposer = self.run_leader, self.proposer
        if leader is None:
            return
        assert proposer and proposer.proposed.run
        run = proposer.proposed.run
        try:
            handle_event(leader)
        except commands.InvalidCommandError as error:
            leader.fail_run(str(error))
        except BlobError as error:
            self._handle_blob_error(leader, run, error)
        if proposer.proposed.run is not run:
            self.run_leader = None
            if proposer.proposed.run.predecessor:
                self._offline_clients = leader.membership.presence.offline_clients
            proposer.call_when_committed(lambda: self._end_abandoned_run(run.link_count))
            self._on_run_leader_ended()

    def end_run_leadership(self) -> None:
        self.run_leader = None
        broadcast_command(self._environment, local.Resignation())
        self._on_run_leader_ended()

    def _end_abandoned_run(self, link_count: int) -> None:
        """The clients get its last links, which show which of their records count."""
        broadcast_command(self._environment, local.ChainExtended(link_count, is_final=True))
        self.end_run_leadership()

    def _handle_blob_error(self, leader: RunLeader, run: RunState, error: BlobError) -> None:
        """If the consensus process cannot read the blob either, it repairs it and ends this term."""
        logger.error("%s; retrying in %.0f s", error, READ_RETRY_INTERVAL_S)
        evaluated_digest = leader.evaluation.checkpoint.state_digest if leader.evaluation else None
        digests = [run.initial_weights_digest, run.state_digest, evaluated_digest, *run.weights_digests]
        # An error that the trainer has reported has no digest.
        for digest in [error.digest] if error.digest else dict.fromkeys(filter(None, digests)):
            self._environment.send_to_consensus(consensus.VerifyBlob(digest))
        self._read_retry_time = self._environment.get_time() + READ_RETRY_INTERVAL_S
        self.end_run_leadership()
