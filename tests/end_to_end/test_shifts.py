"""Clients in shifts that never overlap train the weights of an always-online run without a store."""

import shutil

import pytest
import torch

from gpsl.ledger import commands
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import PopulationSettings
from tests.end_to_end.command import Simulation

SHIFT_S = 8
POPULATION = {"sample_counts": [300, 200, 310, 45, 150, 77], "unreadable_fraction": 0.01}
TRAINING = {"task": "benchmarks.frozen_task:FrozenTask", "epochs": 3, "batch_size": 64, "seed": 1}


def list_off_periods():
    for shift in range(3):
        clients = {"clients": f"modulo:{shift}/3"}
        yield clients | {"start_s": (shift + 1) * SHIFT_S, "duration_s": 2 * SHIFT_S, "period_s": 3 * SHIFT_S}
        if shift:
            yield clients | {"duration_s": shift * SHIFT_S}


@pytest.mark.slow
def test_three_shifts_drop_only_the_unreadable_samples(tmp_path_factory):
    online, in_shifts = (
        Simulation(
            tmp_path_factory.mktemp("shifts"),
            off_periods=off_periods,
            training=TRAINING | {"max_prefetch_bytes": store_bytes},
            population=POPULATION,
        )
        for off_periods, store_bytes in (([], 0), (list_off_periods(), 2**26))
    )
    _, expected = online.run_to_end()
    # The per-sample keys in `samples_digest` are salted with the clients' private keys.
    shutil.copytree(online.output_directory / "bundles", in_shifts.output_directory.parent / "bundles")
    in_shifts.main_module = "tests.end_to_end.copied_bundles"
    summary, result = in_shifts.run_to_end()
    population = build_population(PopulationSettings(**POPULATION), seed=1)
    unreadable_count = sum(len(population.draw_unreadable_indices(client)) for client in range(6))
    assert summary["dropped_samples"] == 3 * unreadable_count > 0 and summary["borrowed_samples"]
    torch.testing.assert_close(result.weights, expected.weights, rtol=0, atol=0)
    evaluation, expected_evaluation = (
        r.list_commands(commands.RecordEvaluation)[-1] for r in (result, expected)
    )
    assert len(evaluation.clients) == 6 and evaluation.samples_digest
    assert evaluation == expected_evaluation
