"""The change from training to finished client layers, while windows on earlier weights are in flight."""

from collections import Counter
from dataclasses import replace

import pytest

from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.settings import WindowSchedule
from tests.simulations.cluster import model
from tests.simulations.cluster.prefetch import finish_client_layers
from tests.simulations.cluster.row_store import build_store_scenario
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker

SAMPLE_COUNTS = [800, 400, 240, 160]
TRAINED_WEIGHT_COUNT = 3


@pytest.mark.parametrize(
    "seed", [*range(24), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(24, 100))]
)
def test_no_row_is_uploaded_for_both_the_earlier_and_the_final_weights(monkeypatch, seed):
    uploads, digests, upload_rows, client_weights = Counter(), set(), HashWorker.upload_rows, {}
    aborted_rows, abort_session, simulations = Counter(), Sessions.abort_session, []

    def record_abort(sessions, client, on_aborted):
        """Unsealing aborts sessions, so their rows in transit never reach the store."""
        store = simulations[0].cluster.get_leader().process.application.coordinator.store
        for transfer in store._transfers.values():
            if (key := transfer.stream.key).client == client:
                ranks = range(transfer.next_block, transfer.destination.stop)
                aborted_rows.update((client, key.epoch, rank) for rank in ranks)
        abort_session(sessions, client, on_aborted)

    def build_injector(simulation):
        simulations.append(simulation)
        return NoFaultInjector(simulation)

    def record_upload(worker, request, link_count):
        ranks = range(request.first_rank, request.first_rank + request.row_count)
        uploads.update((worker._index, request.allocation.epoch, rank) for rank in ranks)
        digests.add(request.weights_digest)
        return upload_rows(worker, request, link_count)

    def choose_schedule(_, client_weight, __):
        index = client_weights.setdefault(client_weight, len(client_weights))
        return WindowSchedule(10, 6, trains_client=index < TRAINED_WEIGHT_COUNT)

    scenario = replace(
        build_store_scenario(seed, 0), sample_counts=SAMPLE_COUNTS, initial_client_count=len(SAMPLE_COUNTS)
    )
    monkeypatch.setattr(HashWorker, "upload_rows", record_upload)
    monkeypatch.setattr(Sessions, "abort_session", record_abort)
    with finish_client_layers(block_rows=1), monkeypatch.context() as patches:
        patches.setattr(model, "choose_schedule", choose_schedule)
        simulation = run_scenario(seed, scenario, build_injector)
    assert simulation.history.run.reference.step_count == sum(SAMPLE_COUNTS) // 4
    assert len(digests) > 3 and set((uploads - aborted_rows).values()) == {1}
