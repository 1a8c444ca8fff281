"""The Task package of a client's current run, and the clinic's approvals.

Under the state directory:

    package/settings.json   `RunSettings` of the latest run whose package is complete
    package/DIGEST.partial  the leading bytes of the archive, from which a download continues
    package/DIGEST          the archive. It is not synced, since every use verifies it. The previous one
                            stays until the next is complete, and supplies their common parts
    delivered-task/         its files, which each process of the client extracts anew
    approved/PACKAGE_ID     an empty file for each approval
    signing-time            the latest `signed_at_ms` that a replica has announced
    confirmations.json      see `gpsl.client.package_confirmations`

Only `approved/` and `signing-time` cannot be fetched again. Nothing is downloaded without a valid
signature, or with an older one than `signing-time`: a replica could otherwise bring back code that the
operator has replaced. A package that the clinic has not approved also needs the other replicas' confirmation.
"""

import contextlib
import hashlib
import os
import re
from collections.abc import Collection
from pathlib import Path

import msgspec
from cryptography import x509

from gpsl.client.package_confirmations import PackageConfirmations, UnconfirmedPackageError
from gpsl.client.package_reuse import ReusableRange, find_reusable_ranges
from gpsl.client.policy import ClientPolicy, PolicyError
from gpsl.deployment.packages.archive import TASK_DIRECTORY_NAME, PackageError, install_archive
from gpsl.deployment.packages.signing import (
    CorruptPackageError,
    compute_package_id,
    has_single_replica_signature,
    verify_digest,
    verify_signature,
)
from gpsl.protocol.package_messages import PackagePart, PackageRequest
from gpsl.settings import RunSettings, TaskPackage
from gpsl.storage.files import LocalFileSystem, create_directory, write_file_atomically
from gpsl.storage.owned_directory import delete_owned_directory

MIN_ID_LENGTH = 16
_ARCHIVE_NAME_PATTERN = re.compile(r"[0-9a-f]{64}(\.partial)?")


