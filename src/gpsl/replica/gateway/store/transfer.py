"""Stores the blocks of one transfer in order, and reports them to the coordinator."""

from collections.abc import Callable

from msgspec.structs import replace

from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway.store.blocks import BlockStorage, WriteResult
from gpsl.replica.messages.row_blocks import OVERHEAD_BYTES, BlockRange
from gpsl.replica.messages.store_messages import BlocksStored, StoreEvent, TransferAborted


class TransferWriter:
    """A transfer ends exactly once, after all of its writes: with its last block, or as failed."""

    def __init__(
        self,
        transfer_id: int,
        destination: BlockRange,
        storage: BlockStorage,
        emit: Callable[[StoreEvent], None],
    ) -> None:
        self.next_block = destination.start
        self._transfer_id = transfer_id
        self._destination = destination
        self._storage = storage
        self._emit = emit
        self._memory_error = ""

    @property
    def is_complete(self) -> bool:
        return self.next_block == self._destination.stop

    def accepts_size(self, byte_count: int) -> bool:
        """Return whether a plaintext of this size has only whole blocks that the transfer lacks."""
        block_count, remainder = divmod(byte_count, self._destination.file.block_bytes - OVERHEAD_BYTES)
        return not remainder and self.next_block + block_count <= self._destination.stop

    def write_blocks(
        self, plaintext: memoryview, unreadable_detail: str = "", round_trip_s: float = 0.0
    ) -> None:
        block_count = len(plaintext) // (self._destination.file.block_bytes - OVERHEAD_BYTES)
        blocks = replace(self._destination, start=self.next_block, stop=self.next_block + block_count)
        assert blocks.stop <= self._destination.stop, "a transfer writes only its own blocks"
        self.next_block = blocks.stop

        def report_blocks(result: WriteResult) -> None:
            self._memory_error = self._memory_error or result.memory_error
            if not self._memory_error:
                self._emit(
                    BlocksStored(
                        self._transfer_id, block_count, result.disk_error, unreadable_detail, round_trip_s
                    )
                )
            elif blocks.stop == self._destination.stop:
                self.report_failure()

        self._storage.write_blocks(blocks, plaintext, report_blocks)

    def report_failure(self, failure: wire.RowFailure | None = None) -> None:
        self._storage.run_job(
            self._destination.uses_disk,
            lambda _: None,
            lambda _: self._emit(TransferAborted(self._transfer_id, failure, self._memory_error)),
        )
