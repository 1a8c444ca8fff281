"""The replicas that a client connects to: the latest set that its bundle or any of those replicas has named.

It is kept in the state directory's `replicas.json`, so a removed replica stays refused after a restart.
Format 1 of that file has a list of `[host, port]` for each replica that reported one, the newest first.
"""

import logging
from pathlib import Path
from typing import Literal

import msgspec

from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.storage.files import write_file_atomically
from gpsl.transport.dialing import Address

logger = logging.getLogger(__name__)

FILE_NAME = "replicas.json"


class _ReplicasFile(msgspec.Struct, omit_defaults=True):
    format_version: Literal[1, 2]
    ca_digest: str | None = None
    """A state directory may be reused with the bundle of another cluster."""
    replicas: ReplicaSet | None = None
    reports: dict[int, list[Address]] = {}


class ReplicaAddresses:
    def __init__(self, bundle_replicas: ReplicaSet, ca_digest: str, state_directory: Path) -> None:
        self.replicas = bundle_replicas
        self._bundle_addresses = bundle_replicas.get_client_addresses()
        self._ca_digest = ca_digest
        self._path = state_directory / FILE_NAME
        self._has_failed_write = False
        try:
            if (stored := self._read_replicas()) and stored.supersedes(bundle_replicas):
                self.replicas = stored
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.warning("using only the bundle's addresses, because %s is unusable: %s", self._path, error)

    def list_candidates(self, replica: int) -> list[Address]:
        """Return the reported address of `replica`, then the bundle's. A removed replica has none."""
        if (address := self.replicas.get_client_addresses().get(replica)) is None:
            return []
        return list(dict.fromkeys([address, self._bundle_addresses.get(replica, address)]))

    def add_report(self, replicas: ReplicaSet | None) -> bool:
        """Return whether the replicas have changed."""
        if replicas is None or not replicas.supersedes(self.replicas):
            return False
        logger.info("the replicas are now %s", replicas.get_client_addresses())
        self.replicas = replicas
        self._write_replicas()
        return True

    def retry_failed_write(self) -> None:
        if self._has_failed_write:
            self._write_replicas()

    def _write_replicas(self) -> None:
        try:
            write_file_atomically(
                self._path, msgspec.json.encode(_ReplicasFile(2, self._ca_digest, self.replicas))
            )
        except OSError as error:
            if not self._has_failed_write:
                logger.warning("cannot store the replicas' addresses in %s; retrying: %s", self._path, error)
            self._has_failed_write = True
        else:
            self._has_failed_write = False

    def _read_replicas(self) -> ReplicaSet | None:
        if not self._path.exists():
            return None
        contents = msgspec.json.decode(self._path.read_bytes(), type=_ReplicasFile)
        if report := next(iter(contents.reports.values()), None):
            return ReplicaSet.from_addresses([ReplicaAddress(*address) for address in report])
        return contents.replicas if contents.ca_digest == self._ca_digest else None
