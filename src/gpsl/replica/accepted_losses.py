"""The file `accepted-losses`: what an override of recovery has accepted, until the ledger has it."""

import logging
from pathlib import Path
from typing import Literal

import msgspec

from gpsl.errors import GpslError
from gpsl.ledger.commands import RecordRecoveryLoss
from gpsl.storage.files import write_file_atomically

logger = logging.getLogger(__name__)


class _Contents(msgspec.Struct):
    format_version: Literal[1]
    losses: list[RecordRecoveryLoss]


class AcceptedLossFile:
    """A failed read or write is only logged, because it must not prevent a recovery."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / "accepted-losses"

    def read_losses(self) -> list[RecordRecoveryLoss]:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=_Contents).losses
        except FileNotFoundError:
            return []
        except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
            logger.warning(
                "cannot read %s, so the ledger may lack an accepted loss; repair or delete the file: %s",
                self._path,
                error,
            )
            return []

    def write_losses(self, losses: list[RecordRecoveryLoss]) -> None:
        try:
            if losses:
                write_file_atomically(self._path, msgspec.json.encode(_Contents(1, losses)))
            else:
                self._path.unlink(missing_ok=True)
        except (OSError, GpslError) as error:
            logger.warning("cannot update the accepted losses in %s: %s", self._path, error)
