"""Remembers the row store's deletions until a gateway has confirmed them, without I/O."""

import itertools
import logging
from typing import NamedTuple

from msgspec.structs import replace

from gpsl.replica.coordinator.prefetch.intervals import IntervalSet
from gpsl.replica.messages.row_blocks import BlockRange
from gpsl.replica.messages.store_messages import BlocksDeleted, DeleteBlocks

logger = logging.getLogger(__name__)

RETRY_INTERVAL_S = 2.0


class FailedDeletion(NamedTuple):
    whole_file: BlockRange
    """Without the file's key, so that a deleted stream stays unreadable."""
    blocks: IntervalSet


class DeletionTracker:
    def __init__(self) -> None:
        self._deletion_ids = itertools.count()
        self._unconfirmed: dict[int, DeleteBlocks] = {}
        self._failures: dict[int, FailedDeletion] = {}
        """By file address."""
        self._retried_addresses: set[int] = set()
        self._error = ""
        self._retry_time = 0.0

    @property
    def problem(self) -> str:
        if file_count := len(self._failures.keys() | self._retried_addresses):
            return f"deleting stored rows in {file_count:,} files has failed ({self._error}) and is retried"
        return ""

    def add_command(self, command: DeleteBlocks) -> None:
        """Call this before sending `command`. It assigns its `deletion_id`."""
        command.deletion_id = next(self._deletion_ids)
        self._unconfirmed[command.deletion_id] = command

    def handle_result(self, result: BlocksDeleted) -> None:
        command, had_problem = self._unconfirmed.pop(result.deletion_id), bool(self.problem)
        for blocks in (*command.ranges, *command.whole_files) if had_problem or result.errors else ():
            self._retried_addresses.discard(blocks.file.address)
            if error := result.errors.get(blocks.file.address):
                self._error = error
                self.add_failure(blocks)
        if result.errors and not had_problem:
            logger.error("%s", self.problem)

    def handle_gateway_restart(self) -> None:
        for deletion_id, command in list(self._unconfirmed.items()):
            addresses = (blocks.file.address for blocks in (*command.ranges, *command.whole_files))
            self.handle_result(BlocksDeleted(deletion_id, dict.fromkeys(addresses, "a gateway has hung")))

    def add_failure(self, blocks: BlockRange) -> None:
        whole_file, intervals = self._failures.get(blocks.file.address) or (blocks, IntervalSet())
        intervals.add_interval(blocks.start, blocks.stop)
        whole_file = BlockRange(
            replace(blocks.file, key=b""),
            0,
            max(blocks.stop, whole_file.stop),
            blocks.uses_disk or whole_file.uses_disk,
            blocks.uses_memory or whole_file.uses_memory,
        )
        self._failures[blocks.file.address] = FailedDeletion(whole_file, intervals)

    def take_due_failures(self, now: float) -> list[FailedDeletion]:
        """The caller repeats them, and then calls `record_retries` with each new command."""
        if not self._failures or now < self._retry_time:
            return []
        self._retry_time = now + RETRY_INTERVAL_S
        return [
            self._failures.pop(address) for address in sorted(self._failures.keys() - self._retried_addresses)
        ]

    def record_retries(self, command: DeleteBlocks, failures: list[FailedDeletion]) -> None:
        """`problem` counts the files of `failures` that `command` names, until it is confirmed."""
        addresses = {blocks.file.address for blocks in (*command.ranges, *command.whole_files)}
        self._retried_addresses |= addresses & {failure.whole_file.file.address for failure in failures}
