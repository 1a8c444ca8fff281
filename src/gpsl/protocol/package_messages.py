"""The download of a run's Task package. It follows an `Announcement`, and needs no session."""

from typing import Annotated

from msgspec import Meta

from gpsl.transport.framing import Message


class PackageRequest(Message, tag="PackageRequest"):
    """Asks the leader for the archive from `offset` on. It replaces the connection's earlier request."""

    digest: bytes
    offset: Annotated[int, Meta(ge=0)]
    end_offset: int | None = None
    """Exclusive. None for the end of the archive."""


class PackageProgress(Message, tag="PackageProgress"):
    """Sent with a heartbeat while parts arrive. Buffers on the way hide that from the leader."""


class PackagePart(Message, tag="PackagePart"):
    digest: bytes
    offset: int
    content: memoryview
