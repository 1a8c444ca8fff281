"""Checks P3: each client's chain against the ledger's, and the weights that the client received."""

import contextlib
import functools
import os
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np

from gpsl.audit.replay import segments
from gpsl.audit.replay.history import History
from gpsl.audit.result import Findings
from gpsl.client.records import CHAIN_FILE_NAME, SampleRecord, get_previous_run_path
from gpsl.client.upload_records import UploadRecord
from gpsl.ledger.chain import LINK_BYTES, MAGIC, count_valid_links, decode_links


def measure_chain_sizes(records_directory: Path) -> dict[Path, int]:
    """Return the bytes of each chain file. `ChainCheck` reports those that are unreadable."""
    sizes = {}
    for path in records_directory.glob(f"*/*/{CHAIN_FILE_NAME}*"):
        with contextlib.suppress(OSError):
            sizes[path] = path.stat().st_size
    return sizes


class ChainCheck:
    def __init__(
        self, history: History, findings: Findings, earlier_chain_sizes: Mapping[Path, int] | None
    ) -> None:
        """`earlier_chain_sizes` were measured before the ledger was read, so it must have those links.

        They are None unless the ledger is a live cluster's, whose run may be continued during the audit.
        """
        self._earlier_chain_sizes = earlier_chain_sizes or {}
        self._may_continue = earlier_chain_sizes is not None and not (
            history.is_stopped or history.abandonment
        )
        self._is_final = history.is_finished and not self._may_continue
        self.chain_count = 0
        self._findings = findings
        self._history = history
        self._planned_versions: Sequence[int] = history.schedule.weights_versions if history.schedule else []
        self._later_links = b""
        """What clients saw after the ledger was copied."""
        self._get_weights_digest = functools.lru_cache(2 * segments.MAX_SEGMENT_WINDOWS)(
            self._read_weights_digest
        )

    def check_chains(self, name: str, directory: Path) -> int:
        """Return the longest chain's link count. Copies from before a disk was wiped count too."""
        try:
            paths = sorted(directory.glob(f"{CHAIN_FILE_NAME}*"))
            return max((self._check_chain(name, path) for path in paths), default=0)
        except OSError as error:
            self._findings.add_missing_evidence(f"cannot read the records of client {name!r}: {error}")
            return 0

    def check_lost_runs(self) -> None:
        """Report each run with commits that follows this one, which must be the ledger's last."""
        lost_runs: dict[str, str] = {}
        for path, size in sorted(self._earlier_chain_sizes.items()):
            marker_path = get_previous_run_path(path.parent, self._history.run_id)
            if size >= len(MAGIC) + 2 * LINK_BYTES and os.path.exists(marker_path):
                lost_runs.setdefault(path.parent.name, path.parent.parent.name)
        for run_id, name in lost_runs.items():
            self._findings.add_violation(
                "P3",
                f"client {name!r} saw commits of the next run {run_id}, which the cluster's ledger lacks",
            )

    def _check_chain(self, name: str, path: Path) -> int:
        content = path.read_bytes() if path.is_file() else b""
        if not content.startswith(MAGIC):
            return 0
        self.chain_count += 1
        links = content[len(MAGIC) : len(content) - (len(content) - len(MAGIC)) % LINK_BYTES]
        if not self._is_final:
            self._check_lost_commits(name, content[len(MAGIC) : self._earlier_chain_sizes.get(path, 0)])
        if not links.startswith(expected_links := self._read_links(0, len(links) // LINK_BYTES)):
            self._report_difference(name, links, expected_links)
        elif len(links) > len(expected_links):
            self._extend_chain(name, expected_links[-32:], links[len(expected_links) :])
        return len(links) // LINK_BYTES

    def check_weights(self, name: str, records: list[SampleRecord], findings: Findings) -> None:
        """Check all `records`: an obsolete attempt must not see uncommitted weights either."""
        planned, commit_count = self._planned_versions, len(self._history.commits)
        link_count = len(self._history.chain) + len(self._later_links) // LINK_BYTES
        for record in records:
            version = record.weights_version
            # A continuation after the ledger's last commit may have planned the window again.
            has_known_plan = not (self._may_continue and record.window >= commit_count < record.link_count)
            if version >= record.link_count or (version >= link_count and self._is_final):
                problem = "before its commit"
            elif (
                has_known_plan
                and record.window < len(planned)
                and version != planned[record.window]
                and not self._was_discarded(record)
            ):
                problem = f"instead of version {planned[record.window]}"
            elif (
                has_known_plan
                and record.window >= len(planned) > 0
                and version <= commit_count
                and not self._was_discarded(record)
            ):
                problem = "before the window was planned"
            elif 0 <= version < link_count and record.weights_digest != self._get_weights_digest(version):
                problem = "with other weights than the committed ones"
            else:
                continue
            findings.add_violation(
                "P3", f"for window {record.window}, client {name!r} received version {version} {problem}"
            )

    def check_uploaded_weights(self, name: str, records: list[UploadRecord], findings: Findings) -> None:
        """Any committed version is valid here. `UploadDecoder` compares it with that of each row's window."""
        link_count = len(self._history.chain) + len(self._later_links) // LINK_BYTES
        for record in records:
            version = record.weights_version
            if not 0 <= version < record.link_count or (version >= link_count and self._is_final):
                problem = "before its commit"
            elif version < link_count and record.weights_digest != self._get_weights_digest(version):
                problem = "with other weights than the committed ones"
            else:
                continue
            findings.add_violation(
                "P3", f"for epoch {record.epoch}, client {name!r} received version {version} {problem}"
            )

    def _read_links(self, first_index: int, link_count: int) -> bytes:
        """Return up to `link_count` links of the ledger's chain, extended by what clients saw later."""
        links = self._history.chain.read_links(first_index, link_count)
        start = max(0, first_index - len(self._history.chain)) * LINK_BYTES
        return links + self._later_links[start : start + link_count * LINK_BYTES - len(links)]

    def _read_weights_digest(self, version: int) -> bytes:
        return next(decode_links(self._read_links(version, 1))).weights_digest

    def _was_discarded(self, record: SampleRecord) -> bool:
        """Return whether `record` is of an obsolete attempt on a plan that a continuation replaced."""
        schedule, window = self._history.schedule, record.window
        was_planned = schedule and (window, record.weights_version) in schedule.discarded_versions
        return (
            bool(was_planned) and record.attempt not in self._history.commits[window : window + 1]["attempt"]
        )

    def _check_lost_commits(self, name: str, earlier_links: bytes) -> None:
        chain = self._history.chain
        last_hash = chain[-1:].tobytes()[-32:] or self._history.run_id
        if lost_count := count_valid_links(last_hash, earlier_links[len(chain) * LINK_BYTES :]):
            self._findings.add_violation(
                "P3", f"client {name!r} saw {lost_count:,} commits that the cluster's ledger lacks"
            )

    def _report_difference(self, name: str, links: bytes, expected_links: bytes) -> None:
        seen = np.frombuffer(links, np.uint8, len(expected_links))
        # The file is not fsynced, so a power loss can leave zero-filled ranges.
        offsets = np.flatnonzero((seen != np.frombuffer(expected_links, np.uint8)) & (seen != 0))
        if len(offsets):
            source = (
                "the ledger's" if offsets[0] // LINK_BYTES < len(self._history.chain) else "another client's"
            )
            self._findings.add_violation(
                "P3", f"the chain of client {name!r} differs from {source} at link {offsets[0] // LINK_BYTES}"
            )

    def _extend_chain(self, name: str, last_hash: bytes, links: bytes) -> None:
        valid_count = count_valid_links(last_hash or self._history.run_id, links)
        if valid_count and self._is_final:
            self._findings.add_violation(
                "P3", f"client {name!r} saw {valid_count} commits after the last one of the finished run"
            )
            return
        self._later_links += links[: valid_count * LINK_BYTES]
