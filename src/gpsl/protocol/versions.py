"""The protocol versions of replicas, clients and operators. See docs/guides/contributing.md.

Rules:
- A release speaks the versions from `MIN_PROTOCOL_VERSION` to `PROTOCOL_VERSION`, which include the previous
  release's. A replica admits every peer whose range overlaps its own.
- A receiver ignores unknown messages, trailing fields and settings. An addition that an older client may
  ignore needs no new version.
- Every other change raises `PROTOCOL_VERSION`, and takes effect only in the runs for which
  `select_client_version` returns the new version. Masks join clients to each other, so a run has one version.
"""

import contextlib
from typing import Any, TypeVar

import msgspec

from gpsl.settings import RunSettings

PROTOCOL_VERSION = 5
MIN_PROTOCOL_VERSION = 5

S = TypeVar("S", bound=msgspec.Struct)


def select_client_version(settings: RunSettings) -> int:
    """Return the lowest protocol version whose clients implement all of `settings`."""
    return MIN_PROTOCOL_VERSION


def convert_known_values(table: dict[str, Any], schema: type[S]) -> S:
    """Convert `table` to `schema`, without the keys and values that only a later release accepts."""
    with contextlib.suppress(msgspec.ValidationError):
        return msgspec.convert(table, schema)
    values = {}
    for field in msgspec.structs.fields(schema):
        value = table.get(field.encode_name, msgspec.UNSET)
        if isinstance(value, dict) and isinstance(field.default, msgspec.Struct):
            values[field.name] = convert_known_values(value, field.type)
        elif value is not msgspec.UNSET:
            with contextlib.suppress(msgspec.ValidationError):
                values[field.name] = msgspec.convert(value, field.type)
    return schema(**values)
