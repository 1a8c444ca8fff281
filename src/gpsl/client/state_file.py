"""A MessagePack file in a client's state directory, without which the client can still serve."""

import dataclasses
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from gpsl.storage.files import create_directory, write_file_atomically

ValueT = TypeVar("ValueT")


@dataclasses.dataclass(frozen=True)
class StateFile(Generic[ValueT]):
    path: Path
    value_type: type[ValueT]
    is_synced: bool = True

    def read_value(self) -> ValueT | None:
        """Return None if the file is missing or damaged. Any other error may be transient, and is raised."""
        try:
            return msgspec.msgpack.decode(self.path.read_bytes(), type=self.value_type)
        except (FileNotFoundError, UnicodeDecodeError, msgspec.DecodeError):
            return None

    def write_value(self, value: ValueT) -> None:
        if self.is_synced:
            create_directory(self.path.parent)
            write_file_atomically(self.path, msgspec.msgpack.encode(value))
        else:
            self.path.parent.mkdir(parents=True, exist_ok=True)
            self.path.write_bytes(msgspec.msgpack.encode(value))
