"""An operator's uploads and downloads of weights and packages, in parts. They bypass the coordinator."""

import asyncio
import contextlib
import hashlib
import mmap
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509

from gpsl.deployment.packages.archive import PackageError
from gpsl.deployment.packages.signing import verify_digest, verify_signature
from gpsl.ledger.run_state import Checkpoint, list_state_blobs
from gpsl.protocol import operator_messages as api
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.messages import gateway_messages as local
from gpsl.schedule.memory import MAX_STATE_BYTES
from gpsl.storage.blobs import BlobError, get_blob_path, read_blob
from gpsl.transport.shared_buffer import Blob, BlobBuilder


class BlobTransfers:
    """Receives one operator's messages, and passes the others on to the gateway."""

    def __init__(
        self,
        gateway: Gateway,
        peer: Peer,
        emit: Callable[[local.GatewayEvent], None],
        consensus_directory: Path,
        authority: x509.Certificate,
    ) -> None:
        self._gateway = gateway
        self._peer = peer
        self._emit = emit
        self._consensus_directory = consensus_directory
        self._upload = BlobBuilder()
        self._authority = authority
        self._archive: Blob | None = None
        peer.send_reply = self._send_reply

    def handle_message(self, message: api.FromOperator) -> None:
        peer = self._peer
        match message:
            case api.ReadBlob() if peer.has_sent_hello:
                peer.has_sent_request = True
                self._read_blobs([message.digest, *message.part_digests], None)
            case api.BlobPart() if peer.has_sent_hello:
                self._add_part(message.content)
            case api.ArchiveEnd() if peer.has_sent_hello:
                self._archive = self._finish_upload(message.content)
            case api.StartRun() if peer.has_sent_hello:
                self._start_run(message)
            case _:
                self._gateway.handle_peer_message(peer, message)

    def _start_run(self, request: api.StartRun) -> None:
        weights, archive, self._archive = None, self._archive if request.settings.package else None, None
        if request.initial_weights is not None and not (
            weights := self._finish_upload(request.initial_weights)
        ):
            return
        if package := request.settings.package:
            try:
                verify_signature(request.settings, self._authority)
                verify_digest(package, archive.digest if archive else b"")
            except PackageError as error:
                self._peer.channel.send(api.Failed(str(error)))
                return
        fields: dict[str, Any] = msgspec.structs.asdict(request) | {"initial_weights": None}
        collected = local.StartRunWithBlobs(**fields, weights=weights, package=archive)
        self._gateway.handle_peer_message(self._peer, collected)

    def _finish_upload(self, last_part: memoryview) -> Blob | None:
        """Return None if the upload exceeds its limit."""
        if not self._add_part(last_part):
            return None
        upload, self._upload = self._upload, BlobBuilder()
        return upload.finish_blob()

    def _add_part(self, part: memoryview) -> bool:
        """Return whether the upload is still within its limit."""
        if self._upload.byte_count + len(part) > MAX_STATE_BYTES:
            self._peer.channel.send(api.Failed(f"the upload exceeds the limit of {MAX_STATE_BYTES:,} bytes"))
            self._peer.channel.close()
            return False
        self._upload.add_part(part)
        return True

    def _send_reply(self, reply: msgspec.Struct) -> None:
        if isinstance(reply, api.Blob) and reply.checkpoint:
            self._read_blobs(list_state_blobs([reply.checkpoint]), reply.checkpoint)
        else:
            self._peer.channel.send(reply)

    def _read_blobs(self, digests: list[bytes], checkpoint: Checkpoint | None) -> None:
        read = asyncio.get_running_loop().run_in_executor(
            None, _map_blobs, self._consensus_directory, digests
        )
        read.add_done_callback(lambda _: self._send_blobs(digests, checkpoint, read))

    def _send_blobs(
        self, digests: list[bytes], checkpoint: Checkpoint | None, read: asyncio.Future[list[memoryview]]
    ) -> None:
        try:
            contents = read.result()
        except BlobError as error:
            self._emit(local.BlobUnreadable(error.digest or digests[0]))
            self._peer.channel.send(api.Failed(str(error)))
            return
        for content in contents[:-1]:
            self._peer.channel.send_lazily(api.split_content(content, api.BlobPart), len(content))
        sizes = tuple(map(len, contents[1:]))
        parts = api.split_content(contents[-1], lambda last: api.Blob(last, checkpoint, sizes))
        self._peer.channel.send_lazily(parts, len(contents[-1]))


def _map_blobs(directory: Path, digests: list[bytes]) -> list[memoryview]:
    """Return the verified blobs. A mapping takes no memory, and outlasts the deletion of its file."""
    files, contents = {}, []
    with contextlib.ExitStack() as stack:
        for digest in digests:  # The next commit may release all of them.
            with contextlib.suppress(OSError):
                files[digest] = stack.enter_context((directory / get_blob_path(digest)).open("rb"))
        for digest in digests:
            with contextlib.suppress(KeyError, OSError, ValueError):
                if hashlib.file_digest(files[digest], "sha256").digest() == digest:
                    contents.append(memoryview(mmap.mmap(files[digest].fileno(), 0, access=mmap.ACCESS_READ)))
                    continue
            contents.append(memoryview(read_blob(directory, digest)))  # It is in a pack, or this raises.
    return contents
