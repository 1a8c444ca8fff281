"""The schema of a workload file: run settings plus the simulated population, network, stalls and faults.

`settings.load_toml(path, Workload)` reads one. msgspec reports a `ValueError` from `__post_init__` as a
validation error with the table's path, and `load_toml` converts that to a `ConfigurationError`.
"""

import re
from typing import Annotated, Any, Literal

from msgspec import Meta

from gpsl.sampling.draws import MAX_POOL_SAMPLES
from gpsl.schedule.windows import RunLength
from gpsl.settings import MAX_TRAINER_SHARDS, PositiveFloat, PositiveInt, RunSettings, Table

MAX_CLIENTS = 100_000
MAX_SAMPLES = 2**36
REPLICA_TARGETS = ("leader", "follower", "all_replicas")
WORKER_TARGETS = ("worker", "all_workers")

Selector = str | list[int]
FaultAction = Literal["kill", "pause", "partition", "wipe_disk", "restore_old_disk", "depart", "join"]
SampleCount = Annotated[int, Meta(ge=0, le=MAX_SAMPLES)]
RoundTripMs = Annotated[float, Meta(ge=0, le=3_600_000)]
Seconds = Annotated[float, Meta(ge=0, le=1e9)]
StallMs = Annotated[float, Meta(ge=0.1, le=1e12)]

_SELECTOR_PATTERN = re.compile(r"(smallest|largest|random|dominant_class):\s*([0-9]{1,18})")
_MODULO_PATTERN = re.compile(r"(modulo):\s*([0-9]{1,18})/([0-9]{1,18})")


def parse_selector(selector: str) -> tuple[str, list[int]]:
    """Split a selector such as "smallest:10" into its kind and arguments. "all" has the argument 0."""
    if selector == "all":
        return selector, [0]
    match = _SELECTOR_PATTERN.fullmatch(selector) or _MODULO_PATTERN.fullmatch(selector)
    if match is None:
        raise ValueError(
            f'{selector!r} is not a client selector; use "all", "smallest:N", "largest:N", "random:N", '
            '"dominant_class:C", "modulo:R/M" or a list of client indices'
        )
    return match[1], [int(argument) for argument in match.groups()[1:]]


