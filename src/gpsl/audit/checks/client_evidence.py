"""Reads and checks each client's records. A large run has tens of millions, so processes share the work."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from gpsl.audit.checks.chain_check import ChainCheck
from gpsl.audit.checks.sample_decoding import ClientSamples, SampleDecoder
from gpsl.audit.parallel import map_jobs
from gpsl.audit.replay.history import History
from gpsl.audit.result import Findings
from gpsl.client.records import SampleRecord, read_sample_records
from gpsl.errors import GpslError

ROWS_PER_JOB = 250_000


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
        row_counts = sum(
            (epoch.used for epoch in self.history.epochs), np.zeros(len(self.history.client_names))
        )
        for evidence in map_jobs(
            lambda clients: list(map(self.read_client, clients)),
            divide_clients(row_counts),
            len(self.history.row_clients) if self.directories else 0,
        ):
            yield from evidence

    def read_client(self, client: int) -> ClientEvidence:
        name, findings = self.history.client_names[client], Findings()
        try:
            files = self._read_records(self.directories[client], name) if self.directories else []
        except (OSError, GpslError, msgspec.DecodeError) as error:
            files = []
            findings.add_missing_evidence(f"cannot read the records of client {name!r}: {error}")
        records = [record for file in files for record in file]
        self.chains.check_weights(name, records, findings)
        return ClientEvidence(len(records), self._decoder.decode_records(client, files, findings), findings)

    def _read_records(self, directory: Path, name: str) -> list[list[SampleRecord]]:
        files = []
        for header, file_records in read_sample_records(directory):
            if (header.client_name, header.batch_size) != (name, self.history.batch_size):
                raise GpslError(
                    f"they belong to {header.client_name!r} with batch_size = {header.batch_size}"
                )
            files.append(file_records)
        return files


def divide_clients(row_counts: ArrayLike) -> list[range]:
    """Return consecutive ranges of clients. Without its last client, each has less than ROWS_PER_JOB rows."""
    job_indices = (np.cumsum(row_counts) - row_counts) // ROWS_PER_JOB
    bounds = [*np.unique(job_indices, return_index=True)[1].tolist(), len(job_indices)]
    return [range(start, stop) for start, stop in itertools.pairwise(bounds)]
