"""Everything that new bundles of an existing cluster must keep. It has no key, so a replica can export it."""

import contextlib
import socket
from pathlib import Path
from typing import Literal

import msgspec

from gpsl.consensus.replica_set import ReplicaSet, select_latest_set
from gpsl.deployment.bundle import BundleFile, read_bundle_file
from gpsl.deployment.operator import Operator
from gpsl.deployment.revocation_file import read_revocations
from gpsl.deployment.roster import (
    Roster,
    check_state_directory,
    read_log,
    replay_roster,
)
from gpsl.errors import ConfigurationError
from gpsl.processes import run_event_loop
from gpsl.storage.files import StorageError, lock_directory, write_file_atomically

DESCRIPTION_FILE_NAME = "cluster.json"
CONNECT_TIMEOUT_S = 3.0
_STALE_REMEDY = "run `gpsl reissue --state-dir` on the directory of the leader, or of the last one"


class ClusterDescription(msgspec.Struct, frozen=True):
    template: BundleFile
    roster: Roster
    format_version: Literal[1, 2] = 2
    last_index: int | None = None
    """Of the log that it was written from. Format 1 lacks this, and the roster's revocations."""


def export_description(bundle_directory: Path, state_directory: Path, output_directory: Path) -> Path:
    """Describe the cluster from a replica's log and any of its bundles, even an expired one."""
    template = read_bundle_file(bundle_directory)
    if template.clients:
        check_state_directory(state_directory, template.clients)
    entries = read_log(state_directory)
    roster = replay_roster(entries, read_revocations(bundle_directory))
    replicas = select_latest_set(template.get_replicas(), *(entry.replicas for entry in entries))
    _refuse_stopped_replica(state_directory, replicas)
    description = ClusterDescription(
        msgspec.structs.replace(template, replicas=replicas), roster, last_index=entries[-1].index
    )
    path = output_directory / DESCRIPTION_FILE_NAME
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        write_file_atomically(path, msgspec.json.format(msgspec.json.encode(description)) + b"\n")
    except OSError as error:
        raise ConfigurationError(f"cannot write {path}: {error.strerror}") from error
    return path


def read_description(path: Path) -> ClusterDescription:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=ClusterDescription)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"{path} is not a file from `gpsl reissue --state-dir`: {error}") from error


def check_description(description: ClusterDescription, operator: Operator) -> None:
    """Raise if a replica that answers, or the operator's bundle, proves `description` stale."""
    statuses = [s for s in run_event_loop(operator.get_statuses()).values() if not isinstance(s, str)]
    if operator.replicas.version > description.template.get_replicas().version:
        raise ConfigurationError(f"--description predates a change of the replicas; {_STALE_REMEDY}")
    if any(status.role == "leader" for status in statuses):
        current_clients = replay_roster(operator.iterate_ledger()).current_clients
        if names := sorted(
            {client.name for client in {*current_clients} ^ {*description.roster.current_clients}}
        ):
            raise ConfigurationError(
                f"--description differs from the leader's roster in {len(names):,} clients, such as "
                f"{names[0]!r}; {_STALE_REMEDY}"
            )
    elif description.last_index is not None:
        for status in statuses:
            if status.applied_index > description.last_index:
                raise ConfigurationError(
                    f"--description ends at log entry {description.last_index:,}, but replica "
                    f"{status.replica_id} has applied {status.applied_index:,}; {_STALE_REMEDY}"
                )


def _refuse_stopped_replica(state_directory: Path, replicas: ReplicaSet) -> None:
    """The directory of a stopped replica lacks what the others have committed since. This needs no key."""
    try:
        with lock_directory(state_directory):
            pass
    except StorageError:
        return
    for replica_id, address in replicas.get_client_addresses().items():
        with contextlib.suppress(OSError), socket.create_connection(address, CONNECT_TIMEOUT_S):
            raise ConfigurationError(
                f"no replica runs on --state-dir {state_directory}, so it may be stale, but replica "
                f"{replica_id} runs; {_STALE_REMEDY}"
            )
