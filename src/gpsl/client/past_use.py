"""Stores what the leader says of the use of a client's samples, in the records of this and earlier runs."""

import logging
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gpsl.client.records import LOST_RECORDS_NAME, RecordWriter, write_used_window
from gpsl.client.upload_records import (
    PROGRESS_FILE_PREFIX,
    ProgressRecord,
    read_progress_records,
    read_upload_records,
)
from gpsl.errors import GpslError
from gpsl.ledger.commands import FinalProgress
from gpsl.protocol.client_messages import PastUse
from gpsl.sampling.permutation import INDEX_DTYPE

logger = logging.getLogger(__name__)


class PastUseRecorder:
    def __init__(self, records_directory: Path, client_name: str, client_index: int) -> None:
        self._directory, self._client_name, self._client_index = records_directory, client_name, client_index
        self._is_recorded = False

    def record_use(self, use: PastUse) -> None:
        """The first report suffices, because this process writes all later records.

        An earlier run's directory may be archived or read-only, which must not keep the client from serving.
        """
        if self._is_recorded:
            return
        try:
            for last_use in use.last_uses:
                if (run_directory := self._directory / last_use.run_id.hex()).is_dir():
                    if last_use.window:
                        write_used_window(run_directory, *last_use.window, last_use.row_count)
                    if last_use.rank:
                        _check_upload_records(run_directory, *last_use.rank)
            if use.final_progress:
                self._append_final_progress(use.final_progress)
            self._is_recorded = True
        except (OSError, GpslError, msgspec.DecodeError) as error:
            logger.warning("cannot add the leader's report to the records in %s: %s", self._directory, error)

    def _append_final_progress(self, final: FinalProgress) -> None:
        run_directory = self._directory / final.run_id.hex()
        record = ProgressRecord(
            final.order_seed,
            self._client_index,
            final.step,
            final.epoch,
            final.passed_positions,
            final.dropped_positions,
            final.replaced_positions,
            final.void_positions,
        )
        last_records = [replace(last, link_count=0) for last in read_progress_records(run_directory)[-1:]]
        if run_directory.is_dir() and record not in last_records:
            writer = RecordWriter(
                run_directory, self._client_name, final.batch_size, True, PROGRESS_FILE_PREFIX
            )
            writer.append_record(record)
            writer.close_file()


def _check_upload_records(run_directory: Path, epoch: int, rank: int) -> None:
    """Mark the records as incomplete unless they reach `rank` of `epoch`.

    A lookup cannot decide that, because a client without the records uploads the rank's chunk again.
    """
    if (path := run_directory / f"used-rank-{epoch}-{rank}").exists():
        return
    has_rank = any(
        record.epoch == epoch and record.first_rank + len(record.indices) // INDEX_DTYPE.itemsize > rank
        for _, records in read_upload_records(run_directory)
        for record in records
    )
    (path if has_rank else run_directory / LOST_RECORDS_NAME).touch()
