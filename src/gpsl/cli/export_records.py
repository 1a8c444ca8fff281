"""Remembers in the operator's bundle which run each exported file came from.

`gpsl evaluate` then skips only the samples that this run may have trained on. For an unknown file, it skips
those of all runs, so a lost record cannot overstate a result.
"""

import contextlib
import hashlib
from pathlib import Path

EXPORTS_DIRECTORY_NAME = "exports"
"""Each file has the SHA-256 of an export as its name, and the run's id as its content."""


def record_export(bundle: Path, weights_path: Path, run_id: bytes) -> None:
    with contextlib.suppress(OSError), weights_path.open("rb") as file:
        (directory := bundle / EXPORTS_DIRECTORY_NAME).mkdir(0o700, exist_ok=True)
        (directory / hashlib.file_digest(file, "sha256").hexdigest()).write_text(run_id.hex())


def find_exported_run(bundle: Path, weights_digest: bytes) -> bytes:
    """Return the id of the run that the file with this SHA-256 was exported from, or b""."""
    with contextlib.suppress(OSError, ValueError):
        return bytes.fromhex((bundle / EXPORTS_DIRECTORY_NAME / weights_digest.hex()).read_text())
    return b""
