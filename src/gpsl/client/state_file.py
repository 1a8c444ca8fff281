"""A MessagePack file in a client's state directory, without which the client can still serve."""

import dataclasses
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from gpsl.client.datasets.sample_errors import describe_kind
from gpsl.errors import DataError, TaskError
from gpsl.storage.files import create_directory, write_file_atomically

ValueT = TypeVar("ValueT")


class StateFileError(TaskError, DataError):
    """Passes `convert_task_errors` unchanged."""


@dataclasses.dataclass(frozen=True)
class StateFile(Generic[ValueT]):
    path: Path
    value_type: type[ValueT]
    is_synced: bool = True

    def read_value(self) -> ValueT | None:
        """Return None if the file is missing. A damaged one may hold evidence, so only a user deletes it."""
        try:
            return msgspec.msgpack.decode(self.path.read_bytes(), type=self.value_type)
        except FileNotFoundError:
            return None
        except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
            if not self.is_synced and not isinstance(error, OSError):
                return None  # A crash has interrupted the write.
            raise StateFileError(
                f"cannot read {self.path.parent.name}/{self.path.name} in its state directory "
                f"({describe_kind(error)}); restore the file, or delete it if the data is unchanged"
            ) from error

    def write_value(self, value: ValueT) -> None:
        if self.is_synced:
            create_directory(self.path.parent)
            write_file_atomically(self.path, msgspec.msgpack.encode(value))
        else:
            self.path.parent.mkdir(parents=True, exist_ok=True)
            self.path.write_bytes(msgspec.msgpack.encode(value))
