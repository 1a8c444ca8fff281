"""Reads and checks each client's records, segment by segment. Processes share the work of a large run."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from gpsl.audit.checks.chain_check import ChainCheck
from gpsl.audit.checks.record_scanner import FileIndex, Record, RecordScanner, ScannedFile
from gpsl.audit.checks.sample_check import SampleCheck
from gpsl.audit.checks.sample_decoding import ClientSamples, SampleDecoder
from gpsl.audit.checks.uploaded_samples import UploadDecoder, UploadedSamples
from gpsl.audit.parallel import map_jobs
from gpsl.audit.replay.history import History
from gpsl.audit.replay.rank_replay import replay_indices
from gpsl.audit.replay.segments import Segment, Segments
from gpsl.audit.result import Findings
from gpsl.client.records import UPLOAD_FILE_PREFIX, SampleRecord
from gpsl.client.upload_records import UploadRecord, read_progress_records
from gpsl.errors import GpslError

ROWS_PER_JOB = 250_000
RECORD_COST_ROWS = 10
"""A record takes at least as long to check as this many rows."""


class _ClientEvidence(NamedTuple):
    """One client's evidence for one segment."""

    record_count: int
    """Of the records that need a chain. An upload before the run was initialized needs none."""
    samples: ClientSamples | None
    """None if the records are malformed."""
    uploaded_samples: UploadedSamples | None
    findings: Findings
    file_indices: dict[str, list[FileIndex]]
    """By file pattern, and only for segment 0."""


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
        self._file_indices: list[dict[str, list[FileIndex]]] = [{} for _ in self.history.client_names]
        self._segments = Segments(self.history)
        self._epoch_segments = list(map(self._find_epoch_segments, range(len(self.history.epochs) + 1)))
        """The segments of each epoch, and last those for the uploads of epochs that have not opened."""
        self._scanner = RecordScanner(
            "samples-*", msgspec.msgpack.Decoder(SampleRecord), self.history.batch_size, self._find_segments
        )
        self._upload_scanner = RecordScanner(
            f"{UPLOAD_FILE_PREFIX}-*",
            msgspec.msgpack.Decoder(UploadRecord),
            self.history.batch_size,
            self._find_upload_segments,
        )

    def check_records(self) -> None:
        for segment in self._segments:
            self.samples.check_segment(segment, self._iterate_samples(segment))

    def read_link_count(self, client: int, directory: Path) -> int:
        """Return the length of the client's chain as its last records state it."""
        indices = itertools.chain.from_iterable(self._file_indices[client].values())
        counts = [index.last_link_count for index in indices]
        try:  # Uploads precede their steps, so only these records state the links of stored windows.
            counts += [report.link_count for report in read_progress_records(directory)]
        except (OSError, GpslError, msgspec.DecodeError) as error:
            name = self.history.client_names[client]
            self.findings.add_missing_evidence(f"cannot read the records of client {name!r}: {error}")
        return max(counts, default=0)

    def has_seeded_orders(self) -> bool:
        """Read all records again. Return whether the seed determines each sample outside a head."""
        check, seed = replace(self, findings=Findings()), self.history.settings.training.get_order_seed()
        for segment in check._segments:
            row_positions = segment.row_positions
            for client, samples in enumerate(check._iterate_samples(segment)):
                for index in np.unique(samples.epochs).tolist() if samples else ():
                    epoch = self.history.epochs[index]
                    if not (samples and (allocation := epoch.allocations[client])):
                        return False
                    is_checked = (samples.epochs == index) & (
                        samples.rows >= epoch.first_row + epoch.borrowed.sum()
                    )
                    offsets = samples.rows[is_checked] - segment.rows.start
                    if (segment.row_clients[offsets] != client).any() or not np.array_equal(
                        samples.indices[is_checked],
                        replay_indices(allocation, seed, client, row_positions[offsets]),
                    ):
                        return False
        return True

    def _iterate_samples(self, segment: Segment) -> Iterator[ClientSamples | None]:
        """Yield in client order."""
        decoder = SampleDecoder(self.history, segment)
        uploads = UploadDecoder(self.history, segment) if segment.commits["is_stored"].any() else None
        row_count = len(segment.rows)  # Each segment forks its own processes, which must pay for that.
        max_record_count = min(row_count, len(segment.windows) * len(self.history.client_names))
        results = map_jobs(
            lambda clients: [self._read_client(segment, decoder, uploads, client) for client in clients],
            divide_clients(segment.row_counts),
            row_count + RECORD_COST_ROWS * max_record_count if self.directories else 0,
        )
        for client, evidence in enumerate(itertools.chain.from_iterable(results)):
            self.findings.add_findings(evidence.findings)
            self.record_counts[client] += evidence.record_count
            self._file_indices[client] |= evidence.file_indices
            if uploads and evidence.samples and (uploaded := evidence.uploaded_samples):
                self._add_restart_rows(client, uploaded)
                yield uploads.add_samples(evidence.samples, uploaded)
            else:
                yield evidence.samples
        if uploads:
            uploads.check_checksums(self.findings)

    def _add_restart_rows(self, client: int, uploaded: UploadedSamples) -> None:
        """Labels may change at the first row of each later file. The keys of other files are not negative."""
        for number in filter(None, np.unique(uploaded.file_numbers).tolist()):
            first_row = int(uploaded.rows[uploaded.file_numbers == number].min())
            self.samples.restart_rows.setdefault((client, -number), first_row)

    def _read_client(
        self, segment: Segment, decoder: SampleDecoder, uploads: UploadDecoder | None, client: int
    ) -> _ClientEvidence:
        name, findings = self.history.client_names[client], Findings()
        file_indices: dict[str, list[FileIndex]] = {}

        def read_files(scanner: RecordScanner[Record]) -> list[ScannedFile[Record]]:
            try:
                if segment.index:
                    indices = self._file_indices[client].get(scanner.file_pattern, [])
                    return [scanner.read_segment(index, segment.index) for index in indices]
                files = scanner.scan_directory(self.directories[client], name) if self.directories else []
            except (OSError, GpslError, msgspec.DecodeError) as error:
                findings.add_missing_evidence(f"cannot read the records of client {name!r}: {error}")
                return []
            file_indices[scanner.file_pattern] = [file.file_index for file in files]
            return files

        files = read_files(self._scanner)
        needs_uploads = uploads or any(segments.start == segment.index for segments in self._epoch_segments)
        upload_files = [file.records for file in read_files(self._upload_scanner)] if needs_uploads else []
        for file in files:
            self.chains.check_weights(name, file.records, findings)
        record_by_epoch = {r.epoch: r for records in upload_files for r in records}
        new_epochs = {
            e for e, r in record_by_epoch.items() if self._find_upload_segments([r]).start == segment.index
        }
        new_uploads = [record for records in upload_files for record in records if record.epoch in new_epochs]
        self.chains.check_uploaded_weights(name, new_uploads, findings)
        return _ClientEvidence(
            sum(len(file.records) for file in files) + sum(record.link_count > 0 for record in new_uploads),
            decoder.decode_records(client, files, findings),
            uploads.decode_records(client, upload_files, findings) if uploads else None,
            findings,
            file_indices,
        )

    def _find_upload_segments(self, records: list[UploadRecord]) -> range:
        """Any row of an epoch may have any rank, so a record belongs to all segments of its epoch."""
        epochs = [record.epoch for record in records]
        first, last = (
            self._epoch_segments[min(max(epoch, 0), len(self.history.epochs))]
            for epoch in (min(epochs), max(epochs))
        )
        return range(first.start, last.stop)

    def _find_epoch_segments(self, epoch: int) -> range:
        history = self.history
        start_row, stop_row = (
            history.epochs[index].first_row if index < len(history.epochs) else len(history.row_clients)
            for index in (epoch, epoch + 1)
        )
        steps = np.array([start_row, max(start_row, stop_row - 1)]) // history.batch_size
        first, last = (np.searchsorted(history.window_steps, steps, "right") - 1).tolist()
        return range(self._segments.find_segment(first), self._segments.find_segment(last) + 1)

    def _find_segments(self, records: list[SampleRecord]) -> range:
        windows = [record.window for record in records]
        return range(self._segments.find_segment(min(windows)), self._segments.find_segment(max(windows)) + 1)


def divide_clients(row_counts: ArrayLike) -> list[range]:
    """Return consecutive ranges of clients. Without its last client, each has less than ROWS_PER_JOB rows."""
    job_indices = (np.cumsum(row_counts) - row_counts) // ROWS_PER_JOB
    bounds = [*np.unique(job_indices, return_index=True)[1].tolist(), len(job_indices)]
    return [range(start, stop) for start, stop in itertools.pairwise(bounds)]
