"""The base classes of the commands."""

import msgspec


class BaseCommand(msgspec.Struct, frozen=True):
    """Tags and field names are stored in the ledger, so they must outlive any renaming in the code."""


class RequestedCommand(BaseCommand, frozen=True, kw_only=True):
    """A command that could undo a later one if the repetition of its request applied it again."""

    request_id: bytes = b""


class RecordRequest(RequestedCommand, frozen=True, tag="RecordRequest"):
    """Stores the id of a request that no other entry carries, such as one that has changed nothing."""
