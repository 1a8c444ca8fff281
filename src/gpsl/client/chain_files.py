"""A client's segments of a run's chain, as files in that run's records directory."""

import os
from pathlib import Path

from gpsl.ledger.chain import ChainFile, ChainPrefix, encode_header
from gpsl.storage.files import LocalFileSystem, create_directory, replace_file


class ChainFiles:
    """Implements `gpsl.client.connection.chain.SegmentStorage`."""

    def __init__(self, run_directory: Path, run_id: bytes, is_synced: bool) -> None:
        self._directory, self._run_id, self._is_synced = run_directory, run_id, is_synced

    def open_segment(self, name: str) -> ChainFile | None:
        if not (self._directory / name).exists():
            return None
        file = self._open_file(name)
        file.truncate_invalid_suffix(self._run_id)
        return file

    def replace_segment(self, name: str, prefix: ChainPrefix, links: bytes) -> ChainFile:
        create_directory(self._directory.parent, 0o700)  # The records may have been moved away.
        create_directory(self._directory)
        content = encode_header(prefix) + links
        if self._is_synced:
            replace_file(LocalFileSystem(self._directory, 0o600), name, content)
        else:
            (temporary_path := self._directory / f".{name}.tmp").write_bytes(content)
            os.replace(temporary_path, self._directory / name)
        return self._open_file(name)

    def delete_segment(self, name: str) -> None:
        (self._directory / name).unlink(missing_ok=True)

    def _open_file(self, name: str) -> ChainFile:
        return ChainFile(self._directory / name, is_writable=True, is_synced=self._is_synced)
