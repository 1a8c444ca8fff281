"""Safety properties, checked on what each replica delivers to its application."""

from collections import Counter
from itertools import combinations, pairwise

from gpsl.consensus.interface import Committed, ConsensusStatus
from gpsl.storage.blobs import BLOB_DIRECTORY, BlobError, load_blob

CHANGE_KINDS = ["changes that add replicas", "changes that remove replicas", "changes that replace replicas"]


class SafetyViolation(AssertionError):
    pass


class LivenessViolation(AssertionError):
    pass


class HistoryChecker:
    def __init__(self, replicas):
        self.replica_sets = [(0, replicas)]
        """Each committed set, with the index of its entry."""
        self.committed_entries = []
        self.leader_names = {}
        self.has_one_history = True
        self._ready_terms = set()

    def check_output(self, process, output):
        if isinstance(output, Committed):
            for entry in output.entries:
                self._check_entry(process, entry)
        elif (
            isinstance(output, ConsensusStatus)
            and output.role == "leader"
            and output.term not in self._ready_terms
        ):
            self._ready_terms.add(output.term)
            self._check_ready_leader(process, output.term)

    def check_election(self, process, term):
        """Election Safety. A restarted replica is another process, and must not lead the term again."""
        if term not in self.leader_names and term > max(self.leader_names, default=0):
            self._check_leader_completeness(process)
        if self.leader_names.setdefault(term, process.name) != process.name:
            raise SafetyViolation(f"{self.leader_names[term]} and {process.name} both lead term {term}")

    def check_conflicts(self, process):
        raft = process.replica.raft
        # A recovering replica may hear from a deposed leader before it learns of the newer term.
        has_conflict = raft.recovery._conflicting_ids if raft.recovery else raft._conflict_time is not None
        if has_conflict and self.has_one_history:
            raise SafetyViolation(f"a peer of {process.name} conflicts with an entry that was committed")

    def discard_history(self, entry_count):
        """Only the first `entry_count` entries stay, as after an override or a restore of all replicas."""
        del self.committed_entries[entry_count:]
        self.leader_names.clear()
        self.has_one_history = False

    def count_changes(self):
        voter_sets = [set(replicas.voter_ids) for _, replicas in self.replica_sets]
        addition, removal, replacement = CHANGE_KINDS
        return Counter(
            addition if old < new else removal if old > new else replacement
            for old, new in pairwise(voter_sets)
            if old != new
        )

    def get_referenced_blobs(self, last_index=None):
        counts = Counter()
        for entry in self.committed_entries[:last_index]:
            counts.update(entry.added_blobs)
            counts.subtract(entry.released_blobs)
        return {digest for digest, count in counts.items() if count > 0}

    def _check_entry(self, process, entry):
        """State Machine Safety, and delivery without gaps."""
        if entry.index != process.delivered_index + 1:
            raise SafetyViolation(
                f"{process.name} delivered index {entry.index} after {process.delivered_index}"
            )
        process.delivered_index = entry.index
        if entry.index > len(self.committed_entries):
            self.committed_entries.append(entry)
            if entry.replicas:
                self._check_quorum_intersection(self.replica_sets[-1][1], entry.replicas)
                self.replica_sets.append((entry.index, entry.replicas))
        elif entry != (expected_entry := self.committed_entries[entry.index - 1]):
            raise SafetyViolation(f"{process.name} delivered {entry}, but {expected_entry} was committed")

    def _check_quorum_intersection(self, previous, replicas):
        """Replicas use both sets at the same time."""
        replica_ids = {*previous.addresses, *replicas.addresses}
        for count in range(len(previous.addresses)):
            for quorum in filter(previous.is_quorum, combinations(previous.addresses, count + 1)):
                if replicas.is_quorum(replica_ids.difference(quorum)):
                    raise SafetyViolation(f"a set with a quorum disjoint from {quorum} was committed")

    def _check_leader_completeness(self, process):
        for entry in self.committed_entries[-1:]:
            if not process.replica.log.has_position((entry.term, entry.index, entry.term_nonce)):
                raise SafetyViolation(f"{process.name} leads without {entry}, which was committed")

    def _check_ready_leader(self, process, term):
        index = process.delivered_index
        if index == 0 or self.committed_entries[index - 1].term != term:
            raise SafetyViolation(f"{process.name} is ready before an entry of its term {term} was delivered")
        self.check_blobs(process, self.get_referenced_blobs(index))

    def check_blobs(self, process, digests):
        blob_files = process.node.file_system.directories.get(BLOB_DIRECTORY, {}).values()
        if not any(file.is_corrupt or file.bad_sectors for file in blob_files):
            for digest in digests:
                try:
                    with process.node.file_system.suspend_read_errors() as file_system:
                        load_blob(file_system, digest)
                except BlobError as error:
                    raise SafetyViolation(f"{process.name} leads, but {error}") from error
