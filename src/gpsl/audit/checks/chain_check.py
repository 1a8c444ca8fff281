"""Checks P3: each client's chain against the ledger's, and the weights that the client received."""

import contextlib
import functools
from collections.abc import Mapping, Sequence
from pathlib import Path

from gpsl.audit.replay import segments
from gpsl.audit.replay.history import History
from gpsl.audit.result import Findings
from gpsl.client.records import CHAIN_FILE_NAME, RECORDED_DIGEST_BYTES, SampleRecord
from gpsl.client.upload_records import UploadRecord
from gpsl.ledger.chain import (
    HASH_BYTES,
    LINK_BYTES,
    WEIGHTS_DIGEST_SLICE,
    ChainError,
    ChainFile,
    count_valid_links,
    find_first_invalid_link,
    iterate_pages,
    read_link,
)


def measure_chain_sizes(records_directory: Path) -> dict[Path, int]:
    """Return the link count of each chain file, and 0 for a run's missing or unreadable one."""
    sizes = dict.fromkeys((path / CHAIN_FILE_NAME for path in records_directory.glob("*/*/")), 0)
    return sizes | {path: _count_links(path) for path in records_directory.glob(f"*/*/{CHAIN_FILE_NAME}*")}


def _count_links(path: Path) -> int:
    with contextlib.suppress(OSError, ChainError):
        return ChainFile(path).get_link_count() if path.is_file() else 0
    return 0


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
        self.unverified_names: set[str] = set()
        """The clients with a damaged or truncated chain."""
        self._findings = findings
        self._history = history
        self._planned_versions: Sequence[int] = history.schedule.weights_versions if history.schedule else []
        self._link_count = len(history.chain)
        self._later_links: dict[int, bytes] = {}
        """By index, those that clients saw after the ledger was copied."""
        self._later_prefix_hashes: dict[int, bytes] = {}
        """Likewise, the chain hashes of the links that end a client's `ChainPrefix`."""
        self._earlier_link_counts: dict[Path, int] = {}
        """By directory, because a client's head may have joined its history since."""
        for path, link_count in sorted(self._earlier_chain_sizes.items(), key=lambda item: item[1]):
            self._earlier_link_counts[path.parent] = link_count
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

    def check_link_count(self, name: str, directory: Path, link_count: int, recorded_count: int) -> None:
        """`link_count` is the result of `check_chains`. The client's records state `recorded_count` links."""
        if not 0 < link_count < recorded_count or name in self.unverified_names:
            return
        paths = directory.glob(f"{CHAIN_FILE_NAME}*")  # A running client may have added links since.
        if max(map(_count_links, paths), default=0) < recorded_count:
            self._report_damage(name, f"has {link_count:,} links, but its records state {recorded_count:,}")

    def _report_damage(self, name: str, problem: str) -> None:
        self.unverified_names.add(name)
        self._findings.add_missing_evidence(f"the chain of client {name!r} {problem}", "P3")

    def _check_chain(self, name: str, path: Path) -> int:
        try:
            chain = ChainFile(path) if path.is_file() else None
        except ChainError as error:
            self._report_damage(name, f"is unreadable in {path}: {error}")
            return 0
        if chain is None:
            return 0
        self.chain_count += 1
        link_count = chain.get_link_count()
        if link_count <= self._link_count and self._find_difference(chain, link_count) is None:
            return link_count
        link_count = self._count_intact_links(name, path, chain)
        if (index := self._find_difference(chain, link_count)) is not None:
            source = "the ledger's" if index < self._link_count else "another client's"
            relation = "at or before" if index < chain.prefix.link_count else "at"
            self._findings.add_violation(
                "P3", f"the chain of client {name!r} differs from {source} {relation} link {index}"
            )
        elif link_count > self._link_count:
            self._add_later_links(name, chain, link_count, self._earlier_link_counts.get(path.parent, 0))
        return link_count

    def _count_intact_links(self, name: str, path: Path, chain: ChainFile) -> int:
        """A link that fails its own hash is no evidence of another history, unless it follows a gap."""
        link_count = chain.get_link_count()
        index = min(find_first_invalid_link(chain, self._history.run_id), link_count)
        if index == link_count:
            return link_count
        steps = self._history.window_steps
        link_index = int(steps.searchsorted(min(read_link(chain, index).completed_steps, int(steps[-1]))))
        if link_index != index and chain.read_links(index, 1) == self._get_link(link_index):
            return index + 1
        self._report_damage(name, f"is corrupt from link {index:,} on, in {path}")
        return index

    def check_weights(self, name: str, records: list[SampleRecord], findings: Findings) -> None:
        """Check all `records`: an obsolete attempt must not see uncommitted weights either."""
        planned, commit_count = self._planned_versions, len(self._history.commits)
        for record in records:
            version = record.weights_version
            digest = self._get_weights_digest(version)
            # A continuation after the ledger's last commit may have planned the window again.
            has_known_plan = not (self._may_continue and record.window >= commit_count < record.link_count)
            if version >= record.link_count or (version >= self._link_count and self._is_final):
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
            elif digest and record.weights_digest not in (digest[:RECORDED_DIGEST_BYTES], digest):
                problem = "with other weights than the committed ones"
            else:
                continue
            findings.add_violation(
                "P3", f"for window {record.window}, client {name!r} received version {version} {problem}"
            )

    def check_uploaded_weights(self, name: str, records: list[UploadRecord], findings: Findings) -> None:
        """Any committed version is valid here. `UploadDecoder` compares it with that of each row's window."""
        for record in records:
            version = record.weights_version
            if version == 0 and record.weights_digest in self._history.published_digests:
                continue
            if not 0 <= version < record.link_count or (version >= self._link_count and self._is_final):
                problem = "before its commit"
            elif self._get_weights_digest(version) not in (record.weights_digest, b""):
                problem = "with other weights than the committed ones"
            else:
                continue
            findings.add_violation(
                "P3", f"for epoch {record.epoch}, client {name!r} received version {version} {problem}"
            )

    def _read_weights_digest(self, version: int) -> bytes:
        """Return nothing if the link is unknown."""
        return self._get_link(version)[WEIGHTS_DIGEST_SLICE]

    def _was_discarded(self, record: SampleRecord) -> bool:
        """Return whether `record` is of an obsolete attempt on a plan that a continuation replaced."""
        schedule, window = self._history.schedule, record.window
        was_planned = schedule and (window, record.weights_version) in schedule.discarded_versions
        return (
            bool(was_planned) and record.attempt not in self._history.commits[window : window + 1]["attempt"]
        )

    def _get_link(self, index: int) -> bytes:
        """Return the link of the ledger or of an earlier client, or nothing."""
        return (
            self._history.chain.read_links(index, 1)
            if 0 <= index < self._link_count
            else self._later_links.get(index, b"")
        )

    def _get_link_suffix(self, index: int) -> bytes:
        """Return what is known of the link: all of it, its chain hash or nothing."""
        return self._get_link(index) or self._later_prefix_hashes.get(index, b"")

    def _find_difference(self, chain: ChainFile, link_count: int) -> int | None:
        """Return the index of the first differing link. A prefix's hash covers all links that it replaces."""
        first_index = chain.prefix.link_count
        if (link := self._get_link_suffix(first_index - 1)) and link[-HASH_BYTES:] != chain.prefix.chain_hash:
            return first_index - 1
        for links in iterate_pages(chain, first_index, link_count):
            if links != self._history.chain.read_links(first_index, len(links) // LINK_BYTES):
                for index, offset in enumerate(range(0, len(links), LINK_BYTES), first_index):
                    expected = self._get_link_suffix(index)
                    seen = links[offset + LINK_BYTES - len(expected) : offset + LINK_BYTES]
                    if seen != expected:
                        return index
            first_index += len(links) // LINK_BYTES
        return None

    def _add_later_links(self, name: str, chain: ChainFile, link_count: int, earlier_link_count: int) -> None:
        """Check the links after the ledger's end. `earlier_link_count` was measured before it was read."""
        first_index, previous_hash = chain.prefix.link_count, chain.prefix.chain_hash
        if first_index < self._link_count:
            first_index, previous_hash = self._link_count, self._get_link(self._link_count - 1)[-HASH_BYTES:]
        links = chain.read_links(first_index, link_count - first_index)
        stop = first_index + count_valid_links(previous_hash or self._history.run_id, links)
        if self._is_final:
            if later_count := stop - self._link_count:
                self._findings.add_violation(
                    "P3", f"client {name!r} saw {later_count} commits after the last one of the finished run"
                )
            return
        if (lost_count := min(stop, earlier_link_count) - self._link_count) > 0:
            self._findings.add_violation(
                "P3", f"client {name!r} saw {lost_count:,} commits that the cluster's ledger lacks"
            )
        self._later_prefix_hashes[first_index - 1] = previous_hash
        for index in range(first_index, stop):
            offset = (index - first_index) * LINK_BYTES
            self._later_links[index] = links[offset : offset + LINK_BYTES]
