"""Scenarios with longer epochs and deeper pipelines, in which clients often leave and return."""

from dataclasses import replace
from random import Random

from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import run_scenario


def draw_outage_scenario(seed):
    random = Random(f"outages {seed}")
    sample_counts = [40, *random.choices([2, 5, 13, 34], k=5)]
    samples = [(client, index) for client, count in enumerate(sample_counts) for index in range(count)]
    training = TrainingSettings(
        batch_size=random.choice([2, 4]),
        seed=random.randrange(1000),
        window_steps=random.randint(1, 2),
        pipeline_depth=random.randint(2, 6),
    )
    cluster = ClusterSettings(departure_timeout_s=3.0, max_drop_fraction=random.choice([0.35, 1.0]))
    return replace(
        draw_scenario(seed),
        sample_counts=sample_counts,
        initial_client_count=len(sample_counts),
        failing_clients=random.sample(range(1, len(sample_counts)), random.randint(0, 1)),
        unreadable_samples=random.sample(samples, random.choice([0, 6])),
        runs=[RunSettings(training, cluster)],
        max_return_fraction=random.choice([0.1, 0.3, 100.0]),
        max_client_delay=0.15,
        fault_duration=16.0,
        is_paced=random.random() < 0.3,
    )


class OutageInjector(ClusterFaultInjector):
    """Leaders fail often, also just after a window's gradient sum is complete."""

    def __init__(self, simulation):
        super().__init__(simulation)
        self._client_faults = [
            *[self._crash_client, self._pause_client] * 2,
            self._silence_connection,
            self._delay_connections,
            self._announce_departure,
            self._drop_client,
            self._corrupt_samples,
            self._pause_run,
        ]
        self._mean_interval = 6.0

    def handle_proposal(self, payload):
        super().handle_proposal(payload)
        if self._is_active and self._random.random() < 0.04 and (leader := self._cluster.get_leader()):
            network, replica_ids = self._cluster.network, {node.replica_id for node in self._cluster.nodes}
            network.partition({leader.replica_id}, replica_ids - {leader.replica_id})
            self._scheduler.schedule(3.0, network.blocked_links.clear)
            self._scheduler.schedule(0.0, self._inject_client_fault)


def run_with_outages(seed, is_tracing=False):
    return run_scenario(seed, draw_outage_scenario(seed), OutageInjector, is_tracing)
