"""A client's segments of a run's chain, as files in that run's records directory."""

import contextlib
import functools
import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from gpsl.client.connection.chain import HEAD_NAME, HISTORY_NAME
from gpsl.ledger.chain import ChainError, ChainFile, ChainPrefix, count_valid_links, encode_header, read_link
from gpsl.protocol.chain_messages import MAX_CHAIN_HEADS, ChainHead
from gpsl.storage.files import LocalFileSystem, create_directory, replace_file

_sync_thread = ThreadPoolExecutor(1, "chain-sync")


def read_chain_heads(records_directory: Path) -> tuple[ChainHead, ...]:
    """Return the last intact link of each run. Above `MAX_CHAIN_HEADS` runs, omit the oldest files."""
    timed_heads = []
    with contextlib.suppress(OSError):
        for path in records_directory.glob("*/chain*"):
            with contextlib.suppress(OSError, ValueError, ChainError):
                if path.name in (HISTORY_NAME, HEAD_NAME) and (head := _read_last_link(path)):
                    timed_heads.append((path.stat().st_mtime_ns, head))
    heads: dict[bytes, ChainHead] = {}
    for _, head in sorted(timed_heads, key=lambda item: -item[0]):
        heads[head.run_id] = max(head, heads.get(head.run_id, head), key=lambda other: other.step_count)
    return tuple(heads.values())[:MAX_CHAIN_HEADS]


def _read_last_link(path: Path) -> ChainHead | None:
    file, run_id = ChainFile(path), bytes.fromhex(path.parent.name)
    first_index, first_hash = file.prefix.link_count, file.prefix.chain_hash or run_id
    for index in reversed(range(first_index, file.get_link_count())):
        previous_hash = read_link(file, index - 1).chain_hash if index > first_index else first_hash
        if count_valid_links(previous_hash, file.read_links(index, 1)):
            link = read_link(file, index)
            return ChainHead(run_id, link.completed_steps, link.chain_hash)
    return None


class _ConcurrentlySyncedFile(ChainFile):
    """Starts each sync on another thread, so that it overlaps the forward pass and its record's sync."""

    def __init__(self, path: Path, files: "ChainFiles") -> None:
        super().__init__(path, is_writable=True, is_synced=True)
        self._files = files

    def sync_links(self, first_index: int, links: bytes) -> None:
        sync_file = functools.partial(super().sync_links, first_index, links)

        def repeat_write() -> None:
            self._store_links(first_index, links)  # Linux marks the pages of a failed sync as clean.
            sync_file()

        self._files.begin_sync(sync_file, repeat_write)


class ChainFiles:
    """Implements `gpsl.client.connection.chain.SegmentStorage`."""

    def __init__(self, run_directory: Path, run_id: bytes, is_synced: bool) -> None:
        self._directory, self._run_id, self._is_synced = run_directory, run_id, is_synced
        self._sync: Future[None] | None = None
        self._repeat_write: Callable[[], None] | None = None
        """Writes and syncs the last links again. None once they are durable."""

    def begin_sync(self, sync_file: Callable[[], None], repeat_write: Callable[[], None]) -> None:
        self.wait_for_sync()
        self._sync, self._repeat_write = _sync_thread.submit(sync_file), repeat_write

    def wait_for_sync(self) -> None:
        """Return when all written links are durable. Call it before a reply that depends on their weights."""
        sync, self._sync = self._sync, None
        if sync:
            sync.result()
        elif self._repeat_write:
            self._repeat_write()
        self._repeat_write = None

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
        self.wait_for_sync()  # The head's links must be durable in the history first.
        (self._directory / name).unlink(missing_ok=True)

    def _open_file(self, name: str) -> ChainFile:
        path = self._directory / name
        return _ConcurrentlySyncedFile(path, self) if self._is_synced else ChainFile(path, is_writable=True)
