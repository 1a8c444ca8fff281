"""Saves a run's manifests in a client's state directory, and finds the one that an `Allocation` commits.

The allocation's `digest` pins the ids or their count. Its `content_probes` are two hashes of the whole
manifest, with which a client that has lost its state directory recognizes unchanged data. Each has a salt, so
that nobody else can test a guessed id: the client's own, or, in case of a new key, the first sample's input.

The ids are saved by `gpsl.client.datasets.sample_list`. A manifest with keys has a second file, whose
format 1 is one `gpsl.storage.records` record: the version byte, and each sample's key and version.
The progress of an epoch's pass over its samples has the same format.
"""

import contextlib
import hashlib
import itertools
import shutil
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

import msgspec
import numpy as np

from gpsl.client.datasets.key_sets import find_members
from gpsl.client.datasets.manifest import Manifest, SampleList
from gpsl.client.datasets.sample_list import (
    SAMPLE_LISTS_DIRECTORY_NAME,
    compute_list_digest,
    differs_only_in_salt,
    read_sample_ids,
    save_sample_ids,
)
from gpsl.ledger.commands import Allocation
from gpsl.sampling.draws import Array
from gpsl.storage.files import LocalFileSystem, write_file_atomically
from gpsl.storage.records import encode_record, iterate_records

MANIFESTS_DIRECTORY_NAME = "sample-orders"
_FORMAT_VERSION = b"\x01"
_HASH_BYTES = 16
_MAX_GUESSED_IDS = 10**8
"""Hashing them takes a few seconds."""


