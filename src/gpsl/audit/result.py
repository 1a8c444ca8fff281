"""The result of an audit. Step numbers start at 1 and epoch indices at 0."""

from collections import Counter
from typing import Literal

import msgspec

from gpsl.ledger.commands import AbandonedRun, RecordBuild
from gpsl.ledger.epoch_loss import EpochLoss

RESULT_FORMAT_VERSION = 1
MAX_DETAILS = 20

Promise = Literal["P1", "P2", "P3", "P4", "P5"]
Status = Literal["passed", "failed", "unverified"]
Family = Literal["client", "decile", "class"]
DropKind = Literal["departure", "deferral", "return", "unreadable", "discard", "acceptance"]

STATEMENTS: dict[Promise, str] = {
    "P1": "Every committed step used exactly B distinct samples",
    "P2": "Each sample is used once in an epoch",
    "P3": "Clients saw one order of commits, and only committed weights",
    "P4": "Batches follow the logged draws, and every drop is on record",
    "P5": "Counts match sampling without replacement",
}


class Verdict(msgspec.Struct, frozen=True):
    promise: Promise
    statement: str
    status: Status
    summary: str
    details: list[str]
    """Violations, then missing evidence, then limits of the check."""


class Drop(msgspec.Struct, frozen=True):
    kind: DropKind
    client: str
    epoch: int | None
    """None before the first epoch opens."""
    step: int
    """The number of steps that had committed."""
    sample_count: int
    """The samples that were dropped or, for a return, came back."""
    reason: str = ""
    detail: str = ""


class DecileSummary(msgspec.Struct, frozen=True):
    decile: int
    """The size decile, from 1 for the smallest clients to 10."""
    client_count: int
    registered: int
    dropped: int


class EpochSummary(msgspec.Struct, frozen=True):
    epoch: int
    client_count: int
    registered: int
    """The clients' holdings, whether or not they are in the epoch."""
    used: int
    dropped: int
    borrowed: int
    """The used samples that completed the previous epoch's last step."""
    is_closed: bool
    absent_clients: list[str]
    """Clients that departed before the epoch and are not in it."""


class CountStatistics(msgspec.Struct, frozen=True):
    """One client, size decile or class at one span length. Sums are over all spans."""

    family: Family
    name: str
    span_steps: int
    observed: int
    expected: float
    """The sum of the hypergeometric means, each conditional on the pool before its span."""
    variance: float
    variance_ratio: float
    """The weighted ratio of the squared deviations to the hypergeometric variances; 1 is expected."""
    mean_log10_p: float
    """An upper bound on the p-value, before the correction for the number of tests."""
    variance_log10_p: float
    sliding_log10_p: float = 0.0
    """For the mean and the variance in the spans that are shifted by one, two and three quarters."""

    @property
    def log10_p(self) -> float:
        return min(self.mean_log10_p, self.variance_log10_p, self.sliding_log10_p)


class AbsenceStatistics(msgspec.Struct, frozen=True):
    """One client's runs of consecutive steps without a sample of its own."""

    name: str
    longest_steps: int
    log10_p: float
    """An upper bound on the p-value of all runs' lengths, before the correction for the number of tests."""


class AuditResult(msgspec.Struct, frozen=True):
    passed: bool
    run_id: str
    is_finished: bool
    committed_steps: int
    batch_size: int
    dropped_samples: int
    verdicts: list[Verdict]
    unverified_clients: list[str]
    epochs: list[EpochSummary]
    drops: list[Drop]
    deciles: list[DecileSummary]
    statistics: list[CountStatistics]
    rejection_log10_p: float
    """A test in `statistics` or `absences` rejects below this value."""
    is_stopped: bool = False
    """Whether an operator ended the run. It then also counts as finished."""
    epoch_losses: list[EpochLoss] = []
    """For each of the run's own epochs."""
    builds: list[RecordBuild] = []
    skipped_backward_windows: list[int] = []
    deferred_steps: dict[str, int] = {}
    """For each client that was deferred, the committed steps that were drawn without it."""
    abandonment: AbandonedRun | None = None
    """Why the schedule abandoned this run, if it did. The run then also counts as finished."""
    predecessor: AbandonedRun | None = None
    """The abandoned run that this one replaces."""
    absences: list[AbsenceStatistics] = []
    format_version: int = RESULT_FORMAT_VERSION
    recovery_losses: list[str] = []
    """The losses of commits, of any run, that operators have accepted with an override of recovery."""

    @property
    def progress(self) -> str:
        if self.abandonment:
            return f"abandoned ({self.abandonment.reason})"
        return "stopped" if self.is_stopped else "finished" if self.is_finished else "unfinished"

    @property
    def status(self) -> Status:
        if any(verdict.status == "failed" for verdict in self.verdicts):
            return "failed"
        return "passed" if self.passed else "unverified"


class Findings:
    """Collects violations, missing evidence and notes for each promise."""

    def __init__(self) -> None:
        self._violation_counts: Counter[Promise] = Counter()
        self._violations: dict[Promise, list[str]] = {promise: [] for promise in STATEMENTS}
        self._missing_evidence: dict[Promise, list[str]] = {promise: [] for promise in STATEMENTS}
        self._notes: dict[Promise, list[str]] = {promise: [] for promise in STATEMENTS}

    def add_violation(self, promise: Promise, message: str) -> None:
        self._violation_counts[promise] += 1
        if len(self._violations[promise]) < MAX_DETAILS:
            self._violations[promise].append(message)

    def add_missing_evidence(self, message: str, *promises: Promise) -> None:
        for promise in promises or STATEMENTS:
            self._missing_evidence[promise].append(message)

    def add_note(self, promise: Promise, message: str) -> None:
        self._notes[promise].append(message)

    def add_findings(self, other: "Findings") -> None:
        self._violation_counts += other._violation_counts
        for promise in STATEMENTS:
            self._violations[promise] = (self._violations[promise] + other._violations[promise])[:MAX_DETAILS]
            self._missing_evidence[promise] += other._missing_evidence[promise]
            self._notes[promise] += other._notes[promise]

    def build_verdict(self, promise: Promise, passed_summary: str) -> Verdict:
        status: Status = "passed"
        summary = passed_summary
        if violation_count := self._violation_counts[promise]:
            status, summary = "failed", f"{violation_count:,} violation{'s' * (violation_count > 1)}"
        elif self._missing_evidence[promise]:
            status, summary = "unverified", "no violation found, but evidence is missing"
        details = self._violations[promise] + self._missing_evidence[promise] + self._notes[promise]
        return Verdict(promise, STATEMENTS[promise], status, summary, details)


def format_names(names: list[str], limit: int = 10) -> str:
    listed = ", ".join(map(repr, names[:limit]))
    return listed if len(names) <= limit else f"{listed} and {len(names) - limit:,} more"
