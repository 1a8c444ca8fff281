"""Replica sets whose hosts are single letters."""

from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet


def build_addresses(hosts):
    return [ReplicaAddress(host) for host in hosts]


def build_set(hosts):
    return ReplicaSet.from_addresses(build_addresses(hosts))


def complete_change(replicas, hosts):
    replicas = replicas.plan_change(build_addresses(hosts))
    while replicas.phase != "stable":
        replicas = replicas.advance_change()
    return replicas
