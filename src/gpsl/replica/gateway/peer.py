"""What a gateway knows about one connection."""

import dataclasses
from collections import deque
from collections.abc import Callable, Iterator
from datetime import datetime
from typing import Protocol

import msgspec

from gpsl.consensus.replica_set import ReplicaSet
from gpsl.ledger.commands import Revocation
from gpsl.protocol import client_messages as wire
from gpsl.protocol.signed_revocations import SignedRevocations
from gpsl.replica.gateway.pacing import Flow
from gpsl.replica.gateway.traffic import ByteCounters
from gpsl.replica.gateway.windows import OpenRequest
from gpsl.transport.key_agreement import MaskingKey
from gpsl.transport.silence import SilenceTimer
from gpsl.transport.tls import Identity

MIN_UPLOAD_BYTES = 1024
"""In a heartbeat interval. Heartbeats alone take fewer."""


class Channel(ByteCounters, Protocol):
    def send(self, *messages: msgspec.Struct) -> None: ...
    def send_lazily(self, messages: Iterator[msgspec.Struct], byte_count: int) -> None: ...
    def close(self) -> None: ...
    def abort(self) -> None: ...
    def get_unsent_bytes(self) -> int: ...
    def get_round_trip_s(self) -> float: ...
    def set_max_frame_bytes(self, max_frame_bytes: int) -> None: ...


@dataclasses.dataclass(slots=True, eq=False)
class Peer:
    """One connection of a client or an operator."""

    connection_id: int
    identity: Identity
    certificate: bytes
    expires_at: datetime
    channel: Channel
    flow: Flow | None = None
    """None if the peer is on this machine, and so uses no link."""
    client: int | None = None
    """Set once a client is admitted."""
    send_reply: Callable[[msgspec.Struct], None] | None = None
    """If set, it passes the coordinator's replies on to an operator."""
    process_id: int = 0
    has_worker: bool = True
    hello: wire.Hello | None = None
    """Set once the gateway has accepted it."""
    has_sent_request: bool = False
    is_expiry_reported: bool = False
    reported_revocations: list[SignedRevocations] | None = None
    """The revocation lists of its `Hello`, until they are compared with the roster."""
    revocation_list_count: int | None = None
    """How many lists it stores. None if it gets no `RevocationUpdate`."""
    last_revocation: Revocation | None = None
    """The last of the ledger's revocations that the peer has."""
    last_withdrawal: wire.RowsWithdrawn | None = None
    """The last one that the coordinator has sent in this session."""
    link_count: int = 0
    proven_versions: tuple[int, ...] = ()
    """The weight versions of the session's last inclusion proofs, newest first."""
    weights_digest: bytes = b""
    """The digest of the last weights that the session was sent."""
    window_digests: dict[int, bytes] = dataclasses.field(default_factory=dict)
    """The weights that the session has had for each uncommitted window."""
    neighbor_keys: dict[int, MaskingKey] = dataclasses.field(default_factory=dict)
    """The masking keys that the session has been sent."""
    outstanding: dict[int, OpenRequest] = dataclasses.field(default_factory=dict)
    max_reply_bytes: int = 0
    silence: SilenceTimer = dataclasses.field(default_factory=SilenceTimer)
    """In heartbeat intervals."""
    observed_bytes: int = 0
    """The received bytes at the last `ObserveClients` that named this client."""
    has_complete_message: bool = False
    """Whether a whole reply or report has arrived since the last `measure_upload`."""
    _measured_bytes: int = 0
    _lazy_messages: deque[Iterator[msgspec.Struct]] = dataclasses.field(default_factory=deque)
    """What the channel has yet to take, in order."""

    @property
    def has_sent_hello(self) -> bool:
        return self.hello is not None

    @property
    def is_silent(self) -> bool:
        """Sending to such a peer would keep it from noticing a one-way failure and reconnecting."""
        return self.silence.get_duration(self.channel.received_bytes) >= wire.SILENT_HEARTBEAT_LIMIT

    def is_member(self, replicas: ReplicaSet | None) -> bool:
        member_names = map(str, replicas.addresses if replicas else ())
        return self.identity.role == "replica" and self.identity.name in member_names

    def measure_upload(self) -> bool:
        """Return whether one reply has been arriving ever since the last call.

        An interval in which a message ends does not count, so a client that repeats invalid ones times out.
        """
        byte_count, has_message = (
            self.channel.received_bytes - self._measured_bytes,
            self.has_complete_message,
        )
        self._measured_bytes, self.has_complete_message = self.channel.received_bytes, False
        return byte_count >= MIN_UPLOAD_BYTES and not has_message

    def get_download_flow(self, is_paced: bool) -> Flow | None:
        """A request that is not paced still follows the earlier ones."""
        if not (self.flow and (is_paced or self.flow.has_downloads)):
            return None
        # A message omits the weights and keys of those built before it, so none may be built out of order.
        self._lazy_messages = deque(iter(list(messages)) for messages in self._lazy_messages)
        return self.flow

    def send_lazily(self, messages: Iterator[msgspec.Struct], byte_count: int) -> None:
        self._lazy_messages.append(messages)
        self.channel.send_lazily(self._take_lazy_messages(), byte_count)

    def _take_lazy_messages(self) -> Iterator[msgspec.Struct]:
        while (message := next(self._lazy_messages[0], None)) is not None:
            yield message
        self._lazy_messages.popleft()

    def allow_reply(self, reply_bytes: int) -> None:
        if reply_bytes > self.max_reply_bytes:
            self.max_reply_bytes = reply_bytes
            self.channel.set_max_frame_bytes(reply_bytes + wire.MAX_CONTROL_FRAME_BYTES)
