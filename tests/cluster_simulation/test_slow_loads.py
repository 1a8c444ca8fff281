"""A client that loads its dataset several times in a row reports each load, and does not time out."""

import pytest

from gpsl.ledger import commands
from tests.cluster_simulation.simulation import run_seed
from tests.cluster_simulation.test_epoch_membership import match_command, run_with_triggers
from tests.cluster_simulation.test_liveness import disable_logging  # noqa: F401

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


def test_slow_loads_among_random_faults_break_no_promise():
    simulations = (run_seed(seed, has_slow_loads=True) for seed in range(SEED_COUNT))
    assert sum(simulation.coverage["load reports"] for simulation in simulations)
