"""Finds the stored validation uploads with a sample that has been deleted, replaced, restored or relabelled.

Rules:
- One changed sample withdraws all validation rows: a reply has a fixed offset, and cannot be replaced alone.
- This takes its own `TIME_FRACTION` of the interval, so a large training dataset cannot starve it.
- An outage changes nothing: the stored rows stay valid, and the next recheck tries again.
"""

import logging
import time
from collections.abc import Generator

from gpsl.client.passes.engine import ClientEngine
from gpsl.client.prefetch import recheck
from gpsl.client.validation.upload_checksums import UploadChecksums
from gpsl.client.validation.validation_pass import ValidationPass
from gpsl.errors import DataError, TaskError
from gpsl.ledger.commands import VALIDATION_EPOCH, Allocation
from gpsl.protocol.stored_rows import RowsChanged, get_recheck_interval_s

logger = logging.getLogger(__name__)


def find_changed_upload(
    engine: ClientEngine, validation: ValidationPass, checksums: UploadChecksums, allocation: Allocation
) -> Generator[RowsChanged | None, None, None]:
    """Yield None between chunks, and a report if the upload with `allocation` has changed."""
    interval_s = get_recheck_interval_s(engine.departure_timeout_s)
    remaining_s, is_unchanged = recheck.TIME_FRACTION * interval_s / len(engine.client_indices), True
    try:
        validation.check_dataset()  # A slow load must leave time for the chunks.
        started_at = time.monotonic()
        for is_unchanged in validation.compare_upload(int(allocation.digest)):
            remaining_s -= time.monotonic() - started_at
            if remaining_s <= 0 or not is_unchanged:
                break
            yield None
            started_at = time.monotonic()
    except (DataError, TaskError, OSError) as error:
        logger.warning("cannot check the uploaded validation samples for changes: %s", error)
    checksums.save_cursors()
    if not is_unchanged:
        logger.info("withdrawing the uploaded validation rows, whose samples may have changed")
        yield RowsChanged(VALIDATION_EPOCH, [(0, allocation.sample_count)])
