"""Writes the bundles of a cluster, and later those of a client or of replicas."""

import os
import shutil
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path
from typing import Self

import msgspec

from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet, select_latest_set
from gpsl.deployment import revocation_file
from gpsl.deployment.bundle import (
    BUNDLE_FILE_NAME,
    BUNDLE_FORMAT_VERSION,
    BundleFile,
    ClientRegistration,
    load_bundle,
    read_bundle_file,
)
from gpsl.deployment.certificates import CertificateAuthority, choose_client_expiry, generate_serial
from gpsl.deployment.client_names import is_valid_client_name, validate_client_name, validate_client_names
from gpsl.errors import ConfigurationError
from gpsl.ledger.commands import Revocation
from gpsl.protocol.signed_revocations import MAX_SIGNED_REVOCATIONS, RevocationSigner
from gpsl.settings import RunSettings
from gpsl.storage.files import (
    LocalFileSystem,
    create_directory,
    lock_directory,
    sync_tree,
    write_file_atomically,
)
from gpsl.transport.tls import Credentials, Role

CA_KEY_FILE_NAME = "ca-key.pem"


def provision_cluster(
    output_dir: Path,
    replicas: Sequence[ReplicaAddress],
    client_names: Sequence[str],
    task: str,
    election_timeout_ms: int,
    deferred_client_names: Sequence[str] = (),
    settings: RunSettings | None = None,
) -> None:
    """Write `replicas/INDEX`, `clients/NAME`, `worker` and `operator` under the new or empty `output_dir`.

    A client in `deferred_client_names`, which is disjoint from `client_names`, gets a bundle but is not in
    the initial roster. Only the operator's bundle holds the CA key.
    """
    names = validate_client_names([*client_names, *deferred_client_names])
    clients = [ClientRegistration(name, generate_serial()) for name in names]
    writer = _BundleWriter(
        CertificateAuthority.generate(),
        ReplicaSet.from_addresses(replicas),
        task,
        election_timeout_ms,
        settings,
        choose_client_expiry(),
    )
    writer.write_cluster(output_dir, clients[: len(client_names)], clients)


def reissue_cluster(
    output_dir: Path,
    template: BundleFile,
    initial_clients: Sequence[ClientRegistration],
    current_clients: Sequence[ClientRegistration],
    revocations: Sequence[Revocation] = (),
) -> list[str]:
    """Like `provision_cluster`, for the existing cluster of `template`. Return the names that got no bundle.

    The roster holds names and serial numbers but no issuer. Each client keeps both under the new CA, so the
    replicated state needs no change. A leaked operator key may have registered an unsafe path as a name.
    """
    clients = [client for client in current_clients if is_valid_client_name(client.name)]
    writer = _BundleWriter.from_template(CertificateAuthority.generate(), template)
    replace(writer, client_expiry=choose_client_expiry()).write_cluster(
        output_dir, initial_clients, clients, revocations
    )
    return [client.name for client in current_clients if not is_valid_client_name(client.name)]


def issue_client_bundle(operator_dir: Path, name: str, output_dir: Path) -> ClientRegistration:
    """Write a client bundle with a new key and serial number to `output_dir`, which must be new or empty."""
    client = ClientRegistration(validate_client_name(name), generate_serial())
    writer = _load_writer(operator_dir)
    with _stage_directory(output_dir) as staging_dir:
        writer.write_bundle(staging_dir, "client", client.name, serial=client.serial)
    return client


def issue_replica_bundle(
    operator_dir: Path,
    replica: int,
    replicas: ReplicaSet,
    initial_clients: Sequence[ClientRegistration],
    output_dir: Path,
    revocations: Sequence[Revocation] = (),
) -> None:
    """Write a replica's bundle with a new key to `output_dir`, which must be new or empty."""
    writer = _load_writer(operator_dir)
    writer = replace(writer, replicas=select_latest_set(writer.replicas, replicas))
    if replica not in writer.replicas.addresses:
        raise ConfigurationError(f"--replica {replica}: the replicas are {writer.replicas.describe_voters()}")
    with _stage_directory(output_dir) as staging_dir:
        writer.write_bundle(staging_dir, "replica", str(replica), initial_clients)
        _write_revocations(staging_dir, revocations, staging_dir)