class ManifestStore:
    def __init__(self, state_directory: Path, run_id: bytes, salt: bytes, is_synced: bool) -> None:
        self.directory = state_directory / MANIFESTS_DIRECTORY_NAME / run_id.hex()
        self._lists_directory = state_directory / SAMPLE_LISTS_DIRECTORY_NAME
        self._salt, self._is_synced = salt, is_synced

    def delete_other_runs(self, kept_run_ids: Collection[bytes]) -> None:
        """The ids stay, because the audit's lookup needs them."""
        kept_names = {run_id.hex() for run_id in kept_run_ids}
        for directory in self.directory.parent.glob("*"):
            if directory.name not in kept_names:
                shutil.rmtree(directory, ignore_errors=True)

    def delete_old_epochs(self, first_epoch: int) -> None:
        for path in self.directory.glob("*-*"):
            if (epoch := path.name.partition("-")[0]).isdecimal() and int(epoch) < first_epoch:
                path.unlink()

    def build_allocation(self, epoch: int, manifest: Manifest, input_salt: bytes) -> Allocation:
        """Return the fields that commit `manifest`. `input_salt` is the hash of its first sample's input."""
        hashes = _hash_manifest(manifest, self._salt) + _hash_manifest(manifest, input_salt)
        return Allocation(epoch, manifest.sample_count, self._hash_ids(manifest), content_probes=hashes)

    def save_manifest(self, allocation: Allocation, manifest: Manifest) -> None:
        if manifest.ids is not None:
            save_sample_ids(self._lists_directory, allocation.digest, manifest.ids, self._salt)
        if manifest.keys is not None and manifest.versions is not None and _has_hashes(allocation):
            self._write_columns(
                self._get_path(allocation), np.stack([manifest.keys, manifest.versions], axis=1)
            )

    def save_progress(self, epoch: int, fingerprints: Array) -> None:
        with contextlib.suppress(OSError):  # Without the file, a restart repeats the pass.
            self._write_columns(self._get_progress_path(epoch), fingerprints)

    def delete_progress(self, epoch: int) -> None:
        self._get_progress_path(epoch).unlink(missing_ok=True)

    def read_progress(self, epoch: int) -> Array | None:
        return _read_columns(self._get_progress_path(epoch))

    def read_fingerprints(self, allocation: Allocation) -> Array | None:
        """Return those of the samples of `allocation` that have content ids."""
        columns = _read_columns(self._get_path(allocation))
        return (
            None if columns is None else columns[Manifest(len(columns), None, *columns.T).find_content_ids()]
        )

    def find_manifest(
        self, allocation: Allocation, current: Manifest, get_input_salt: Callable[[], bytes]
    ) -> Manifest | None:
        """Return the manifest of `allocation` from its files, or `current` if that equals it."""
        count, digest = allocation.sample_count, allocation.digest
        has_no_ids = digest == compute_list_digest(count, b"")
        ids = None if has_no_ids else read_sample_ids(self._lists_directory, digest)
        if (has_no_ids or ids is not None) and (
            columns := _read_columns(self._get_path(allocation))
        ) is not None:
            return Manifest(count, ids, *columns.T)
        if ids is not None and (
            current.keys is None or self._is_committed(allocation, Manifest(count, ids), bytes)
        ):
            return Manifest(count, ids)
        if has_no_ids and current.ids is None and current.keys is None and count <= current.sample_count:
            return Manifest(count)  # A dataset with `has_fixed_order` may grow.
        if not self._is_committed(allocation, current, get_input_salt):
            return None
        self.save_manifest(allocation, current)
        return current

    def guess_manifest(
        self, allocation: Allocation, current: SampleList, get_input_salt: Callable[[], bytes]
    ) -> Manifest | None:
        """Return the lost manifest of `allocation`, if `current` has only added some adjacent samples."""
        count = allocation.sample_count
        guesses = itertools.islice(_iterate_subsets(current, count), 4 + _MAX_GUESSED_IDS // max(count, 1))
        return next(
            (guess for guess in guesses if self._is_committed(allocation, guess, get_input_salt)), None
        )

    def _is_committed(
        self, allocation: Allocation, manifest: Manifest, get_input_salt: Callable[[], bytes]
    ) -> bool:
        if manifest.sample_count != allocation.sample_count:
            return False
        if _has_hashes(allocation):
            hashes = allocation.content_probes[:_HASH_BYTES], allocation.content_probes[_HASH_BYTES:]
            return (
                _hash_manifest(manifest, self._salt) == hashes[0]
                or _hash_manifest(manifest, get_input_salt()) == hashes[1]
            )
        digest = self._hash_ids(manifest)
        unsalted_digest = compute_list_digest(manifest.ids or manifest.sample_count, b"")
        return allocation.digest in (digest, unsalted_digest) or differs_only_in_salt(
            allocation.digest, digest
        )

    def _hash_ids(self, manifest: Manifest) -> bytes:
        if manifest.ids is None:
            return compute_list_digest(manifest.sample_count, b"")
        return compute_list_digest(manifest.ids, self._salt)

    def _write_columns(self, path: Path, columns: Array) -> None:
        record = encode_record(_FORMAT_VERSION + columns.tobytes())
        self.directory.mkdir(parents=True, exist_ok=True)
        if self._is_synced:
            write_file_atomically(path, record)
            for parent in self.directory.parents[:2]:  # The directories may be as new as the file.
                LocalFileSystem(parent).sync("")
        else:
            path.write_bytes(record)

    def _get_progress_path(self, epoch: int) -> Path:
        return self.directory / f"{epoch}-progress"

    def _get_path(self, allocation: Allocation) -> Path:
        return self.directory / f"{allocation.epoch}-{allocation.content_probes[:_HASH_BYTES].hex()}.keys"


def _read_columns(path: Path) -> Array | None:
    """Return None if the file is missing or damaged."""
    with contextlib.suppress(OSError):
        for payload in iterate_records(path.read_bytes()):
            if payload[:1] == _FORMAT_VERSION:
                return np.frombuffer(bytes(payload[1:]), "<u8").reshape(-1, 2)
    return None


def _has_hashes(allocation: Allocation) -> bool:
    """An allocation of 0.6.0 has shorter `content_probes`, so it pins only the ids or their count."""
    return len(allocation.content_probes) == 2 * _HASH_BYTES


def _hash_manifest(manifest: Manifest, salt: bytes) -> bytes:
    """A label may be corrected, so a version counts only where it tells equal keys apart."""
    digest = hashlib.sha256(msgspec.msgpack.encode([salt, manifest.sample_count, manifest.ids]))
    if manifest.keys is not None and manifest.versions is not None:
        keys = np.sort(manifest.keys)
        is_repeated = find_members(manifest.keys, keys[1:][keys[1:] == keys[:-1]])
        digest.update(manifest.keys.tobytes() + manifest.versions[is_repeated].tobytes())
    return digest.digest()[:_HASH_BYTES]


def _iterate_subsets(current: SampleList, sample_count: int) -> Iterator[Manifest]:
    """Omit the dataset's last rows, its first rows, and then each range of adjacent sorted ids."""
    indices, added_count = np.arange(current.sample_count), current.sample_count - sample_count
    if added_count > 0:
        rows = current.get_rows(indices)
        yield current.manifest.select_samples(indices[rows < sample_count])
        yield current.manifest.select_samples(indices[rows >= added_count])
        for start in range(sample_count, -1, -1) if current.manifest.ids else ():
            yield current.manifest.select_samples(np.delete(indices, slice(start, start + added_count)))
