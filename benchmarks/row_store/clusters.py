"""A simulation's client hosts, connected to replicas that run on other machines."""

import asyncio

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.operator import Operator
from gpsl.deployment.provision import provision_cluster
from gpsl.simulation.cluster import LEADER_TIMEOUT_S, LocalCluster

FIRST_PORT = 7400


def provision_remote_cluster(workload, directory, hosts):
    """Each replica has its own two ports, so a host may occur several times."""
    provision_cluster(
        directory.bundles,
        [ReplicaAddress(host, FIRST_PORT + 2 * i, FIRST_PORT + 2 * i + 1) for i, host in enumerate(hosts)],
        [str(client) for client in range(workload.population.client_count)],
        workload.training.task,
        workload.cluster.election_timeout_ms,
    )


class RemoteCluster(LocalCluster):
    async def start(self, absent_clients, is_resumed):
        bundle = load_bundle(self.directory.bundles / "operator", "operator")
        addresses = list(bundle.replicas.get_client_addresses().values())
        self.operator = Operator(bundle, addresses, LEADER_TIMEOUT_S)
        self.directory.logs.mkdir(exist_ok=True)
        await self._start_hosts(addresses)
        await asyncio.gather(*(host.ready for host in self._hosts))
