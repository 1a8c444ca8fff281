"""What only the ledgers of runs from before release 0.4.0 contain."""

from gpsl.ledger.commands.base import BaseCommand

UNKNOWN_ATTEMPT = 2**32 - 1
"""Below the attempts of any term. The seal of a window that 0.3.0 had planned has it, and no checksums."""


class SkipBackward(BaseCommand, frozen=True, tag="SkipBackward"):
    """Removes the backward phase of planned windows, which makes them partial steps. Only format 4 has it."""

    windows: list[int]


class RestoreBackward(BaseCommand, frozen=True, tag="RestoreBackward"):
    """Reverts `SkipBackward` for windows that had not committed before the upgrade."""

    windows: list[int]
