"""The operator's signature of a Task package.

The signed statement has the archive's digest and size, `training.task`, the `[task]` table and the declared
rows. Its SHA-256 is the package id, which a clinic approves. So neither a replica nor a later run can combine
approved code with other `[task]` settings. The signature also covers its own time, which the id does not.
"""

import hashlib
from collections.abc import Iterable

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from msgspec.structs import replace

from gpsl.deployment.packages.archive import PackageError, check_package_size
from gpsl.protocol import error_codes
from gpsl.settings import DeclaredRow, RunSettings, TaskPackage
from gpsl.transport.signatures import Signer, find_signer

_DOMAIN = b"gpsl task package 1"
_SINGLE_REPLICA_DOMAIN = b"gpsl single replica 1"


class CorruptPackageError(PackageError):
    code = error_codes.CORRUPT_PACKAGE


def sign_package(
    settings: RunSettings, archive: bytes, row: DeclaredRow | None, signer: Signer, signed_at_ms: int
) -> RunSettings:
    """Return `settings` with the signed description of `archive`."""
    package = TaskPackage(hashlib.sha256(archive).digest(), len(archive), row, b"", b"")
    return replace_signature(replace(settings, package=package), signer, signed_at_ms)


def replace_signature(settings: RunSettings, signer: Signer, signed_at_ms: int) -> RunSettings:
    """The caller must trust `settings`."""
    assert settings.package
    certificate = signer.certificate.public_bytes(serialization.Encoding.DER)
    package = replace(
        settings.package, certificate=certificate, signed_at_ms=signed_at_ms, single_replica_signature=b""
    )
    signature = signer.sign_content(encode_signed_content(replace(settings, package=package)))
    return replace(settings, package=replace(package, signature=signature))


def verify_signature(settings: RunSettings, authority: x509.Certificate) -> None:
    """Raise `PackageError` unless an operator of the CA `authority` has signed the package of `settings`."""
    package = settings.package
    assert package
    signer = find_signer(encode_signed_content(settings), package.signature, package.certificate, authority)
    if signer is None or signer.role != "operator":
        raise PackageError(
            "the Task package and its [task] table have no valid signature of this cluster's operator; after "
            "`gpsl reissue`, the operator renews it with `gpsl run sign-task`"
        )
    check_package_size(package.byte_count)


def sign_single_replica(settings: RunSettings, signer: Signer) -> RunSettings:
    """`signer` must be that of the package."""
    assert settings.package
    signature = signer.sign_content(_SINGLE_REPLICA_DOMAIN + encode_signed_content(settings))
    return replace(settings, package=replace(settings.package, single_replica_signature=signature))


def has_single_replica_signature(settings: RunSettings, authority: x509.Certificate) -> bool:
    package = settings.package
    assert package
    content = _SINGLE_REPLICA_DOMAIN + encode_signed_content(settings)
    signer = find_signer(content, package.single_replica_signature, package.certificate, authority)
    return signer is not None and signer.role == "operator"


def get_latest_signing_time_ms(all_settings: Iterable[RunSettings]) -> int:
    return max((settings.package.signed_at_ms for settings in all_settings if settings.package), default=0)


def verify_digest(package: TaskPackage, digest: bytes) -> None:
    if digest != package.digest:
        raise CorruptPackageError("the Task package's content differs from what the operator has signed")


def compute_package_id(settings: RunSettings) -> str:
    """Return "" for a run without a package."""
    return hashlib.sha256(encode_statement(settings)).hexdigest() if settings.package else ""


def encode_signed_content(settings: RunSettings) -> bytes:
    assert settings.package
    return encode_statement(settings) + msgspec.msgpack.encode(settings.package.signed_at_ms)


def encode_statement(settings: RunSettings) -> bytes:
    """The list of values is fixed, so that every release verifies a stored signature."""
    package = settings.package
    assert package
    row = package.row and (package.row.description, package.row.value_count)
    values = package.digest, package.byte_count, row, settings.training.task, settings.task
    return _DOMAIN + msgspec.msgpack.encode(values)
