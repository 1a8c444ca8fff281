"""Makes a run's Task package importable in the trainer process, before `Prepare` imports the Task."""

import contextlib
from collections.abc import Callable
from pathlib import Path

from gpsl.deployment.packages.archive import ExtractionError, PackageError, install_archive
from gpsl.deployment.packages.signing import verify_signature
from gpsl.replica.messages.trainer_messages import PackageConfig, PackageUnreadable, Prepare, TrainerFailed
from gpsl.storage.blobs import BlobError, MissingBlobError
from gpsl.storage.owned_directory import delete_owned_directory
from gpsl.transport.signatures import Signer
from gpsl.transport.tls import Credentials


def install_run_package(
    request: Prepare, config: PackageConfig, read_blob: Callable[[bytes], bytes]
) -> PackageUnreadable | TrainerFailed | None:
    """Return the reply to `request` if its Task must not be imported. `read_blob` verifies the digest."""
    settings = request.settings
    with contextlib.suppress(OSError):  # An installation reports it.
        delete_owned_directory(Path(config.task_directory))
    if settings.package is None:
        return None
    try:
        verify_signature(
            settings, Signer(Credentials.from_directory(Path(config.bundle_directory))).authority
        )
        install_archive(
            read_blob(settings.package.digest), Path(config.task_directory), settings.training.task
        )
    except BlobError as error:
        return PackageUnreadable(request.run_id, settings.package.digest, isinstance(error, MissingBlobError))
    except ExtractionError as error:
        return PackageUnreadable(request.run_id, settings.package.digest, False, str(error))
    except (PackageError, OSError) as error:
        return TrainerFailed(None, str(error), run_id=request.run_id)
    return None