class PackageStore:
    """Implements `gpsl.client.connection.protocol.PackageReceiver`."""

    def __init__(
        self, state_directory: Path, authority: x509.Certificate, policy: ClientPolicy, replica_count: int = 1
    ) -> None:
        """`replica_count` is that of the client's bundle."""
        self.confirmations = PackageConfirmations(state_directory, replica_count)
        self.task_directory = state_directory / TASK_DIRECTORY_NAME
        self._directory = state_directory / "package"
        self._settings_path = self._directory / "settings.json"
        self._approvals_directory = state_directory / "approved"
        self._signing_time_path = state_directory / "signing-time"
        self._authority = authority
        self._policy = policy
        self._download: TaskPackage | None = None
        self._offset = self._end_offset = 0
        self._reusable_ranges: dict[bytes, list[ReusableRange]] = {}
        """By the digest of the archive that is being downloaded."""

    def request_package(self, settings: RunSettings) -> PackageRequest | None:
        """Return the request for what is missing, or None if the run's Task may be loaded."""
        self._download = None
        if (package := settings.package) is None:
            return None
        verify_signature(settings, self._authority)
        self._record_signing_time(package.signed_at_ms)
        archive_path, partial_path = self._get_paths(package)
        is_new = not (archive_path.exists() or partial_path.exists())
        try:
            self._policy.check_settings(settings)
        except PolicyError:
            if is_new:
                self._delete_files()
            raise
        if is_new:
            self._reusable_ranges = {}
            self._delete_files({item.path for item in self._get_reusable_ranges(package)})
        if not archive_path.exists() and (request := self._continue_download(package)):
            return request
        self._write_settings(settings)
        self._check_approval(settings)
        return None

    def add_part(self, part: PackagePart) -> bool:
        """Return whether `part` completes the request. Parts of an earlier request are ignored."""
        package = self._download
        if package is None or (part.digest, part.offset) != (package.digest, self._offset):
            return False
        self._download = None  # An error ends the download.
        with self._get_paths(package)[1].open("ab") as output:
            self._offset += output.write(part.content[: self._end_offset - self._offset])
        if self._offset < self._end_offset:
            self._download = package
            return False
        if self._offset == package.byte_count:
            self._complete_download(package)
        return True

    def _continue_download(self, package: TaskPackage) -> PackageRequest | None:
        """Append what the previous archive has at this offset. Return None if that completes the archive."""
        partial_path = self._get_paths(package)[1]
        if not (partial_path.exists() and partial_path.stat().st_size < package.byte_count):
            create_directory(self._directory, 0o700)
            partial_path.write_bytes(b"")
        offset, ranges = partial_path.stat().st_size, self._get_reusable_ranges(package)
        with partial_path.open("ab") as output:
            for item in ranges:
                if item.start <= offset < item.end:
                    try:
                        content = item.read_content(offset)
                    except OSError:
                        break
                    offset += output.write(content)
        if offset == package.byte_count:
            self._complete_download(package)
            return None
        end_offset = next((item.start for item in ranges if item.start > offset), None)
        self._download, self._offset, self._end_offset = package, offset, end_offset or package.byte_count
        return PackageRequest(package.digest, offset, end_offset)

    def _get_reusable_ranges(self, package: TaskPackage) -> list[ReusableRange]:
        if package.digest not in self._reusable_ranges:
            paths = [path for path in self._list_archives() if not path.suffix]
            self._reusable_ranges = {package.digest: find_reusable_ranges(package, paths)}
        return self._reusable_ranges[package.digest]

    def _complete_download(self, package: TaskPackage) -> None:
        """The previous archive is deleted first, so that the retry of a corrupt download reuses nothing."""
        archive_path, partial_path = self._get_paths(package)
        self._reusable_ranges = {}
        self._delete_files({partial_path})
        self._read_verified_file(package, partial_path)
        partial_path.rename(archive_path)

    def install_task(self, settings: RunSettings) -> None:
        """Make the run's package importable. For a run without one, delete that of the previous run."""
        if settings.package is None:
            self._delete_files()
            return
        self._check_approval(settings)
        install_archive(self.read_signed_archive(settings), self.task_directory, settings.training.task)

    def read_signed_archive(self, settings: RunSettings) -> bytes:
        assert settings.package
        verify_signature(settings, self._authority)
        self._policy.check_settings(settings)
        return self._read_verified_file(settings.package, self._get_paths(settings.package)[0])

    def read_settings(self) -> RunSettings | None:
        """Return the settings of the latest run whose package is complete."""
        try:
            settings = msgspec.json.decode(self._settings_path.read_bytes(), type=RunSettings)
        except (FileNotFoundError, msgspec.DecodeError):  # The next announcement writes the file again.
            return None
        return settings if settings.package else None

    def list_approvals(self) -> list[str]:
        return sorted(path.name for path in self._approvals_directory.glob("[0-9a-f]*"))

    def is_allowed(self, package_id: str) -> bool:
        """An approval that cannot be read does not count."""
        return self._policy.task_source == "signed" or os.path.exists(self._approvals_directory / package_id)

    def add_approval(self, package_id: str) -> None:
        create_directory(self._approvals_directory)
        write_file_atomically(self._approvals_directory / package_id, b"")

    def remove_approval(self, package_id: str) -> None:
        (self._approvals_directory / package_id).unlink()
        LocalFileSystem(self._approvals_directory).sync("")

    def _record_signing_time(self, signed_at_ms: int) -> None:
        """Raise `PackageError` if an earlier announcement had a later signature."""
        latest_ms = -1
        with contextlib.suppress(FileNotFoundError, ValueError):
            latest_ms = int(self._signing_time_path.read_bytes())
        if signed_at_ms < latest_ms:
            raise PackageError(
                "the Task package was signed before another one that this client has been sent. If the "
                "replicas were restored from a backup, `gpsl run sign-task` renews the signature"
            )
        if signed_at_ms > latest_ms:
            create_directory(self._signing_time_path.parent, 0o700)
            write_file_atomically(self._signing_time_path, b"%d" % signed_at_ms)

    def _delete_files(self, kept_paths: Collection[Path] = ()) -> None:
        """Delete only what this class has written. The next run tries again after an error."""
        with contextlib.suppress(OSError):
            delete_owned_directory(self.task_directory)
        with contextlib.suppress(OSError):
            if self.read_settings():
                self._settings_path.unlink()
            for path in self._list_archives():
                if path not in kept_paths:
                    path.unlink()
            self._directory.rmdir()

    def _list_archives(self) -> list[Path]:
        return [path for path in self._directory.glob("*") if _ARCHIVE_NAME_PATTERN.fullmatch(path.name)]

    def _write_settings(self, settings: RunSettings) -> None:
        if (stored_settings := self.read_settings()) is None:
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
                msgspec.json.decode(self._settings_path.read_bytes())
                raise PackageError(
                    "gpsl has not written 'package/settings.json' in the state directory; move that elsewhere"
                )
        if stored_settings != settings:
            write_file_atomically(self._settings_path, msgspec.json.encode(settings))

    def _check_approval(self, settings: RunSettings) -> None:
        package_id = compute_package_id(settings)
        if not self.is_allowed(package_id):
            raise PolicyError(
                f"its policy requires the clinic's approval of Task package {package_id}; "
                "`gpsl package show` on its host describes the package"
            )
        assert settings.package
        if not (
            os.path.exists(self._approvals_directory / package_id)
            or has_single_replica_signature(settings, self._authority)
            or self.confirmations.confirm_time(settings.package.signed_at_ms)
        ):
            raise UnconfirmedPackageError(
                f"the other replicas have not confirmed that Task package {package_id} is the latest one; "
                "check the client's connections to all replicas, or run `gpsl package approve` on its host"
            )

    def _get_paths(self, package: TaskPackage) -> tuple[Path, Path]:
        """Return the paths of the complete and of the partial archive."""
        path = self._directory / package.digest.hex()
        return path, path.with_suffix(".partial")

    def _read_verified_file(self, package: TaskPackage, path: Path) -> bytes:
        """A corrupt file is deleted, so that the next announcement starts a new download."""
        content = path.read_bytes() if path.exists() else b""
        try:
            verify_digest(package, hashlib.sha256(content).digest())
        except CorruptPackageError:
            path.unlink(missing_ok=True)
            raise
        return content
