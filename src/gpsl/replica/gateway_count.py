"""The default number of gateways. They start before any run is known, and an idle one takes 30 MiB."""

import math

from gpsl.schedule.memory import MAX_GATEWAYS

CLIENTS_PER_GATEWAY = 100
CORES_PER_GATEWAY = 2
LEADER_LINK_MBIT_S = 10_000
PROCESS_MBIT_S = 1_250
"""The traffic each way that is planned for a process that terminates TLS. A gateway moves up to 1,700."""
HEADROOM_FACTOR = 2
CLIENTS_PER_HEADROOM_GATEWAY = 32
"""A hash divides many clients' bytes unevenly, and after each of their stalls all windows are due at once."""


def count_traffic_processes(client_count: int, traffic_mbit_s: float) -> int:
    """Return how many processes carry `traffic_mbit_s`. One process serves all of a client's traffic."""
    return min(client_count, math.ceil(traffic_mbit_s / PROCESS_MBIT_S))


def count_gateways(client_count: int, core_count: int, traffic_mbit_s: float = LEADER_LINK_MBIT_S) -> int:
    """Return enough gateways for the clients' messages and for their bytes, as far as the cores allow."""
    traffic_count = count_traffic_processes(client_count, traffic_mbit_s)
    headroom_count = min(HEADROOM_FACTOR * traffic_count, client_count // CLIENTS_PER_HEADROOM_GATEWAY)
    needed_count = max(client_count // CLIENTS_PER_GATEWAY, traffic_count, headroom_count)
    return max(1, min(needed_count, core_count // CORES_PER_GATEWAY, MAX_GATEWAYS))
