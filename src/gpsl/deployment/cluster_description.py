"""Everything that new bundles of an existing cluster must keep. It has no key, so a replica can export it."""

from pathlib import Path
from typing import Literal

import msgspec

from gpsl.consensus.replica_set import select_latest_set
from gpsl.deployment.bundle import BundleFile, read_bundle_file
from gpsl.deployment.revocation_file import read_revocations
from gpsl.deployment.roster import (
    Roster,
    check_state_directory,
    read_log,
    replay_roster,
)
from gpsl.errors import ConfigurationError
from gpsl.storage.files import write_file_atomically

DESCRIPTION_FILE_NAME = "cluster.json"


class ClusterDescription(msgspec.Struct, frozen=True):
    template: BundleFile
    roster: Roster
    format_version: Literal[1] = 1


def export_description(bundle_directory: Path, state_directory: Path, output_directory: Path) -> Path:
    """Describe the cluster from a replica's log and any of its bundles, even an expired one."""
    template = read_bundle_file(bundle_directory)
    if template.clients:
        check_state_directory(state_directory, template.clients)
    entries = read_log(state_directory)
    roster = replay_roster(entries, read_revocations(bundle_directory))
    replicas = select_latest_set(template.get_replicas(), *(entry.replicas for entry in entries))
    description = ClusterDescription(msgspec.structs.replace(template, replicas=replicas), roster)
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
