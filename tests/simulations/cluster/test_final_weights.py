"""The change from training to finished client layers, while windows on earlier weights are in flight."""

from collections import Counter
from dataclasses import replace

import pytest

from gpsl.settings import WindowSchedule
from tests.simulations.cluster import model
from tests.simulations.cluster.prefetch import finish_client_layers
from tests.simulations.cluster.row_store import build_store_scenario
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker

SAMPLE_COUNTS = [800, 400, 240, 160]
TRAINED_WEIGHT_COUNT = 3


@pytest.mark.parametrize("seed", [1, 3, 10, 14])
def test_no_row_is_uploaded_for_both_the_earlier_and_the_final_weights(monkeypatch, seed):
    uploads, digests, upload_rows, client_weights = Counter(), set(), HashWorker.upload_rows, {}

    def record_upload(worker, request, link_count):
        ranks = range(request.first_rank, request.first_rank + request.row_count)
        uploads.update((id(worker), request.allocation.epoch, rank) for rank in ranks)
        digests.add(request.weights_digest)
        return upload_rows(worker, request, link_count)

    def choose_schedule(_, client_weight, __):
        index = client_weights.setdefault(client_weight, len(client_weights))
        return WindowSchedule(10, 6, trains_client=index < TRAINED_WEIGHT_COUNT)

    scenario = replace(
        build_store_scenario(seed, 0), sample_counts=SAMPLE_COUNTS, initial_client_count=len(SAMPLE_COUNTS)
    )
    monkeypatch.setattr(HashWorker, "upload_rows", record_upload)
    with finish_client_layers(block_rows=1), monkeypatch.context() as patches:
        patches.setattr(model, "choose_schedule", choose_schedule)
        simulation = run_scenario(seed, scenario, NoFaultInjector)
    assert simulation.history.run.reference.step_count == sum(SAMPLE_COUNTS) // 4
    assert len(digests) > 3 and set(uploads.values()) == {1}
