"""An operator who grows, shrinks, replaces and moves the replicas at random, and in any order of restarts.

It may replace an unfinished change, start an added replica late or on a copy of another disk, keep the old
bundles, and leave a removed replica running.
"""

import contextlib
import itertools

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.errors import ConfigurationError

POLL_INTERVAL = 0.2
MAX_REPLICA_COUNT = 5


class ReplicaChanger:
    def __init__(self, cluster, faults, request_change):
        self._request_change = request_change
        self._cluster = cluster
        self._faults = faults
        self._random = random = cluster.random
        self._host_numbers = itertools.count(len(cluster.nodes))
        self._target = list(cluster.replicas.addresses.values())
        self._change_probability = POLL_INTERVAL / random.choice([1.5, 4.0])
        self._stop_probability = random.choice([0.0, 0.1, 1.0])
        self._reaction_probability = random.choice([0.0, 0.3, 0.7])
        cluster.on_replicas_appended = self._react_to_step
        cluster.scheduler.schedule(POLL_INTERVAL, self._poll_cluster)

    def is_finished(self):
        replicas = self._cluster.replicas
        return replicas.phase == "stable" and replicas.has_target(self._target)

    def _poll_cluster(self):
        cluster, random = self._cluster, self._random
        cluster.scheduler.schedule(POLL_INTERVAL, self._poll_cluster)
        for node in cluster.add_nodes():
            if random.random() < 0.3 and not (source := random.choice(cluster.nodes)).is_damaged():
                node.file_system.restore_snapshot(source.file_system.take_snapshot())
            cluster.scheduler.schedule(random.expovariate(1.0) * random.choice([0.05, 1.0]), node.start)
        replicas = cluster.replicas
        for node in cluster.nodes:
            if replicas.is_removed(node.replica_id):
                if not node.is_retired and random.random() < self._stop_probability:
                    node.retire()
            elif random.random() < 0.01:
                node.bundle_replicas = replicas
        if not replicas.has_target(self._target):
            try:
                replicas.plan_change(self._target)
                self._request_change(self._target)
            except ConfigurationError:  # The previous change has completed first.
                self._target = [replicas.addresses[replica_id] for replica_id in replicas.target_ids]
            return
        if cluster.is_change_settled():
            cluster.protected_sets = [self._target]
        if self._faults.is_active and random.random() < self._change_probability:
            self._begin_change()

    def _begin_change(self):
        cluster, random, replicas = self._cluster, self._random, self._cluster.replicas
        voters = [replicas.addresses[replica_id] for replica_id in replicas.voter_ids]
        count = random.choice([1, 2, 3, 3, 3, 3, 4, MAX_REPLICA_COUNT, MAX_REPLICA_COUNT])
        max_kept_count = min(count, len(voters))
        target = random.sample(voters, random.choice([max_kept_count, random.randint(0, max_kept_count)]))
        target += [ReplicaAddress(f"host-{next(self._host_numbers)}") for _ in range(count - len(target))]
        with contextlib.suppress(ConfigurationError):
            if replicas.plan_change(target) and cluster.is_minority_damaged(target):
                cluster.write_trace("changing the replicas to", [address.host for address in target])
                cluster.protected_sets.append(target)
                self._target = target

    def _react_to_step(self):
        """Concentrate faults between the steps of a change, which otherwise follow each other quickly."""
        if self._random.random() < self._reaction_probability:
            delay = self._random.random() * self._random.choice([0.005, 0.05])
            faults = [self._faults.inject_fault, self._isolate_old_voters, self._wipe_old_voter]
            self._cluster.scheduler.schedule(delay, self._random.choices(faults, [4, 1, 1])[0])

    def _isolate_old_voters(self):
        cluster = self._cluster
        if leader := cluster.get_leader():
            self._isolate_replicas({*cluster.replicas.voter_ids} - {leader.replica_id})

    def _wipe_old_voter(self):
        """Let the oldest voters miss some commits, then wipe the next oldest and let it reach only those."""
        cluster = self._cluster
        voter_ids = sorted(cluster.replicas.voter_ids)
        *lagging_ids, wiped_id = voter_ids[: (len(voter_ids) + 1) // 2]

        def wipe_disk():
            if self._faults.is_active:
                self._faults.replace_disk(cluster.nodes[wiped_id])
                self._isolate_replicas({*lagging_ids, wiped_id})

        delay = self._random.choice([0.0, 0.5])
        cluster.scheduler.schedule(delay, self._isolate_replicas, {*lagging_ids})
        cluster.scheduler.schedule(delay + self._random.uniform(0.3, 1.0), wipe_disk)

    def _isolate_replicas(self, replica_ids):
        cluster = self._cluster
        if self._faults.is_active:
            cluster.write_trace("isolating replicas", sorted(replica_ids))
            cluster.network.partition(replica_ids, set(range(len(cluster.nodes))) - replica_ids)
            cluster.scheduler.schedule(self._random.uniform(1.0, 3.0), cluster.network.blocked_links.clear)
