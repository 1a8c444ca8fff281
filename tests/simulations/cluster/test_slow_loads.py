"""A client that loads its dataset several times in a row reports each load, and does not time out."""

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.simulations.cluster.simulation import run_seed
from tests.simulations.cluster.test_epoch_membership import (
    SAMPLE_COUNTS,
    isolate_leader,
    match_command,
    run_with_triggers,
)
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401

TIMEOUT_S = 12.0
SEED_COUNT = 15


@pytest.mark.parametrize(("load_count", "has_departed"), [(4, False), (1, True)])
def test_only_a_single_load_beyond_the_timeout_departs_the_client(load_count, has_departed):
    def load_datasets(_, clients):
        if has_departed:  # The history otherwise rejects a timeout.
            clients[2].mark_disturbed(3 * TIMEOUT_S)
        clients[2].process.load_datasets(load_count, 3 * TIMEOUT_S / load_count)

    coverage = run_with_triggers(
        (match_command(commands.CommitWindow), load_datasets), timeout_s=TIMEOUT_S
    ).coverage
    assert bool(coverage["entries: DepartClients"]) == has_departed
    assert has_departed or coverage["load reports"] == load_count


def drop_other_client(faults):
    simulation = faults._simulation
    simulation.operator.submit_request(api.DropClients([simulation.clients[0].name]))


@pytest.mark.parametrize(("inject_event", "departure_count"), [(isolate_leader, 0), (drop_other_client, 1)])
def test_loads_have_separate_timeouts_after_an_event_ends_the_session(inject_event, departure_count):
    step_counts = []

    def is_last_window(command):
        """The inventory round of the next epoch follows it."""
        if isinstance(command, commands.CommitWindow):
            step_counts.append(command.step_count)
        return sum(step_counts) == sum(SAMPLE_COUNTS) // 16

    def load_datasets(faults, clients):
        clients[2].process.load_datasets(2, 0.9 * TIMEOUT_S)
        faults._scheduler.schedule(0.4 * TIMEOUT_S, inject_event, faults)

    coverage = run_with_triggers((is_last_window, load_datasets), timeout_s=TIMEOUT_S).coverage
    assert coverage["entries: DepartClients"] == coverage["departures: operator"] == departure_count
    assert coverage["load reports"] == 2


def test_slow_loads_among_random_faults_break_no_promise():
    simulations = (run_seed(seed, has_slow_loads=True) for seed in range(SEED_COUNT))
    assert sum(simulation.coverage["load reports"] for simulation in simulations)
