"""Failovers that are more frequent than `departure_timeout_s` neither postpone nor cause a departure."""

import math
from dataclasses import replace

import pytest

from gpsl.ledger import commands
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401

TIMEOUT_S = 24
FAILOVER_INTERVAL_S = 10


def restart_leader(cluster):
    restart_nodes([cluster.get_leader()])


def restart_all_replicas(cluster):
    restart_nodes(cluster.nodes)


def restart_nodes(nodes):
    for node in filter(None, nodes):
        node.process.application.reset_connections()
        node.kill()
        node.start()


@pytest.mark.parametrize(
    ("inject_failover", "defect", "outage_s", "expected_reasons"),
    [
        (restart_leader, None, math.inf, ["no_contact"]),
        (restart_all_replicas, None, math.inf, ["no_contact"]),
        (restart_leader, "hang", math.inf, ["no_progress"]),
        (restart_leader, None, TIMEOUT_S, []),
    ],
)
def test_only_an_outage_beyond_the_timeout_is_a_departure(
    inject_failover, defect, outage_s, expected_reasons
):
    class FailoverInjector:
        def __init__(self, simulation):
            self._cluster, self._client = simulation.cluster, simulation.clients[3]
            self.failed_at = None

        def handle_proposal(self, payload):
            if (
                isinstance(commands.decode_record(payload).command, commands.CommitWindow)
                and not self.failed_at
            ):
                self.failed_at = self._cluster.scheduler.now
                self._cluster.scheduler.schedule(0.0, self._fail_client)

        def clear_faults(self):
            pass

        def _fail_client(self):
            client, schedule = self._client, self._cluster.scheduler.schedule
            client.mark_disturbed(outage_s)
            client.defect, client.has_failed_permanently = defect, outage_s == math.inf
            if not defect:
                client.kill(resets_connections=True)
                schedule(outage_s, client.start)
            for delay_s in range(FAILOVER_INTERVAL_S, 4 * TIMEOUT_S, FAILOVER_INTERVAL_S):
                schedule(delay_s, inject_failover, self._cluster)

    cluster = ClusterSettings(departure_timeout_s=TIMEOUT_S, max_drop_fraction=1)
    settings = RunSettings(TrainingSettings(batch_size=4, window_steps=4, max_steps=24), cluster)
    simulation = run_scenario(1, replace(SCENARIO, runs=[settings]), FailoverInjector)
    records = [
        commands.decode_record(e.payload) for e in simulation.cluster.checker.committed_entries if e.payload
    ]
    departures = [record for record in records if isinstance(record.command, commands.DepartClients)]
    assert [d.reason for record in departures[:1] for d in record.command.departures] == expected_reasons
    assert all(
        TIMEOUT_S < record.time - simulation.faults.failed_at < 3 * TIMEOUT_S for record in departures[:1]
    )
