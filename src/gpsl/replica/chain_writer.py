"""Writes a replica's chains, and keeps the links in memory while the disk refuses them."""

import logging
from collections import deque

from gpsl.ledger.chain import ChainFile
from gpsl.ledger.replica_files import ReplicaFiles

logger = logging.getLogger(__name__)


class ChainWriter:
    def __init__(self, files: ReplicaFiles) -> None:
        self.problem = ""
        """Not empty while the files lack links."""
        self._files = files
        self._chain: tuple[bytes, ChainFile] | None = None
        self._writes: deque[tuple[bytes, int, bytes]] = deque()

    def write_links(self, run_id: bytes, first_index: int, links: bytes) -> None:
        self._writes.append((run_id, first_index, links))
        if not self.problem:
            self.retry_writes()

    def retry_writes(self) -> None:
        try:
            while self._writes:
                run_id, first_index, links = self._writes[0]
                if self._chain is None or self._chain[0] != run_id:
                    self._chain = run_id, ChainFile(self._files.get_chain_path(run_id), is_writable=True)
                self._chain[1].write_links(first_index, links)
                self._writes.popleft()
        except OSError as error:
            problem = (
                f"writes to {self._files.chains_directory} fail ({error.strerror}) and are retried; "
                "free space or repair the disk"
            )
            if problem != self.problem:
                logger.error("%s", problem)
            self.problem = problem
        else:
            self.problem = ""
