"""Lists the record files that a client has written, so that a sample lookup notices lost ones.

The index is in the state directory, apart from the records:
- `RUN_ID/`: one directory for each run that the client has served.
- `RUN_ID/FILE_NAME`: a lower bound of that record file's size, as a little-endian uint64.
- `origin`: an `IndexOrigin`.
- `stamp`: an empty file. No copy keeps its ctime, which therefore shows a restore of the state directory.
"""

import contextlib
import os
from pathlib import Path

import msgspec

from gpsl.client.state_file import StateFile, StateFileError

INDEX_DIRECTORY_NAME = "record-index"
_SIZE_BYTES = 8


class IndexOrigin(msgspec.Struct, frozen=True):
    records_directory: str
    stamp_ctime_ns: int


class RecordIndex:
    def __init__(self, state_directory: Path) -> None:
        self._directory = state_directory / INDEX_DIRECTORY_NAME
        self._origin_file = StateFile(self._directory / "origin", IndexOrigin, is_synced=False)
        self._stamp_path = self._directory / "stamp"

    def register_run(self, run_directory: Path) -> None:
        """Call this once a leader has announced the run. That leader reports what restored records lack."""
        self.get_run_directory(run_directory.name).mkdir(parents=True, exist_ok=True)
        self._stamp_path.touch()
        origin = IndexOrigin(str(run_directory.parent.resolve()), self._stamp_path.stat().st_ctime_ns)
        self._origin_file.write_value(origin)

    def get_run_directory(self, run_id: str) -> Path:
        return self._directory / run_id

    def write_size(self, record_path: Path, size: int) -> None:
        """A failure must not fail the record, and the previous size remains a lower bound."""
        path = self.get_run_directory(record_path.parent.name) / record_path.name
        with contextlib.suppress(OSError), open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(size.to_bytes(_SIZE_BYTES, "little"))

    def read_sizes(self) -> dict[str, dict[str, int]]:
        """Return the sizes by run id and file name."""
        return {
            directory.name: {
                path.name: int.from_bytes(path.read_bytes(), "little") for path in directory.iterdir()
            }
            for directory in self._directory.glob("*/")
        }

    def read_origin(self) -> IndexOrigin | None:
        with contextlib.suppress(StateFileError):
            return self._origin_file.read_value()
        return None

    def is_copy(self) -> bool:
        """Return whether the state directory was copied or restored after the last `register_run`."""
        if not self._stamp_path.exists():
            return False
        origin = self.read_origin()
        return origin is None or origin.stamp_ctime_ns != self._stamp_path.stat().st_ctime_ns
