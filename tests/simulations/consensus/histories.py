"""One seed: all replicas are restored from backups, and a minority returns with the discarded history."""

from contextlib import contextmanager, nullcontext
from random import Random
from unittest import mock

from gpsl.consensus.raft.leader import Leader
from tests.simulations.consensus.applications import BlobWorkload
from tests.simulations.consensus.checker import SafetyViolation
from tests.simulations.consensus.cluster import Cluster
from tests.simulations.consensus.faults import FaultInjector


class UniquePayloadWorkload(BlobWorkload):
    """The ledger's payloads differ by their timestamps. These differ by whitespace, which `int` ignores."""

    def propose(self, payload, *blobs):
        return super().propose(payload + bytes(self.process.random.choices(b" \t\n\r", k=16)), *blobs)


class LosslessFaultInjector(FaultInjector):
    def _can_damage(self, node):
        return False

    def _corrupt_every_log(self, _):
        """The replicas with the discarded history have no copy of the later records."""


def back_up_cluster(cluster):
    return [node.file_system.take_snapshot() for node in cluster.nodes], len(
        cluster.checker.committed_entries
    )


def restore_cluster(cluster, backup):
    snapshots, entry_count = backup
    for node, snapshot in zip(cluster.nodes, snapshots, strict=True):
        node.replace_disk(snapshot)
    cluster.scheduler.run_for(1)  # No connection outlives the processes.
    cluster.checker.discard_history(entry_count)
    cluster.start()


def expect_exclusion(cluster, nodes):
    """These replicas deliver another history. Return a function that ends the expectation."""
    checker = cluster.checker
    check_output = checker.check_output

    def check_role(process, output):
        if process.node not in nodes:
            check_output(process, output)
        elif getattr(output, "role", "recovering") != "recovering":
            raise SafetyViolation(f"{process.name} is a {output.role} with another history")

    checker.check_output = check_role
    return lambda: setattr(checker, "check_output", check_output)


@contextmanager
def omit_term_nonces():
    """As release 0.3.0 did."""
    with mock.patch.object(Leader, "_term_nonce", property(lambda _: 0, lambda *_: None), create=True):
        yield


def run_history_seed(seed, is_tracing=False):
    cluster = Cluster(seed, Random(seed).choice([3, 5]), UniquePayloadWorkload, is_tracing=is_tracing)
    random, entries = cluster.random, cluster.checker.committed_entries

    def commit_entries():
        entry_count = len(entries) + random.randint(1, 20)
        cluster.wait_until(lambda: len(entries) >= entry_count)

    def extend_history():
        for _ in range(random.randrange(3)):
            commit_entries()
            (cluster.get_leader() or cluster.nodes[0]).crash_and_restart()
        for _ in range(2):
            commit_entries()
            cluster.wait_for_convergence()
            cluster.scheduler.run_for(2)

    is_upgraded = random.random() < 0.4
    with omit_term_nonces() if is_upgraded else nullcontext():
        cluster.start()
        if random.random() < 0.7:  # Otherwise the histories are those of two clusters.
            extend_history()
        backup = back_up_cluster(cluster)
        extend_history()
        discarded_snapshots, _ = back_up_cluster(cluster)
        restore_cluster(cluster, backup)
        extend_history()
    if is_upgraded:
        for node in cluster.nodes:
            node.kill()
        if random.random() < 0.5:
            cluster.start()
            extend_history()

    nodes = random.sample(cluster.nodes, random.randint(1, len(cluster.nodes) // 2))
    end_exclusion = expect_exclusion(cluster, nodes)
    for node in nodes:
        node.replace_disk(discarded_snapshots[node.replica_id])
    if random.random() < 0.5:
        for node in cluster.nodes:
            node.kill()
    cluster.start()
    faults = LosslessFaultInjector(cluster)
    cluster.scheduler.run_for(random.choice([0, 15]))
    faults.clear_faults()
    cluster.wait_until(lambda: all(node.get_role() and node.process.status.has_diverged for node in nodes))
    commit_entries()
    end_exclusion()
    for node in nodes:
        node.replace_disk()
    cluster.start()
    cluster.wait_for_convergence()
