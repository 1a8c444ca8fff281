"""The messages between the coordinators of two replicas, which the consensus processes relay."""

from gpsl.ledger.commands import RecordRecoveryLoss
from gpsl.transport.framing import Message


class ProbeRequest(Message):
    """The leader hears nothing from `clients`, and asks whether the follower does."""

    clients: list[int]
    reconnecting_clients: list[int]
    """The clients to tell that they should replace their connection to the leader."""


class ProbeReport(Message):
    """The answer to a `ProbeRequest`, from a follower that is ready to lead."""

    heard_clients: list[int]
    missed_count: int
    """The clients for which this replica gave up its leadership, and that it has not heard from since."""


class RecoveryLossReport(Message):
    """From an overridden replica to the leader, which proposes `loss`."""

    loss: RecordRecoveryLoss


ReplicaMessage = ProbeRequest | ProbeReport | RecoveryLossReport
