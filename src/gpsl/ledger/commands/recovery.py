"""The record of commits that an override of recovery has discarded."""

from gpsl.ledger.commands.base import BaseCommand


class RecordRecoveryLoss(BaseCommand, frozen=True, tag="RecordRecoveryLoss"):
    """An operator has run `gpsl coordinator override-recovery --accept-loss`. It changes no run."""

    operator: str
    description: str

    def __str__(self) -> str:
        return f"operator {self.operator!r} overrode recovery, and accepted the loss of {self.description}"
