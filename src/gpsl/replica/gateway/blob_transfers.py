"""An operator's uploads and downloads of weights, which travel in parts and bypass the coordinator."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from gpsl.ledger.run_state import Checkpoint
from gpsl.protocol import operator_messages as api
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.messages import gateway_messages as local
from gpsl.schedule.memory import MAX_STATE_BYTES
from gpsl.storage.blobs import BlobError, read_blob
from gpsl.transport.shared_buffer import BlobBuilder


class BlobTransfers:
    """Receives one operator's messages, and passes the others on to the gateway."""

    def __init__(
        self,
        gateway: Gateway,
        peer: Peer,
        emit: Callable[[local.GatewayEvent], None],
        consensus_directory: Path,
    ) -> None:
        self._gateway = gateway
        self._peer = peer
        self._emit = emit
        self._consensus_directory = consensus_directory
        self._upload = BlobBuilder()
        peer.send_reply = self._send_reply

    def handle_message(self, message: api.FromOperator) -> None:
        peer = self._peer
        match message:
            case api.ReadBlob() if peer.has_sent_hello:
                peer.has_sent_request = True
                self._read_blob(message.digest, None)
            case api.BlobPart() if peer.has_sent_hello:
                self._add_part(message.content)
            case api.StartRun() if peer.has_sent_hello and message.initial_weights is not None:
                if self._add_part(message.initial_weights):
                    fields: dict[str, Any] = msgspec.structs.asdict(message) | {"initial_weights": None}
                    weights, self._upload = self._upload.finish_blob(), BlobBuilder()
                    self._gateway.handle_peer_message(
                        peer, local.StartRunFromWeights(**fields, weights=weights)
                    )
            case _:
                self._gateway.handle_peer_message(peer, message)

    def _add_part(self, part: memoryview) -> bool:
        """Return whether the upload is still within its limit."""
        if self._upload.byte_count + len(part) > MAX_STATE_BYTES:
            self._peer.channel.send(
                api.Failed(f"the initial weights exceed the limit of {MAX_STATE_BYTES:,} bytes")
            )
            self._peer.channel.close()
            return False
        self._upload.add_part(part)
        return True

    def _send_reply(self, reply: msgspec.Struct) -> None:
        if isinstance(reply, api.Blob) and reply.checkpoint:
            self._read_blob(reply.checkpoint.state_digest, reply.checkpoint)
        else:
            self._peer.channel.send(reply)

    def _read_blob(self, digest: bytes, checkpoint: Checkpoint | None) -> None:
        read = asyncio.get_running_loop().run_in_executor(None, read_blob, self._consensus_directory, digest)
        read.add_done_callback(lambda _: self._send_blob(digest, checkpoint, read))

    def _send_blob(self, digest: bytes, checkpoint: Checkpoint | None, read: asyncio.Future[bytes]) -> None:
        try:
            content = memoryview(read.result())
        except BlobError as error:
            self._emit(local.BlobUnreadable(digest))
            self._peer.channel.send(api.Failed(str(error)))
        else:
            parts = api.split_content(content, lambda last: api.Blob(last, checkpoint))
            self._peer.channel.send_lazily(parts, len(content))
