"""Checks P3: each client's chain against the ledger's, and the weights that the client received."""

import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

import numpy as np

from gpsl.audit.replay.history import History
from gpsl.audit.result import Findings
from gpsl.client.records import CHAIN_FILE_NAME, SampleRecord, get_previous_run_path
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
        self._planned_versions = history.schedule.weights_versions if history.schedule else []
        self._links = bytes(history.chain)
        """The ledger's chain, extended by what clients saw after the ledger was copied."""
        self._weights_digests = [link.weights_digest for link in decode_links(self._links)]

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
        if not self._links.startswith(links[: len(self._links)]):
            self._report_difference(name, links)
        elif len(links) > len(self._links):
            self._extend_chain(name, links[len(self._links) :])
        return len(links) // LINK_BYTES

    def check_weights(self, name: str, records: list[SampleRecord], findings: Findings) -> None:
        """Check all `records`: an obsolete attempt must not see uncommitted weights either."""
        digests, planned = self._weights_digests, self._planned_versions
        for record in records:
            version = record.weights_version
            has_known_plan = not self._may_be_replanned(record)
            if version >= record.link_count or (version >= len(digests) and self._is_final):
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
                and version <= len(self._history.commits)
                and not self._was_discarded(record)
            ):
                problem = "before the window was planned"
            elif 0 <= version < len(digests) and record.weights_digest != digests[version]:
                problem = "with other weights than the committed ones"
            else:
                continue
            findings.add_violation(
                "P3", f"for window {record.window}, client {name!r} received version {version} {problem}"
            )

    def _may_be_replanned(self, record: SampleRecord) -> bool:
        """Return whether a continuation after the ledger's last commit may have planned `record`."""
        commit_count = len(self._history.commits)
        return self._may_continue and record.window >= commit_count and record.link_count > commit_count

    def _was_discarded(self, record: SampleRecord) -> bool:
        """Return whether `record` is of an obsolete attempt on a plan that a continuation replaced."""
        schedule, commits = self._history.schedule, self._history.commits
        is_committed = (
            record.window < len(commits) and commits[record.window].window.attempt == record.attempt
        )
        was_planned = schedule and (record.window, record.weights_version) in schedule.discarded_versions
        return bool(was_planned and not is_committed)

    def _check_lost_commits(self, name: str, earlier_links: bytes) -> None:
        chain = self._history.chain
        last_hash = bytes(chain[-32:]) or self._history.run_id
        if lost_count := count_valid_links(last_hash, earlier_links[len(chain) :]):
            self._findings.add_violation(
                "P3", f"client {name!r} saw {lost_count:,} commits that the cluster's ledger lacks"
            )

    def _report_difference(self, name: str, links: bytes) -> None:
        length = min(len(links), len(self._links))
        seen = np.frombuffer(links, np.uint8, length)
        # The file is not fsynced, so a power loss can leave zero-filled ranges.
        offsets = np.flatnonzero((seen != np.frombuffer(self._links, np.uint8, length)) & (seen != 0))
        if len(offsets):
            source = "the ledger's" if offsets[0] < len(self._history.chain) else "another client's"
            self._findings.add_violation(
                "P3", f"the chain of client {name!r} differs from {source} at link {offsets[0] // LINK_BYTES}"
            )

    def _extend_chain(self, name: str, links: bytes) -> None:
        valid_count = count_valid_links(self._links[-32:] or self._history.run_id, links)
        if valid_count and self._is_final:
            self._findings.add_violation(
                "P3", f"client {name!r} saw {valid_count} commits after the last one of the finished run"
            )
            return
        self._links += links[: valid_count * LINK_BYTES]
        self._weights_digests += [link.weights_digest for link in decode_links(links)][:valid_count]
