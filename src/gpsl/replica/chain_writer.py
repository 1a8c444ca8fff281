"""Writes a replica's chains, and keeps the links in memory while the disk refuses them."""

import logging
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from gpsl.consensus.log_segments import CorruptLogError
from gpsl.errors import GpslError
from gpsl.ledger.chain import ChainError, ChainFile
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.storage.files import create_directory

logger = logging.getLogger(__name__)

REBUILD_RETRY_INTERVAL_S = 2.0


class ChainWriter:
    def __init__(self, files: ReplicaFiles, repair_entry: Callable[[int], None] = lambda _: None) -> None:
        """`repair_entry` gets the index of a corrupt log entry."""
        self.problem = ""
        """The reason why the chain files lack links, or an empty string."""
        self._files = files
        self._chain: tuple[bytes, ChainFile] | None = None
        self._writes: deque[tuple[bytes, int, bytes]] = deque()
        self._repair_entry = repair_entry
        self._executor = ThreadPoolExecutor(1, "chain")
        self._rebuild: tuple[Future[None], tuple[bytes, int, int]] | None = None

    def write_links(self, run_id: bytes, first_index: int, links: bytes) -> None:
        self._writes.append((run_id, first_index, links))
        if not self.problem:
            self.retry_writes()

    def rebuild_chain(self, run_id: bytes, first_index: int, last_index: int, delay_s: float = 0.0) -> None:
        """Replace the file in a thread. Later links wait in memory."""

        def write_file() -> None:
            time.sleep(delay_s)
            self._files.rebuild_chain(run_id, first_index, last_index)

        if self._rebuild is None:
            self._chain = None
            self._rebuild = self._executor.submit(write_file), (run_id, first_index, last_index)
            self.problem = self.problem or "rebuilding a damaged chain file from the log"

    def retry_writes(self) -> None:
        if not self._poll_rebuild():
            return
        try:
            while self._writes:
                run_id, first_index, links = self._writes[0]
                if self._chain is None or self._chain[0] != run_id:
                    create_directory(self._files.chains_directory, 0o700)
                    self._chain = run_id, ChainFile(self._files.get_chain_path(run_id), is_writable=True)
                self._chain[1].write_links(first_index, links)
                self._writes.popleft()
        except ChainError:  # Its header is damaged. A gateway that opens it has it rebuilt.
            self._writes = deque(write for write in self._writes if write[0] != run_id)
        except OSError as error:
            self._report_problem(
                f"writes to {self._files.chains_directory} fail ({error.strerror}) and are retried; "
                "free space or repair the disk"
            )
        else:
            self.problem = ""

    def _poll_rebuild(self) -> bool:
        """Return whether no rebuild is pending. Repeat a failed one."""
        if self._rebuild and self._rebuild[0].done():
            (future, arguments), self._rebuild = self._rebuild, None
            try:
                future.result()
            except (OSError, GpslError) as error:
                if isinstance(error, CorruptLogError):
                    self._repair_entry(error.index)
                self._report_problem(f"rebuilding a damaged chain file fails and is retried: {error}")
                self.rebuild_chain(*arguments, REBUILD_RETRY_INTERVAL_S)
        return self._rebuild is None

    def _report_problem(self, problem: str) -> None:
        if problem != self.problem:
            logger.error("%s", problem)
        self.problem = problem
