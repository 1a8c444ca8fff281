"""Carries out the coordinator's commands for the row store."""

from collections.abc import Callable

from gpsl.replica.gateway.chain_feed import ChainFeed
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.gateway.store.blocks import BlockStorage
from gpsl.replica.gateway.store.fills import WindowFiller
from gpsl.replica.gateway.store.peer_links import DialPeer, PeerLinks
from gpsl.replica.gateway.store.transfer import TransferWriter
from gpsl.replica.gateway.store.uploads import UploadRelay
from gpsl.replica.messages import store_messages as local
from gpsl.replica.messages.copy_messages import InventoryUpdate, MembershipQuery
from gpsl.transport.arena import SharedMemory


class StoreRelay:
    def __init__(
        self,
        emit: Callable[[local.StoreEvent], None],
        storage: BlockStorage,
        arena: SharedMemory,
        chain: ChainFeed,
        find_session: Callable[[int], Peer | None],
        dial_peer: DialPeer,
    ) -> None:
        self.uploads = UploadRelay(emit, storage, chain, find_session)
        self.fills = WindowFiller(emit, storage, arena)
        self.peers = PeerLinks(emit, storage, dial_peer)
        self.check_backlog = storage.check_backlog
        self._emit = emit
        self._storage = storage

    def handle_command(self, command: local.StoreCommand, batch_index: int) -> None:
        match command:
            case local.RequestUploads():
                self.uploads.send_requests(command, batch_index)
            case local.FillRows():
                self.fills.fill_rows(command)
            case local.WritePlaintext():
                writer = TransferWriter(command.transfer_id, command.destination, self._storage, self._emit)
                writer.write_blocks(command.plaintext)
            case local.ReadPlaintext():
                self._read_plaintext(command)
            case local.DeleteBlocks():
                self._storage.delete_blocks(command, self._emit)
            case local.FetchBlocks():
                self.peers.fetch_blocks(command)
            case local.SendInventory():
                self.peers.send_request(command.replica_id, InventoryUpdate(command.payload))
            case local.QueryMembership():
                self.peers.send_request(command.replica_id, MembershipQuery())
            case local.CloseLink():
                self.peers.close_link(command.replica_id)
            case local.ReserveDiskSpace():
                self._storage.reserved_disk_bytes = command.byte_count
            case local.MeasureDisk():
                self._storage.measure_disk(command.tests_write, self._emit)

    def _read_plaintext(self, command: local.ReadPlaintext) -> None:
        def report_blocks(blocks: list[bytes]) -> None:
            self._emit(
                local.PlaintextRead(command.read_id, memoryview(b"".join(blocks) if all(blocks) else b""))
            )

        self._storage.read_blocks([command.source], report_blocks)
