"""`revocations.json`: a copy of the ledger's revocations, which outlives a restore of all state directories.

Replicas and operators keep it in their bundle, and clients in their state directory.
"""

import contextlib
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec

from gpsl.errors import ConfigurationError
from gpsl.ledger.commands import Revocation
from gpsl.protocol.client_messages import MAX_CONTROL_FRAME_BYTES, MAX_HELLO_LISTS
from gpsl.protocol.signed_revocations import SignedRevocations
from gpsl.storage.files import StorageError, lock_directory, write_file_atomically

logger = logging.getLogger(__name__)

FILE_NAME = "revocations.json"


class _Contents(msgspec.Struct):
    format_version: Literal[1]
    lists: list[SignedRevocations]
    """Oldest first."""


class RevocationFile:
    """Other hosts have copies, so a failed read or write is only passed to `report_error`."""

    def __init__(
        self, directory: Path, report_error: Callable[[str], None] = logger.warning, is_shared: bool = False
    ) -> None:
        """`is_shared` says that concurrent commands use `directory`, so that a write must lock it."""
        self._is_shared = is_shared
        self._path = directory / FILE_NAME
        self._report_error = report_error
        self.lists: list[SignedRevocations] = []
        """The stored revocation lists, which fit in a `Hello`."""
        try:
            self.lists = _read_lists(self._path)
        except ConfigurationError as error:
            report_error(f"{error}; the cluster's revocations will replace it")

    def add_list(self, signed: SignedRevocations) -> None:
        """Store `signed` in place of the lists that it covers."""
        covered = set(signed.revocations)
        lists = [*(earlier for earlier in self.lists if not covered.issuperset(earlier.revocations)), signed]
        while (
            len(lists) > MAX_HELLO_LISTS or len(msgspec.msgpack.encode(lists)) > 0.9 * MAX_CONTROL_FRAME_BYTES
        ):
            del lists[0]
        self.lists = lists
        try:
            with lock_directory(self._path.parent) if self._is_shared else contextlib.nullcontext():
                write_file_atomically(self._path, encode_lists(lists))
        except (OSError, StorageError) as error:
            self._report_error(
                f"cannot write {self._path} ({error}), so after a restore of all replicas only "
                "other hosts can supply the revocations"
            )


def encode_lists(lists: list[SignedRevocations]) -> bytes:
    return msgspec.json.encode(_Contents(1, lists))


def read_revocations(directory: Path) -> list[Revocation]:
    """Read every `revocations*.json` in the bundle `directory`, without checking the signatures."""
    lists = (signed for path in sorted(directory.glob("revocations*.json")) for signed in _read_lists(path))
    return list(dict.fromkeys(revocation for signed in lists for revocation in signed.revocations))


def _read_lists(path: Path) -> list[SignedRevocations]:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=_Contents).lists
    except FileNotFoundError:
        return []
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"{path} is not a valid file of revocations: {error}") from error
