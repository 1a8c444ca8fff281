"""The commands that remove clients or samples from an epoch, or return them to it."""

from typing import Literal

import msgspec

from gpsl.ledger.commands.base import BaseCommand, RequestedCommand
from gpsl.ledger.commands.epochs import (
    Allocation,
)

DepartureReason = Literal[
    "announced",
    "operator",
    "revoked",
    "no_contact",
    "no_progress",
    "sample_list_changed",
    "wrong_layout",
    "accepted",
]
"""`accepted` is a guarded departure that an operator has allowed. Unlike `operator`, it bars no return."""
TIMEOUT_REASONS = ("no_contact", "no_progress")
GUARDED_REASONS = (*TIMEOUT_REASONS, "sample_list_changed", "wrong_layout")


class Departure(msgspec.Struct, frozen=True):
    client: int
    reason: DepartureReason
    step: int
    dropped_samples: int
    may_return: bool
    """Whether the client may be readmitted within this epoch."""
    detail: str = ""
    sample_count: int | None = None
    """The client's answer to the inventory round that this departure ends, if any."""
    last_known_count: int | None = None
    """Stands for its holdings in the reports of losses, while it has none in this run."""
    has_reconnected: bool = False

    @property
    def is_exclusion(self) -> bool:
        """Whether an operator has dropped the client and not added it again."""
        return self.reason in ("operator", "revoked") and not self.may_return

    @property
    def implies_offline(self) -> bool:
        return self.reason in ("announced", "no_contact", "accepted") and not self.has_reconnected


class InvalidatedWindowRange(msgspec.Struct, frozen=True):
    """The windows that were planned when a client left. Its slots in them are holes."""

    step: int = 0
    planned_steps: int = 0
    attempt: int = 0
    """The attempt that may commit them without the samples that the client has recorded for them."""

    def contains_window(self, attempt: int, completed_steps: int) -> bool:
        return attempt == self.attempt and self.step <= completed_steps < self.planned_steps


class DepartClients(RequestedCommand, frozen=True, tag="DepartClients"):
    """Drops the unused samples of clients. Like the next three commands, it voids a pending `OpenEpoch`."""

    departures: list[Departure]
    invalidated_range: InvalidatedWindowRange = msgspec.field(
        default=InvalidatedWindowRange(), name="withdrawal"
    )


class DeferClients(BaseCommand, frozen=True, tag="DeferClients"):
    """Lets training go on without clients, and drops nothing. Only ledgers of up to 0.6.0 have it."""

    clients: list[int]
    invalidated_range: InvalidatedWindowRange = msgspec.field(name="withdrawal")


class RecordPresence(BaseCommand, frozen=True, tag="RecordPresence"):
    """Departed clients have had a session again, so a later leader awaits them before an epoch too."""

    clients: list[int]


class RecordLeave(BaseCommand, frozen=True, tag="RecordLeave"):
    """A client has announced its departure from a finished run, or is back. A continuation departs it."""

    client: int
    is_leaving: bool
    is_for_suspended_run: bool = False
    """Whether it applies to the training run that the current evaluation has suspended."""


class AdmitClient(BaseCommand, frozen=True, tag="AdmitClient"):
    """Makes a departed client a member of the epoch that opened without it, so that it can return."""

    client: int
    step: int
    allocation: Allocation
    offsets: bytes
    """The uint32 offsets of its later slots in the new sequence. It has missed the others."""
    total_steps: int | None = None
    """The new learning-rate horizon, if the client's samples take the run beyond the current one."""
    split_summaries: dict[int, bytes] = {}


class DropMissedSamples(BaseCommand, frozen=True, tag="DropMissedSamples"):
    """Makes the drop of a departed client's missed slots final, so that it can return with its later ones."""

    client: int
    step: int
    sample_count: int


class ReadmitClient(BaseCommand, frozen=True, tag="ReadmitClient"):
    client: int
    step: int
    offsets: bytes
    """The uint32 offsets of its missed slots in the new sequence after the `planned_slots`."""
    planned_steps: int = 0
    """The last step of the planned windows that keep their samples, or 0 if none does."""
    planned_slots: int = 0
    """The slots that those windows consume."""
    substituted_slots: bytes = msgspec.field(default=b"", name="hole_slots")
    """The uint32 offsets of the client's holes among them."""
    limits_share: bool = True
    """Whether a departed client's missed slots count as a deferral. Not before format 5."""
    total_steps: int | None = None
    """As in `AdmitClient`."""


class DropSamples(BaseCommand, frozen=True, tag="DropSamples"):
    client: int
    step: int
    positions: list[int]
    detail: str
    is_substituted: bool = False
    """Whether their slots are holes. Up to format 3 they were skipped."""


class AcceptLoss(RequestedCommand, frozen=True, tag="AcceptLoss"):
    """Exempts samples from the drop guard for the rest of the run. Both fields are indexed by client."""

    missing_sample_counts: dict[int, int] = msgspec.field(name="shortfalls")
    """By how many samples its list may be shorter than its holdings."""
    unreadable_counts: dict[int, int]
    """The end of an epoch lowers each to the count that the epoch had."""


class AcceptInputs(BaseCommand, frozen=True, tag="AcceptInputs"):
    """Lifts the limits on the inputs and labels in `Allocation` for the rest of the run."""

    clients: list[int]


class RecordTimers(BaseCommand, frozen=True, tag="RecordTimers"):
    """The departure timers that the next leader inherits, by client. Replaces the previous record."""

    silent_s: dict[int, float] = {}
    waiting_s: dict[int, float] = {}
    excluded_load_s: dict[int, float] = {}
    """The load time that has not counted as waiting since the client's last reply."""
    outages: list[tuple[int, int, float]] = []
    """The client, the window's last step and the duration so far of each burst of unreadable samples."""
    guarded_clients: list[int] = []
    """Outside the run's hours, those that have timed out and whose departure the drop guard holds."""
    blocked_clients: list[int] = []
    """Those whose own pass has kept them silent before their last return."""
