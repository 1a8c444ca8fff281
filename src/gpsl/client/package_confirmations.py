"""Decides from the replicas' reports whether a signed Task package is the latest one that has started.

The client's own `signing-time` is old after an absence, and missing on a new disk. So one replica could
announce a package that the operator has replaced.

Rules:
- Two replicas must report the package's signing time, and none a later one. A majority would not do: one
  replica can announce a set of only itself, but it has only its own certificate.
- One report suffices if the bundle has one replica, or if two have reported a change to that one.
- A confirmed time is stored, so a restart needs only the leader.
"""

import contextlib
from pathlib import Path

import msgspec

from gpsl.consensus.replica_set import ReplicaSet
from gpsl.deployment.packages.archive import PackageError
from gpsl.protocol.client_messages import Admission
from gpsl.storage.files import create_directory, write_file_atomically

FILE_NAME = "confirmations.json"
REQUIRED_REPORT_COUNT = 2


class UnconfirmedPackageError(PackageError):
    pass


class _Confirmed(msgspec.Struct, frozen=True):
    signed_at_ms: int | None = None
    single_replica_set: ReplicaSet | None = None


class PackageConfirmations:
    def __init__(self, state_directory: Path, bundle_replica_count: int) -> None:
        self._path = state_directory / FILE_NAME
        self._is_required = bundle_replica_count >= REQUIRED_REPORT_COUNT
        self._reports: dict[int, Admission] = {}
        """The last one of each replica."""
        self._confirmed = _Confirmed()
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):  # The replicas confirm it again.
            self._confirmed = msgspec.json.decode(self._path.read_bytes(), type=_Confirmed)

    def add_report(self, replica: int, report: Admission) -> None:
        self._reports[replica] = report
        replica_sets = [report.replicas for report in self._reports.values() if report.replicas]
        if not (self._is_required and replica_sets):
            return
        latest = max(replica_sets, key=lambda replicas: replicas.version)
        single_set = self._confirmed.single_replica_set
        if len(latest.target_ids) > 1:
            single_set = single_set if single_set and single_set.version > latest.version else None
        elif sum(other.target_ids == latest.target_ids for other in replica_sets) >= REQUIRED_REPORT_COUNT:
            single_set = latest
        with contextlib.suppress(OSError):  # The next report tries again.
            self._store(_Confirmed(self._confirmed.signed_at_ms, single_set))

    def has_reports(self, signed_at_ms: int) -> bool:
        """Return whether the reports so far confirm `signed_at_ms`."""
        if any(report.signed_at_ms > signed_at_ms for report in self._reports.values()):
            return False
        replicas = {
            replica for replica, report in self._reports.items() if report.signed_at_ms == signed_at_ms
        }
        single_set = self._confirmed.single_replica_set
        return len(replicas) >= REQUIRED_REPORT_COUNT or bool(
            single_set and replicas & {*single_set.target_ids}
        )

    def confirm_time(self, signed_at_ms: int) -> bool:
        """Return whether a package with this signing time may run."""
        if self._is_required and self.has_reports(signed_at_ms):
            self._store(_Confirmed(signed_at_ms, self._confirmed.single_replica_set))
        return not self._is_required or self._confirmed.signed_at_ms == signed_at_ms

    def _store(self, confirmed: _Confirmed) -> None:
        if confirmed != self._confirmed:
            create_directory(self._path.parent, 0o700)
            write_file_atomically(self._path, msgspec.json.encode(confirmed))
            self._confirmed = confirmed
