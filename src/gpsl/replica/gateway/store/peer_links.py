"""Copies stored rows from and to the gateways of other replicas, without I/O.

Rows cross the TLS connection as plaintext, and each replica encrypts them with keys of its own. A link opens
with its first message. When it closes, its transfers are aborted.
"""

import dataclasses
from collections.abc import Callable

from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway.peer import Channel, Peer
from gpsl.replica.gateway.store.blocks import BlockStorage
from gpsl.replica.gateway.store.transfer import TransferWriter
from gpsl.replica.messages import store_messages as local
from gpsl.replica.messages.copy_messages import (
    CopiedBlocks,
    CopyReply,
    CopyRequest,
    InventoryUpdate,
    MembershipQuery,
    ReadBlocks,
    RemovalNotice,
)


@dataclasses.dataclass(eq=False)
class Link:
    """A connection to a peer. The function that dials it calls the `handle_` methods."""

    replica_id: int
    emit: Callable[[local.StoreEvent], None]
    channel: Channel | None = None
    is_closed: bool = False
    unsent_requests: list[CopyRequest] = dataclasses.field(default_factory=list)
    writers: dict[int, TransferWriter] = dataclasses.field(default_factory=dict)

    @property
    def has_backlog(self) -> bool:
        return bool(self.channel.get_unsent_bytes() if self.channel else self.unsent_requests)

    def send_request(self, request: CopyRequest) -> None:
        if self.channel:
            self.channel.send(request)
        else:
            self.unsent_requests.append(request)

    def handle_open(self, channel: Channel) -> None:
        if self.is_closed:
            channel.abort()
        else:
            self.channel = channel
            channel.send(*self.unsent_requests)
        self.unsent_requests = []

    def handle_reply(self, reply: CopyReply) -> None:
        if isinstance(reply, RemovalNotice):
            self.emit(local.RemovalReported())
        elif (writer := self.writers.get(reply.transfer_id)) and not writer.accepts_size(
            len(reply.plaintext)
        ):
            self.handle_close()
        elif writer:
            del self.writers[reply.transfer_id]
            if reply.plaintext:
                writer.write_blocks(reply.plaintext, round_trip_s=reply.round_trip_s)
            if not writer.is_complete:
                writer.report_failure(wire.RowFailure(reply.transfer_id))

    def handle_close(self) -> None:
        if self.channel:
            self.emit(local.LinkLost(self.replica_id))
        self.close()

    def close(self) -> None:
        channel, self.channel, self.is_closed = self.channel, None, True
        if channel:
            channel.abort()
        while self.writers:
            self.writers.popitem()[1].report_failure()


DialPeer = Callable[[int, ReplicaAddress, Link], None]
"""Starts to connect a link to the replica with this id. It calls no method of the link before it returns."""


class PeerLinks:
    def __init__(
        self, emit: Callable[[local.StoreEvent], None], storage: BlockStorage, dial: DialPeer
    ) -> None:
        self.replicas: ReplicaSet | None = None
        """The last committed set. Only its members are served."""
        self._emit = emit
        self._storage = storage
        self._dial = dial
        self._links: dict[int, Link] = {}

    def fetch_blocks(self, command: local.FetchBlocks) -> None:
        writer = TransferWriter(command.transfer_id, command.destination, self._storage, self._emit)
        if link := self._open_link(command.replica_id):
            link.writers[command.transfer_id] = writer
            link.send_request(ReadBlocks(command.transfer_id, command.source))
        else:
            writer.report_failure()

    def send_request(self, replica_id: int, request: CopyRequest) -> None:
        """Send a periodic request, unless the link has a backlog."""
        if (link := self._open_link(replica_id)) and not link.has_backlog:
            link.send_request(request)

    def close_link(self, replica_id: int) -> None:
        if link := self._links.pop(replica_id, None):
            link.close()

    def handle_request(self, peer: Peer, request: CopyRequest) -> None:
        name = peer.identity.name
        is_removed = self.replicas and name.isdecimal() and self.replicas.is_removed(int(name))
        if is_removed and isinstance(request, MembershipQuery):
            peer.channel.send(RemovalNotice())
            peer.channel.close()
        elif not peer.is_member(self.replicas):
            peer.channel.abort()
        elif isinstance(request, InventoryUpdate):
            self._emit(local.InventoryReceived(int(name), request.payload))
        elif isinstance(request, ReadBlocks):

            def send_blocks(blocks: list[bytes]) -> None:
                plaintext = b"".join(blocks if all(blocks) else blocks[: blocks.index(b"")])
                peer.channel.send(
                    CopiedBlocks(request.transfer_id, memoryview(plaintext), peer.channel.get_round_trip_s())
                )

            self._storage.read_blocks([request.source], send_blocks)

    def _open_link(self, replica_id: int) -> Link | None:
        if self.replicas is None or replica_id not in self.replicas.addresses:
            return None
        link = self._links.get(replica_id)
        if link is None or link.is_closed:
            link = self._links[replica_id] = Link(replica_id, self._emit)
            self._dial(replica_id, self.replicas.addresses[replica_id], link)
        return link