def issue_changed_bundles(
    operator_dir: Path,
    commit_change: Callable[[], ReplicaSet],
    initial_clients: Sequence[ClientRegistration],
    output_dir: Path,
) -> ReplicaSet:
    """Call `commit_change` once `output_dir` is known to be usable, and write the bundles of its target.

    Each directory is named after the replica's position in the target, which may differ from its id.
    """
    writer = _load_writer(operator_dir)
    revocations = revocation_file.read_revocations(operator_dir)
    with _stage_directory(output_dir) as staging_dir:
        writer = replace(writer, replicas=commit_change())
        for index, replica_id in enumerate(writer.replicas.target_ids):
            directory = _create_private_directory(staging_dir / str(index))
            writer.write_bundle(directory, "replica", str(replica_id), initial_clients)
            _write_revocations(directory, revocations, directory)
    return writer.replicas


def update_operator_bundle(operator_dir: Path, replicas: ReplicaSet) -> None:
    """Raise `StorageError` while a concurrent command does the same."""
    try:
        with lock_directory(operator_dir):
            contents = read_bundle_file(operator_dir)
            replicas = select_latest_set(contents.get_replicas(), replicas)
            contents = msgspec.structs.replace(
                contents, format_version=BUNDLE_FORMAT_VERSION, replicas=replicas
            )
            write_file_atomically(operator_dir / BUNDLE_FILE_NAME, _encode_bundle_file(contents))
            (operator_dir / BUNDLE_FILE_NAME).chmod(0o600)
    except OSError as error:
        raise ConfigurationError(f"cannot update the bundle {operator_dir}: {error.strerror}") from error


def _encode_bundle_file(contents: BundleFile) -> bytes:
    return msgspec.json.format(msgspec.json.encode(contents)) + b"\n"


def _load_writer(operator_dir: Path) -> "_BundleWriter":
    operator = load_bundle(operator_dir, "operator")
    key_path = operator_dir / CA_KEY_FILE_NAME
    try:
        certificate_pem = operator.credentials.ca_path.read_bytes()
        authority = CertificateAuthority.from_pem(certificate_pem, key_path.read_bytes())
    except (OSError, ValueError, TypeError) as error:
        raise ConfigurationError(f"cannot load the CA key {key_path}: {error}") from error
    return _BundleWriter.from_template(authority, operator)


