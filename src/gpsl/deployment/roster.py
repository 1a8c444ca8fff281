"""The roster as the ledger records it.

The first command of every ledger registers the clients of `gpsl init`, which each replica's bundle lists too.
Their serial numbers are random, so this initial roster identifies the cluster, even across a change of CA.
"""

import contextlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from gpsl.consensus.interface import Entry
from gpsl.consensus.log_segments import read_entries, scan_log
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.deployment.bundle import ClientRegistration
from gpsl.errors import ConfigurationError, GpslError
from gpsl.ledger import commands
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.ledger.state import ClusterState
from gpsl.storage.files import LocalFileSystem


@dataclass(frozen=True)
class Roster:
    initial_clients: list[ClientRegistration]
    current_clients: list[ClientRegistration]
    """Each client that is not revoked, with its most recently registered serial number."""


def replay_roster(entries: Iterable[Entry]) -> Roster:
    state, initial_clients = ClusterState(), None
    for command in _iterate_roster_commands(entries):
        state.apply_command(command, b"")
        initial_clients = initial_clients or _list_registrations(state)
    if initial_clients is None:
        raise GpslError("the ledger has no roster; for a cluster that never had a leader, repeat `gpsl init`")
    return Roster(initial_clients, _list_registrations(state))


def read_log(state_directory: Path) -> Iterator[Entry]:
    return read_entries(ReplicaFiles(state_directory).consensus_directory)


def read_committed_replicas(state_directory: Path) -> ReplicaSet | None:
    """Return the last set whose commit a record of the log states."""
    replicas, uncommitted_entries = None, list[Entry]()
    file_system = LocalFileSystem(ReplicaFiles(state_directory).consensus_directory)
    for entry, commit_index in scan_log(file_system, 1, None):
        if entry.replicas:
            uncommitted_entries.append(entry)
        while uncommitted_entries and uncommitted_entries[0].index <= commit_index:
            replicas = uncommitted_entries.pop(0).replicas
    return replicas


def check_state_directory(state_directory: Path, initial_clients: list[ClientRegistration]) -> None:
    """Refuse the log of another cluster: if its term is higher, it would replace the log of every replica."""
    command = None
    with contextlib.suppress(GpslError):  # The replica creates an absent log, and reports an unreadable one.
        command = next(_iterate_roster_commands(read_log(state_directory)), None)
    if command and command != commands.RegisterClients([(c.name, c.serial) for c in initial_clients]):
        raise ConfigurationError(
            f"--state-dir {state_directory} belongs to another cluster than --bundle; each `gpsl init` "
            "creates a new cluster. Use the bundle of the directory's cluster, or an empty directory"
        )


def _iterate_roster_commands(
    entries: Iterable[Entry],
) -> Iterator[commands.RegisterClients | commands.RevokeClient]:
    for entry in entries:
        command = commands.decode_record(entry.payload).command if entry.payload else None
        if isinstance(command, commands.RegisterClients | commands.RevokeClient):
            yield command


def _list_registrations(state: ClusterState) -> list[ClientRegistration]:
    return [ClientRegistration(client.name, client.serials[-1]) for client in state.clients if client.serials]
