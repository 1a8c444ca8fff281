"""The default numbers of gateways and client hosts of a simulation, whose processes share one machine."""

import resource
from typing import NamedTuple

from gpsl.replica.gateway_count import LEADER_LINK_MBIT_S, count_gateways, count_traffic_processes
from gpsl.settings import SYNTHETIC_TASK
from gpsl.simulation.workload import Workload

CLIENTS_PER_HOST = 2
"""A host serves its clients in turn, and an exact step waits twice for the last of them."""
MAX_HOSTS = 24
RESERVED_DESCRIPTORS = 64
FILES_PER_CLIENT = 2


class ProcessCounts(NamedTuple):
    gateway_count: int
    """Of each replica."""
    host_count: int


def count_processes(workload: Workload, core_count: int) -> ProcessCounts:
    client_count, traffic_mbit_s = workload.population.client_count, _estimate_peak_mbit_s(workload)
    usable_descriptors = max(1, resource.getrlimit(resource.RLIMIT_NOFILE)[1] - RESERVED_DESCRIPTORS)
    needed_hosts = max(
        -(-client_count // CLIENTS_PER_HOST), count_traffic_processes(client_count, traffic_mbit_s)
    )
    return ProcessCounts(
        max(
            count_gateways(client_count, core_count if traffic_mbit_s else core_count // 2, traffic_mbit_s),
            1 + 2 * client_count // usable_descriptors,
        ),
        max(
            min(needed_hosts, core_count * 3 // 4, MAX_HOSTS),
            1 + 2 * client_count * (workload.cluster.replicas + FILES_PER_CLIENT) // usable_descriptors,
        ),
    )


def _estimate_peak_mbit_s(workload: Workload) -> float:
    """The synthetic task's rows are small. Any other Task may fill the links."""
    if workload.training.task == SYNTHETIC_TASK:
        return 0
    bandwidth = workload.network.bandwidth_mbit_s or LEADER_LINK_MBIT_S
    fastest_mbit_s = max(bandwidth) if isinstance(bandwidth, list) else bandwidth
    return min(workload.population.client_count * fastest_mbit_s, LEADER_LINK_MBIT_S)
