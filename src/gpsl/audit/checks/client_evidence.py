"""Reads and checks each client's records, segment by segment. Processes share the work of a large run."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from gpsl.audit.checks.chain_check import ChainCheck
from gpsl.audit.checks.record_scanner import FileIndex, RecordScanner, ScannedFile
from gpsl.audit.checks.sample_check import SampleCheck
from gpsl.audit.checks.sample_decoding import ClientSamples, SampleDecoder
from gpsl.audit.parallel import map_jobs
from gpsl.audit.replay.history import History
from gpsl.audit.replay.segments import Segment, Segments
from gpsl.audit.result import Findings
from gpsl.client.records import SampleRecord
from gpsl.errors import GpslError

ROWS_PER_JOB = 250_000


class _ClientEvidence(NamedTuple):
    """One client's evidence for one segment."""

    record_count: int
    samples: ClientSamples | None
    """None if the records are malformed."""
    findings: Findings
    file_indices: list[FileIndex]
    """Only for segment 0."""


@dataclass
class EvidenceCheck:
    history: History
    chains: ChainCheck
    samples: SampleCheck
    findings: Findings
    directories: list[Path] | None
    """Each client's records of this run."""

    def __post_init__(self) -> None:
        self.record_counts = [0] * len(self.history.client_names)
        self._file_indices: list[list[FileIndex]] = [[] for _ in self.history.client_names]
        self._segments = Segments(self.history)
        self._scanner = RecordScanner(
            "samples-*", msgspec.msgpack.Decoder(SampleRecord), self.history.batch_size, self._find_segments
        )

    def check_records(self) -> None:
        for segment in self._segments:
            self.samples.check_segment(segment, self._iterate_samples(segment))

    def _iterate_samples(self, segment: Segment) -> Iterator[ClientSamples | None]:
        """Yield in client order."""
        decoder = SampleDecoder(self.history, segment)
        results = map_jobs(
            lambda clients: [self._read_client(segment, decoder, client) for client in clients],
            divide_clients(segment.row_counts),
            len(self.history.row_clients) if self.directories else 0,
        )
        for client, evidence in enumerate(itertools.chain.from_iterable(results)):
            self.findings.add_findings(evidence.findings)
            self.record_counts[client] += evidence.record_count
            self._file_indices[client] += evidence.file_indices
            yield evidence.samples

    def _read_client(self, segment: Segment, decoder: SampleDecoder, client: int) -> _ClientEvidence:
        name, findings = self.history.client_names[client], Findings()
        files: list[ScannedFile[SampleRecord]] = []
        try:
            if segment.index:
                files = [
                    self._scanner.read_segment(file, segment.index) for file in self._file_indices[client]
                ]
            elif self.directories:
                files = self._scanner.scan_directory(self.directories[client], name)
        except (OSError, GpslError, msgspec.DecodeError) as error:
            findings.add_missing_evidence(f"cannot read the records of client {name!r}: {error}")
        for file in files:
            self.chains.check_weights(name, file.records, findings)
        return _ClientEvidence(
            sum(len(file.records) for file in files),
            decoder.decode_records(client, files, findings),
            findings,
            [] if segment.index else [file.file_index for file in files],
        )

    def _find_segments(self, records: list[SampleRecord]) -> range:
        windows = [record.window for record in records]
        return range(self._segments.find_segment(min(windows)), self._segments.find_segment(max(windows)) + 1)


def divide_clients(row_counts: ArrayLike) -> list[range]:
    """Return consecutive ranges of clients. Without its last client, each has less than ROWS_PER_JOB rows."""
    job_indices = (np.cumsum(row_counts) - row_counts) // ROWS_PER_JOB
    bounds = [*np.unique(job_indices, return_index=True)[1].tolist(), len(job_indices)]
    return [range(start, stop) for start, stop in itertools.pairwise(bounds)]
