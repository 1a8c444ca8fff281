"""Records in the ledger the parts of each clinic's policy that the replicas must respect.

So a client's hours count while its host is off, and every replica knows whose rows must stay off its disk.

Rules:
- The policy of an admitted session is proposed before the session gets a request.
- That of another connection, as outside the client's hours, counts only while the connection is open, the
  client has no session, and none of its connections has the recorded policy.
- Such a connection may yet be refused. So it never allows row storage, and removes the hours only if it
  cannot get a session.
- A clinic that forbids row storage later loses its per-sample results, with the rest of their blobs.
"""

from msgspec.structs import replace

from gpsl.ledger.commands import DeclaredPolicy, DeleteSampleResults, RecordPolicy
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.proposer import Proposer

ConnectionKey = tuple[int, int]
"""A gateway and its id of the connection."""


def record_policy(proposer: Proposer, client: int, policy: DeclaredPolicy) -> None:
    if proposer.proposed.clients[client].policy != policy:
        proposer.propose(RecordPolicy(client, policy))


class PolicyRecorder:
    """It runs in every role, since a follower may have to record a policy after a failover."""

    def __init__(self) -> None:
        self._policies: dict[int, dict[ConnectionKey, DeclaredPolicy]] = {}
        """Of each client's open connections, oldest first."""

    def add_policy(self, client: int, connection: ConnectionKey, policy: DeclaredPolicy) -> None:
        self._policies.setdefault(client, {})[connection] = policy

    def remove_policy(self, client: int, connection: ConnectionKey) -> None:
        self._policies.get(client, {}).pop(connection, None)

    def handle_tick(self, proposer: Proposer | None, sessions: Sessions | None) -> None:
        if proposer is None:
            return
        if proposer.proposed.withdrawn_results:
            proposer.propose(DeleteSampleResults())
        for client, policies in self._policies.items():
            if not policies or (sessions is not None and client in sessions):
                continue
            recorded = proposer.proposed.clients[client].policy
            if recorded not in policies.values():
                policy = next(reversed(policies.values()))
                hours = policy if policy.training_hours or sessions is None else recorded
                allows_row_storage = policy.allows_row_storage and recorded.allows_row_storage
                record_policy(proposer, client, replace(hours, allows_row_storage=allows_row_storage))
