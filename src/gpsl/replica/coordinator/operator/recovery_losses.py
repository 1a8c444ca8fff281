"""Commits the losses that an operator has accepted with an override of recovery. No I/O.

No leader exists at an override. So the overridden replica keeps the loss, and passes it to each leader until
it has applied the entry itself.
"""

from collections.abc import Callable

import msgspec

from gpsl.consensus.interface import SendToPeer
from gpsl.ledger.commands import RecordRecoveryLoss
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.messages.replica_messages import RecoveryLossReport


class RecoveryLossRecorder:
    def __init__(self, state: ClusterState, environment: Environment) -> None:
        self._state = state
        self._environment = environment
        self._pending_losses: list[RecordRecoveryLoss] = []
        self._store_losses: Callable[[list[RecordRecoveryLoss]], None] = lambda _: None

    def restore_losses(
        self, losses: list[RecordRecoveryLoss], store_losses: Callable[[list[RecordRecoveryLoss]], None]
    ) -> None:
        """Continue with the pending `losses` of an earlier process. Pass each change to `store_losses`."""
        self._pending_losses, self._store_losses = losses, store_losses

    def add_loss(self, loss: RecordRecoveryLoss) -> None:
        if loss not in self._pending_losses:
            self._pending_losses.append(loss)
            self._store_losses(self._pending_losses)

    def submit_losses(self, proposer: Proposer | None, leader_id: int | None) -> None:
        """Propose the pending losses, or send them to `leader_id` if `proposer` is None."""
        losses = [loss for loss in self._pending_losses if loss not in self._state.recovery_losses]
        if losses != self._pending_losses:
            self._pending_losses = losses
            self._store_losses(losses)
        for loss in self._pending_losses:
            if proposer and loss not in proposer.proposed.recovery_losses:
                proposer.propose(loss, operator=loss.operator)
            elif not proposer and leader_id is not None:
                payload = msgspec.msgpack.encode(RecoveryLossReport(loss))
                self._environment.send_to_consensus(SendToPeer(leader_id, payload))
