"""Sends the run's Task package to the clients that request it, without I/O.

Rules:
- Only the package of the run that this replica leads is served, so a client can read no other blob.
- A part is read when it can be sent. Parts are paced, after all transfers of windows, and with the
  lowest target delay. The download with the lowest offset goes first, which keeps the slowest links busy.
- A download that advances, or that waits for the gateway's budget, does not count towards a timeout.
  It advances when a part is read or the client reports progress, and lasts until the client joins.
"""

import dataclasses
import itertools
import sys
from collections.abc import Callable, Iterator

from gpsl.protocol import client_messages as wire
from gpsl.protocol.package_messages import PackagePart, PackageRequest
from gpsl.replica.gateway.pacing import Priority
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.messages import gateway_messages as local
from gpsl.settings import TaskPackage
from gpsl.storage.blobs import BlobError

BlobRangeReader = Callable[[bytes, int, int], bytes]
"""Takes a blob's digest, an offset and a byte count. Raises `BlobError`."""

PARTS_PER_GROUP = 4
REPORT_INTERVAL_COUNT = 2
"""The heartbeat intervals that a `PackageProgress` covers, since the two timers are not in phase."""


@dataclasses.dataclass
class _Download:
    offset: int
    end_offset: int
    covered_interval_count: int = 0
    """For this many further calls of `measure_progress`, the download counts as advancing."""


class PackageServer:
    def __init__(
        self, emit: Callable[[local.GatewayEvent], None], read_range: BlobRangeReader | None
    ) -> None:
        self._emit = emit
        self._read_range = read_range
        self._package: TaskPackage | None = None
        self._downloads: dict[Peer, _Download] = {}

    def set_package(self, package: TaskPackage | None) -> None:
        """End all downloads. Each client repeats its request after the next announcement."""
        self._package = package
        self._downloads.clear()

    def begin_download(self, peer: Peer, request: PackageRequest) -> None:
        if (package := self._package) and request.digest == package.digest:
            end_offset = min(request.end_offset or package.byte_count, package.byte_count)
            self._downloads[peer] = download = _Download(request.offset, end_offset)
            parts = self._iterate_parts(peer, package, download)
            if flow := peer.get_download_flow(is_paced=True):
                flow.cancel_transfers()  # Without a session, it has only those of an earlier request.
                for offset in range(request.offset, end_offset, PARTS_PER_GROUP * wire.MAX_PART_BYTES):
                    priority = Priority(order=sys.maxsize, size=offset, window=sys.maxsize)
                    flow.queue_download(priority, itertools.islice(parts, PARTS_PER_GROUP))
            else:
                peer.send_lazily(parts, wire.MAX_PART_BYTES)

    def end_download(self, peer: Peer) -> None:
        self._downloads.pop(peer, None)

    def record_progress(self, peer: Peer) -> None:
        if download := self._downloads.get(peer):
            download.covered_interval_count = REPORT_INTERVAL_COUNT

    def measure_progress(self, peer: Peer) -> bool:
        """Return whether `peer` has a download that it has not delayed since the last call."""
        if (download := self._downloads.get(peer)) is None:
            return False
        has_advanced = download.covered_interval_count > 0
        download.covered_interval_count -= has_advanced
        return has_advanced or bool(peer.flow and peer.flow.is_waiting_for_budget)

    def request_verification(self) -> None:
        """Make the consensus process read this replica's copy, and repair it if it is corrupt."""
        if self._package:
            self._emit(local.BlobUnreadable(self._package.digest))

    def _iterate_parts(
        self, peer: Peer, package: TaskPackage, download: _Download
    ) -> Iterator[PackagePart | wire.Refusal]:
        assert self._read_range
        while self._downloads.get(peer) is download and (offset := download.offset) < download.end_offset:
            download.offset = min(offset + wire.MAX_PART_BYTES, download.end_offset)
            download.covered_interval_count = max(download.covered_interval_count, 1)
            try:
                content = self._read_range(package.digest, offset, download.offset - offset)
                yield PackagePart(package.digest, offset, memoryview(content))
            except BlobError as error:
                self.end_download(peer)
                self.request_verification()
                yield wire.Refusal(f"the leader cannot read the Task package: {error}")
                peer.channel.close()
