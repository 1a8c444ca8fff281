"""The population and the settings of one seed."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from random import Random

import msgspec

from gpsl.consensus.environment import Limits
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings

WINDOW_COUNT_RANGES = [(1, 8), (8, 16), (8, 16), (16, 28)]


@dataclass(frozen=True)
class Scenario:
    replica_count: int
    limits: Limits
    sample_counts: list[int]
    initial_client_count: int
    """The other clients are registered during a run."""
    failing_clients: list[int]
    """The clients that may fail permanently. The initial other ones can always fill a batch."""
    unreadable_samples: list[tuple[int, int]]
    """The pairs of client and sample index that may become unreadable."""
    runs: list[RunSettings]
    initial_state: tuple[int, int] | None
    """The operator's initial weights for every run."""
    has_validation: bool
    block_slots: int
    max_return_fraction: float
    max_client_delay: float
    fault_duration: float
    is_paced: bool = False
    """Whether windows with several clients go through a budget of a few rows."""
    has_slow_loads: bool = False
    """Whether slow `load_dataset` calls are among the faults."""
    total_fraction_scale: float = 0.05
    continuation_count: int = 0
    """How often the operator continues each run."""
    has_trials: bool = False
    """Whether each requested run without early stopping has a trial, however short it is."""
    archive: bytes | None = None
    """The content of each run's Task package."""
    client_hours: tuple[str, ...] = ()
    """The `training_hours` of the first clients, in UTC. The simulated clock starts at midnight."""
    is_queued: bool = False
    """Whether the operator queues all runs at the start."""
    open_package_store: Callable = lambda client: None

    @property
    def max_total_fraction(self):
        return self.total_fraction_scale * (0.6 if self.runs[0].training.seed % 2 else 4)

    @property
    def departure_timeout(self):
        return self.runs[0].cluster.departure_timeout_s


def draw_scenario(seed):
    random = Random(f"scenario {seed}")
    window_count_range = random.choice(WINDOW_COUNT_RANGES)
    while (scenario := _draw_candidate(random, *window_count_range)) is None:
        pass
    return replace(scenario, total_fraction_scale=random.choice([0.3, 1.0]))


def add_operations(scenario, seed):
    """Return `scenario` with continuations and early stopping for some seeds."""
    random = Random(f"operations {seed}")
    scenario = replace(scenario, continuation_count=random.choice([0, 0, 0, 1, 2]))
    if random.random() < 0.8:
        return scenario
    changes = {
        "early_stopping_metric": "hash:min",
        "early_stopping_evaluations": random.randint(1, 3),
        "checkpoint_interval_steps": random.choice([2, 5]),
    }
    runs = [
        RunSettings(msgspec.structs.replace(run.training, **changes), run.cluster) for run in scenario.runs
    ]
    return replace(scenario, runs=runs, has_validation=True)


def _draw_candidate(random, min_window_count, max_window_count):
    """Return None if the runs have the wrong length, or could not finish after the permanent failures."""
    client_count = random.randint(2, 6)
    sample_counts = [random.choice([0, 1, 2, 3, 5, 8, 13, 21]) for _ in range(client_count)]
    initial_client_count = client_count - (random.random() < 0.3)
    failing_clients = random.sample(range(client_count), random.choice([0, 0, 1, 1, 2]))
    samples = [(client, index) for client, count in enumerate(sample_counts) for index in range(count)]
    unreadable_samples = random.sample(samples, min(len(samples), random.choice([0, 0, 2, 5])))
    reliable_count = sum(
        client < initial_client_count and client not in failing_clients
        for client, _ in set(samples) - set(unreadable_samples)
    )
    cluster = ClusterSettings(
        departure_timeout_s=random.choice([3.0, 3.0, 6.0]),
        max_drop_fraction=random.choice([0.05, 0.35, 0.6, 1.0]),
    )
    trainings = [_draw_training_settings(random) for _ in range(1 + (random.random() < 0.15))]
    window_count = sum(t.epochs * (1 + len(samples) / t.batch_size / t.window_steps) for t in trainings)
    max_batch_size = max(training.batch_size for training in trainings)
    if not min_window_count <= window_count <= max_window_count or max_batch_size > reliable_count:
        return None
    return Scenario(
        replica_count=random.choice([3, 3, 5]),
        limits=Limits(
            batch_entries=random.choice([2, 8, 16]),
            cache_entries=random.choice([0, 8, 64]),
            relayed_sizes=range(random.choice([0, 10_000]), 10_000),
            scrub_interval=1.0,
            pack_count=random.choice([0, 2, 64, 64]),
            pack_lifetime=random.choice([0, 2, 8]),
        ),
        sample_counts=sample_counts,
        initial_client_count=initial_client_count,
        failing_clients=failing_clients,
        unreadable_samples=unreadable_samples,
        runs=[RunSettings(training, cluster) for training in trainings],
        initial_state=random.choice([None, None, (11, 12)]),
        has_validation=random.random() < 0.3,
        block_slots=random.choice([5, 11, 2**16]),
        max_return_fraction=random.choice([0.01, 0.3, 100.0]),
        max_client_delay=random.choice([0.01, 0.05, 0.15]),
        fault_duration=random.choice([6.0, 10.0, 16.0]),
    )


def _draw_training_settings(random):
    return TrainingSettings(
        batch_size=random.choice([1, 2, 3, 4, 5, 8]),
        epochs=random.randint(1, 4),
        seed=random.randrange(1000),
        max_steps=random.randint(1, 20) if random.random() < 0.1 else None,
        window_steps=random.randint(1, 4),
        pipeline_depth=random.randint(1, 4),
        window_ramp_steps=random.choice([0, 0, 2]),
        checkpoint_interval_steps=random.choice([3, 10, 10_000]),
        keep_checkpoints=2,
    )
