"""The audit's P5 tests accept a correct run in which most of one client's samples are unreadable."""

import json

import pytest

from gpsl.ledger import commands
from tests.end_to_end.command import Simulation

SAMPLE_COUNTS = [100, 30]
UNREADABLE_INDICES = list(range(1, 86))
BATCH_SIZE = 32
EPOCH_COUNT = 200


@pytest.mark.slow
def test_audit_accepts_many_epoch_boundaries_with_unreadable_samples(tmp_path):
    overrides_path = tmp_path / "overrides.json"
    overrides_path.write_text(json.dumps({"unreadable": {"0": UNREADABLE_INDICES}}))
    summary, result = Simulation(
        tmp_path,
        training={"batch_size": BATCH_SIZE, "epochs": EPOCH_COUNT, "window_steps": 1, "pipeline_depth": 1},
        cluster={"max_drop_fraction": 1, "departure_timeout_s": 6},
        population={"sample_counts": SAMPLE_COUNTS},
        task={"overrides_path": str(overrides_path)},
    ).run_to_end()
    assert 0 < len(result.list_commands(commands.VoidOpening)) <= 2 * EPOCH_COUNT
    assert summary["dropped_samples"] == EPOCH_COUNT * len(UNREADABLE_INDICES)

    # The audit does not test the heads' counts in such a run, so compare them with the readable pool here.
    readable_counts = [SAMPLE_COUNTS[0] - len(UNREADABLE_INDICES), SAMPLE_COUNTS[1]]
    head_clients = [client for step in result.steps for epoch, client, _ in step if epoch > step[0][0]]
    assert head_clients.count(0) / len(head_clients) == pytest.approx(
        readable_counts[0] / sum(readable_counts), abs=0.03
    )
