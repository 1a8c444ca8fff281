"""A burst of unreadable samples that outlasts the timeout costs a frozen run only those samples."""

from dataclasses import replace

import pytest

from gpsl.protocol import client_messages as wire
from gpsl.settings import ClusterSettings, RunSettings
from tests.simulations.cluster.prefetch import finish_client_layers
from tests.simulations.cluster.row_store import build_store_scenario
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker

SAMPLE_COUNTS = [60, 40, 40]
UNREADABLE_SAMPLES = [(2, index) for index in range(30, 40)]


@pytest.mark.parametrize("seed", range(6))
def test_lasting_burst_times_out_no_client(monkeypatch, seed):
    build_part, failures = HashWorker._build_part, []

    def build_part_or_fail(worker, request, ranks):
        if worker._index == 2 and not request.accepts_bursts:  # Its one chunk has all of those samples.
            failures.append(request.request_id)
            return wire.RowFailure(request.request_id, "LookupError", len(UNREADABLE_SAMPLES))
        return build_part(worker, request, ranks)

    class Injector(NoFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._corrupt_samples()

    monkeypatch.setattr(HashWorker, "_build_part", build_part_or_fail)
    scenario = build_store_scenario(seed, 10**6 * (seed % 2), epochs=2)
    cluster = ClusterSettings(departure_timeout_s=3.0, max_drop_fraction=0.5)
    scenario = replace(
        scenario,
        runs=[RunSettings(scenario.runs[0].training, cluster)],
        sample_counts=SAMPLE_COUNTS,
        initial_client_count=len(SAMPLE_COUNTS),
        unreadable_samples=UNREADABLE_SAMPLES,
        has_validation=False,
    )
    with finish_client_layers(block_rows=(1, 2, 16)[seed % 3]):
        run = run_scenario(seed, scenario, Injector).history.run
    assert failures and not run.ever_departed_clients
    assert run.reference.step_count == -(-2 * (sum(SAMPLE_COUNTS) - len(UNREADABLE_SAMPLES)) // 4)
