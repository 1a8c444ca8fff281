"""Finds the clients whose links bound a run, and what faster links there would save."""

import math

import msgspec
from msgspec.structs import replace

from gpsl.audit.parallel import map_jobs
from gpsl.planning.prefetch_timing import estimate_run
from gpsl.planning.timing import Costs, Timing
from gpsl.schedule.windows import WindowPlan
from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import BYTES_PER_MBIT, build_link_profiles
from gpsl.simulation.workload import Workload

LISTED_CLIENT_COUNT = 5
UPGRADE_FACTOR = 10


class ClientLoad(msgspec.Struct, frozen=True):
    name: str
    sample_count: int
    upload_bytes: int
    download_bytes: int
    uplink_mbit_s: float | None
    downlink_mbit_s: float | None
    """Like `uplink_mbit_s`, None if unlimited."""

    @property
    def transfer_s(self) -> float:
        """For how long the busier direction of the link works."""
        directions = (self.upload_bytes, self.uplink_mbit_s), (self.download_bytes, self.downlink_mbit_s)
        return max(byte_count / BYTES_PER_MBIT / (mbit_s or math.inf) for byte_count, mbit_s in directions)


class LinkUpgrade(msgspec.Struct, frozen=True):
    client: ClientLoad | None
    """None stands for all other clients."""
    train_s: float
    """If this client and those of the preceding upgrades have `UPGRADE_FACTOR` times the bandwidth."""


def list_client_loads(workload: Workload, names: list[str], timing: Timing) -> list[ClientLoad]:
    population = build_population(workload.population, workload.training.seed)
    return [
        ClientLoad(
            names[index],
            int(population.sample_counts[index]),
            int(timing.upload_bytes[index]),
            int(timing.download_bytes[index]),
            link.bytes_per_s and link.bytes_per_s / BYTES_PER_MBIT,
            link.downlink_bytes_per_s and link.downlink_bytes_per_s / BYTES_PER_MBIT,
        )
        for index, link in enumerate(build_link_profiles(workload, population))
    ]


def list_link_upgrades(
    workload: Workload, windows: list[WindowPlan], costs: Costs, clients: list[ClientLoad]
) -> list[LinkUpgrade]:
    """Upgrade the busiest links one after another, and then all."""

    def estimate_train_s(upgraded_clients: list[ClientLoad]) -> float:
        factors = dict.fromkeys(upgraded_clients, UPGRADE_FACTOR)
        network = replace(
            workload.network,
            uplinks_mbit_s=[c.uplink_mbit_s and c.uplink_mbit_s * factors.get(c, 1) for c in clients],
            downlinks_mbit_s=[c.downlink_mbit_s and c.downlink_mbit_s * factors.get(c, 1) for c in clients],
        )
        return estimate_run(replace(workload, network=network), windows, costs).train_s

    busiest = sorted((c for c in clients if c.transfer_s), key=lambda client: -client.transfer_s)
    counts = [count for count in range(1, len(busiest) + 1) if not LISTED_CLIENT_COUNT < count < len(busiest)]
    times_s = map_jobs(lambda count: estimate_train_s(busiest[:count]), counts, workload.length.pool_size)
    return [
        LinkUpgrade(busiest[count - 1] if count <= LISTED_CLIENT_COUNT else None, train_s)
        for count, train_s in zip(counts, times_s, strict=True)
    ]