@dataclass(frozen=True)
class _BundleWriter:
    authority: CertificateAuthority
    replicas: ReplicaSet
    task: str
    election_timeout_ms: int
    settings: RunSettings | None
    client_expiry: datetime
    """Of the clients in `write_cluster`."""

    @classmethod
    def from_template(cls, authority: CertificateAuthority, template: BundleFile) -> Self:
        return cls(
            authority,
            template.get_replicas(),
            template.task,
            template.election_timeout_ms,
            template.settings,
            template.get_client_expiry(),
        )

    def write_cluster(
        self,
        output_dir: Path,
        roster: Sequence[ClientRegistration],
        clients: Sequence[ClientRegistration],
        revocations: Sequence[Revocation] = (),
    ) -> None:
        """Write a bundle for each of `clients`, each replica and the operator. Replicas receive `roster`."""
        with _stage_directory(output_dir) as staging_dir:
            clients_dir = _create_private_directory(staging_dir / "clients")
            for client in clients:
                client_dir = _create_private_directory(clients_dir / client.name)
                self.write_bundle(client_dir, "client", client.name, (), client.serial, self.client_expiry)
            replicas_dir = _create_private_directory(staging_dir / "replicas")
            for name in map(str, self.replicas.addresses):
                self.write_bundle(_create_private_directory(replicas_dir / name), "replica", name, roster)
            self.write_bundle(_create_private_directory(staging_dir / "worker"), "worker", "worker")
            operator_dir = _create_private_directory(staging_dir / "operator")
            self.write_bundle(operator_dir, "operator", "operator", roster)
            _write_private_file(operator_dir / CA_KEY_FILE_NAME, self.authority.key_pem)
            for replica_dir in sorted(replicas_dir.iterdir()):
                _write_revocations(replica_dir, revocations, replica_dir)
            _write_revocations(operator_dir, revocations, replica_dir)

    def write_bundle(
        self,
        directory: Path,
        role: Role,
        name: str,
        roster: Sequence[ClientRegistration] = (),
        serial: int | None = None,
        expires_at: datetime | None = None,
    ) -> None:
        """Write a bundle into the empty `directory`."""
        issued = self.authority.issue_certificate(role, name, serial=serial, expires_at=expires_at)
        contents = BundleFile(
            identity=issued.identity,
            expires_at=issued.expires_at,
            replicas=self.replicas,
            task=self.task,
            election_timeout_ms=self.election_timeout_ms,
            clients=list(roster),
            settings=self.settings and _omit_later_settings(self.settings),
            client_expiry=self.client_expiry,
        )
        credentials = Credentials.from_directory(directory)
        _write_private_file(credentials.ca_path, self.authority.certificate_pem)
        _write_private_file(credentials.certificate_path, issued.certificate_pem)
        _write_private_file(credentials.key_path, issued.key_pem)
        _write_private_file(directory / BUNDLE_FILE_NAME, _encode_bundle_file(contents))


def _omit_later_settings(settings: RunSettings) -> RunSettings:
    """A client of an earlier release refuses a bundle with a setting that it lacks."""
    unset = msgspec.UNSET
    training = msgspec.structs.replace(settings.training, trainer_shards=unset)
    return msgspec.structs.replace(
        settings, training=training, has_stable_split=unset, has_sample_seeds=unset
    )


def _write_revocations(directory: Path, revocations: Sequence[Revocation], replica_dir: Path) -> None:
    """Sign them with the new key in `replica_dir`, so that they outlive a restore before its first start."""
    if revocations:
        signer = RevocationSigner(Credentials.from_directory(replica_dir))
        signed = signer.sign_revocations(tuple(revocations[-MAX_SIGNED_REVOCATIONS:]))
        _write_private_file(directory / revocation_file.FILE_NAME, revocation_file.encode_lists([signed]))


@contextmanager
def _stage_directory(output_dir: Path) -> Iterator[Path]:
    """Yield a directory with mode 0700 that durably becomes `output_dir`, or is removed on failure."""
    try:
        target = output_dir.resolve()
        if target.exists() and (not target.is_dir() or any(target.iterdir())):
            raise ConfigurationError(f"{output_dir} already exists and is never overwritten; use a new path")
        if target == Path.cwd():
            raise ConfigurationError(f"{output_dir} is the working directory; use a new subdirectory")
        create_directory(target.parent, 0o700)
        staging_dir = Path(tempfile.mkdtemp(prefix=".gpsl-staging-", dir=target.parent))
        try:
            yield staging_dir
            sync_tree(staging_dir)
            staging_dir.rename(target)  # Fails if `target` is no longer absent or empty.
            LocalFileSystem(target.parent).sync("")
        except BaseException:
            shutil.rmtree(staging_dir, ignore_errors=True)
            raise
    except OSError as error:
        raise ConfigurationError(f"cannot write {output_dir}: {error.strerror}") from error
    except UnicodeEncodeError as error:
        raise ConfigurationError(
            f"cannot create {error.object!r} in this locale; set PYTHONUTF8=1"
        ) from error


def _create_private_directory(path: Path) -> Path:
    path.mkdir(mode=0o700)
    return path


def _write_private_file(path: Path, contents: bytes) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(contents)
