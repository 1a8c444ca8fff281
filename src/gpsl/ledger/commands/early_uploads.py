"""The commands that let the row store take rows before a run is initialized, and validation rows."""

import msgspec

from gpsl.ledger.commands.base import BaseCommand
from gpsl.ledger.commands.epochs import Allocation
from gpsl.ledger.layout import Layout

VALIDATION_EPOCH = 2**32 - 1
"""The epoch in the allocation of a `ValidationUpload`."""


class PublishWeights(BaseCommand, frozen=True, tag="PublishWeights"):
    """Lets clients upload the rows of a frozen client half while others have not reported yet.

    The layout and the limits follow from the first reports, so the first epoch must confirm them.
    """

    weights_digest: bytes
    layout: Layout
    max_input_magnitude: float | None
    max_label_magnitude: float | None
    client_count: int
    """The clients that are expected to report."""


class ValidationUpload(msgspec.Struct, frozen=True, array_like=True):
    """Describes the stream that holds one client's validation replies, each padded to whole blocks."""

    allocation: Allocation
    """Names the stream, and has its size in rows of the training layout."""
    weights_id: bytes
    weights_digest: bytes
    last_allocation: Allocation
    """The replies omit the samples that may be trained on up to the end of this allocation's epoch."""
    total_rows: int
    max_rows: int
    """Of one reply."""


class RecordValidationUploads(BaseCommand, frozen=True, tag="RecordValidationUploads"):
    """Replaces the validation streams that the replicas keep for a client."""

    client: int
    uploads: list[ValidationUpload]
