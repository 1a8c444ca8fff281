"""The addresses at which a client looks for each replica: the bundle's, and those that the replicas report.

During a change the replicas disagree, and a change may be undone. So every replica's last report is kept, and
the client tries each reported address in turn. The state directory's `replicas.json` maps a replica's index
to its report, a list of `[host, port]`, under the key `reports`.
"""

import logging
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from gpsl.storage.files import write_file_atomically
from gpsl.transport.dialing import Address

logger = logging.getLogger(__name__)

FILE_NAME = "replicas.json"


class _ReportsFile(msgspec.Struct):
    format_version: Literal[1]
    reports: dict[int, list[Address]]
    """Newest first."""


class ReplicaAddresses:
    def __init__(self, bundle_addresses: Sequence[Address], state_directory: Path) -> None:
        self._bundle_addresses = list(bundle_addresses)
        self._path = state_directory / FILE_NAME
        self._reports: dict[int, list[Address]] = {}
        try:
            if self._path.exists():
                self._reports = msgspec.json.decode(self._path.read_bytes(), type=_ReportsFile).reports
        except (OSError, msgspec.DecodeError) as error:
            logger.warning("using only the bundle's addresses, because %s is unusable: %s", self._path, error)

    @property
    def replica_count(self) -> int:
        return max(map(len, self._reports.values()), default=len(self._bundle_addresses))

    def list_candidates(self, replica: int) -> list[Address]:
        """Return the addresses of `replica`, the most recently reported one first."""
        sources = (*self._reports.values(), self._bundle_addresses)
        return list(dict.fromkeys(addresses[replica] for addresses in sources if replica < len(addresses)))

    def add_report(self, replica: int, addresses: list[Address]) -> bool:
        """Record the addresses in the bundle of `replica`, unless empty. Return whether they have changed."""
        is_unchanged = addresses == self._reports.get(
            replica, None if self._reports else self._bundle_addresses
        )
        if not addresses or is_unchanged:
            return False
        logger.info("replica %d reports the addresses %s", replica, addresses)
        self._reports = {replica: addresses} | {
            other: report for other, report in self._reports.items() if replica != other < len(addresses)
        }
        try:
            write_file_atomically(self._path, msgspec.json.encode(_ReportsFile(1, self._reports)))
        except OSError as error:
            logger.warning("cannot store the replicas' addresses in %s: %s", self._path, error)
        return True