class PopulationSettings(Table, frozen=True):
    """The `[population]` table: either `sample_counts`, or `clients` and `total_samples`."""

    clients: Annotated[int, Meta(ge=1, le=MAX_CLIENTS)] | None = None
    total_samples: SampleCount | None = None
    min_samples: SampleCount | None = None
    max_samples: SampleCount | None = None
    sample_counts: Annotated[list[SampleCount], Meta(min_length=1, max_length=MAX_CLIENTS)] | None = None
    classes: Annotated[int, Meta(ge=2, le=1000)] = 14
    dirichlet_alpha: PositiveFloat = 0.1
    unreadable_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.0
    """The probability that a training sample of the synthetic task is corrupt."""

    def __post_init__(self) -> None:
        if self.sample_counts is not None:
            self._validate_sample_counts(self.sample_counts)
        elif self.clients is None or self.total_samples is None:
            raise ValueError("set either sample_counts, or both clients and total_samples")
        if not 1 <= self.pool_size <= MAX_SAMPLES:
            raise ValueError(f"the population has {self.pool_size} samples; expected 1 to {MAX_SAMPLES}")
        low, high = self.get_sample_limits()
        if self.client_count * low > self.pool_size:
            raise ValueError(
                f"{self.client_count} clients with min_samples = {low} exceed "
                f"total_samples = {self.pool_size}"
            )
        if self.client_count * high < self.pool_size:
            raise ValueError(
                f"{self.client_count} clients with max_samples = {high} cannot hold "
                f"total_samples = {self.pool_size}"
            )

    def _validate_sample_counts(self, counts: list[int]) -> None:
        if self.clients not in (None, len(counts)):
            raise ValueError(f"clients = {self.clients}, but sample_counts has {len(counts)} entries")
        if self.total_samples not in (None, sum(counts)):
            raise ValueError(f"total_samples = {self.total_samples}, but sample_counts sums to {sum(counts)}")
        if self.min_samples is not None and min(counts) < self.min_samples:
            raise ValueError(f"min_samples = {self.min_samples}, but sample_counts contains {min(counts)}")
        if self.max_samples is not None and max(counts) > self.max_samples:
            raise ValueError(f"max_samples = {self.max_samples}, but sample_counts contains {max(counts)}")

    @property
    def client_count(self) -> int:
        return len(self.sample_counts) if self.sample_counts else self.clients or 0

    @property
    def pool_size(self) -> int:
        """The number of samples of all clients."""
        return sum(self.sample_counts) if self.sample_counts else self.total_samples or 0

    def get_sample_limits(self) -> tuple[int, int]:
        """Return the limits of a holding. By default it is at least 1, if the pool allows, and unbounded."""
        low = min(1, self.pool_size // self.client_count) if self.min_samples is None else self.min_samples
        return low, self.pool_size if self.max_samples is None else self.max_samples

    def validate_selector(self, selector: Selector) -> None:
        """Raise `ValueError` unless `selector` is valid for this population."""
        if isinstance(selector, list):
            for index in selector:
                if not 0 <= index < self.client_count:
                    raise ValueError(f"client index {index} is outside 0 to {self.client_count - 1}")
            return
        kind, (argument, *modulus) = parse_selector(selector)
        if kind == "modulo":
            if argument >= modulus[0]:
                raise ValueError(f"{selector!r} needs a remainder below the modulus {modulus[0]}")
        elif kind == "dominant_class":
            if argument >= self.classes:
                raise ValueError(f"{selector!r} names a class outside 0 to {self.classes - 1}")
        elif argument > self.client_count:
            raise ValueError(f"{selector!r} selects more than the population's {self.client_count} clients")


class NetworkSettings(Table, frozen=True):
    """The `[network]` table. A `[low, high]` pair is drawn uniformly per client."""

    # Pairs are lists: msgspec 0.23 crashes on a union of a constrained float and a fixed-length tuple.
    round_trip_ms: RoundTripMs | list[RoundTripMs] = 0.0
    bandwidth_mbit_s: PositiveFloat | list[PositiveFloat] | None = None
    uplinks_mbit_s: list[PositiveFloat | None] | None = None
    """By client. The default is `bandwidth_mbit_s`."""
    downlinks_mbit_s: list[PositiveFloat | None] | None = None
    """By client. The default is the client's uplink."""
    slow_start_after_idle: bool = False
    """Set it to model hosts that have neither BBR nor the sysctl (journal/decisions/slow-start.md)."""

    def __post_init__(self) -> None:
        for key in ("round_trip_ms", "bandwidth_mbit_s"):
            value = getattr(self, key)
            if isinstance(value, list) and (len(value) != 2 or value[0] > value[1]):
                raise ValueError(f"{key} = {value} must be a number, or [low, high] with low <= high")


class SimulationSettings(Table, frozen=True):
    """The `[simulation]` table."""

    client_fsync: bool = False
    """Whether clients sync their files, as deployed ones do. The clients of one host process would wait for
    each other's syncs, so set it only with few clients for each host (journal/decisions/exact-step.md)."""
    workers: Annotated[int, Meta(ge=0, le=MAX_TRAINER_SHARDS)] = 0


class StallSettings(Table, frozen=True):
    """One `[[stalls]]` table: an on/off process per selected client, with capped lognormal stalls."""

    clients: Selector = "all"
    fraction: Annotated[float, Meta(ge=0, lt=1)] = 0.01
    median_ms: StallMs = 200.0
    sigma: Annotated[float, Meta(ge=0, le=5)] = 0.7
    max_ms: StallMs = 30_000.0


class OffPeriod(Table, frozen=True, kw_only=True):
    """One `[[off_periods]]` table: the clients stop as with `kill`. Times count from the run's start."""

    clients: Selector = "all"
    start_s: Seconds = 0.0
    duration_s: Seconds = 0.0
    period_s: Annotated[float, Meta(ge=0.01, le=1e9)] | None = None
    """None means once."""

    def __post_init__(self) -> None:
        if self.period_s is not None and self.duration_s >= self.period_s:
            raise ValueError(
                f"duration_s = {self.duration_s:g} must be less than period_s = {self.period_s:g}, "
                "or the clients never restart"
            )


class Fault(Table, frozen=True):
    """One `[[faults]]` table. It fires when the window with step `at_step`, counted from 1, has committed."""

    at_step: PositiveInt = 1
    action: FaultAction = "kill"
    target: Selector = "leader"
    duration_s: Annotated[float, Meta(ge=0, le=1e12)] | None = None
    """None means forever."""

    def __post_init__(self) -> None:
        if self.targets_replicas and self.action in ("depart", "join"):
            raise ValueError(f"action {self.action!r} needs a client selector as target, not {self.target!r}")
        if self.targets_workers and self.action not in ("kill", "pause", "partition"):
            raise ValueError(f"target {self.target!r} needs the action 'kill', 'pause' or 'partition'")
        if self.action == "join" and self.duration_s is not None:
            raise ValueError("action 'join' takes no duration_s; add a 'depart' fault instead")

    @property
    def targets_replicas(self) -> bool:
        return self.target in REPLICA_TARGETS

    @property
    def targets_workers(self) -> bool:
        return self.target in WORKER_TARGETS

    @property
    def targets_clients(self) -> bool:
        return not (self.targets_replicas or self.targets_workers)


class PartialWorkload(RunSettings, frozen=True, forbid_unknown_fields=False):
    """The run settings of a workload file whose `[population]` may still lack the sample counts."""

    population: dict[str, Any] = {}  # noqa: RUF012 (msgspec copies the default)


class Workload(RunSettings, frozen=True, kw_only=True):
    """Everything that defines one simulation."""

    population: PopulationSettings
    network: NetworkSettings = NetworkSettings()
    stalls: tuple[StallSettings, ...] = ()
    off_periods: tuple[OffPeriod, ...] = ()
    faults: tuple[Fault, ...] = ()
    simulation: SimulationSettings = SimulationSettings()

    def __post_init__(self) -> None:
        if self.population.pool_size < self.training.batch_size:
            raise ValueError(
                f"the population has {self.population.pool_size} samples, fewer than "
                f"training.batch_size = {self.training.batch_size}"
            )
        if self.population.pool_size > MAX_POOL_SAMPLES:
            raise ValueError(
                f"the population has {self.population.pool_size} samples, more than a run's limit of "
                f"{MAX_POOL_SAMPLES}"
            )
        for key in ("uplinks_mbit_s", "downlinks_mbit_s"):
            values, client_count = getattr(self.network, key), self.population.client_count
            if values is not None and len(values) != client_count:
                raise ValueError(f"network.{key} has {len(values)} entries for {client_count} clients")
        for index, stall in enumerate(self.stalls):
            self._validate_selector(stall.clients, f"stalls[{index}].clients")
        for index, off_period in enumerate(self.off_periods):
            self._validate_selector(off_period.clients, f"off_periods[{index}].clients")
        for index, fault in enumerate(self.faults):
            if fault.targets_replicas:
                self._validate_replica_fault(fault, f"faults[{index}]")
            elif fault.targets_clients:
                self._validate_selector(fault.target, f"faults[{index}].target", REPLICA_TARGETS)
            elif not self.simulation.workers:
                raise ValueError(f"faults[{index}]: target {fault.target!r} needs simulation.workers >= 1")
        if self.simulation.workers and not self.training.trainer_shards:
            raise ValueError(f"simulation.workers = {self.simulation.workers} needs training.trainer_shards")

    @property
    def length(self) -> RunLength:
        return RunLength.from_settings(self.training, self.population.pool_size)

    def _validate_selector(self, selector: Selector, key: str, alternatives: tuple[str, ...] = ()) -> None:
        try:
            self.population.validate_selector(selector)
        except ValueError as error:
            hint = f" (replica targets: {', '.join(alternatives)})" if alternatives else ""
            raise ValueError(f"{key}: {error}{hint}") from error

    def _validate_replica_fault(self, fault: Fault, key: str) -> None:
        replica_count = self.cluster.replicas
        if fault.target == "follower" and replica_count == 1:
            raise ValueError(f"{key}: target 'follower' needs cluster.replicas >= 2")
        target_count = replica_count if fault.target == "all_replicas" else 1
        if fault.action in ("wipe_disk", "restore_old_disk") and 2 * target_count >= replica_count:
            raise ValueError(
                f"{key}: {fault.action!r} on {target_count} of {replica_count} replicas can lose committed "
                "steps; only a minority of the disks may be rolled back at once"
            )
