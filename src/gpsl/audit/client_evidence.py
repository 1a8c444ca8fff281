"""Reads and checks each client's records. A large run has tens of millions, so processes share the work."""

import itertools
import multiprocessing
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from gpsl.audit.chain_check import ChainCheck
from gpsl.audit.history import History
from gpsl.audit.result import Findings
from gpsl.audit.sample_decoding import ClientSamples, SampleDecoder
from gpsl.client.records import SampleRecord, read_sample_records
from gpsl.errors import GpslError
from gpsl.processes import count_usable_cores

ROWS_PER_JOB = 250_000
MAX_PROCESSES = 8
MIN_PARALLEL_ROWS = 2_000_000


class ClientEvidence(NamedTuple):
    record_count: int
    samples: ClientSamples | None
    """None if the records are malformed."""
    findings: Findings


@dataclass
class EvidenceReader:
    history: History
    chains: ChainCheck
    directories: list[Path] | None
    """Each client's records of this run."""

    def __post_init__(self) -> None:
        self._decoder = SampleDecoder(self.history)

    def iterate_evidence(self) -> Iterator[ClientEvidence]:
        """Yield in client order."""
        clients = range(len(self.history.client_names))
        process_count = min(count_usable_cores(), MAX_PROCESSES)
        if process_count == 1 or not self.directories or len(self.history.row_clients) < MIN_PARALLEL_ROWS:
            yield from map(self.read_client, clients)
            return
        # A forked process shares the history instead of receiving a copy.
        context = multiprocessing.get_context("fork")
        with ProcessPoolExecutor(process_count, context, _start_worker, (self,)) as executor:
            jobs: deque[Future[list[ClientEvidence]]] = deque()
            for job_clients in divide_clients(sum(epoch.used for epoch in self.history.epochs)):
                jobs.append(executor.submit(_read_clients, job_clients))
                if len(jobs) > 2 * process_count:
                    yield from jobs.popleft().result()
            for job in jobs:
                yield from job.result()

    def read_client(self, client: int) -> ClientEvidence:
        name, findings = self.history.client_names[client], Findings()
        try:
            records = self._read_records(self.directories[client], name) if self.directories else []
        except (OSError, GpslError, msgspec.DecodeError) as error:
            records = []
            findings.add_missing_evidence(f"cannot read the records of client {name!r}: {error}")
        self.chains.check_weights(name, records, findings)
        return ClientEvidence(len(records), self._decoder.decode_records(client, records, findings), findings)

    def _read_records(self, directory: Path, name: str) -> list[SampleRecord]:
        records = []
        for header, file_records in read_sample_records(directory):
            if (header.client_name, header.batch_size) != (name, self.history.batch_size):
                raise GpslError(
                    f"they belong to {header.client_name!r} with batch_size = {header.batch_size}"
                )
            records += file_records
        return records


def divide_clients(row_counts: ArrayLike) -> list[range]:
    """Return consecutive ranges of clients. Without its last client, each has less than ROWS_PER_JOB rows."""
    job_indices = (np.cumsum(row_counts) - row_counts) // ROWS_PER_JOB
    bounds = [*np.unique(job_indices, return_index=True)[1].tolist(), len(job_indices)]
    return [range(start, stop) for start, stop in itertools.pairwise(bounds)]


_worker_reader: EvidenceReader


def _start_worker(reader: EvidenceReader) -> None:
    global _worker_reader
    _worker_reader = reader


def _read_clients(clients: range) -> list[ClientEvidence]:
    return list(map(_worker_reader.read_client, clients))
