"""Which changes of the replicas are safe, in whatever order and however partly their bundles are installed.

Replicas are numbered from 0, so two sets share the replicas of the smaller one. Sets of different sizes
refuse each other. After its start, a set elects a leader only once recovery has polled all its replicas
(`gpsl.consensus.recovery`). If the shared replicas are a majority of the other set, that set can then commit
nothing more, and the poll has found every entry that it did commit. The condition must hold in both
directions, so that the old bundles can be installed again.
"""

from collections.abc import Sequence

from gpsl.deployment.bundle import ReplicaAddress
from gpsl.errors import ConfigurationError


def check_replica_counts(old_count: int, new_count: int) -> None:
    if 2 * min(old_count, new_count) <= max(old_count, new_count):
        raise ConfigurationError(
            f"a change from {old_count} to {new_count} replicas could lose committed steps; "
            f"one change can go to between {old_count // 2 + 1} and {2 * old_count - 1} replicas"
        )


def check_addresses(old_replicas: Sequence[ReplicaAddress], new_replicas: Sequence[ReplicaAddress]) -> None:
    old_indices = {(replica.host.lower(), replica.client_port): i for i, replica in enumerate(old_replicas)}
    indices = [old_indices.get((replica.host.lower(), replica.client_port)) for replica in new_replicas]
    for index, old_index in enumerate(indices):
        if old_index not in (None, index):
            raise ConfigurationError(
                f"[[replicas]] table {index} has the address of replica {old_index}; "
                "keep the tables in their order, and add or remove replicas at the end"
            )
    if all(old_index is None for old_index in indices):
        raise ConfigurationError(
            "at least one replica must keep its host and client_port, so that clients can learn the new "
            "addresses from it; move it in a second change"
        )
