"""The dropped count of a run that stops early does not depend on which later windows had been answered."""

from dataclasses import replace

from gpsl.ledger import commands
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.unreadable_samples import NoFaultInjector


def test_timing_does_not_change_the_drops_of_a_run_that_stops_early():
    training = TrainingSettings(
        batch_size=4,
        checkpoint_interval_steps=4,
        window_steps=1,
        pipeline_depth=16,
        early_stopping_metric="hash:min",
        early_stopping_evaluations=1,
    )
    scenario = replace(
        SCENARIO,
        runs=[RunSettings(training, ClusterSettings(max_drop_fraction=1.0))],
        unreadable_samples=[(client, index) for client in range(4) for index in range(0, 60, 4)],
        has_validation=True,
        max_client_delay=1.0,
    )
    results = set()
    for seed in range(12):
        entries = run_scenario(seed, scenario, NoFaultInjector).cluster.checker.committed_entries
        ledger = [commands.decode_record(entry.payload).command for entry in entries if entry.payload]
        step_count = sum(c.step_count for c in ledger if isinstance(c, commands.CommitWindow))
        drops = frozenset(
            (c.client, p) for c in ledger if isinstance(c, commands.DropSamples) for p in c.positions
        )
        assert drops and step_count < 40
        results.add((step_count, len(drops), drops))
    assert len(results) == 1, [result[:2] for result in results]
