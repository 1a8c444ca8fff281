"""Lets a request that may load a whole dataset stop with the client's hours, and continue later.

Such a request runs in a *scope*. Rules:
- Within a scope, all passes over a dataset share one `RowFingerprints`.
- Its file outlives the scope only after an interruption: the end of the hours, or of the process. Only
  the same scope under the same code reads it. Any later request therefore sees the data as it is then.
- The first attempt stores only a marker, because a stored hash misses a later change of its row. The second
  attempt therefore loads every row, and only the third and later ones use stored hashes.
- An interrupted scope is interrupted again only once it has added to its files without discarding any row.
  So a request that cannot be resumed, and takes longer than one period of the hours, still ends.
"""

import contextlib
import dataclasses
import hashlib
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from gpsl.client.datasets.interruption import INTERRUPTION_CHECK, HoursEndedError
from gpsl.client.datasets.row_fingerprints import RowFingerprints
from gpsl.client.datasets.row_reader import RowReader


@dataclasses.dataclass
class _Entry:
    name: str
    fingerprints: RowFingerprints
    call_count: int
    """`DatasetSource.call_count` when `fingerprints` was last checked."""


@dataclasses.dataclass
class _Scope:
    name: str
    entries: list[_Entry] = dataclasses.field(default_factory=list)
    has_discarded_rows: bool = False
    is_first_attempt: bool = False


class LoadScopes:
    def __init__(
        self,
        directory: Path | None = None,
        code_key: object = None,
        is_within_hours: Callable[[], bool] = lambda: True,
    ) -> None:
        """Without a `directory`, nothing is stored."""
        self._directory, self._is_within_hours = directory, is_within_hours
        self._code_id = hashlib.sha256(msgspec.msgpack.encode(code_key, order="sorted")).hexdigest()[:16]
        self._scope: _Scope | None = None
        self._uninterruptible_names: set[str] = set()

    @contextlib.contextmanager
    def open_scope(self, epoch: int, purpose: str) -> Iterator[None]:
        """A nested scope is a part of the outer one. The block must not yield to other jobs."""
        if self._scope:
            yield
            return
        self._scope = scope = _Scope(f"{epoch}-{purpose}")  # `delete_old_logs` reads the epoch.
        token = INTERRUPTION_CHECK.set(self._check_hours)
        try:
            yield
        except Exception:
            self._delete_progress(scope)
            raise
        else:
            self._delete_progress(scope)
        finally:
            INTERRUPTION_CHECK.reset(token)
            self._scope = None

    def open_fingerprints(self, reader: RowReader, dataset_name: str, call_count: int) -> RowFingerprints:
        """`dataset_name` identifies the dataset of `reader` across restarts."""
        if not (scope := self._scope):
            return RowFingerprints(reader)
        if not scope.entries:
            scope.is_first_attempt = self._create_attempt_marker(scope)
        entries = [entry for entry in scope.entries if entry.name == dataset_name]
        entry = next((entry for entry in entries if _has_dataset(entry.fingerprints.reader, reader)), None)
        if entry is None:
            file_name = f"{scope.name}.{dataset_name}.{len(entries)}.{self._code_id}"
            path = self._directory / file_name if self._directory and not scope.is_first_attempt else None
            entry = _Entry(dataset_name, RowFingerprints(reader, path, self._record_progress), -1)
            scope.entries.append(entry)
        if entry.call_count != call_count or entry.fingerprints.reader is not reader:
            entry.fingerprints.reader, entry.call_count = reader, call_count
            scope.has_discarded_rows |= not entry.fingerprints.check_rows()
        return entry.fingerprints

    def _create_attempt_marker(self, scope: _Scope) -> bool:
        """Return False if an interrupted attempt of `scope` has already created the marker."""
        if self._directory:
            path = self._directory / f"{scope.name}.attempted.{self._code_id}"
            with contextlib.suppress(OSError):
                if path.exists():
                    return False
                path.parent.mkdir(parents=True, exist_ok=True)
                path.touch()
                self._record_progress()
        return True

    def _check_hours(self) -> None:
        if (
            self._scope
            and self._scope.name not in self._uninterruptible_names
            and not self._is_within_hours()
        ):
            self._uninterruptible_names.add(self._scope.name)
            raise HoursEndedError

    def _record_progress(self) -> None:
        if self._scope and not self._scope.has_discarded_rows:
            self._uninterruptible_names.discard(self._scope.name)

    def _delete_progress(self, scope: _Scope) -> None:
        self._uninterruptible_names.discard(scope.name)
        for path in self._directory.glob(f"{scope.name}.*") if self._directory else ():
            path.unlink(missing_ok=True)


def _has_dataset(first: RowReader, second: RowReader) -> bool:
    return first.dataset is second.dataset and first.row_count == second.row_count
