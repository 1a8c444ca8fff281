"""Scenarios in which up to a third of the samples is unreadable."""

from dataclasses import replace
from itertools import count
from random import Random

from gpsl.settings import ClusterSettings, RunSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.run_checker import require
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import run_scenario


def draw_dense_scenario(seed):
    """Return a scenario whose reliable clients can fill a batch beside a tail, with readable samples."""
    random = Random(f"unreadable {seed}")
    for attempt in count():
        scenario = draw_scenario(f"{seed}/{attempt}")
        samples = [(c, index) for c, size in enumerate(scenario.sample_counts) for index in range(size)]
        unreadable_samples = random.sample(samples, round(len(samples) * random.choice([0.1, 0.2, 0.33])))
        reliable_count = sum(
            client < scenario.initial_client_count and client not in scenario.failing_clients
            for client, _ in set(samples) - set(unreadable_samples)
        )
        if unreadable_samples and all(2 * run.training.batch_size <= reliable_count for run in scenario.runs):
            return replace(scenario, unreadable_samples=unreadable_samples)


class ChangingSamplesInjector(ClusterFaultInjector):
    """All faults, while single samples become unreadable and readable, also between their two passes."""

    def __init__(self, simulation):
        super().__init__(simulation)
        self._toggle_interval = self._random.choice([0.02, 0.1, 0.5])
        self._toggle_sample()

    def _toggle_sample(self):
        self._scheduler.schedule(self._random.expovariate(1 / self._toggle_interval), self._toggle_sample)
        if self._is_active:
            client, index = self._random.choice(self._scenario.unreadable_samples)
            self._simulation.clients[client].unreadable_indices ^= {index}


class TimingFaultInjector(ClusterFaultInjector):
    """The samples are unreadable from the start, and no fault changes the membership or the data."""

    def __init__(self, simulation):
        super().__init__(simulation)
        self._client_faults = [
            self._crash_client,
            self._pause_client,
            self._stall_client,
            self._break_connection,
            self._delay_connections,
        ]
        self._corrupt_samples()

    def _draw_duration(self):
        return self._random.random() * self._random.choice([0.3, 1.0, 3.0])


class StorageFaultInjector(ClusterFaultInjector):
    """The clients' storage fails for a moment, or loses samples."""

    def __init__(self, simulation):
        super().__init__(simulation)
        self._client_faults = [self._remove_samples, self._interrupt_storage]
        self._client_fault_interval = 0.2


class NoFaultInjector(TimingFaultInjector):
    def __init__(self, simulation):
        super().__init__(simulation)
        self._is_active = False


def run_with_changing_samples(seed, is_tracing=False):
    return run_scenario(seed, draw_dense_scenario(seed), ChangingSamplesInjector, is_tracing)


def run_with_storage_faults(seed, is_tracing=False):
    return run_scenario(seed, draw_scenario(seed), StorageFaultInjector, is_tracing)


def compare_with_undisturbed_run(seed, is_tracing=False):
    """Check P6 for a fixed set of unreadable samples. Return the disturbed `Simulation`."""
    scenario = draw_dense_scenario(seed)
    scenario = replace(
        scenario,
        initial_client_count=len(scenario.sample_counts),
        failing_clients=[],
        runs=[RunSettings(scenario.runs[0].training, ClusterSettings(departure_timeout_s=24.0))],
    )
    simulations = [
        run_scenario(seed, scenario, injector_type, is_tracing)
        for injector_type in (NoFaultInjector, TimingFaultInjector)
    ]
    expected, actual = (simulation.history.run for simulation in simulations)
    require(not actual.ever_departed_clients, f"clients {actual.ever_departed_clients} departed")
    require(list(actual.used_samples) == list(expected.used_samples), "P6: timing changed the batches")
    return simulations[1]
