"""Applications that exercise the consensus layer alone."""

import hashlib

from gpsl.consensus.interface import (
    Committed,
    ConfirmLeadership,
    ConsensusStatus,
    LeadershipConfirmed,
    Propose,
    ReplicasChanged,
    ReplicateBlobs,
    ReportHealth,
    Subscribe,
)
from tests.simulations.consensus.checker import SafetyViolation

REPORT_INTERVAL = 0.5


def build_blobs(contents):
    return [(hashlib.sha256(content).digest(), memoryview(content)) for content in contents]


class ManualApplication:
    """Proposes only when a test tells it to."""

    def __init__(self, process):
        self.process = process
        self.payloads = []
        process.send_message(Subscribe(0))

    def handle_output(self, output):
        if isinstance(output, Committed):
            self.payloads += [entry.payload for entry in output.entries if entry.payload]

    def propose(self, payload, contents=(), released_blobs=(), kept_blobs=()):
        blobs = [*build_blobs(contents), *((digest, None) for digest in kept_blobs)]
        term = self.process.status.term
        self.process.send_message(Propose(term, payload, blobs, list(released_blobs)))
        return [digest for digest, _ in blobs]

    def replicate_blobs(self, contents):
        self.process.send_message(ReplicateBlobs(self.process.status.term, build_blobs(contents)))


class BlobWorkload(ManualApplication):
    """As leader, proposes numbered entries that add and release blobs, some with equal content."""

    def __init__(self, process, is_active=lambda: True, mean_interval=0.25):
        super().__init__(process)
        self._is_active = is_active
        self._mean_interval = mean_interval
        self._references = []
        self._entry_count = 0
        self._leader_term = None

    def handle_output(self, output):
        if isinstance(output, Committed):
            for entry in output.entries:
                self._apply_entry(entry)
        elif isinstance(output, ReplicasChanged):
            pass
        elif output.role != "leader":
            self._leader_term = None
        elif output.term != self._leader_term:
            self._leader_term = output.term
            self._propose_entries(output.term, self._entry_count, list(self._references))

    def _apply_entry(self, entry):
        self._references += entry.added_blobs
        for digest in entry.released_blobs:
            self._references.remove(digest)
        if entry.payload:
            if int(entry.payload) != self._entry_count:
                raise SafetyViolation(
                    f"proposal {int(entry.payload)} committed in place of {self._entry_count}"
                )
            self._entry_count += 1

    def _propose_entries(self, term, number, references):
        random = self.process.random
        if term != self._leader_term or not self._is_active():
            return
        for _ in range(random.choice([1, 1, 1, 3])):
            if number >= self._entry_count + 12:
                break
            released_blobs = []
            while len(references) > random.randint(1, 4):
                released_blobs.append(references.pop(random.randrange(len(references))))
            contents = [self._draw_content() for _ in range(random.choice([0, 1, 1, 2]))]
            references += self.propose(b"%d" % number, contents, released_blobs)
            number += 1
        delay = random.expovariate(1 / self._mean_interval)
        self.process.coordinator.schedule(delay, self._propose_entries, term, number, references)

    def _draw_content(self):
        random = self.process.random
        return (
            b"x" * random.randrange(3) if random.random() < 0.2 else random.randbytes(random.randint(8, 80))
        )


class SupervisedWorkload(BlobWorkload):
    """Also reports its health, and checks that a confirmed read sees every entry committed before it."""

    def __init__(self, process, is_active):
        super().__init__(process, is_active)
        self._read_indices = [0]
        self._applied_index = 0
        process.coordinator.schedule(REPORT_INTERVAL, self._report_health)

    def handle_output(self, output):
        if isinstance(output, Committed | ConsensusStatus):
            super().handle_output(output)
        elif (
            isinstance(output, LeadershipConfirmed)
            and self._applied_index < self._read_indices[output.read_id]
        ):
            raise SafetyViolation(f"{self.process.name} confirms a stale read at index {self._applied_index}")

    def _apply_entry(self, entry):
        super()._apply_entry(entry)
        self._applied_index, replica = entry.index, self.process.replica
        if replica.raft.leader and entry.index == replica.log.commit_index:
            self.process.node.cluster.checker.check_blobs(self.process, entry.added_blobs)

    def _report_health(self):
        self.process.coordinator.schedule(REPORT_INTERVAL, self._report_health)
        self.process.send_message(ReportHealth(True))
        if self._leader_term is not None:
            self.process.send_message(ConfirmLeadership(len(self._read_indices)))
            self._read_indices.append(len(self.process.node.cluster.checker.committed_entries))


class EarlyBlobWorkload(SupervisedWorkload):
    """Also replicates blobs early after each proposal. The next one adds most; some are abandoned.

    Some of the blobs that an entry releases get a new reference from it, without their content.
    """

    _early_contents = ()

    def propose(self, payload, contents=(), released_blobs=()):
        random = self.process.random
        early_contents = [content for content in self._early_contents if random.random() < 0.8]
        kept_blobs = [digest for digest in released_blobs if random.random() < 0.3]
        digests = super().propose(payload, [*early_contents, *contents], released_blobs, kept_blobs)
        self._early_contents = [self._draw_content() for _ in range(random.randrange(3))]
        self.replicate_blobs(self._early_contents)
        return digests
