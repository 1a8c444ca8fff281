"""A bundle: the directory with one node's credentials and the cluster's addresses."""

from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated, Any

import msgspec

from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.errors import ConfigurationError
from gpsl.settings import RunSettings, Table
from gpsl.transport.tls import Credentials, Identity, Role

BUNDLE_FILE_NAME = "bundle.json"
BUNDLE_FORMAT_VERSION = 3


class ClientRegistration(msgspec.Struct, frozen=True):
    """A client's name and the serial number, below 2**63, of its current certificate."""

    name: str
    serial: int


class BundleFile(Table, frozen=True, kw_only=True):
    """The schema of `bundle.json`. `identity` and `expires_at` repeat the certificate, which peers verify."""

    format_version: int = BUNDLE_FORMAT_VERSION
    identity: Identity
    expires_at: Annotated[datetime, msgspec.Meta(tz=True)]
    replicas: ReplicaSet | list[ReplicaAddress]
    """A committed set. Format 1 lists the addresses of version 0."""
    task: str
    election_timeout_ms: int
    clients: list[ClientRegistration]
    """The initial roster: empty for a client, and optional for the operator."""
    settings: RunSettings | None = None
    """The settings at provisioning, for `gpsl client --check`. A run brings its own."""
    client_expiry: Annotated[datetime, msgspec.Meta(tz=True)] | None = None
    """Of the client certificates that were issued together with the CA. Formats 1 and 2 lack it."""

    def get_client_expiry(self) -> datetime:
        """In formats 1 and 2 they last 730 days, and those of the CA, replicas and operator 3,650."""
        return self.client_expiry or self.expires_at - timedelta(days=3650 - 730)

    def get_replicas(self) -> ReplicaSet:
        return ReplicaSet.from_addresses(self.replicas) if isinstance(self.replicas, list) else self.replicas


class Bundle(BundleFile, frozen=True, kw_only=True):
    """A complete and unexpired bundle: its `bundle.json`, and the paths of its PEM files."""

    replicas: ReplicaSet
    credentials: Credentials


class _VersionField(msgspec.Struct):
    format_version: int


def load_bundle(directory: Path, role: Role) -> Bundle:
    """Read the bundle in `directory`, which must be complete, unexpired and issued for `role`."""
    contents = read_bundle_file(directory)
    identity = contents.identity
    if identity.role != role:
        raise ConfigurationError(
            f"{directory} is the bundle of {identity.role} {identity.name!r}; "
            f"this command needs a bundle with the role {role!r}"
        )
    credentials = Credentials.from_directory(directory)
    for path in (credentials.ca_path, credentials.certificate_path, credentials.key_path):
        if not path.is_file():
            raise ConfigurationError(f"the bundle {directory} is incomplete: {path.name} is missing")
    if contents.expires_at <= datetime.now(UTC):
        error_hint = (
            "the operator renews it with `gpsl clients renew`"
            if role == "client"
            else "`gpsl reissue --state-dir DIR` on a replica's host is the first step to new bundles"
        )
        raise ConfigurationError(
            f"the certificate in {directory} expired on {contents.expires_at:%Y-%m-%d}; {error_hint}"
        )
    fields: dict[str, Any] = msgspec.structs.asdict(contents) | {"replicas": contents.get_replicas()}
    return Bundle(**fields, credentials=credentials)


def read_bundle_file(directory: Path) -> BundleFile:
    """Read `bundle.json` in `directory`, whatever its role and expiry date."""
    path = directory / BUNDLE_FILE_NAME
    try:
        text = path.read_text(encoding="utf-8-sig")
        version = msgspec.json.decode(text, type=_VersionField).format_version
        if not 1 <= version <= BUNDLE_FORMAT_VERSION:
            raise ConfigurationError(
                f"{path} has format version {version}; this gpsl reads 1 to {BUNDLE_FORMAT_VERSION}"
            )
        return msgspec.json.decode(text, type=BundleFile)
    except OSError as error:
        raise ConfigurationError(
            f"cannot read {path}: {error.strerror}; a bundle is one of the directories replicas/INDEX, "
            "clients/NAME and operator that `gpsl init` writes"
        ) from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"{path} is not a valid bundle file: {error}") from error
