"""Random faults within the fault model: at most a minority of the replicas has lost data at any time,
or every replica has lost other log records.
"""

import errno
import itertools
from collections import defaultdict

from gpsl.consensus.interface import OverrideRecovery
from gpsl.transport.silence import INACTIVITY_TIMEOUT_S

OPERATOR_DELAY = 30.0


class FaultInjector:
    def __init__(self, cluster):
        self._cluster = cluster
        self._random = random = cluster.random
        self._snapshots = defaultdict(list)
        self._is_active = True
        self._mean_interval = random.choice([0.4, 1.0, 2.5])
        faults = [
            self._crash_replica,
            self._crash_at_write,
            self._cut_all_power,
            self._pause_replica,
            self._stop_process,
            self._partition_network,
            self._block_links,
            self.replace_disk,
            self._corrupt_file,
            self._corrupt_every_log,
            self._fill_disk,
            self._delay_disk,
        ]
        # Each seed has its own subset of faults, so that one kind does not always mask another.
        self._faults = random.sample(faults, random.randint(2, len(faults)))
        cluster.network.max_delay = random.choice([0.002, 0.02, 0.1])
        cluster.network.fault_probability = random.choice([0.0, 0.0, 0.01, 0.05])
        for node in cluster.nodes:
            node.max_disk_delay = random.choice([0.005, 0.03, 0.15])
        cluster.scheduler.schedule(random.uniform(0, 3), self._inject_faults)

    @property
    def is_active(self):
        return self._is_active

    def clear_faults(self):
        self._is_active = False
        self._cluster.network.clear_faults()
        for node in self._cluster.nodes:
            node.file_system.is_full = False
            node.file_system.operations_before_crash = None
            node.max_disk_delay = min(node.max_disk_delay, 0.05)
            if node.process is not None:
                node.process.resume()
                for subprocess in list(node.process.subprocesses.values()):
                    subprocess.resume()
            node.start()

    def _inject_faults(self):
        if self._is_active:
            delay = self._random.expovariate(1 / self._mean_interval)
            self._cluster.scheduler.schedule(delay, self._inject_faults)
            self.inject_fault()

    def inject_fault(self):
        if not self._is_active:
            return
        random, cluster = self._random, self._cluster
        nodes = [node for node in cluster.nodes if not node.is_retired]
        node = random.choice(nodes)
        self._snapshots[node].append(node.file_system.take_snapshot())
        node = (random.random() < 0.4 and cluster.get_leader()) or random.choice(nodes)
        fault = random.choice(self._faults)
        cluster.write_trace(f"replica {node.replica_id}", fault.__name__)
        fault(node)

    def _schedule_undo(self, callback, *arguments):
        self._cluster.scheduler.schedule(self._random.expovariate(1 / 2.0), callback, *arguments)

    def _can_damage(self, node):
        return all(
            self._cluster.is_minority_damaged(addresses, node) for addresses in self._cluster.protected_sets
        )

    def _crash_replica(self, node):
        node.crash_and_restart()

    def _crash_at_write(self, node):
        node.file_system.operations_before_crash = self._random.randrange(12)

    def _cut_all_power(self, _):
        for node in self._cluster.nodes:
            node.kill(loses_power=True)
            self._cluster.scheduler.schedule(self._random.random() * 0.5, node.start)

    def _pause_replica(self, node):
        if node.process is not None:
            node.process.pause()
            self._schedule_undo(node.process.resume)

    def _stop_process(self, node):
        if node.process is not None:
            name, subprocess = self._random.choice(list(node.process.subprocesses.items()))
            self._cluster.write_trace(f"replica {node.replica_id}", "stops its", name)
            subprocess.stop()
            self._cluster.scheduler.schedule(
                self._random.uniform(0, 2 * INACTIVITY_TIMEOUT_S), subprocess.resume
            )

    def _partition_network(self, node):
        replica_ids = range(len(self._cluster.nodes))
        group = {node.replica_id, *(index for index in replica_ids if self._random.random() < 0.2)}
        self._cluster.network.partition(group, set(replica_ids) - group)
        self._schedule_undo(self._cluster.network.blocked_links.clear)

    def _block_links(self, _):
        replica_ids = range(len(self._cluster.nodes))
        links = {
            (sender, receiver)
            for sender in replica_ids
            for receiver in replica_ids
            if self._random.random() < 0.35
        }
        self._cluster.network.blocked_links = links
        self._schedule_undo(links.clear)

    def replace_disk(self, node):
        if self._can_damage(node):
            node.replace_disk(self._random.choice([None, *self._snapshots[node][-2:]]))
            self._cluster.scheduler.schedule(self._random.random() * 0.2, node.start)

    def _corrupt_file(self, node, is_unreadable=False):
        directory, files = self._random.choice(list(node.file_system.directories.items()))
        names = [name for name, file in files.items() if file.content and not file.is_corrupt]
        if names and self._can_damage(node):
            node.corrupt_file(f"{directory}/{self._random.choice(names)}", is_unreadable=is_unreadable)

    def _corrupt_every_log(self, _):
        """Corrupt committed records on all replicas at once. Each record keeps a majority of its copies."""
        cluster, random = self._cluster, self._random
        if any(node.is_damaged() for node in cluster.nodes if not node.is_retired):
            return
        if random.random() < 0.7:
            self._cut_all_power(None)
        logs = {node: node.list_intact_entries() for node in cluster.nodes}
        entries = cluster.checker.committed_entries[-random.choice([3, 6, 1000]) :]
        for addresses in cluster.protected_sets:
            set_logs = {node.address: log for node, log in logs.items() if node.address in addresses}.values()
            entries = [e for e in entries if sum(e in log for log in set_logs) > len(addresses) // 2 + 1]
        sample = random.sample(entries, min(len(entries), len(logs) * random.randint(1, 3)))
        for node, entry in zip(itertools.cycle(cluster.nodes), sample):
            if entry in node.list_intact_entries():  # A corrupt header may have hidden the next record too.
                node.corrupt_record(entry.index)

    def _fill_disk(self, node):
        node.file_system.is_full = True
        self._schedule_undo(setattr, node.file_system, "is_full", False)

    def _delay_disk(self, node):
        node.max_disk_delay = self._random.choice([0.5, 2.0])
        self._schedule_undo(setattr, node, "max_disk_delay", 0.03)


class HostFaultInjector(FaultInjector):
    """Adds hosts that are suspended, replaced by a host with the same bundle, and later resumed."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self._faults += [self._replace_host] * len(self._faults)

    def _replace_host(self, node):
        """Some replicas miss the new host's recovery or its commits, and then reach only the old host."""
        cluster, random = self._cluster, self._random
        if not self._can_damage(node):
            return
        peer_ids = [other.replica_id for other in cluster.nodes if other is not node]
        lagging_ids = set(random.sample(peer_ids, len(peer_ids) // 2))

        def isolate_replicas(replica_ids):
            if self._is_active:
                cluster.network.partition(replica_ids, set(range(len(cluster.nodes))) - replica_ids)
                self._schedule_undo(cluster.network.blocked_links.clear)

        def resume_old_host():
            if self._is_active and self._can_damage(node):
                cluster.write_trace(f"replica {node.replica_id}", "resumes on its other host")
                node.switch_host()
                isolate_replicas({node.replica_id, *lagging_ids})

        node.switch_host()
        delay = random.uniform(0, 3)
        cluster.scheduler.schedule(delay, isolate_replicas, set(random.choices(sorted(lagging_ids), k=3)))
        cluster.scheduler.schedule(delay + random.uniform(0, 3), resume_old_host)


class ReadFaultInjector(FaultInjector):
    """Adds bad sectors, and transient read errors. Those lose no data, so they may strike every replica."""

    def __init__(self, cluster):
        super().__init__(cluster)
        faults = [self._fail_reads, self._fail_all_reads, self._add_bad_sector]
        self._faults += self._random.choices(faults, k=len(self._faults))

    def clear_faults(self):
        for node in self._cluster.nodes:
            node.file_system.restore_reads()
        super().clear_faults()
        self._cluster.scheduler.schedule(OPERATOR_DELAY, self._override_bad_sectors)

    def _fail_reads(self, *nodes):
        random = self._random
        prefix = random.choice(["", "log", "log", "blobs", "blobs/pack", "checkpoint", "vote"])
        error_number, probability = (
            random.choice([errno.EIO, errno.EIO, errno.ENOENT]),
            random.choice([1, 1, 0.5]),
        )
        for node in nodes:
            node.file_system.fail_reads(prefix, error_number, probability)
            self._cluster.scheduler.schedule(random.uniform(0, 15), node.file_system.restore_reads)

    def _fail_all_reads(self, _):
        self._fail_reads(*self._cluster.nodes)
        if self._random.random() < 0.5:
            self._cut_all_power(None)

    def _add_bad_sector(self, node):
        self._corrupt_file(node, is_unreadable=True)

    def _override_bad_sectors(self):
        """Only the operator can rule that unreadable data without another copy is lost."""
        for node in self._cluster.nodes:
            if node.has_corruption() and node.get_role() == "recovering":
                node.process.send_message(OverrideRecovery())
