"""Clients load the next epoch only after the full steps of the open one have committed."""

import msgspec

from gpsl.replica.coordinator.epoch import opener as epoch_opener
from gpsl.replica.coordinator.epoch.inventory import InventoryRound
from tests.simulations.cluster.test_operator_commands import TRAINING, run_with_requests


def test_no_full_step_remains_when_an_inventory_round_begins(monkeypatch):
    remaining_counts = []

    def begin_round(request_id, run, *arguments):
        remaining_counts.append(run.get_remaining_samples() if run.epoch else 0)
        return InventoryRound(request_id, run, *arguments)

    monkeypatch.setattr(epoch_opener, "InventoryRound", begin_round)
    # With an even seed, every window has a backward phase, so no inventory is taken ahead.
    run_with_requests([], training=msgspec.structs.replace(TRAINING, epochs=2, seed=2))
    assert len(remaining_counts) >= 2 and max(remaining_counts) < TRAINING.batch_size
