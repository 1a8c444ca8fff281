"""The roster as the ledger records it.

The first command of every ledger registers the clients of `gpsl init`, which each replica's bundle lists too.
Their serial numbers are random, so this initial roster identifies the cluster, even across a change of CA.
"""

import contextlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from gpsl.consensus.interface import Entry
from gpsl.consensus.log_segments import LOG_DIRECTORY, read_entries
from gpsl.consensus.metadata import LogSummary, read_metadata
from gpsl.consensus.recovery.stored_state import read_recoverable_entries
from gpsl.deployment.bundle import Bundle, BundleFile, ClientRegistration
from gpsl.deployment.provision import update_operator_bundle
from gpsl.errors import ConfigurationError, GpslError
from gpsl.ledger import commands
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.ledger.state import ClientEntry, ClusterState
from gpsl.storage.files import LocalFileSystem, StorageError


@dataclass(frozen=True)
class Roster:
    initial_clients: list[ClientRegistration]
    current_clients: list[ClientRegistration]
    """Each client that is not revoked, with its most recently registered serial number."""
    revocations: list[commands.Revocation] = field(default_factory=list)
    """Those that `current_clients` reflects."""
    revoked_clients: list[ClientEntry] = field(default_factory=list)
    """Later revocations may show that one of them was readmitted."""

    def apply_revocations(self, revocations: list[commands.Revocation]) -> "Roster":
        clients = [ClientEntry(client.name, [client.serial]) for client in self.current_clients]
        clients += self.revoked_clients
        return _build_roster(
            self.initial_clients, ClusterState(clients=clients, revocations=self.revocations), revocations
        )


def replay_roster(entries: Iterable[Entry], revocations: Iterable[commands.Revocation] = ()) -> Roster:
    """Apply `entries`, and then those of `revocations` that they lack."""
    state, initial_clients = ClusterState(), None
    for entry in entries:
        if entry.payload:
            state.applied_index = entry.index
            state.apply_command(commands.decode_record(entry.payload).command, entry.payload)
            initial_clients = initial_clients or _list_registrations(state)
    if not initial_clients:
        raise GpslError("the ledger has no roster; for a cluster that never had a leader, repeat `gpsl init`")
    return _build_roster(initial_clients, state, list(revocations))


def _build_roster(
    initial_clients: list[ClientRegistration], state: ClusterState, revocations: list[commands.Revocation]
) -> Roster:
    state.clients = state.preview_clients(revocations)
    all_revocations = [*state.revocations, *state.find_unknown_revocations(revocations)]
    revoked_clients = [client for client in state.clients if not client.serials]
    return Roster(initial_clients, _list_registrations(state), all_revocations, revoked_clients)


def has_log(state_directory: Path) -> bool:
    segments = (ReplicaFiles(state_directory).consensus_directory / LOG_DIRECTORY).glob("*.log")
    return any(path.stat().st_size for path in segments)


def read_log(state_directory: Path) -> list[Entry]:
    directory = ReplicaFiles(state_directory).consensus_directory
    try:
        return list(read_recoverable_entries(LocalFileSystem(directory)))
    except (OSError, StorageError) as error:
        raise StorageError(
            f"cannot read the log in {directory}: {error}; use the state directory of another replica"
        ) from error


def check_state_directory(state_directory: Path, initial_clients: list[ClientRegistration]) -> bool:
    """Refuse the log of another cluster. Without an intact roster, return False; recovery then decides."""
    command = None
    with contextlib.suppress(GpslError):  # The replica creates an absent log, and reports an unreadable one.
        entries = read_entries(ReplicaFiles(state_directory).consensus_directory, 2)  # Entry 1 is empty.
        command = next((commands.decode_record(e.payload).command for e in entries if e.payload), None)
    certificates = [(client.name, client.serial) for client in initial_clients]
    if command and not (
        isinstance(command, commands.RegisterClients) and command.certificates == certificates
    ):
        raise ConfigurationError(
            f"--state-dir {state_directory} belongs to another cluster than --bundle; each `gpsl init` "
            "creates a new cluster. Use the bundle of the directory's cluster, or an empty directory"
        )
    return command is not None


def check_first_start(state_directory: Path, bundle: BundleFile) -> None:
    """Refuse an empty directory if release 0.3.0 may have added voters that `bundle` does not list."""
    is_later_release = bundle.format_version > 2 or (
        bundle.settings and bundle.settings.has_independent_seeds
    )
    if is_later_release or len(bundle.get_replicas().addresses) > 1:
        return
    if not has_log(state_directory):
        raise ConfigurationError(
            f"--state-dir {state_directory} has no log, and --bundle, which predates gpsl 0.4.0, lists only "
            "this replica. If replicas were added since, install the bundle that `gpsl replicas change` "
            "wrote for this one. Otherwise start it once with --new-ledger"
        )


def update_grown_bundle(state_directory: Path, bundle_directory: Path, bundle: Bundle) -> None:
    """Release 0.3.0 could add a voter to a single replica, whose bundle then still let it lead alone."""
    try:
        file_system = LocalFileSystem(ReplicaFiles(state_directory).consensus_directory)
        replicas = read_metadata(file_system, LogSummary)[0].replicas
    except GpslError:
        return  # The replica reports or rebuilds the checkpoint.
    addresses = bundle.replicas.addresses
    if replicas is None or len(addresses) > 1 or replicas.version <= bundle.replicas.version:
        return
    if addresses.items() < {(i, replicas.addresses[i]) for i in replicas.voter_ids}:
        try:
            update_operator_bundle(bundle_directory, replicas)
        except GpslError as error:
            raise ConfigurationError(
                f"--bundle lists only this replica, but the voters are {replicas.describe_voters()}, "
                f"so it would start a second cluster after a disk loss; {error}. Install the bundle that "
                "`gpsl replicas change` wrote for it, or make this one writable for one start"
            ) from error


def _list_registrations(state: ClusterState) -> list[ClientRegistration]:
    return [ClientRegistration(client.name, client.serials[-1]) for client in state.clients if client.serials]
