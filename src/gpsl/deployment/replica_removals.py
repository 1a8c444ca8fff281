"""Keeps the removal of a replica in the bundles of the others, so that it outlasts the loss of their disks.

Only a replica without a log reads the file. A log decides by itself, because a restore of all replicas may
precede the removal. Format 1 is `_RemovalsFile` in JSON.
"""

import contextlib
import logging
from pathlib import Path
from typing import Literal

import msgspec

from gpsl.consensus.replica_set import ReplicaSet, select_latest_set
from gpsl.deployment.bundle import Bundle
from gpsl.deployment.roster import has_log
from gpsl.storage.files import write_file_atomically

logger = logging.getLogger(__name__)

REMOVALS_FILE_NAME = "current-replicas.json"


class _RemovalsFile(msgspec.Struct):
    format_version: Literal[1]
    replicas: ReplicaSet


def store_removals(bundle_directory: Path, bundle: Bundle, replicas: ReplicaSet) -> None:
    """Store the committed `replicas` if they have a complete removal that `bundle` lacks."""
    if (
        replicas.phase == "stable"
        and int(bundle.identity.name) in replicas.addresses
        and any(replicas.is_removed(i) and not bundle.replicas.is_removed(i) for i in range(replicas.next_id))
    ):
        path = bundle_directory / REMOVALS_FILE_NAME
        try:
            write_file_atomically(path, msgspec.json.encode(_RemovalsFile(1, replicas)))
        except OSError as error:
            logger.warning(
                "cannot write %s: %s; until it has a bundle from `gpsl reissue --replica`, this replica "
                "would accept the removed replicas after a loss of its disk",
                path,
                error.strerror,
            )


def load_initial_replicas(bundle_directory: Path, bundle: Bundle, state_directory: Path) -> ReplicaSet:
    """Return the set with which a replica starts. With a log, delete the file until it is stored again."""
    path = bundle_directory / REMOVALS_FILE_NAME
    if has_log(state_directory):
        with contextlib.suppress(OSError):
            path.unlink()
    elif path.exists():
        try:
            stored = msgspec.json.decode(path.read_bytes(), type=_RemovalsFile).replicas
            if int(bundle.identity.name) in stored.addresses:
                return select_latest_set(bundle.replicas, stored)
        except (OSError, msgspec.DecodeError) as error:
            logger.warning("cannot read %s, so the bundle's replicas apply: %s", path, error)
    return bundle.replicas
