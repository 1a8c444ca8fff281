"""A replica's state directory. Everything outside `consensus/` can be rebuilt from the log.

`snapshot` is one checksummed record: a version byte and the `ClusterState` in MessagePack.
Formats 1 to 7 lack fields that follow from earlier entries, so their state is replayed from the log.
"""

import errno
import hashlib
import logging
from pathlib import Path

import msgspec

from gpsl.consensus.log_segments import read_entries
from gpsl.errors import GpslError
from gpsl.ledger.chain import HASH_BYTES, MAGIC, ChainFile, encode_link, read_link
from gpsl.ledger.commands import CommitWindow, InitializeRun, ReopenRun, StartRun, decode_record
from gpsl.ledger.state import ClusterState
from gpsl.storage.files import LocalFileSystem, create_directory, write_file_atomically
from gpsl.storage.records import encode_record, iterate_records

logger = logging.getLogger(__name__)

SNAPSHOT_FORMAT_VERSION = 9


class _SnapshotPosition(msgspec.Struct):
    applied_index: int
    applied_term: int
    applied_term_nonce: int = 0


class ReplicaFiles:
    def __init__(self, directory: Path) -> None:
        self.consensus_directory = directory / "consensus"
        self.chains_directory = directory / "chains"
        self._snapshot_path = directory / "snapshot"

    def get_chain_path(self, run_id: bytes) -> Path:
        return self.chains_directory / run_id.hex()

    def rebuild_chain(self, run_id: bytes, first_index: int, last_index: int) -> None:
        """The run starts at log entry `first_index`. A new file avoids a bad sector of the old one."""
        create_directory(self.chains_directory, 0o700)
        temporary_path, chain_hash, step_count = self.chains_directory.with_name(".chain.tmp"), run_id, 0
        current_run_id = run_id
        try:
            with temporary_path.open("wb") as file:
                file.write(MAGIC)
                for entry in read_entries(self.consensus_directory, first_index, last_index):
                    command = decode_record(entry.payload).command if entry.payload else None
                    if isinstance(command, StartRun | ReopenRun):
                        current_run_id = command.run_id
                    elif current_run_id == run_id and isinstance(command, InitializeRun | CommitWindow):
                        attempt, digest = 0, hashlib.sha256(entry.payload).digest()
                        if isinstance(command, CommitWindow):
                            attempt, step_count = command.attempt, step_count + command.step_count
                        link = encode_link(chain_hash, step_count, attempt, command.weights_digest, digest)
                        chain_hash = link[-HASH_BYTES:]
                        file.write(link)
            temporary_path.replace(self.get_chain_path(run_id))  # The next snapshot syncs it.
        finally:
            temporary_path.unlink(missing_ok=True)

    def save_snapshot(self, snapshot: bytes) -> None:
        try:
            chains = LocalFileSystem(self.chains_directory)
            for name in (*chains.list_directory(""), ""):  # A snapshot is unusable without its links.
                chains.sync(name)
            write_file_atomically(
                self._snapshot_path, encode_record(bytes([SNAPSHOT_FORMAT_VERSION]) + snapshot)
            )
        except (OSError, GpslError) as error:
            logger.warning(
                "cannot write %s, so the next start replays more of the log: %s", self._snapshot_path, error
            )

    def load_state(self) -> ClusterState:
        """Return the snapshot if the log and the chain agree with it, and otherwise the empty state."""
        try:
            if self._snapshot_path.exists():
                return self._read_snapshot()
        except (OSError, GpslError, msgspec.DecodeError) as error:
            if isinstance(error, OSError) and error.errno == errno.EROFS:
                raise
            logger.warning(
                "rebuilding the state from the log, because %s is unusable: %s", self._snapshot_path, error
            )
        for path in self.chains_directory.glob(32 * "[0-9a-f]"):
            path.unlink()
        return ClusterState()

    def _read_snapshot(self) -> ClusterState:
        payload = next(iterate_records(self._snapshot_path.read_bytes()), None)
        if payload is None or not 1 <= payload[0] <= SNAPSHOT_FORMAT_VERSION:
            raise GpslError(f"it is corrupt or not of format 1 to {SNAPSHOT_FORMAT_VERSION}")
        if payload[0] < SNAPSHOT_FORMAT_VERSION:
            state = self._replay_log(msgspec.msgpack.decode(payload[1:], type=_SnapshotPosition))
        else:
            state = ClusterState.decode_snapshot(payload[1:])
        entry = next(read_entries(self.consensus_directory, state.applied_index, state.applied_index))
        if entry.term_id != (term_id := (state.applied_term, state.applied_term_nonce)):
            raise GpslError(f"log entry {entry.index} has term and nonce {entry.term_id}, not {term_id}")
        for run in state.list_extensible_runs():  # A gateway verifies the earlier links that it reads.
            chain = ChainFile(self.get_chain_path(run.run_id), is_writable=True)
            if (
                chain.get_link_count() < run.link_count
                or read_link(chain, run.link_count - 1).chain_hash != run.chain_hash
            ):
                raise GpslError("the chain file does not reach it")
        return state

    def _replay_log(self, position: _SnapshotPosition) -> ClusterState:
        state = ClusterState(
            applied_term=position.applied_term, applied_term_nonce=position.applied_term_nonce
        )
        for entry in read_entries(self.consensus_directory, 1, position.applied_index):
            state.applied_index = entry.index
            if entry.payload:
                state.apply_command(decode_record(entry.payload).command, entry.payload)
        return state
