"""Carries out the coordinator's commands for the row store."""

from collections.abc import Callable

from gpsl.replica.gateway.chain_feed import ChainFeed
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.gateway.store.blocks import BlockStorage
from gpsl.replica.gateway.store.fills import WindowFiller
from gpsl.replica.gateway.store.uploads import UploadRelay
from gpsl.replica.messages import store_messages as local
from gpsl.transport.arena import SharedMemory


class StoreRelay:
    def __init__(
        self,
        emit: Callable[[local.StoreEvent], None],
        storage: BlockStorage,
        arena: SharedMemory,
        chain: ChainFeed,
        find_session: Callable[[int], Peer | None],
    ) -> None:
        self.uploads = UploadRelay(emit, storage, chain, find_session)
        self.fills = WindowFiller(emit, storage, arena)
        self._emit = emit
        self._storage = storage

    def handle_command(self, command: local.StoreCommand, batch_index: int) -> None:
        match command:
            case local.RequestUploads():
                self.uploads.send_requests(command, batch_index)
            case local.FillRows():
                self.fills.fill_rows(command)
            case local.DeleteBlocks():
                self._storage.delete_blocks(command, self._emit)
            case local.ReserveDiskSpace():
                self._storage.reserved_disk_bytes = command.byte_count
