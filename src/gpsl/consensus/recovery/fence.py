"""Fences the earlier processes of a replica, such as one on a host that was suspended and then replaced.

Every recovery begins an incarnation, and every Raft message has the highest incarnation of each replica that
its sender knows (the crash vectors of Michael et al., "Recovering Shared Objects Without Stable Storage").

- A message of an earlier incarnation is dropped, and its sender is notified.
- A replica that learns of a peer's later incarnation discards that peer's votes. So no election counts both
  an earlier incarnation and a replica that knows of a later one. A leader is polled by the later one or
  appends its rejoin entry, and discards the acknowledgements then.
- A process that learns of a later incarnation of its own replica recovers again, with a still later one.
- A recovery ends only when a quorum has stored its incarnation, so the fence outlasts every restart.
"""

from functools import partial

from msgspec.structs import replace

from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.environment import Network
from gpsl.consensus.messages import FencedMessage, IncarnationNotice, PeerMessage
from gpsl.consensus.metadata import Incarnation, IncarnationVector, store_metadata
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.storage.files import FileSystem

NO_INCARNATION = 0, 0


class Fence:
    """A `Network` that adds the known incarnations to each `FencedMessage`."""

    def __init__(
        self,
        replica_id: int,
        stored: IncarnationVector,
        file_system: FileSystem,
        disk: DiskQueue,
        network: Network,
    ) -> None:
        self._replica_id = replica_id
        self._file_system = file_system
        self._disk = disk
        self._network = network
        self._incarnations = self._durable_incarnations = stored.incarnations
        """Replaced on each change, since messages and disk jobs share the dict."""
        self._is_write_pending = False

    def begin_incarnation(self, nonce: int) -> None:
        number, _ = self._incarnations.get(self._replica_id, NO_INCARNATION)
        self._update_incarnations({self._replica_id: (number + 1, nonce)})

    def merge_incarnations(self, message: FencedMessage) -> list[int]:
        """Return the ids of the replicas of which `message` has a later incarnation."""
        if message.incarnations == self._incarnations:
            return []
        later_incarnations = {
            replica_id: incarnation
            for replica_id, incarnation in message.incarnations.items()
            if incarnation > self._incarnations.get(replica_id, NO_INCARNATION)
        }
        self._update_incarnations(later_incarnations)
        return list(later_incarnations)

    def admit_message(self, peer_id: int, message: FencedMessage) -> bool:
        """Return False to drop the message. Call this after `merge_incarnations`."""
        if isinstance(message, IncarnationNotice):
            return False
        is_current = message.incarnations.get(peer_id) == self._incarnations.get(peer_id)
        if not is_current:
            self.send_control(peer_id, IncarnationNotice())
        return is_current

    def is_durable(self, replica_id: int) -> bool:
        """Return whether the latest known incarnation of `replica_id` is on this replica's disk."""
        return self._durable_incarnations.get(replica_id) == self._incarnations.get(replica_id)

    def send_control(self, peer_id: int, message: PeerMessage) -> None:
        self._network.send_control(peer_id, self._add_incarnations(message))

    def send_data(self, peer_id: int, message: PeerMessage) -> None:
        self._network.send_data(peer_id, self._add_incarnations(message))

    def can_send_data(self, peer_id: int) -> bool:
        return self._network.can_send_data(peer_id)

    def set_replicas(self, committed: ReplicaSet, latest: ReplicaSet) -> None:
        self._network.set_replicas(committed, latest)

    def _add_incarnations(self, message: PeerMessage) -> PeerMessage:
        if isinstance(message, FencedMessage):
            return replace(message, incarnations=self._incarnations)
        return message

    def _update_incarnations(self, changes: dict[int, Incarnation]) -> None:
        self._incarnations = self._incarnations | changes
        self._write_incarnations()

    def _write_incarnations(self) -> None:
        if self._is_write_pending or self._incarnations == self._durable_incarnations:
            return
        vector = IncarnationVector(self._incarnations)

        def finish_write(_: None) -> None:
            self._is_write_pending, self._durable_incarnations = False, vector.incarnations
            self._write_incarnations()

        self._is_write_pending = True
        self._disk.submit(vector.file_name, partial(store_metadata, self._file_system, vector), finish_write)
