"""Records in the ledger the parts of each clinic's policy that the replicas must respect.

So a client's hours count while its host is off, and every replica knows whose rows must stay off its disk.

Rules:
- The policy of an admitted session is proposed before the session gets a request.
- That of another connection, as outside the client's hours, is proposed only while the client has no session.
"""

from gpsl.ledger.commands import DeclaredPolicy, RecordPolicy
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.proposer import Proposer


def record_policy(proposer: Proposer, client: int, policy: DeclaredPolicy) -> None:
    if proposer.proposed.clients[client].policy != policy:
        proposer.propose(RecordPolicy(client, policy))


class PolicyRecorder:
    """It runs in every role, since a follower may have to record a policy after a failover."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._unrecorded: dict[int, DeclaredPolicy] = {}

    def add_policy(self, client: int, policy: DeclaredPolicy) -> None:
        self._unrecorded[client] = policy

    def handle_tick(self, proposer: Proposer | None, sessions: Sessions | None) -> None:
        clients = (proposer.proposed if proposer else self._state).clients
        self._unrecorded = {
            c: policy for c, policy in self._unrecorded.items() if clients[c].policy != policy
        }
        for client, policy in self._unrecorded.items():
            if proposer and (sessions is None or client not in sessions):
                record_policy(proposer, client, policy)
