"""The digest that pins a manifest's ids in the ledger, and the file that holds those ids.

Format 1 is MessagePack: the version, then the sorted ids or, without ids, their count. Its digest is its
SHA-256. Format 2 appends a secret salt, without which nobody can test a guessed id. Its digest is
`_SALTED_PREFIX`, 4 bytes that identify the salt, a check byte, and the first 23 bytes of its SHA-256.
Format 3 is a list that was rebuilt without its salt. Its last field is a SHA-256 of the digest and the ids.
"""

import hashlib
from pathlib import Path

import msgspec

from gpsl.errors import GpslError
from gpsl.storage.files import create_directory, write_file_atomically

SAMPLE_LIST_FORMAT_VERSION = 2
REBUILT_LIST_FORMAT_VERSION = 3
SAMPLE_LISTS_DIRECTORY_NAME = "sample-lists"
MIN_IDS_FOR_CHECK_BYTE = 100
"""The check byte is an unsalted hash of the ids. For fewer it is 0, because it would narrow them down."""
_SALTED_PREFIX = b"salt"
_SALT_ID, _CHECK_BYTE = slice(4, 8), 8


class SampleListChangedError(GpslError):
    """The client cannot reproduce the manifest that it committed for the epoch."""


class _SavedList(msgspec.Struct, array_like=True):
    format_version: int
    ids: list[str]
    salt: bytes = b""
    checksum: bytes = b""


def save_sample_ids(directory: Path, digest: bytes, ids: list[str], salt: bytes) -> None:
    """`digest` may have been committed with another salt."""
    if read_sample_ids(directory, digest) is None:
        saved = _SavedList(REBUILT_LIST_FORMAT_VERSION, ids, b"", _compute_checksum(ids, digest))
        has_salt = compute_list_digest(ids, salt) == digest
        create_directory(directory)
        write_file_atomically(
            directory / digest.hex(), _encode_list(ids, salt) if has_salt else msgspec.msgpack.encode(saved)
        )


def differs_only_in_salt(first: bytes, second: bytes) -> bool:
    """Return whether two digests of equally many ids have different salts, and the same check byte."""
    has_other_salt = (
        first[_SALT_ID] != second[_SALT_ID] and is_digest_of_ids(first) and is_digest_of_ids(second)
    )
    return has_other_salt and first[_CHECK_BYTE] == second[_CHECK_BYTE]


def derive_salt(private_key: bytes) -> bytes:
    """A client whose state directory is lost still has its bundle."""
    return hashlib.sha256(b"gpsl sample list salt" + private_key).digest()


def is_digest_of_ids(digest: bytes) -> bool:
    """A digest of format 1 does not show whether its list has ids."""
    return digest.startswith(_SALTED_PREFIX)


def read_sample_ids(directory: Path, digest: bytes) -> list[str] | None:
    """Return the saved list with `digest`, or None if it is missing, unreadable or damaged."""
    try:
        saved = msgspec.msgpack.decode((directory / digest.hex()).read_bytes(), type=_SavedList)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError):
        return None
    if saved.checksum:
        return saved.ids if saved.checksum == _compute_checksum(saved.ids, digest) else None
    return saved.ids if compute_list_digest(saved.ids, saved.salt) == digest else None


def _compute_checksum(ids: list[str], digest: bytes) -> bytes:
    return hashlib.sha256(digest + _encode_list(ids, b"")).digest()


def _encode_list(samples: list[str] | int, salt: bytes) -> bytes:
    return msgspec.msgpack.encode([SAMPLE_LIST_FORMAT_VERSION, samples, salt] if salt else [1, samples])


def compute_list_digest(samples: list[str] | int, salt: bytes) -> bytes:
    digest = hashlib.sha256(_encode_list(samples, salt)).digest()
    if isinstance(samples, int) or not salt:
        return digest
    check_byte = compute_list_digest(samples, b"")[:1] if len(samples) >= MIN_IDS_FOR_CHECK_BYTE else b"\0"
    return _SALTED_PREFIX + hashlib.sha256(salt).digest()[:4] + check_byte + digest[:23]
